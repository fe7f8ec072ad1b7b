# A flag that was 2

`a_launch_without_points_answers_for_the_job_file_and_leaves_the_steps` failed every time in three optimised builds, and passed in the debug builds and in two other optimised ones.
Its third launch found the ranks out of step. The folder stayed that way under any binary.

One rank's image had the region `spare work`, and the others had not. So only that rank made the reduction which weighs it. The region is saved if `is_build_spare`, which was

```rust
matches!(commits.spare_work(), Some((Spare { has_build: true, .. }, true)))
```

Rust 1.95.0 compiled this to one `and` of the two flags' bytes. But `None` is stored as a 2 in the first, and leaves the second unset. So a new job's flag was 0 or 2,
by what the rank's stack had held.

The first guesses were a race over whether a commit is too dear, and regions that outlive their commit. Crossing two binaries with each other's folders showed that one launch
of the bad binary was enough, whether it came first or second, and the disassembly showed the rest.

A `match` with three arms now tests for `None` first, as the disassembly confirms, and the test passes.

The bad code loaded the bytes at offsets 8 and 16 of the result with `movzbl`, and stored their `and` with no mask. Two small programs with the same pattern compile correctly,
so the pass that goes wrong is not known.

## Where else

A search of the sources for patterns with literal flags found one more on two flags in an `Option`, in `Commits::resume`. It only branches, and in the same kind of build
it tests the lowest bit of each, which is right for `None` too. It was left as it is. The search would miss flags that are joined by `&&`.

Release `30f970d` has the pattern in its source. Its binary, built with LTO, passed the three launches in one try. It was not disassembled.
