# Code that Python ran and did not keep was not listed

**Fixed.**

**Found by** a model that wrote none of the code, trying suspected wrong answers.

**How it showed.** Under `python -m cProfile -m main`, the solver itself could be edited between two launches, and the total mixed both. So could a file of `runpy`, `exec` or `spec_from_file_location`, a module that was
taken out of `sys.modules` or that only a pool's workers imported, and a library that was closed again.

**Cause.** Ranks reported what `sys.modules` and their mappings held at each cut.

**Fix.** `_hashferry_loads` listens to Python's audit events. A `.pth` file loads it as a rank or a rank's child starts, since most of this happens before `import hashferry`. Children add their loads to a memory file of
their rank's. Where Python reads no `.pth` file, as for a package on `PYTHONPATH`, it listens from the join, and the files on the stack are added.

The hook of `30f970d` replaced a method of Python's loader, [cut files short](W-the-hook-cut-output-short.md) and [swallowed exceptions](H-the-hook-swallowed-a-timeout.md). This one replaces nothing, keeps no module, and catches only errors of the system that have a number.

**Cost.** Each audited call of Python's takes 0.3 to 0.45 µs more, in two runs of `timeit` on a busy machine. `id` is one, so `copy.deepcopy` of 100 small lists takes 0.32 to 0.37 ms for 0.17. Arithmetic and NumPy's kernels raise no event.

**Tests.** `test_code_that_leaves_no_trace_in_the_process_is_checked` and `test_so_is_a_solver_that_another_module_runs`.

**Still unseen.** A library that C, C++ or Rust loads and closes between two commits, since the loader counts such loads and keeps no name. And what a child loads unless it is this Python with the rank's variables, since nothing else starts the listener.
