# A slow machine paid for another's pause

**How it showed.** The seeded `several_that_grow_slower_are_given_longer_still` had 2 restarts for none. Two machines pause in turn, ever longer, and the job should wait for them. Over 40 seeds and both pairs of machines, 62 of 80 runs restarted. No release has this bug.

**Cause.** The links of a machine that wakes look broken for a moment, so a broken link is put down to the end that is just back. An exception blamed the first host before that, if it was known to be slow. When the first host's rules went, the exception was widened to every machine. The first machine to pause had been named slow, and was now charged with being out of reach as the second woke. Its next pause counted as flapping, and it was left out.

**Fix.** The end that is just back comes first, then one that is known to be slow, and then the one that holds the job up more often. None of the 80 runs restarts.

**Other options** also gave none of 80. Ignoring slowness is the planted bug `BlameFarEnd`, which blames the far end of a choked link. Putting only a reported pause before slowness takes one more case, and leaves the same fault for an end that was cut off.

**Wrong guess.** That other changes had only shifted the seed's random numbers.

**Test.** The one above, unchanged.
