# A host with the first of two interfaces down was out of reach

**Found by** a model that wrote none of the code, testing the transport.

**How it showed.** Under `--interface hsn0,hsn1`, one host's `hsn0` had no carrier at the launch. The job exited with 75, though `hsn1` joined all hosts.

**Cause.** Addresses were paired by their places in lists from which missing interfaces had been dropped.

**Fix.** Each address keeps its place in the user's list. Those that are left over are paired in order, since hosts may name their interfaces differently. After failures, every pair is tried.

**Cost.** None.

**Tests.** `a_host_whose_first_interface_is_down_is_reached_over_its_second`, in `crates/cli/tests/end_to_end/faults/interfaces.rs`, and the pairing's own in `crates/agent/src/net/fabric.rs`.
