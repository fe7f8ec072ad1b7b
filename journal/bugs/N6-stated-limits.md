# The stated limits, held against the brief

A model that wrote none of the code listed the limits that the manual and the journal admit. One that breaks a promise of the brief is a bug.
This is a reading, and nothing was run for it.

| limit | verdict |
| --- | --- |
| The slope bound is for each path, and errors add up. | No bug. The reference truncates alike, and the promise is to match it. |
| One machine has one copy, and of two neither can take over. | No bug. Crashes, pauses and cuts lose nothing, and a survivor of two cannot tell a cut from a death. |
| Links are not encrypted. | The brief asks for no more than the handshake. |
| A deadlock through a solver's own waits, or a rank that computes for ever, is not named. | No bug. The round blocks, which the brief allows, and a busy partner must never be called dead. |
| A hung disk is waited for for minutes. | No bug. It is named after `--timeout`. |
| One comparison on `chemistry-large` once never ended. | Not traced. It was on an engine that has since been replaced, and may have been the peer. |
| No answer comes while the host that reads `--points` is away. | No bug. Only that host has the input, and the job names it. |
| A rank in another network namespace, or under another user, cannot run. | No bug. It is named at the start, and nothing is committed. |
| A tape or declared state can stop for memory in mid-run. | It breaks the fifth promise for a solver that does not call `declare`, and has no fix: the library cannot know what a program will send. The first round says so, and the work is kept. |
| Some things are whole on every rank. | A bug where the job makes them large, as a `pool` does; see the files of B3. A point and its gradient are whole because the caller asks for that. |
| A layer cost an idle rank 4 bytes and a message. | It was a bug, and is fixed; see the files of B3. |
| `peak_rss_bytes` can be off by a megabyte. | No bug of ours. It is the kernel's figure, which the interface names, and `exact_peak_rss_bytes` stands beside it. |
| `--resize` is refused while a tape has layers. | No bug. The brief wants a job to run at a larger P, which it does from its start, and the refusal leaves the folder whole. |
| Qiskit 2.0.0 fails on some matrices, and rank files are not read. | No bug. Each is refused with its cause. |
