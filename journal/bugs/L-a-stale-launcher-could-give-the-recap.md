# A stale launcher could give the recap

**Found by** a model that read the code, after another had shown that a first host which returns could erase its stand-in's steps. It was not shown on the real programs.

**How it would show.** The first host is cut off, a stand-in grows the job, and the first host returns. If both copies of a rank are then lost, the job builds again from the old launcher's steps, without the stand-in's.

**Cause.** A launcher took its recap for complete if that covered its own answers.

**Fix.** Each attempt that asks for a request says which attempt made the state that it resumed. If that one never asked this launcher, the launcher gives no recap until it has added to its notes, which it does only after comparing them with the ranks'.

**Cost.** Until then the job waits for the lost hosts, as it does at a new launch.

**Test.** `a_launcher_that_another_has_stood_in_for_gives_no_recap_until_it_has_caught_up`, in `crates/agent/src/recap.rs`, tests the rule alone.
