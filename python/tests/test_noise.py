"""Qiskit Aer's errors and noise models, held against Aer's own density matrix."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import RXGate
from qiskit.quantum_info import Kraus, Pauli, SparsePauliOp
from qiskit_aer import AerSimulator, noise

import hashferry
import hashferry.qiskit
from support import kill_a_rank

OBSERVABLE = SparsePauliOp(["ZIZI", "IXYI", "IIIZ", "YIIX"], [1.0, -0.5, 0.25, 2.0])


def model() -> noise.NoiseModel:
    found = noise.NoiseModel()
    found.add_all_qubit_quantum_error(noise.depolarizing_error(0.04, 2), ["cx", "rzz"])
    found.add_all_qubit_quantum_error(noise.pauli_error([("X", 0.02), ("Z", 0.05), ("I", 0.93)]), ["rx", "id", "reset"])
    found.add_all_qubit_quantum_error(noise.pauli_error([("Y", 0.1), ("I", 0.9)]), "slow")
    found.add_quantum_error(noise.PauliLindbladError(["XZ", "IY"], [0.03, 0.01]), "cx", [2, 1], warnings=False)
    return found


def circuit() -> QuantumCircuit:
    found, angle = QuantumCircuit(4), Parameter("angle")
    found.reset(3)
    for layer in range(3):
        found.rx(angle, range(4))
        found.ry(0.4, range(4))
        found.append(RXGate(0.3, label="slow"), [layer])
        found.cx([2, 1], [1, 2])
        found.id(0)
        found.rzz(0.7, [0, 2], [1, 3])
        lopsided = noise.pauli_error([("XIZ", 0.03), ("IYY", 0.06), ("III", 0.91)])
        found.append(lopsided.compose(noise.depolarizing_error(0.1, 1), [1]), [3, 0, 2])
    return found


def simulated(angle: float) -> list[float]:
    bound = circuit().assign_parameters([angle])
    bound.save_density_matrix()
    state = AerSimulator(method="density_matrix", noise_model=model()).run(bound).result().data()["density_matrix"]
    return [state.expectation_value(string).real for string in OBSERVABLE.paulis]


def test_a_noisy_circuit_has_the_values_of_aer_before_and_after_a_kill() -> None:
    fields = hashferry.qiskit.job(circuit(), OBSERVABLE, [0.5], noise=model(), term_values=True)
    with hashferry.PauliJob(fields, 2) as job:
        result = job.evaluate([0.8])
        kill_a_rank(job)
        again = job.evaluate([0.8])
    assert result.term_values == pytest.approx(simulated(0.8), abs=1e-13)
    assert result.value == pytest.approx(OBSERVABLE.coeffs.real @ simulated(0.8), abs=1e-13)
    slope = OBSERVABLE.coeffs.real @ np.subtract(simulated(0.8 + 1e-5), simulated(0.8 - 1e-5)) / 2e-5
    assert result.gradient == pytest.approx([slope], abs=1e-8)
    np.testing.assert_equal(vars(again), vars(result))


def test_term_values_line_up_with_strings_that_repeat_or_have_no_weight() -> None:
    places = [0, 1, 0, 1]
    observable = SparsePauliOp(OBSERVABLE.paulis[places], [0, 1 + 1j, 0, 2 - 1j])
    fields = hashferry.qiskit.job(circuit(), observable, [0.5], noise=model(), term_values=True)
    with hashferry.PauliJob(fields, 2) as job:
        result, right = job.evaluate(), np.array(simulated(0.5))
    assert np.r_[result.term_values, result.value] == pytest.approx(np.r_[right[places], 3 * right[1]], abs=1e-13)


def test_a_noise_factor_is_a_last_parameter_that_scales_every_rate() -> None:
    flipped = QuantumCircuit(1)
    flipped.append(noise.pauli_error([("X", 0.1), ("I", 0.9)]), [0])
    with hashferry.PauliJob(hashferry.qiskit.job(flipped, "Z", noise_factor=1), 1) as job:
        values, slopes = job.evaluate_all([[0], [1], [3]])
    assert values == pytest.approx([1, 0.8, 0.8**3], abs=1e-15)
    assert slopes[:, 0] == pytest.approx(np.log(0.8) * values, abs=1e-15)


def test_the_estimator_takes_a_noise_model() -> None:
    with hashferry.qiskit.Estimator(2, noise=model()) as estimator:
        (result,) = estimator.run([(circuit(), OBSERVABLE, [0.8])]).result()
    assert result.data.evs == pytest.approx(OBSERVABLE.coeffs.real @ simulated(0.8), abs=1e-13)


def test_a_pauli_channel_may_be_written_with_any_matrices() -> None:
    strings = [Pauli(label).to_matrix() for label in ("II", "XY", "ZI", "IX")]
    errors = [
        noise.phase_damping_error(0.1).tensor(noise.phase_damping_error(0.3, canonical_kraus=False)),
        noise.thermal_relaxation_error(np.inf, 2.0, 0.3).expand(noise.pauli_error([("Y", 0.1), ("I", 0.9)])),
        noise.kraus_error([chance**0.5 * own for chance, own in zip((0.8, 0.1, 0.06, 0.04), strings, strict=True)]),
    ]
    own = QuantumCircuit(4)
    for qubit, error in enumerate([*errors, Kraus(errors[2].to_quantumchannel())]):
        own.u(0.5, 0.6, 0.7, range(4))
        own.append(error.to_instruction(), [qubit, (qubit + 2) % 4])
    with hashferry.qiskit.Estimator(1) as estimator:
        value = estimator.run([(own, OBSERVABLE)]).result()[0].data.evs
    own.save_density_matrix()
    state = AerSimulator(method="density_matrix").run(own).result().data()["density_matrix"]
    assert value == pytest.approx(state.expectation_value(OBSERVABLE).real, abs=1e-13)


@pytest.mark.parametrize(
    ("error", "cause"),
    [
        (noise.amplitude_damping_error(0.1), "'kraus'"),
        (noise.reset_error(0.1), "'reset'"),
        (noise.coherent_unitary_error(RXGate(0.1).to_matrix()), "'unitary'"),
        (noise.depolarizing_error(1, 1), "fidelity of 0,"),
        (noise.pauli_error([("X", 0.6), ("I", 0.4)]), "fidelity of -0.2,"),
    ],
)
def test_any_other_channel_is_refused_by_name(error: noise.QuantumError, cause: str) -> None:
    plain, own = QuantumCircuit(2), noise.NoiseModel()
    plain.h(1)
    own.add_all_qubit_quantum_error(error, "h")
    with pytest.raises(hashferry.InputError, match=rf"'h' on qubits \[1\].*{cause}"):
        hashferry.qiskit.job(plain, "ZZ", noise=own)
    plain.append(error, [0])
    with pytest.raises(hashferry.InputError, match=rf"on qubits \[0\].*{cause}"):
        hashferry.qiskit.gates(plain)


def test_a_model_is_refused_where_some_of_its_noise_would_be_left_out() -> None:
    boxed, inner, own = QuantumCircuit(2), QuantumCircuit(2, name="box"), model()
    inner.cx(0, 1)
    boxed.append(inner.to_gate(), [0, 1])
    with pytest.raises(hashferry.InputError, match="gates within 'box'"):
        hashferry.qiskit.gates(boxed, noise=own)
    own.add_all_qubit_readout_error([[0.9, 0.1], [0.1, 0.9]])
    with pytest.raises(hashferry.InputError, match="ReadoutError"):
        hashferry.qiskit.job(inner, "ZZ", noise=own)
