# A C tape replayed a column of another width

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** A column with two doubles for each key went through a tape of width 1, and its values reached other keys, with status 0.

**Cause.** Only the type of the elements was compared, so the column passed for one with twice the slots.

**Fix.** The width is compared too, as Python and C++ do. It costs nothing that can be measured.

**Test.** The mistake `tape-width` of `misused.cpp`.
