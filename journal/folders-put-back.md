# A folder that is put back from a backup

**The problem.** Of three machines, 2 was away while 0 and 1 committed to round 579. All stopped, 1's folder was put back
from a backup, and 1 and 2 started. They were a majority, resumed from round 120, and said nothing when 0 returned. The
final bits were right, which is why 40,000 simulated schedules had never shown it: none put a folder back.

To the two machines this is the same as "the job stopped at round 120, and 0 is lost", where they must go on. So no
message can tell the cases apart. Something outside the folder's bytes has to.

## Options

| option | verdict |
| --- | --- |
| After all agents have stopped, wait for every machine | Sound even for snapshots. But a power cut that also destroys one machine would then stop the job for good, and that is a promised recovery. |
| A witness file outside the folder | Where? A home folder is shared, `/var/tmp` is wiped between allocations, and a restore of the whole disk takes it along. |
| The ledger's inode number | `cp` over an existing file keeps it, ext4 gives a freed one out again at once, and some network file systems invent them. |
| The time of the write, stored in the ledger, against its `ctime` | Needs a tolerance for the server's clock and for stalls, and a quick restore falls inside it. |
| The `ctime` of a file that is never written again | Chosen, but not enough: `rsync -a` skips that file, since it has not changed. |
| The ledger's `ctime` later than its `mtime` | Chosen too. A write makes them equal, and a tool that keeps times makes them differ. Plain `cp` does not, and is caught by the row above. |

Neither needs a sync or a clock of ours. A false alarm, from `chmod -R` say ([since narrowed](bugs/H-sound-folders-passed-for-copies.md)), costs one notice and the need for all machines
at the next launch. The verdict is written into the ledger, since the next promise would wipe out the second sign before
the machine has caught up. A test cuts the power at each of 120 moments of that start.

A rename changes `ctime` alone, so the first ledger, which is made by one, looked like a copy. It now gets the same second
write as every later one.

## When all folders are copies

Refusing would be the strict reading, but moving a stopped job to another disk is a copy too, and worked before. With every
machine present nobody is left who could know better, so the job resumes, and says that later commits, if any, are undone.
Copies do not make up for *lost* folders while an original is left: that takes `--accept-loss`, like any other going back.

## Snapshots

A disk that goes back whole leaves no trace, so the loss can only be named afterwards. Comparing rounds fails once the job has
passed round 579 again, and comparing records raises false alarms, since a minority may rightly hold a record that was never
reported. So a ledger keeps the last commit that it knows was *reported*, and the commits that attempts have resumed from
since all machines last met. A returning machine's commit that lies off that line is named. The simulation fails any such
notice in a schedule that has put nothing back.

That a commit was reported is written without a sync, or each commit would take a third longer in syncs. A power cut can lose the
last such note, and the one before it then stands in. The first draft of the test made one commit before its power cut, and showed
just that.

## A second launch in a shared folder

A launch on fewer hosts inherits the other machines' folders, and removes them after its first commit. It locked only its own,
so if the live job had lost machine 0, nothing stopped it. An agent now holds the lock of every folder that it inherits.
Only probing them was rejected: the old majority could then start between the probe and the first commit.
