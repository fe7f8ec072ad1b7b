# What a build does not see: slopes at cosines of 0, and far points

These answers are as they were, but [their errors](../errors-in-answers.md) now show it.

**Found by** models that wrote none of the code, testing the propagator and the Python driver.

**How it shows.** With a cut-off above 0, a slope at the build's own point can be far off, however fine the cut-off is. It takes a
parameter whose cosine is 0, or two angles that undo each other. And an evaluation far from the build's point can be far off, with no sign.

**Cause.** Pairs are those that coefficients ask for at the build's point. A term that is 0 there asks for none, though its slope is not 0.
The slope floor mends that only for small sines.

**Fixed in part.** Under a `min_coefficient` of 0, these slopes are now right. So they are with no cut-off, and [in an `Objective` and `minimize`](../slopes-where-terms-cancel.md).

## The attempt for slopes

In [`experiments/slopes-of-every-gate`](../../experiments/slopes-of-every-gate/README.md), every gate with a parameter feeds the
largest first-order path: a term gains `f |sin θ| |c|`, and its partner `f |cos θ| |c|`. That gives both of the finder's slopes.
These are the reference's figures. The first job has eight kicked Ising steps on a tree of nine qubits, at π/4 and π/2.

| job | rule | terms | value | gradient |
| --- | --- | --: | --: | --- |
| the tree, no cut-off | exact | 65,084 | 0.462779 | -1.898, -1.566 |
| the tree, 1e-8 | today's | 60,880 | 0.462779 | -1.962, -0.284 |
| | the attempt | 64,675 | 0.462779 | -1.898, -1.566 |
| the tree, 1e-4 | today's | 52,469 | 0.462939 | -1.964, -0.295 |
| | the attempt | 52,469 | 0.462947 | -1.898, -1.531 |
| `ising-200k` | today's | 223,372 | 0.261289 | -2.102, 0 |
| | the attempt | 260,098 | 0.261325 | -2.100, -0.276 |
| `ising-1m` | today's | 1,035,548 | 0.241416 | -1.931, 0 |
| | the attempt | 1,038,879 | 0.241208 | -1.939, -0.113 |

So a fix exists. **The named `ising` jobs have this bug:** their coupling is a parameter at π/2, and its slope of 0 comes from truncation.

**No fix can be the default.** The definition of a `pauli` job fixes every pair by rule 1, and the gradient as the exact derivative over those pairs. It lets
this project depart from that only for a small sine and for a fixed quarter turn, and says that every other job keeps its counts and its answers. The named `ising`
jobs have neither, and their known answers have the slope 0. A rule that gives that slope gives another answer, and the table shows other counts too. So any fix
breaks the definition, for these jobs and for every job like them.

In the solver it would take a table beside that of the cosines, since a term that waits is scaled for a whole stage at once. For a mask,
the table would give the largest product with one cosine of a parameter replaced by its sine. Every row would have 16 more bytes, and
emptied terms would stay rows for longer. That cost was not measured. It would also be a new entry in `Rules`.

## The notice

What can change is the silence. As a build with a cut-off starts or is taken up, rank 0 looks for gates with a parameter whose cosine is so small that it leaves even the
largest term under the cut-off, and under 1e-3. The log names those parameters and the remedy, once in an attempt. No count or answer changes. The remedy works:
`ising-200k`, built with its coupling 0.02 or 0.05 further and evaluated at π/2, has the slopes -0.446 and -0.475, for 318,000 and 451,000 terms. Angles that
undo each other get no notice, since only a sum that cancels shows them, and sums cancel in any circuit with a symmetry.
The test is `a_parameter_whose_cosine_is_0_is_named_once`, in `crates/cli/tests/end_to_end/slopes.rs`.

At first a `PauliJob` logged the notice at INFO, with all else, so its user saw nothing. Nor did a launch that read its build back repeat it. Now it begins with `warning:`, and the package logs such
lines at WARNING. `minimize` keeps this one at INFO, since it takes those slopes from builds to one side. See `test_a_slope_that_a_build_lacks_is_warned_of_by_default_unless_minimize_allows_for_it`.

## Far points

A replay that has the pairs of another point is a build at that point. Nor can a replay tell how far off it is: pruning has dropped
the terms that would show the lost norm. The distance from the build's point is no measure, since a job with a fine cut-off is right far
away, and one built at zeros is not. `"check": true` measures the drift, at the price of a propagation, and `minimize` builds again as it moves.

**Tests.** `crates/workloads/src/pauli/tests/errors.rs` has the three cases, and asserts that each error covers the truth.
