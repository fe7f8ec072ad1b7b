# A hot key's held writes take a rank past its budget

This bug is open, and no fix has been tried.

**Found by** a model that wrote none of the code, testing [the fix of a wave's table](B1-a-hot-keys-writes-swelled-a-waves-table.md).

**How it shows.** A sparse `zipf` job at the budget that `plan` names peaks at 23.2 to 24.4 MB, for a budget of 22.6, and exits with 0 and the right answer. `94b79f1` stops
with 3 there. Its hottest key must send four or five times in one long wave. The seeds were searched for: at that shape four sends come once in 10^5 waves, and 1 of 24 such
seeds passed the budget. Five come twice in 10^7. None of 645 other jobs at their exact budgets did.

**Cause,** from reading. A key's blocked sends go one a wave, so its writes stay held over several waves, and the formula allows for one wave's records.
`wave/builder.rs` keeps the held and released writes in plain vectors, which the budget does not see. To charge those and not raise the formula would bring the stop back.

**Test.** `tests/known_bugs/memory/held_writes_pass_the_budget.py` is expected to fail.
