# Routine looks hid a disk that hung

**Found by** a model that wrote none of the code, checking records of faults. It found the two smaller bugs below as well.

**How it showed.** A disk that hung in a write was never named, and a job on one host waited for ever. `396046d6` named it after `--timeout`.

**Cause.** A disk counts as hung while calls are under way and none of their kind returns. The look for deleted files, which an idle agent makes once a second, counted among the writes, and the page cache answered it.

**Fix.** All calls of that look but its syncs now count as looks, which are timed apart.

| also | cause | fix |
| --- | --- | --- |
| A leader whose disk had failed ended about 5 s before it told the others, who called it cut off | It first waits for its status file, and each call on that waited a second for its claim to become readable | That wait is made once, until the claim has been touched again |
| `status` called a running job stopped once a cleaner had taken the file `lock` | It tried only that file's lock | It tries the folder's own too |

**Cost.** None.

**Tests.** `so_is_one_that_hangs_in_a_write_and_answers_every_look`, `a_disk_that_goes_on_failing_is_waited_for_only_once` and `a_job_is_seen_to_run_without_its_lock_file`.
