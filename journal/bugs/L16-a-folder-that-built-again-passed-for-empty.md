# A folder that was building again passed for an empty one

**Found by** models that wrote none of the code, testing the operator's tools and placement.

**How it showed.** A grown job was stopped between a new build and its first commit. At the next launch, one host had the folder of a trial run. That won, and the steps were gone with status 0.
In a folder that all hosts see, such a job was instead refused, since the commit that it had given up passed for a later one.

**Cause.** A record without a commit meant both "new" and "building again", and a dozen tests asked only for the commit.

**Fix.** `Tenure::history` alone says whether a folder has history, and orders such folders: a new build comes after all commits before its attempt. The census, the search for strangers, the check of P and the renumbering of folders all use it.
A new build also settles a run's name and its branch, as a commit does. Votes still go by the record, since a new build may have reached only a minority.

**Cost.** A folder that builds again needs `--resize` for another P, like any other.

**Tests.** `folders_that_build_again_neither_give_way_to_another_run_nor_replace_it` in `crates/protocol/src/simulation/rebuilds.rs`,
and `an_upgraded_job_builds_again_in_a_common_folder_and_keeps_its_marks` in `crates/cli/tests/end_to_end/faults/rebuilds.rs`.
