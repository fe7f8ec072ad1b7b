# A refusal's estimate changed after a restart, and was wild

**How it showed.** A count that ran out of memory advised a budget four times smaller if it had been resumed. Unbroken, `ising-10m` at nine tenths of its need advised 204 MiB for 61.

**Cause.** The marks from which the slope is taken were in no commit, and were shares of that launch's budget. And the slope was carried to the last gate, though most circuits level off.

**Fix.** Commits hold the marks, in bytes. The estimate is the geometric mean of two lines: one to the last gate, and one for only as many gates again as are done. The first is given too, as the high figure.

These are the factors over the memory that had run out, from the terms of recorded builds, without the margin of 1.3.

| job | true | the long line | the short one |
| --- | --: | --: | --: |
| `by-weight-large` | 2.5 | 18.5 | 3.2 |
| an angle for each gate | 2.5 | 10.3 | 1.4 |
| `lattice-large` | 2.5 | 6.5 | 2.6 |
| `hub-large` | 2.5 | 2.9 | 2.1 |
| `chemistry-large` | 2.5 | 2.3 | 1.8 |
| `wide-large` | 2.5 | 1.8 | 1.6 |

**What failed.** A rank's own terms would be the same in any attempt, but they rise and fall by a tenth between stages, and often gave a slope of 0. Its peak does not fall.

**Still open.** `ising-10m` is now advised 152 MiB, or up to 219, for 64. It runs out after 18% of its gates, just before it levels off, and nothing that it has seen shows that.
Pilots would, but take up to 40 s and 2 GiB outside the budget, so they stay with `plan --estimate`.

**Test.** `a_resumed_count_estimates_what_an_unbroken_one_does`, in `crates/cli/tests/end_to_end/memory/advice.rs`.
