# Hosts renamed one folder from under each other

**Found by** a model that wrote none of the code, testing moves and changed host lists.

**How it showed.** A job on one host grew to five that all saw its `--dir`, without `--shared-storage`. Now and then a launch failed.

**Cause.** Each host without a folder took the only one for its own. Nothing held it between the look, the rename and the lock, and it bore no host's name until an attempt began.

**Fix.** Hosts take turns on the job's `lock` file, which the launch on one host has left, or else on its folder, until they have locked their own folder. A host that renames a folder puts its name in it at once.

**What failed.** At first each host spent a second of its turn waiting for the lock of the folder that another had taken.

**Cost.** A turn takes milliseconds. No host waits over 2 s for one.

**Test.** `hosts_that_see_one_folder_do_not_rename_it_from_under_each_other`, in `crates/cli/tests/end_to_end/platform/leftovers.rs`. It is a race, so it can pass without the fix. The finder's 60 launches passed too.
The two tests of `turns`, in `crates/agent/src/renumber.rs`, hold that no turn is spent on a lock, and that a host gets a second to take the folder that bears its name before another does.
