# The first host of a job that began alone founded a second run

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A served job began on one host, and two joined. The first lost its disk and got its old command. It founded a new run within milliseconds, and a client got 0.1316 for -0.0699. After a power cut, the two runs then refused each other.

**Cause.** Only the lost folder knew that the list had grown, and a list of one is always all there.

**Fix.** A lone host that can be joined starts only from a folder that has a vote, or after `hashferry init`. Otherwise it waits, gives no place to a joiner, and takes the longer list from the first host that calls. [Why it takes a word](../words-that-work-once.md#a-lone-host).

**Cost.** One more command before the first launch of such a job, and after restoring its backup.

**What is left.** A first list of two or more hosts founds a second run if all of them lose their folders. So does a lone first host whose disk goes back to a snapshot from before the joins: it has the very bytes of a job that has never grown. See `known_issue_all_hosts_of_a_longer_first_list_*` and `known_issue_a_first_host_may_go_back_*`.

**Tests.** `random_first_hosts_that_have_lost_their_folders_start_no_second_run` in the simulation, which `founding_a_job_unasked_is_caught` shows to fail under the old rule. On real processes, `the_first_host_of_a_job_that_began_alone_waits_*`.
