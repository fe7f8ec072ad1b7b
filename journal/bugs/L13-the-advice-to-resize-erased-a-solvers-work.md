# The advice to `--resize` erased a solver's work

## Who found it

A model that wrote none of the code, testing the operator's tools.

## How it showed

The manual's solver with its own safe points was launched at another P, and then with the `--resize` that the error advised. It started
again, and its first commit replaced the old one.

## The cause

A solver that read nothing of the old ranks was only said, in the log, to start again.

## The fix

At the first safe point after a resize, the ranks agree whether any old rank had state, and whether any rank has read some or has said
what it kept. If there was state and nobody has, the launch is refused with 2, unless it has `--accept-loss`.

## What did not work

Each rank cannot judge alone: a sound solver may read one old rank, and broadcast that.

## What it cost

One reduction after a resize.

## Tests

`a_solver_that_ignores_a_resize_starts_again_only_if_the_loss_is_accepted` in `crates/cli/tests/end_to_end/growing.rs`.
