# Folders of earlier releases have no run's name

**Fixed** for the folders of `752b25e` and `94b79f1`. **Open** for those of 0.1.0, where no fix is possible.

**Found by** the model that gave runs their names, as a limit.

**How it showed.** Most hosts had the folders of another run of the job, and one had the job's. The other run won if it had been launched more often, and the job's folder was overwritten.

**Cause.** Those releases cut a ledger's line of commits whenever all machines met. A commit from before the line's start was taken on trust.

**Fix.** They cut it only in an attempt that every machine had promised. So a nameless folder of the same run either lies within the line, or has promised an epoch after the line's start, or is a copy. Any other is refused.

**Cost.** A nameless folder that went back to a snapshot, or that a shorter host list left behind, must be moved away.

**Why 0.1.0 stays.** It kept no line. A folder that was away while the others took over holds an older epoch and commit, with random ids that no other folder remembers. So does a folder of another run. The
first must open, so the second cannot be refused. Only where half of the folders have never promised the newest epoch is there proof, and that launch is refused. The first commit after an upgrade names the run.

**Tests.** `nameless_folders_of_two_runs_are_refused_and_one_that_was_only_away_is_not`, and the expected failure `known_issue_a_folder_of_the_first_release_gives_way_to_a_majority_of_another_run`, in
`crates/agent/src/simulation/votes.rs`.
