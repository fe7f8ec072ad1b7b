# An idle generator bars a result from being copied back

**Ended:** Python's variables [now cross steps by copy](../python-steps.md), in the first run too, and nothing searches the heap. What follows is how it stood before.

This bug is open, and no fix was tried. It came with [the fix of a wrong answer](W3-a-repeated-draw-passed-for-a-copy.md), which is worse, so that fix stays.

**Found by** a model that wrote none of the code, trying to break that fix.

**How it shows.** A result is copied back into a variable's first value, which also holds a random generator that nothing draws from. Every resume is refused.

**Cause.** Any stale generator ends the exemption for such a copy. Only one whose state has changed would need to.

**Test.** `python/tests/test_idle_generator.py`, as an expected failure.
