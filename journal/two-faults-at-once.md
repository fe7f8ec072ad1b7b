# Two faults at once

**The problem.** We ran 40 seeded jobs of 5 to 8 launchers on one loopback, each host with a tmpfs of its own and `--timeout 3s`. Half served points and builds, and half grew steps.
Each got up to seven pairs of faults, mostly on two hosts that keep each other's copies: a full disk, dying ranks, a pause, a drain, a kill, or a lost folder.
Every line was that of an undisturbed run. But 25 of the jobs stopped with 75, nearly all with a sound majority and a whole commit.

The random simulations had not shown that. Their user launches again after any 75, so they prove only that nothing is lost.

## The only copy is on a host that is left out

Partners hold the same bytes, so their disks tend to fill together. Only members could be fetched from, and a member must sync a promise.

| option | verdict |
| --- | --- |
| Free some room, and take the host back | Another program may have filled the disk. A read-only mount cannot be helped at all. |
| Keep it as a member with no ranks | That serves for dying ranks, but every member writes every record. |
| Build again | It gives up a commit that is whole, and does nothing for a user's own solver. |
| It *lends* its copies, and stays outside | Chosen. One mechanism serves a bad disk, dying ranks and a drain. |

The members choose the commit as before. Only if their survey lacks ranks does the leader ask the lenders, which check every byte against that same commit. They promise nothing, so the rules of voting are untouched.
A lent rank is fetched by both of its keepers before the job resumes. A slow host is still taken back for one attempt, and one that damages bytes lends nothing.

If no lender has the ranks, the sick hosts count as away, and a bundled job builds again after `--timeout`. They used to block that for as long as they were heard.

The new random schedules found one bug in the first version, in 2 seeds of 600. A lender that missed its leader for a moment ended its loan, and the others waited for ever.

## A host that returns empty

It had no vote for a `--timeout`, which guards against hosts that come and go. Enrolling is safe at any time, so this is only a matter of cost. To take in every such host at once would move the state several times
while a rack boots. So it is prompt only if the members could not lose a third of the list, and once in ten timeouts for each host.

The old advice to start spares was wrong when under half of the folders are left, since that launch exits with 1. The message now names the empty folders, and in that case `--accept-loss`.

## Three shares on the lost host's partner

After one loss, the partner stood in for the lost host's second copies until the next commit. We had assumed that it then takes in no other host's. But a take-over that is short of room puts it in a ring,
just when a third share hurts most. Such a host no longer stands in, and sheds even a small surplus. Of eight hosts with 7 ranks each, it held 21 ranks, and now holds 16.

## Smaller causes

- A full disk ended any wait once all hosts were heard. But a host that wakes is heard a beat before its links count as healed, so its return was what ended the job.
- If the line for the points broke, the reader was to get its ranks back. With a full disk it could not, and the job ended. Now that costs a restart, and the reader is called again.

## Result

Of the same 40 jobs, 7 now stop. In each, a host was still on probation from an earlier pair of faults, which made three sick hosts of five or six.

Two jobs gave a wrong line, both with a gradient at P = 19, and the script had not kept it. That build had a bug in resuming just where two passes meet. On one host, and without any change described here,
it spoils this job at one round in seven. With its fix, that round resumes right, and the two seeds passed three times each.
