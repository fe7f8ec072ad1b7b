# A leader that got no large packets started another attempt

**Found by** a model that wrote none of the code, following up a test that failed now and then.

**How it showed.** The leader of four hosts got no packet of over 1,200 bytes. In 6 of 72 tries, and 3 of 64 later, it began a second attempt with itself in it. That cost a restart and a timeout before the others took over.

**Cause.** Two agents that dial at once have two links, and each may send on another. Only the link on which an agent sends is padded. Two things went on the other one:

1. The echo of a ping went back on the link that had brought it. So the deaf leader still heard such a follower, and did not call it anew.
2. After a timeout the leader closed the follower's silent link. The follower fell back on the other, and sent its report ahead of any padding.

With two such followers, the leader heard a majority just as it gathered the next attempt. The sockets' counters showed it: one link brought some 50 bytes in each 0.7 s of the fault, and then 1 to 9 KB at once.

**Fix.** Every message goes on the link that is padded, and a link that takes another's place begins with padding. Padding that waits keeps its place in the queue.

**A wrong guess.** By reading, a second padding let a report go first on a new link. But a new link's first padding is written as the link is admitted, and in the traces no new link brought more than its handshake.

**Cost.** One packet when a link takes another's place.

**Tests.** `an_echo_takes_the_link_that_is_padded` and `a_link_that_takes_the_place_of_another_begins_with_padding`, in `crates/agent/src/net/mesh.rs`, force the crossed links. Both fail without the fix.
The fault itself then gave one restart in each of 208 tries.
