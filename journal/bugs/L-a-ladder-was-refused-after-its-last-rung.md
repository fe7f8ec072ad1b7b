# A ladder was refused after its last rung

**Found by** a model that wrote none of the code, with drawn jobs under kills, resizes and changing budgets.

**How it showed.** `solve --fit` ended with status 3 and no answer, though rungs had fitted. The same command did so again.

| case | cause | fix |
| --- | --- | --- |
| 64 points of 6,000 parameters, with no fault | A rung evaluates one point, on the guess that the others take no more. Their results do | A rung is evaluated beside the room for all results |
| a smaller budget or P, in a job with `evaluate_at` | The last rung was built again for the other points, after the ladder had ended | That is now work of the ladder. If it runs out of memory, the finished rung is taken off, and the ladder goes on from the one before |
| an ended ladder, asked again under a smaller budget | A saved build is read back if what the rank had charged would fit. But the rank had freed its inputs for a probe | The saved figure counts those inputs |

**Weighed and dropped.** Evaluating every point at every rung needs no last step. But it repeats all evaluations at each rung, and holds two rungs' results at once.

**Left.** Results count as memory that is used. So if they alone take 70% of the budget, the ladder ends at its first rung.

**Tests.** Each case has one in `crates/cli/tests/end_to_end/fit.rs`.
