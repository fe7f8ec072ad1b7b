# A hot key's writes swelled a wave's table

**Found by** a model that ran random `zipf` jobs with very long waves at exactly their prediction, after another had found one such job under [a lower formula](B10-a-sparse-zipf-job-is-predicted-too-high.md).

**How it showed.** 21 of 382 jobs were accepted and stopped with 3, a few percent short, on one rank for each P.

**Cause.** The table of slots that a wave both reads and writes had 36 bytes for each write to them. If a hot key also sent in that wave, thousands of writes shared one entry.

**Fix.** The table is made for the fewer of those reads and writes, and doubles if more slots turn up. No bit changes. All 382 jobs now finish, and the worst rank of one fell from 5.9 to 4.5 MiB.

**Cost.** An addition and a comparison for each such write.

**Test.** `the_prediction_covers_long_waves_to_hot_keys` in `crates/cli/tests/end_to_end/memory/accepted.rs`.
