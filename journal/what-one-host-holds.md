# What only one host holds

Any machine's ranks can be taken over, machine 0's too. But some things lived outside the commits, in one launcher or
agent, and a take-over then ended the job with status 0 and work undone. It was first seen with 500 points and machine 0
paused for three timeouts: 5 answers, and "finished" on every host.

| held by | what happened without it | now |
| --- | --- | --- |
| machine 0's launcher: the points | Another launcher had no points, and told rank 0 that no more would come. | The job waits for machine 0, or stops with 75. |
| machine 0's launcher: the right to print, under `srun` or `mpirun` | The others finished in silence, and removed their temporary folders. | The lowest machine of the last attempt prints. |
| rank 0's agent: the published result | A solver that published, committed and then resumed elsewhere ended with no result. | Rank 0's later commits hold it. |
| machine 0's command line: whether there are points at all | Nothing compared it between hosts, though it changes what the ranks do. | It is among the terms that agents compare. |

The last three were found by reading what the launcher and the agent keep between attempts. `end_to_end/first_host.rs`
has a test for each.

## The points

These were weighed, not timed.

| option | verdict |
| --- | --- |
| Copy points and answers through the agents, so that the others go on without machine 0. | Nobody could read the answers: the pipe or file is machine 0's. An optimiser sends its next point only after the last answer, so there is one point to work on. |
| Let another host read its own copy of the file, and print the rest. | The answers would be split between two outputs, and a pipe has no copy. |
| Never take over machine 0 in a job with points. | One line, but a long build would stand still for a host that it does not need. |
| Take over, and wait for machine 0 once rank 0 asks for a point. | Chosen. The build is committed by then, so ending the attempt loses nothing. It reuses the wait for machines whose data is needed, with its culprit and its deadline. |

Leaving the ranks idle until the usual hand-back would have needed no change to the protocol. But that wait has no
deadline, and under `--no-commit` there is no hand-back.

The launcher also checks for itself: if the ranks finish while it has a line without a reply, it exits with 75.

## The result

It is a stream of rank 0's, written by the first image after `publish`. A rank that has not published in its own attempt
hands that stream to its agent as it finishes. Doing so at the start would have sent `--points` its "ready" line from an
earlier launch. A journal cut does not write it, since the replay calls `publish` again. A solver that publishes last, as
the bundled ones do, writes nothing more than before.

## Left as it is

- Under `srun`, progress lines stop while machine 0 is away. Faults and the result are still printed.
- A launcher that is started again reads its points from the first. It has a new output, so that is what completes it.
