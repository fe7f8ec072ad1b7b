# An accepted change could not pass a journal

## Who found it
A model that wrote none of the code, testing resumes under `--commit-every`.

## How it showed
A rate was edited, and every launch with `--accept-changes` ended with "sends something else than before it was resumed". So did every resume of a C
solver that sends structs with uninitialised padding.

## The cause
A journal holds what arrived in each round since the last image, and fits only a program that sends the same bytes again. Nothing could leave it aside.

## The fix
If any host has `--accept-changes` and `--accept-loss`, the rounds of an earlier launch's journal run again from its image, between the ranks, and the log names them. The
error names that remedy.

In C the library gets only bytes, so it cannot tell padding from a field that differs, and to ignore the difference would give a solver that is not repeatable a mixed state. So no journal holds
a round unless the name of its type is a number's or starts with `dense `, nor values of several `HF_U8`. The next commit is then an image. The C++ header gives that name to types with no padding.
That costs an image for each commit under `--commit-every`, for solvers that send structs. At first C was left to call `hf_skip_journal` itself, and a solver that did not needed `--accept-loss`.

## What failed
At first `--accept-changes` was enough. The independent check's trial `changes-26137-0` then saw round 781 reported after round 918: every accepted change undid
reported commits, also one that altered nothing sent. Going back past a reported commit takes the option that says so.

## What it cost
The change applies from the image on, which is up to 5 s of work before the last commit. That was already so for a change that altered nothing sent.
A resume with a journal begins with one reduction.

## The test
`an_accepted_change_runs_the_rounds_of_a_journal_afresh`, `the_padding_of_a_struct_stops_no_resume` and `stray_padding_stops_no_resume`.
