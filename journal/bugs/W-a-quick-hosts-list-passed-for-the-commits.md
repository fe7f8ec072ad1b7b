# A quick host's list passed for the commit's

**Found by** a model, through a flaky test. It came with [the list of files](../a-job-is-a-list.md), and was in no release.

**How it showed.** Three hosts were launched, and one lacked a file that the command named. They should say that the file differs between them. Now and then
they said that the folder held commits of another input, though it held none. If the host without the file was the leader, the job could run to its end, with status 0.

**Wrong guesses.** The test had seen it only after a refused launch, so we suspected that launch of committing, or of storing a list. But empty folders show it too.

**Cause.** The leader keeps one list in each attempt. Hosts first offer their parts of the commit's list, and after the welcome they offer their own files.
At its welcome, a host took all that it had heard for the commit's list. A slow host could by then have heard a quick host's files, and so thought that it was resuming.
An argument that named no file at the first launch stays off the list. So if the quick host lacked the file, the slow ones never offered theirs, and nobody saw a difference.

**Fix.** An entry is the commit's only if it came in a directive from before the welcome. That is exact: the leader begins the welcome only when every host
has heard all of the commit's list, and no host offers its own files before then. No message or stored format changes.

**Weighed and dropped.** The leader could send the length of the commit's list, but the phase already says as much. It could also hold offers back until
all hosts have been welcomed, which would delay each start.

**Figures.** Each launch had three hosts on loopback, empty folders and the solver `storing`. Four ran at a time, in a debug build, on a shared machine with a load of 50 or more.

| host without the file | build | launches | rightly refused | refused for commits | ran to the end |
| --- | --- | --: | --: | --: | --: |
| the leader | before | 479 | 457 | 0 | 22 |
| the leader | after | 1,175 | 1,175 | 0 | 0 |
| another | before | 510 | 437 | 73 | 0 |
| another | after | 1,174 | 1,174 | 0 | 0 |

**Tests.** `a_slow_host_does_not_take_a_quick_hosts_entries_for_the_commits` in `crates/protocol/src/agreement.rs` forces that order.
`hosts_must_agree_on_their_input_whatever_is_accepted` in `crates/cli/tests/end_to_end/moved_inputs.rs` now takes the file from the leader too.
