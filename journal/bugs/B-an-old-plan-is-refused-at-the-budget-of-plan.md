# A folder of 752b25e is refused at the budget that `plan` gives

This bug is open, and no fix was tried.

**Found by** a model that wrote none of the code, testing upgrades.

**How it shows.** A finished job of 1,500 gates on six qubits is launched again after the upgrade, with 1% over `plan`'s budget, and exits with 3. With more it goes on, and nothing is lost. Folders of 94b79f1 pass.

**Likely cause.** The old plan is restored whole, and `plan` counts today's. To drop it would make the build again, which can [change stored answers](W12-an-upgrade-mixed-two-rules.md) where a job has ties.

**Test.** `tests/known_bugs/engine/an_old_folder_is_refused_at_the_budget_of_plan.py` is expected to fail. It needs that release's binary.
