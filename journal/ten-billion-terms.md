# Ten billion terms

The target is a gradient of ten billion terms on 128 one-core machines that a cgroup holds to 2.5 GiB each, through the loss of 16 and with one slowed to a quarter.
That is 34 bytes a term, and 30 once the rack is gone. `benchmarks/largest.py` runs it, and was first tried on one host.

## The rehearsal's questions

On one host all machines share a page cache, a disk and their cores, so it cannot answer these:

1. Does a machine with 72 million terms stay within 2.5 GiB through the build, and when it takes over the ranks of a lost eighth? Is a host at a quarter of its speed then dealt with, though memory is nearly full?
   1.16 billion terms on 16 machines have nearly the load a machine of the real run.
2. What do the same terms take on 32 machines, with today's code? The real run's times are held against that. The two also give the value at two P.

## The rehearsal: `a130c89`

One run each, with 16 ranks a machine. Both gave 1,160,136,918 terms, and the same value to its last bit at `[0.7, 1.4]`. Its two neighbours differed by one or two units in the last place.

| machines | build, s | an answer, s | read for it, MB a machine | worst rank, MiB | most that a machine held, GiB | its disk, GB |
| --: | --: | --: | --: | --: | --: | --: |
| 32 | 281 | 9.0 (8.0 to 11.7) | 0 | 80 | 1.25 | 2.8 |
| 16 | 501 | 16 to 18.5; the first 25 | 206 | 137 | 2.10 | 5.5 |
| 14 of those | | 18 to 19 | 906 | 119 | 2.18 | 6.1 |

Two of the 16 were destroyed in an evaluation. The job had resumed 25 s later, and that answer took 60 s. One more was then held to a quarter of its core. It was named after 10 s, and answers took 36 s.
**Its ranks moved only after 302 s,** and the move took 42 s. No bit changed.

## The real run's question

Does all that hold with nine times the terms on eight times the machines? The network is the unknown: each round waits for the slowest of 128, and more of its bytes leave their machine.
The counts at 47, 166 and 1,160 million terms suggest `"max_weight": 16` and `"min_coefficient": 3.9e-6`. The rack and the phase were drawn at random: the last rack, in an evaluation.
The first rack was not in the draw, since it holds the client.

## The real run: `a130c89`

It ran once. **The guess of the cut-off was 5% off, so it had 9,780,646,853 terms,** and 50,241,228,826 pairs.

| | target | reached |
| --- | --- | --- |
| memory | under 2.5 GiB | no kill; at most 2.28 GiB beside the file cache |
| build | 890 s | **1,906 s** |
| an answer | 28 s | **89, 103, 114, 99, 79, 72, 65 and 58 s** |
| bits through the faults | the same | the same, in 11 answers at three points |
| the slope along `[1, 2]` | that of central differences | -0.282693976 for -0.282693980 |

The job had resumed 47 s after the rack was destroyed, and that answer took 230 s. One machine was then held to a quarter of its core. It was named after 35 s, and the last two answers took 108 and 94 s, and read 3 GB a machine.

The rehearsal, at nearly the same load a machine, had predicted 530 and 19 s. That was the wrong guess. What was seen of the difference:

- In a sample of 20 s of the build, one machine was never idle, and lost 34% of its time to the hypervisor. All others were idle for 48 to 74%. Each sent 12 MB/s.
- The log named 22 machines as slow at some time, by 1.6 to 5.9 times. None was left out. Presumably none was slow for long enough to pay for moving its gigabytes.
- The commit that is forced after 15 minutes held the job to a crawl for about three minutes.
- An evaluation read 1.8 GB a machine, where the rehearsal read 0.2. In one sample of 16 machines, none waited for its disk, and they were idle for 41 to 63%.

So waiting for the slowest machine explains much of it. How much would remain on steady machines is not known.

## The question for a thousand machines

Do 16,384 ranks on 1,000 machines start, and resume after losing one, within 15 s? Is the worst rank of a billion terms smaller there than at 4,096?
On one host a tiny job starts 16,384 ranks in 2.1 s, and the simulation resumes in 5. Neither has a real network, and one host cannot hold that job. The target names 1,000 machines, so it is run once on those.

No more than 500 machines were to be had, so the same questions go to 500, with 32 or 33 ranks each. They stay open for 1,000.

## On 500 machines: `a8613ce`

All 16,384 ranks had started after 2.5 s. The build of 1.16 billion terms took 283 s, no less than on 32 machines, and the job left out four slow hosts by itself. A first move took 10 s.
One machine was destroyed in an evaluation, and the job had resumed within 10 s. Answers took 29, 53 with the fault, 29 and 19 s. The one point that was asked twice kept its bits.

