# The allowance for code was outgrown

**Found by** `a_job_keeps_to_the_planned_budget_on_a_kernel_that_maps_code_in_blocks`, in `crates/cli/tests/end_to_end/platform/floor.rs`, in a run of all tests.

**How it showed.** With `userfaultfd` forbidden, as before Linux 6.7, the smallest jobs were refused at the budget that `plan` had named: a process needed 5.9 MiB, and
might have 5.8. One build failed 25 times of 25, and other builds of nearly the same code passed.

**Cause.** Such a kernel maps code in blocks, so a rank's size depends on where the linker has put what it runs. The prediction has a constant for that, which dated
from a smaller program. Builds with checks now peak at 4.2 to 4.4 MiB on the smallest job, by their layout. A release build takes 3.5 MiB, and was not affected.

**Wrong guess.** That load had caused it, since the machine was very busy. It failed alone too.

**Fix.** The allowance is 384 KiB larger. The test is unchanged.

**Cost.** On those kernels, `plan` asks for 384 KiB more a rank.
