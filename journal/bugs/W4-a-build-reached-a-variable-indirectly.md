# A build reached a Python variable unseen

**Ended:** Python's variables [now cross steps by copy](../python-steps.md), in the first run too, and nothing searches the heap. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing Python solvers.

**How it showed.** After a resize, a build read a variable's later value and was not refused. It went through a row of a structured array, a `sliding_window_view`, or a module that it imported itself.

**Cause.** The search from the build took a row for a constant, followed a view's base only if that was an array, and knew only the modules that globals lead to.

**Fix.** It follows the base of any array or row, and the loaded modules that a function's `import` statements could name. The test then still failed on Python 3.14, where an unpickled array is itself a view, and
views of it refer to its base. So that base counts as part of the variable too.

**Cost.** A resize is refused for a build that could reach changed state in one of these ways, even if it does not read it.

**What is left.** The search follows references and the names in code. A name that is worked out, as for `globals()`, `eval`, `getattr` or `sys.modules`, still hides a variable, and the resize then gives a wrong answer.

**An attempt at that, which was built and failed.** If a function of the program's own mentioned one of those, the search took in all globals of all the program's modules. That refused four such builds, though not
one whose name a library works out, nor a look-up function under another name. Another model that wrote none of the code then found three new bugs, for a build as plain as `getattr(options, "n", 8)`:

- A sound resize was refused if any global held a changed variable's object.
- With Qiskit and SciPy imported, the search walked those libraries for each build and variable, so a resize took 30 s for 0.04 s.
- A dead `weakref.proxy` among the globals crashed the resize.

It was undone.

**Tests.** Three cases of `test_a_resize_is_refused_if_a_build_reaches_changed_state_indirectly` fail without the fix, and its six with names that are worked out are expected failures.
`test_other_globals_do_not_matter_to_a_build_that_calls_getattr` fails with the attempt. `test_a_build_may_call_a_library_that_works_out_names` and
`test_a_build_may_work_out_names_if_none_leads_to_changed_state` have what else must stay allowed.
