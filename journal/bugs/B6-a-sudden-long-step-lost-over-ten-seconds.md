# A sudden long step lost over ten seconds

**Found by** a model that wrote none of the code, testing the history of served jobs.

**How it showed.** A solver's steps took 0.1 s for 7 s, and then 9 s each. A kill after 15 s lost all 15, with no waiver.

**Cause.** The next cut was due 9 s after the last, less a margin for the steps that had been seen. A step cannot be cut, so what was at risk when it
began came on top of it.

**Fix.** A cut at any safe point is now ordered from 1 s after the last on, as soon as it costs a hundredth of the time since. A small state so enters
every step with about 1 s at risk.

**What it costs.** Up to a hundredth of the run, and a `committed round` line each second while the state is small.

**Test.** `steps_that_suddenly_take_nine_seconds_lose_about_ten`, in `crates/protocol/src/pace_tests.rs`. Two tests there counted the cuts of a small
state, and [still do](N5-three-tests-had-become-looser.md).

**What is left.** A state whose cut costs over 10 ms has up to 9 s at risk when a step begins. No pace can remove that. Two solvers that have taken the same
short steps look alike until one of them takes a step of 10 s, so only a commit at every safe point is safe, and that costs the other one far more than a tenth.
Spending the whole tenth was built, by setting `RUN_PER_TRIFLING_STALL` to 10 and dropping that rule's regard for the latency. In the model of `pace_tests.rs`, with steps that go from 0.1 s to 9 s:

| a cut costs | most at risk | with the whole tenth | cost to a job with even steps | with the whole tenth |
| --: | --: | --: | --: | --: |
| 0.1 s | 17.7 s | 10.0 s | 1.2% | 10.0% |
| 0.2 s | 17.5 s | 11.0 s | 2.4% | 10.6% |
| 0.5 s | 16.9 s | 14.0 s | 7.0% | 11.0% |

So it keeps the bound only where a cut costs 0.1 s at most, and every job would pay its whole tenth for that, with nothing left for a slow cut. It was dropped.
The manual states the bound that holds, and `steps_that_suddenly_grow_keep_the_exact_bound_and_bring_a_warning_as_they_pass_ten_seconds` tests it.
