# A job is a list

Until `30f970d` the launcher [worked out](program-and-input.md) which files were a job's inputs, from inotify, times of access, open descriptors and a hook
in Python's start. That took about 3,200 lines. The README still listed ten ways for a change to go unseen, and the known bugs ten ways for a sound job
to be refused. Each patch was a better guess, and each had a next hole, because the kernel does not say who read or wrote a file. Four more faults were found later:
an input that was edited in mid-run gave a mixed answer, `run -- solver < deck` answered for no input, a set of strings gave other bits in each run,
and a cleaner that took the file `sources` ended a sound job.

Now the user and the ranks name the files, and [the manual](../docs/inputs.md) gives the rules. What is not on the list is the
solver's affair. The price is `--output` for an old result that an argument names, and `--input` for what a wrapper passes on.

That price proved to be wrong answers. The files `W20` to `W23` in [bugs](bugs) tell what the list has taken back since, and why loaded code is now watched.

Two other exact designs lost on paper. A snapshot of the working folder is bypassed by any absolute path. Watching opens takes root on Linux 4.18. (That holds only for fanotify, and [they are traced now](the-files-that-a-job-opens.md).)

## Where the list lives

None of the losers in this table and the next was built. Their sizes are worked out for 3,000 modules, whose list measures 145 KB.

| option | verdict |
| --- | --- |
| a file in each host's folder, as before | It can be lost, or be older than the commit. Most of the old rules for spares and take-overs mended that. |
| the ledger's record | The record rides on every report and is written twice at each commit. |
| the whole list in each rank's cuts | 600 MB for 4,096 ranks, in each attempt |
| **each host's list, once, in whichever of its ranks cuts first** | 145 KB a host. The commit's list is the union, so hosts pool their parts before any compares. |

The first idea was the first rank of each host. But a second rank can report a module after the first has cut at the same safe point, and a rank can be
several cuts ahead of another. So a cut takes whatever no cut at its own or an earlier safe point has.

A finished job makes no new commit, so `--accept-changes` would be needed at each later launch. The file `accepted` covers that one case. It names its commit,
and losing it costs only the option.

At first that file held only its host's part of the list, and replaced the annexes of whatever ranks the host ran later. On fewer machines, a library that only
another machine's ranks had loaded fell off the list, and could change unnoticed. Letting the file replace only its own ranks' annexes is not enough: a commit made
on one machine has rank 2's library in rank 0's annex. So each host now stores the list of all hosts, once they have agreed on it at the job's end. Any one file then binds
every name, and a host without one offers the commit's digests, which can only bring a refusal.

That left two ways to a stale answer with status 0. Both were reproduced.

| fault | the wrong guess | rule |
| --- | --- | --- |
| A finished step had imported a module. After any accepted change, even on one machine, that module could be edited unseen. | The new list is what the ranks report. They skip the step. | The commit's code is sought as at any resume, and listed as it is now. Only what is gone leaves the list. |
| A library that one machine had accepted from another checkout was sought by the others at the commit's path, or nowhere if it was new. A later commit then held it with no path at all. | Hosts need not exchange places. | While a change is accepted, each place is an entry on the leader's list. A host that later runs other ranks looks at all of them, and its commits keep what it has found. |

Listing unloaded code under its own name lost on paper. A machine whose ranks skip the old checkout would differ from one that loads the new, and no option could get past that. So such an entry has its
digest in its name, and gives way once a rank has loaded a file of that name. Refusing whenever a place is unknown would have been exact too, but stops every move to fewer machines.

The price is that a module which the program no longer imports stays on the list, since the state may rest on it. What a skipped step would import only in the changed program is still unknown: nothing runs it.

## Comparing hosts

Agents exchange whole states at every beat.

| option | verdict |
| --- | --- |
| each report has the list | 145 MB a beat at the leader of 1,000 hosts |
| one digest a host | Hosts load different sets, as when rank 0 plots, and a refusal could not name the file. |
| **hosts offer what the leader's list lacks, and it floods what some host has not heard** | Both are empty once they agree. The leader offers its own list whole, and the others 16,384 entries between them at a time. |

Nothing starts, is proposed or finishes while an offer is open. The simulation of the protocol has no lists. A seeded test drives this exchange alone, with lost directives.

