# The worst rank of a `pauli` job stopped falling with P

**Found by** a model that wrote none of the code, testing memory. The manual admitted the last two cases.

| case | cause | fix |
| --- | --- | --- |
| a large `pool` | Every rank decoded all of it, at 280 bytes a string. | It stays in the payload. A rank reads 128 KiB of it at a time, or as much as its terms take, and passes its terms over each piece. |
| a deep circuit on a few qubits | A class was bounded in terms, but 4,096 terms have 130,000 pairs in a stage. | On over 64 ranks, a block also has at most eight pairs for each term that it may have. Stages shorten to fit. |
| wide keys | Two sets of tables took 16 KiB for each 32 qubits, on every rank. | A key of over 2,048 qubits has tables for its first 256, and a column for each later bit. That takes a quarter, and gives the same bits. |

The worst rank in MiB, with overflow checks, on four cores of a busy AMD EPYC virtual machine:

| job | P | before | after |
| --- | --: | --: | --: |
| a pool of 219,240 strings | 16 | 34.9 | 3.5 |
| 12,000 gates on 6 qubits | 128 | 4.9 | 4.2 |
| 1,024 terms on 16,384 qubits | 16 | 11.0 | 5.2 |
| | 128 | 10.3 | 4.5 |

**Cost.** The deep circuit's build takes twice as long at P = 128, and its evaluation 1.4 times. Keys with a factor on each of 16,384 qubits take 1.4 times as long
to build. The last bits of a pool's slopes change, since each string now has a sum of its own.

**Tests.** `no_rank_holds_the_pool`, `on_many_ranks_a_class_of_a_few_qubits_has_a_bound_on_its_pairs` and `the_tables_of_wide_keys_take_little`, in
`crates/cli/tests/end_to_end/memory/shapes.rs`.

**What failed.** Columns were first used from 512 qubits on. That slowed a chain of 1,600 qubits by a quarter, to save half a megabyte.

**Still open.** These are the same on every rank at any P. None grows with the terms.

| what | takes |
| --- | --- |
| the columns of wide keys | 4 KiB for each 32 qubits, which is over the floor of 4 MiB from about 10,000 qubits on. `tests/known_bugs/memory/worst_rank_stops_falling.py` shows it |
| a pool's slopes | 48 bytes for each generator |
| in a solver of one's own: a `Circuit` that is not in a file, a point and gradient of `evaluate`, and a `PairTape`'s shifts | what the solver has given or asked for on that rank. `Circuit::in_file`, `Point::in_file` and `record` avoid the first two |
