# Hosts that join

**The problem.** A job's hosts were fixed at its launch. A replacement had to bear the lost host's name, and more memory took a relaunch.
A job that serves for a day should outlive all of its first hosts.

## The design, as written before any code

**Votes belong to folders, and names only say whom to call.** The ledgers already cover two changes of voters:

- An empty folder in a place has no vote. An attempt of a quorum of sound folders fills it, moves the fence, and only then enrols it. The old folder has missed that fence.
  That quorum has no folder of the changed place, so it is a majority of the old list and of the new one.
- On a longer list, records keep the old length until the first commit. Until then an attempt needs a majority of both lists.

So no rule of voting changes, and **no promise rests on hosts agreeing about the list**. Two groups with two lists are two launches, which the ledgers keep apart.
The list can then be a value that is flooded, where the latest wins, and a lost or forked list costs only time.

| step | what happens |
| --- | --- |
| apply | The joiner calls any host, proves the secret and the job's settings, and gives its name. That host's report takes it to the leader. |
| place | The leader edits the list, for one host at a time: a lost host's place gets the new name, or the name is appended as a *candidate*. |
| catch up | The joiner is an onlooker, like a host that has returned. It fills its stock, as do members that the next layout gives other ranks. |
| trial | The next attempt counts the candidates, if the members are a majority of both lists. If it fails early, the list is as long as before. |
| admit | Once every member has fetched, checked its files and enrolled, the candidates are listed. Each member stores the list before it stores a commit. |
| commit | The job commits at once, even if it is idle, so that the new hosts' votes count. |

Invariants:

1. Directives and reports name their edition of the list, and are heeded only under the same. So an agent that has lost its place is heard by nobody who knows that, and is told.
2. An attempt has one length from its muster to its end.
3. The list never gets shorter. A longer one always wins, so a stale leader cannot unlist a folder that has voted.
4. Unasked, a place is given away only if the rest are a quorum and lack no rank. "Every host is here" relaxes the rules of votes, and unreachable is not gone.
5. A joiner's own faults before its first run end the joiner, and not the job.

## Choices

None of the losers was built.

| question | chosen | and not |
| --- | --- | --- |
| Where is the list kept? | In a file beside the ledger, and flooded. | In the ledger, with a commit for each change. A list of 1,000 names does not fit in its 2 KB, and an idle or outgrown job makes no commits. |
| How do agents take up a longer list? | They swap their configuration between attempts, or in one if only names change. | By starting afresh with it, as a relaunch does. That drops the stocks and the trust in the last commit, so growth would take two restarts, and a full survey. |
| When does a list get longer? | Once the joiner has enrolled. | At its application. A joiner that then died would leave three hosts with a list of four, and one host with a list of two. |
| How many hosts change at once? | Places are given one at a time, and one attempt may take in several. | One an attempt. The quorum has none of the changed folders, so it is a majority of both lists however many there are. Doubling 128 hosts would take 128 moves, and an outgrown job could finish none of the first 127. |
| How do two agents know that they are of one launch? | Their lists share a digest, present or former. | A digest of the first list in the handshake. A host that is given the present list by hand would be refused. |
| What if a candidate dies? | Those behind it move up, and start afresh with their new numbers. | Leaving a gap. Each vacant place would count against every majority. |

## What the simulation found

Hosts there have numbers of their own, apart from their places, so that a replaced one can run beside its heir.

| it showed as | cause | rule |
| --- | --- | --- |
| A replacement became a fifth host, beside a dead one. | The dead host's last report arrived after the application. | Each host must be heard a whole beat later. |
| `the last commit cannot be recovered`, with two joiners and both copies of a rank only away | The first rule was "a quorum, and no rank is known to be lacking". A place was given before the survey could know. | The last attempt must have found every rank without that host. |
| `only half of the job's folders have a vote` | A host was replaced, and another lost its disk before the heir had caught up. The replaced one had a vote, and was turned away. | `--in-place-of` may displace a joiner that has yet to run, while the job waits. |
| Two halves kept dropping each other's candidates. | Half of the hosts count as a quorum for speaking. | Only a majority drops one. |
| A restart that took nobody in | The running attempt passed over a candidate that was cut off, and the gathering stopped at it, since a list has no gaps. | One function says which candidates can count. |

That last one showed in 2 of 27,000 schedules, as two reported commits on different lines. That was a false alarm. A machine that is the whole list can report a commit and begin the next attempt in one step,
and the simulation credited the commit to the new attempt. Both seeds pass with only that mended.

One more was found on paper. Until the first commit on a longer list, a folder that enrols gets no vote on the shorter one, even as a replacement.
So an idle job that had grown from three hosts to five could not outlast two of the three. It now owes a commit, which rank 0 makes on an empty request, as it does to mend an only copy.

Four planted bugs are caught: counting a fenced folder, giving any silent host's place away, heeding another edition, and skipping that commit.
With the first, the three replaced hosts of a job resume by themselves behind its reported commits.

**A wrong guess.** The hard part was expected to be the votes, and no line of the census or of the rules of recovery changed. The faults above all lay in when a place is given away.

## Figures

[The manual](what-each-fault-cost.md#hosts-that-join) has the gaps. Before, there was no figure: a new name was refused, and more hosts took a relaunch.
A joiner at 100 Mbit/s takes 12 to 15 s for 95 MiB, where the link alone needs 8, and replies go on meanwhile. The gap for a lost host is the usual wait for a silent one, with a restart.
All of that is from one machine with a load of over 100. Nothing was run on separate machines, or above `ising-10m`.

## What is left

- A build that lacks the disk for second copies cannot make the commit that it owes. It needs a majority of its earlier hosts until it has finished.
- A further worker changes every rank's home, so most of the state moves, though behind the job.
- A list never gets shorter while the job runs. A drained host's place stays until another takes it.
- A joiner cannot name its rack.
- A place can be given away just after a second host has died unseen, and the old host then needs `--in-place-of` to bring its vote back. If an empty host stands in for the second one first, the job stops as if two disks were lost.
  No timing can close that gap. At `3a3ec8d7`, `HASHFERRY_SEEDS=10419..10420 cargo test -p hashferry-protocol random_schedules_with_joins` showed it, since its user never gives that option.
