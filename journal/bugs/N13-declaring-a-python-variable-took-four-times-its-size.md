# Declaring a Python variable took four times its size

Both of these stood in the list of known bugs.

**How it showed.** Declaring a variable of 100 MiB took 423 MiB for a moment. And a view of a column that only a reference cycle held stopped its table from growing.

**Cause.** The first value was copied through a pickle, and then pickled and read once more to try its encoding. The view pinned its column until the collector happened to run.

**Fix.** Arrays are copied directly, and the second trial is left to the first cut. A pinned column runs the collector before it refuses.

**What remains.** A cut still holds a variable's pickle and its encoding at once.

**Tests.** `test_declaring_takes_one_copy_of_a_variables_arrays` and `test_a_view_that_only_garbage_holds_lets_its_table_grow`.
