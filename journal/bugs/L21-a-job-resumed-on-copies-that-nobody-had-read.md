# A job resumed on copies that nobody had read

**Found by** a model that wrote none of the code, testing suspected losses. Another had noticed that the simulation's schedules had been loosened to pass.

**How it showed.** One byte of a second copy had gone bad. Another host was lost, the others took over, and the job said `resumed` and `one copy 0 ranks`. Then the host that ran that rank was lost, and with it a reported commit. `6feeafd2` survives this.
Without a restart, nothing ever read a second copy or parity. So on a calm run, one bad byte and one lost host did the same at any later time.

**Cause.** A restart answered its survey from the index, and read the bytes while the ranks already worked. The rules kept those bytes from being voted on, but the log and `status` counted them.

**Fix.** No rank starts until every member has read what it took on trust, its parity included. That deletes three rules: not to vote, not to shed and not to believe a rank's failure while unchecked.

While the job runs, each agent's disk thread [scrubs](../../crates/store/src/scrub.rs) all that its store keeps. Damage ends the attempt without using up a restart, and the next survey mends it from the other copy or from parity.

**Cost.** The ranks of a restart wait for the reading, which they used to overlap. The first commit and the first answer have always waited for it.
The scrub reads at most 4 MiB a second, for at most a fiftieth of the disk thread's time. It then rests nine times as long, and at least 10 s. So 10 GB are read about every seven hours, and damage can go unseen for that long.

**Tests.** In the simulation, `a_job_that_has_resumed_has_two_sound_copies` lost the commit in 3 of its 10 seeds before, and `resuming_before_the_check_is_caught` plants the bug. The random schedules may again harm a second disk as soon as the job has resumed.
For the scrub: `a_scrub_finds_a_damaged_copy_before_the_other_is_lost`, and on real processes `damage_in_a_calm_job_is_found_and_mended`.
