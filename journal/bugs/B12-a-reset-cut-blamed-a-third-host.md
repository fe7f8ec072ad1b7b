# A cut that reset connections was blamed on a third host

**Found by** a model that wrote none of the code, testing cuts.

**How it showed.** A firewall began to reset connections between the leader and host 1. The leader's restart line said that no machine heard from host 2, which had no fault. Nothing was lost.

**Cause.** Host 1 took the reset link and the refused call for the leader's death, and told the others. The leader took the first member that it saw leave for one that alone had missed it, and so for cut off.

**Fix.** `look_for_trouble` blames the member that left only if it did not report a death. All hosts now name the same end of the cut.

**Cost.** None measured.

**Open.** That line calls the leader dead, though it is only cut off. The other hosts' lines did so before. One host cannot tell such a firewall from an agent that has ended, and to ask the others first was not tried.

**Tests.** In `crates/agent/src/simulation/cuts.rs`: `a_cut_that_resets_connections_is_blamed_on_one_of_its_ends` fails without the fix, and `known_issue_that_end_is_not_called_dead` is expected to fail.
With the fix, the tester's script blamed host 2 in none of 8 trials.
