# The independent check had gaps, and was looser than the manual

**Found by** a model that wrote none of the code, listing the weak spots that [the check's journal](../independent-check.md) admits. Another, which also wrote none of it, made these changes from the manual alone.

| row of that list | what stands |
| --- | --- |
| 60. Statement 43 allowed a tenth and 3 s more in each phase | **Stricter.** The manual gives the 3 s once an attempt, so the whole attempt is now held to that too, up to the result's commit. `tenth-1-0` waited 5.5 s of 63.5. The 3 s stay, since the manual has them, and had them in `94b79f1`. The CPU time that ranks spend on a cut is still not seen. |
| 61. `builds-12002-0` and `evaluations-12002-0` had also passed without their mends | **Still true of the trials**, since a seed does not fix the load. Both passed once on 4ecc23e, at a load average of over 100: 8.55 s at risk, and 2 kills. The proof for the waiver is now in [tests of the pacer](B6-a-needless-waiver.md), which have no clock. An attempt that is shorter than its restore [is still open](H7-an-attempt-shorter-than-its-restore.md). |
| 62. The routers' links pass their first bound by up to 22 | **Unchanged, and looser than it first was.** Each grid keeps the old bound, and the two together keep that and 22, and the planned descriptors. The manual promises no such bound. |
| 64. In `replays` a cut may go unnamed | **Stricter.** One answer, however late, excused it. Now no answer may be held up for `--timeout` + 2 s. An idle link need not be named: promise 3 is about a round that waits. `--quick` judges no time limit, and leaves this out. |
| 64. Statement 2 let a late line from another host pass | **Stricter.** What a host reports of its attempt after a fault now binds every later attempt, in whatever order the lines are read. A woken host may still print the lines that it had missed, which is no step back. |
| 64. `openings` may name either end | **Stricter.** An end may be called only cut off, and of the third machine only the killed rank dead. Either end may still be named, as the manual says. |
| 71. Cuts and pauses under `--shared-storage` and `--resize` | **Seen**, by `shared_cuts`, `cut_resize` and `cut_steps`. |
| 71. `preparation`, pools and Majoranas | **Seen** on 7 qubits with no cut-off, by `prepared` and `adapt`, against a state vector. |
| 71. Names under `--hosts`, and `status` | **Seen**, by `named_hosts` and `shared_cuts`. |
| 71. The rest | **Not seen:** power loss, P above 600, over ten million terms, the bindings, Slurm, `mpirun`, cgroups, the slope bound and other processors' kernels. Statement 14 still rests on the product's own counts. |

**What the new trials found.** While an agent was frozen, [`status` gave an old commit](B11-status-told-of-the-wrong-commit.md), and on shared storage every host called the job running if that agent led.
`shared_cuts-2-0` and `named_hosts-2-0` failed on it, and passed unchanged after the mend. No commit was lost, and no answer was wrong.

**A wrong guess.** The first judge wanted a host's status to repeat the round in its own error, and `shared_cuts-1-0` failed on that. A host that is cut off knows an older round than the job, and takes the job's when it returns.
The status must now match an error of any host. That record was judged again, and not made again.

**Tests.** Each new trial and each stricter rule has forgeries in `checks/promises/doctor.py`. Only statement 53 has also failed on a real fault.

**Cost.** `named_hosts` runs alone for about 60 s. The other five take 160 to 270 s between them, beside other trials. On nine lanes that should add under 90 s to about 500; the whole check was not timed again.
