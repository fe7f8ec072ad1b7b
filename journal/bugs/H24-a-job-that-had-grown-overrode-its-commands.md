# A job that had grown overrode or refused what its commands said

**Found by** three models that wrote none of the code, testing the operator's tools and a real Slurm.

Each rule was right for a list that never changes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A resize waited for a host that had been drained, and a requeued job for a node outside its allocation. | The stored list replaced any list that it had come from. | A list stands as given while a resize is due, and if a scheduler has chosen it on shared storage. | `the_present_hosts_may_outnumber_the_processes_*`, `a_job_on_shared_storage_goes_on_with_the_nodes_*` |
| The present list was refused with 2. | Joins may bring more hosts than processes, and a launch could not. | It is allowed for a folder that has run so. | the first of those |
| The first host's traffic took the slow network. | A list of one dropped `--interface`. | A host that can be joined keeps it. | `so_do_those_of_a_first_host_that_began_alone` |
| A replacement without `--resize` ended the job once it led. | The leader went by its own command. | An agent that has run at the new size shows that the launch may resize. A joiner's bare `--accept-loss` and `--take-over` are dropped. | `a_replacement_that_leads_a_resize_need_not_have_asked_for_it` |

**Cost.** A launch with `--resize`, or with more hosts than processes, reads a few more ledgers. The requeue was tested with Slurm's variables, and not under Slurm.
