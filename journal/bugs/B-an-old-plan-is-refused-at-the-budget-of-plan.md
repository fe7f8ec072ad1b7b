# A folder of 752b25e is refused at the budget that `plan` gives

Two fixes were tried and undone. The bug went when [old plans were no longer read](../one-set-of-rules.md), whatever the budget.

**Found by** a model that wrote none of the code, testing upgrades.

**How it shows.** A finished job of 1,500 gates on six qubits is launched again after the upgrade, with 1% over `plan`'s budget, and exits with 3. With more it goes on, and nothing is lost. Folders of 94b79f1 pass.

**Cause.** The old plan is restored whole, with the room for one evaluation, and `plan` counts a new job, also under `--dir`. Today's engine needs less for this circuit: 10.1 MiB, where `plan` of 752b25e
says 14.8. The folder is printed again in 13 MiB and serves a point in 14, so the budget that its own release named still holds. The refusal comes while the ranks restore, before any work.
It names no budget, and its advice to ask `plan` does not help here.

**What was tried.** Each was built and run on that folder at the refused budget, to print the result and to serve a new point.

| attempt | prints | serves | why it was undone |
| --- | --- | --- | --- |
| reserve an evaluation's room only when one is asked for | yes | exits with 3 | It passes the test's script, and helps no job that has work left. |
| drop the old plan, and build again | yes | yes | 888 of the served gradient's 1,500 numbers changed, by up to 6e-16. Where a job has ties, [values change too](W12-an-upgrade-mixed-two-rules.md). |

Dropping the plan only where it does not fit would make answers depend on `--memory`, and a mistyped budget would destroy a build that cannot be made again. A real fix has `plan --dir` size the folder's own plan.
