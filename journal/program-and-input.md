# A folder belongs to one program and its input

This design lasted until `30f970d`. [One list of files](a-job-is-a-list.md) has replaced it.

A folder was tied to the program's file name, its arguments and the solver's fingerprint. So after changing 0.98 to 0.90
in the tutorial's solver and rebuilding, a finished folder gave the old answer, and a stopped one gave an answer of
neither program. An edited input file or Python script did the same. The fingerprint could have covered all of these, but
it is the part that a user in a hurry leaves constant.

## Where the hashes go

| option | verdict |
| --- | --- |
| Into the job's identity, which labels every file | Folders of 0.1.0 would not open, a refusal could not say what changed, and carrying on would mean relabelling every file. |
| Into the commit record, agreed by all machines | Hosts rightly differ: each may have built its own binary, or hold its own shard under one name. |
| Into a file in each machine's folder, compared with that machine's own files | Chosen. A folder without one takes what it is next launched with. |

The price is that hosts are not compared with each other, and a spare with an empty folder is believed.

## When they are checked

The first plan was to check in the launcher, before anything starts. Three cases ruled that out.

- A rebuild while the job runs takes effect at the next restart, which no launcher sees as a launch.
- A host that refuses by itself looks absent. The others take over its ranks, and print the old answer.
- A script that crashed before its first commit must not need a flag once it is mended.

So the disk thread checks at each attempt's promise, when the ranks have loaded their program and nothing has been
written, and only if there is a commit. Its refusal ends the job on every host. It writes the record as the store opens, so
a launch that is refused for its P or fingerprint leaves the record alone.

## Telling output from input

`solver in.txt out.txt` names both. An output that does not exist at the first launch is easy. The hard case is one that is
left from an earlier run, against an input that the user edits while the job runs. Both change during the job. These were
weighed, not built, but for the last.

| option | verdict |
| --- | --- |
| Whatever changes while the job runs is its own. | Editing a script or input during a long run is common, and would give the mixed answer again. |
| Ask the user to declare outputs. | Every existing command with an output would be refused on its first resume. |
| Intercept `open`, by preloading or tracing. | Static binaries ignore the first, and the second slows ranks and keeps debuggers out. |
| fanotify, which names the writer | It needs root on the kernels that clusters have. |
| A read lease, whose breaker shows in `/proc/locks` | It blocks or fails the user's own `open`, misses a rename, and works only on one's own files. |
| inotify, by order: read first means input, written first means output | Chosen. It needs no rights, and each host sees its own ranks' reads, also on a network file system. |

Order alone misjudges a job that updates a file. Two rules mend the usual forms: a change within 1 s of the first read and
before the next commit is the job's (a counter), and so is one while a rank has the file open for writing (a database).
The window ends at a commit, so that no commit is ever followed by an edit that goes unseen. A job that reads a file and
replaces it much later is still refused, which is the safe side, and the message names the flag. So is one whose
old output a user looks at before the job first writes it, unless that file was empty.

Programs and scripts are never taken for output, so they need no inotify queue. A user has 128 of those by default.

## Cost

A launch hashes up to 1 GiB on each host, and knows the rest by size and time, since 1,000 hosts must not each read a
100 GB input to start. A restart reads only files whose inode, size or times have changed.

| `hashferry run -n 2 --dir d -- true FILE`, three runs, file in the page cache | seconds |
| --- | --: |
| no file, or one of 2 bytes | 0.010 to 0.011 |
| 1,000 MiB, hashed | 0.30 to 0.36 |
| 100 GiB, by size and time | 0.010 to 0.018 |

One of the project's own tests edited a named file between launches on purpose, to run more steps. It now passes
`--accept-changes`, which is the upgrade step for any such use.
