# A ladder ended early, or gave a false reason

**Found by** models that wrote none of the code, following the manual, testing circuits and testing resizes.

| how it showed | cause | fix |
| --- | --- | --- |
| Under `error_terms`, `--fit` ended at its first rung | The probe took 70% of the memory at any cut-off | It steers by the share of what the first rung has left |
| `memory` was named for a job that took 8% | The end at 1e-16 had that name | It is `cut_off` |
| With 100 times the memory, the old answer was "the finest that fits" | An ended ladder keeps its answer, in silence | It asks whether it would go on under this launch's budgets, and warns if so |
| After a resize it blamed memory at 57% | Shares were rescaled by a rank's room, but not by the number of ranks | They are by both |
| With ample memory it ended at its first rung for `disk`, with 68 KiB of 256 MiB used | A margin of 1/64 of the budget counted as state | What is charged before the first rung takes no disk |
| A rung that outgrew the disk ended the job with 75, and each launch tried it again | Only memory could fail a rung. Without commits, the disk counted as endless | A rung is given up at the first safe point that its disk might not hold |
| `--within 2s` took 18 s with 600 points | A rung was priced with one point | The other points count |
| A job of which no rung fits was refused after `committed round` | It was admitted before its first rung | It is on trial until a rung has fitted |

**Cost.** A ladder's cut-offs differ a little from those of `396046d6`. If the first rung really fills the memory with its terms, finer ones are now tried and given up.

A stop [could also change the cut-offs](W27-a-stop-changed-the-answer-of-a-ladder.md).

**Tests.** The four before `a_ladder_ends_when_its_time_is_up`, in `crates/cli/tests/end_to_end/fit.rs`, and `a_large_budget_of_memory_does_not_end_a_ladder_for_its_disk`.
