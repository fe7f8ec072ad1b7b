# An answer within the limits was computed and never given

**Fixed.**

**Found by** a model that wrote none of the code, trying the manual's limits.

**How it showed.** A job with 2^24 `term_values` committed every point, and every launch then ended with 1: `a result has more than 268435456 bytes`.

**Cause.** The limit took 8 bytes a number. Errors made that 16, and later lists each got a limit of their own.

**Fix.** A control message may have 1 GiB, which is about twice what all limits together allow. Refusing such a job as it is read would have lowered a stated limit.

**Cost.** None. Messages take memory only as their bytes arrive.

**Test.** `an_answer_at_all_limits_fits_in_a_message`.
