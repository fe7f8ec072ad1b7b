# Tests that failed now and then

**Found by** a model that wrote none of the code, reading the history of 0.3.0, and by a run of CI beside eight other builds, at a load of up to 260 on 32 cores.

| test | what was done | outcome |
| --- | --- | --- |
| `deep_and_narrow`, and `a_job_that_grows_suddenly_is_refused_before_any_committed_round` | 52 runs each, at a load of 35 to 68 | None failed. The kernel's count of a small rank's peak can still be too high, which stays a known bug. |
| `any_machine_with_the_secret_sees_which_hosts_are_away`, `a_job_that_is_stopped_leaves_the_trace_of_every_machine` and `deferred_contributions_survive_kills_in_every_phase` | 12 runs each, under that load | None failed. |
| the trial `tight` | [A resumed rank kept the code of its restore](N21-a-resumed-rank-kept-the-code-of-its-restore.md) | Fixed. |
| the expected failure for tiny frames | [It depended on the number of cores](N21-tiny-early-frames-took-twice-their-room.md) | Fixed. |
| `drawn_jobs_finish_through_ten_restarts`, seed 8 | A served job with no gradient had 62 KB to spare at its least budget, in a debug build. New code for clients and estimates took that. A rank that has come within an eighth of its budget now sheds its code before each propagation. | It has 74 KB to spare. The test is unchanged. |
| `a_folder_in_memory_keeps_all_in_memory_and_plan_says_so` | It allows an answer to read 64 KiB, by the kernel's count, which includes `/proc`. On two crowded cores, 24 runs read 27 to 84 KB, and five passed the limit. A plan on the disk would be read in every job, so this test and its sibling now take the second answer of up to five new jobs, with the same limits. | I first took the least of five answers of one job. A model that had not written that found it looser, and proposed this form. |
| `a_spare_joins_two_hosts_which_then_survive_a_loss` | It failed twice under load, since its job ran free and ended before the spare was in. | The job is now on a leash until then. Its faults and checks are unchanged. |
| `a_take_over_that_lacks_the_disk_waits` | It failed once, at a load of about 260. After the test healed its cut, one host's links took over the timeout of 2 s to open, and the others took over from it. | Not fixed. It is the known needless take-over after lost SYNs. |
