# An outage counted as time waited

**Found by** a model that wrote none of the code, testing placement.

**How it showed.** A switch stopped for two timeouts, and two of its ports came back 2 s after the rest. Within a second, the job gave up its commit and built again.

**Cause.** A host's absence ran from when it was last heard, also while the leader heard nobody.

**Fix.** It runs from when the leader last regained a majority, or woke. The wait before a take-over does too, unless the launcher is known to have ended, since a take-over drops the local saves.
A host that has just come back reports its links as silent for a moment, and was left out for that cut at once. A cut is now timed from when the gathering first saw it.
The leave to build again is also withdrawn if a host returns while the attempt that has it is still starting.

**Cost.** After an outage, a host that is really lost is awaited once more. After the loss of a leader, a new build comes later by the time that it took to notice that.

**Test.** `an_outage_is_no_time_waited_for_those_whose_links_come_back_last`, in `crates/protocol/src/simulation/rebuilds.rs`.
