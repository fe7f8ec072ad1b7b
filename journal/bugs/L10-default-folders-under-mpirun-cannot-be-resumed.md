# Default folders under `mpirun` could not be resumed

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

Three hosts without `--dir` were stopped. Two of their three folders were named, each with another name, and the advised
command ended with 1.

## The cause

Each host drew its own name, and one command cannot give them different ones.

## The fix

Under `srun` or `mpirun` the name follows from the secret, the job and the starter's name for the launch, so it is the same
on every host. Each host makes and removes only its own part. Jobs that join inside MPI name theirs in the same way.

## What it cost

Under a starter that names no launch, such as MPICH's, the same command without `--dir` is refused while an earlier launch's
folder is there.

## Tests

Since `6f00e10a`, several hosts have no default folders, so this fix is gone. See `several_hosts_need_a_dir_unless_they_commit_nothing` in `crates/cli/tests/end_to_end/default_folders.rs`.
