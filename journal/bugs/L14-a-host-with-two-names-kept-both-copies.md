# A host with two names kept both copies

**Found by** a model that wrote none of the code, following other reports' leads.

**How it showed.** Three hosts were listed as `a,b,c,A,B,C`, with a launcher for each network card. The loss of one host took the commit with it.

**Cause.** Nearness went by racks and by places in the list alone.

**Fix.** Each agent reports a number for its kernel's boot and one for its `--dir`. Two machines in one folder are nearer than two on one host, which are nearer than two in one rack.
A host that has all members is left out of account. Otherwise a job that is tried on one host would have no far pair, and so another layout than on a cluster.
Counting each host as a rack would have been shorter. But racks replace the distance in the list, so one double name would have let neighbours pair up.

**Cost.** An odd machine may keep three shares. The leader checks the disks for that at the start.

**Tests.** `a_host_with_several_names_keeps_no_two_copies_and_a_lone_one_keeps_them_in_two_folders` in `crates/protocol/src/placement_tests.rs`, and
`and_so_is_a_host_that_is_listed_under_two_names_half_the_list_apart` in `crates/cli/tests/end_to_end/faults/placement.rs`.