The worst rank had 5.02 MiB. The largest agent had 77 MiB, and so was by far the largest process. A run at 4,096 on 256 of the machines had reached 10.0 MiB at 1,347 of its 3,178 gates. Its end was not recorded.

## The second attempt's first question

Beyond 64 machines each byte crossed the network twice, and on these machines the network is paid for in CPU. A pass of a large job has about 130 KB for each other machine, which needs no merging.
Does one hop make 128 machines faster? Do passes of 2 MiB, and so half as many waits for the slowest? And is the slowest machine the same from minute to minute?
Loopback has neither that cost nor uneven machines. 1.16 billion terms is the smallest job whose passes are full at P = 2,048.

## One hop does not pay

The three ran in turn on the same 128 machines, from `9d68493e`. The last had only one run. Times are in seconds, and the CPU and the bytes are the median machine's.

| | build | its GB sent | its CPU: user; kernel | an answer | its CPU: user; kernel | largest agent, MiB |
| --- | --- | --: | --- | --- | --- | --: |
| two hops, as before | 150, 157 | 4.1 | 26; 46 | 10.1, 10.6 | 1.4; 2.0 | 63 |
| [one hop](../experiments/one-hop-for-more-machines) for large spreads | 157, 161 | 2.3 | 26; 47 | 13.8, 14.8 | 1.7; 3.6 | 44 |
| that, with passes of 2 MiB | 144 | 2.4 | 26; 44 | 14.8 | 1.8; 3.7 | 56 |

**The guess was wrong.** The bytes fell by 44%, and the kernel's time did not fall at all, so 127 messages in place of 22 cost what the bytes had. The grid is chosen by the largest of the last few spreads,
so small ones probably took the wide grid too. That was not counted. Larger passes gained a tenth in their one run, and the worst rank stayed at 22.3 MiB. But they cost the agent 12 MiB and move the last bits. Neither change was kept.

The runs do show what remains. In a build, the median machine spends 17% of the time in user code, 30% in the kernel and 5% robbed by the hypervisor. **It is idle for 47%.**
The busiest machine of each 4 s was busy for 88%. That was one of 7 to 14 machines in each build, and over a whole build it was the same one in all five, with 1.5 times the median's time. The most that one lost to the hypervisor was 29 to 44 s.
In the one run that I ranked, seven more had over 1.25 times, so leaving one out would gain little. With even machines the build would be about 1.7 times as fast, and with a free network as well, about 5 times.

## The second attempt's other question

The real run fell short of ten billion terms, never lost a rack in its build, and ended before its slow host had moved. The counters, the restore and the price of a move have changed since.
Do over ten billion terms fit 112 machines while they are still being built, and does the job then get rid of a slow host? Only the full size can say, since that is where memory is tight.
The cut-off is 3.8e-6. A new draw gave the last rack again, at 87% of the build.

## The second run: `a855296b`

It had **10,167,629,066 terms** and 52,348,157,178 pairs, on older processors than those above. That build had [the fault in lazy restores](lazy-restores.md), which needs a resume within an evaluation. It had none.

| | target | reached |
| --- | --- | --- |
| memory | under 2.5 GiB | no kill; at most 2.39 GiB beside the file cache |
| build | 920 s | **1,730 s to the loss, at 70% of the pruning; 3,200 in all** |
| an answer on 112 machines | 34 s | **95 to 122 s** |
| bits | the same | the same in 8 answers at three points, two of them before a host was slowed. None came before the rack's loss |
| the slope along `[1, 2]` | that of central differences | -0.269644902 for -0.269644906 |

The rack was silent for the whole timeout of 30 s before its ranks were taken over, since it held local saves. The job resumed 103 s later from round 580, the commit that is forced after 15 minutes.
It then had too little disk for further saves, and said so. The fullest disk reached 20.4 GB of 24.

Times are in seconds, for the median machine:

| | all | user | kernel | stolen by the hypervisor | waiting for the disk | idle |
| --- | --: | --: | --: | --: | --: | --: |
| the build | 3,200 | 517 | 806 | 326 | 4 | 1,552 |
| an answer | 102 | 17 | 21 | 8 | 0 | 55 |

An answer sent 1.3 GB and read 3.0 a machine. Direct reads are asynchronous, so a wait for them may count as idle. The busiest machine of each 4 s was busy for 90 to 95%, and in the build that was one of 53.
The log named 47 as slow, and left none out. So even with no waiting, the median machine's own 38 s would miss the target, and over half of that is the kernel's.

**The slowed host cost nothing,** which was not expected. Answers took 100 and 121 s before, and 95 to 122 in the ten minutes after. Its quota covered the job but not the network's tunnel, and the job needed little more than a quarter of a core.
It was named after 86 s, and rightly kept its ranks. So the new price of a move has still not been seen on separate machines.
