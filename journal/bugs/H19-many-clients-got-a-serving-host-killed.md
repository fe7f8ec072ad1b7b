# Many clients got a serving host killed

**Found by** two models that wrote none of the code, testing limits and the record of clients' requests.

**How it showed.** 64 clients with one point of 2 MB each, or 120 with files of smaller ones, got the launcher of rank 0 killed on a host of 128 MiB. They then did the same to its successor.

**Cause.** Each client had an allowance of its own, for requests and for replies. Nothing bounded the sum, and no budget set it aside.

**Fix.** [One account for the desk](../the-desk-grants-room.md), which is taken from the free memory before the ranks' budgets. Both cases now get all their replies, with no kill.

**Cost.** A client's requests beyond 4 KiB take a round trip more, and replies beyond 4 KiB are acknowledged at once. A served job sets aside about 1 MiB, and up to about a twelfth of the free memory or 90 MiB if its points are long, besides a few copies of one point and its answer.

**Tests.** `simulation::clients::crowds`, which catches the planted `KeepNoAccount` and `WaitForStalled`; `many_long_requests_wait_at_their_clients`.
