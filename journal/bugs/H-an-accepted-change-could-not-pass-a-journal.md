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

Padding in C still stops the resume that meets it. The library gets only bytes, so it cannot tell padding from a field that differs, and to ignore
the difference would give a solver that is not repeatable a mixed state. [Zeroing it](W10-gaps-between-fields-are-hashed.md) works in Python, and failed in C++.

So the C++ header only asks whether a type has padding, and if so calls the new `hf_skip_journal` before it sends one. The next commit is then an image. That costs an image for each commit under `--commit-every`, for such solvers only.
A compiler without `__builtin_clear_padding` takes every struct with a float for padded. A C solver can make the call itself. To make it for all of C was weighed and dropped, since every sound C solver would pay.

## What failed
At first `--accept-changes` was enough. The independent check's trial `changes-26137-0` then saw round 781 reported after round 918: every accepted change undid
reported commits, also one that altered nothing sent. Going back past a reported commit takes the option that says so.

## What it cost
The change applies from the image on, which is up to 5 s of work before the last commit. That was already so for a change that altered nothing sent.
A resume with a journal begins with one reduction.

## The test
`an_accepted_change_runs_the_rounds_of_a_journal_afresh`, and `the_padding_of_a_struct_stops_no_resume`.
