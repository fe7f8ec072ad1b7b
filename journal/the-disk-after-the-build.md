# The disk after the build

[Parity](parity-for-saves.md) left the fullest disk at 70 bytes a term while `ising-91m` built, and at 109 afterwards. A circuit with an angle for each gate had 291 to 299. The aims were 80, and half of the release's 339 to 361.

All runs here were on one host with a load of 20 to 700, with `"errors": false`. Each job gave the same value in all of its runs.

## What lay there

Each machine printed its streams at each save. These are bytes a term.

| | `ising-10m` | an angle for each gate, 9 million terms |
| --- | --: | --: |
| the largest save of the build | 47 | 62 |
| the plan | 19 | 49 |
| an evaluation's inputs | 19 | 47 |

I had taken the second copy of the plan for the cause. It was the smaller part. That commit fell *within* the first evaluation, so it had two copies of the inputs too. And beside it lay a cover from the start of the pruning, with all of the record.

## Attempts

`benchmarks/disk.py` and `lost_hosts.py` ran with [a forced pace](../experiments/large-pace/README.md), once for each cell. The later patch saves within evaluations too, which the first row was spared.

| | `ising-10m` | Ising, 27 million terms | an angle for each gate |
| --- | --: | --: | --: |
| before | 155 | | 262 |
| covers follow the pruning, and cuts within an evaluation have one copy | 80 | | 200 |
| and a cover at the pruning's end | 77 | 73 | |
| the same, renewed only at as many dead bytes as live ones | | 78, 91 | |
| **renewed at a third for a cover, and at as many for a bare save** | | 68 | 181 |

**`ising-91m` now peaks at 77 in all,** in one run of 117 s with a save every 3 s and parity every 10.
The first row's 262 is of another generic job than the earlier 291, whose settings were not kept. The release was not run on it. **Half of the release's figure is about met, but not shown on one job.**
What is left there is the plan, its parity, and two saves of the inputs while one replaces the other. A disk that is short skips those saves.

| option | verdict |
| --- | --- |
| Pack the plan more tightly | `zstd -1` takes 6 to 7% off either job's folder, and `xz` 10 to 14%. Evaluations would pay for that. Not built. |
| Save only the inputs that are in use | Outputs go straight to slots all over the array, and adjoints stay until their sender's stage. No range is dead. Not built. |
| Parity for the cuts within an evaluation | A covered save, a newer one and the next in flight would make 103 for Ising. It is used only where a commit has no room. |
| Commit the plan as the build ends | A job with one evaluation would copy its plan for nothing, and later evaluations peak as high. A cover there sends only what is new. |
| Drop the cover before the commit | A machine that was lost in those seconds would cost the whole build. |

**The price.** A lost machine can now cost such a job two minutes of evaluations, or one evaluation, where affordable commits kept that to 10 s. A crash costs what it did. Answers are committed as before.

## What `plan` asks for

It asked for two commits in two copies, even where no build makes them. With parity it now asks for twice the largest of the build's cut, a cut within an evaluation, and two plans. For 1.5 billion terms on 16 hosts that is 90 bytes a term, in place of 169.
The least that is accepted fell too, or a job that had run on such a disk would be refused once it had its count. That needs evaluations to skip the cuts that have no room.
An agent learns of its room only once a second, so the figure has 64 to 128 MiB more for each core. Small jobs thus keep their old figures. **No job was run on a real disk of just the new size.**

The generic job filled a folder in memory of 150 bytes a term, which is less than `plan` asks for there. Between the build's end and the first word of an evaluation, nothing was held against the room. That gap is closed, and the run was not repeated.

After a loss, a host without a far partner may keep three shares. With one spare at the end of the list that happens for some victims, so the figure after a loss is then half as large again. The spare cannot stand far from everybody.

A build that outgrows its disk runs on unsaved, with a warning. Stopping it would lose for certain what a crash only might.

## Lost hosts

Twelve workers in racks of two, and four spares, built 27 million terms on four cores. Parity came every 7 s, and the calm run took 32 s. Victims froze and lost their folders, at moments drawn beforehand.

| strikes at, s | went on from | resumed after, s | safe again after, s | added, s | fullest disk |
| --- | --- | --- | --- | --: | --: |
| a host at 16, and another at 24, as the first was rebuilt | parity, parity | 16, 8.6 | 17, 9.6 | 19 | 89 |
| a rack at 2, and one at 35 | the start, the plan's commit | 7.7, 4.4 | 9.1, 6.7 | 11 | 77 |
| a rack at 8, and one at 20 | the first commit, twice | 4.6, 8.8 | 23, 10 | 28 | 90 |
| a rack at 14, and one at 35 | parity, parity | 4.8, 9.6 | 6.0, 10 | 24 | 89 |

The last seed was chosen so that both strikes would meet parity. Nearly all of the wait is for the silent host, which is given as long as the uncovered work took. On loopback a rebuild takes under a second, so these runs say nothing of a real network.
They found [one bug](bugs/a-build-that-went-back-made-commits-again.md). A resumed build commits its plan as it ends, before its last cover is whole, which raises its peak.

## What saving takes

Eight hosts shared one core at the default pace, beside the same job under `--no-commit` on another. They took 54%, 12% and 13% more CPU time. Before bare saves were renewed less often, they took 13%, 23% and 38%. **The aim of a tenth is missed,** as far as such noise can tell.
A profile gave 4.5% to the threads that take the cuts, 2.9% to syncing and holes, and 1.5% to the first commit's copies. The pace does not count the syncing, since it holds up no rank on a machine with a core to spare.
These builds ended before their first parity, and the unsaved one never writes its record out of the page cache.

## Copying behind the job

| case | verdict |
| --- | --- |
| A longer list | Built. The old hosts keep the commit, so each new host fetches only the ranks that it runs, which is half. It was simulated, and not timed. |
| A take-over, or a launch with an empty host | What is still fetched first gives an only copy its second. The manual promises that before the job resumes. Sending it later would gain one evaluation at most, since the answer's commit waits for it. |
| A move off a slow host, with copying ahead | The job would crawl on meanwhile, and the host would not be out within 30 s. Not built. |
