# Where a step goes

**Decision.** A `grow` line says `"at": "start"` or `"at": "end"`. Without that it goes to the start, and only if its order among the steps is of no account.

The observable meets the last gate first, so the cheap place for new gates is the circuit's start. People write circuits forward. With the observable Y, the lines RY(1) and then RZ(0.4) gave 0 for 0.328,
with exit status 0. The same bytes are right for ADAPT, so nothing can tell which was meant.

| option | why not |
| --- | --- |
| always need `at` | it breaks every loop of equal Trotter steps, for which both ends are the same |
| make the end the default | it changes the answers of right programs in silence, and n steps cost n²/2 passes |
| test whether the steps really commute | it costs the product of their lengths. The test by axes is a byte for each qubit, and a needless refusal is cured by one word |

Equal steps are not enough once one has gone to the end: with the job's own gates G between them, S G S is not G S S. So G then counts as an earlier step.

A step at the end takes the path of a step whose Clifford gates change the frame: all parts are cut again, under new names. Only their order is new.
Records of earlier releases began with an `Option`, whose two tags became the first two variants of the new record. So old folders are read as they are, and a line without `at` may still repeat their steps.
A record keeps whether its line had `at`. Otherwise a line that was refused, and then sent again with `"start"`, would match the stored step when the input is repeated, and the step would be added twice.

Steps at the end opened two traps in the Qiskit converter, which both became refusals. It leaves out final measurements, which such a step would follow. And a transpiled circuit ends on other qubits than it starts on.

## After a refused step

At first a refused line got its error and the input went on, as after a bad point. An old file of unequal steps then lost some of them, got answers for what was left, and ended with status 0. A typing mistake in a step
had always done so. The wrong guess was that lines are independent: a point changes nothing, but every later line depends on a step.

So after any error for a line that starts with `{`, all lines are refused until `{"steps": N}`. That goes for pipes too, since `cat` makes a pipe of a file. Python's `grow` sends that line itself, as its caller has had the exception.
