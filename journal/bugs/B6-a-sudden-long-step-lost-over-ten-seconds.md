# A sudden long step lost over ten seconds

**Found by** a model that wrote none of the code, testing the history of served jobs.

**How it showed.** A solver's steps took 0.1 s for 7 s, and then 9 s each. A kill after 15 s lost all 15, with no waiver.

**Cause.** The next cut was due 9 s after the last, less a margin for the steps that had been seen. A step cannot be cut, so what was at risk when it
began came on top of it.

**Fix.** A cut at any safe point is now ordered from 1 s after the last on, as soon as it costs a hundredth of the time since. A small state so enters
every step with about 1 s at risk.

**What it costs.** Up to a hundredth of the run, and a `committed round` line each second while the state is small.

**Test.** `steps_that_suddenly_take_nine_seconds_lose_about_ten`, in `crates/agent/src/protocol/pace_tests.rs`. Two tests there counted the cuts of a small
state. One now counts those of its large state, against the same limit, and the other has a state that is too large for the new rule.

**What is left.** A state whose cut costs over 10 ms has up to 9 s at risk when a step begins. No pace can remove that. Two solvers that have taken the same
short steps look alike until one of them takes a step of 10 s, so only a commit at every safe point is safe, and that costs the other one far more than a tenth.
Spending the whole tenth would narrow the gap for states of up to a few hundred MB a core, and would slow every such job by that much. It was not done.
`known_issue_a_large_state_loses_about_ten_seconds_when_steps_suddenly_grow` shows it.
