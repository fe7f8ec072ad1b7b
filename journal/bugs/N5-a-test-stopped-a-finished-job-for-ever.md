# A test stopped a finished job for ever

**Found by** a run of all tests, in which `every_pass_resumes_with_the_same_bits` gave up after ten minutes.

**How it showed.** The test signals each launch within one evaluation's time of its first line, which is a millisecond on an idle machine. Each launch gets a round
further, as it should. But once the last round is committed, a launch must still start its ranks and print the result, and the signal nearly always comes first.
So the test ended only when its own thread was late. A script that does the same stopped the finished job 120 times in a row.

**Cause.** The race is the test's, and `94b79f1` has it too: there the test took 4 to 16 s. With `825172f` it took 20 s or more, and with this code six runs of six
passed 40 s. So a launch probably takes a little longer after its first line than it did. That was not traced.

**Wrong guess.** That load had spoilt the test's measure of an evaluation. It fails when the machine is idle.

**Fix.** After eight stops at the last round, one for each of its delays, the test lets the job print. Its job, delays, stretches and comparison are unchanged.

**Cost.** None.
