# The kernel's peak passes the budget

**Open.** `memory::shapes::deep_and_narrow` fails in some runs.

**How it shows.** A job of 1,023 terms and some 45,000 gates, at the budget that `plan` gives, reports a `peak_rss_bytes` of up to 7.2 MB under 5.7 at P = 5, and 5.4 under 4.7 at P = 21.
In every run that printed it, the exact peak was within the budget: 4.9 MB, and 3.9 to 4.2. So it looks like [the kernel's counting error](../a-true-peak.md), but that has grown.

| at P = 5, nine jobs at once on 32 cores | runs in which the kernel's peak passed the exact one | by KiB |
| --- | --: | --- |
| `5e6b65fe` | 0 of 6 | |
| `304b0129` | 4 of 6 | 80 to 1,316 |
| the same without [idle pages](../keeping-freed-pages.md) on so few ranks | 2 of 6 | 776, 1,320 |

At P = 21, `5e6b65fe` had an error too, of up to 0.5 MB.

| tried | verdict |
| --- | --- |
| Hold the test to the exact peak | Rejected by a model that had not proposed it. That is weaker, and `peak_rss_bytes` is the figure that users get. |
| Keep idle pages only on over 64 ranks | It still passed the budget in two of six further runs, so it was not kept. Without them the job unmaps no more often than `5e6b65fe` does. |

**Where it began.** These are the KiB by which the kernel's peak passed the exact one at P = 5, in eight runs of each, with ten jobs at once. The budget has about 750 to spare.

| commit | runs with an error | the largest |
| --- | --: | --: |
| `5e6b65fe` | 0 | |
| `759e9079`, before the new router | 2 | 120 |
| `1f64dc6b`, with it | 2 | 236 |
| `2e974b7e` | 2 | 440 |
| `dc42d6d9` | 7 | 1,744 |

So most of it came in the six commits before `dc42d6d9`. The likeliest is `283cdc60`, which brought idle pages and also changed when buffers are trimmed.

**Not tried.** Those six one by one, and a count of how often ranks change cores, which is what spreads that counter's error.
