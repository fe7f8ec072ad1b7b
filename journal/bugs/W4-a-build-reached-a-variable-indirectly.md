# A build reached a Python variable unseen

**Found by** a model that wrote none of the code, testing Python solvers.

**How it showed.** After a resize, a build read a variable's later value and was not refused. It went through a row of a structured array, a `sliding_window_view`, or a module that it imported itself.

**Cause.** The search from the build took a row for a constant, followed a view's base only if that was an array, and knew only the modules that globals lead to.

**Fix.** It follows the base of any array or row, and the loaded modules that a function's `import` statements could name. The test then still failed on Python 3.14, where an unpickled array is itself a view, and
views of it refer to its base. So that base counts as part of the variable too.

**Cost.** A resize is refused for a build that could reach changed state in one of these ways, even if it does not read it.

**What is left.** The search follows references and the names in code. A name that is worked out, as for `getattr` or `importlib`, can still hide a variable.

**Test.** The three cases of `test_a_resize_is_refused_if_a_build_reaches_changed_state_indirectly` fail without the fix.
