# A client kept calling on a way that drops large packets

**Found by** a model that wrote none of the code, [following up deleted tests](../old-bugs-run-again.md#deleted-tests).

**How it showed.** The first host read the points, and had been left out for a full disk. Then packets of over 600 bytes stopped passing between it and the host of rank 0, as under a wrong MTU.
No answer came in the 91 s of the trial, under a timeout of 5 s, and the job did not give up. `6feeafd2` moved rank 0, and went on after 11 s. A client of `--serve` hung in the same way. No answer was wrong, and no release had the bug.

**Cause.** A [client](../clients-call-any-host.md) goes through another host only while it does not hear that of rank 0. But handshakes and beats are small, so it did hear it. Its request stuck, the host hung up after a timeout, and the client called it again.

**Fix.** For five lulls after it has lost that host, a client makes padded calls, as routers do. Those open only if large packets pass both ways, so the direct call fails, and one through another host wins.
The trial now stands still for 6.8 to 7.0 s in three runs, with no restart.

**Cost.** Each such call sends 9 KiB more each way. First calls, and those beside a sound connection, are as before.

**What failed.** At first the calls stayed padded until one opened. A client with no sound way at all then never got back to the host, though short lines would have passed.

If every way drops large packets, the client [gives up and says why](H25-a-client-hung-or-gave-the-wrong-cause.md).

**Test.** `so_does_one_whose_way_to_that_host_drops_large_packets`, in `crates/cli/tests/end_to_end/faults/clients.rs`.
