# The pruning's bytes, rounds and page faults

Runs are on one shared virtual machine with 32 threads of an AMD EPYC, with `"errors": false`, no commits, no link-time optimisation, and shapes at seed 7301.
Its load was 60 to 175, and the same build took from 3.4 to 6.6 s, so wall times are left out. "Before" is `5d399ad5`. Nothing here was timed on separate machines.

## The problem

[Placing groups](placing-groups.md) gave each stage of the pruning a reduction and a post more, and [builds on 32 machines got slower](shelves-zones-and-rails-on-32-machines.md).
For `ising-10m` at P = 64, counters showed what the pruning packs:

| what | number | MB |
| --- | --: | --: |
| groups, with 30 million visits and as many pairs | 4.0 million | 280, of which keys are 37 |
| requests of a stage's inputs, at 8 bytes | 25.3 million | 203 |
| slots of outputs that leave, at 4 bytes | 5.5 million | 22 |
| other requests, at 12 bytes | 0.16 million | 2 |

A profile of the lattice at P = 4 was flat. Packing groups took 5% of the whole job, compiling 3%, selecting 3% and unpacking 2.5%.
At P = 128 the kernel took 30% to 45% of all CPU time, with about two million page faults.

## What was kept

None of these changes a bit of any answer, or a byte of an evaluation's traffic.

1. **Narrow requests.** A visit and a slot travel as one number, in as many bytes as the sender's largest takes. Slots shrink likewise. At P = 128 the
   pruning's posts fell from 507 to 424 MB for `ising-10m`, and from 720 to 598 for the lattice. On 8 machines over loopback, that is only 5% and 2% of the whole job's bytes.
2. **Passes of requests are cut by bytes.** They were cut at a fixed number of requests. At P = 8 that spares 26 of the lattice's 948 rounds, and 22 of 767 for `ising-10m`.
   At P = 128 a stage's requests fit one pass anyway, so it spares none.
3. **A small rank keeps its scratch while it is far below its peak.** It used to free the scratch after each step, although the rows had just left far more room than that.
4. **On up to 16 ranks a wish is counted in a small array,** with no stamps and no zones. Packing fell from 2,880 samples to 2,165 in one profile, in which untouched code fell by a tenth. So it gains a sixth of the packing, or about 1% of a build.

All four together, at P = 128 and for the whole job. Each cell is before and after, and the worst of three runs in turn.

| job | page faults, millions | system time, s | user time, s | worst rank, MiB |
| --- | --- | --- | --- | --- |
| `ising-10m` | 2.25, 2.00 | 17.0, 15.1 | 24.3, 24.2 | 6.17, 6.20 |
| lattice | 2.49, 1.97 | 16.9, 13.8 | 38.5, 38.2 | 8.48, 8.47 |
| hub | 1.79, 1.45 | 14.6, 11.4 | 17.8, 17.4 | 5.76, 5.73 |

Without the third, the faults were 2.21, 2.43 and 1.76 million. At P = 8 the faults fell by 4% to 7%, and any change in time was lost in the noise.

The test of a rank with many results then missed its limit by 24 to 52 KB, at P = 1 in the development build. That job's peak was about 40 KB higher there, and unchanged in the release build.
A rank now sheds its code once the build is accepted, which takes 90 KB off it. A tiny job's reported peak rose from 1,952 to 2,084 KiB in the same step, probably because shedding reads the size at a moment that was not read before.

## What failed

**Doing without the reduction.** Each rule was tried once on `ising-10m` at P = 64, from the fourth pass on. Each makes the worst rank send more in every evaluation.

| quotas | values that leave their rank, millions | worst rank's traffic in an evaluation, MB | its inputs over the mean |
| --- | --: | --: | --: |
| from a reduction in every pass | 5.5 | 1.61 | 1.07 |
| in every other pass, those of the pass before | 6.3 | 1.93 | 1.08 |
| in every other pass, none | 5.2 | 1.84 | 1.09 |
| each rank's own, from its own groups | 9.2 | 2.45 | 1.03 |

Old quotas are worse than none for the traffic. Neither bounds what one rank is sent, which these posts rely on.

**Passes of groups twice as large** spared 4, 9 and 0 rounds of the three jobs at P = 128. That is too little for buffers of twice the size.

**Keeping scratch up to three quarters of the account's peak** left 1.82, 1.85 and 1.45 million faults. But that account depends on whether shelves have a disk, and `plan` needs charges that depend only on the job and P.

## Wrong guesses

- **That the pruning's bytes weigh much in every build.** The lattice at P = 128 posts 4.4 GB before its pruning begins, and 0.7 in it.
- **That keys fill the groups' parcels.** They are an eighth. By their widths, links and users are over half.

## What remains

A stage still takes a reduction and two posts, so **on many ranks the pruning has as many rounds as before**. Requests that [leave with the groups](placing-groups.md#not-built) would spare one of the three, and the
links in the parcels. But a rank would keep a table for each stage and source, which grows with P, and a stage's route would be finished only after the next safe point.
