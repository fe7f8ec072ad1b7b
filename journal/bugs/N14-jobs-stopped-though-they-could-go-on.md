# Jobs stopped though they could go on

**Found by** models that wrote none of the code, testing placement and served jobs. All of these had been listed as known bugs. The tests are in `crates/protocol/src/simulation`.

## Ranks died on the first host of `run`

They used up the restarts, since that host never stood aside, in case rank 0 read its standard input. It now does. If rank 0 then reads, its new host says so, and the ranks go back. That costs such a solver up to two attempts.

**Tests.** `a_new_job_leaves_out_the_machine_of_standard_input_if_its_ranks_keep_dying` and `that_machine_gets_rank_0_back_if_the_solver_reads_its_input`.

## Over four heirs lacked disk

One stood aside in each attempt, and four at most. Now all that have failed do so at once, and the search goes on for ten timeouts, which the job would otherwise spend waiting.

**Test.** `a_take_over_gets_past_six_heirs_without_disk`.

## An idle job gave up after faults that were days apart

Only a commit or an answer counted as progress. Now a wait for requests does too, once it has lasted a timeout. A shorter one cannot, since ranks ask for the line that crashes them.

**Test.** `faults_do_not_add_up_if_the_job_waits_for_requests_for_a_timeout_between_them`.

## A refused line counted as the job's need

Only the first attempt after the refusal was told of it. A second read back what the line had built, and called that a need, which barred drains. The leader now tells each attempt until the next commit, and its successor does too.

**Test.** `ranks_hear_of_a_refused_request_until_the_next_commit`.
