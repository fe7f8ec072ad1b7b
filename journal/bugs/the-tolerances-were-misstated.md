# The tolerances were misstated

**How it showed.** The manual promised a value to 1e-12 of the 1-norm, and a slope to 1e-10. Two expected failures stood among the wrong answers. 40,000 tiny rotations that undo each other
end 4.4e-12 from the exact value, and scales of 1e9 give a slope of 3.5e10.

**Cause.** The promise was wrong, not the arithmetic. Each gate can round a coefficient by 1.7e-16 of it, the same way each time, and no float holds 3.5e10 to 1e-10. The answers' errors covered both.

**Fix.** A value's tolerance is `t = 1e-12 + 1.7e-16 N` for N gates, and a slope's `1e-10 + S t` for scales that add up to S. Carrying two floats for each term would mend only the value, at twice the memory, and was not tried.

Qiskit's merging of a `UCGate`'s blocks left the known issues too. Qiskit's own `Statevector` gives the merged value, so hashferry answers the circuit that it is given.

**Tests.** Both expected failures now hold the stated tolerance, and show that the tiny rotations use over half of it. The `UCGate`'s is held against `Statevector`.
