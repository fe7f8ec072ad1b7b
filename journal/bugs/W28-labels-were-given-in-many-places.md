# Labels were given in many places

**Found by** models that wrote none of the code, testing circuits and the bindings.

**How it showed.** NaN was `exact`, and so were `term_values` that truncation had taken whole. A build that kept 1.5% of the norm was `estimated` if it had no parameters.

**Cause.** Each way of finding errors chose its own label, and looked only at what it had used.

**Fix.** `Accuracy::settled` has the last word for evaluations and propagations. An answer is unknown if it keeps too little, if a number is not finite, if a term's error is at its limit, or if negative rates have enlarged its rounding past all use.

**Cost.** Some answers that were `estimated` now warn. Each point's row is read once more, to see that it is finite.

**Tests.** `crates/cli/tests/end_to_end/labels.rs`, and the library's `an_answer_that_is_not_finite_has_an_unknown_accuracy`.
