# A job built again without its reader

**Found by** a model that wrote none of the code, following other reports' leads.

**How it showed.** The host that reads the points and its partner were paused. The others gave up the commit, though they could answer nothing until that host was back, with the missing ranks.

**Cause.** The reader was given up like any host.

**Fix.** A job builds again only while its reader is heard. **Cost.** None.

**Test.** `a_job_that_serves_waits_for_its_reader`, in `crates/protocol/src/simulation/rebuilds.rs`.

## It came back

When [clients](../clients-call-any-host.md) replaced the relay, the rules that spared the first host were deleted, and this one and its test went with them. That is right for `--serve`, and for a file of points that
another host has. But a pipe still has one reader. The finder's script showed it again, when [all such scripts were run](../old-bugs-run-again.md): a pause of 9 s cost the whole build.

The job now builds again only while it hears a host that could read the points. The test is back, and `it_builds_again_if_another_host_can_read_the_points` has the other side. No release had the bug again.
