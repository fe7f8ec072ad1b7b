# A resumed array did not own its elements

**Ended,** but for the first step after an upgrade: [every array is now pickled](../python-steps.md) so that it owns its elements. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing Python solvers. `94b79f1` has it too.

**How it showed.** After a resume, `variable.value.resize(...)` raised numpy's `ValueError` if the array had over 1,000 bytes. No answer was wrong.

**Cause.** numpy leaves such an array in the bytes that it was unpickled from. An [earlier fix](W3-resuming-swaps-a-variables-object.md) was tested only on a smaller one.

**Fix.** A variable's array is copied as it is read back, unless it is a structured array.

**What failed.** At first structured arrays were copied too. numpy copies those field by field, so their padding kept what the heap had held. The ranks' values then differed, and a later resize was refused.
Another model that wrote none of the code found that. `test_resumed_records_keep_their_padding` and `test_a_resume_leaves_padded_records_fit_for_a_resize` show it.

**Cost.** That copy's time. The library's own copy of the pickle is now freed first, which makes room for it.

**Tests.** `test_a_resumed_array_owns_its_elements` and `test_a_resumed_array_keeps_its_order_and_type` fail without the fix.

**What is left.** An array within another object still cannot be resized in place. To replace it would miss other references to it, and to give it new memory in place would leave dangling any view that a
`__setstate__` has made. Neither was built. `test_an_array_within_a_resumed_object_owns_its_elements` is expected to fail.
Nor can a structured array be resized in place: `test_resumed_records_own_their_elements` is expected to fail too.
