# A drain ended the job

**Found by** a model that wrote none of the code, testing placement. Another found the growing job.

**How it showed.** `drain` exited with 0, and the next line did not fit on the other hosts. If they lacked descriptors instead, all exited with 3. Under `--commit-interval 10min`, `drain` took ten minutes.

**Cause.** The proof of room was an attempt that saves or waits for a request, and ranks do either with a fraction of their memory. An agent that could not start its ranks ended the whole job. Nothing hurried the commit that gave the leave.

**Fix.** The others must have room for the largest need in the job's stake before any attempt is made without the host. A limit at the ranks' start fails only the attempt. The awaited commit becomes urgent after three beats.
A later tester found that one refused line then barred every drain. The next attempt read back what that line had built, and reported it as a need. Attempts now leave that out until the next commit.

**Cost.** A drain is refused if the others could hold the finished build but not its peak.

**Tests.** `no_attempt_is_made_without_one_whose_memory_the_job_has_needed` and `a_drain_does_not_wait_for_the_commit_interval` in `crates/protocol/src/simulation/drains.rs`, and `a_drain_is_refused_if_the_others_lack_the_files_for_its_ranks` in `crates/cli/tests/end_to_end/faults/placement.rs`.

## Three more ways

**Found by** CI, where that last test failed in about one run of three. Reading the code for its cause gave the other two.

| how it showed | cause | fix |
| --- | --- | --- |
| A drain ended the job with `the ranks cannot start`. | Two heirs lacked the files. The first ended the attempt, and the second read its start and its end together. It still started the ranks, and an error outside any attempt is fatal. | A member that leaves an attempt withdraws its order to start the ranks. |
| After a refused drain, the ranks lay elsewhere, and a limit there ended the job. | Once any group had tried sharing by free memory, every later one did. | More members than have needed that begin with equal shares. |
| A host that returned with too few files ended the job. | With every host there, a limit was final. | It is final only in the layout that has carried the job, or if none has. Otherwise that host stands aside. |

**Cost.** Unequal hosts that were never all there under this leader may take one more attempt.

**Tests.** In `crates/protocol/src/simulation/drains.rs`, each failing without its fix: `a_drain_is_refused_though_one_heir_hears_of_its_ranks_only_after_another_has_lacked_the_files`, `a_refused_drain_leaves_the_ranks_where_they_were` and `a_machine_that_returns_with_too_few_files_does_not_end_the_job`. The simulation had missed the first because its agents acted after every message.
