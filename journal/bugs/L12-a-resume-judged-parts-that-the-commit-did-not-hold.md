# A resume judged parts that the commit did not hold

**Found by** a model that wrote none of the code, testing solvers with steps through kills and resizes.

**How it showed.** Each of these solvers ran well, but after one kill every launch ended with 1.

- A `shared` variable is freed, and a later `sum` has its name. The shares were read into the first, and compared.
- A Python variable holds an instance of a class that is defined below its declaration. Its digest unpickled it too soon.
- A reference cycle has held a column for a while. In the first run, a step set the collector off, so the column went with its last name. A resumed run skips that step, and still had the column.
- A C++ table is freed before its column. The column was saved, and could not be read without the table.

**Cause.** A part was read back and compared as it was declared, when nothing says yet whether it is the one that the commit holds.
Only one kind of failure was put off until the solver arrived.

**Fix.** Nothing is read until the solver has arrived, and then only the parts that are alive (`state/reading.rs`). A build that runs again gets those that
are as it found them. On arrival, and when a name is declared again on the way, Python collects its garbage and frees the unreachable parts that the commit lacks.
A resize moves the parts that all old and all new ranks have, so collectors that differ no longer bar it. A column counts as freed with its table.
The folders that were stuck open.

**What was weighed.** To put off only the refusals would have been a smaller change. But a resize can refuse on one rank in the middle of its rounds, and Python's
refusals are exceptions, so each would have needed a way back. To mark a part that the commit lacks as dead is the attempt that
[gave 404 for 204](H5-a-part-freed-within-a-step-bars-a-resume.md). Here a part goes only if the program has no handle to ask about.

**What it cost.** Three small collective calls on arrival, and in Python a collection if there is garbage to free. A resize that must be refused for a part that no build reads now
runs its builds first.

**What remains.** If a cycle has held a part, and an *inner* step then declares its name again, the collector's timing decides whether that is refused. The message gives the remedy, which is another name.
A step may also take a handle out of the program's own list, before the last name goes between steps. That list is undeclared state, so a resumed run still has the handle, and is refused. The message says what to move, and the folder then opens.
No exact fix for that exists. To let it resume is the attempt above, since a later step may ask whether the list is empty. To refuse the first run, the library could only count the handle's references around each step. But
that count also falls if the collector or a pool's thread lets go within a step, so sound programs would be refused by timing.

**Tests.** `test_a_drawn_program_is_refused_in_its_first_run_or_resumes_from_every_cut`, the cases under "Freeing" in `python/tests/solvers/cases.py`, and the folders `396046d6/solver-*`.
