# A solver's own files go behind the fence

## The problem

Rank 0 writes its step to a shared file. Its host freezes, the others take over and finish, the host wakes, and the file goes back to step 3.
[The first look at this](bugs/L9-a-woken-rank-can-write-a-solvers-own-file.md) concluded that no fix exists, because the write is the solver's own call. That holds only while the
library has no call for writing. The operator's files already had a fence, in the `pauli` workload.

## Options

| option | outcome |
| --- | --- |
| A kernel timer that kills a frozen rank | Built earlier. It also kills every rank of a suspended job, and cannot call back bytes that are on their way to a file server |
| A recipe in the manual: a new name, a commit, a rename | It was there. It is wrong as given, since the host can freeze between the commit and the rename |
| The step writes a draft, then a commit, then the rename | On paper. The commit lies after the step's work, so a resumed job must either skip the step, and lose the file if the draft was on a lost disk, or run it twice on changed state |
| **Make the drafts' folder, commit, run the step, rename** | Chosen. The commit lies before the step, so a crash anywhere repeats an ordinary `once`, which may change state |

`World::write` and the operator now share `commit/drafts.rs`.

## Why it holds

A file changes only by a rename out of one writing's folder of drafts. That folder was made before a commit that succeeded, so any later attempt began after it was there.
A later attempt resumes either beyond the write, which means that every rank had passed the rename, or at its start. It then lists the earlier folders and takes them away before it writes, and the
woken rank's rename fails.

The commit is made again in each attempt that comes to the write, since each makes a new folder. It is left out of `test-resume`'s restarts, which would otherwise stop there for ever.
The journal of frames is given up after a write, since a recovery from a journal passes safe points without committing.

## What we got wrong on the way

- **A step may make the folder again.** `makedirs(dirname(path), exist_ok=True)` is in much saving code. After the folder was taken away, that brings it back and the rename would succeed.
  So the folder holds a mark that only the library makes, and the rename is refused without it.
- **One prefix for all drafts** would have two jobs of a parameter sweep, with one output folder, take each other's drafts away. The prefix is a hash of rank 0's file name.
- **Renaming only the draft** loses data in silence: `np.save("total", x)` writes `total.npy`. Everything in the drafts' folder is renamed.
- **Renaming over whatever is there** would replace a link, or `/dev/null` for root. Links are followed, and only plain files are replaced.
- **Running a `write` that an old release's commit lacks,** if only checkpoints lay between. The commit may hold changes that came after it, and those went into the file before the job was refused.
  It is now skipped like any new step, which also spared commits a list of the checkpoints still to come.
- **A rename forgets the old file's permissions,** so a private file became readable. The draft now gets them, and the drafts' folder is its owner's alone.
- **Leaving out all names that start with `.old-`,** as what was taken away does, lost a solver's file of such a name in silence.
- We meant to test the commit's part with one rank on three machines, where no barrier could tell a woken rank that it is alone. The launcher refuses that today, since every
  machine needs a rank. Barriers then show as much as the commit does. Hosts that run no ranks will make it necessary.

## Cost

One awaited commit, six barriers, and a sync of each file and of the folder. One rank for each folder does the renames.
