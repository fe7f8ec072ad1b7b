# Hosts that a shorter list left out passed for lost

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A stopped job of five hosts was launched by mistake on three that lacked both copies of a rank. It gave up its commit within 0.1 s, and built again. All five folders were whole.

**Cause.** The survey took a full list for proof of a loss. Only the rules for votes knew that unlisted folders are away, and not gone.

**Fix.** `Attempt::do_without` is now the one way from a commit that lacks ranks. While the job's last record counts folders that are not here, it neither builds again nor calls the commit lost. It exits with 1 and says to list them too.

**Cost.** To leave out two hosts that are truly gone, with both copies of a rank, a launch now needs `--accept-loss`. A served job then builds again with its steps and its clients' build.

**Tests.** `random_shorter_lists_never_make_a_job_build_again` in the simulation, which failed before, and `taking_unlisted_hosts_for_lost_is_caught`.
