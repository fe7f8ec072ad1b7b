# When to leave out a slow host

**The problem.** Every round waits for the last host. In `30f970d`, one slow host of six left 2 to 17% of the answers, where a destroyed one left 75%. That is still so.
This entry compares rules on a model, in `experiments/slow-hosts`. None is in the product.

**The model.** 16 hosts run for an hour, in steps of a second. A host's busy time is its work times its *slowness*, which the leader sees with an error of 10%. A host that is left out
comes back after 300 s, and twice as long each further time. Hot keys give one host four times the work, change place every two minutes, and follow their ranks.
Noise comes in bursts that slow a host four times and last 4 s on average: on all hosts together once a minute, or on each by itself once in ten minutes.

| rule | leaves a host out when |
| --- | --- |
| by busy time | that is twice the median for 10 s in a row |
| by slowness | the same holds for its slowness |
| by cost | the time that it has cost, less the time that it has saved, adds up to a move out and one back, and to 10 s at least |

Each figure is the mean rate over five seeds, where 16 hosts with no noise at all give 1. In brackets are the moves that did not pay, of all moves in the five hours.

| case | a move takes | never | by busy time | by slowness | by cost |
| --- | --: | --: | --: | --: | --: |
| noise on all at once | 2 s | 0.86 | 0.86 (0/0) | 0.86 (0/0) | 0.86 (0/0) |
| noise on all at once | 20 s | 0.86 | 0.86 (0/0) | 0.86 (0/0) | 0.86 (0/0) |
| noise on each in turn | 2 s | 0.84 | 0.79 (52/53) | 0.79 (52/53) | 0.83 (12/13) |
| noise on each in turn | 20 s | 0.84 | 0.71 (53/53) | 0.71 (53/53) | 0.84 (0/0) |
| hot keys | 2 s | 0.25 | 0.20 (124/124) | 0.25 (0/0) | 0.25 (0/0) |
| hot keys | 20 s | 0.25 | 0.15 (124/124) | 0.25 (0/0) | 0.25 (0/0) |
| 10 times slower | 2 s | 0.12 | 0.85 (0/20) | 0.85 (0/20) | 0.85 (0/20) |
| 10 times slower | 20 s | 0.12 | 0.82 (0/20) | 0.82 (0/20) | 0.78 (0/20) |
| 1.7 times slower | 2 s | 0.60 | 0.60 (0/0) | 0.60 (0/0) | 0.84 (0/20) |
| 1.7 times slower | 20 s | 0.60 | 0.60 (0/0) | 0.60 (0/0) | 0.77 (0/20) |
| 10 times, 8 s in 10 | 2 s | 0.28 | 0.28 (0/0) | 0.28 (0/0) | 0.85 (0/20) |
| 10 times, 8 s in 10 | 20 s | 0.28 | 0.28 (0/0) | 0.28 (0/0) | 0.78 (0/20) |
| 10 times, for 20 s | 2 s | 0.91 | 0.91 (5/5) | 0.91 (5/5) | 0.91 (5/5) |
| 10 times, for 20 s | 20 s | 0.91 | 0.90 (5/5) | 0.90 (5/5) | 0.91 (0/0) |

**What it shows.**

- Busy time is the wrong measure. It takes the owner of a hot key for slow, and all 124 of those moves lose.
- The simple rule loses even with the right measure. It never sees a host that is 1.7 times slower, or one that recovers for 2 s in 10, as under a CPU quota or a busy neighbour.
  And long bursts of noise move a host ten times an hour.
- The rule by cost is the one to build. It is no longer than the others, and is worse only where a move is dear and the host is plainly sick: 0.78 against 0.82.
- No rule reaches "no move that fails to pay". With cheap moves, the rule by cost still made 12 needless ones in five hours, which cost about 1%. After ten seconds, a burst that is about to end looks
  just like a lasting fault. So a quick move and no needless move cannot both be promised. A limit on what needless moves cost can be.

**What the model takes for granted.** It is handed each host's slowness. For a CPU, that could come from the time that ranks wait for a core. For a link, lost packets or a disk, no such measure has been tried,
and a slow link makes both of its ends wait. The constants were chosen once and not tuned.
