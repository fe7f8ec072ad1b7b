# Watching a job

## The problem

A job that serves for a day could be seen only in its log, or through `status --hosts`, which had no figures of single hosts. Its `disk_bytes` was the folder's size at the last survey, so a new job showed 0.
The aim was metrics for the whole job, with no memory taken while they are off, and under 1% of the time while they are on.

## Who gathers the figures

| option | verdict |
| --- | --- |
| Each host serves only its own. | It is the usual way with Prometheus, but `status` could not show the same, and a lost host would only be a failed scrape. |
| The asker calls every host. | A handshake with each of a thousand hosts for each scrape, and a wait for each that hangs. |
| Every report always has them. | Each agent would list its folder and read its cgroup for nobody, and the leader would keep that for each machine. |
| **Reports have them for five minutes after a question.** | Kept. An unwatched job pays one pointer a report, and a share for each rank. The first answer waits for a beat. |

The metrics are served by a client of `status`, on a thread of the launcher. So both show the same by construction, and no caller of HTTP can hold up an agent's loop.
A job on one machine then needs a port, which it opens on loopback with its random secret.

The share that is done is the launcher's, not the agent's. The leader asks its own for it while the job is watched, so every launcher now follows the job's course, even where another prints it.

## The slowest rank

The leader's gauge judges machines by their cores, so it cannot see a rank that has ten times the work, or sleeps. Timing each rank's rounds would add to every round.
But the agent already reads each rank's board at every beat. A rank that holds the others up is nearly always at work then, and they nearly never. So the figure is the share of the last dozen looks at which a rank was not waiting.

Such a share has a standard deviation of up to 0.1. So among thousands of even ranks the busiest seems about 0.3 above the median, and a rank is named only at 0.75 and three times the median.
That misses a slow rank in a job that mostly waits for the network, which is then not what holds it up.

## What it costs

32 hosts on four shared cores, serving `ising-1m` with no requests, and scraped once a second at a host that does not lead. These are three runs each in turn, of a release build.

| | off | on |
| --- | --- | --- |
| the leader's CPU, ms a second | 9.0, 7.0, 7.0 | 7.5, 7.4, 8.3 |
| the scraped host's | 5.0, 5.0, 4.0 | 6.6, 6.5, 6.4 |
| any other's | 4.7, 3.7, 4.6 | 4.1, 4.5, 4.8 |
| resident, KiB: the leader | 2,900 to 2,932 | 3,108 to 3,164 |
| the scraped host | 2,560 to 2,604 | 3,180 to 3,204 |
| any other | 2,576 to 2,584 | 2,608 to 2,656 |

So scrapes take a fifth of a percent of one core. A busy job's time was not compared, since the machine's noise was far over that. The first page took 0.2 to 0.7 s.
A suspended host showed as silent after 1.7 s, and a suspended leader after 4.3 s, twice. That includes the 1.5 s for which the asker waits for a leader.

## What went wrong

- A served job showed 89% done for as long as it was idle, since the launcher's estimate stays where the last evaluation left it. An idle job now shows none.
- I first meant to add up the answers' histogram over the hosts. That sum falls when a host is lost, and Prometheus would take the rest for new answers. So it has a label for the host.
- An account of many hosts is more than a new socket takes at once, so a thread sends it.
