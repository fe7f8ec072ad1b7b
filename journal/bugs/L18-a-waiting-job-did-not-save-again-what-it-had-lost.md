# A waiting job did not save again what its only copy had lost

**Found by** the model that made the ranks save lost files again, which left it open. The second and third causes showed in tests of this fix, and the third also to a model that wrote none of the code, testing clusters.

**How it showed.** A data file was cut short while a job with one copy waited for a point. After SIGTERM no launch could resume it, though the ranks had held every byte.

| cause | fix |
| --- | --- |
| Ranks that wait pass no safe point | Each member reports how many files it has lost. When that rises, the leader has rank 0 given an empty request, at which all ranks commit. Before it dismisses waiting ranks, it has every member look at its files again, and waits until all are whole (`crates/protocol/src/mending.rs`) |
| A file of an earlier attempt had no known length until its first look, so one that was emptied before that passed for whole | It must reach to the last block that the survey has verified. Its length at the survey would not do, since the sweep then trims it |
| A resumed job with a gradient read its plan only at its first point | With one copy, it reads a plan that has room in memory before its first line |

A model that wrote none of the code then found two gaps. A job with a gradient made no commit when its input ended, and so took no last look: with one copy, it now commits there. And a job that had just been resized
declined the commit, to spare the old one that was damaged: it now replaces that.

**Cost.** A stop of a waiting job takes one more exchange with the members. A resumed job with one copy prints its first line later by the read of its plan, and its first answer as much sooner. The wire protocol is version 15.

That read also undid a part of an earlier fix. A model that wrote none of the code killed a rank after 8% of an evaluation's time, again and again. The job now gave up in 4 of 4 runs, and needed 13% to get on. Loading only while no request waits
would mend it, but a rank cannot yet ask for a request without blocking. The fix stays, since the loss was worse than a stop with the commit whole. [It now asks.](faults-in-a-restore-used-up-the-restarts.md)

**Left open, and [fixed later](L18-a-resized-job-ended-on-a-damaged-commit.md).** A resized job that has done no work still spares its old commit when its input ends, and so takes no last look. The leader would have to ask for one before the ranks hear of that end. That was not tried.

**No fix exists** for bytes that only the disk had. That is so for most of a first build with a gradient, whose record goes to the disk as it is made. Giving its table of zeros a way to be saved again would therefore save nothing.

**Tests.** `a_job_that_waits_saves_again_what_its_only_copy_has_lost` and the five after it, in `crates/cli/tests/end_to_end/faults/cleaners.rs`. In the simulation, `a_stop_of_waiting_ranks_waits_until_every_only_copy_is_whole`.
