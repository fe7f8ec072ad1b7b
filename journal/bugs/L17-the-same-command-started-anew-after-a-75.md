# Without `--dir`, the same command started anew after status 75

## Who found it

A model that wrote none of the code, using the product from its manual alone.

## How it showed

A loop on the status never got on, and left a folder at each turn.

## The cause

Each launch drew a new name for its default folder.

## The fix

The folder gets an empty file that is named after the job, the arguments and the working folder. A launch looks for such a file that no
launcher has locked. The file goes at any status but 75, and when the user names the folder with `--dir`.

A job that is resumed unasked must not give an answer that a new one would not. So the environment is part of the name for `run`, since
a sweep may differ in nothing else. A solver that has been edited starts anew. A stream of points is never resumed, and a file of
points only if it is unchanged.

## What did not work

A folder name that follows from the job would have kept equal commands from running side by side. Another status for jobs without
`--dir` would have left the manual's sentence false.

## What it cost

A listing of the temporary folder at each launch. An input that is neither an argument nor named with `--input` now goes unchecked
without `--dir` too. On several hosts, or with a piped input, an edited solver is refused once.

## Tests

`only_the_very_same_command_resumes_a_stopped_job` and four more in `crates/cli/tests/end_to_end/default_folders.rs`.
