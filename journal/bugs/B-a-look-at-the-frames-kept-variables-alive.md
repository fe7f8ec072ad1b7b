# Python 3.12 and 3.13 kept a function's variables alive, and miscounted names

**Found by** a model that wrote none of that code, running the tests of variables on Python 3.10 to 3.14.

**How it showed.** On 3.12 and 3.13, a function that declared a variable and had a loop of steps was refused at its second call, with "declared twice", or with "outlives the step that declared it". On 3.13, sound programs
were also warned that they still had a variable's first value, and the watch on that took memory.

**Cause.** The generator that lists the running frames ended with its own frame in a variable. That cycle kept its callers' frames until the next collection. And in 3.13 the collector finds an object's attributes in the
object, and not in its dictionary, so the library's own references passed for the program's.

**Fix.** The generator ends with no frame in any variable. References are counted from both the object and its dictionary.

**Cost.** None.

**Tests.** Without the fix, `test_a_part_that_a_step_declares_is_freed_after_a_resume_too` and the case `named_loops_are_left_by_break` fail on 3.12.1 and 3.13.0. So do four cases of
`test_the_first_run_warns_if_a_first_value_that_the_program_keeps_has_changed`, and `test_looking_for_names_takes_little_memory`, on 3.13.0. CI has only 3.11, where none shows.
