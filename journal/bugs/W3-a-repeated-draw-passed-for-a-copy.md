# A repeated draw from a stale generator passed for a copy

**Ended:** Python's variables [now cross steps by copy](../python-steps.md), in the first run too, and nothing searches the heap. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing Python solvers.

**How it showed.** A program gave its generator to a `Variable`, drew three numbers from it in a `once`, and three more after the last step, all under its own name. After one kill the second sample was
the first again, with status 0. The manual says that such a change is an error. `94b79f1` was wrong too.

**Cause.** A change to a [stale object](W3-resuming-swaps-a-variables-object.md) passes outside all steps if it leaves just the variable's content, as copying a result back does. Repeating what the skipped steps did leaves that too, and with a generator any draws of the same length repeat it.

**Fix.** An object that is or holds a generator, other than the variable's own, is never taken for such a copy.

**Cost.** After a resume, a program is refused if it copies the variable's content back into such an object and keeps a generator of its own there. It should read `.value`.

**Tests.** The cases `a_stale_generator_repeats_its_draw` and `a_generator_in_a_stale_list_repeats_its_draw` fail without the fix, and the finder's program is now refused. `a_result_with_a_generator_is_copied_back` must still resume.

**What is left.** `first += 1` after a step that did the same leaves the same bytes as `first[:] = variable.value`, and Python reports no writes. Refusing both was built earlier, and stopped the sound one.
The case `a_stale_array_repeats_its_change` is expected to fail.
