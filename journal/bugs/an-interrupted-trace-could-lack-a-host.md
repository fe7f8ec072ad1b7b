# An interrupted trace could lack a host

**Found** by CI, once, in `a_job_that_is_stopped_leaves_the_trace_of_every_machine`. With 96 such jobs at once, 16 of about 1,000 that got SIGINT warned that the trace lacked a host. None that got SIGTERM did.

**Cause.** On SIGINT all agents end at the same moment, and the others call the trace's writer with their timelines. If such a call came in the same turn of its loop as the interrupt, the writer dropped it, with all else that arrives once it is ending.
My first guess was a lost event of the listener.

**Fix.** It keeps those calls. The same load then gave no warning in about 1,270 interrupts.

**Test.** That test is unchanged.
