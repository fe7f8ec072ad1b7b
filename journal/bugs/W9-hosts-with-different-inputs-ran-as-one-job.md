# Hosts with different inputs ran as one job

**Found by** the model that wrote the check, as its price, and shown by models that wrote none of the code.

**How it showed.** With another input on one host, or on a spare, a job gave 300300 for 600. After a purger had removed `sources`, a changed input gave a mixed answer.

**Cause.** Each machine compared its files only with its own record, and took a missing record for a folder of 0.1.0.

**Fix.** Each machine reports digests of its code and of the inputs that its ranks have read, ahead of any vote, and the leader refuses hosts that differ, also under `--no-commit`. Where they are meant to differ, one launch with
`--accept-changes` says so, and the folders remember it. That does not cover a spare, nor a change that has reached only some hosts.

A folder whose ledger is of a later release than 0.1.0 and that has an index must have a record. If it has none, another host's record vouches for it, and otherwise the launch is refused. The record is now written before the ledger's first
such entry, so a killed upgrade does not look like a loss.

**What failed.** A model that tested the fix found three wrong answers left.

| case | cause | now |
| --- | --- | --- |
| Only rank 0 reads the input, and is taken over by a host with an older copy. | A host said nothing of files that its ranks had not read. | Such a copy must equal that of a host which has read it. |
| Shards are meant to differ, and a moved rank reads its new host's. | Nothing tied a rank to its host. | Hosts whose inputs differ exit with 75 in place of a take-over. |
| A host returns that has missed an accepted change. | Any use of the option let hosts differ for good. | Only a launch that accepts no change of its own files does. |

It also found that old outputs which only a wrapper names refused a new job, since they might have been read before they were watched. Files that a wrapper script mentions are now watched
from the start (`a_file_that_a_wrapper_passes_on_must_agree_only_if_it_is_read`).

Later repairs cover [other old outputs](H-old-outputs-refused-a-new-job.md) and [ranks that move between shards](W-a-rank-moved-to-another-hosts-shard.md).

**Cost.** Hosts that build their own binary, or hold a shard under one name, need the option once. A report grows by up to 130 digests.

**Tests.** `hosts_must_agree_on_their_input` and `a_folder_that_has_lost_its_record_is_not_taken_on_trust`, in `crates/cli/tests/end_to_end/changed_input.rs`. The second replaces a test that asserted the bug. The later cases have
`a_copy_that_only_a_take_over_would_read_must_agree_too` and `accepting_a_change_does_not_let_hosts_differ_later` there, and a test in `crates/agent/src/sources/agreement.rs`.
`a_change_on_one_host_stops_them_all` has shards that differ, and now says so in its first launch.
