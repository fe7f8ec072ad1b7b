# Another circuit was taken for a step

**Found by** a model that wrote none of the code, holding a record of requests against the promises.

**How it showed.** On a grown folder, a file whose first object was another circuit had all its points refused.

**Cause.** The survey of a file took any object but a `steps` line for a step.

**Fix.** It passes over other circuits. That costs one more parse of those before the first step.

**Test.** `another_circuit_at_the_top_of_a_file_is_not_taken_for_a_step` in `crates/cli/tests/end_to_end/points_files.rs`.
