# A long step passed the bound on lost time in silence

## How it showed

The README said that a crash loses about 10 s. In the pacer's model, steps of 0.1 s that grew to 9 s put over 11 s at risk with 40 MB of state. On links of 8 Mbit/s one step took 35 s.
No warning came, since only a waiver of the bound brought one, and the bound had not been waived.

## The cause

A job can save only at a safe point, and ranks look at their clocks only there. Until its long step begins, a solver looks just like one whose steps stay short.

## The options

| option | verdict |
| --- | --- |
| Commit at every safe point | It is the only pace that protects both solvers, and it still loses the long step itself. Not built. |
| Warn by the clock that waivers use | That clock runs on while ranks wait for a late commit or for a host, when nothing more is at risk. Not built. |
| Count running time at the leader | Chosen. It leaves out waits for commits, for requests and for a named host, and a suspension of the leader. |

The manual now gives the exact bound, which is 9.5 s and four steps. The leader warns when 10 s are at risk, and doubles the figure before the work passes it.

## What it cannot tell

The leader hears of a resumed rank only at its first safe point. So a restore of over 10 s brings the warning too, and so does a disk that hangs under a rank. A crash would lose that time all the same.
The first wording blamed long steps, just after the log had named such a disk. It now says only what has not happened.

## Tests

`steps_that_suddenly_grow_keep_the_exact_bound_*` replaces the expected failure. For steps of 9 and 35 s, no more than 0.1 s is ever at risk beyond what was last said.
`a_job_that_keeps_the_bound_gets_no_warning` guards the other side, and `a_step_that_outlasts_the_bound_*` runs a solver that never reaches a safe point.

## A second model's check

It ran 22 jobs: steps of 0.1 to 11 s, a sudden step of 13 s, long waits before and after the join, a suspension, a late host, idle and busy streams, and an output that nobody read.
The warning came in the four that had over 10 s at risk, at 10.3 s, and in no other.

But the line did not begin with `warning:`, nor did the older one about slow commits. Python logs such lines as progress, which it does not show by default. All three now have that mark.
