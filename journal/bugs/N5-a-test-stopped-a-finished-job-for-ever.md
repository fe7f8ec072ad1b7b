# A test stopped a finished job for ever

**Found by** a run of all tests, in which `every_pass_resumes_with_the_same_bits` gave up after ten minutes.

**How it showed.** The test signals each launch within one evaluation's time of its first line, which is a millisecond on an idle machine. Each launch gets a round
further, as it should. But once the last round is committed, a launch must still start its ranks and print the result, and the signal nearly always comes first.
So the test ended only when its own thread was late. A script that does the same stopped the finished job 120 times in a row.

**Cause.** The race is the test's, and `94b79f1` has it too: there the test took 4 to 16 s. With `825172f` it took 20 s or more, and with this code six runs of six
passed 40 s. A launch on a finished folder takes [up to 30 ms longer](../cost-of-the-fixes.md#on-an-idle-machine) than it did, which may be why. That was not traced.

**Wrong guess.** That load had spoilt the test's measure of an evaluation. It fails when the machine is idle.

**Fix.** From the eighth stop at the last round, the signal comes twice as late each time. So it sweeps the time in which the job prints, and the job gets there.
The test's job, first delays, stretches and comparison are unchanged.

**What failed.** A first fix sent no signal after that eighth stop. A model that had not written it saw that this lost a check: a signal that comes while the result is printed.

**Cost.** None to the product.
