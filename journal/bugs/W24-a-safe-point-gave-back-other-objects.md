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

**The set.** Its order follows from its table's size, from the holes that removals have left, and from where `pop` last looked. No public call restores those. To refuse a set whose copy has another order
would end, at a random cut, every solver that only asks a set for its members. So `set_order.rs` saves and restores the table itself. It first checks on a known set that CPython lays it out as expected.
A model that tested it found that a set which a `__setstate__` had emptied got its members back. Only an unchanged set is now laid out.
A name with a set is pickled twice at a cut, its numbers are stored twice, and each slot takes a byte. Members that are hashed by their address have no order that could repeat.

**Tests.** `test_state_comes_back_as_it_was`, and `test_a_set_goes_on_as_if_it_had_not_been_saved` on drawn sets.
