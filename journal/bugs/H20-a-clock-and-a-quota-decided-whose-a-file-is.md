# A clock and a quota decided whose a file is

**Found by** a model that wrote none of the code, testing solvers.

**How it showed.** One rank wrote a file in each step, and ranks on other hosts read it. The job ended with 2 after a pause of 3 s, and on 32 hosts at its 511th file.

**Cause.** A reader waited 2 s for word of the write, and then took the file for an input. A host told of only 16,384 writes, divided by the number of hosts.

**Fix.** A reader asks, and waits until some host says that it wrote the file, or until all have answered a roll call. [The design's entry](../the-kernels-answers.md#asking-other-hosts) has the rule. A host also keeps all its writes, and no longer 65,536.

**Tests.** `test_word_of_a_write_may_take_any_time` and `test_a_host_that_has_written_many_files_still_tells_of_one_that_is_read` failed before. `a_roll_ends_only_once_all_hosts_have_answered_since_it_was_called` draws orders of delivery, and catches a roll of one turn.

**Cost.** A question is one entry of the list, and a roll two for each host. The agent decodes its logs twice on several hosts, and holds 40 bytes and a path for each name that its ranks write.

**A wrong guess.** The first version took its turn before it read the logs, and announced it after. A reading that had to call the roll itself then waited for its own turn, and six tests hung.
