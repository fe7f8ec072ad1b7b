# `status` showed an earlier launch's end

**Found by** a model that wrote none of the code, testing power cuts on shared storage.

**How it showed.** A job had finished, was resized, committed and lost power. `status` said `finished`, at the old P.

**Cause.** The cut emptied the leader's `status.json`, which is never synced. The file of an earlier leader was then the newest, and nothing held its epoch against the ledgers.

**Fix.** A file that tells of an end is left out if the ledgers have a commit of a later epoch.

**Cost.** None.

**Test.** `status_believes_no_file_from_before_the_last_commit`, in `crates/cli/tests/end_to_end/seeing.rs`.
