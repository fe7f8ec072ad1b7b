# Noise

A noisy circuit could not be written. Faked with dummy qubits, the 33,540 generators of a learned model on 127 qubits made an evaluation 34 times as long.
The aim was 1.5 times, with noise on every gate.

Times are of `ising-10m` on 4 cores, with `"errors": false`, default commits and no link-time optimisation. Rates are drawn near 1e-6, so that the noisy job keeps 98% of the terms.
Other work kept the machine at a load of 100 to 350, and runs vary by a fifth. Most figures are the later evaluations of one or two runs, so they are rough.

## A channel is a gate

It has no shift, no sine, and `exp(-2 rate)` for its cosine. Builds, stops, growth, commits and slopes then take it as they are. But it fills one of a stage's 64 places.
That cost was measured first, by padding the circuit with rotations by 0:

| entries | build, s | evaluation, s | peak, MiB |
| --- | --: | --: | --: |
| none | 4.8 | 0.150 | 110 |
| 1 after each gate | 5.3 | 0.215 | 128 |
| 3 or 9 for each gate, after each step | 7.6 | 0.19 | 117 |
| 3 or 15 after each gate | 10.1 | 0.265 | 158 |

Two other designs were thought through and not built:

- Gathering channels into layers changes a term's size when it asks, and so the pairs.
- Channels could ride between a stage's rotations, with no place of their own. Stages would stay as long as without noise, which is the only way to 1.5 for the last row.
  It needs masks of many words in the sweep, the blocks and the pruning, and a second numbering of gates. It is the next thing to try.

## The plan stores sums of rates

With drawn rates the circuit has too many angles for counts, and a plan with keys finds every channel at every evaluation. But rates add. So the pruning sums them for each
end and each output, once for the fixed rates and once for each parameter, and a block keeps its distinct sums with an index.

| evaluation, s | none | 1 after each | after each step | 3 or 15 after each |
| --- | --: | --: | --: | --: |
| drawn rates as cosines, with keys | 0.15 | 0.56 | 1.27 | |
| stored sums, fixed rates | 0.165 | 0.22 to 0.26 | 0.20 | 0.26 to 0.29 |
| stored sums, one parameter | | 0.25 | 0.19 to 0.28 | 0.34 |
| equal rates, with counts | 0.14 | 0.20 | 0.20 to 0.26 | 0.27 |

The sums raise the peak from 109 MiB to between 164 and 219, where the budget lets the plan stay in memory. Equal rates are as quick with counts and take 119 to 155, so they keep those.
Sums in fixed point would have shared the counts' code, but one large rate would take the digits of all others.

## Legs

In a circuit of many angles, an output finds the cosines of each stage that it waits through. With four rotations to a stage, the last column took 2.65 s, for 0.39 without noise.
Stages are now waited through in legs of up to 64 rotations, and each mask is cut at the output's user. That takes 0.88 s.

A small job's build still suffers most: `ising-200k` takes 1.5 s for 0.27, with 1,200 stages at most in place of 85. Its profile is flat, led by decoding gates at 11%.

## What assumed that a cosine is at most 1

- A term too small to ask sleeps through its stage, and the filter of askers skips it before its cosines are applied. Both now allow for the growth that negative rates can give.
- What is dropped can grow afterwards. A channel's norm is `max(1, exp(-2 rate))`, so every error and limit is multiplied by the product of those.
  That is far too much for a whole inverted model, but it is a bound. The drawn jobs' errors are too wide to rely on for this, so it has a test of its own.

`kept` and `dropped` came from the fall of the sum of squares, which noise lowers too. A noisy build would have had an unknown accuracy with nothing truncated.
Both now come from the sines alone, by the tables that leaks use.

## The probe

It finds slopes by undoing the gates. Undoing a channel enlarges what fails to cancel, by an estimated e^12 for a heavy term of the model above, and that would crowd the real terms out.
Up to four parameters have a tangent each, so their slopes are read from the tangents, with an allowance for single precision. More parameters still go back.
Each gate changes the product of adjoints and tangents by its slope, so what is left of that product at the start counts as lost. Under strong noise such slopes get the limits.

Of 52,321 numbers from 3,000 drawn noisy jobs, none was further from a density matrix's than its error.

The example first warned that its higher rates had strayed from the build. They need no other pairs, so such a point is now judged as the build's own is.

## Qiskit Aer

A Pauli error's strings span a group. One Walsh-Hadamard transform of its chances gives the fidelities, and another of their logarithms gives the rates, some of which may be negative.
That is exact, and costs by the group's size and not by the qubits. Nine qubits with 1,800 generators agreed with Aer's density matrix to 3e-15.

## A rate is no angle

A propagation afresh takes any angle near a multiple of π/2 for that multiple. It did the same to a rate, so a channel at π/2 became a quarter turn, and one at 2π did nothing. The answer was called exact.
A model that wrote none of the code found that with a dense reference of its own, by drawing special angles as rates. The tests had drawn rates from an interval, on the guess that no rate is special.

## `kept` was too high

A noisy build said that it had kept 0.87 where it had kept 0.58. A block added up the squares of its unpaired terms only afresh, or while leaks were counted, and a coarse build stops counting those.
It showed as a `kept` that differed after a kill, since a resumed rank stops one stage sooner. The only test of it had three gates.
