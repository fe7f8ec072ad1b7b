# Holes in the heap and a log of zeros broke the count

**Found by** a model that wrote none of the code. It ran `ising-10m` with no errors at P = 2 and at `plan`'s budget, after another had seen that job refused once.

**How it showed.** In two ways, and neither needed a fault. The job was refused by 70 KiB at the end of its build. Or it said `committed round`, and stopped with 3 in an evaluation: "memory that the solver did not reserve".
The check's own jobs, of a million terms, showed neither.

| cause | fix |
| --- | --- |
| A build that has been cut keeps a log of its zeros. A reservation stood for the log until then, but left out its index, which was about 70 KiB here. `plan` makes no cut, so it counted less. | The log charges nothing, and the reservation stands for it throughout, index included. The count no longer depends on cuts. |
| The pruning's short-lived vectors, of up to 768 KiB, left holes in the heap. Up to 6.6 MiB of it stayed resident, where the margin is 1.6. | A rank returns its heap's free pages when a phase ends. It does so too when a safe point finds it over its account and within a sixteenth of its budget. |
| A third came from another model's smaller job. Code is shed when a phase begins, so a rank that resumed within its build kept the code of its start. | It sheds that before it restores its state, and again before it builds on. That job's peak fell from 16.38 MB to 15.65, in a budget of 16.40. |

**Wrong guesses.** That the first two took a resume, since the first sighting had one. Then that the journal was counted twice, but a trial has no journal.

**Cost.** That job's need rose by 97 KiB. The time was not measured. The heap is trimmed four times a second at most, and only with glibc.

**Tests.** `the_count_of_a_build_is_the_same_whether_it_is_cut_or_not`, `a_resumed_build_takes_no_more_memory_than_one_that_ran_through` and `the_holes_in_a_heap_stop_no_job`, in `crates/cli/tests/end_to_end/faults/shelves.rs`.
