# OpenQASM swallowed a gate, and refused a sum

**Found by** a model that wrote none of the code, testing the connectors in 0.3.0.

**How it showed.** In OpenQASM 2, a `gphase` with no semicolon took the next gate with it, in silence. In OpenQASM 3, `rx(t + 1)` within a gate's body was a `type error`.

**The causes.** A `gphase` was blanked up to the next semicolon. And Qiskit's importer has no rule for an angle plus an integer, a product of angles, or a number over an angle.

**The fix.** Only qubits may stand between a `gphase`'s closing bracket and its semicolon, or the line is named. An angle takes all four operations with any number.

**Tests.** `test_what_has_no_clear_meaning_is_named` and `test_the_angles_of_a_gate_are_plain_numbers`.

**Cost.** None. Each part of an expression is evaluated once, so a long sum stays linear.
