# A refused launch of an earlier release split the run

**Found by** a model that wrote none of the code, testing upgrades.

**How it showed.** `94b79f1` was launched by mistake on three of a job's four hosts, and refused its commit. After that, this release refused the four folders as two runs.

**Cause.** That release writes the ledger before it reads the commit, and drops the run's name. A nameless folder with an epoch after the naming was taken for another run's.

**Fix.** A nameless folder is of the run if a named one knows the attempt that made its commit, and that attempt came after the naming. The folders then get their old name and branch back. It costs nothing.

**What failed.** At first any attempt that both lines shared was enough. A copy that had run on, and then lost its name in this way, replaced its original.
And the name was sought only in folders that vote. After a refused launch on fewer hosts, only inherited ones had it, so the run got a second name. A branch counted before it had a commit.
And folders that had never heard of the refused attempt passed for another history, though one attempt had made their commits and its own. Another model found these three.

**What is left.** If the named folder has also missed the attempt of the last commit, it looks just like that original. It is refused, keeps what it holds, and can be moved away.

**Tests.** `folders_that_an_earlier_release_has_rewritten_get_their_name_back_whenever_the_power_fails` and the four after it, in `crates/agent/src/simulation/votes.rs`.
