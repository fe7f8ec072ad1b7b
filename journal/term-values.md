# Every term's value

A profile over 64 sites took 64 jobs. But the backward pass ends with the derivative of the value by each of the observable's coefficients, in the slots of stage 0.

They are stored as further slopes in an evaluation's row, so the log, commits and resizing needed nothing new. A replay must know which term each slot is.
The first draft kept the keys in the plan. Instead the record now carries a term's number in place of its coefficient, and the replay looks both up in the circuit.
That changes nothing in the pruning, and it gives a slot to a term whose coefficient is 0, which had none.

## Their errors

| source | verdict |
| --- | --- |
| the sum's error over the entry's coefficient | Wrong. Entries can cancel, and then ask for no pairs. In one test the sum is exact and both entries are off by over 0.4 |
| a backward pass of absolute values | A bound, but it needs the unpruned pairs, and nothing cancels in it. It was not built |
| a probe for each entry | A bound, and it measures the gap where an entry has few pairs. Chosen |

Each such probe goes only forward and stays on one rank, so the ranks share the entries out and need one reduction for each 512. Together they get the work of one way of the point's probe.
They have no safe point of their own, so a crash repeats those of one point.

Of 17,640 values from 1,500 drawn jobs, 6,707 were off by over 1e-6, and none by more than its error. The median error was about the true distance, and a tenth were over 62 times that.

## The cost

Ten steps of an Ising quench on 64 sites, on 4 cores of a busy machine, in turn:

| | terms | whole job, s | with `term_values`, s | its errors, ms | with `term_values`, ms | widest error |
| --- | --: | --- | --- | --: | --: | --: |
| a chain | 203,323 | 0.181, 0.151, 0.131 | 0.188, 0.178, 0.136 | 9 | 19 to 25 | 0.19 |
| 8 by 8 | 15,472,995 | 8.79, 4.34 | 8.98, 4.43 | 26 to 32 | 44 | the limit |

A third pair of the larger job is left out, since the machine's load halved between its runs. The evaluation and the peak memory do not change.
The price of staying near a tenth is wide errors on deep circuits. `error_terms` buys narrower ones.

## From Qiskit

The converter added equal strings together and dropped those with a coefficient of 0, which had never mattered. It shortened the list of values, and so moved each later site of a profile.
With `term_values` it now hands on every string.