## Edits in mid-run

A host looks at its inputs' stamps after each sync and before its vote. Before the sync would be too early, since a sync takes in the cuts that arrive meanwhile.
It looks again when its last rank is done, which covers the result and `--no-commit`, and when that has exited. Hashing a file whose stamp has moved would spare a job
from `touch`, but would miss an edit that was undone, so any new stamp stops it. Loaded code is not watched, since people rebuild while a job runs.

I took a file's stamp for enough. The independent check then swapped an input's folder, or a link to it, for 50 ms, and got a mixed answer with status 0. The way to each file
is now watched too. That is exact for links. A folder's rename shows as a `ctime` without an `mtime`, which a new file in it before the next vote would hide.
Stopping at any new `ctime` would stop every job that writes beside its input, and inotify does not see other hosts. A container's overlay gives the same sign when it
copies a folder up, as for a new `__pycache__`. The time of birth tells that apart.

`--accept-changes` holds only against the commit that the launch found. Otherwise a script that always gives it would accept an edit at a restart.

Files beyond 1 GiB used to go by size and time. All are hashed now. The value in `NAME=VALUE` counts as well as a whole argument, since `--deck=FILE` is too common to leave unchecked.

## Standard input

| option | verdict |
| --- | --- |
| read it to its end at the launch | hangs under ssh, srun and test harnesses, which leave an idle pipe |
| wait a moment for a first byte | a guess: a slow producer gives the answer for no input |
| read ahead, as `mpirun` does | eats the rest of `while read` loops and of `ssh host bash < script`, which the release left alone |
| **peek at one page, and take more only once the rank has read that** | chosen. The commit holds the length and hash of what was given, and whether it ended. |

A terminal cannot be given again, and a host that takes rank 0 over may have another input. There the rank's pipe holds one line break, and the job is refused if that is gone.
So only a job that reads is stopped.

## Python's hash seed

`run` sets it. Under `mpirun` nobody does, and it cannot be set once Python runs. A warning would leave the wrong answer. Refusing only a resume would let a job
run for days and then find its commits useless. So the first join is refused, unless it commits nothing.

## What a review found

A second model took the cases that the first design had left open. Each wrong answer below was reproduced with status 0, but for the edit within one tick, which
this machine's kernel stamps finely.

| fault | the wrong guess | rule |
| --- | --- | --- |
| An input's folder was swapped, put back, and gained a file. | inotify is no use, since it misses other hosts. | It is exact for this host, and asking only for `IN_MOVE_SELF` keeps its queue empty. Times still serve for other hosts. |
| An input was edited through a map that was already dirty. | Every write sets a time. | The launch writes the file's dirty pages out, so the next write faults. `sync_file_range` does that with no flush of the disk's cache for each file. `tmpfs` cleans no page, so its files are hashed before each vote. |
| An edit fell in the same tick as the write before it. | The same. | If an input is under five minutes old, the launch waits one tick: 10 ms, or 1 s where times are whole seconds. |
| A module's folder was replaced by an older one after the import. | Overlays make a folder's times useless for code. | They are ignored only on an overlay that has no times of birth. |
| A module of a skipped step had moved, lay in a container, or was shadowed by another checkout. | It will be compared when it is loaded. It never is. | Ranks report `sys.path`. The module is sought there, then at its old path, and the launch is refused if it is gone. Refusing at the old path alone would stop hosts that keep code in different places. |
| A module with a relative path was taken for its namesake after `chdir`. | A relative path that still leads to a file leads to the same one. | It must lead to one file from the rank's folder and from the launch's. |
| A module that put an object in its place in `sys.modules` was not listed. | Every entry there knows its file. | Python's path finder is asked for that name's file. |
| Python ran the old bytecode of a source that was edited within one second, at one size. The list had the new source, and a resume without the cache mixed the two. | A module is its source. | Outside installed packages, a cache that is no newer than its source is compared with that source, compiled again. |
| A library `libhashferry_model.so` was not listed. | The start of a name shows whose it is. | Whole names. |
| A job that had read an empty input took a silent pipe for one. | Whether a rank has read an empty input cannot be known. | See below. |

