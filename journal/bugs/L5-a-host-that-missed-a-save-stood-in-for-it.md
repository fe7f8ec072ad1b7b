# A host that missed a resize's save stood in for it

**Found by** a model that wrote none of the code, testing the fix for [unreadable work of a resize](L5-unreadable-work-of-a-resize-was-dropped.md).

**How it showed.** Two hosts of three saved a resize's work while the third was away. One of the two then lost its disk or stayed away, and the other could not read `provisional` for half a second.
The resize began again from the old commit, and dropped the saved work with no warning.

**Cause.** `judge_names` let any host with a record stand in for one that could not read the name. A host that was away has a record, and no name.

**Fix.** A host stands in only if it names a save that the newest attempt has made. If that attempt is the one that made the old commit, nothing has been saved, and its record is enough.
There must be as many such hosts as hosts in doubt. The rule accepts no launch that was refused before.

**Cost.** Such a launch waits for hosts that are away, or exits with 75 and names the file. So does a resize whose last attempt saved nothing, if even one host cannot read `provisional` or list its folder. Nothing is destroyed.

A model that wrote none of the code then saw such a stop in mid-run, on a sound disk: a listing had failed at the launch, and a rank was killed before the first save. An agent reads the name only as it opens its folder.
No fix was built. `known_issue_the_others_stand_in_after_an_attempt_that_saved_nothing` shows the stop at a launch; the one in mid-run has no test.

**What failed.** It was not enough to ask for the newest record and any name. An attempt writes its record before the name, so a host that returned with an earlier name, and lost power between the two, still stood in.
The simulation showed that loss.

**Tests.** In `crates/agent/src/simulation/resizes.rs`: `a_machine_that_missed_the_save_does_not_stand_in` fails without the fix, and `nor_does_one_that_returns_with_an_earlier_name` holds the case that the first attempt lost.
`one_that_saw_the_save_stands_in_beside_one_that_missed_it` shows what must still go on. With the fix, the tester's script keeps the work in both of its cases.
