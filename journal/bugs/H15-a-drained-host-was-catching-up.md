# A drained host was said to be catching up

**How it showed.** Once, on 32 machines, just after a drain. The host was given no ranks.

**Cause.** A drained agent sends one more report as it ends, and that no longer asks to leave. Until the leader learned of its end, `with_helpers` took it for a host that was back, and ordered the members to copy ranks for it.
The choice of an attempt's members already passed over such a report.

**Fix.** `with_helpers` skips the agents in `directive.drained` too. A new agent on that host has another identity, and returns as before.

**Why the simulation had missed it.** It drops what an agent sends after its end, unless `hears_last_words` is set. With that, it shows on five machines at the first try.

**Cost.** None.

**Test.** `a_drained_machine_is_not_taken_for_one_that_has_returned` in `crates/protocol/src/simulation/drains.rs`.
