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

## A second model's check

A Python solver replaced 23 lines of up to 9 KB in 120 steps, and crashed at random. Twelve such jobs took 27 launches at random sizes from 1 to 3, under four paces of commits. All printed the right lines.
Five short programs then gave three wrong results, each with status 0.

| what happened | cause | fix |
| --- | --- | --- |
| A solver with a propagator published a title under a key in a new job only. After a crash the title was gone. | Such a program runs from its top, so its first call in an attempt drops all earlier lines. | Keys are refused there, as with steps. A call before the first step or the propagator is refused at the next safe point. |
| After `--resize --accept-loss`, a solver that started again printed a line of the run that it had given up. | A resize took the result along before it knew whether the solver would read anything. | The first safe point knows, and keeps only this attempt's lines. |
| A line of a crashed attempt was printed, though no commit held it. | The agent kept the last result that it was given, and an attempt with no lines gives none. | It counts only for the crew that gave it. |

Keeping a propagator's lines with keys was the other way for the first. They would then have come before those without, in a resumed job alone.

Two deleted tests had a line that only a new job publishes outlive a crash, beside one that differs only in its digits. That case is back, with a key. All are in `faults/keyed_lines.rs`.
