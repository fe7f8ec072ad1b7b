# A noise model missed parts of a circuit

**Found by** a model that wrote none of the code, holding the converter against Aer.

**How it showed.** A `preparation` got no noise: 0.917 for 0.787. Grown steps kept their noise at a `noise_factor` of 0. Errors on barriers, labelled delays and resets, and `pauli` gates went elsewhere than in Aer.

**Cause.** Only the main circuit was given the model and the factor, and every instruction was looked up by its label or else its name.

**Fix.** The preparation is converted with the model, and refused if it has noise, since only Clifford gates can be absorbed. `gates` takes `noise_factor=True`, and a job with a factor refuses converted rates that lack it.
At first it refused a fixed rate that was written by hand too, which a tester showed to be needless.
Instructions are looked up as Aer does it.

**Weighed and dropped.** Tying a step's rates to the factor unasked. A stored step would then differ from the same call's.

**Ruled out.** An error on `measure` changes the value, as it changes Aer's counts. The manual now says so.

**Cost.** None.

**Tests.** `python/tests/test_converted_fields.py` holds each instruction that Aer runs whole against Aer, with and without a label.
