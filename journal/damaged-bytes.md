# Damaged bytes between machines

## The problem

TCP's checksum has 16 bits, and is made anew by every proxy and by many network cards. Up to `30f970d` only second copies had
one of their own, and it came after the bytes had been written. A proxy between two of four hosts flipped one bit at a time in `ising-200k`:

| the bit is in | `30f970d` | with checksums |
| --- | --- | --- |
| an evaluation | 89 of 290 gave a wrong answer | 30 of 30 named, no answer wrong |
| a build | 11 of 30 were committed | 30 of 30 named, no answer wrong |
| a length | the job hung, and named nobody | 10 of 10 named, no answer wrong |

## Which checksum

Nanoseconds for one call on warm data, the best of five, on an AMD EPYC with AVX-512, built without `target-cpu`. A credit has
24 bytes, a part of a spread 58 KiB, and a piece of a frame up to 128 KiB.

| bytes | `crc32fast` 1.5.6 | `crc-fast` 1.10, CRC-32C | `crc-fast`, CRC-64/NVME | `xxhash-rust`, XXH3 | `memcpy` |
| --: | --: | --: | --: | --: | --: |
| 32 | 7.4 | 8.7 | 45 | 3.3 | 2.8 |
| 256 | 25 | 16 | 196 | 20 | 4.5 |
| 1,024 | 50 | 36 | 118 | 48 | 11 |
| 4,096 | 119 | 98 | 185 | 178 | 49 |
| 58 KiB | 1,195 | 1,179 | 1,256 | 2,299 | 589 |
| 128 KiB | 3,022 | 2,587 | 2,892 | 5,291 | 1,269 |
| 8 MiB | 194,000 | 172,000 | 195,000 | 347,000 | 284,000 |

The design had named `crc-fast`, but `crc32fast` uses 512-bit carry-less multiplication too. It does 43 to 50 GB/s, half the speed of a copy within the cache
and more than that of a copy beyond it. The store already uses it, while `crc-fast` brings six more crates even without its default features, to save up to 14% of a
few percent on large records. XXH3 picks its vector width when it is compiled, so a portable build has half the speed. It also promises nothing, whereas
CRC-32 finds every one or two flipped bits, and every burst of up to 32. Other damage passes once in 4 billion times. A link
would have been named very often by then, so CRC-64 was not worth its cost on small chunks.

## The framing

