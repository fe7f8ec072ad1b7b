# A job built again without its reader

**Found by** a model that wrote none of the code, following other reports' leads.

**How it showed.** The host that reads the points and its partner were paused. The others gave up the commit, though they could answer nothing until that host was back, with the missing ranks.

**Cause.** The reader was given up like any host.

**Fix.** A job builds again only while its reader is heard. **Cost.** None.

**Test.** `a_job_that_serves_waits_for_its_reader`, in `crates/protocol/src/simulation/rebuilds.rs`.
