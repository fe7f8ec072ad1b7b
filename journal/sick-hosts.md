# One account for a sick host

## The problem

At `6feeafd2` a dead host cost a job 5 s, and a sick one could cost minutes. There were three rules, and each had its own blind spot.

| rule | it saw | it missed |
| --- | --- | --- |
| patience | one unbroken silence of a whole host | silences that end in time. They even lengthened the patience |
| `--timeout` | one unbroken silence of a link, and then waited a second timeout to gather | a link that heals for a moment |
| [slowness](slow-hosts.md) | strain that a host reports while ranks run | every other phase, a host that is silent or suspended, and slow cores |

A model that ran 1,280 faults on the main job found four such stalls. [The bugs' file](bugs/a-sick-host-cost-minutes.md) has them.

## The rule

The leader keeps one account for each host, of the time that the job has lost to it. It outlives attempts, and is charged in every phase.
A host is left out once it has cost 15 s and the price of a move. If it has cost that time by being out of reach, 5 s are enough.

There are two kinds of evidence. Strain gives a share of the job's time, as before. A *holdup* takes all of it: the host is silent, a link to it is, one of its ranks is suspended, or its disk leaves a call unanswered.
`holdups.rs` finds them, `standstills.rs` adds them up, and `slowness.rs` has the account.

One unbroken silence is still judged by the patience, since that is what a dead host costs. The timeout remains for a host that the job cannot do without.

## What keeps it from a healthy host

| guard | without it |
| --- | --- |
| Only what exceeds three times the other members' mean is charged. | On a busy cluster every host would be left out in turn. |
| A host that says that it was paused is held to the 15 s. | Two hiccups of 2.5 s would cost it five minutes. |
| Each good second makes up for half a second, from 4 s after the last holdup. | Rare hiccups would add up. With no delay, a host that runs half of the time would stay for a minute. |
| A disk gets a second for each 30 MB that it has yet to sync. | An heir that syncs gigabytes would be left out, and then the next. |
| A leader that was paused, or hears no majority, charges nobody for that time. | It would blame all others for its own fault. |
| Nobody is charged toward a move unless the job could do without all that hold it up. | An outage would use up restarts. |
| At most 7 s of one suspension of a rank count. | A rank under a debugger would cost its host a probation. |

## The leader's own sickness

A leader cannot tell its own pause from one of all hosts, or its own cut from an outage. The others can: they miss it while they hear each other. So each reports that silence, and the leader charges itself the median.
It acts as the reports arrive and not at its next beat, since it may be awake for only 0.2 s. If it falls silent between its verdict and its resignation, the others give it up after 1.2 s.

## Options

| option | verdict |
| --- | --- |
| One limit for all causes | On paper. At 15 s a flapping host breaks the 10 s gap. At 5 s a busy machine loses hosts. |
| Count cuts as failures, and leave a host out after three | On paper. It needs three restarts, and misses a host that never ends an attempt. |
| Probation after any cut | On paper. A host whose cable was pulled once would stay out for 5 minutes, not 30 s. It now gets one if it was out of reach in several spells, or for a second time. |
| Compare with the median host, all or nothing | Built. With the mean in its place it was no better: 6 of 1,000 busy schedules left a host out, either way. Charging only the excess, and not counting the leader's blind time, left 1. That one had another cause, below. |
| Tell slow cores by the time for a pair of terms | On paper. A solver of one's own has no pairs, and a rank with serial work would look slow on every host. The agent times a fixed sum of 15 µs at each beat instead. |
| Time short pauses by how late the agent's timer is | On paper. A pause of 90 ms in 100 makes a timer of 87 ms late by an eighth. The timer now keeps to a grid, and counts the ticks that fall into a pause. It read 98% for 95%. |

## Wrong guesses

The simulation found the first four and the last.

- **A host that is out is harmless.** A flapping one taught the job to wait 14 s for the next dead host, and was taken in again at any restart. Hosts outside the attempt are now watched too.
  One host's silences lengthen the patience to 7 s at most, and not at all once it has proved sick.
- **Ties between a link's ends can go to the one with the worse record.** After a pause, a host's links look silent for a beat. The blame then went to a sound partner, and stuck to it. The end that has just come back is now first.
  That was the last of the 1,000 schedules.
- **A silence may be charged from its start.** After an outage, the hosts whose links healed last were overdrawn at once.
- **The leader's probation reaches its own report.** It did so only during the commit before a move. With no commit to wait for, the leader resigned and took the lead again, for ever.
- **One cut is one spell.** On real sockets, TCP stretched a cut of 2.5 s to 5.2 s, and a link's clock starts anew at the healing. That passed for flapping, and the verdict came when commits were flowing again.
  A link's silence that follows another at once is now no second spell, and no verdict is given if the job has moved since the last look.
- **An agent sees its disk hang.** In a build only the ranks write. With the disk frozen, the job named a rank after 30 s and waited on. A rank's call on the state folder now counts. One on a solver's own file does not, since it would hang on the next host too.
- **Only members can carry the job.** An independent test lost a member while a healed host waited to be taken in, and the job waited the whole timeout. Hosts outside the attempt that have a vote now count.
- **The host that ended the last attempt is the end of a cut to leave out.** If a rank died on the sound end of a flapping link, the sick end stayed, and was then needed. An end that has been given up before now goes first.

## Gaps

Five hosts in network namespaces served a small circuit at the default timeout, with answers 0.3 s apart. They shared four cores with several such jobs, on a machine with a load of over 100.
Both builds had debug checks. Each case ran once, the old build for 70 s. "Out" is when the others took over.

| fault | longest gap before, s | out | longest gap after, s | out |
| --- | --: | --: | --: | --: |
| host dead | 4.2 | 4.0 | 4.9 | 3.8 |
| host hears nothing | 4.3 | 4.1 | 5.6 | 4.7 |
| one link broken, three pairs | 60 to 61 | 60 | 6.1 to 6.9 | 5.6 to 6.1 |
| host off for 3 s of 4 | 36 | never | 8.6 | 7.6 |
| for 2 s of 2.5 | 35 | never | 9.9 | 6.1 |
| for 1.5 s of 3 | 26 | never | 5.3 | 8.0 |
| for 0.8 s of 1 | 38 | 56 | 9.4 | 6.0 |
| for 6 s of 8 | 4.2 | 3.9 | 7.3 | 3.9 |
| link off for 3 s of 4 | 36 | never | 10.0 | 7.5 |
| for 2 s of 4 | 3.9 | never | 8.7 | 7.0 |
| host suspended for 3.5 s of 3.7 | 3.8 | never | 11.4 | 18 |
| for 2 s of 2.5 | 2.3 | never | 5.0 | 17 |
| for 1.1 s of 1.2 | 2.4 | never | 8.4 | 21 |
| for 0.5 s of 0.55 | 1.7 | never | 5.6 | 23 |
| for 90 ms of 100 | 1.8 | never | 4.6 | 24 |
| only its ranks, for 3.5 s of 3.7 | 3.6 | never | 11.0 | 22 |
| the leader, for 3.5 s of 3.7 | 7.3 | never | 3.8 | 18 |
| the leader, for 1.1 s of 1.2 | 1.2 | never | 2.5 | 28 |
| disk frozen | 21 | 21 | 19 | 19 |
| and a rank or another host dies, three cases | over 70 | never | 16 to 18 | 16 to 17 |
| disk frozen in a build | not run | never in 45 s | not run | 17 |

The new build's gaps are several seconds too long in places, since the fault tests shared its cores: run again without them, "2 s of 2.5" gave 3.2 s, and "link off for 3 s of 4" 6.1. A stuttering host's gaps were short before too, but left a tenth of the answers.
The last row's "before" is the new rule without a rank's own calls. [The manual](what-each-fault-cost.md#sick-hosts) has a later table with three runs of each, in which the old build's gaps were 4.7 s for a dead host, 61 for a broken link,
57 for a flapping host, 37 for a flapping link, 23 for a hung disk, and over 70 for that with a killed rank.

## Healthy hosts

In the simulation, every host of 3 to 8 was paused at random for up to 3 s, a twentieth to a third of the time. No host was left out in 1,000 runs of five minutes. The old build left none out in 600.

`benchmarks/unwell` has a case `busy`: each of four hosts shares its core with busy programs, and is suspended for 2 s about twice a minute. Three jobs of each build ran at once on the same four cores, for four minutes, at a tenth of their calm rate.
Neither build left a host out. The new one warned twice of a host that had been suspended several times in a row, and the old one never.

## What it costs, and what remains

- A single silence of 7 to 16 s, on a host that has had a shorter one lately, now ends the attempt. It used to be waited out.
- A link that is silent for 5 s costs a restart. It used to get the timeout. No congested cluster was tried.
- A flapping link is mostly left out twice, since the first time may be one cut. Its host returns after a timeout, and costs 6 s more.
- A fetch that is slow but moves is not charged, since its source may be the slow end.
- The sum times the core that the agent happens to run on, and its best time counts. So one slow core among many is missed. Slow cores ran only in the simulation, since this machine cannot lower a clock.
- The host that reads the points still passes each of them on, at its own pace.
- Nothing ran on separate machines, or with `ising-91m`.
