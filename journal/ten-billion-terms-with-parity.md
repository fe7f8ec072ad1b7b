# Ten billion terms with parity

[The earlier runs](ten-billion-terms.md) lost about 20 minutes to a rack, and filled their disks with 155 to 220 bytes a term. [Parity](parity-for-saves.md) aims at 3 minutes and 80 bytes, and has run only on one host.

## The rehearsal's questions

On one host, all machines share a disk, a page cache and a loopback, so a rebuild from parity takes a second and proves nothing about the time. With 72 million terms on each of 16 machines of 2.5 GiB, as in the real run:

1. How full is the fullest disk, and what share of a calm build goes into saving?
2. What do a lost rack, a host soon after, and a host while serving cost? Four spares stand in, so it takes 20 machines.

The victims and the moments are drawn before each run.

## The calm rehearsal: `945eb5a1`

It had 1,160,136,918 terms, and was served with default errors. The build took 690 s, the first answer 48 and the next 14 took 17 to 20. The fullest disk held 6.5 GB, or 89 bytes a term.
That time is too long by some tens of seconds: to look for a failed call I traced the agents for 40 s, and the tracer took in their routers too. I also made the ranks nicer, two thirds of the way through.

## Why is parity slow?

The calm run's first parity came after 392 s, and not after 120. It went at 20 to 30 MB/s. Is that for the small socket buffers, or because its threads get a seventeenth of the core? And did the first try fail?
Loopback has no delay, so it cannot say. One set of eight machines can, with both changed between two orders of one build.

| socket buffers | ranks | MB/s that a machine dealt out | orders |
| --- | --- | --- | --: |
| 256 KiB each way, as before | as nice as the agent | 20 to 31 | 6 |
| 2 MiB | the same | 34 | 1 |
| 256 KiB | `nice` 19 | 44 to 49 | 3 |
| 2 MiB | `nice` 19 | 59 to 65 | 4 |

The last two rows ran on eight of the rehearsal's machines each, so their processors differ from the first two's. Both causes were real. Its threads waited for the core ten times as long as they ran.

**The first try had failed,** and had said nothing. In one of these builds all eight machines stood still in the exchange until its timeout of 30 s, while the job went on.
I first looked for a cycle in the order of the chunks, and there is none. These were the only sockets with a receive buffer of a fixed size, and each kernel had dropped over 200 packets for lack of room in some socket.
So the receive buffer now sizes itself, and a stalled link gives a warning. **That is the likely cause, not a proven one:** I never caught a stall with the sockets' state, and halving the buffers did not bring one on.

I kept 1 MiB for sending and `nice` 10, on hosts with more ranks than cores. At 19, one process of another user could starve all 16 ranks. A process cannot become less nice again, so I checked what it costs later:
`ising-91m` on 20 machines built in 41 to 44 s plain and 41 to 46 s at `nice` 10, and its gradients took 2.2 to 3.5 s and 2.3 to 3.2, in three runs each in turn. My hope that a router which goes first would speed those up was wrong too.

## The rehearsal with losses

It had that change. Each victim was cut off and killed, and its folder deleted. Seconds count from the strike.

| lost | taken over | resumed | parity again | back where it was |
| --- | --: | --: | --: | --: |
| a rack of two, at 213 s | 29 | 67 | 126 | 175 |
| a host, 156 s after that resume | 30 | 83 | 137 | 260 |
| a host while serving | 29 | 69 | | that answer took 117 s for 20 |

The build took 1,207 s. All eight answers had the calm run's bits, and the fullest disk held 87 bytes a term.

**Why three minutes are missed.** While parity was renewed at 47 MB/s, the ranks got under a fifth of a machine's core. The kernel had 43% and interrupts 7%, the agent and the tunnel 14%, and the hypervisor took 22%. That is some 17 s of the core for each GB.
A rebuild and the new parity after it move 2.3 GB each, so they take 40 to 60 s each, and the ranks hardly restore meanwhile. With 30 s to be sure of the loss, that is over two minutes before any work is redone.
The second loss also made the job cover each save until it was past the lost one, which it does when attempts keep losing their work.

