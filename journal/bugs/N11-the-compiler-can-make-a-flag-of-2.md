# The compiler can make a flag of 2

**Found by** our own tests, as [told here](../a-flag-that-was-2.md). A model that wrote none of the code traced it to LLVM, and wrote a first scan.

**Cause.** LLVM loads a flag that may be unset, and guards it by a `select`. If a branch lies between the two, the x86 backend trusts the flag's range and drops the mask.

**Fix.** We cannot mend the compiler. `scripts/flags/scan.py` runs in CI, on Cargo's release profile and on our own. It compiles each function with such a load twice, with the range and without, and fails
if the range costs a mask. It finds none in 276 units. The Python module is not scanned.

**What failed.** Listing every such load, or every difference in the code, gives dozens of harmless places. My first rule looked only at a `select` of single bits, and missed the sample, where it is of bytes.

**Cost.** Two optimised builds in CI.

**Test.** Under a compiler that gets `scripts/flags/sample.rs` wrong, the scan must find that first.
