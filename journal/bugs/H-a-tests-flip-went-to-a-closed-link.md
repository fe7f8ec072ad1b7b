# A test's flipped bit went to a closed link

**Found by** CI, on a busy machine.

**How it showed.** `many_damaged_messages_end_the_attempt` waited in vain for news of its fifth flip. The job was idle and well. It passed 48 runs beside other work.

**Cause.** It was in the test's proxy. An agent closes a link that has brought damage, and the test then orders the next flip. On a busy machine, more chunks of that link can still be on their way. The proxy spent the flip there, where nobody read it.

**Fix.** A single flip goes only to a connection that has had none. With the proxy slowed by 40 ms a chunk on damaged connections, 11 of 12 runs hung without that, and none of 12 with it.
