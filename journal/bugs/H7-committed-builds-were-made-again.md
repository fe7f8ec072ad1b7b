# A resumed propagator made committed builds again

**Found by** two models that wrote none of the code, testing the library and its Python package.

**How it showed.** A program that called `summary` after each `move_to` made all of its builds again at each resume, and never
ended if it was hit often. One that called `grow` lost its one build each time.

**Cause.** A commit held only the latest summary, so asking for an earlier one replaced the committed build. And the commit was
compared with the circuit given to `new`, before the program could grow it.

**Fix.** The summary of each build that is replaced is kept, dealt out over the ranks. A build of another circuit is restored, and
is dropped only when another is needed. Its plan waits until `grow` brings its circuit.

**Cost.** 32 bytes for each build, on one rank. A program whose circuit has really changed reads the old build once. A grown
circuit goes on from the last image, and not from the journal.

**`build` and `measure`** in Rust were left at first, and made each earlier build again, which cost the committed one. Now `build` gives the stored summary
of a build that an earlier attempt has replaced, and only a new evaluation makes it again. `measure` stores its result, in 56 bytes, and gives that at the
same P. A solver that serves requests does not repeat its calls, so it turns both off with `never_retrace`, as the bundled one does.

**Tests.** `crates/cli/tests/end_to_end/faults/resumed_builds.rs`.

**What is left.** `propagate` passes the gates again at each earlier point. No store of results can spare that: the caller's `read` must be shown the
terms, and may keep them or write them out, so a commit would have to hold the operator of every point. `propagate_once` is for a `read` that only returns
numbers, and repeats nothing. `known_issue_propagate_passes_earlier_points_again` is expected to fail.
