# A killed host lost the lines of committed steps

**Found by** a model that wrote none of the code, trying the losses that the manual admitted.

**How it showed.** With a slow reader, one kill lost the lines of 98 committed steps. The resumed job skipped those steps, and ended with 0.

**Cause.** A commit did not wait for the lines that its steps had printed. They lay in pipes and queues of the host, and went with it.

**Fix.** A machine votes for a cut only once its launcher has printed every whole line that its ranks had written by then. So a line is either printed, or its step is repeated. Keeping the lines in the folder would have failed with the disk.

**Cost.** A reader that stops now holds up commits, and not only the ranks that print. A stop behind such a reader makes no last commit. Each vote of a solver's takes one look at its ranks' pipes, and a round trip to the launcher if there are new lines. Bundled jobs print nothing, and skip both.

**Tests.** `a_host_that_is_killed_behind_a_slow_reader_loses_no_line`. Five tests of slow readers waited for a commit behind a full pipe, and now wait for the lines to be written.
