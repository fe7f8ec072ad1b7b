# Loosened tests of memory

**Found by** a model that read the journal for tests which had been changed after they failed.

| test | what it had lost | now |
| --- | --- | --- |
| an estimate from a count at another P | It might be half of the peak, where it was never less. | Restored: it is never less. The least ratio is 1.01. |
| `dropped` against the true error | A rank correlation of 0.7 was dropped at 0.697. | It must be over 0.69, beside the checks that replaced it. The 0.7 was a guess that never passed, and nothing promises it. |
| a job that is refused | It may leave a folder. | Kept. That folder is the saved count, without which a crash would lose the whole build. The test holds that no round is reported as committed, and that the job goes on from the saved round with the same bits. |
| the owner of a hot key | Its budget went from 8 MiB to 12 or 13. | Kept. The account has since begun to charge a rank for its router's two copies of a window. The budget is the same 8 MiB and exactly those copies. |
| the disk of a first build | It may ask for about 6% more. | Kept. The old limit went by whatever garbage a finished folder had. The new one is the manual's two commits, and the job must still finish on that disk after a kill. |
