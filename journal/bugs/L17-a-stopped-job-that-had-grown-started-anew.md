# Without `--dir`, a stopped job that had grown started anew

## Who found it

A model that went through the known bugs. It had been listed as lost time, since [no launch can tell](L17-the-same-command-started-anew-after-a-75.md) a resume from a new job.

## How it showed

A stream grew a job by two steps, and a signal stopped it with 75. A script ran the same command and sent the third step. The job began at step 0, answered 0.878 for 0.454, and ended with 0.
The log had said to add `--dir`, but a script does not read it.

## The cause

Where a launch could not know whether it was meant to resume, it guessed that it was not.

## The fix

It refuses. The stopped job's folder has a *barrier*, which is a file named after the job and the working folder. A launch that finds one exits with 2, and names the folder and both ways on.
The launcher keeps that file locked, so equal commands still run side by side.

- A stream makes it before its first `grow` line is passed on. So does a file of points, which resumes as before while it is unchanged. A script that rewrote the file with the remaining lines had the same bug.
- A solver makes it at its first commit, under `run` and inside MPI. It goes if the solver fails, since the next launch is then a mended one.
- A driver's death used to remove the folder, whose name nobody could learn. A grown job's folder now stays, since the refusal names it.

The name leaves out the options and the points. A script that goes on may well change its `--memory`, and Python's job has another descriptor each time.

Several hosts now need `--dir`. Each host would decide alone whether it had found a folder, and one that had missed a launch made the next job fail.
That deleted their bookmarks, the shared name of their folders, the copy of the result, and the exchange by which the printing host let the others remove their parts.

## Other options

| option | why not |
| --- | --- |
| Resume a grown stream, and let it say where it stands. | A driver that repeats its steps would be refused in mid-stream, and only after the restore. `--dir` already offers that. |
| Resume a solver whose listed inputs are unchanged. | Tried earlier: an edit to a file that it opened itself gave 505 for 1000. |
| Bar only the very same command. | It misses a rewritten file of points, and a changed option. |

## What it cost

After Ctrl-C, a solver that has committed needs its folder removed before it starts anew. Commands for several hosts need `--dir`.
A launch on another host, or with another `$TMPDIR`, still cannot see the folder. Its first line says `"grown_steps":0`.

## Tests

`a_job_with_no_gradient_resumes_until_its_stream_has_grown_it` and those around it in `crates/cli/tests/end_to_end/default_folders.rs`,
`a_job_that_was_stopped_with_no_dir_does_not_start_anew` in `crates/c/tests/c_interface/inside_mpi.rs`, and `python/tests/test_launches.py`.

## A second model's check

It stopped grown streams and solvers in 18 ways: by six signals, a killed rank, a reader that left, a named pipe, and other spellings of the line. Each next launch was refused, also with another P, `--machines` or layout of the job file.
Eight tests of this fix and of [the next](L-a-second-task-lost-its-points.md) fail on `6feeafd2`. Two ways still answered from step 0, with status 0:

- The same command had also been stopped in another folder, before any `grow` line. The launch found that one first, and never looked for a barrier. It now looks, unless the folder that it has found has grown too.
- The user named the folder, as the refusal advises, but with another P. That launch was refused, and yet it had lifted the barrier. A barrier now stays until a launch has finished in its folder, so it outlasts a second stop too.

The tests are `nor_does_it_go_on_in_a_folder_that_has_never_grown` and `a_named_folder_bars_it_until_a_launch_has_finished_there`. Both failed before.