**Empty input.** A read at the end of a pipe leaves no trace, so every job launched with `/dev/null` counted as having read it. That refused sound jobs, as in a later
`while read` loop, and forced the guess that a silent pipe is empty. Now an input that is known to be empty is given as an empty memory file, whose time of access shows a read.
One that ends later gets the terminal's line break, and the attempt ends if that is read. Counting it as read would have spared that restart, but would refuse any job that
is launched once by a script and once over `ssh`. A socket with a message of no bytes would show the read too, but `/dev/stdin` cannot be opened on a socket.

**A refused launch wrote to the folder,** since the list was read only from an opened commit. The index alone finds it. So before its promise, each host that holds the
leader's newest commit compares its inputs. Its own newest would not do, since it may have missed an accepted change. A host that holds every rank's part also has
its ranks report their code first. With less, a name that is missing from its parts would pass for a change.

**Two sound jobs were stopped:** one whose `--input` folder got a `__pycache__`, and one that met a single stale handle. A look is now tried three times, and then ends the attempt.

The wait for a tick costs a launch with a fresh input about 6 ms: 22 to 23 ms against 15 to 17, for `run -n 1 --no-commit -- true FILE` in debug builds. Those are
means of ten launches, taken in turn three times, at a load of 210.

### What no look can find

The manual lists three changes that go unseen. In each, a harmless history ends in the very same state, so any rule that refuses one refuses both.

- *Another host swaps a folder, puts it back and adds a file.* The folder and its parent keep their inodes, and each has one new time as both `mtime` and `ctime`. So they have
  if the job writes a file in each. Network file systems send no events. Refusing both would stop every job that writes beside its input and in its working folder.
- *A module's folder is replaced after the import, and gains a file.* A module keeps its path, but neither the inode nor the bytes that it came from, and the folder is unknown until the rank
  reports it, so nothing can watch it. Its times and its parent's are those that two new `__pycache__` folders leave, as in the first run of any package. Only a hook in
  Python's start could tell, and that is what this design removed. Libraries are safe, since a mapping follows its file.
- *A file in `tmpfs` is edited through a map and changed back.* The kernel takes no part in either write, and the bytes and times are as before.

A private copy of each file would close all three, but absolute paths bypass it.

## Cost

The release and this version ran in turn, three times each after one run to warm up, on 16 cores of a shared machine with a load of 77 to 132. The new build had no LTO,
and had other changes too. Only large differences mean anything. Each of the 3,000 modules has 8 KB. Figures are the best and the worst run.

| job | release | now |
| --- | --: | --: |
| `collatz`, 2 ranks, whole run | 0.14 to 0.16 s | 0.16 to 0.20 s |
| the same, 64 ranks | 0.50 to 0.58 s | 0.59 to 0.66 s |
| the same on 64 machines | 1.39 to 1.53 s | 1.31 to 1.76 s |
| 2 ranks with an input of 1 GiB, which the release did not hash | 0.14 s | 0.45 to 0.59 s |
| Python, 16 ranks, one commit | 0.44 to 0.45 s | 0.44 to 0.46 s |
| the same with 3,000 modules | 1.77 to 2.42 s | 1.18 to 1.35 s |
| the same, 64 ranks | 7.0 to 10.3 s | 4.8 to 11.1 s |
| the same, 32 ranks on 32 machines | 3.4 to 7.6 s, 16.8 MB written | 2.6 to 6.1 s, 10.0 MB |
| one awaited commit of 4 Python ranks | 2.3 to 2.9 ms | 3.5 to 3.9 ms |
| the same with 3,000 modules | 3.1 to 4.8 ms | 3.7 to 5.7 ms |
| the same, 16 ranks on 16 machines | 9.7 to 21.5 ms | 23.4 to 31.0 ms |

A Python rank goes through `sys.modules` before each cut, which is what the last rows show. Its length alone would miss a reload. At the default pace, of a commit
every few seconds, that is under 1%. Libraries cost one call to the loader, whose count of loads says when the mappings are worth reading.

Reports first came in one message, and the agent of 64 such ranks peaked at 35 MB, against the release's 15. In messages of 64 files it takes 21 MB, in a debug build.
Switching the reports off moved no rank's peak by more than 0.13 MB. Nothing was run on 1,000 hosts or with 4,096 ranks.
