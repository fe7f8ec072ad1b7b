# A freed array of 16 KiB showed its first value

**Ended:** declared state [now opens only within a step](../steps-are-functions.md). What follows is how it stood before.

**Found by** a model that wrote none of the code, testing Python solvers.

**How it showed.** A function declared `np.zeros(2048)`, added to it in a loop, and returned its first element. After one kill that was 0 for 3, with status 0. With 2,000 elements it was right. `94b79f1` was wrong too.

**Cause.** The manual allows a look at a [freed variable](W3-a-freed-variable-showed-its-first-value.md) of up to 16 KiB, but the limit was put on its encoded form. That has a header or a length, and a pickled list takes nine bytes for each float.
The copies for builds had the same limit, so a resize was refused if a build read such an array.

**Fix.** A last copy may take 32 KiB. One for a build may take 17, since those share 256 KiB, and the lack of one is a refusal.

**Cost.** Variables whose encoded form has 16 to 32 KiB are now copied as each section ends, and kept outside the budget once they are freed. Those of 16 to 17 KiB take some of the builds' room.

**Tests.** The case `freed_variables_have_16_kib_of_numbers` and the case `2048` of `test_a_resize_is_refused_only_if_a_build_reads_changed_state_by_an_earlier_name` fail without the fix. The finder's program now prints 3.

**What is left.** A larger variable that is freed still shows its first value, with no sign. [Two attempts](../../experiments/skipped-exits-and-freed-variables) were built, and taken out:

| the program | today | refused if it is read | kept whatever its size |
| --- | --- | --- | --- |
| publishes a sum of the freed array | **wrong** | refused | right |
| makes it the first value of a finer variable | right | refused | right |
| frees 100 variables of 4 MB in turn | a peak of 41 MiB, and 84 KiB on disk | not run | a peak of 801 MiB, and 386 MiB on disk |

The refusal stops for good a solver in phases, which makes the same calls as the wrong one. The copies grow with all that a program has ever freed, outside the budget, and a charge to the budget would refuse such programs instead.
`test_a_look_at_a_large_freed_variable_is_right_or_refused` is expected to fail.
