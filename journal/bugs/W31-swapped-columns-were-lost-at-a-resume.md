# Swapped columns were lost at a resume

**Found by** a model that wrote none of the code, testing the manual's caveats in 0.3.0.

**How it showed.** A Python step ended with `old, new = new, old`. After a crash at an odd step, the job gave 5,120 for 10,240, with status 0.

**The cause.** Which name leads to which column is state that nobody declared, and a resumed run skips the steps that changed it. Rust cannot express that swap without changing a part's form, and the C++ header refuses it. Python saw nothing.

**The fix.** Before a section's first step, a search from the step's function finds the places that lead to handles: globals, cells, attributes, and the members of containers. After each step those places are read again. If some have traded their values, the step is refused, in the first run and with no crash.
Objects count by the handles nearest to them, so swapping two buffers that each hold a column is refused, while sorting a cache whose entries refer to one table is not.

| option | why not |
| --- | --- |
| Ask the collector who refers to each handle | It is complete, but goes through the whole heap, and an optimiser makes thousands of sections. |
| Refuse any name that comes to lead to another handle | A step may set a scratch attribute before it reads it. |
| Swap the names again when resuming | The places have no lasting names. |

The search ends after 512 objects. What it misses, and a name that is pointed elsewhere with no trade, are undeclared state like any other.

**Tests.** `test_a_step_may_not_swap_names_for_declared_state` has nine ways to swap, in two kinds of section, and all 18 fail on 0.3.0. `test_names_may_be_swapped_between_steps_or_within_one` holds the sound forms.

**Cost.** A step that copies one empty column to another takes 2.9 µs for 2.5, and a `once` that calls NumPy 24 for 22. A sound step that sets two lasting names by its own number, and so trades them, is refused too.
