# A host took a leftover folder by its number, and ignored its newer one

**Found by** a model that wrote none of the code, testing moves and changed host lists.

**How it showed.** A job's whole `--dir` was copied to each of three hosts, and made more steps there. When the hosts were listed in another order, each found a
folder of its new number, left from the move, and the later steps were undone with status 0. A launch on one host alone could leave such a folder too.

**Cause.** A host looked at its other folders only if it had none of its own number.

**Fix.** On disks that are not said to be shared, a host reads the ledgers of up to 32 other folders. If one is of this run, has a later commit and bears this host's
name, the two folders exchange their names. Where that is not so clear, as after the hosts were renamed, the launch is refused with 2 before it would go back behind a
commit that such a folder knows to have been reported.

**What failed.** A model that tested the fix found three gaps, of which two undid steps. A host with several folders and none of its new number took none, and looked at none. A leftover that an upgrade had named without a commit
passed for another run's. And leftovers that bore listed hosts' names stayed in place, so that the launch advised `--accept-loss`, which switched the refusal off. Now a folder whose line holds the chosen commit counts whatever its name,
and `--accept-loss` gives up only what a machine answers for.

**Cost.** Those readings, at each launch of a host that sees several folders.

**Tests.** The four about leftovers in `crates/cli/tests/end_to_end/platform/leftovers.rs`.
