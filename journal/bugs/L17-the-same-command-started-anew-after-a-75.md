# Without `--dir`, the same command started anew after status 75

## Who found it

A model that wrote none of the code, using the product from its manual alone.

## How it showed

A loop on the status of `solve` never got on, and left a folder at each turn.

## The cause

Each launch drew a new name for its default folder.

## The fix

The folder of a `solve` gets an empty file that is named after the job, the arguments and the working folder. A launch looks for such a
file that no launcher has locked. The file goes at any status but 75, and when the user names the folder with `--dir`. A file of points
must be unchanged.

A stream of points resumes too if the job has a gradient, since every launch then starts from the job file's build. Each of several hosts makes its file only as it ends, and only if the leader has stopped them all on a signal.
So a host that was killed or left out brings no folder to the next job. One that misses the launch after such a stop still does.

No fix exists for `run` without tracing opens. Two launches can have the same command, variables and listed files, while only a file that the solver opens has changed. One must resume and the other must not.
The same goes for a stream that has grown the job, whose next lines are unknown when the folder is chosen. If they are the old ones, a resume would add each step twice.

Until its first `grow` line, such a job holds only what the job file says. So on one host it has the file too, and loses it, with a sync, before that line is passed on. Of several hosts, only the first sees the line.

## What did not work

The first fix resumed `run` too, if its environment and its listed inputs were the same. Another model broke that within minutes. Ctrl-C,
an edit to a file that the solver opens itself, and the same command gave 505 for 1000, with status 0. A starter's variables had to be
left out of the comparison, and their prefix `PMI` took a user's `PMIN` with it. Yet a new login did not resume. No launcher can know
what a solver has read, and a wrong answer is worse than a new start, so that part was undone.

So was the part for several hosts, each of which decided alone whether it had found a folder. One that had been lost, or had kept its
part, made the next job fail with 1 or print the old result. To resume after any other stop, they would have to agree before they open their folders.

Those launches are [now refused](L17-a-stopped-job-that-had-grown-started-anew.md), and several hosts need `--dir`.

## What it cost

A listing of the temporary folder at each launch.

## Tests

`only_the_very_same_command_resumes_a_stopped_job` and those after it in `crates/cli/tests/end_to_end/default_folders.rs`.
