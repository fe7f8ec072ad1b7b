# A folder that was half emptied passed for damaged

**Found by** a model that wrote none of the code, running random histories of stops and resizes.

**How it showed.** A job on shared storage moved to fewer hosts, and was killed just after its first commit there. The next launch said `machine-4/data-5-1: No such file or directory; every rank has a whole copy elsewhere`.
Nothing was lost.

**Cause.** After that commit the inherited folders are emptied, in the order of their listing. An index that was left named data files that had gone.

**Fix.** The index goes first, and the folder is synced before the rest.

**Cost.** One sync for each inherited folder, once.

**Test.** `a_power_cut_while_an_inherited_folder_is_emptied_passes_for_no_damage`, in `crates/agent/src/simulation/disk_faults.rs`, fails without the fix.
