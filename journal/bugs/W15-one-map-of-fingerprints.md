# Every job had the same keys that collide

**Found by** a model that wrote none of the code, testing the propagator.

**How it showed.** On 46 qubits, one gate gave the value 0 for -0.644. The finder had worked out a string whose fingerprint is 0.

**Cause.** Fingerprints are linear in the key, and the map was fixed. So the stated chance of 2^-88 held only for strings that
were chosen without regard to it.

**Fix.** The map is drawn from the circuit's digest. Putting a colliding string into a job now changes the map. Runs of one job
keep their bits.

**Cost.** An unfinished build of 94b79f1 starts over, since it has filed terms under the old map.

**Tests.** `strings_that_collide_under_one_map_of_fingerprints_stay_apart`, in `crates/workloads/src/pauli/tests/numbers.rs`.

Large builds have since got [wider fingerprints](../wide-fingerprints.md).

**What is left, and why no fix keeps today's memory.** The chance stays: one job in six million at ten billion terms. Nearly all of it is among filed terms, which
keep no key. To have none, the file must answer exactly whether a key is in it. It must then differ for any two sets of N keys, and there are about
`(2^b / N)^N` of those, for keys of `b` bits. So it takes at least `b - log2 N` bits a term: 221 for ten billion keys of 127 qubits, where a term has 88 at most.
Keys that are sparse take fewer, but nothing makes a job's keys sparse. Any smaller file is wrong for some sets, and can only make those unlikely.

Each further byte of a fingerprint would divide the chance by 256, and add 7% to a filed term. A notice is also full, at 16 bytes: 88 bits, 38 of a visit, and two flags.
Making a filed term's key again from the record of its visit would be exact and take no memory. But that record lies on another rank, so each term that
comes back to life would take a further round, and the decoding of a block.
