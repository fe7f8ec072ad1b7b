# A restore kept a change that was accepted later

**Fixed.**

**Found by** a model that wrote none of the code, testing restores.

**How it showed.** A job was backed up, and then finished with another deck under `--accept-changes`. After `tar x`, it refused the backup's own deck, and took the other with no option.

**Cause.** The backup had no file `accepted`, so the later one stayed, and it named the restored commit.

**Fix.** The file also names the attempt that wrote it. An agent that finds it ahead of the ledger removes it. Passing it over would not do, since new attempts reach that number again. A file of `396046d6` has no such number, and stays.

**Cost.** A frame at the file's end.

**Test.** `a_backup_that_is_unpacked_over_a_folder_undoes_a_later_accepted_change`.
