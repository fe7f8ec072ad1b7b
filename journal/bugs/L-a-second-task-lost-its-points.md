# A second task under `srun` lost its points

## Who found it

A model that tried what users of similar tools have reported.

## How it showed

Two tasks of one `srun`, on two nodes, each solved one job file for their own file of points. They formed one job. The second task printed nothing, and exited with 0.
The same held for standard input, under `run` too, and with `mpirun` or a plain list of hosts. A Python driver on the second task waited until the first had finished.

## The cause

The hosts compared their jobs and options, but only the first looked at its input. The others never opened theirs, or read it only to throw it away.

## The fix

The job's outcome now carries the length and the hash of what it has read of the first host's input. Every other host holds its own against that. It must be the same or empty, or that host exits with 2.
One rule covers files, pipes and named pipes under any starter. Where a host cannot tell, it warns.

A pipe is read only once the job has finished, since the first host may share it. The exception is the copy that `srun` gives to each task, which is hashed as it comes.
Python's drivers mark their launch, and are refused at once on any host but the first.

## Other options

| option | why not |
| --- | --- |
| Put the file's name or hash among the terms that hosts compare as they meet. | That refuses sooner, but says nothing of a pipe. And the other hosts need not have the file at all. |
| Refuse any input on another host. | `srun` copies its input to every task by default, and a shared file is there on every host. |
| Let each Python task be a job of its own. | A first task in Python may lead others that run the command. |

## What it cost

The refusal comes only at the end, when the first task's points have been answered. Each other host reads its file of points once, and waits up to 0.5 s at its exit for a pipe that is open and silent.
The independent check gave each host other points, to show that only the first one's are answered. It now gives the others an empty file.

## Tests

`crates/cli/tests/end_to_end/other_inputs.rs`, `a_task_with_a_deck_of_its_own_fails_only_if_decks_are_read` in `standard_input.rs` beside it, and `python/tests/test_launches.py`.

## A second model's check

The report's script shows the bug on `6feeafd2`, and not now. The model also made 34 launches whose other host had the same, other, more or no points: in files, redirections, pipes, named pipes and process substitutions, and on a spare and a drained, frozen or left-out host.
Another 13 ran under Open MPI's `mpirun`, seven of them with `PauliJob`, `Estimator` or `converge`. No host with other points exited with 0, and none with the same was refused.
`mpirun --stdin all` never ends its tasks' input, even for `cat`, so that case could not be tried.
