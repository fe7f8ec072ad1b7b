# Steps with Clifford gates took the square of the time

**Found by** timing each way in which a job can be long. The journal had admitted it, with a second case that is below.

**How it showed.** 40 steps of 100 rotations and 4 Clifford gates took 4.5 s, and 120 took 38 s.

**Cause.** A step's Clifford gates were absorbed into every gate before it, so the whole circuit was passed again.

**Fix.** Clifford gates take each string to one other, with a sign, and change no size. So unless a cut-off goes by weight, the pairs so far stay the same, and each rank
renames the terms that it holds. That takes no message. The 40 steps now take 0.35 s, and 400 take 2.8 s, on one core of a busy AMD EPYC virtual machine.

**Cost.** A step's order carries the images of the bits that change, up to 512 KiB at 1,024 qubits. A folder with such steps passes its circuit once more after the
upgrade. The last bits of later answers change.

**Tests.** `so_does_a_step_whose_clifford_gates_do_not_cancel_if_no_cut_off_goes_by_weight`, and the property test beside it in `crates/workloads/src/pauli/session/tests.rs`,
which now draws every Clifford gate.

**Still open under `max_weight` and `max_length`, where no fix exists.** Weights are counted in the frame of the initial state, which the step changes. A string that was too
heavy at the very first gate may now be light, and none of its terms was ever made. So the new answer needs all gates again. That holds even for a Hadamard gate, which changes no weight: a heavy string
is kept if it has only Z factors, and the gate changes which those are. `known_issue_so_does_such_a_step_under_max_weight` is
expected to fail.

## Deep circuits whose terms wait

The second case was an evaluation of 31 s at 100,000 gates. A like circuit has commuting gates of 100 parameters, each of which makes one term that then waits to the end:

| gates | terms | build, s | an evaluation, s |
| --: | --: | --: | --: |
| 10,000 | 9,897 | 0.13 | 0.23 |
| 30,000 | 29,079 | 0.82 | 0.46 |
| 100,000 | 89,819 | 5.5 | 10.8 |

That square is the job's own. Every term has its own product of cosines, over those later gates that its key picks: 4.5 billion parities in the last row, at 2.4 ns each. No more
stages can wait through a later one than there are terms, so the work is at most in proportion to terms times gates, and with a fixed number of terms it is linear. The two designs in
[the journal of pruning](../pruning.md#deep-circuits-whose-terms-wait-long) would save a factor there, and not the square. Nothing was changed.
