//! The growth of points away from a build, held against circuits that can be worked out by hand.

use std::f64::consts::{FRAC_PI_2, PI};

use hashferry::{Accuracy, Angle, ErrorMode, Evaluation, local};

use super::errors::{Job, X, Z, parameter};

const CUT_OFF: f64 = 0.02;
const GATES: usize = 16;

/// The build's angle, whose sine is under the cut-off, and others: with cosines that are 0, negative and 1.
const ANGLES: [f64; 7] = [0.015, 0.03, 0.06, FRAC_PI_2, 2.0, PI - 0.015, 0.0];

/// Each gate leaves `Z0` without its partner. They have so many parameters, and after each come some channels.
fn unpaired(angles: usize, channels: &[Angle]) -> Job {
    let turn = |gate: usize| (X | X << (2 + 2 * gate), parameter(gate % angles));
    let gates = (0..GATES).flat_map(|gate| [turn(gate)].into_iter().chain(channels.iter().map(|&rate| (X, rate))));
    // A negative rate enlarges the term again.
    let rates = ANGLES.map(|angle| if angle == 2.0 { -0.001 } else { angle / 100.0 });
    let point = |(angle, rate)| [vec![angle; GATES], vec![rate; 6]].concat();
    let points = ANGLES.into_iter().zip(rates).map(point).collect();
    Job { points, slope_floor: Some(0.0), ..Job::of_z(gates.collect(), &[], Some(CUT_OFF)) }
}

#[track_caller]
fn check_unpaired(job: &Job, processes: u32) {
    let loss = |angle: f64| (1.0 - angle.cos().powi(2 * GATES as i32)).max(CUT_OFF.powi(2));
    for (found, angle) in job.solve(processes).into_iter().zip(ANGLES) {
        let (growth, right) = (found.growth.unwrap(), (loss(angle) / loss(ANGLES[0])).sqrt());
        assert!((growth / right - 1.0).abs() < 1e-9, "{growth} for {right} at {angle}");
        assert!(right < 3.0 || found.errors.unwrap().accuracy == Accuracy::Strayed, "at {angle}");
    }
}

fn growths(job: &Job) -> Vec<Option<f64>> {
    job.solve(2).iter().map(|found| found.growth).collect()
}

#[test]
fn growth_is_that_of_the_unpaired_cosines_whatever_the_noise() {
    let rates = Vec::from_iter((GATES as u32..).take(6).map(|index| Angle::RateParameter { index, scale: 1.0 }));
    // Plans with counts and with keys, whose rates are counted, stored, or cosines like any other.
    for angles in [1, GATES] {
        for channels in [&rates[..0], &[Angle::Rate(0.001)], &rates[..1], &rates[..3], &rates[..]] {
            [1, 3].into_iter().for_each(|processes| check_unpaired(&unpaired(angles, channels), processes));
        }
    }
}

/// The pair of the last gate is pruned, and its cosine takes over a hundred times what truncation does.
#[test]
fn what_pruning_loses_hides_no_growth() {
    let mut job = unpaired(GATES, &[]);
    job.observable.push((Z << 60, 1.0));
    job.gates.push((X << 60, Angle::Fixed(0.8)));
    check_unpaired(&job, 2);
}

/// The limit refuses the partner of one more term, which is nearly all that the build drops. Pruning loses less than twice that.
#[test]
fn nor_does_it_under_a_limit_on_weight() {
    let mut job = unpaired(GATES, &[]);
    job.algebra.max_weight = 2;
    job.observable.extend([(Z << 60, 1.0), (Z << 58, 1.0)]);
    job.gates.extend([(X << 60, Angle::Fixed(0.4)), (X << 58 | X << 56 | X << 54, Angle::Fixed(0.3))]);
    check_unpaired(&job, 2);
}

/// Thousands of pruned pairs use up the room, and then comes the largest. Those that found none lose four times as much at twice
/// the angle.
#[test]
fn the_largest_loss_is_set_aside_however_many_came_before() {
    let pruned = |number: u64| (0..12).fold(X | Z, |string, bit| string | (number >> bit & 1) << (2 * bit + 2));
    let small = (1..2000).flat_map(|number| [(pruned(number), parameter(0)), (X, Angle::Fixed(0.3))]);
    let gates = small.chain([(pruned(2000), Angle::Fixed(0.8))]).collect();
    let job = Job { slope_floor: Some(0.0), ..Job::of_z(gates, &[&[1e-3], &[2e-3]], Some(1e-5)) };
    let growth = job.solve(1)[1].growth.unwrap();
    assert!((growth - 2.0).abs() < 0.01, "{growth}");
}

/// The plan is empty, since only the partner that was left out has a worth.
#[test]
fn every_other_point_has_strayed_from_a_plan_that_loses_nothing() {
    let blind = |angle: f64, cut_off| Job {
        observable: vec![(X | Z, 1.0)],
        slope_floor: Some(0.0),
        ..Job::of_z(vec![(X, parameter(0))], &[&[angle], &[angle + 1e-9]], Some(cut_off))
    };
    for job in [blind(0.01, 0.02), blind(0.0, 0.02), blind(0.0, 0.0)] {
        assert_eq!(growths(&job), [Some(1.0), Some(f64::MAX)]);
        assert_eq!(job.solve(1)[1].errors.as_ref().unwrap().accuracy, Accuracy::Strayed);
    }
}

#[test]
fn no_point_strays_from_a_build_that_has_all_pairs() {
    let gates = Vec::from_iter([X, Z, X].into_iter().enumerate().map(|(index, string)| (string, parameter(index))));
    let whole = |cut_off| Job::of_z(gates.clone(), &[&[0.3, 0.4, 0.5], &[2.0, -1.0, 0.7]], cut_off);
    assert_eq!(growths(&whole(Some(1e-9))), [Some(1.0); 2]);
    assert_eq!(whole(Some(1e-9)).solve(1)[1].errors.as_ref().unwrap().accuracy, Accuracy::Estimated);
    [None, Some(0.0)].into_iter().for_each(|cut_off| assert_eq!(growths(&whole(cut_off)), [None; 2]));
}

/// The first point is not the build's, so the baseline takes a pass of its own.
#[test]
fn growth_needs_no_probe_and_has_the_same_bits_in_any_order() {
    let job = unpaired(GATES, &[]);
    let found = local::run(2, |world| {
        let mut propagator = job.propagator(world)?;
        let modes = [ErrorMode::Off, ErrorMode::Paused, ErrorMode::On].map(|mode| {
            propagator.set_errors(mode);
            propagator.evaluate(world, &job.points[2]).unwrap()
        });
        Ok((modes, propagator.recorded().get(world, 1)?))
    });
    let (([off, paused, on], recorded), right) = (found.unwrap().remove(0), growths(&job)[2]);
    assert_eq!([off.growth, paused.growth, on.growth, recorded.growth], [None, right, right, right]);
    let numbers = |found: &Evaluation| (found.value, found.gradient.clone());
    assert!(numbers(&off) == numbers(&on) && paused.errors.is_none());
    assert_eq!(recorded.errors.unwrap().accuracy, Accuracy::Strayed);
}
