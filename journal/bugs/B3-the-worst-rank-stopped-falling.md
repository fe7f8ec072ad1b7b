# The worst rank of a `pauli` job stopped falling with P

**Found by** a model that wrote none of the code, testing memory. The manual admitted the last two cases.

| case | cause | fix |
| --- | --- | --- |
| a large `pool` | Every rank decoded all of it, at 280 bytes a string. | It stays in the payload. A rank reads 128 KiB of it at a time, or as much as its terms take, and passes its terms over each piece. |
| a deep circuit on a few qubits | A class was bounded in terms, but 4,096 terms have 130,000 pairs in a stage. | On over 64 ranks, a block also has at most eight pairs for each term that it may have. Stages shorten to fit. |
| the same | Pruning held the counts of all of a block's pairs, and the build two arrays by pair where one will do. | Counts are made 512 pairs at a time, and the arrays are one. No bit changes. |
| wide keys | Two sets of tables took 16 KiB for each 32 qubits, on every rank. | A key of over 2,048 qubits has tables for its first 256. The random images of later bits are worked out when they are needed, and only the words that a stage's gates touch have columns. No bit changes. |

The worst rank in MiB, with overflow checks, on four cores of a busy AMD EPYC virtual machine:

| job | P | before | after |
| --- | --: | --: | --: |
| a pool of 219,240 strings | 16 | 34.9 | 3.5 |
| 12,000 gates on 6 qubits | 128 | 4.9 | 3.9 |
| 1,024 terms on 16,384 qubits | 16 | 11.0 | 3.0 |
| | 128 | 10.3 | 2.4 |
| 1,024 terms on 65,536 qubits, after the first attempt below | 128 | 12.5 | 3.8 |

**Cost.** The deep circuit's build takes twice as long at P = 128, and its evaluation 1.4 times. Keys with a factor on each of 16,384 qubits take 1.4 times as long
to build with columns, and 1.3 times that without. A chain of 4,000 qubits and `ising-1m` take no longer. The last bits of a pool's slopes change, since each string now has a sum of its own.

**Tests.** `no_rank_holds_the_pool`, `on_very_wide_keys_and_on_a_deep_circuit_the_worst_rank_comes_down_to_the_floor`,
`on_many_ranks_a_class_of_a_few_qubits_has_a_bound_on_its_pairs` and `the_tables_of_wide_keys_take_little`, in
`crates/cli/tests/end_to_end/memory/shapes.rs`.

**What failed.** The first attempt kept a column for each later bit, which is over the floor of 4 MiB from about 10,000 qubits on. Using those from 512 qubits on slowed a chain of 1,600 qubits by
a quarter, to save half a megabyte. Handing a large block's pairs from one step of the pruning to the next without a copy gained nothing, since its replay then sets the peak.

**Still open.** These are the same on every rank at any P. None grows with the terms.

| what | takes |
| --- | --- |
| the gates of one stage | about 2 KiB for each 32 qubits that they touch, which counts only for strings of thousands of factors |
| a pool's slopes | 48 bytes for each generator |
| in a solver of one's own: a `Circuit` that is not in a file, a point and gradient of `evaluate`, and a `PairTape`'s shifts | what the solver has given or asked for on that rank. `Circuit::in_file`, `Point::in_file` and `record` avoid the first two |

**What was tried for them.** Two [patches](../../experiments/whole-on-every-rank) were built and run. One sums a pool's slopes in bands of 4,096 or more, deals each band out as it is made, and hands the answer over in pieces.
The other ends a stage once its gates test over 128 words. The worst rank in MiB, where a job with next to nothing takes 2.1 to 2.2:

| job | P = 2 | with the patch | P = 8 | with the patch |
| --- | --: | --: | --: | --: |
| a pool of 100,000 generators | 5.2 | 3.8 | 4.8 | 3.5 |
| 64 gates, each on 1,024 qubits of its own | 7.3 | 3.1 | 7.6 | 3.5 |
| one gate on 65,536 qubits | 7.1 | 6.9 | 7.2 | 7.0 |

Every answer kept its bits. Neither patch closes its case, and both were undone:

- With bands, the pool still takes 1.4 MiB at P = 8, against 1.7 at P = 2. What holds that was not traced. Serving and jobs that write an operator keep the whole list, and each band is another pass over the terms.
- No stage is shorter than one gate. Shorter stages also take more rounds, and the patch reads each stage's gates twice.

`known_issue_the_slopes_of_a_pool_fall_with_the_number_of_ranks` and `known_issue_the_tables_of_a_very_long_gate_fall_with_the_number_of_ranks`, in `shapes.rs`, are expected to fail.
