# Hosts removed their parts before the result was printed

## Who found it

A model that wrote none of the code, testing other reports' leads.

## How it showed

Under `srun` with no `--dir`, the first host was lost while its output was slow. Nobody had the result, and the other copies were gone.

## The cause

Only the first host prints. The others removed their parts as soon as the job had ended.

## The fix

The others call the first at its agent's port, which it keeps open. It answers with a word derived from the secret, once the result is
synced. A host that gets none within the timeout keeps its part, and says so. Jobs inside MPI do the same.

## What did not work

Having the first host call the others was rejected: an agent that is still saying its farewell would take the call.

## What it cost

Those hosts exit a moment later. If one is gone, the first waits 2 s for its call. A reader that is slower than the timeout leaves
folders to remove.

## Tests

Since `6f00e10a`, several hosts need `--dir`, which is never removed, so this fix is gone. See `several_hosts_need_a_dir_unless_they_commit_nothing` in `crates/cli/tests/end_to_end/default_folders.rs`.
