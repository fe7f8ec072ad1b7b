# An old pickle barred a resize

**Found by** a model that wrote none of the code, opening the Python folders of earlier releases.

**How it showed.** In a folder of `30f970d`, numpy refused to `resize` a long array that lay in a variable's dict. And once a step had merely read an array that a `build` had read too, `--resize` was refused.

**Cause.** That release pickled arrays as numpy does, which leaves a long one within the bytes that it was read from. Only an array that was the whole value was copied out.
Today's pickle of the same array has other bytes, and a build's inputs are known by their pickles.

**Fix.** A commit's pickle is read by a reader that notes numpy's arrays, and the value is copied if any is such a view. Today's pickles leave none, so their sets keep their order.
If a value pickles otherwise than its commit has it, cuts store the commit's bytes for as long as it stays the same.

**What it cost.** Such a variable holds its old pickle until a cut finds it changed.

**What remains.** A step that assigns an equal value with another pickle still bars the resize. To compare by value would need another digest in the commit.

**Tests.** The stored folder `python-arrays-in-dicts`, in `python/tests/test_stored_folders.py`. It failed in both ways before.
