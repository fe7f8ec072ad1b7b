# A program's own round was held against its propagator's journal

**Found by** a model that wrote none of the code, testing the library.

**How it showed.** A program ran one round, to share out its input, and then made a propagator. Under `--commit-every`, after one killed rank, every launch failed with "sends something else than before it was resumed".

**Cause.** Such a program runs from its top, so it repeats that round. The journal goes on from within the propagator's work, and the round was fed its first frames.

**Fix.** If the commit is a propagator's, any round that comes before the propagator has taken up its work drops the journal. The propagator then goes on from the image, with the same bits.

**Cost.** In such a program, the rounds that the journal held run again over the network, as they do at the default pace.

**Since then** [the propagator keeps no journal](../the-propagator-keeps-no-journal.md).

**Test.** `a_resumed_program_may_run_rounds_of_its_own_around_its_propagator`, in `crates/cli/tests/end_to_end/faults/resumed_builds.rs`.

## Its own layers

**How it showed.** Another such model retained a layer before it made its propagator. After a resume the next build freed it, so every launch failed with "never retained".

**Cause.** A new build freed all layers from the old one's first on. A resumed program retains its own again, and so after those. A restore that discarded a build freed every layer.

**Fix.** A build frees the layers that its plan names, and a restore only those of the commit.

**Test.** `a_new_build_frees_the_old_ones_layers_and_none_of_the_programs`, beside the other.
