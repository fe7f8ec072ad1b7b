# A test's kill came after the phase that it was meant for

**Found by** one run of the suite under heavy load: `pauli_survives_kills_in_the_build_and_in_a_backward_pass` resumed from round 244, and wanted 195 to 240.

**Cause.** The test let a rank run in short bursts until the log reported a commit. Under `--commit-every 4`, ranks do not wait for their commits, and the agent stores
all the cuts that it has received. So a late report makes a late kill. A plain run on a busy machine had reports that jumped from round 252 to 320, and the phase has 45 rounds.
The product was right.

**Fix.** The test also reads the rank's round from the board. It stops the bursts in the middle of the phase, and waits there for the report. Its phases, its kills
and its checks are as they were.

**What failed.** The failure itself was not brought back. A disk that was frozen for 0.8 s at a time held the ranks back too, and both forms of the test passed.
A test thread that loses its core within a burst could still be late, though now only by that one burst.
