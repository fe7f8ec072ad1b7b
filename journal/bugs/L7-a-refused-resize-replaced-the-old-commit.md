# A resize that was refused had already replaced the old commit

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A `pauli` job was built on 8 processes, and resized to 2 with too small a budget. The log said `count saved at round 57`,
the status was 3, and the old command was then refused: the finished build was gone. The manual says that a resize can be given up.

**Cause.** A trial saves its work with ordinary commits, and the store drops the old ranks at the first commit of the new P. So it did before
the job was known to fit. The same held for own propagators, and for jobs with no gradient, which are admitted before their size is known.

**The first fix** stored nothing at the new P until the job was known to fit. A model that tested it found two faults. A solver that commits after each
evaluation does so before any build, since a resumed run gets its evaluations from the log; `Propagator::commit` now leaves the old commit alone until it has
something that the old one lacks. And a resized job whose build outlasted each allocation never ended, where it had before.

**Fix.** Such cuts are now *provisional*. They are stored, copied and voted for like any other, but the ledger keeps the record of the old commit, and the
store keeps its ranks. In place of a record, each machine writes the cut's name into a small file. An attempt at the same P surveys the newest such cut beside the
old commit, fetches what it lacks of both, and goes on from it if all of its ranks are whole. Otherwise it starts from the old commit. Votes, fences and lineage
never see a provisional cut, so nothing that decides what is lost has changed.

One rule, `World::spares_old_commit`, says which cuts are provisional: those of a trial, and those of a first propagation. A commit that a solver asks for by name never is.

A tester of that fix found the first fault again, one launch later: a finished build that came back from a provisional commit counted as something new before it had been judged, so the
same refused command, given twice, replaced the old commit. `python/tests/test_resizing.py` has that case.

**Cost.** Until the job is known to fit, the disk holds the old commit beside the new cuts, and a resume checks both. Each such cut writes and renames a file, where a record
is one write. No stored format has changed.

**Tests.** In `crates/cli/tests/end_to_end/growing.rs`, `a_resize_that_does_not_fit_leaves_the_old_commit_as_it_was`, for replayed, checked and afresh jobs, and
`a_resized_job_goes_on_from_what_it_saved_before_it_was_known_to_fit`, which also loses a machine's folder and then gives the resize up.
`crates/agent/src/simulation/resizes.rs` does the same with power cuts, on 48 seeds.

**Weighed and dropped.** Counting the job in a folder of its own builds twice, takes two launches in turn on all hosts, and does nothing for own propagators. Recording
the trial's cuts and going back to the old commit on a refusal would have undone recorded commits, which the rules for returning machines take for another history.
