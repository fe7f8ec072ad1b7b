# A module that one rank generates for several machines is refused

**Ended:** the user [now names](../a-job-is-a-list.md) what a job writes, with `--output`, so nothing guesses who wrote a file. What follows is how it stood before.

**Open.** [Waiting for the clock of files](B-a-module-generated-at-once-passed-for-the-users.md) removed one cause, but 8 jobs in 10 were still refused.

**Found by** a model that wrote none of the code, testing generated modules.

**How it shows.** Two machines share a folder. As it starts, rank 0's wrapper writes a module for both, with other bytes each time. The first launch passes, and a resume often exits with 2 and says that the module has changed.
Nothing is lost. If the wrapper always waits 0.2 s first, every launch passes.

**Cause.** Each machine takes a file for generated if it was written after its own ranks had started. Machines start theirs in turn, so the later one records the module as the user's.
A resume that also writes it early was always refused. Since [a user's module must keep its bytes](W-an-edited-module-passed-for-generated.md), so is one that writes it late.

**Weighed and dropped.** Undoing that rule brings back a wrong answer. Counting from the launch, or from a margin before the ranks start, would take a user's edit in that time for generated, and hosts would not be compared on it.
The launch can be long before, if a host is late.

**Left to try.** The leader could say how long ago it ordered the start, which changes the protocol. A pause between passing the order on and starting ranks would only narrow the race.

**What to do.** Let the wrapper wait a second before it writes the module, and resume once with `--accept-changes`.

**Test.** `test_a_module_that_one_rank_generates_at_once_for_all_machines_blocks_nothing` in `python/tests/test_changed_modules.py` is an expected failure. It is a race, so it may pass.
