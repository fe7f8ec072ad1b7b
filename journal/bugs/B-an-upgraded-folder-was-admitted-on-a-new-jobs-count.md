# An upgraded folder was admitted on a new job's count

**Found by** a model that wrote none of the code, testing upgrades.

**How it showed.** A folder of 752b25e with angles at 0 was resized with `--count`. It reported a committed round, and then ran out of memory.

**Cause.** `plan` counts under today's rules of truncation. The folder builds under those of its stored answers, which can make far more terms.

**Fix.** Ranks whose folder has earlier rules ignore the launcher's count, and go on trial. That costs only a later verdict.

**Test.** `the_count_of_a_new_job_admits_no_build_under_earlier_rules` in `crates/cli/tests/end_to_end/stored_folders.rs`.
