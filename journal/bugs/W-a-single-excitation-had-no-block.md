# A single excitation had no block

**Found by** a model that wrote none of the code, testing the OpenFermion converter.

**How it showed.** Under `max_weight` the number of particles was 2.026 for 2, and under `max_length` its square drifted. The manual says that an excitation is one block.

**Cause.** Strings of two Majoranas change no length, so they got no block. They do change the weight, and break the pairs that exempt a long string.

**Fix.** A single excitation is a block.

**What failed.** Giving every hop a block. A Hubbard quench then no longer has monoprop's answer, which the manual promises too. So a real hop still comes loose.

**Cost.** Such a job is another job, with a new folder.

**Test.** `test_single_excitations_keep_the_number_of_particles` in `python/tests/test_fermions.py`.
