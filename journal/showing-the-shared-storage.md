# Showing that a host sees the shared storage

**The problem.** With `--shared-storage` there are no second copies, and a mount point that lacks its mount looks like an empty folder. A host that was given ranks there [took the only copy](bugs/L-a-host-without-its-mount-took-the-only-copy.md).
A refusal is wrong, since a network disk may take a while to show a new name, and a mount may be seconds away.

## Options

The first four were ruled out by a case on paper, and were not built.

| a host counts once | outcome |
| --- | --- |
| it sees another machine's folder | A bare mount point keeps the folders of earlier launches in which this host had other numbers. |
| it reads another's ledger of this run | A first launch has none. And a job that was copied to the storage leaves such ledgers beneath the mount. |
| it reads the same id in a file of the job's folder | A copy has that id too. It is also a new stored file. |
| it finds a fresh mark of the leader's | The leader may be the host that lacks the mount. All others would then be kept out, and named. |
| it is in the largest group that has found each other's fresh marks (chosen) | It needs no new file, since each lock's claim already has a random number in its name. |

## The design

Each agent begins with its own mark as its *label*. The leader names a *witness*, and an agent that finds that one's mark takes its label. So equal labels mean one storage, and only the largest group is asked into an attempt.
The first witness is the leader. While no label has a majority, each has its turn. A label lasts for the agent's life, so a new leader asks nothing again.

Two things that seemed simpler are wrong:

- **Changing the witness as soon as another label is ahead.** A rebooted leader and the others would each take the other's label, and could swap for ever. So a turn lasts three beats at least, and turns get longer.
- **Trusting a mark that has been found.** A mount that comes under a running agent shows the mark, and hides the agent's own folder. So the agent checks after each look that it still holds its folder, and otherwise starts afresh.

## What is left

A job on one host has nobody to compare with. Without its mount, it starts a new job in the bare folder.
