# Whether `gates` begin with a preparation was guessed

**Found by** the model that wrote the rule, which listed other angles as not caught, and by a model that wrote none of the code, testing
the propagator.

**How it showed.** Grown gates and a pool go before all `gates`, and `values_of_last` leaves out the first ones. A start state that was
written among them was so put out of its place, with status 0. RZ(0) RY(π/2) RZ(0) gave a slope of 0 for 1, and RY(1) a value of 0 for 0.328.

**Cause.** The reader looked for Clifford gates that change the state before any other gate reaches their qubits, with exceptions for
gates that wrap a rotation and for starts that a step repeats. A whole turn counted as "another gate", and no other angle could be told from a step.

**Fix.** That search is deleted. A job that uses one of the three must name its `preparation`, and `[]` will do. The only exception is
one that can be proved: the new gates and the job's own turn each shared qubit about one axis, so they commute and the order is of no account.
That takes one pass over the gates. `[]` does not change a job's fingerprint, so old folders resume once it is added.

**Cost.** Job files that use the three without a `preparation` are refused, with that remedy. It is one field.

**Tests.** In `crates/cli/tests/end_to_end/preparation.rs`: `a_preparation_among_the_gates_is_not_put_out_of_its_place`, which has both
starts, and `a_job_need_not_name_its_preparation_where_the_order_is_of_no_account`. `fingerprints_outlast_new_fields` holds `[]` to the old name.

**What no guess can fix.** A start state that is sent as the first `grow` line of a job with no gates has the bytes of a first step. Take a job on one qubit with the observable Y, and the lines RY(1), then RZ(0.4).
A user who grows a circuit as the manual says means RZ and then RY, whose value is 0. One who meant RY as the start wants 0.328. The job, the lines, their timing and the folder
are the same, so any rule gives both the same reply. A value is wrong for one of them, and a refusal turns away the first, whose use is the manual's own example. Asking
a job with no gates for `"preparation": []` would refuse every such program, and the second user could still write it. So the second line must now [say where it goes](../where-a-step-goes.md).

**Weighed and dropped.** Asking only where `gates` begin with fixed angles would have spared most jobs. But an optimised ansatz is a start
state too, and has parameters, so that would have been another guess.
