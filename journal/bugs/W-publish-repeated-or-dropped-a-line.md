# `publish` repeated or dropped a line

**How it showed.** A solver with its own safe points was resumed. A title with the time was printed once for each attempt, and a new "converged" was dropped because an earlier step had said the same. Both ended with 0.

**Cause.** The library [guessed](L17-a-second-publish-dropped-the-first.md) from bytes, rounds and checksums whether a call repeated one that the commit held. A repeated call and a new one can be the same call on the same commit.

**Fix.** The solver says which it is. `publish_as` takes a key, and the same key replaces its line where that stands. A call without a key is allowed only after the last safe point, so no commit holds it. A safe point that follows one ends the first run, even under `--no-commit`.
`Standing`, the search for repeats, and the comparison of all regions at a resumed solver's safe points are gone. Solvers with steps or a propagator publish as before.

**How it is stored.** The result's stream is as it was, and the image ends with the digest of each key and the place of its line. A cut writes the result from the first changed byte on.

| option | why not |
| --- | --- |
| keep keyed lines whole in the image | Each cut would write all of them, and they would lose their order among the others. |
| allow keys with steps | A build that starts again drops the result from a byte on, which a replaced line would move. Such solvers need no keys. |
| give an old folder's line the key of the first equal call | That is the old guess, and drops the new "converged" again. Old lines stay, and the log says that one may be printed twice. |

**What it cost.** A solver that published before a safe point must add keys. Each cut writes about 25 bytes for each key. A line that changes its length moves all later ones.

**Tests.** `faults/keyed_lines.rs` has the three former expected failures, with keys. `each_key_has_its_last_line_at_the_place_of_its_first` holds drawn calls against a list. C, C++ and Python each replace a line after a resume.
