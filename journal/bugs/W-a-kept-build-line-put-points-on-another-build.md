# A kept `build` line put later points on another build

**Found by** a model that wrote none of the code, testing files of points.

**How it showed.** A file with a `build` line was stopped, got one more point at its top, and was run again. Up to seven points below that line were evaluated on the build before it, with status 0.

**Cause.** Kept answers could still be recalled after a line that had none. So the ranks got the new point, no order to build, and then points of the other build, which they took into the same pass.

**Fix.** The first line that goes to the ranks ends all recall. The answers after it were lost anyway, as soon as its own came.

**Test.** `new_points_above_a_kept_build_line_leave_those_below_it_on_that_build` in `crates/cli/tests/end_to_end/memory/lines.rs`.
