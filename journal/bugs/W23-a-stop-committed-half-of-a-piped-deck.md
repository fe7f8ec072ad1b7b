# A stop committed half of a piped deck

**Fixed.**

**Found by** a model that wrote none of the code, testing the operator's tools, and by another that followed its leads.

**How it showed.** SIGTERM went to all of `producer | hashferry run`. Rank 0 took the producer's death for the deck's end, and the stop committed that. The advised `--accept-changes` then answered for half the deck.
A rank that read a child through `popen` did the same with no refusal at all.

**Cause.** A rank outlives the signal so that it can commit, and what feeds it does not. A dead producer looks like the end of its pipe.

**Fix.** Rank 0 is not given the end of a pipe that closed after a stop, or up to 250 ms before one. That is a race if a signal takes longer to go round, so no option accepts a pipe that goes on where the committed one ended.
A rank that gets SIGTERM while it has children ends, as it would with no handler, and the job keeps its last commit.

Asking whether a child has died of the signal would spare more commits, but the solver may reap it first.

**Cost.** A deck whose pipe closes after the launch reaches its end up to 250 ms later. If SIGTERM goes to every process, a job whose ranks have children loses the work since its last commit. SIGUSR1, which the batch script uses, ends no child and still commits.

**Tests.** `test_a_rank_that_is_signalled_with_its_child_commits_nothing_of_that_childs_output` and the one after it.
