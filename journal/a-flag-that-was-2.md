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

A `match` with three arms now tests for `None` first, as the disassembly confirms, and the test passes. The case was not reduced to a small program.
