# `test-resume` gave a pipe to its first run alone

**Found by** a model that wrote none of the code, testing the operator's tools in 0.3.0.

**How it showed.** A sound solver read its deck from a pipe. `test-resume` said that it `goes on from something that it does not save`.

**The cause.** Every launch inherited the same pipe, and the first emptied it.

**The fix.** `test-resume` keeps a pipe as a launcher does, and gives it to each launch from its start. Reading it whole beforehand would hang on an idle pipe, and swallow the rest of a shell's script.

**Test.** `every_run_of_a_rehearsal_reads_a_pipe_from_its_start`.

**Cost.** A piped input is kept once more, in a temporary file.
