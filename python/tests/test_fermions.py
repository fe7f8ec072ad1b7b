"""Fermionic problems on native ranks, held against OpenFermion's matrices and against monoprop."""

import itertools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from scipy.sparse.linalg import expm_multiply

import hashferry
from support import kill_a_rank

openfermion = pytest.importorskip("openfermion")

from openfermion import FermionOperator, hermitian_conjugated  # noqa: E402

from hashferry.openfermion import preparation, rotations, terms  # noqa: E402


def hubbard_quench(side: int, steps: int, **fields: Any) -> dict[str, Any]:
    """From the Néel state. Parameter 0 is the hopping's angle, and 1 the repulsion's."""
    sites = range(side * side)
    bonds = [(a, b) for a, b in itertools.combinations(sites, 2) if b - a == side or (b - a == 1 and b % side)]
    hops = [FermionOperator(f"{2 * a + spin}^ {2 * b + spin}") for a, b in bonds for spin in (0, 1)]
    pairs = [FermionOperator(f"{2 * site}^ {2 * site} {2 * site + 1}^ {2 * site + 1}") for site in sites]
    step = [gate for hop in hops for gate in rotations(hop + hermitian_conjugated(hop), parameter=0)]
    step += [gate for pair in pairs for gate in rotations(pair, parameter=1)]
    return {
        "kind": "pauli",
        "qubits": 2 * len(sites),
        "initial_state": [2 * site + sum(divmod(site, side)) % 2 for site in sites],
        "observable": terms(pairs[len(sites) // 2] + FermionOperator("0^ 0")),
        "gates": step * steps,
        "parameters": [-0.4, 1.6],
        **fields,
    }


@pytest.mark.parametrize("cut_off", [{}, {"max_length": 12}])
def test_excitations_have_the_value_of_a_state_vector_through_a_kill(cut_off: dict[str, int]) -> None:
    hamiltonian = openfermion.random_interaction_operator(6, real=False, seed=1)
    # The last one is of odd length, and mixes states of even and odd numbers of fermions.
    raised = [FermionOperator(text, 1j) for text in ("5^ 0", "4^ 2^ 3 0", "1^ 3", "5^ 4^ 1 2", "4^")]
    generators = [part + hermitian_conjugated(part) for part in raised]
    point, state = np.array([0.3, -1.1, 0.7, 2.0]), openfermion.jw_configuration_state([0, 2, 3], 6)
    for generator, angle in zip(generators * 2, [*point, 0.9] * 2, strict=True):
        state = expm_multiply(-0.5j * angle * openfermion.get_sparse_operator(generator, 6), state)
    gates = [gate for number in range(4) for gate in rotations(generators[number], parameter=number)]
    fields = {"kind": "pauli", "qubits": 6, "initial_state": [0, 2, 3], "parameters": np.zeros(4), **cut_off}
    gates = (gates + rotations(generators[4], angle=0.9)) * 2
    with hashferry.PauliJob({**fields, "observable": terms(hamiltonian), "gates": gates}, 3) as job:
        kill_a_rank(job)
        value, _ = job(point)
    assert job.summary["restarts"] == 1
    expected = openfermion.expectation(openfermion.get_sparse_operator(hamiltonian), state)
    assert value == pytest.approx(expected.real, abs=1e-11)


@pytest.mark.parametrize(("max_length", "min_coefficient"), [(4, None), (6, 1e-5)])
def test_a_truncated_quench_has_monoprop_s_values_gradients_and_operator(
    tmp_path: Path, max_length: int, min_coefficient: float | None
) -> None:
    monoprop = pytest.importorskip("monoprop")
    fields = hubbard_quench(3, 4, max_length=max_length, min_coefficient=min_coefficient)
    modes, ones = fields["qubits"], fields["initial_state"]

    def operator(entries: list[tuple[list[int], float]]) -> Any:
        products = {tuple(string): number * 1j ** (len(string) * (len(string) - 1) // 2) for string, number in entries}
        return monoprop.MajoranaOperator(products, modes)

    gates = [monoprop.ExpGate(operator([(g["majorana"], -g["scale"] / 2)]), g["parameter"]) for g in fields["gates"]]
    observable = operator([(term["majorana"], term["coefficient"]) for term in fields["observable"]])
    peer = monoprop.MajoranaPropagator(observable, ones, cutoff=max_length, lower_atol=min_coefficient)
    peer.build_graph(monoprop.Circuit(gates, modes, fields["parameters"], ones))
    with hashferry.PauliJob(fields, 4) as job:
        # It does not count the identity.
        assert job.terms == peer.size() + 1
        kill_a_rank(job)
        for point in (fields["parameters"], [-0.5, 1.1]):
            (value, gradient), expected = job(point), peer.expectation_value_and_gradient(point)
            assert np.r_[value, gradient] == pytest.approx(np.r_[expected], abs=1e-11)
    assert job.summary["restarts"] == 1

    hashferry.PauliJob({**fields, "gradient": False, "operator": {"folder": str(tmp_path), "above": 1e-3}}, 2).close()
    rows = np.concatenate(hashferry.operator_parts(tmp_path))
    strings = [np.flatnonzero(bits).tolist() for bits in np.unpackbits(rows["majorana"], axis=1, bitorder="little")]
    found = operator(list(zip(strings, rows["coefficient"], strict=True))).terms
    assert found == pytest.approx(peer.evolved_operator(fields["parameters"], atol=1e-3).terms, abs=1e-11)


@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
def test_blocks_keep_the_number_of_particles_under_a_limit_that_single_gates_break() -> None:
    raised = [FermionOperator(text, 1j) for text in ("5^ 3^ 1 0", "4^ 2", "6^ 4^ 2 0", "7^ 2^ 5 1", "6^ 3^ 4 1")]
    generators = list(enumerate(part + hermitian_conjugated(part) for part in raised))
    fields = {"kind": "pauli", "qubits": 8, "initial_state": [0, 1, 2], "parameters": np.ones(5), "max_length": 2}
    fields["observable"] = terms(openfermion.number_operator(8))
    for block in (True, False):
        gates = [gate for number, own in generators for gate in rotations(own, parameter=number, block=block)]
        with hashferry.PauliJob({**fields, "gates": gates}, 2) as job:
            kill_a_rank(job)
            value, gradient = job([1.5, 0.4, -0.9, 2.0, 0.7])
        assert (np.r_[value, gradient] == pytest.approx([3, 0, 0, 0, 0, 0], abs=1e-12)) == block


def test_a_layer_of_couplings_is_truncated_gate_by_gate() -> None:
    layer = sum((openfermion.QubitOperator(f"X{site} X{site + 1}") for site in range(9)), openfermion.QubitOperator())
    assert rotations(layer, angle=0.3) == rotations(layer, angle=0.3, block=False)


@pytest.mark.filterwarnings("ignore::hashferry.AccuracyWarning")
@pytest.mark.parametrize("is_pauli", [False, True])
def test_the_smallest_blocks_still_keep_the_number_of_particles(is_pauli: bool) -> None:
    spelling = openfermion.jordan_wigner if is_pauli else lambda operator: operator
    raised = FermionOperator("4^ 4 2^ 0", 1j) + FermionOperator("4^ 4 3^ 1", 0.7)
    gates = rotations(spelling(raised + hermitian_conjugated(raised)), angle=1.3)
    assert {len(gate["block"]) for gate in gates if "block" in gate} == {2}
    fields = {"kind": "pauli", "qubits": 5, "initial_state": [0, 1, 3, 4], "gates": gates}
    fields |= {"max_weight": 1} if is_pauli else {"max_length": 2}
    with hashferry.PauliJob(fields | {"observable": terms(openfermion.number_operator(5))}, 2) as job:
        assert job.evaluate().value == pytest.approx(4, abs=1e-12)


def test_a_generator_that_is_not_one_gate_is_refused() -> None:
    with pytest.raises(hashferry.InputError, match="must be real"):
        rotations(FermionOperator("1^ 0") - FermionOperator("0^ 1"), parameter=0)
    with pytest.raises(hashferry.InputError, match="do not commute"):
        rotations(openfermion.fermi_hubbard(2, 1, 1.0, 4.0), angle=0.1)
    with pytest.raises(hashferry.InputError, match="X0 Z1 and Z0 do not commute"):
        rotations(openfermion.QubitOperator("X0 Z1") + openfermion.QubitOperator("Z0"), angle=0.1)
    with pytest.raises(hashferry.InputError, match=r"\[0\] and \[1, 2, 3\] do not commute"):
        rotations(openfermion.MajoranaOperator((0,)) + openfermion.MajoranaOperator((1, 2, 3), 1j), angle=0.1)


@pytest.mark.parametrize("spelling", [lambda operator: operator, openfermion.jordan_wigner])
def test_a_pool_and_a_step_follow_the_reference_state(spelling: Callable) -> None:
    hamiltonian = openfermion.get_fermion_operator(openfermion.random_interaction_operator(4, seed=2))
    raised = FermionOperator("3^ 2^ 1 0", 1j)
    excitation = raised + hermitian_conjugated(raised)

    def exact(angle: float) -> float:
        state = openfermion.jw_configuration_state([0, 1], 4)
        state = expm_multiply(-0.5j * angle * openfermion.get_sparse_operator(excitation, 4), state)
        return openfermion.expectation(openfermion.get_sparse_operator(hamiltonian), state).real

    fields = {"kind": "pauli", "qubits": 4, "observable": terms(spelling(hamiltonian)), "gates": [], "gradient": False}
    fields |= {"preparation": preparation(FermionOperator("1^ 0^")), "pool": [terms(spelling(excitation))]}
    with hashferry.PauliJob(fields, 2) as job:
        result = job.grow(rotations(spelling(excitation), angle=0.7))
    assert result.value == pytest.approx(exact(0.7), abs=1e-12)
    assert result.slopes == pytest.approx([(exact(0.7 + 1e-5) - exact(0.7 - 1e-5)) / 2e-5], abs=1e-8)
    for state in (FermionOperator("1^ 0"), FermionOperator("1^ 1^"), excitation, [0, 1]):
        with pytest.raises(hashferry.InputError, match="one product of creation operators"):
            preparation(state)


@pytest.mark.parametrize(
    "random",
    [
        openfermion.random_interaction_operator,
        openfermion.random_quadratic_hamiltonian,
        openfermion.random_diagonal_coulomb_hamiltonian,
    ],
)
def test_a_hamiltonian_has_the_same_terms_in_any_units(random: Callable) -> None:
    hamiltonian, unit = random(3, seed=1), 2.0**-60
    expected = terms(openfermion.get_fermion_operator(hamiltonian))
    assert terms(hamiltonian * unit) == [{**term, "coefficient": term["coefficient"] * unit} for term in expected]


@pytest.mark.parametrize(("power", "limit"), [(1, {"max_weight": 4}), (2, {"max_length": 2})])
def test_single_excitations_keep_the_number_of_particles(power: int, limit: dict) -> None:
    raised = [FermionOperator(text, 1j) for text in ("5^ 0", "6^ 0", "6^ 1", "7^ 1")]
    gates = [gate for own in raised for gate in rotations(own + hermitian_conjugated(own), angle=1.0)]
    fields = {"kind": "pauli", "qubits": 8, "initial_state": [0, 1], "gates": gates, "errors": False, **limit}
    with hashferry.PauliJob({**fields, "observable": terms(openfermion.number_operator(8) ** power)}, 2) as job:
        assert job.evaluate().value == pytest.approx(2**power)
