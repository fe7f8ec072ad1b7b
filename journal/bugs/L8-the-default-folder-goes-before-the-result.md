# The default folder was removed before the result was printed

## Who found it

A model that wrote none of the code, testing the command line as a client.

## How it showed

`solve` without `--dir`, with standard output on a full disk, exited with 1. The result was printed nowhere, and the folder that
held it was gone.

## The cause

The launcher removed the folder when its agents succeeded. The command judged the replies and printed afterwards.

## The fix

`hashferry_agent::run` hands the folder to its caller. The command removes it only after it has printed and synced everything.
Any error before that keeps the folder and names it. The agent of a job inside MPI does the same.

Under `srun` or `mpirun` only one host prints, and the others remove their parts. That host therefore saves the result in its
part before it prints, and names the file if printing fails.

## What it cost

`hashferry_agent::run` has another return type. With no `--dir` under those starters, the result is written twice. If it cannot
be printed there, it is the result that is kept, and not a folder that resumes.

## Tests

`a_result_that_cannot_be_printed_can_be_had_from_its_folder` in `crates/cli/tests/end_to_end/output.rs`.
Since `6f00e10a`, several hosts keep their folders, and no result is written twice: see `several_hosts_need_a_dir_unless_they_commit_nothing`.

## What failed

The first fix kept the printing host's part and nothing else. A second model showed that this part alone cannot be resumed.
