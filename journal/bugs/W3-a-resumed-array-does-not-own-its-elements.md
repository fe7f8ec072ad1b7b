# A resumed array does not own its elements

This bug is open, and no fix has been tried. `94b79f1` has it too.

**Found by** a model that wrote none of the code, testing Python solvers.

**How it shows.** After a resume, `variable.value.resize(...)` raises numpy's `ValueError` if the array has over 1,000 bytes. No answer is wrong.

**Cause.** numpy leaves such an array in the bytes that it was unpickled from. An [earlier fix](W3-resuming-swaps-a-variables-object.md) was tested only on a smaller one.
Copying would add the array's size to a restore's peak, outside the budget, and would miss arrays within other objects.

**Test.** `test_a_resumed_array_owns_its_elements` is expected to fail.
