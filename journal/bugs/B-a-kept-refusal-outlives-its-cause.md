# A kept refusal outlives its cause (open)

**Found by** a model that wrote none of the code, testing files of points in tight budgets.

**How it shows.** A line outgrows the budget of host 1, which is smaller than that of host 0. Once host 1 has enough, each launch still repeats the refusal and exits with 1.
By reading, the same holds for a launch that frees memory by leaving out `--commit-every`.

**Cause.** A kept refusal holds until the budget grows, and only host 0's budget is compared.

**Fix.** None. Nothing was tried, for lack of time. Removing `DIR/answers` on host 0 cures it.

**Test.** `tests/known_bugs/memory/kept_refusal_outlives_its_cause.py`, which is expected to fail.
