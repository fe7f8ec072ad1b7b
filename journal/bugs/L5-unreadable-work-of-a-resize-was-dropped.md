# A resize's saved work was dropped if it could not be read

**Found by** a model that read the code, while it fixed [a take-over](B6-a-take-over-dropped-a-resizes-work.md), and by one that wrote none of the code, testing failed reads.

**How it showed.** In the simulation, reads of the files that a resize had made failed with `EIO` on every machine. The job began its build again and deleted those files, though they were whole.
A failed read of the file `provisional` passed for its absence. The old commit stayed whole, and no answer was wrong. On the real programs, half a second of `EIO` did it, and so did files without the right to read. Neither does after the fix.

**Cause.** The survey of a provisional commit threw its findings away, so a call that had failed looked like damage. `Provisional::read` dropped its errors too.

**Fix.** The rule for a recorded commit holds: only proof counts as a loss. If a rank is missing and a call has failed, the job waits for machines that are away. With none away it exits with 75, or 3 for a limit, and names the file.
So it does in a resize if more machines cannot read `provisional` than [can stand in for them](L5-a-host-that-missed-a-save-stood-in-for-it.md). Damage, or a copy that can be read elsewhere, lets the job go on as before.

**Cost.** A lasting read error now stops such a launch until the user acts. The advice is to remove the `provisional` files, and not the unreadable one, which may hold ranks of the old commit too.

**First attempt.** A host that could not read `provisional` ended with that error as it opened its folder. A model that wrote none of the code, testing that change, found that one such host stopped all three, also at the old P,
and named no remedy. The host now reports the error, and the leader judges it. `the_other_machines_stand_in_for_a_name_that_cannot_be_read` and `a_launch_at_the_old_p_needs_no_such_name` fail on that attempt.

**Tests.** In `crates/agent/src/simulation/resizes.rs`: `a_trial_that_cannot_be_read_is_not_given_up` and `nor_is_one_whose_name_cannot_be_read`, which fail without the fix.
`a_trial_that_is_damaged_or_whose_name_is_removed_begins_again` and `one_copy_of_a_trial_that_can_be_read_is_enough` show what must still go on.
