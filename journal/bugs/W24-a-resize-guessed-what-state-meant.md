# A resize guessed what state meant

**Found by** two models that wrote none of the code, testing the bindings and following others' leads.

Each of these gave a wrong answer with status 0. Each is now refused with 2, and the folder stays whole.

| how it showed | cause | what is refused |
| --- | --- | --- |
| A solver moved its values, and took `restore("step", 0)` for its place: 3276800 for 102400. | After a resize, a rank's own regions are missing, as in a new job. | Reading state of the old ranks, while a name that they saved was asked for only in vain. |
| Shares of `int32` wrapped as ranks merged: -2589934592 for 6000000000. | They were added in their own type. | A sum that wraps a narrow integer or overflows a float. An array of no axes also stays one. |
| A table of rates that every rank inserts was dealt out: 1173 for 4500. | On one rank, every key lies at its owner. | Leaving one rank, if `insert` has added keys in a step before any round. |
| Two tables each called `carry_layers`: 100246 for 100210. | The second call did nothing. | A second table's claim, in the resize only. |

**What was weighed.** The report would refuse every default after a resize. But a solver may take the default first and then replace it from an old rank, as `resizable.py` does. It would also refuse any key that was
inserted outside a round, which is how Python inserts all that arrive. Integers of 64 bits still wrap, since checksums rely on that.

**What it cost.** A solver that picks its own keys with `owns` and then calls `insert` needs `HASHFERRY_TRUST_TABLES=1` to leave one rank.

**The tables, again.** That first rule trusted any `insert` after a round of the same step, and any earlier release's commit, so both still gave wrong answers. Now a key counts only if it is known to have come by its hash
(`state/routed.rs`). Equal values prove nothing: on one rank, the keys that arrive and a list of all keys are the same numbers. So the rule goes by where the argument is from, and then checks the hashes.
Keys that are copied from a sound table no longer need the user's word, nor does a table that has been emptied. Those that a solver has copied from its arrivals now do, and so does the stored folder `python-declared-alone`.
At first only new keys were held against the hashes. A model that tested it found that 30 neighbours then pass among 5,000 edges.
A lone rank hashes each such key once more, and keeps 4 bytes for each record that has arrived, outside the budget.

**Arrivals that were inserted twice** were then refused, since their hashes no longer followed those that were sent. A key that lies within the arrivals now counts once, in the order of its address.
Copies have no such address, and count once if those of all records were inserted equally often. Both ways failed in a test. It costs a lone rank 16 bytes for each key of one call of `receive`.

**What was open.** The heads of a chain's edges are some of its tails in their order, so they passed. [The inference is now gone](W-a-resize-dealt-out-neighbours.md), and `HASHFERRY_TRUST_TABLES` with it.

**An attempt that was undone** is `aaf68e90`. It held each key within the arrivals against the hash of its own record, and then forgot it. A model that wrote none of the code found that the copies, judged alone, then passed easily:
a table with one constant key beside the arrivals was dealt out, where it had been refused. The next try should check those keys and keep them in the sequence.

**What has no fix.** Each sound solver here makes the same calls, on one rank, as one whose table must not be dealt out:

| sound | its twin |
| --- | --- |
| inserts copies of its arrivals in another order | inserts the other ends of the edges of a symmetric graph |
| picks its keys with `owns`, or in Python from the array that arrived | inserts all keys on every rank |
| filled its table under an earlier release | the same |

Dealing the keys out and refusing a later search for another rank's key was weighed. It misses a solver that only sums its column, and by then the old commit is gone.

**Tests.** `a_table_leaves_one_rank_only_if_nothing_was_inserted_or_it_is_owned`, `test_a_resized_solver_takes_all_of_its_old_state_or_none`, `test_a_table_that_every_rank_holds_does_not_leave_one_rank`, and the cases `partial_sums_fill_their_type` and `two_tables_carry_the_layers`.
