# Blocks that keep the number of particles

**Decision.** Within a block, its qubits together count as one factor. Nothing is removed after it.

## The problem

`max_length` acted between the eight rotations of a double excitation, and 3 particles became 2.87. The longer strings that it refused would have cancelled by the end.

## The rules that were tried

A block's gates commute, and change nothing outside its modes. So a rule that looks only outside them turns a string whole, or pairs it at no gate.

| rule | within a block |
| --- | --- |
| no test | nothing is tested. Terms are never removed, so a circuit of blocks would have no limit at all |
| remove after | nothing is tested, and long strings are removed at its end |
| one factor | a string passes if it has under `max_length` outside, or only pairs there |
| paired outside | the old rule, and a string with only pairs outside passes too |

[A prototype](../experiments/rules-for-blocks/README.md) ran 30 random doubles on 12 modes, at a length of 4 and a cut-off of 1e-6:

| rule | energy | most terms | pairs |
| --- | --: | --: | --: |
| each gate, as before | 0.3412 | 1,227 | 3,692 |
| remove after | 0.1627 | 6,191 | 109,646 |
| one factor | 0.1715 | 86,134 | 327,852 |
| paired outside | 0.1885 | 22,173 | 78,513 |
| no test | 0.1723 | 811,959 | 3,198,865 |

At a length of 2, the old rule gave 4.001 particles for 4, and the others kept them. On 14 modes with no cut-off, removal took 340 times the old rule's pairs, and "one factor" did not end within 30 s.

Removal is what a physicist expects, and holds 6 to 19 times fewer terms. It needs a stage to end at each block, with a sweep over all terms, and filed zeros have no key to test.
I did not build it in the engine, and it is the better design for propagation afresh. A build's memory follows its pairs, of which "one factor" has 1.4 to 3 times as many.
"Paired outside" is cheapest, but still cuts into a block for every string that is not diagonal. "One factor" was the nearest to the exact energy in all four runs that had one, and costs the engine one mask.

## In the engine

`benchmarks/readouts.py --only large-blocks`: 60 doubles on 16 modes, a random Hamiltonian, a cut-off of 1e-4, and a gradient without errors. It ran on 4 cores of their own in a crowded machine.

| | seconds | terms | energy |
| --- | --- | --: | --: |
| single gates, length 4 | 0.10, 0.10, 0.09 | 13,985 | 14.480 |
| monoprop, length 4 | 0.20, 0.11, 0.07 | 13,984 | 14.480 |
| blocks, length 4 | 0.63, 0.69, 0.66 | 1,602,511 | 15.137 |
| single gates, length 6 | 0.28, 0.30, 0.29 | 381,201 | 15.056 |
| single gates, length 8 | 1.7, 1.9, 1.8 | 4,978,171 | 15.110 |
| no limit | 2.7, 3.1, 2.9 | 14,283,723 | 15.076 |

So a block buys the symmetry, and here no more accuracy than a longer limit gives for less. I had guessed that monoprop takes a gate of eight strings whole. It cuts between them, and has the old rule's value.

## What went wrong

- With no cut-off, a long string exists only if a sum has failed to cancel exactly, and a later single rotation can tell whether it does. So in a job with both, no zero rests.
  Steps that bring the first block, or the first single rotation, do not switch that on. Such a job's value can then depend on rounding, within its error.
- A build wraps the algebra to note its refusals, and the wrapper fell back on the plain rule. Counts against the reference showed it.
- A propagation afresh dropped a string that was made and emptied within one stage, though no zero was to rest. So the value depended on where the stages ended, within its error.
  The rule for zeros had been written for the observable's own heavy terms, which no stage makes. The tests' circuits all fitted one stage.

## What a released program pays

`openfermion.rotations` now makes blocks unasked. These are 60 doubles at small angles under a `max_length` of 6, with a gradient, on three processes:

| modes | `min_coefficient` | terms with single gates | with blocks | MiB of the worst process |
| --: | --: | --: | --: | --: |
| 12 | none | 69,186 | 1,965,463 | 5, 51 |
| 12 | 1e-6 | 68,011 | 419,997 | 5, 12 |
| 16 | none | 442,103 | 39,769,959 | 9, 435 |
| 16 | 1e-6 | 296,568 | 2,784,116 | 8, 38 |

No rule that looks at one string can do much better, if a string that enters within the limit is not to be tested. It must pass all that the block's generators can make of such a string.
Those of a double generate the extended Hamming code, whose cosets have a member of length 0, 1 or 2. So for even strings and an even limit, every string that passes by its length outside can be reached from one within the limit.
Only removal would help. The break stands since it ends the drift of the number of particles, and `block=False` gives the old job.

The converter first joined all gates that share a mode. A layer of XX couplings on a chain then became one block over all qubits, which `max_weight` did not truncate at all.
It now joins only strings that flip the same modes and agree elsewhere. A charge that is a sum over modes commutes with each such part if it commutes with the whole, so nothing is lost, and that layer is the job that it was.
