# A probe's link had no checksum

**Found by** a model that wrote none of the code, testing the transport.

**How it showed.** Under `--interface`, bits that were flipped on the links that time round trips were never logged. The wrong times fed the measure of slowness.

**Cause.** Pings and echoes were bare bytes.

**Fix.** They are sealed like all other chunks. The caller reports damage in either direction, and calls again.

**Cost.** A round trip takes 40 bytes, for 9 before.

**Test.** `the_caller_learns_of_every_flipped_bit_in_a_ping_or_an_echo`, in `crates/agent/src/net/pinger.rs`.
