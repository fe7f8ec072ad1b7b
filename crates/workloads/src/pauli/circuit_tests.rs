//! Jobs with Clifford gates, an initial state or Majorana strings, held against the reference solver.

use std::f64::consts::FRAC_PI_2;

use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use super::tests::{assert_matches_reference, jobs, named_job, solve};
use crate::answer::Results;
use crate::job::{Additions, Angle, Axis, CLIFFORDS, Clifford, Factor, Method, PauliJob, Term};
use crate::{Job, Mode, reference};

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

/// Moves the Clifford gates before the first few rotations to the preparation, and drops those rotations.
fn prepared(mut job: PauliJob, rotations: usize) -> PauliJob {
    let Additions { cliffords, preparation, .. } = &mut job.additions;
    job.gates.drain(..rotations);
    cliffords.iter_mut().for_each(|gate| gate.after = gate.after.saturating_sub(rotations));
    *preparation = cliffords.extract_if(.., |gate| gate.after == 0).collect();
    job
}

fn uncut(job: PauliJob) -> PauliJob {
    let additions = Additions { max_length: None, ..job.additions };
    PauliJob { max_weight: None, min_coefficient: None, additions, ..job }
}

fn norm(job: &PauliJob) -> f64 {
    job.observable.iter().map(|term| term.coefficient.abs()).sum()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(6), ..Default::default() })]

    #[test]
    fn a_preparation_gives_the_ranks_the_bytes_of_the_same_gates_put_first(job in circuits(), first: Index) {
        let rotations = first.index(job.gates.len() + 1);
        let job = prepared(job, rotations);
        let mut inline = job.clone();
        inline.additions.cliffords.splice(..0, std::mem::take(&mut inline.additions.preparation));
        assert!(super::payload(&job, Mode::default()) == super::payload(&inline, Mode::default()));
        assert_matches_reference(&job, 2);
    }

    #[test]
    fn a_pool_has_the_slopes_of_its_gates_put_after_the_preparation(job in circuits(), first: Index) {
        let rotations = first.index(job.gates.len() + 1);
        let mut job = uncut(prepared(job, rotations));
        let candidates: Vec<_> = job.gates.iter().take(6).map(|gate| gate.pauli.clone()).collect();
        let mut longer = PauliJob { evaluate_at: Vec::new(), ..job.clone() };
        for pauli in &candidates {
            let angle = Angle::Parameter { index: longer.parameters.len() as u32, scale: 1.0 };
            longer.gates.insert(0, crate::job::Gate { pauli: pauli.clone(), angle });
            longer.parameters.push(0.0);
            longer.additions.cliffords.iter_mut().for_each(|gate| gate.after += 1);
        }
        let Results::Pauli { evaluations: expected, .. } = solve(&longer, 1).results else { panic!("no gradient") };
        job.additions.method = Method::Afresh;
        job.additions.pool = candidates.into_iter().map(|pauli| vec![Term { pauli, coefficient: 1.0 }]).collect();
        for answer in [solve(&job, 3), reference::solve(&Job::Pauli(job.clone()), u64::MAX).unwrap().answer] {
            let Results::Fresh { evaluations, .. } = answer.results else { panic!("nothing was propagated afresh") };
            for (slope, wanted) in evaluations[0].slopes.iter().zip(&expected[0].gradient[job.parameters.len()..]) {
                assert!((slope - wanted).abs() <= 1e-12 * norm(&job), "{slope} is not {wanted}");
            }
        }
    }

    #[test]
    fn absorbed_quarter_turns_leave_the_value_and_the_gradient(job in circuits(), turns in vec(-5..6, 20)) {
        let mut job = uncut(job);
        for (gate, turns) in job.gates.iter_mut().step_by(2).zip(turns) {
            gate.angle = Angle::Fixed(f64::from(turns) * FRAC_PI_2);
        }
        let mut absorbed = job.clone();
        absorbed.write_quarter_turns_as_cliffords().unwrap();
        assert!(absorbed.gates.iter().all(|gate| gate.angle.quarter_turns().is_none()));
        let [expected, found] = [&job, &absorbed].map(|job| {
            let Results::Pauli { evaluations, .. } = solve(job, 1).results else { panic!("no gradient") };
            Vec::from_iter(evaluations.into_iter().flat_map(|own| own.gradient.into_iter().chain([own.value])))
        });
        assert!(expected.iter().zip(&found).all(|(a, b)| (a - b).abs() <= 1e-12 * norm(&job)), "{found:?}");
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
