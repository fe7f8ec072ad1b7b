# A build reached a Python variable unseen

**Found by** a model that wrote none of the code, testing Python solvers.

**How it showed.** After a resize, a build read a variable's later value and was not refused. It went through a row of a structured array, a `sliding_window_view`, or a module that it imported itself. A name that was worked out, as for `globals()` or `getattr`, hid it too.

**Cause.** The search from the build took a row for a constant, followed a view's base only if that was an array, and knew only the modules that globals lead to.

**Fix.** It follows the base of any array or row, and the loaded modules that a function's `import` statements could name. The test then still failed on Python 3.14, where an unpickled array is itself a view, and
views of it refer to its base. So that base counts as part of the variable too.

If a function of the program's own mentions `globals`, `getattr`, `eval`, `sys.modules` or their kin, the search takes in all globals of all the program's modules. Those are the build's own package, and whatever is not installed.
Libraries do not count, since nearly all use `getattr`.

**Cost.** A resize is refused for a build that could reach changed state in one of these ways, even if it does not read it.

**What is left.** The search follows references and the names in code. It misses a name that an installed library works out for the program, and a look-up function that has been given another name.

**Tests.** The seven cases of `test_a_resize_is_refused_if_a_build_reaches_changed_state_indirectly` fail without the fix. `test_a_build_may_call_a_library_that_works_out_names` and
`test_a_build_may_work_out_names_if_none_leads_to_changed_state` have what must stay allowed.
