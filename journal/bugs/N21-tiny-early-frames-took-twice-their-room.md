# Tiny early frames took twice their room

**Found** while 0.3.0 was written, and left as an expected failure. A model that wrote none of the code then ran the README's test command on two busy cores. There the failure did not come, and that failed the run.

**How it showed.** 96 ranks on a host of 500 MiB sent frames of 16 values to 24 late ranks. The agent passed the 24,384 KiB that it may hold.

**The cause.** Credit counts a frame's bytes. A router kept each early frame as a record of its own, which took about 130 more. The agent then took 30,060 KiB on 32 cores. On four, with fewer routers, it levelled off at 24,040, just under the limit, and so the expected failure did not come.

**The fix.** Beyond the first four between two ranks, small early pieces are packed into blocks of 1 KiB, at two bytes each. And credit is fitted to four fifths of the room, for what packing leaves over.

The agent's KiB on 32 cores, one run each:

| late ranks; values in a frame | 24; 16 | 4; 4 | 2; 1 |
| --- | --: | --: | --: |
| 0.3.0's rules | 30,060 | 12,892 | 11,612 |
| packing alone | 24,392 | 9,676 | 8,496 |
| credit for four fifths alone | 23,888 | 11,800 | 9,268 |
| both | 20,084 | 9,480 | 7,252 |

I first let blocks grow by doubling up to 4 KiB. With thousands of pairs of ranks, their slack passed the limit too.

I did not charge each frame's overhead to its sender's credit. That would change the meaning of a sheaf's size, on both sides of every link, and make sheaves smaller.

**Tests.** `tiny_frames_for_late_ranks_fit_it_too`, which was the expected failure, and `tiny_pieces_take_little_more_than_their_credit`, which depends on no timing. A model that did not write the first found that it passed without the fix on four cores, so its limit went down to 22 MiB.

**Cost.** A packed piece is copied twice more. Where a host's room limits credit, senders have a fifth less.
