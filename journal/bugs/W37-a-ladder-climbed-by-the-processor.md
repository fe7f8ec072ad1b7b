# A ladder's cut-offs depended on the processor

**Found by** a model that wrote none of the code, testing the engine in 0.3.0. It hid features from `cpuid`, and used no older processor.

**How it showed.** `ising-1m` under `-n 4 --fit --memory 8MiB` ended at 9.73e-4, 9.43e-4 or 9.31e-4, with values from 0.254 to 0.257. A stop and a move to another processor gave a fourth answer.

**Cause.** The next cut-off follows from the peak of a rank's charges. A build maps its keys by matrices, by planes or singly, whichever the processor can, and charged only the tables that it made.

**Fix.** Every processor is charged for the largest way's tables, at the same numbers of rows. It counts the planes' steps from the maps. Their worst case would have taken up to 120 KiB a rank at 128 qubits.

**Test.** `every_processor_is_charged_alike`, in `crates/propagator/src/build/mapper.rs`. The finder's script now ends at 1.01e-3 in all four ways.

**Cost.** On the newest processors, `plan` asks 55 KiB more for each of that job's ranks, of which none is resident. A stage takes 64 more lookups for each word of a key.
