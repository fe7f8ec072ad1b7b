# Qiskit 2.0 refused `ctrl @ x` under a noise model

**Found by** a model that wrote none of the code, running the tests on the lowest versions that the package allows.

**How it showed.** With Qiskit 2.0.0, `ctrl @ x` in OpenQASM 3 was refused under a noise model that knew `cx`. So were `z`, `h`, `rz` and `p`.

**Cause.** The importer expected `control(annotated=True)` to return the standard gate. Qiskit 2.6 does so, and 2.0 returns an annotated operation, which no model knows.

**Fix.** The importer lists the gates that have a standard form with one control, and asks for that form.

**Test.** `test_standard_gates_keep_the_names_that_a_noise_model_knows` failed on 2.0.0, and now passes there. CI installs only the newest Qiskit.
