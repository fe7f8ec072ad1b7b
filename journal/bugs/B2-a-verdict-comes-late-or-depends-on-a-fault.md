# A trial's verdict comes late, and can depend on a fault

**Found by** a model that wrote none of the code, testing memory. Both are still open. In neither does an accepted job run out of memory.

**How it shows.** `ising-10m` with no count and nine tenths of its need builds for most of its time, and is then refused with no budget that would do. And a job that `plan`
refuses by 4 KiB is accepted, and finishes, if a rank dies during its count.

**Why the refusal cannot come sooner, or name a budget.** Which terms pass the cut-off depends on the coefficients after every gate. Take two circuits with the same gates up to the one at which
the budget runs out, and the same strings after it. In one the remaining angles are tiny, and add no term. In the other each of them doubles the terms. Only the build tells such circuits apart in
general, and going on with it takes the memory that the user has forbidden. A bound from the gates alone is that of no cut-off, which would refuse nearly every real job. So the refusal says
how far the build came, and keeps that work. `plan` with more memory counts the job, and with that count `solve` refuses at once and names the budget.

**What was tried for the fault.** The peak of each rank's account was kept in every commit, and a resumed trial was measured by that and by its own peak. `ising-1m` at P = 2 and `ising-200k` at P = 3 were
killed at seven places in all. Five gave the undisturbed count to the byte, and two were short of it, by 48 KiB and by 1.3 MiB of 24.6. A resumed rank really holds less there, presumably because buffers that an
earlier stage had enlarged start small again. So the verdict would still depend on the fault, and the change would only refuse more jobs that fit. It was dropped. An exact verdict needs the build
again from its start, and then a job that is hit often would never end.

**Why no other rule will do.** A rank keeps scratch from one stage to the next, since taking it anew costs a fifth of a build's time, and a resumed rank starts without it. So there are budgets that the undisturbed
build passes and a resumed one keeps. One verdict for both must refuse them, and so a resumed job must know the undisturbed peak to the byte: with a figure above it, a job is refused at the budget that `plan` gave,
and with one below it, this bug remains. That peak comes only from building again, or from a commit that holds the size of every scratch buffer, or from keeping no scratch. The first never ends if faults are frequent,
the second ties commits to every array of the engine, and the third slows every build. Each would serve only to refuse a job that has kept its budget, which the brief does not ask.

**Tests.** `tests/known_bugs/memory/refusal_comes_late_and_names_no_budget.py` and `a_fault_turns_a_refusal_into_acceptance.py` are expected to fail.