Ideas that I weighed and did not build:

| idea | would gain | why not |
| --- | --- | --- |
| Renew only the lost machine's parity | little | The heir must still take in a whole machine's bytes, and all wait for it. |
| Take over after 4 s | 25 s | A needless take-over would cost minutes, and I have not measured how long sound machines fall silent here. |
| Parity every 90 s | 15 s on average | It would cost a further tenth of every calm build. |

## The real run's question

The rehearsal has shown why a loss can cost over three minutes. Does that stay so with nine times the terms on 128 machines, where each round waits for the slowest and parity has 16 sets? Do the disk and the agent stay as small?
Only the full size can say. It takes 18 spares, for a rack of 16 and two hosts. Drawn beforehand: the fourth rack at 23% of an expected 2,400 s, host 112 at 121 s after the job has resumed, and host 102 while serving.

## The real run

Its code was that of `aca98b07`, before some files were split and two copies merged. It ran once, and gave **10,167,629,066 terms and 52,348,157,178 pairs, exactly as the earlier run had.** Its slope along `[1, 2]` was that run's too, -0.269644902, for -0.269644906 by central differences.
The progress lines showed 10.33 billion throughout the pruning, and I feared a wrong answer until the first reply came. I did not trace that difference, which was 40 terms in the rehearsal.

| | aim | before parity | now |
| --- | --- | --- | --- |
| the build | a third | 3,200 s with one loss, and 1,906 for 9.78 billion with none | **2,686 s** with two losses, so about 2,150 with none |
| an answer | a third | 58 to 122 s | **67 to 90 s,** and 169 for the first |
| a lost rack | 180 s | about 1,200 | **537 s** with the host that followed. Alone it would have cost about 300 |
| disk, bytes a term | 80 | 155 to 220 | **90** |
| the largest agent | | 155 MiB | 19.8 |
| most that a machine held | 2.5 GiB | 2.39 | 2.22, and no kill |

The rack went at 547 s, and the job returned to a save of 144 s before. The host went 128 s after the resume, and not the drawn 121, by the delay of my call. The new parity had been whole for a minute by then.
The host that was lost while serving made one answer take 186 s. No link for parity stalled, in 22 renewals among 16 sets.

The median machine spent the build so: 487 s in user code, 933 in the kernel and its interrupts, 273 robbed by the hypervisor, and 994 idle. In an answer it was idle for 53%. The log named 27 machines as slow, and left none out.
The disk was fullest just before the pruning, with 7.2 GB. It then fell to 3.3.

## What saving costs

Three calm builds of the rehearsal's job ran on the same 16 machines, one after another, by `benchmarks/lost_hosts.py`.

| | build, s | to the exit, s | disk, bytes a term | saves | parity |
| --- | --: | --: | --: | --: | --: |
| `--no-commit` | 464 | 514 | | | |
| by default | 746 | 845 | 81 | 24 | 10 |
| `6feeafd2` | 610 | 683 | 67 | 27 | |

**So saving costs three fifths, where the aim was a tenth, and a calm build is a fifth slower than the release's.** Each ran once, and these machines drift, so the figures are rough. The release made no second copy until its end, so a lost machine would have cost it the whole build.

On this network the tenth and the three minutes cannot both hold: a renewal takes about 40 s, so a tenth allows one in seven minutes. By the usual rule for checkpoints, machines that fail once in days would want them rarer still.
I kept the two minutes, since the design asks for the bound on a loss, and I could not have tried another pace at this size. A network card that takes the work off the core should make a renewal several times cheaper, but that is not measured.
The next thing to try is an interval that grows with the measured cost of a renewal.

## Counting a hundred billion

1,000 machines would hold 100 million terms each, for 79.4 here, and the manual scales memory and disk by that. A term took a machine 10 µs to build among 16, and 27 among 128, and a gradient 0.28 and 1.0 µs. The upper times allow those factors once more.
As a check, `plan --estimate` gave 133 billion terms for a cut-off of 8e-7, with 170 MiB a rank and 15 GB a disk on 1,000 hosts. That is 112 bytes a term of disk, and a quarter less memory for each term than this run held.