There is one, in `control/src/seal.rs`, and [the router's design](../crates/router/DESIGN.md#checksums-between-machines) gives its format. The alternatives below were weighed on paper, and not built.

- **A seal beside the bytes, not fields in a record's head.** The head is shared with the ranks' rings, which need no check. A seal takes its body as a list of slices, at
  both ends, so a router could send from the ranks' own memory and receive into it. It must then hold back its word to the rank until the check has passed.
- **A chain, not a counter.** The seal's check continues from the one before. That costs no bytes, and unlike a counter it also refuses the right chunk of another stream.
- **Small records share a seal.** Under 1,000 bytes, a copy costs 11 ns at most. A seal of its own would cost four CRCs, 12 bytes and a slice in `sendmsg`.
  A larger record is sealed where it lies, just after it was written, and the reader collects it in the buffer that becomes the record. So it is copied no more often than before.
- **Each hop, not end to end.** A relay sorts a spread's segments into new parcels, so it must trust their lengths. Between check and seal the bytes are only in memory, which is assumed to have ECC.
- **Nothing within a machine,** for the same reason.

Three things had to change around it:

- Agents took any bytes as a sign of life. A link that damaged every message would have looked healthy for ever. Now only a sound chunk counts, so
  messages go in chunks no longer than a padded heartbeat.
- An agent called back at once when a link closed. With endless damage that is a busy loop, so after a second close it waits a quarter of a beat.
- A damaged handshake failed its proof and was tried again, but the user was told of "another secret". Its pieces are now sealed and start with a fixed mark. Bytes with neither
  a sound seal nor the mark are another program's, and raise no alarm. Earlier releases look like that too, so a host that runs one is now absent, where it used to be refused by name.

## What follows a mismatch

Asking for the chunk again would mean keeping all that is unacknowledged a second time, which costs memory on every link for an event that is rare. So the attempt ends, as for any broken link.
It waits out the usual grace of 1.6 s, though the cause is known, so that a bad second cannot spend all the restarts. Meanwhile the router beats on and throws away what comes. Otherwise the
far end could report silence first, and the damage would go unnamed.

Agents repeat their state on each new link, so a damaged message costs only a call. But a result of 100 MB might never cross a link whose heartbeats do. The fifth damaged message therefore ends
the attempt, and `--max-restarts` bounds the whole.

At first no host was left out for damage, so one bad network card ended a job of any size with 75. The reason given was that a cut is seen to heal, while a link that damages one chunk in a million passes
heartbeats all along. But nothing shows that dying ranks have healed either, and a probation that doubles serves for them. Damage now uses the same one, after three attempts with no progress.

The receiver finds the damage, but either end may cause it. Three rules for whom to blame:

| rule | result |
| --- | --- |
| the sender | Not built. A bad receiver would have its senders left out one by one, until the rest were too few. |
| the end of the latest link that has had most partners | Failed in the simulation, with one bad sender and one bad receiver among seven. The sender's links counted against every sound host, so four were left out, and the job ended with 75. |
| **cover all links since the last progress, each time with the host that has most** | Chosen. It is worked out anew after each attempt, so a host that was blamed wrongly is back in the next. |

A proxy then flipped a bit every 5 to 100 KB on all links of one host, inward, outward or both, with three to five hosts at the default timeout. In all five runs that host alone was left out after
three restarts. Answers of `ising-200k` paused for 8.5 to 10.2 s, under a load of about 90, and all 695 were right.

One case is left. If the leader's very last message is damaged and no third host relays it, the other host waits for the leader through all of its restarts, and exits with 75. That took 23 s at
`--timeout 2s`. Nothing is lost. The leader could stay to take a new call, but its port would then meet the next command of a script, which it refuses as another job.

## The cost

`hashferry run -n P --machines M --no-commit -- time-rounds`, over loopback, with release builds of `30f970d` and of this change in turn, five times each. Milliseconds: the median, and the best to the worst.
The 16 cores were shared with compilers, and the machine's load was 49 to 83.

| P, M | values | open round, before | after | replay, before | after |
| --- | --: | --- | --- | --- | --- |
| 4, 2 | 1,000 | 0.151 (0.065 to 0.163) | 0.163 (0.041 to 0.184) | 0.089 (0.033 to 0.145) | 0.081 (0.033 to 0.113) |
| 4, 2 | 100,000 | 0.57 (0.47 to 0.78) | 0.60 (0.18 to 0.70) | 0.55 (0.18 to 0.75) | 0.46 (0.22 to 0.69) |
| 4, 2 | 6 million | 24.2 (16.1 to 29.1) | 22.1 (13.6 to 27.8) | 22.0 (18.5 to 30.3) | 24.7 (20.4 to 32.0) |
| 32, 8 | 1,000 | 1.98 (1.15 to 2.57) | 1.51 (1.22 to 2.34) | 1.30 (1.00 to 2.48) | 1.26 (0.69 to 1.97) |
| 32, 8 | 100,000 | 3.04 (1.00 to 5.24) | 2.64 (1.06 to 6.88) | 2.36 (0.93 to 3.53) | 2.26 (0.98 to 6.13) |
| 32, 8 | 6 million | 33.7 (13.6 to 46.5) | 26.7 (16.7 to 40.4) | 19.9 (12.7 to 49.5) | 21.2 (16.5 to 36.5) |

Runs differ several times over, so these show only that nothing large has changed. A profile says more. These are the shares of `perf record -e cpu-clock`, kernel included, over the
whole program, which also reduces up to 40,000 words:

| P, M | values | CRC, of all CPU time | CRC, of the routers' | the rest of the framing, of the routers' |
| --- | --: | --: | --: | --: |
| 4, 2 | 1,000 | 3.9% | 8.8% | 0.1% |
| 4, 2 | 6 million | 1.9% | 10.1% | 0.3% |
| 32, 8 | 1,000 | 2.2% | 3.7% | 0.4% |
| 32, 8 | 6 million | 2.3% | 5.1% | 0.5% |

The last column misses what was inlined, and the copies of small records. Loopback is the cheapest network, so a real one should show smaller shares. None was measured.
Second copies take one CRC at each end, as before.
