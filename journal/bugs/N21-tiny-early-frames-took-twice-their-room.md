# Tiny early frames took twice their room

**Found** while 0.3.0 was written, and left as an expected failure. A model that wrote none of the code then ran the README's test command on two busy cores. There the failure did not come, and that failed the run.

**How it showed.** 96 ranks on a host of 500 MiB sent frames of 16 values to 24 late ranks. The agent passed the 24,384 KiB that it may hold.

**The cause.** Credit counts a frame's bytes. A router kept each early frame as a record of its own, which took about 130 more. Whether the senders got that far within the test's minute depended on the machine.

**The fix.** Beyond the first four between two ranks, small early pieces are packed into blocks of 1 KiB, at two bytes each. And credit is fitted to four fifths of the room, for what packing leaves over.

| | the agent, KiB |
| --- | --: |
| blocks of 4 KiB that grow by doubling | over 24,896 |
| blocks of 1 KiB, reserved at once | 24,480 |
| and credit for four fifths | 20,250 |

I did not charge each frame's overhead to its sender's credit. That would change the meaning of a sheaf's size, on both sides of every link, and make sheaves smaller.

**Tests.** `tiny_frames_for_late_ranks_fit_it_too`, which was the expected failure, and `tiny_pieces_take_little_more_than_their_credit`, which depends on no timing. The first now looks for 5 s, as its siblings do: without the fix it fails within one.

**Cost.** A packed piece is copied twice more. Where a host's room limits credit, senders have a fifth less.
