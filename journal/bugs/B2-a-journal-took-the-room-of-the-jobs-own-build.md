# A journal took the room of the job's own build

**Found by** a model that served jobs at the very budget that `plan` gives, after another had once seen a point refused there.

**How it showed.** Under `--commit-every 2`, a job built elsewhere and was then refused a build at its own point. A refused line can force that build too.

**Cause.** The first `build` line set the job's need to 0, since no count covers another build. A journal may take a fifth of what the need leaves, which was then a fifth of the budget.

**Fix.** The need stays what the job was admitted on. Such a job's journals are as short as they were before that line.

**Test.** `a_journal_leaves_room_for_the_job_s_own_build_after_another` in `crates/cli/tests/end_to_end/memory/lines.rs`.
