# The kernel's peak passed the budget

**How it showed.** `memory::shapes::deep_and_narrow` failed in some runs. A job of 1,023 terms and some 45,000 gates, at the budget that `plan` gives, reported a `peak_rss_bytes` of up to 7.2 MB under 5.7 at P = 5.
The exact peak was 4.9 MB in every run. So it was [the kernel's counting error](../a-true-peak.md), which had grown since the release.

## The cause

Each core reports a process's pages to the kernel's counter in batches of 64. Pages that a rank frees on a core, just before it sleeps and wakes on another, stay in that counter.
The pruning of a small rank frees its scratch in every stage, 400 KB here, and takes it again for the next. This job has over a thousand stages, so on a crowded host it left such a remainder on most of the 32 cores.

The release frees as much: it had as many page faults, 215,000, and as many changes of core. **Why its remainders cancel is not known.** It waits at more places, some of them just after it has taken pages, which would leave remainders of the other sign.
Most of the error came in the six commits before `dc42d6d9`, which moved both the frees and the waits.

## Options

KiB by which the kernel's peak passed the exact one at P = 5, with eight jobs at once on 32 busy cores. The budget has about 750 to spare.

| | error | verdict |
| --- | --- | --- |
| `6feeafd2` | 0 to 100 | |
| before the fix | 600 to 1,480 | |
| hold the test to the exact peak | | Rejected by a model that had not proposed it. That is weaker, and `peak_rss_bytes` is the figure that users get. |
| no [idle pages](../keeping-freed-pages.md) | 0 to 1,550 | They were my first guess, and are not the cause. |
| let idle pages pass the peak by 1 MB | 480 to 1,920 | The budget's own ceiling frees them all the same. |
| free all idle pages at once, the longest first | 0 to 660 | Large frees report at once. That is luck of the order, and no rule. |
| keep the scratch on up to 64 ranks, as the build does | 0 in 16 runs | It raised the peak of a job of 250,000 terms from 5.5 to 6.9 MB, and a test caught that. |
| **keep it in a deep and narrow build** | **0 in 16 runs** | Its classes are small, and its peak comes in the evaluation. That rose from 4,780 to 4,840 KiB. |

Without those frees the job makes 9,700 calls that return pages, for 42,000.

Other small ranks still free their scratch, in a few dozen stages. Their `peak_rss_bytes` can still be too high on many cores, as in the release, and `exact_peak_rss_bytes` is then the true figure.

## The test

`memory::shapes::deep_and_narrow`, unchanged.
