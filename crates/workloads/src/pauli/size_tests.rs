//! What a trial measures, held against what the ranks then charge, at its own P and at others.

use std::cmp::Ordering;

use hashferry::local::{self, Options};
use hashferry::{Prediction, Propagator};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::layout::Layout;
use super::tests::{doubling_job, jobs, named_job, string};
use super::{Count, Sizer};
use crate::job::{Angle, Axis, Gate, PauliJob, Term};

/// The job's count, and the most that a rank has charged by the end of an evaluation.
fn measure(job: &PauliJob, processes: u32) -> (Count, u64) {
    let ranks = local::run_with(processes, Options::default(), |world| {
        let circuit = Layout::new(job).circuit().0.finish();
        let algebra = Layout::new(job).algebra();
        let mut propagator = Propagator::new(world, circuit, algebra, &job.parameters, job.min_coefficient)?;
        let count = propagator.measure(world)?;
        propagator.evaluate(world, &job.parameters)?;
        Ok((count, world.budget().peak_bytes()))
    });
    ranks.unwrap().into_iter().max_by_key(|rank| rank.1).unwrap()
}

/// Threads have no floor in their accounts, so that is added.
fn assert_counts_hold(job: &PauliJob, process_counts: &[u32]) {
    let measured: Vec<_> = process_counts.iter().map(|&processes| (processes, measure(job, processes))).collect();
    for &(processes, (_, charged_bytes)) in &measured {
        let real_bytes = charged_bytes + Prediction::floor_bytes(processes);
        for (counted_at, (count, _)) in &measured {
            let need = Sizer::new(job).need(count, processes);
            // A count from more ranks has the scratch of each in its mean, which fewer do not add up.
            let ratios = match counted_at.cmp(&processes) {
                Ordering::Equal => 1.0..=1.5,
                Ordering::Less => 1.0..=2.0,
                Ordering::Greater => 1.0..=f64::from(*counted_at) / f64::from(processes) + 0.5,
            };
            assert_eq!(count.is_exact_at(processes), *counted_at == processes);
            let ratio = need.peak_bytes() as f64 / real_bytes as f64;
            assert!(ratios.contains(&ratio), "{need} from P = {counted_at}, for {real_bytes} at {processes}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(2), ..Default::default() })]

    #[test]
    fn a_count_covers_random_jobs_at_every_process_count(job in jobs(8, 150), processes in 2..9u32) {
        assert_counts_hold(&job, &[1, processes, 13]);
    }
}

#[test]
fn a_count_covers_a_lattice_and_a_few_huge_stages() {
    assert_counts_hold(&named_job("ising-200k"), &[1, 6, 16]);
    // Turning back makes every string matter.
    let mut job = doubling_job(17);
    assert_counts_hold(&job, &[1, 2, 24]);
    job.gates.extend(job.gates.clone().into_iter().map(|gate| Gate { angle: Angle::Fixed(-0.2), ..gate }));
    assert_counts_hold(&job, &[1, 2, 24]);
}

#[test]
fn a_count_covers_a_large_observable_with_small_angles() {
    let all_but = |left_out| string((0..200).filter(|&qubit| qubit != left_out).map(|qubit| (qubit, Axis::Z)));
    let observable = (0..100).map(|qubit| Term { pauli: all_but(qubit), coefficient: 1.0 }).collect();
    let job = PauliJob { observable, parameters: vec![0.01], min_coefficient: Some(4e-4), ..doubling_job(200) };
    assert_counts_hold(&job, &[2, 9]);
}

#[test]
fn a_count_repeats_itself() {
    let job = named_job("ising-200k");
    assert_eq!(measure(&job, 5), measure(&job, 5));
}

#[test]
fn pairs_that_only_create_a_dead_end_are_pruned() {
    let held_bytes = |qubits| {
        let job = doubling_job(qubits);
        let ranks = local::run(1, |world| {
            let circuit = Layout::new(&job).circuit().0.finish();
            let algebra = Layout::new(&job).algebra();
            let mut propagator = Propagator::new(world, circuit, algebra, &job.parameters, None)?;
            assert_eq!(propagator.build(world)?.pairs, (1 << qubits) - 1);
            Ok(world.budget().used_bytes())
        });
        ranks.unwrap()[0]
    };
    // Of a million more pairs, not a bit each is kept.
    let (few, many) = (held_bytes(17), held_bytes(20));
    assert!(many < few + (7 << 17) / 8, "{few} bytes, and then {many}");
}
