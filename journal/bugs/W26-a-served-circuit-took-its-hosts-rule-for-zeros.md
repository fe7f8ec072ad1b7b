# A served circuit took its host's rule for zeros

**Found by** two models that wrote none of the code, one testing circuits and one the connectors.

**How it showed.** Under `max_length` with no cut-off, a circuit of blocks and plain rotations gave -0.997433 as a line or as a step, and -1 as a job.

**Cause.** Whether zeros ask depends on whether a circuit has both kinds of gate. That was settled once, from the serving job's own gates.

**Fix.** Each part and each other circuit carries what holds for its whole circuit. A step that changes the rule has all gates passed again, as a step at the end does.

**Weighed and dropped.** One rule for all circuits would change the counts of jobs that are right today.

**Cost.** One more propagation in the life of such a job. Answers that a folder holds already keep their bits, and lie within their errors.

**Test.** `a_circuit_has_one_answer_as_a_job_as_a_line_and_as_steps`, in `crates/cli/tests/end_to_end/one_answer.rs`, draws excitations and their sides.
