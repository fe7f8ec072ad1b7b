# `status` lacked the reason for a late refusal

**Found by** a model that wrote none of the code, testing changed inputs.

**How it showed.** An input was edited while the job ran, and the next restart was refused with 2. `status` then had no `stopped_because`, and named only the rank that had died.

**Cause.** A refused launch must leave the folder as it was, so no refusal wrote the status. That included those that end a launch which had long been writing it.

**Fix.** A launch that has been let into the folder, and has written its status, writes its end too. One that is refused earlier still leaves no trace, and the manual now says so.

**Cost.** None.

**Test.** `status_tells_of_a_refusal_that_ends_a_running_job` in `crates/cli/tests/end_to_end/changed_input.rs`.
