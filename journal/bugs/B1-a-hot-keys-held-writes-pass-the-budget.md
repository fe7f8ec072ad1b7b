# A hot key's held writes took a rank past its budget

**Found by** a model that wrote none of the code, testing [the fix of a wave's table](B1-a-hot-keys-writes-swelled-a-waves-table.md).

**How it showed.** A sparse `zipf` job at the budget that `plan` named peaked at 23.2 to 24.4 MB, for a budget of 22.6, and exited with 0 and the right answer. `94b79f1` stops
with 3 there. Its hottest key must send four or five times in one long wave. The seeds were searched for: at that shape four sends come once in 10^5 waves, and 1 of 24 such
seeds passed the budget. Five come twice in 10^7. None of 645 other jobs at their exact budgets did.

**Cause.** While a key's send is blocked, its owner holds every later write to it, and the formula had no term for those. A hot key has so many writers that some are blocked in turn,
so even one send waits for three or four waves. Each further send waits one more. That job's fullest rank held 352,800 writes, and 83,425 under an ordinary seed, at 24 bytes each.

**Fix.** The job's fields say in which layers each key sends, and who owns it. `synthetic/held.rs` follows the sends of up to 256 of the hottest keys through the waves, and `plan` has a
part `held writes` for the fullest rank. The length of a chain of blocked writers is still an estimate. In 22 jobs at P from 2 to 61, all but one with a seed that was searched for, the count was 1.04 to
2.5 times the real one. No prediction falls, and no rank's code changes.

**Cost.** That job is predicted at 30.7 MB, and under the ordinary seed at 0.1% more than before. Other searched seeds rose by up to a half, most at over 30 ranks, where the formula was
[too high already](B10-a-sparse-zipf-job-is-predicted-too-high.md). A `zipf` job's verdict takes a pass over its layers: 1.6 s and 3.4 MB in the launcher at the limit of 2^24, on a busy machine.

**What failed.** Charging every held write put a job of `the_prediction_covers_long_waves_to_hot_keys` at 1.53 times its peak, over that test's bound. One wave's hot records are now taken off, since the
formula charges them for a sending end that they lack. Counting the lanes of all hops, where only those of one arrive, was too high as well.

**The account.** The lists of held and released writes, in `wave/builder.rs` and in a replay's notes, were plain vectors that the budget did not see, so a solver of one's own could pass its budget with no sign. Both are now charged.
Such a solver stops with 3 instead, and must allow for them in what it declares. 466 random synthetic jobs, two thirds of them `zipf`, at P from 1 to 32, all finished in exactly the budget of `plan`.
`a_wave_charges_the_budget_for_its_lists_of_released_writes` and `a_replay_charges_the_budget_for_its_lists_of_held_writes`, in `crates/hashferry/tests/library/wave_misuse.rs`, test the two.

**Test.** `the_prediction_covers_the_writes_that_a_hot_keys_sends_hold_up` in `crates/cli/tests/end_to_end/memory/accepted.rs`.
