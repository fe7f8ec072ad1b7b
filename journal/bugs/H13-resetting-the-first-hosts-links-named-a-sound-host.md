# Resetting the first host's links named a sound host

**Found by** a model that wrote none of the code, testing the transport.

**How it showed.** All connections of the first of five hosts were reset, and the restart named another as cut off.

**Cause.** Each end of a broken link blames the other, and the leader took the word of the lowest host.

**Fix.** It names the host that has a part in most broken links.

**The same mistake elsewhere,** by reading. A host whose ranks were done reported no broken link, though its router might still relay. It now does, until the job's end.

**Cost.** None.

**Test.** `the_machine_that_has_lost_all_its_links_is_named`, in `crates/protocol/src/blame_tests.rs`.
