# A freed tape kept its layers

**Found by** a model that wrote none of the code, testing solvers with steps.

**How it showed.** Each step of a loop declares a tape, and lets it go without `clear`. Its layers stayed in memory and in every commit, and barred all resizes.

**Cause.** Only `clear` dropped them, since freeing a handle has no world.

**Fix.** A part can name its own layers. The world keeps such a part until a step next begins or ends, and then drops them. A tape of pairs that is still recording leaves its layers, since the solver has their handles.

**What it cost.** A freed tape's other memory goes at that moment too, and no longer at once.

**Test.** `a_tape_that_is_freed_takes_its_layers_with_it`.
