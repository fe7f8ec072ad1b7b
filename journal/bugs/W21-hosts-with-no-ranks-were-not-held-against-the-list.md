# Hosts with no ranks were not held against the list

**Fixed.**

**Found by** a model that wrote none of the code, testing the operator's tools, and by another that followed its leads.

**How it showed.** A spare with an old deck was let in, and ended the job at the first lost host. If the only worker was lost before the first commit, the spare answered for its own deck. And if the first host was left out of a launch,
another deck on its standard input got the old answer.

**Cause.** A host listed its inputs when its first rank spoke, and only rank 0's host compared standard input.

**Fix.** A host with no ranks lists the launch's files before any rank starts. What the hosts had loaded before the first commit is kept from one attempt to the next, and binds whoever gets their ranks.
If the commit has read standard input, a launch waits for the first host until one attempt has compared it.

**Cost.** Spares need the files from the start. A launch whose commit has read standard input cannot begin without its first host, though it can go on without it.

**Tests.** `a_spare_is_compared_at_the_launch` and the two after it, in `moved_inputs.rs`.

**Still so.** Only a rank can tell where a host has its libraries and modules, so a spare's are compared when it gets ranks. A difference then ends the job with 2.
