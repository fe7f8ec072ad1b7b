# An overlay on a hidden tmpfs passed for a disk

**Found by** a model that wrote none of the code, reading the journal for losses that it admits.

**How it showed.** In a container whose overlay writes to memory, the default folder went there with no warning. Its commits would not outlast a reboot.

**Cause.** An overlay was matched with the mounted tmpfs of its size, and a container does not see that mount.

**Fix.** Before a default folder goes on an overlay, the launcher writes and syncs 4 KiB there. The kernel counts a thread's bytes that are bound for a disk. If it has counted the write, and none of it for a disk, the overlay is in memory.
A warning on every overlay would have been false in most containers.

**Cost.** One synced page for each launch whose default folder lies on an overlay. A kernel without those counts gives the old outcome.

**Test.** `a_default_folder_passes_over_an_overlay_on_a_hidden_tmpfs`.

**The manual on `rsync`.** The same list said that a restore by `rsync --inplace --delete` goes unseen. A tester ran the real command in seven ways, and each was noticed. The manual no longer says so.
