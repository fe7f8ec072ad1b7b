# A damaged only copy was offered for a resume

**How it showed.** A file of a job with one copy was cut short. The job stopped with 75 and told the user to resume, and the resume exited with 1. It happened each time in a resize, and in 5 of 20 stops that came with the cut.

**Cause.** A resize's save was judged by its own bytes, though a launch reaches it only through the old commit. And an agent whose ranks could not mend a loss started afresh, so the stop ended before any survey.

**Fix.** A save beside a damaged commit is not reported, so a stop waits for the resize's own commit, which replaces the damaged one. After an only copy has failed, a stop waits for the survey, which names the loss.

**Another option** was to exit with 1 whenever the log had named damage. That gives up a resize which can still save itself, and a copy that proves whole.

**Cost.** Such a stop can last until the resize has been counted.

**Tests.** `a_resize_whose_old_commit_is_cut_short_promises_no_resume` and `a_stop_that_cannot_save_again_what_was_lost_does_not_offer_to_resume`, in `faults/cleaners.rs`. Both failed without the fix.
