//! Jobs with no gradient or with a check, held against the reference solver.

use hashferry::local;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::circuit_tests::circuits;
use super::layout::Layout;
use super::tests::{jobs, named_job, solve};
use super::*;
use crate::answer::{Fresh, Results};
use crate::job::{Cut, Method, PauliJob, Term};
use crate::{Job, reference};

fn fresh(answer: Answer) -> Vec<Fresh> {
    let Results::Fresh { evaluations, .. } = answer.results else { panic!("nothing was propagated afresh") };
    evaluations
}

pub(super) fn assert_matches_reference(job: &PauliJob, processes: u32) {
    let expected = fresh(reference::solve(&Job::Pauli(job.clone()), u64::MAX).unwrap().answer);
    let (found, norm) =
        (fresh(solve(job, processes)), job.observable.iter().map(|term| term.coefficient.abs()).sum::<f64>());
    let numbers = |own: &Fresh| {
        let replayed =
            Vec::from_iter(own.replayed.iter().flat_map(|own| own.gradient.iter().copied().chain([own.value])));
        [&[own.value, own.dropped / norm * own.dropped][..], &own.values, &own.slopes, &replayed].concat()
    };
    assert_eq!(found.len(), expected.len());
    for (found, expected) in found.iter().map(numbers).zip(expected.iter().map(numbers)) {
        assert_eq!(found.len(), expected.len());
        assert!(
            found.iter().zip(&expected).all(|(a, b)| (a - b).abs() <= 1e-12 * norm),
            "{found:?} is not {expected:?}"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(4), ..Default::default() })]

    #[test]
    fn random_circuits_match_the_reference(mut job in circuits(), is_checked: bool, processes in 1..5u32) {
        job.additions.method = if is_checked { Method::Checked } else { Method::Afresh };
        if !is_checked {
            let term = |gate: &crate::job::Gate| Term { pauli: gate.pauli.clone(), coefficient: -0.7 };
            job.additions.pool = job.gates.chunks(2).map(|gates| gates.iter().map(term).collect()).collect();
        }
        assert_matches_reference(&job, processes);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 6, rng_seed: RngSeed::Fixed(5), ..Default::default() })]

    #[test]
    fn larger_jobs_have_the_values_of_their_ends(mut job in jobs(7, 120), cuts in vec(any::<Index>(), 4)) {
        let cut = |cut: &Index| Cut { rotations: cut.index(job.gates.len() + 1), cliffords: 0 };
        job.additions.cuts = cuts.iter().map(cut).collect();
        job.additions.cuts.sort_by_key(|cut| std::cmp::Reverse(cut.rotations));
        (job.additions.method, job.max_weight) = (Method::Afresh, None);
        assert_matches_reference(&job, 4);
    }
}

#[test]
fn a_lattice_has_the_value_of_its_build_in_less_memory_and_grows_without_starting_again() {
    let mut job = named_job("ising-200k");
    job.additions.method = Method::Afresh;
    let shorter = PauliJob { gates: job.gates[271..].to_vec(), ..job.clone() };
    let circuit = |job| Layout::new(job).circuit().0.finish();
    let ranks = local::run(2, |world| {
        let algebra = Layout::new(&job).algebra();
        let mut propagator =
            hashferry::Propagator::new(world, circuit(&shorter), algebra, &job.parameters, job.min_coefficient)?;
        let mut rounds = [0; 2];
        let mut value = 0.0;
        for rounds in &mut rounds {
            value = propagator.propagate(world, &job.parameters, &[], |_, _| Ok(Vec::new()))?.value;
            *rounds = world.stats()?.rounds;
            propagator.grow(world, circuit(&job))?;
        }
        assert!(rounds[0] < rounds[1] && 4 * (rounds[1] - rounds[0]) < rounds[0], "{rounds:?}");
        let afresh_bytes = world.budget().peak_bytes();
        assert!((propagator.evaluate(world, &job.parameters)?.value - value).abs() < 1e-13);
        Ok((value, afresh_bytes, world.budget().peak_bytes()))
    });
    let (value, afresh_bytes, built_bytes) = ranks.unwrap()[0];
    assert!((value - 0.2612893789176823).abs() < 1e-13, "{value} is not monoprop's");
    assert!(afresh_bytes < built_bytes, "{afresh_bytes} bytes, against {built_bytes}");
}

#[test]
fn a_faded_term_is_dropped_unless_it_adds_to_the_value() {
    let gates = vec![r#"{"pauli": "Y0", "angle": 1}"#; 200].join(",");
    let text = format!(
        r#"{{"kind": "pauli", "qubits": 2, "gates": [{gates}], "min_coefficient": 2, "gradient": false,
            "observable": [{{"pauli": "Z0", "coefficient": 1}}, {{"pauli": "X0 X1", "coefficient": 1}}]}}"#
    );
    let Job::Pauli(job) = Job::parse(text.as_bytes()).unwrap() else { unreachable!() };
    let ranks = local::run(3, |world| {
        let (circuit, algebra) = (Layout::new(&job).circuit().0.finish(), Layout::new(&job).algebra());
        let mut propagator = hashferry::Propagator::new(world, circuit, algebra, &job.parameters, job.min_coefficient)?;
        propagator.propagate(world, &job.parameters, &[], |_, terms| {
            let mut count = 0;
            terms.each_batch(|_, coefficients| {
                count += coefficients.len();
                Ok(())
            })?;
            Ok(vec![count as f64])
        })
    });
    let found = &ranks.unwrap()[0];
    assert_eq!(found.sums, [1.0]);
    assert!((found.value / 1f64.cos().powi(200) - 1.0).abs() < 1e-12, "{}", found.value);
}
