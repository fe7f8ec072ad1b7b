# The work of a resize was not found

**Found by** the simulation, and listed as three known bugs. The tests are in `crates/protocol/src/simulation/resizes.rs`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The job ended with 75 if a host that was left out had the only copy. | A lender surveyed only the old commit. | It surveys both, and is asked if either lacks ranks. | `a_full_disk_hands_over_the_work_of_an_unfinished_resize` |
| On fewer hosts, the resize began again. | An heir did not read `provisional` in a folder that it inherited. | It does. | `a_launch_without_that_machine_in_its_list_finds_the_name_in_its_folder` |
| After an attempt that saved nothing, one unreadable `provisional` ended the launch. | Nothing showed that the others' older name was still the right one. | The ledger says which work its attempt went on from. | `the_others_stand_in_after_an_attempt_that_saved_nothing` |

The last had been an expected failure for the wrong reason: its job had one machine, so none could stand in. It now has three, and fails without the fix.

**Cost.** One more read for each inherited folder.
