# A host that was there was called absent

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** Two partners came back empty, and the reader had been restarted. With all hosts there, the job said that one had not joined, and waited out its restarts.

**Cause.** The leader awaited a recap that the new reader could never give. And any wait with nobody away called the smallest host absent.

**Fix.** With all hosts there, a job that has not built again within a timeout says that its commit is lost. A wait for memory calls the smallest host stalled, and says that all are there. A host that is heard, and left out for a cut, is called cut off.

**Cost.** None.

**Test.** `a_loss_that_no_new_build_can_mend_is_named_once_all_are_there`, in `crates/protocol/src/simulation/rebuilds.rs`, and `machines_that_are_heard_but_cut_apart_are_not_called_absent` in `cuts.rs`.
