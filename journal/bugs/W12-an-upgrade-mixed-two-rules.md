# An upgraded folder mixed two rules of truncation

The fixes below have since been replaced by [one set of rules, and marks](../one-set-of-rules.md).

**Found by** a model that wrote none of the code, testing upgrades.

**How it showed.** A job with a small angle was stopped among its evaluations under 0.1.0, or under 752b25e and then resized. In
the next release's result one point had the values 0.9328 and 0.9298.

**Cause.** The log took the old evaluations, and the build was made again with a slope floor, which those releases lacked.

**Fix.** A build's digest names its rules. The first stored evaluation of a build, or else its stored summary, sets the rules for
the rest, and the build can still follow those of each release. Propagations afresh have one stored name for the folder, which is
the old one if it has old propagations or an old build.
A build that a release left unfinished starts over under today's rules,
since no answer rests on it.

**Cost.** The first launch after the upgrade repeats an unfinished build, or one unfinished pass of a replay. A folder with old
results keeps the old rule's mistakes for that build, and for all propagations afresh. Commits have a few more small regions.

**Tests.** `a_build_that_is_made_again_has_the_rules_of_the_stored_evaluations`, in
`crates/cli/tests/end_to_end/stored_folders.rs`. The stored folders have no tie. So a job with ties was also stopped under 94b79f1
and finished, with and without a gradient and a resize: each result had only the old value.

**What failed, and what is left.** The first try took 752b25e for today's rules without a floor. The new test showed that it also
moved angles near 0. Evaluating again would need no old rules, but would change answers that were given. A result that 94b79f1 has
already mixed stays as it is.

**A second tester** found three holes in the first fix. A check could have new rules beside an old build. A served job's own build
came back with new rules after a `build` line. And a resize saved the old rules' size as a count for new jobs. Now the folder's stored
name holds for all new builds too, and such a folder saves no count: see `the_size_of_a_build_under_earlier_rules_is_no_count_for_new_jobs`.
No stored folder can show the first two, so only the tester's scripts do. A build of 752b25e that a `build` line has replaced still
comes back under the rules of 94b79f1, as it did in that release.

**A third tester** found that rules cannot bring back the ties of 0.1.0 and 752b25e, which those engines rounded in their own ways. One point had the values
0.1496 and 0.1482 in one result. Now a build that is made again is held against the stored counts of terms and pairs. If they differ, its stored evaluations
are dropped and made again, and the log says so. A solver's own program that has been given some already commits without them and ends with an error, and its
next launch is right. The test is `evaluations_of_a_build_that_comes_out_otherwise_are_made_again`, in `faults/resumed_builds.rs`.

## A check beside an old build

**How it showed.** A checked job's folder of 752b25e kept its build, with that engine's ties, and new propagations had today's. So `value` and `fresh_value` were 1.4e-3 apart at the
build's own point. It was the same after a launch of 94b79f1 in between, and the other way round after a resize, where the propagation was the stored one.

**Fix.** Commits note that a build is an earlier release's. Before the first new propagation, such a build is made again and held against its stored counts. A checked job does that before
it recalls anything. If the counts agree, every stored result stays. If not, its evaluations and all stored propagations are made again, with a warning. The rules stay the folder's, under which one engine's
build and propagation round alike. A job that is finished, or has no check, keeps its build and its bits. 0.1.0 had no propagations afresh.

**Cost.** One build, once, for an unfinished or served job with `check` and a cut-off. Folders of 94b79f1 pay it too, since they do not say which engine made their build. Where ties differ,
a served line gets another value than it got from 752b25e. Only that engine's order of products could keep both the value and a true check of it.

**Tests.** `a_served_check_has_the_ties_of_its_build` and `a_stored_check_has_the_ties_of_its_build`, in `stored_folders.rs`, on `tests/folders/752b25e-ties`.

**Wrong guesses.** The first try took any stored summary for a build's. 752b25e also stored one for a propagation, so a job with no gradient made a whole build:
see `a_served_folder_with_no_gradient_keeps_its_ties_and_makes_no_build`. That try also dropped such a job's stored terms, for fear of two answers at one point. There were never two, since
the first answer at the job's own point is kept.

**What is left.** Only a folder's latest build is made again. A Rust program that retraces earlier builds gets their evaluations as 752b25e gave them, and a `propagate` at those points by today's engine.
Both are truncations that the folder's rules allow.
