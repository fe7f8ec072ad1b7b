# A solver's named arrays came back otherwise than they lay

**Found by** a model that wrote none of the code, testing solvers of one's own in 0.3.0.

**How it showed.** A Python solver with its own safe points named an array, and a masked array over the same memory. After one crash the two were apart, and the job gave 96 for 12288 with status 0.
So it was with a subclass of `ndarray`, a `bytearray` and an `array.array`. A tensor with moved axes came back in C's order, and its sums had other last bits.

**The cause.** Overlaps were sought only among five exact types, and went by the objects' ids. All else was left to numpy's pickles, which forget strides, a subclass's attributes and a shared mask.

**The fix.** `_memory.py` takes the bounds of every array, record and buffer. Whatever lies within a shared stretch of memory comes back as a view of that, so new views that an object makes for its pickle are covered too.
A buffer cannot be a view, so it is the host. Any other array that is not contiguous and aligned keeps its strides. A subclass keeps its attributes.
What numpy cannot make again is refused by name: two buffers that overlap, or a view of records that hold objects.

| option | why not |
| --- | --- |
| refuse every overlap but those of the five types | The manual promises that they come back. |
| save a strided view with all the memory that it spans | One column of a matrix would take the room of the matrix. Now the pages between its elements are only reserved. |
| keep strides in variables too | They are copied in the first run as well, so they have no such bug, and their pickles are part of stored digests. |

**A wrong guess.** At first every object with a buffer was taken for the owner of its memory. But a wrapper's pickle may hold the array that owns it, and then each was made of the other. Such an array now stands for its wrapper.

**Tests.** `test_named_arrays.py`, whose drawn views are held against the state that was never saved, and `masked` in `test_own_place.py`.

**Cost.** One more copy of a strided array while it is pickled. A subclass whose attributes cannot be pickled is now refused at the first safe point. New commits name new functions, and old ones load as before.
A tensor of another library that offers no buffer is still pickled as that library chooses.
