# Code between steps drops the commit's layers, and replaces its radix

## Who found it
Models that wrote none of the code, testing solvers of their own.

## How it showed
A solver freed a layer between two steps. After a crash that call ran again, and freed the layers of later steps: the sum was
1024000 for 524288000, with status 0. A tape's `clear` did the same. `set_radix` at the top replaced the radix of a later step, which
changed the bits. After a resize, a `build` read weights that the code between steps had divided a second time.

## The cause
A resumed program has the commit's world while it catches up. Arrival put back only the declared parts, and only after the
builds had run again.

## The fix
While a solver catches up, drops and `set_radix` do nothing, since the commit holds their outcome. That begins at joining, before
the first declaration. [A build's inputs](W4-a-build-ran-again-on-other-inputs.md) have a file of their own. Code between a loop's beginning and its first step counts as between steps too. A solver with its own safe points does not know its
place until it has read a region, so its `set_radix` before that is left out too.

A part that was declared within a step and outlived it could never be resumed. That is now an error in the first run.

## What it cost
A radix that is changed in the program between two launches no longer takes effect.

## The tests
`declared_state::drawn_programs` draws programs from the whole interface, and holds stops, kills and resizes against a straight run.
Also `a_radix_at_the_top_does_not_replace_that_of_a_solver_that_keeps_its_own_place` and
`a_part_may_not_outlive_the_step_that_declared_it`.
`settings_between_builds_and_before_a_loops_first_step_count_once` has the cases below.

## What failed
A model that tested the first fix found three faults. Putting the parts back before every build gave each the last setting of a variable
that was set between builds. A loop that drops layers until few are left never ended, so `layers` now hides what a stretch has dropped. And
code before a loop's first step ran after arrival.

Another, testing resumes of solvers with their own safe points, found that each rank decided by itself whether it had read a region. If only some had, the ranks set different radixes, and
the job never resumed, where 94b79f1 did. Before its first safe point, a resumed solver's `set_radix` now asks all ranks, in one small reduction.
`ranks_that_have_read_different_regions_treat_a_radix_alike` shows it.
