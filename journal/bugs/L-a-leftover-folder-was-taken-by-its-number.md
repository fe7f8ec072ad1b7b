# A host took a leftover folder by its number, and ignored its newer one

**Found by** a model that wrote none of the code, testing moves and changed host lists.

**How it showed.** A job's whole `--dir` was copied to each of three hosts, and made more steps there. When the hosts were listed in another order, each found a
folder of its new number, left from the move, and the later steps were undone with status 0. A launch on one host alone could leave such a folder too.

**Cause.** A host looked at its other folders only if it had none of its own number.

**Fix.** On disks that are not said to be shared, a host reads the ledgers of up to 32 other folders. If one is of this run, has a later commit and bears this host's
name, the two folders exchange their names. Where that is not so clear, as after the hosts were renamed, the launch is refused with 2 before it would go back behind a
commit that such a folder knows to have been reported.

**Cost.** Those readings, at each launch of a host that sees several folders.

**Tests.** `a_reordered_host_takes_its_own_folder_and_not_a_leftover` and `hosts_with_new_names_do_not_go_back_to_leftovers`, in `crates/cli/tests/end_to_end/platform/leftovers.rs`.
