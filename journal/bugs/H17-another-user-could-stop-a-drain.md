# Another user could stop a drain

**Found by** a model that wrote none of the code, testing the transport.

**How it showed.** Another user's 200 calls delayed a drain by 80 s. If that user took the socket's name between launches, `drain` said that a host with copies had no part in a job.

**Cause.** The agent took one caller a beat. The socket's abstract name was the same at every launch, and a failure to bind it was ignored.

**Fix.** The name has a random end. `drain` finds it in the kernel's list of sockets, and believes only the folder's owner. The agent empties the queue at each beat.

**The same kind elsewhere,** by reading. The sockets for ranks and for other agents accepted without a bound, so a flood could keep an agent from its beats. Both now take a bounded batch.

**What was not done.** A socket in the folder would be out of other users' reach altogether. But some network disks cannot hold one, and a full disk has no room for it.

**Cost.** `drain` reads `/proc`.

**Tests.** The two in `crates/agent/src/drain.rs`. They have only one user, since CI needs no root.

**A regression.** `drain` then denied that a host of a running job of `396046d6` had any part in it, since that socket's name has no random end. It now calls that name too.
`an_agent_of_396046d6_is_found_and_that_of_another_folder_is_not` shows it.
