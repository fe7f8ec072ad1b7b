# `drain` let the host of standard input go

**Fixed.**

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** The first host was drained before the step that reads the deck. The others got to that step, waited, and exited with 75.

**Cause.** Only the reader of `--points` counted as needed.

**Fix.** The first host refuses if its standard input has bytes, or has been read. Nothing tells whether a restarted rank 0 would read it again. An idle pipe bars nothing, since `ssh` and `srun` leave one.

**Cost.** That host cannot be drained even if only a finished step reads the deck.

**Test.** `the_host_of_a_deck_on_standard_input_is_not_drained`.
