# Can one rule replace the pacer, the waiver and the exposure?

**The problem.** Three parts keep the bound on lost work: the leader's pacer times the cuts, each rank's exposure stops it at
9.5 s, and the waiver lifts that when it costs over a tenth of the run. They were grown around a solver that rewrote
gigabytes at every commit. The staged engine writes its build once and then cuts almost nothing, so perhaps they could go.

## Options

| rule | in full | would remove |
| --- | --- | --- |
| stop | Cut after 9 s of running, and wait for the commit. | all three, but for a clock |
| halves | Cut after every 4.5 s of running, once the last cut is committed. | all three, and the ranks' clocks |
| limit | Ranks may run 9.5 s past a commit, or twice what the last commit took, or ten times what it held them up. Cut one latency before that. | the waiver, and half of the pacer |
| wary limit | The same, going by the quicker of the last two commits. | the same |

[A model](../experiments/commit-rules/README.md) ran one rank under each, and under the real three, for 600 s of work unless
the row says otherwise. Every rule takes a cheap safe point in the second half of its interval. A cell gives the time lost, and the
most work that was ever at risk. These are figures of the model, not of real jobs.

| cuts | the three | stop | halves | limit | wary limit |
| --- | --- | --- | --- | --- | --- |
| tiny, 20 ms | 0%, 9.0 s | 0%, 9.0 s | 0%, 4.5 s | 0%, 9.0 s | 0%, 9.0 s |
| a rewritten state: 0.3 s held, 3 s to commit | 5%, 9.5 s | **33%**, 9.0 s | 7%, 7.2 s | 5%, 9.5 s | 5%, 9.5 s |
| the same, with a cheap safe point every 5 s | 0%, 5.0 s | 0%, 5.0 s | 6%, 7.2 s | 0%, 5.0 s | 0%, 5.0 s |
| the same state, in a job of 8 s | 0%, 8.0 s | 0%, 8.0 s | 4%, 7.2 s | 0%, 8.0 s | 0%, 8.0 s |
| a slow disk: 7 s to commit | 5%, 13.4 s | **77%**, 9.0 s | **55%**, 9.0 s | 5%, 13.4 s | 5%, 13.4 s |
| 30 s to commit | 2%, 59 s | **330%**, 9.0 s | **561%**, 9.0 s | 6%, 59 s | 9%, 59 s |
| the same, in a job of 60 s | 8%, 52 s | **300%**, 9.0 s | **510%**, 9.0 s | **48%**, 52 s | **85%**, 51 s |
| commits of 1 s, and one of 30 s | 6%, 9.5 s | **11%**, 9.0 s | 6%, 9.0 s | 6%, **30 s** | 6%, 9.5 s |

## Verdict: they stay

With tiny cuts every rule is free, so for the staged engine alone *stop* would do. But the rule also serves a lab's own solver
that rewrites its state, and there each simpler one breaks a half of the promise: the bound, or the tenth.

The guess had been that *limit* would win, since in a steady state it matches the three to the digit. It fails on surprises. It
learns what a commit costs only when that is over, so it sits out the whole of the first slow one, and after one slow commit it
gives up the bound for no gain. Being wary mends the second and doubles the first. What mends the first is to stop waiting once
the waits add up to a tenth, and that is the waiver, which has 34 lines.

Nor can the ranks' own count go. *Halves* keeps the bound only while the leader orders its cuts on time, and starved agents are
why [the count was made](bounding-the-loss.md).
