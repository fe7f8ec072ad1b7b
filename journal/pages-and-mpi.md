# Pages that MPI has pinned

To send over InfiniBand, UCX and libfabric pin an array's pages and remember that by its address. They forget it when their hooks on the C library's `munmap`, `mremap`
and `madvise` see the pages go. `rustix` makes system calls itself, so the hooks never saw an `hf::Array` go, and the next one often has the same address.
The card would then send the old pages, with no error.

A program that listens for `UCM_EVENT_VM_UNMAPPED` of UCX 1.13.1 counted these events:

| | raw system calls | the C library |
| --- | --: | --: |
| a large `std::vector` is freed | 1 | 1 |
| an `hf::Array` grows, and moves | 0 | 1 |
| an `hf::Array` is freed | 0 | 1 |

Open MPI's own hooks saw nothing in either case, not even the vector, so they were not active on a machine without such a card. No stale send was provoked, for the same reason.

`rustix` has a feature that makes it use the C library. It would change every other call too, the futexes included, and the rule would hang on a line in a manifest.
So `control/src/mapping.rs` makes the four calls, for private pages and for shared ones. A test puts hooks of its own in their place.

`memory/code.rs` still sheds code by a raw call. Those pages are read-only, and come back with the same contents.
