# A host that got its folder back was never tried again

**Found by** a model that wrote none of the code, testing moves and changed host lists.

**How it showed.** Two hosts that copy each other died. One came back with an empty `--dir`, and then with its own. The job exited with 75, as no machine held their ranks.

**Cause.** The leader remembered the groups that had proved too few by their machines' numbers.

**Fix.** It remembers their agents, so a host that is started again gets a new try, also with more memory or a mended disk.

**Cost.** One attempt for each such start.

**Test.** `a_host_that_gets_its_folder_back_is_tried_again`, in `crates/agent/src/simulation/votes.rs`.
