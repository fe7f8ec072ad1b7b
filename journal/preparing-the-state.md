# Preparing the state

## The problem

Grown gates and a pool go before all `gates`. A quench from |+⟩ is naturally written with H gates first, and a reference state
with X gates. Both then gave a wrong number with status 0: 1 for cos 1 in the smallest case, and slopes of the wrong sign.
`values_of_last` refused Clifford gates that do not cancel, but dropped a preparation that was written as rotations by π.

## The frame

| option | for | against |
| --- | --- | --- |
| absorb the preparation, as leading Clifford gates are (chosen) | the ranks get the same bytes as for those gates put first, so moving them changes no number | after an entangling preparation, `max_weight` counts strings that have passed it |
| stop the terms before it, and value each by the stabiliser state | weights and the operator in the lab's frame | another `worth`, `keep` and pool, each with a test against n stabilisers; and the same gates would truncate in two ways |

The second was not built. The two truncate alike by weight for product states, and always by `min_coefficient`.

## Jobs that have it among their gates

To follow such a preparation would be a guess: H, RZ, H is a step's rotation about X, or a whole Ramsey experiment. It would also
change the answer of a job whose fingerprint stays the same. So the job is refused, and `"preparation": []` overrules that
without changing the fingerprint.

Rules that were weighed, each against the circuits in `tests/end_to_end/preparation.rs`:

| rule | fails on |
| --- | --- |
| the first gate is a Clifford gate | refuses every step that starts with CX, RZ, CX; misses an X that a transpiler put after another qubit's rotation |
| the Clifford gates do not cancel in the end | misses H on all qubits, steps, and H again to measure X |
| they cancel before the second rotation | misses H, and then a step that starts with H, where the two cancel at once |
| a Clifford gate changes the initial state before anything else reaches its qubits, and does not just wrap one rotation (chosen) | refuses a circuit whose steps start with a true Clifford layer |

For growth and `values_of_last` that last case shows itself, since the next step starts the same way, and it is let through.
With a pool it takes `"preparation": []`. Angles count as Clifford within 1e-4, for a π that was typed as 3.1416.

Not caught: a start by other angles, and a preparation that is sent as the first `grow` line.

## Fingerprints

`Additions` was serialised whole, so a new field would have renamed every job that had any of the others. Its serialised fields
are now fixed, and a later one adds its name and value only when it is used. A test pins four fingerprints of `752b25e`.

## Long strings

A string's image was the product of its factors' images, one after another, and each product copied the string so far. It is now
multiplied by halves. Ten strings on 16,000 qubits behind an X on each took 44 s, and take 0.3 s. The reference likewise copied
the string for each gate, and now touches only that gate's qubits.
