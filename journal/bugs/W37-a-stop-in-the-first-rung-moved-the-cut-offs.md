# A stop in the first rung moved a ladder's cut-offs

**Found by** a model that wrote none of the code, testing the engine in 0.3.0.

**How it showed.** One SIGTERM within the first rung gave other cut-offs at four budgets of five, and 120,235 terms for 122,105.

**Cause.** A cut rung runs to its end, and then again. What the first go left charged counted as remains of earlier work, though a calm rung pays for it. The first rung's share steers all later ones.
Two things stayed: the room of the dropped results, and the route of the last layer that was replayed. The route had 576 bytes, and that was enough by itself.

**Fix.** A rung frees both as it begins.

**Test.** `a_stop_in_the_first_rung_changes_no_cut_off` fails without the fix, and with only its first half.

**Cost.** A rung takes a few pages anew. A calm ladder can end at a slightly different cut-off than in 0.3.0.

**What remains.** Without `--memory`, the budget is a share of the memory that is free at the launch, and the cut-offs follow it. Rounding that share would only make it differ less often, and refusing would break `converge` with no `memory`. Neither was built.
