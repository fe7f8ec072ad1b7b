# Swapped columns were lost at a resume

**Found by** a model that wrote none of the code, testing the manual's caveats in 0.3.0.

**How it showed.** A Python step ended with `old, new = new, old`. After a crash at an odd step, the job gave 5,120 for 10,240, with status 0.

**The cause.** Which name leads to which column is state that nobody declared, and a resumed run skips the steps that changed it. Rust cannot express that swap without changing a part's form, and the C++ header refuses it. Python saw nothing.

**The fix.** Before a section's first step, a search from the step's function finds the places that lead to handles: globals, cells, attributes, and the members of containers. After each step those places are read again.
If any has changed, the search is repeated. The step is refused if a handle has lost its places to another, and no unchanged way leads to it. Such a step can only have reached the handle through names that it changes, so those are state. The refusal comes in the first run, with no crash.

**My first rule** refused whenever places had traded their values. A model that wrote none of it broke that both ways within half an hour. It refused three sound solvers: one with an `lru_cache` of columns, one that sorts a list of them, and one that sets two attributes by the step's number, which was my own advice.
And it missed six swaps, among them `pair = pair[::-1]`, a swap in a method or in another module, and one beside a list of 510 edges that used up the search. The search now follows methods and modules, and opens short containers first.

| option | why not |
| --- | --- |
| Ask the collector who refers to each handle | It is complete, but goes through the whole heap, and an optimiser makes thousands of sections. |
| Refuse any name that comes to lead to another handle | A step may set a scratch attribute before it reads it. |
| Swap the names again when resuming | The places have no lasting names. |

A second such model found that filling a slot, or deleting an attribute, moved the handles behind it up or down, and so passed for a swap. A member's place now includes the number of members.

**What stays** is a swap of two holders that are built differently, and one by a step that also has lasting names for both handles. It changes the same names in the same way as the sound solvers above, and differs only in reading a name before it writes it. That is a known bug, with an expected failure.

**Tests.** `test_a_step_may_not_swap_names_for_declared_state` has 14 ways to swap, in two kinds of section. 0.3.0 refuses no swap. `test_names_may_be_swapped_between_steps_or_within_one` and `test_a_step_may_choose_among_lasting_names_in_any_way` hold the sound forms.

**Cost.** A step that copies one empty column to another takes 2.9 µs for 2.5, and a `once` that calls NumPy 26 for 22.
