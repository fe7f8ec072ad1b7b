# The operator's files, and what else a machine that was taken over can touch

## The problem

Each rank wrote a draft and renamed it. A rank that was frozen before it began its file did all that when it woke, two answers
later. A host that gave ranks back kept their old files. A finished folder that was run again wrote nothing, so the reader got
whatever another job had left. Nothing in a file said which answer it was of.

## Fencing

| option | verdict |
| --- | --- |
| check the epoch before the rename | the rank can freeze between the two |
| a folder for each answer, and a manifest that names the latest | The manifest's rename has the same race, it moves the documented paths, and with a folder on each host there is no one place for it |
| **a folder of drafts for each writing, which the next takes away** | chosen |

Every change to the operator's folder, removals included, is a rename into or out of the writer's own drafts. Once those are
gone, each fails in the kernel, however late it comes. A writer that makes its drafts after that must pass a commit before it
renames, and an old epoch gets none. So the ranks need not know their epoch. Under `--no-commit` only barriers stand in the way,
which is enough unless one machine ran all ranks.

The rank whose `mkdir` succeeds tidies for all that see the same folder. That is one rank on shared storage and one a host
otherwise, with no need to know which, and the folder is listed twice and not P times.

## Telling a whole set

The name is a sum of the files' hashes, so it is the same after any fault, and a relaunch can see that the files in place are
already right. It first followed the array, where numpy ignores it. The project's own test of stored folders read rows up to
the end of the file, and so would any reader without numpy. It is now a comment in the header; numpy refuses further keys.

A rank that found the disk full at first removed all drafts. Another then failed for the missing folder, and its message won
the race in 1 job of 29. Each now removes only its own.

## Other effects

| effect | finding |
| --- | --- |
| `status.json` on shared storage | A leader that woke after the job had finished wrote once more, and `status` took the newest file: "stopped", with old figures, in 2 tries of 3. It now goes by the epoch |
| a count file | It is keyed by job and program, holds its P, and has a checksum. A late one is as true as any, and a torn one is ignored |
| answers to requests | Rank 0 answers only after a commit, and the launcher takes the first answer to an id that no other launch has |
| the printed result | It comes with the majority's verdict. The host that woke printed the same one |
| what ranks print | A rank that wakes may print lines before it learns that its attempt is over, as lines may come twice after any restart |
| files that a solver of one's own writes | The library cannot fence them. The drafts above need only `commit` and `barrier` |
