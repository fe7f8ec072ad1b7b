# An upgraded folder mixed two rules of truncation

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

**Still open:** a folder of 752b25e that has ties, and that propagates afresh or serves. Its build or its stored answers have that engine's ties, and new
propagations have today's. So a `fresh_value` can differ from the `value` at the build's own point, by what the ties add. Only the old engine's order of products
could give the same pairs, and to drop the old ones would change answers that were given. `tests/known_bugs/engine/an_old_builds_ties_differ_from_its_check.py` shows it.
