# A host that had been replaced answered for fewer steps

**Found by** a model that wrote none of the code, cutting hosts off under load.

**How it showed.** All ranks ran on one host, which was cut off from its two spares. Those took over, and confirmed two more steps. A new client then reached the old host, was told of one step, and got 0.8388 for 0.9103, with status 0.

**Cause.** Ranks name their steps or their latest build with no commit, so nothing showed that their attempt still stood.

**Fix.** A desk serves a client only once [all members have been heard](../../crates/protocol/src/serving/approval.rs) in its attempt, after the client has taken its seat.
A second model then showed that a client which was seated before the cut could still read stale steps. So each request for the notes now waits in the same way.

**Not chosen.** A commit before each such answer is no proof after a resize, where the job may rest on its old commit. Closing the desk after a silence only shortens the window.

**Cost.** A client's first request at each desk, and each for the notes, waits for two directives and a report from every host. Clients that come together share those.

**Tests.** `a_desk_that_may_have_been_replaced_serves_no_new_client_and_no_read`, which catches the planted `ServeUnheard`, and `a_host_that_has_been_replaced_unawares_tells_no_client_of_fewer_steps`.
