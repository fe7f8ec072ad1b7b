# Hosts were not compared on a package

**Found by** a model that wrote none of the code, testing upgrades.

**How it showed.** One host had a later version of an installed package, which imported one module more. A new job ran on both versions, and ended with status 0.

**Cause.** Reports are small, so a package's modules travel as one digest. Two of those were compared only if they covered the same modules. Files beyond the first 64 had the same gap.

**Fix.** A machine also sends the digest of each single file, until the leader has surely seen it: that is, until the leader has moved on from a step that the machine took after sending it.
The leader keeps them for the attempt, so it also compares modules that hosts import at different times.

**What failed.** A model that tested the fix found two gaps left. Modules that hosts imported in different attempts were not compared, so a machine now also sends those of its record. And a shard beyond the first 64 files
was seen to differ, but did not tie the ranks to their hosts.

The recorded modules then refused an accepted move to a new checkout, since their old paths still led to the old files. They are now left out under `--accept-changes`, and once a change has replaced them.

**Weighed and dropped.** Hashing a package's whole folder would not depend on what is imported, but takes thousands of calls on a file server from every host. Several digests for each package leave some modules unchecked.

**Cost.** The protocol has two more fields. In each attempt, a few reports of each host carry an estimated 60 bytes for each module. Under `--no-commit`, those of late imports stay in every report.

**Tests.** `test_hosts_are_compared_on_a_package_though_one_imports_more_of_it`, `hosts_are_compared_on_libraries_that_they_load_in_different_launches`, `nor_to_one_that_comes_after_many_files_of_its_own`, and the test in `crates/agent/src/sources/details.rs`.
