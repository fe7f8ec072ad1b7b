# An accepted job filled the disk that `plan` asked for

**Found by** a model that wrote none of the code, testing memory and disks. The last two causes came out in the repair.

**How it showed.** On a disk 3% larger than `plan` asks for, a job on one machine stopped with 75 and `No space left`, at times in every launch.

**Causes and fixes.** The agent now tells each rank its share of the free disk.

| cause | fix |
| --- | --- |
| Under `--commit-every`, a rank could be 256 cuts ahead of the commit | its next cut waits once those in flight take an eighth of its share |
| A journal could grow to four times the last image | it gives way to an image at an eighth of that share |
| A cut within a pass of eight points is eight times as large | points share a pass only if the share holds four such cuts |
| The first cut within an evaluation shares its files with the plan, and stays until they are half garbage | `plan` asks for that cut too |

**Cost.** None on a roomy disk. On a tight one, cuts and points go one at a time: small jobs that commit every round, on just the disk that they ask for and with
each sync delayed by 20 ms, took two to three times as long. `plan` asks for up to a third more for a `pauli` job with a gradient.
A job of a few megabytes [needed more](B4-a-tiny-job-filled-its-disk.md).

**Tests.** `crates/cli/tests/end_to_end/faults/small_disks.rs`.

**Wrong guess.** Wide passes were taken for the whole cause at the default pace. With one point a pass the disk still filled, and a listing of its files showed the dead cut.

**Seen once since, and not traced.** A first launch of `ising-200k` with 3,000 points, on eight hosts that shared a tmpfs of `plan`'s figure and 64 KiB, met a full disk by the time that SIGTERM had stopped it.
Its four cores were also compiling and running another job. Nine more such launches did not fill it.
