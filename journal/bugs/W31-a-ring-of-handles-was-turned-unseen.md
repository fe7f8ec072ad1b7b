# A ring of C++ handles was turned unseen

**Found by** a model that wrote none of the code, reading the C++ header of 0.3.0.

**How it showed.** A step turned a `std::deque` of columns with `push_back(std::move(front()))` and `pop_front`. That passed, though a resumed run skips the step, and so finds the columns in their first order.

**The cause.** Only moves with an assignment were refused, since a vector that grows moves its handles with none.

**The fix.** The header knows where each handle lies. A step may not part one from a neighbour that stays, or put it beside one. A vector that grows takes all neighbours along.

| option, neither of them built | why not |
| --- | --- |
| refuse every move | It stops sound programs, whose vector grows within a step. |
| take any even spacing for neighbours, to cover structs | An allocator spaces separate vectors evenly too, so refusals would depend on the heap. |

**What remains.** The order of a solver's own container is state that it has not declared. The header cannot see `std::list::splice` or a swap of pointers, which move no handle, and it does not see a ring in a list or of larger structs. `test-resume` finds those.

**Tests.** `ring-of-columns` and `ring-of-variables` in `misused.cpp`. `ring-of-structs` is an expected failure.

**Cost.** One small allocation for each declaration. A step that moves handles compares their places with those of all others.
