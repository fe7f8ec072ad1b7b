# A build is not saved on a small disk

**Found by** a model that wrote none of the code, testing memory and disks. Part of it is still open.

**How it showed.** With 100 MiB free, a crash after 14 s lost the whole build, and the log had said that it would.

**Cause.** A build is saved only while that leaves room for the commits that must follow. The rule added 32 MiB for each core to every cut, so on 32 cores no build was saved with under 2 GiB free.

**Fix.** That allowance is now what the ranks hold, from 4 to 32 MiB a core. It costs nothing, and `a_small_build_is_saved_on_a_small_disk` tests it.

**What has no fix.** The job that first showed it still loses its build, since each of its two ranks holds over 100 MiB by then. State that is larger than the disk cannot be saved,
and its size is not known before it is built. Nor can a build that takes over half of the disk be saved safely: a commit stays until the next is whole, so the job might never commit again. The only other course is to stop the job there. That loses the same work for certain, and refuses a job whose plan and results do fit.
So it goes on, and the log says what a crash would lose. `plan --commit-every N` gives a disk on which the build is always saved. `tests/known_bugs/memory/build_is_not_saved_on_a_small_disk.py` shows it.
