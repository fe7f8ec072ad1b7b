# Checking the converters

Single gates were drawn by the generators in `python/tests/test_qiskit_input.py`, and each converted job's matrix was held against
Qiskit's `Operator`: 3,600 gates under Qiskit 2.6.3, and 2,400 under 2.0.0. The tests keep a seeded part of that.

## Wrong numbers

| input | what happened | now |
| --- | --- | --- |
| an evolution gate whose terms do not commute | one Trotter step: -0.942 for 0.242 | refused, also inside a composite or controlled gate |
| a matrix close to a simpler one, such as a short time step | Qiskit's circuit is that of the simpler one, off by up to 2e-5 a gate | the remainder's Pauli parts follow as small rotations, in two passes |
| a controlled matrix | Qiskit's circuit was off by up to 1e-7, and once in 200 draws by 1.7 | the same, or refused if it is off by more than 0.01 |
| an OpenFermion tensor | its conversion drops entries under 1e-8, so small units gave 0 | read entry by entry |
| a small operator that is not Hermitian | its imaginary parts were judged beside 1, and dropped | judged beside its largest coefficient, which also admits H @ H |
| `operator` with too few `qubits` | strings were cut short | refused where the rows show it |

## Choices

- **A chosen formula.** A gate stores `LieTrotter()` when it is given none, so an explicit single step looks like the default. It is
  refused too, and the message names `decompose()`.
- **Annotated gates** are expanded here. Qiskit 2.0.0 annotates a controlled gate exactly when it cannot synthesise it with unbound
  parameters, so asking Qiskit is no way out. A controlled rotation is 2^k commuting ones, with global phases kept as rotations
  about the identity. A fractional power takes the matrix, since RZ(θ)^½ and RZ(θ/2) differ beyond θ = 2π.
- **`qaoa_ansatz` under 2.0.0** has angles like `(2 + 0i) γ`, whose `gradient` raises. Differences of values would lose bits and
  need a test of linearity. The gradient of the angle times a spare parameter is an expression, and works in both versions.
- **OpenQASM.** `QuantumCircuit.from_qasm_file` knows the old gates, but puts them in place of a file's own gates of those names.
  `load` supplies only those that the file and its includes do not define.
- **Layouts.** After routing on a device of the circuit's own width, an observable with the layout and one without look the same. To
  refuse would stop correct programs, so this one case is a warning.
- **Labels.** To the Estimator, `"Z0"` is Z and a projector on two qubits. Here it would be meant as Z on qubit 0, so it is refused.

Under 2.0.0, Qiskit itself fails to synthesise about one in a hundred of the drawn matrices. Those are refused with its message.

Random circuits, `efficient_su2`, QAOA, generic matrices and LiH convert to the same bytes as before, so their folders still open.
Converting 45,000 gates takes 0.8 s of CPU, where it took 0.4.

The first test of controlled matrices also passed without the correction. One that did not showed that a gate with an open control
was corrected twice, once itself and once as the closed gate in its definition.
