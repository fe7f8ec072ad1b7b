# `--accept-changes` lapsed when a local save was lost

**Fixed.**

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** A launch with the option resumed from a local save, and lost a host. The others went back to the last commit, and exited with 2, advising that option.

**Cause.** It held only against the very commit that the launch had begun from.

**Fix.** It holds against any older one too. All hosts must still have the code that the launch began with.

**Cost.** None.

**Test.** `a_change_is_accepted_against_any_commit_of_an_earlier_launch`.
