# A futile filter never backed off

**How it showed.** A study of the build's profile read the code. No answer was wrong. Each stage that could have a filter of asking classes paid for one, even where it held back no row.

**Cause.** `Backoff` compares the rows that came to blocks with those that were acted on. `Tally::taken` was to bring the first number, but nothing set it. So every filter seemed to hold back all rows.
The rule's own test gave it numbers directly.

**Fix.** The blocks' count goes into the tally. The other option was to delete the rule. It stays, since a filter costs a reduction, which is dear between machines.

**Cost and gain.** On one core, neither showed beyond the noise: 0.97 to 1.10 times on pulses, long waits, a hub and a scrambling circuit. I had expected fewer rounds on `pulses-large`, but at P = 1 it took 16,883 for 16,511, since
rows that are not held back need more passes. It was not timed between machines.

**Test.** `a_filter_that_holds_back_nothing_is_soon_left_out` runs a whole build.
