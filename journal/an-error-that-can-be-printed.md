# An error that can be printed

[The bound](errors-with-no-gradient.md) adds up the sizes of all that is dropped. It is right, and its median is 1,700 times the true error. H6 read ± 2.7 Ha where it was off by 1.6 mHa.
The spread of a ladder is no remedy: three cut-offs of a 4 × 4 quench agree on 0.926(5), and its value is 0.9024.

## The rule

The true error is the sum of each dropped contribution times its string's expectation just before that gate.

```text
seen     = |leak| + noise + audit
estimate = min(bound, 3 (seen + (1/4 + 2 × surprise × trend / (trend + 10 seen)) × trend + dropped / 30))
```

| part | what it is |
| --- | --- |
| leak, noise | a sample of the contributions, one for each 8ε of their sizes, read in a product state: its sum, and the root of its squares |
| audit | the sum of the 64 draws of highest priority, each propagated within 256 terms, less two standard errors |
| trend | the larger distance to the values at 4ε and 16ε, each times the root of the ratio of the dropped norms |
| surprise | the distance from the value to the product state's own, over the observable's 1-norm |

All but the surprise came from a one-process model, which scored a dozen candidates on 240 circuits. `dropped` alone covered 37% of the circuits whose losses have one sign, the trend alone 77%, and nested levels of one build 76%.

## How it is built

- **Draws by position, and not by a hash of key and gate.** A hash needs each row's key, which the sweep never unpacks. The sizes are already there for the bound, so they are laid end to end, and a row costs one subtraction.
  The price is that the sample depends on P: the README's quench gets 1.0e-4 to 1.4e-4 on one to four processes.
- **The spacing starts at 0,** and rises to 8ε once the audit has its draws. Otherwise a GHZ interferometer, which drops a few ε in all, would have had none to audit.
- **Product states are held for a 32nd of the gates at a time,** or 1,024, and worked out again from the start for the next. A whole history takes 20 bytes a factor on every rank. Undoing a gate is not possible, since it forgets correlations.
- **A build takes the estimate of a propagation afresh.** Drawing in the build itself would save that propagation. But a build under `max_weight` alone has no coefficients, and the coarser runs are afresh in any case. One way serves all.
- **Slopes have no trend of their own.** That would take two more builds with pruning and a replay, and two stored gradients. The model's slopes covered 98% that way, and these cover about 96% on the same circuits.

## Twisting echoes

The first rule missed 15 of 52, by up to 4.6 times. Leak, noise and audit were all about 0: the mean field forgets the spin, and the real state brings it back. The audit cannot help, since the bound is 3,000 times the error there.
These were tried on those circuits and on 378 ordinary runs:

| more weight for | echoes covered | worst | ordinary median | estimates lost |
| --- | --: | --: | --: | --: |
| nothing | 71% | 0.22 | 11.6 | 0 |
| `dropped`, by surprise² | 88% | | 14.4 | 13 |
| `dropped`, by surprise⁴ | 82% | | 12.6 | 6 |
| the trend, always | 92% | 0.69 | 21.7 | 31 |
| the trend, where the sample does not explain it | 90% | 0.62 | 13.6 | 8 |
| the trend, by surprise | 98% | 0.96 | 15.8 | 24 |
| **the trend, by both** | **96%** | **0.84** | **12.8** | **7** |

**A wrong guess** was that surprise alone would single them out. Echoes have 0.3 to 0.7, and near-Clifford kicks 0.8.
The limit for a verdict went from a tenth of the 1-norm to an eighth with this, so that the wider estimates are still given.

## The judging

The rule was then fixed. These are its first runs on new seeds, and on seven families that were written afterwards: annealing, Kitaev, Rydberg, ions, Schwinger, time crystals and random strings.

| families | runs | with an estimate | covered | median width | least | slopes covered | their least |
| --- | --: | --: | --: | --: | --: | --: | --: |
| six that the model was tuned on | 278 | 178 | 100% | 19 | 1.7 | 88% | 0.03 |
| six that it was tested on | 287 | 180 | 100% | 16 | 2.5 | 98% | 0.45 |
| GHZ states, cats and twisting echoes | 56 | 56 | 100% | 2.4 | 1.0 | 57% | 0.36 |
| seven new ones | 359 | 250 | 100% | 20 | 2.9 | 100% | 1.02 |

Of 454 replayed points that were not called strayed, 4 lay outside their estimate. Free fermions on 36 to 64 qubits got 3 estimates in 42 runs, where another seed had given 25 in 50.
A later run of `benchmarks/estimates.py`, with 47 more twisting echoes, covered 85% of those, and the worst by 0.3. So they are only partly mended.

The 127-qubit, 20-step Z62 at θ = 0.589 has not converged at any rung down to 4e-5, across its false plateau at 0.50.

Under noise, a slope's error stayed at 6e-4 from a cut-off of 1e-6 to 1e-7, while the value's fell to 2e-8. No multiple of the value's error can cover that, and the cause is not traced.

Before the judging, drawn jobs showed a replayed point that was off by 3e-8, with an estimate of 1e-12 and a cut-off of 8e-3. Growth cannot see a loss under one cut-off, so other points now get at least that.

## The cost, and the default

User CPU seconds of three runs in turn, on four processes of a busy machine. "Before" is the commit before this work.

| job | before | without | with | largest process, MiB |
| --- | --- | --- | --- | --- |
| 8 × 8 quench, gradient | 9.0, 9.8, 9.9 | 9.4, 9.9, 10.2 | 21.2, 21.2, 21.6 | 141.2 both ways |
| the same, none | 6.5, 6.5, 6.9 | 6.6, 6.6, 6.7 | 11.5, 11.3, 10.7 | 111.6 and 112.0 |
| `ising-10m`, gradient | 16.6, 17.8, 17.7 | 16.4, 17.4, 17.7 | 24.3, 26.0, 24.4 | 106.3 and 106.4 |
| the same, none | 5.1, 4.3, 5.1 | 4.8, 4.1, 4.7 | 6.5, 7.1, 7.2 | 14.6 and 15.0 |

That is 0.45 to 1.2 of a build, where 0.65 was expected. Three builds and a hundred gradients would take a seventh to a third longer, on paper. So it is off by default, and on in `converge`, `minimize` and the Estimator.
`minimize` estimates only its last point. Turning it on for small jobs alone was weighed and dropped: the fields would come and go with a job's size, and small jobs are run by the thousand.

The 0.4 MiB is mostly code, and does not grow with the terms. At first it had no charge, and `ising-200k` with no gradient was at times refused at its own plan's budget. Nothing stops the draws once a tenth of the norm is lost, so a job that cannot converge pays in full.

## Tests

In a state that stays a product, and with no cut-off, the leak must be the true error to 1e-4. That test caught a planted bug that kept the draws of an undone stage. The echo's test fails without the surprise.
