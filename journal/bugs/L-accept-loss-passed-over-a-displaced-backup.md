# `--accept-loss` passed over a backup that leftovers had displaced

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** A job ran on in another order of hosts, and a backup was then copied over each host's `--dir`. The launch exited with 1, and `--accept-loss` started anew, though the backup was whole.

**Cause.** Renumbered hosts took their later folder in place of the restored one, which no survey then read.

**Fix.** Under `--accept-loss`, a host also surveys its older folders of the run that nobody holds.

**Test.** `a_job_goes_back_to_a_backup_that_later_leftovers_have_displaced`, in `crates/cli/tests/end_to_end/platform/leftovers.rs`.
