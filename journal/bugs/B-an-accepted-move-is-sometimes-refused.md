# A launch after a library had moved was sometimes refused

**Found by** two models that had not written that code, one running the tests of moved inputs on busy cores, and one testing a move to a new checkout.

**How it showed.** After a take-over, every host got a changed library at a new path. The launch after the one with `--accept-changes` exited with 2: "own.so differs between" two hosts that had the same file.

**Cause.** The former heir still tells of the library that it once loaded. The leader ignores such a digest if a host says that a change has replaced it, but it asked that only as the digest arrived.
If the heir was heard first, the digest stayed, and the next host was held against it.

**Fix.** The leader asks again whenever it compares, so that order no longer matters.

**Cost.** None.

**Tests.** `replaced_code_counts_for_nothing_whichever_host_is_heard_first`, and the end-to-end `an_accepted_move_to_another_folder_is_not_held_against_an_heirs_record`.
With eight copies of that on four cores, 6 runs of 40 failed before the fix, and none of 40 after it.
