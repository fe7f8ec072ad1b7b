# A resize from one rank dealt out neighbours

**How it showed.** A solver sent a chain's edges by the hashes of their tails, and inserted their heads. A resize from one rank to two dealt that table out by the heads' hashes, with status 0. Each rank then lacked neighbours that it needed.

**Cause.** On one rank every key lies at its owner, so the library [inferred](W24-a-resize-guessed-what-state-meant.md) where inserted keys had come from: by their addresses, their order and their hashes.
A chain's heads are some of its tails in their order. Four versions of that inference each passed a wrong table or refused a sound one.

**Fix.** It infers nothing. `send` and `insert_own` choose keys by their hash, and any `insert` of a key marks the table, even if the key was there already. A marked table leaves one rank only if the solver declares it as `owned`.
On several ranks, an owned table refuses a foreign key, so any run on two ranks tests the claim. `routed.rs`, the watch on each round, and the origins of Python's arrays are gone.

| question | choice |
| --- | --- |
| Whose declaration counts? | That of the program which resizes, so it can be added to a stopped job. |
| Is a commit of `6feeafd2` believed? | No, since its mark is that inference. A new region lists the sound tables, and its commits lack that. |
| Does `HASHFERRY_TRUST_TABLES` stay? | No. It vouched for all tables at once, and nothing ever checked it. |
| Are all inserted keys checked, or the new ones? | The new ones. The others have passed. |

**What it cost.** A solver that inserts its arrivals must add one word before it can leave one rank. On several ranks, an owned table hashes each new key once more. A lone rank no longer hashes inserted keys, nor keeps 4 to 20 bytes for each outside its budget.

**Tests.** `faults/lone_tables.rs`, whose case `heads` is the former expected failure, `test_inserted_keys_leave_one_rank_only_in_an_owned_table`, and `a_table_that_is_filled_by_insert_moves_only_if_it_is_owned` for C and C++.

## A second model's check

A Python solver filled a table with a column in seven ways: by `send`, by inserting arrivals, and by inserting every key on every rank, with and without `owned` and `retain`. Each went through the sizes 1 3, 2 1 3, 1 1 2 and 3 1 1 2, with a crash between them.
The 16 sound runs ended with the answer of three ranks. The 8 that were not owned were refused with 2, and the 4 that claimed it falsely ended with 1. Nothing was found.
