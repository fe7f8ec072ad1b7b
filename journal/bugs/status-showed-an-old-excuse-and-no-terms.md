# `status` showed an old excuse, no terms, and waits that were none

**How it showed.** A model [ran a served job from the manual alone](../operating-from-the-manual.md). No answer was affected.

| it showed | cause | fix |
| --- | --- | --- |
| A drained host that was back stayed `left out: it is being drained` for 30 s. One whose disk had been emptied stayed `the disk has failed`. | The leader's excuses are by machine, and last until the next attempt. | A host that the order to catch up names as a joiner is shown as `returning`. |
| An idle job had `terms 0` after a restart. | A rank shows its terms only when it works. | A propagator shows the terms that it has restored. |
| After a resume from a local save of round 143, the log said `0%, round 23, commit 23, 0 terms` until the next stage ended. This was seen in a large build. | The same, and a rank shows no round before its first, so the last commit's stood in. | The round is at least the one that the attempt resumed from. A share that is not known is left out. |
| An idle job listed every rank as waiting for rank 0, and its last step as under way. | They do wait, for the next request. | The leader lists no waits while rank 0 is idle, and `status --hosts` shows no step. |

The excuses themselves stay as they are, since the log and a check of the simulation read them. For the terms, the leader could have kept its last figure, but a new launch has none.

**Tests.** `a_drained_host_that_is_back_is_no_longer_said_to_be_drained`, `an_idle_job_shows_its_terms_after_a_restart_and_no_step_or_waits` and `ranks_that_have_resumed_from_a_save_are_not_shown_behind_it`.
The first one's first version passed without the fix. It only waited for `returning`, which the old code also showed for a moment, as the host got its ranks back. It now requires that the host has no ranks yet.
