"""The Estimator in place of Qiskit's own, within qiskit-algorithms and qiskit-machine-learning."""

import numpy as np
import pytest

algorithms = pytest.importorskip("qiskit_algorithms")
pytest.importorskip("qiskit_machine_learning")

from qiskit import QuantumCircuit  # noqa: E402
from qiskit.circuit.library import efficient_su2, zz_feature_map  # noqa: E402
from qiskit.primitives import StatevectorEstimator  # noqa: E402
from qiskit.quantum_info import SparsePauliOp  # noqa: E402
from qiskit_algorithms import gradients, optimizers  # noqa: E402
from qiskit_machine_learning.neural_networks import EstimatorQNN  # noqa: E402

from hashferry.qiskit import Estimator  # noqa: E402

ENERGY = SparsePauliOp(["ZZ", "XI", "IX", "YY"], [1, 0.5, 0.3, 0.2])
ANSATZ, POINT = efficient_su2(2, reps=1), np.linspace(0.1, 1, 8)


def vqe(estimator):
    gradient = gradients.LinCombEstimatorGradient(estimator)
    solver = algorithms.VQE(estimator, ANSATZ, optimizers.L_BFGS_B(maxiter=2), gradient=gradient, initial_point=POINT)
    return [own for own, _ in solver.compute_minimum_eigenvalue(ENERGY, [ENERGY, 0]).aux_operators_evaluated]


def fisher_information(estimator):
    return gradients.QFI(gradients.LinCombQGT(estimator)).run([ANSATZ], [POINT]).result().qfis[0]


def evolution(estimator):
    problem = algorithms.TimeEvolutionProblem(ENERGY, 0.5, QuantumCircuit(2), aux_operators=[SparsePauliOp("ZI")])
    return algorithms.TrotterQRTE(estimator=estimator, num_timesteps=20).evolve(problem).aux_ops_evaluated[0][0]


def network(estimator):
    features, inputs = zz_feature_map(2), [[0.2, 0.9], [0.5, 0.4]]
    parts = {"input_params": features.parameters, "weight_params": ANSATZ.parameters, "input_gradients": True}
    own = EstimatorQNN(circuit=features.compose(ANSATZ), estimator=estimator, default_precision=0.0, **parts)
    return np.concatenate([part.ravel() for part in (own.forward(inputs, POINT), *own.backward(inputs, POINT))])


# Qiskit's own may take each step's exact exponential, and so differ by Trotter's error.
@pytest.mark.filterwarnings("ignore:.*one step of LieTrotter")
@pytest.mark.parametrize(
    ("case", "tolerance"), [(vqe, 1e-9), (fisher_information, 1e-12), (evolution, 1e-3), (network, 1e-12)]
)
def test_it_gives_what_qiskits_own_does(case, tolerance):
    with Estimator(1) as estimator:
        assert case(estimator) == pytest.approx(case(StatevectorEstimator()), abs=tolerance)
