# A restore was passed over if the hosts had been reordered since

**Found by** a model that wrote none of the code, trying suspected losses.

**How it showed.** A job was backed up with three steps, ran on in another order of hosts, and was restored with `cp -a` on every host. It served with six steps, and never mentioned a backup.

**Cause.** The backup landed beside the newer folder, which had another number. Of two folders on a host, an original always beat a copy, since a copy may be left over from a move.

**Fix.** A leftover was there before the job last ran, and a restored backup came after. So a copy whose ledger has arrived since the original's last write takes the host's number, in either order of hosts.
One such host catches up, as after any restore. If the job would go back, the launch is refused until the later folders are moved away: they would otherwise bar each later launch.

**Cost.** Two more looks at ledgers on a host that has several folders. A bare `--accept-loss` still takes the newest state that is whole.

**Test.** `a_backup_that_lands_beside_the_folders_of_another_order_is_not_passed_over`.
