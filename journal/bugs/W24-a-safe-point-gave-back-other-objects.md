# A Python safe point gave back other objects

**Found by** a model that wrote none of the code, testing the bindings.

**How it showed.** A solver keeps its own place, and is killed once. Two names that shared a generator, or a grid and its view, came back apart: 392 for 8952. Big-endian keys in a list came back
native, and so had other owners: 1737 distinct keys for 1000. A set came back in another order.

**Cause.** Each name was pickled by itself, and by the plain pickler.

**Fix.** `_names.py` uses the pickler of variables. It finds the names whose pickles visit one object, or whose arrays overlap, and pickles those together, with views as offsets into one block of memory.
A named array that covers its views is that block, and is still saved from where it lies. Nothing is refused but one table under two names.

**What was weighed.** One pickle for all names would make the first `restore` need every class, though some may be defined later.

**What it cost.** Names that share something are pickled twice at each cut. Overlapping arrays that no named one covers are copied, outside the budget.

**What failed.** At first every array with a view was pickled. A model that tested that broke a budget of 256 MiB with ten cells of a 100 MB grid. It also found that record views were missed.

**The set is not fixed.** Its order follows from its table's size and from the holes that removals have left, and no public call restores those. The report would refuse a set whose copy has another order.
That would end, at a random cut, every solver that only asks a set for its members. The case is an expected failure.

**Tests.** `test_state_comes_back_as_it_was`.
