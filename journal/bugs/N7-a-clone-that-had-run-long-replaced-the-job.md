# A clone that had run for long replaced the job

**Found by** a model that wrote none of the code, reading what the manual called limits.

**How it showed.** A snapshot was cloned, and made commits in over 32 attempts. If most hosts were then given its folders, the job's own folders caught up with it, and their commits since the snapshot were gone.

**Cause.** A ledger holds only the last 32 attempts of its line. Beyond those, a folder of another history looked like one that had been away.

**Fix.** A longer line is kept in the file `lineage`, which each adoption writes. The leader asks the machine with the newest record for it before each attempt, and judges the other folders by that.
If every report carried it, a thousand hosts would send it at each beat. Refusing all unproven descent would have turned away hosts that were only away for long.

A new build had the same hole: it began the line anew, and excused every earlier commit. It now keeps the line of the commit that it gives up.
What an earlier release has cut off a line cannot come back.
Two folders that go back unseen [have no fix](L6-a-disk-that-goes-back-votes.md).

**Cost.** From the 33rd attempt that has committed, each start takes one more round trip and one more synced file, of about 16 bytes for each attempt.

**Test.** `a_clone_on_most_machines_is_refused_however_long_it_has_run_but_a_machine_away_as_long_catches_up`, in `crates/protocol/src/simulation/votes.rs`, and `a_clone_of_a_snapshot_that_has_built_again_does_not_replace_the_job` in `rebuilds.rs`.
`crates/cli/tests/end_to_end/platform/clones.rs` shows the first on the real programs.
