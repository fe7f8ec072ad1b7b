# A file of points was requeued without end

## Who found it

A model that wrote none of the code, testing the operator's tools on a real Slurm.

## How it showed

A job with a gradient had more points in its `--points` file than one allocation could answer. Every allocation began at the
first line, and the script requeued it up to its limit of 100.

## The cause

The answers to such points were not stored, and the script took any stop on a signal for progress.

## The fix

The launcher appends each answer to `DIR/answers`, under a checksum that covers its request, the job, the program and P. A request
names its build, so an answer can fit no other line. The same command prints the kept answers and asks the ranks for the rest, and
the file goes once every line has its reply. Damage, or an edit of the points, costs the answers from that place on.

Testers found three gaps. A job with no gradient commits only 64 KiB of answers after each step, so its points are now kept too; the
last one is evaluated again if it has an operator to write. Lines that were refused for memory could take up every allocation, so a refusal
is kept until the budget grows. And an empty file of that name, as a shell makes for the job's own output, was taken for ours and removed.

Where the answers cannot be kept, the stop says up to which line the points have their replies, and the script gives up once two
allocations have ended so.

## What it cost

40 bytes on the disk beside each answer, and a sync every 2 s. On four busy cores, 4,000 points of `three-qubits.json` took 1.8 to 2.0 s from a file
and 1.6 s from a pipe, which is about 60 µs a point. The file stops growing where it would crowd the commits, though it cannot see a quota. It has no
second copy. Points from a pipe are not kept, since a driver has its replies.

Keeping the answers in the ranks' log would have given them a second copy, but a job's memory would grow with its file of points.

## Tests

`crates/cli/tests/end_to_end/points_files.rs`, a property test of damaged files in `crates/cli/src/commands/points/kept.rs`, and
`the_slurm_script_requeues_only_a_job_that_another_allocation_can_help` in `crates/cli/tests/end_to_end/launchers.rs`.
