# A step that passed all gates again lost the series

**Found by** a model that wrote none of the code, testing grown steps beside series. `396046d6` does not have it.

**How it showed.** A job with `values_of_last` was grown by its first block, or by a rate of -4. That answer and all later ones lacked `values` and every `NAME_of_last`, with status 0.

**Cause.** Two fixes made such steps pass the job's own gates again, in parts, since they change the rules for those gates. Parts had no stops. The older steps that pass all gates again are refused in a series, so none had needed any.

**Fix.** A part of the job's own gates carries the stops that fall in it.

**Cost.** A few bytes in each part. A folder that had met the bug keeps terms that have no series, so its later steps at that point lack it too. No release has written such a folder.

**Test.** `a_step_that_passes_all_gates_again_keeps_the_series`, in `crates/cli/tests/end_to_end/grown.rs`, which fails without the fix.
