# Swapped columns gave wrong answers

**Found by** a model that wrote none of the code, testing solvers with steps.

**How it showed.** A step fills one column from another, and swaps them. In C++ one kill gave 5120 for 10240. In Rust, with different fills, a run with no fault gave 13650.

**Cause.** `std::swap` changes only the handles, and `mem::swap` the fills along with the values. No commit holds either.

**Fix.** The C++ header follows each handle that a step moves and did not declare. If one was assigned and is not back in its place when the step ends, the job fails before a commit can fall. Scratch columns, an even number of swaps
and a vector that grows are left alone, since they resume rightly.

In Rust, a part has a `form`, which is a digest of what its declaration sets. A step that changes it is refused. That covers the fill, width and table of a column, the kind and length of a `Replicated`, and a tape's options.

**What was weighed.** Lending only slices would make the swap fail to compile. But with equal fills it is right, and takes no time, so it stays allowed.

**What failed.** The first check in C++ summed all moves of a step into one number. It refused a step with two swaps and a growing vector.

**What remains.** Swapping the handles themselves in Rust, or the names in Python, is state that the step keeps undeclared, and cannot be seen.

**Tests.** The mistake `swapped` of `misused.cpp`, `move_handles` in `types.cpp`, and `parts_can_be_swapped_only_if_they_differ_in_nothing_but_their_elements`.
