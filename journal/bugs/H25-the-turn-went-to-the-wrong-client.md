# The turn went to the wrong client

**Found by** models that wrote none of the code, checking records of clients' requests.

**How it showed.** In a served job that grows, a client that called during a take-over got the turn, and the holder's next step was refused.
The turn was also kept for a client that had ended, for a whole timeout after each restart, and for ever for one whose output nobody read.

**Cause.** A new desk knew nothing of the turn, and guessed from which clients had been told to wait. A holder's beats counted as speech.

**Fix.** The directive names the holder before it is served, with the seconds for which open desks have had nothing to do for it. Any host takes a holder's last word.
After `--timeout` of that silence, the turn goes to the next client that waits. A holder whose link has closed has only 3 s, at this desk or the next. Clients remember the holder for a launch that does not.

**Cost.** Each change of holder takes a report and a directive, and so does each second of a holder's silence, up to the timeout. A client that thinks for longer than the timeout may lose its turn to one that waits.

**Tests.** In `simulation::clients`: `a_fault_gives_no_newcomer_the_turn`, which catches the planted `ForgetTurn`, and the four after it.
