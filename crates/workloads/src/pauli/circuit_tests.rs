//! Jobs with Clifford gates, an initial state or Majorana strings, held against the reference solver.

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use super::tests::{assert_matches_reference, jobs, named_job};
use crate::Mode;
use crate::job::{Additions, Axis, CLIFFORDS, Clifford, Factor, PauliJob};

/// Clifford gates and ones go on the qubits that the rotations act on.
pub(super) fn circuits() -> impl Strategy<Value = PauliJob> {
    let cliffords = vec((any::<Index>(), select(&CLIFFORDS[..]), 0..5u32, 1..5u32), 0..30);
    let additions = (cliffords, btree_set(0..5u32, 0..5), prop::option::of(0..8u32));
    (jobs(5, 80), additions).prop_map(|(job, (cliffords, ones, max_length))| {
        let spacing = job.qubits / 5;
        let clifford = |(after, (name, rules), first, step): (Index, (&str, &[&str]), u32, u32)| Clifford {
            after: after.index(job.gates.len() + 1),
            name: name.into(),
            qubits: [first * spacing, (first + step) % 5 * spacing][..rules.len() / 2].to_vec(),
        };
        let mut cliffords: Vec<_> = cliffords.into_iter().map(clifford).collect();
        cliffords.sort_by_key(|gate| gate.after);
        let initial_state = ones.into_iter().map(|qubit| qubit * spacing).collect();
        // A string that passes over idle qubits has both Majoranas of each.
        let max_length = max_length.map(|length| length * spacing);
        let max_weight = job.max_weight.filter(|_| max_length.is_none());
        PauliJob {
            max_weight,
            additions: Additions { cliffords, initial_state, max_length, ..Additions::default() },
            ..job
        }
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 160, rng_seed: RngSeed::Fixed(3), ..Default::default() })]

    #[test]
    fn random_circuits_match_the_reference(job in circuits(), processes in 1..5u32) {
        assert_matches_reference(&job, processes);
    }
}

#[test]
fn couplings_written_with_cx_gates_give_the_ranks_the_same_bytes() {
    let plain = named_job("ising-1m");
    let mut compiled = plain.clone();
    for (number, gate) in compiled.gates.iter_mut().enumerate() {
        if let [control, target] = gate.pauli[..] {
            let cx = |after| Clifford { after, name: "cx".into(), qubits: vec![control.qubit, target.qubit] };
            compiled.additions.cliffords.extend([cx(number), cx(number + 1)]);
            gate.pauli = vec![Factor { qubit: target.qubit, axis: Axis::Z }];
        }
    }
    assert_eq!(compiled.additions.cliffords.len(), 2 * 20 * 144);
    assert!(super::payload(&compiled, Mode::default()) == super::payload(&plain, Mode::default()));
}
