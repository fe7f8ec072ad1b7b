# A freed variable with many named rows lost a change

**Ended:** Python's variables [now cross steps by copy](../python-steps.md), in the first run too, and nothing searches the heap. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing Python solvers.

**How it showed.** A variable held a list of 900 rows that the program had names for. After one kill, an `append` through the list's own name was lost: 900 for 901, with status 0. With 90 rows the resume was refused, as the manual says. `94b79f1` gave 901.

**Cause.** If the paths of the [named pieces](W3-resuming-swaps-a-variables-object.md) did not fit a variable's copy, all were dropped, even that of the whole object.

**Fix.** The list of paths is halved until it fits. The outermost come first. The program is now refused as the smaller one is, and must use `.value`.

**What is left.** Rows whose paths do not fit are not watched in a freed variable. They are pieces, which may change outside all steps anyway.

**Test.** The case `the_first_value_of_many_named_rows_is_changed` fails without the fix. It has 2,000 rows, since a copy [may now be larger](W3-a-header-pushed-a-freed-array-over-the-limit.md).
