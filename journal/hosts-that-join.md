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
