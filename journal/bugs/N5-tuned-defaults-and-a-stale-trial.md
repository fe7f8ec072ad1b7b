# Two defaults were tuned to single jobs, and a trial no longer showed its fault

**Found by** a model that read the journal for loosened tests.

## The default slope floor

Its cap of 0.02 was chosen for `random-25k`, and its rise to `10 min_coefficient / c` for one test of `minimize`. Both were checked on 30 new drawn jobs of six qubits and 14 to 26 parameters: Heisenberg graphs, Ising graphs
with uneven fields, and random strings. Slopes are at angles of about 0.03, against the job with no cut-off. Terms are there and at angles of about 0.4, as a share of the first row's. The last column counts the runs of `minimize`,
from zeros and with 15 builds at most, whose true value ended over the cut-off above the best of the three rules'.

| cut-off | floor | worst slope's error: median job, worst | terms: small angles, ordinary | worse runs |
| --: | --- | --- | --- | --: |
| 1e-3 | **0.02, the cap and the default** | 0.038, 0.071 | 1, 1 | 9 |
| | 0.063, the root | 0.015, 0.028 | 1.33, 1.03 | 6 |
| 3e-3 | 0.02 | 0.080, 0.219 | 1, 1 | 12 |
| | **0.03, the default** | 0.065, 0.125 | 1.01, 1.00 | 12 |
| | 0.1 | 0.027, 0.050 | 1.38, 1.06 | 7 |
| 1e-2 | 0.02 | 0.415, 0.793 | 1, 1 | 14 |
| | **0.1, the default** | 0.071, 0.171 | 1.29, 1.04 | 7 |

- **The rise holds up.** At 1e-2 it cuts slopes' errors by five or six, and halves the worse runs. At 3e-3, where it was tuned, it helps slopes a little and `minimize` not at all.
- **The cap is a trade.** It saves a quarter of the terms at small angles, for errors 2.5 times as large. They stay within 1.5 times the manual's bound for one path. It stays, since the counts of `random-25k` must.
- **H6 at 1e-4** was measured again with the default of 0.02. From starts of size 0 and 0.01, a state vector has -3.23513 and -3.23514 at its minima. With 0.046 and the earlier optimiser it had -3.23493 to -3.23505.

## The lost pairs

The mend was taken out, so that a tag's flag picks its rank again.

| test | without the mend |
| --- | --- |
| `parted_class`'s job at P = 391 | **right**: the hash has changed since its P was searched for |
| `a_class_stays_whole_where_its_lowest_bit_parts_two_owners` | fails, but it tries only the function |
| `a_build_pairs_the_terms_of_a_class_at_the_edge_of_a_rank`, which is new | fails, with a wrong value |

The new one is in `crates/propagator/src/build/lens.rs`. It asks the build's own hash for a key whose class is a rank's last, at some P up to 33, and builds a job of two terms there. So another hash cannot make it stale.
It takes a second.

**What failed.** 1,400 renumberings of an Ising job's qubits gave three classes at such an edge, and none had both a term that asks and one that does not.
