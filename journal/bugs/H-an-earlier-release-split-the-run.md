# A refused launch of an earlier release split the run

**Found by** a model that wrote none of the code, testing upgrades.

**How it showed.** `94b79f1` was launched by mistake on three of a job's four hosts, and refused its commit. After that, this release refused the four folders as two runs.

**Cause.** That release writes the ledger before it reads the commit, and drops the run's name. A nameless folder with an epoch after the naming was taken for another run's.

**It is open.** The refusal destroys nothing. The job resumed from its last commit once the folders of the hosts that had been away were moved away. That was tried with `94b79f1` on two of three hosts, three of four, and three of five.

**What failed.** A fix was built (`60fc28e`), and undone. It took a nameless folder to be of the run if a named one knew the attempt that had made its commit, and gave it the name and branch back.

- At first any attempt that both lines shared was enough. A copy that had run on, and then lost its name, replaced its original.
- It needed three more repairs: for inherited folders (`a05006a`), for a branch with no commit (`0c53069`), and for folders that had never heard of the refused attempt (`cfdcd4a`).
- A named folder that had missed the attempt of the last commit was still refused. It looks just like that original.
- It then **lost data**, as a model that wrote none of the code showed, testing restores. A backup was taken, and the job ran on in the same attempt. The backup was launched once, and later given to one host of three.
  The job resumed from round 50, where 2200 had been reported, and overwrote the two originals. Ledgers of `0d72736` do not hold the reported commit, so only the checks that the fix had relaxed protected them.

The wrong guess was that two commits of one attempt are interchangeable. Comparing their safe points too might mend that, and was not tried: a rare refusal is not worth another guess that can overwrite a folder.

**Tests.** In `crates/agent/src/simulation/votes.rs`: the expected failure `known_issue_folders_that_an_earlier_release_has_rewritten_are_refused`, `they_go_on_once_the_other_folders_are_moved_away`,
and for the loss, `a_backup_that_was_tried_replaces_no_folders_whose_ledgers_lack_the_reported_commit`.
