# Saving a job that fills its machines

## The problem

With 1.16 billion terms on 32 one-core machines, `30f970d` made no commit between 7.5 and 216 s of a build of 237. A destroyed machine made an answer of 24 s take 90: 4 s to notice, 15 to resume, and 54 for an
evaluation that was cut three times. The aims were to lose at most a quarter of the build with commits taking 15%, and for a lost machine to add one evaluation and 15 s. **No run has met the first, and the second is met only just.**

Copies no longer travel ahead. [Local saves](local-saves.md) have replaced that.

## The floor

On those machines a byte on the wire costs CPU. Saving sends the record (30 bytes a term), the zeros' fingerprints (13) and the plan (21) once, and about 9 for each cut. To lose a quarter takes three cuts,
so 90 bytes a term, or 3.3 GB a machine. While ranks wait, copies take about 5.5 ms a megabyte there, which makes 18 s. The build itself sends about 200 bytes a term, so where only the network limits it,
the same bytes would add 45%.

A take-over must move the lost machine's plan and its buddy's own out of that buddy, since each has only one copy. That is about 1.5 GB through one link.

## One run on the real machines

This was `9e26919e`, whose cuts still rewrote the zeros. Its copies went ahead from 20 s on, for a fifth of the time.

| | seconds |
| --- | --- |
| build, with the plan's commit | 411. It reached round 601 after about 388, and without commits, on other such machines, after 350 |
| commits | at 8, 294, 295, 301, 303, 310 and 411, so a crash could lose 70% |
| a calm answer; one that met a lost machine | 12; 38.6 |
| from the fault to the restart, the resumption and the answer | 3.8, 12.3 and 32.0 |

That fault added 26.6 s, where 27 are allowed. One at the very end of an evaluation would add 32.

I had reckoned that the quarter and the 15% could not both be had. This run shows that the price was wrong instead. No cut came for 285 s, so one was priced at over 28 s, though the take-over then moved more bytes in 8. A copy that
shares one core with 16 busy ranks takes long, but they work meanwhile. Since then the zeros are saved in part, copies go ahead for half of the time, and half of that time counts toward the price.
By arithmetic that loses about a quarter. It has not been run.

## The rehearsal

`benchmarks/saving.py` ran the Ising circuit with 54.6 million terms on 64 processes. Its 8 machines were network namespaces on 4 cores, each sending at most 400 Mbit/s. Each row is one run, on a busy host, and the engine
changed between rows too. Times are seconds, and a build includes the plan's commit.

| | build without commits, and with | most lost | calm answer | fault to resumption | fault to answer |
| --- | --- | --: | --: | --: | --: |
| before | 44.8, 49.9 | 87% | 6.4 | 12.0 | 20.5 |
| copies ahead from the start, for a tenth of the time | 47.5, 57.1 | 63% | 2.3 | 10.0 | 14.6 |
| from 20 s on, for a fifth (on 2 cores) | 70.1, 84.4 | 46% | 3.5 | 10.4 | 14.4 |
| from 35 s on, for half, with the zeros saved in part | 53.5, 57.7 | 64% | 2.6 | 10.3 | 14.4 |
| the same at 110 Mbit/s | 96.4, 123 | 64% | 4.0 | 25.6 | 33.0 |

The last three rows counted two thirds of the copies' time as their cost. The rule that was kept starts at 60 s, and has not been rehearsed.

## What was chosen

**Copies of deposits travel ahead, outside the tenth.** Bytes that are written once cost the same whenever they are sent. If a cut is priced with them, its price grows faster than the credit, and it never comes. That was the gap of 200 s.

- Holding them to a tenth of the time was the worst choice. They fell 70 MB behind, so the job paid for most of them and still could not afford a cut.
- Starting early hurts short builds. On 32 real machines `ising-91m` took 49 s with copies from 20 s on, and 38 without commits. Its first machine sent 843 MB for 651. So they start after a minute.
- I guessed that ranks keep a third of a single core while copies travel, since the rehearsal's copies took 30 ms a megabyte on a link that needs 20. Those short real runs show no such discount, so a young attempt gets none.

**Deposits correct the price.** One early cut of 20 MB gave 55 ms a megabyte where later ones took 23 to 35, and so no cut came to correct it.

**A resumed job minds the cost of its cuts,** unless the attempt before it got nowhere. In the model of `pace_tests.rs`, an evaluation of 24 s lost over 7 s to a cut, and now loses none.

**The lost machine's buddy sends two machines' worth, not three.** It used to send each lost rank to the heir and to the heir's buddy. Now it keeps the second copy itself until the next commit, and the heir passes the rank on.
From the restart to the resumption took 8.3 s, and now takes 6.1 to 6.5. The simulation caught my first version, whose index went on hiding such a rank after its commit.

Resuming with only one copy was not built. The next answer needs a commit, which needs both copies, so little would be gained, and a second loss meanwhile would lose a reported commit.

**The credit, the margin and the waiver stay.** Every plainer rule that was [modelled](one-rule-for-commits.md) breaks the bound or the tenth, and nothing here changes that.

## The first evaluation

With 54.6 million terms on 8 processes of one host, at `4ad27e01`:

| | first, s | its time in the kernel, core-seconds | later ones, s |
| --- | --: | --: | --- |
| `--no-commit` | 0.83 | 0.9 | 0.62 |
| with commits, after the plan's | 1.04 | 2.6 | 0.59 to 0.69 |

The time outside the kernel is the same in all. The first evaluation takes 50,000 page faults for its saved inputs, and later ones take none. With commits each fault costs three times as much, probably
because the page cache has taken the pages that the build freed, and this virtual machine must fetch fresh ones from its host. Without `--points`, the plan's commit can also overlap the first evaluation.
