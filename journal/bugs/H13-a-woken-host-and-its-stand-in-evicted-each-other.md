# A woken host and its stand-in evicted each other

**Found by** a model that wrote none of the code, checking a record of requests through faults.

**How it showed.** A host was paused, and another took its name at a new address. When the first woke, the job restarted about once a second for an agent that "has ended", and gave up.

**Cause.** The latest caller with a machine's number took its place, even from an agent that was being heard.

**Fix.** A caller from another address is turned away while the holder has been heard within three beats, or within the timeout if the holder has replaced that very caller. Both sides say so.
A replaced agent's links are closed, so that it cannot go on speaking through them.

**Cost.** A host that moves to a new address rejoins up to 1.2 s later, or at its next call after that.

**Test.** `a_host_that_has_been_replaced_is_turned_away_while_its_stand_in_lives`.
