# A warning and a limit ignored the point

**Found by** a model that wrote none of the code, testing circuits.

**How it showed.** After one warning of a cosine of 0, a later build's parameter was not named, and its slope was -0.13 for -1. An answer that was stored without errors got errors of 1.8e308 if a rate had a parameter.

**Cause.** A flag stood for all warnings of a launch. The limits were those of the worst point that there could be.

**Fix.** The launch remembers which parameters it has named. A stored answer gets the limits of its own point, which the program names when it asks for it.

**Cost.** Each rank keeps one number for each noisy answer that is given without stored errors.

**Tests.** The last two of `crates/cli/tests/end_to_end/labels.rs`.
