# A script was edited before an upgrade

**Fixed**, but for the cases at the end.

**Found by** a model that wrote none of the code, testing the check of inputs.

**How it showed.** A job of `396046d6` wrote and ran its default settings. They were edited, and the next release resumed with status 0 and the answer (1, 5).

**Cause.** That release listed no scripts, so each was taken for one that a later step runs for the first time.

**Fix.** While the list is that release's, a script that it lacks must not have changed since the commit's files were last written. Installed packages are exempt, since an upgrade often installs them anew.

**What lost.** The script's `mtime` would spare a copied project, and miss an older file that was moved into its place. So it goes by `ctime`.

**Cost.** A copied or touched script needs `--accept-changes` once. So does one that the job wrote after its last commit, and runs without writing it again.

**Test.** `test_a_script_that_it_had_not_listed_must_be_older_than_its_commit`.

**Still unseen.** An edit from before the last commit, of which that folder has no trace. One from before the folder was copied without its times, as by `cp -r`. And one after the upgrade's first commit, to a script that has not yet been run again, since a list has no field for the old time.
