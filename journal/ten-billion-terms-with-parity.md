# Ten billion terms with parity

[The earlier runs](ten-billion-terms.md) lost about 20 minutes to a rack, and filled their disks with 155 to 220 bytes a term. [Parity](parity-for-saves.md) aims at 3 minutes and 80 bytes, and has run only on one host.

## The rehearsal's questions

On one host, all machines share a disk, a page cache and a loopback, so a rebuild from parity takes a second and proves nothing about the time. With 72 million terms on each of 16 machines of 2.5 GiB, as in the real run:

1. How full is the fullest disk, and what share of a calm build goes into saving?
2. What do a lost rack, a host soon after, and a host while serving cost? Four spares stand in, so it takes 20 machines.

The victims and the moments are drawn before each run.

## Why is parity slow?

The calm run's first parity came after 392 s, and not after 120. It went at 20 to 30 MB/s. Is that for the small socket buffers, or because its threads get a seventeenth of the core? And did the first try fail?
Loopback has no delay, so it cannot say. One set of eight machines can, with both changed between two orders of one build.

## The real run's question

The rehearsal has shown why a loss can cost over three minutes. Does that stay so with nine times the terms on 128 machines, where each round waits for the slowest and parity has 16 sets? Do the disk and the agent stay as small?
Only the full size can say. It takes 18 spares, for a rack of 16 and two hosts. Drawn beforehand: the fourth rack at 23% of an expected 2,400 s, host 112 at 121 s after the job has resumed, and host 102 while serving.
