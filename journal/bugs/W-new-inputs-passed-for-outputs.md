# Inputs that a resize or an upgrade brought were never checked

**Ended:** the user [now names](../a-job-is-a-list.md) what a job writes, with `--output`, so nothing guesses who wrote a file. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing changed inputs through resizes and upgrades.

**How it showed.** A wrapper gave each rank a file. After a resize, an edit to a new rank's file passed with status 0 in every later launch. In a folder of `94b79f1`, so did an edit to any such file, or to one whose name
that release had not found in the command.

**Cause.** On a resume, every file that the record lacked passed for one that the job had made.

**Fix.** A resize records the files that only its new ranks name, and all the ranks' files if a rank no longer names one that its annex has. A record of version 1 takes in the files that are older than itself.

**Weighed and dropped.** Taking every file would refuse, at each resume, a job that reads and rewrites a file which it has made. `94b79f1` let such a job run.

**What failed.** At first, any recorded file that was no longer named counted as renamed. A model that tested this shrank a job, whose own file was then refused at every launch.
`test_a_resize_that_renames_nothing_leaves_the_jobs_own_file_unchecked`, in `python/tests/test_moved_outputs.py`, fails with that rule. Its last case is **open**: a machine that gets only new ranks cannot know that the old ones name the file too.

**Cost.** That refusal can now follow a resize that renames the ranks' inputs or gives a machine only new ranks, or an upgrade whose last attempt left such a file alone. An input that was written between the last launch of `94b79f1` and the upgrade
still passes for an output. If a wrapper passes it on, `--accept-changes` records it.

**A failed attempt at that.** The upgrade was made to take in every file, whatever its time. On folders of the real `94b79f1`, a later edit of such an input was then refused. But a job whose wrapper makes a file, reads it and
appends to it was refused from its second launch after the upgrade, and that release's manual allows such a job. It was undone. No rule can be right for both at the upgrade: an input that is saved just after a launch was killed,
and a file that the job wrote just before, leave the same folder, bytes and times. `known_issue_an_input_that_is_newer_than_such_a_record_is_checked_after_the_upgrade`, in `crates/agent/src/sources/guard.rs`, is the expected failure.

**Also open.** A new rank's input is recorded before any commit has used it, so it cannot be mended without `--accept-changes` after a failed resize: `test_an_input_that_made_a_resize_fail_may_be_mended`.
Two remedies were weighed and not built. Not comparing the files of ranks beyond the commit's would miss an edit between a shrink and a growth. Recording at the first commit would miss a machine that dies just before it.

**Tests.** `test_the_inputs_that_a_resize_brings_are_checked_and_the_jobs_own_files_are_not`, in `python/tests/test_changed_modules.py`, and `a_record_that_names_no_ranks_takes_in_the_files_that_are_older`, in
`crates/agent/src/sources/guard.rs`, fail without the fix. The upgrade was also run with the launcher and library of `94b79f1`.
