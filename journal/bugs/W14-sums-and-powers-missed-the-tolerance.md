# Sums and powers missed the tolerance

**Found by** a model that wrote none of the code, testing the propagator.

**How it showed.** 244,650 like terms on one rank were 1.9e-12 of the 1-norm off. A term that waited through 200,000 gates was
3e-12 off, and its slope 1.8e-9. Scales of 1e9 gave slopes that were 2.4e-6 off.

**Cause.** Values and slopes were added one by one into a float. Powers of a cosine came from plain squaring, which multiplies the
first square's rounding by half the exponent. The tolerance of slopes had no units.

**Fix.** A replay's value and slopes, a value afresh and a pool's slopes are compensated sums. Cosines are squared in two floats.
A pass that an earlier release cut is made again.

The reference had the C library's cosines, which differ from the solver's in the last bit for some angles. A second tester found
slopes 4.5e-10 apart after 2,000 gates. Both now use `libm`; see `the_slope_of_a_gate_that_repeats_agrees_with_the_reference`.
With 9 to 64 distinct
angles, the two were 6e-14 apart at most after 10,000 gates, and 9e-13 after 200,000.

**Cost.** Eight bytes for each slope that a rank sums. No time that shows: an evaluation took 0.060 s before and 0.050 s after, or
0.119 s and 0.113 s with a parameter for each gate. The figures are the least of nine runs of `ising-1m` at P = 1, on a busy AMD
EPYC virtual machine, where they vary by a tenth.

**Tests.** `a_sum_of_many_like_terms_is_right_to_the_last_digits` and `a_high_power_of_a_cosine_is_right_to_the_last_digits`, in
`crates/hashferry/tests/library/propagator.rs`. `values_and_pool_slopes_afresh_are_right_to_the_last_digits`, in
`crates/workloads/src/pauli/tests/numbers.rs`.

The tolerances' edges are in `crates/workloads/src/pauli/tests/tolerances.rs`. There the solver at two P, the reference, and whole
numbers with 96 bits after the point must all agree.

## What 64-bit floats cannot meet

| job | what is off | by |
| --- | --- | --- |
| a slope of 1e6 or more | floats of that size lie apart | 1.2e-10 |
| 0.500001 times the float under 1, 9,100 times over | each product lies almost halfway between two floats, and rounds the same way | 1.0e-12 of the 1-norm |
| the same, and then 101 gates of one parameter | the slope is 101 times that coefficient | 1.0e-10 of it |
| 200,000 gates of angle 0.002 | the nearest float to the cosine, raised exactly to that power | 4.7e-12 |

The second and third rows are the definition of a job, carried out in floats: see `floats_that_are_turned_gate_by_gate_come_near_the_tolerances`.
Past them, two programs agree only if each repeats the other's errors, or both have wider numbers. The solver multiplies cosines in groups, and is
the nearer to the truth there.

Rounding adds up like that only where a term is scaled again and again and stays large, which takes small angles with no pair. A sine of 0.02 takes
2e-4 of the term each time, so such gates can leave no more than 5,000 roundings would. Pairs have the same arithmetic in the solver and the reference, and their
errors grow as a root, to 5e-13 at the most gates that a job may have. So values keep 1e-12 at any other depth. A slope has a coefficient's error times the sum
of its scales. In 4,000 drawn circuits of up to 3,900 gates, the worst slope used two thirds of the manual's bound for that. Errors are in proportion to the value, which
truncation can carry past the 1-norm: one of 29 norms, after 10,000 small gates, was 5e-12 apart between two ways of multiplying its cosines.

**What failed, and what is left.** The first restatement gave away too much: every scale over 1, and every path of over 10,000 gates. It also
promised too much, since 5,000 tiny gates with no pair and 5,000 of one parameter were 1.7e-10 of the 1-norm apart. The second said 8,000 gates and 1.2e-16, which
left out the solver's own rounding: a model that wrote none of the code chose 8,000 angles that came to 1.07e-12. Coefficients of two floats would
lift both limits, for twice the memory of a replay and several times its arithmetic. A job's gate counts cannot tell which jobs need that, short of
taking in the named `ising` jobs. The finder's script for scales of 1e9 asks for less than the distance between two floats, and so still fails.

**Still open.** The release stated both tolerances for every job. The table's first row proves that no 64-bit answer can keep that of slopes. For values, wider numbers could.
After 40,000 such gates, two values are 4.4e-12 apart. Their errors allow for that: `the_errors_cover_the_rounding_of_more_small_gates_than_the_tolerances_do`.

## Two floats in the reference

Under 40,000 tiny unpaired gates, the solver was exact to the last digit, and it was `reference` that was 4.4e-12 off. It now carries a second float from one pair to the next, which
takes it twice the memory for its coefficients. See `a_replay_keeps_the_tolerances_through_tens_of_thousands_of_small_gates`, which was an expected failure, and the test after it.
A test that demanded the old error of a slope no longer does.

The first attempt carried both floats through pairs too. Then 40,000 tiny gates that undo each other left the solver 2e-12 to 6e-12 from the reference, where the two had agreed. That
rounding is the solver's own, and two floats there would double a replay's memory. So pairs round as they did, and that case is the new expected failure, held against whole numbers.

## Turning by the versine

The last attempt kept one float, and turned a pair as `c - (c v + s sin θ)`, with `v = 2 sin²(θ/2)` in place of the rounded cosine. It was tried in numpy, on 4,000 drawn coefficients and angles from 3e-9 to 0.01, through 120,000 gates.

| the angles repeat as | worst drift today | with the versine | share over 1e-12, today and with it |
| --- | --: | --: | --- |
| θ, -θ | 2.2e-11 | 4.3e-16 | 46%, 0% |
| θ, θ, -2θ | 1.9e-11 | 8.9e-12 | 51%, 28% |
| θ, 2θ, -3θ | 1.8e-11 | 8.9e-12 | 43%, 22% |

It would pass the expected failure, whose gates are the first row, and leave the kind. The last sum still rounds the same way in each cycle. It would also change the bits of every job, so it was not taken.
