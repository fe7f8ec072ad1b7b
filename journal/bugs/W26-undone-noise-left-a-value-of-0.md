# Noise that was undone left a value of 0

**Found by** a model that wrote none of the code, testing circuits.

**How it showed.** Noise and the negative rates that undo it gave 0 for 0.955. The errors covered that, but one answer was called exact.

**Cause.** Small numbers were rounded to 0 as if nothing could enlarge them. A replay also took each rate's power by itself, and so lost terms that were never small.

**Fix.** A build or a propagation rounds nothing away if negative rates could enlarge it over 1,000 times. A step that takes the circuit past that has all gates passed again.
At a point with a negative rate, a replay with counts adds the rates up before it takes the exponential. One with stored sums rounds only their product.

**Later.** A replay still lost a term that really was under 1e-60 at one of its pairs, and was then enlarged again. That bound keeps products from turning into slow denormals, and was a constant
in the innermost loops. It is now a number for each point, and 0 where negative rates could enlarge a term 1e20 times. A circuit with noise has its rates added up once for each point.

**Cost.** A replay looks at up to eight angles for each stage and point. With several kinds of rates it makes one more pass over a block's factors.
With 1.9 million terms, keys and two kinds of rates on 16 processes, an evaluation took 0.098, 0.087 and 0.084 s, against 0.099, 0.091 and 0.081 s in `396046d6`.

**Tests.** `noise_that_is_undone_leaves_the_noiseless_answer`, and the test beside it, in `crates/cli/tests/end_to_end/one_answer.rs`.
