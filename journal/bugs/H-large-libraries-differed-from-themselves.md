# Large libraries differed from themselves

**Found by** a model that wrote none of the code, attacking the comparison of hosts.

**How it showed.** Ranks loaded over 1 GiB of libraries, the same on every host. A host that was launched again ended the job with 2, since they "differed".

**Cause.** Beyond that allowance a file goes by its size, and which files those are depends on what a host has loaded and recorded. One host's hash was held against another's size.

**Fix.** A digest says which of its files were hashed. Hosts that differ in that are compared on sizes. It adds 18 bytes to a digest.

**Test.** `a_file_that_only_one_host_has_hashed_goes_by_its_size`, in `crates/agent/src/sources/agreement.rs`.
