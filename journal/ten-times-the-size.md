# Ten times the gates, steps or qubits

`752b25e` took the square of the time in growing a circuit, in absorbing Clifford gates, and in deep circuits. To find more of that kind, each
way in which a job can be long was run at two sizes. These are whole launches, in seconds, one run each on a busy machine. Circuits are random
rotations on 4 to 6 qubits unless the row says otherwise.

| what grows | size | P | seconds | at ten times the size |
| --- | --: | --: | --: | --: |
| steps of 100 gates, no commits | 400 | 1 | 1.2 | 10.6 |
| the same with commits | 200 | 3 | 1.3 | 12.0 |
| the same with a point after each, no commits | 200 | 1 | 0.55 | 4.6 |
| steps whose Clifford gates do not cancel | 40 | 1 | 1.1 | over 60 |
| qubits of a Majorana string, each with an X gate | 6,400 | 1 | 0.11 | 1.3 |
| qubits of a ladder of CX gates | 400 | 1 | 0.02 | 0.19 |
| rotations, with two Clifford gates after each | 20,000 | 1 | 0.84 | 5.8 |
| gates, with no gradient | 50,000 | 1 | 1.4 | 9.6 |
| gates of 2 parameters | 20,000 | 1 | 1.2 | 6.1 |
| gates of 100 parameters | 20,000 | 1 | 0.86 | 10.0 |
| gates with a parameter each | 20,000 | 3 | 1.3 | 10.4 |
| the same at zeros | 20,000 | 3 | 0.24 | 2.4 |
| `values_of_last`, every 20 gates | 1,000 | 1 | 0.70 | 3.8 |
| candidates of a pool | 2,000 | 1 | 0.04 | 0.29 |
| points in the file | 2,000 | 3 | 0.19 | 0.93 |
| the same with no gradient | 1,000 | 3 | 3.1 | 33.7 |
| points in a stream | 2,000 | 3 | 0.32 | 3.3 |
| qubits of a chain, with its whole energy | 300 | 1 | 0.04 | 0.64 |
| the same with one Z | 3,000 | 1 | 0.04 | 0.21 |
| terms of the observable, on 60 qubits | 20,000 | 1 | 0.17 | 1.7 |

The chain has ten times the terms, and each has ten times the bits.

## What is left

A step whose Clifford gates do not cancel changes every later generator, so it passes the whole circuit again. With `max_weight` that cannot be
helped, since weights are those after absorbing. Without it, the terms are [now renamed](bugs/N3-steps-with-clifford-gates-took-the-square.md). Passing the Clifford gates as quarter
turns would not do: a term under the cut-off asks for no partner, and would be lost.

## The time left

Nine jobs of 2 to 115 s ran on one or two cores, on a terminal, while other work on the machine came and went. A range was shown in 144 of their
345 seconds, and held the true time in 115. All but two of the misses were on `zipf-90m`, by up to 1.3 times, and on `ising-91m`, by up to 2.2.
