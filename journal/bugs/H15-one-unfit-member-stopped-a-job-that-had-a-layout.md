# One unfit member stopped a job that had a layout

**Found by** a model that wrote none of the code, testing placement. Another found the two cuts.

**How it showed.** In each case the job stopped, though the other hosts could have carried it.

- One host was lost, and another had a full disk.
- A new job had one host on which all ranks died.
- One host was lost, and the two whose copies it kept were cut from each other.
- The reader was left out, and was cut from the heir of rank 0.

**Cause.** A machine was either a member with a full share or no member at all, and the layout learnt nothing from a failed attempt. A new job needs every host to be founded. A host that was left out for a cut could not lend its ranks.

**Fix.** A member can now be a *bystander*, which votes and hands over what it has, but runs and copies nothing. The leader's `Seating` has up to four, for as long as the members stay the same.
Hosts that are left out for a cut lend as a last resort, and the cut's other end stands aside.

I first let them lend at once. That left both ends idle where leaving out the other end would have done. A sick bystander also had to get its ranks back if the others lack the room, or the job called it absent.

**Cost.** Each bystander takes one more attempt, and stays idle until the members change or its probation ends. The limit of four [went later](N14-jobs-stopped-though-they-could-go-on.md).

**Tests.** `a_new_job_is_founded_with_no_ranks_on_a_machine_where_they_keep_dying` and `one_heir_without_disk_does_not_stop_a_take_over` in `crates/protocol/src/simulation/sickness.rs`. `if_both_ends_of_a_cut_have_an_only_copy_the_one_that_is_left_out_hands_its_over` in `cuts.rs`.
Since `1efc74eb`, the reader is a client, and the last case is `clients_that_cannot_reach_the_host_of_rank_0_go_through_another`.
