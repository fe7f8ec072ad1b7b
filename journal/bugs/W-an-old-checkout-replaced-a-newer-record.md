# An old checkout in a cut replaced a newer record

**Ended:** hosts have no records of their own. Each is held against [the one list](../a-job-is-a-list.md) in the commit. What follows is how it stood before.

**Found by** a model that wrote none of the code, testing the fix for [a host's old record](W-an-old-record-outweighed-the-commit.md), which had caused it.

**How it showed.** Three machines had imported `v1/late.py`. The job moved to `v2` with `--accept-changes`, where only rank 0 imported it. When the ranks came together on one machine, a launch with `v1`
went on with status 0, and one with `v2` was refused. On three hosts, a sound take-over ended with 2. So did a resize of hosts with shards under one name, and a take-over by a host whose own build had been accepted since the commit.

**Cause.** A rank's annex names all code that its machine has on record, also what it loaded long ago. The heir took that for the commit's file, and dropped its own record if the paths differed.
The other two refusals ignored that the hosts were meant to differ.

**Fix.** An annex fills only vacancies in the record of code again. A file at another path counts against the heir only if the annex lists the heir's as replaced, and the heir has not itself replaced the annex's.
A late import's old digest is listed in the very next cut, which may be the last. Hosts that are meant to differ keep their builds, and in a resize their shards, unless a change has replaced those.

**Cost.** Part of the earlier bug is open again, as its file says.

**Tests.** `test_an_old_checkout_in_a_cut_does_not_replace_a_newer_record` and the two `test_hosts_keep_*`, in `python/tests/test_old_checkouts.py`, fail without the fix.
