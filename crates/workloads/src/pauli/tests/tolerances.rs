//! The manual's tolerances at their edges, held against whole numbers with 96 bits after the point.

use serde_json::{Value, json};

use super::numbers::{answers, bits, by_the_manual, counts, first_value, job, terms};
use super::*;

const ONE: f64 = (1u128 << 96) as f64;

/// How far one gate's rounding can part two coefficients, as the manual has it.
const ROUNDING: f64 = 1.7e-16;

/// Times a float of size 1 or less, to the last bit.
fn times(number: i128, factor: f64) -> i128 {
    let (fraction, exponent) = libm::frexp(factor);
    let digits = libm::ldexp(fraction, 53) as i128;
    let product = (number >> 52) * digits + (((number & ((1 << 52) - 1)) * digits) >> 52);
    product >> (1 - exponent).min(127)
}

/// The value and the slope of a job with no cut-off and one parameter, given the 64-bit sines and cosines.
fn exact(job: &PauliJob) -> [f64; 2] {
    let scale_of = |angle| if let Angle::Parameter { scale, .. } = angle { scale } else { 0.0 };
    let largest = job.gates.iter().map(|gate| scale_of(gate.angle).abs()).fold(1.0, f64::max);
    let unit = largest.log2().ceil().exp2();
    let (last, _) = by_the_manual(
        job,
        job.observable.iter().map(|term| (bits(&term.pauli), [(term.coefficient * ONE) as i128, 0])).collect(),
        |_, (x, z)| x == 0 || job.max_weight.is_none_or(|most| (x | z).count_ones() <= most),
        |angle, own, sign, other| {
            let (sin, cos) = libm::sincos(angle.at(&job.parameters));
            let [value, slope] = [0, 1].map(|part| times(own[part], cos) + i128::from(sign) * times(other[part], sin));
            let turned = i128::from(sign) * times(other[0], cos) - times(own[0], sin);
            [value, slope + times(turned, scale_of(angle) / unit)]
        },
    );
    let sum = |part: usize| last.iter().filter(|(term, _)| term.0 == 0).map(|(_, own)| own[part]).sum::<i128>() as f64;
    [sum(0) / ONE, sum(1) / ONE * unit]
}

/// How far apart the values are, and the slopes, in 1-norms: among the exact ones, the reference's and the solver's.
fn spread(job: &PauliJob) -> [f64; 2] {
    let norm: f64 = job.observable.iter().map(|term| term.coefficient.abs()).sum();
    let found = answers(job).map(|answer| [first_value(&answer), results(&answer).2[0].gradient[0]]);
    let all = Vec::from_iter(found.into_iter().chain([exact(job)]));
    [0, 1].map(|part| {
        let numbers = || all.iter().map(|one| one[part]);
        (numbers().fold(f64::MIN, f64::max) - numbers().fold(f64::MAX, f64::min)) / norm
    })
}

/// Those of the manual, for the value and the slope of a job with one parameter, in 1-norms.
fn tolerances(job: &PauliJob) -> [f64; 2] {
    let scales: f64 = job.gates.iter().filter_map(|gate| gate.angle.parameter()).map(|(_, scale)| scale.abs()).sum();
    let of_value = 1e-12 + ROUNDING * job.gates.len() as f64;
    [of_value, 1e-10 + scales * of_value]
}

/// `max_weight` leaves the gates about `X0 X1` without a pair, and pairs those about `X0`.
fn two_qubits(coefficient: f64, gates: Vec<Value>, parameter: f64) -> PauliJob {
    job(json!({
        "qubits": 2, "observable": terms(&[("Z0", coefficient)]), "gates": gates, "parameters": [parameter], "max_weight": 1,
    }))
}

/// The cosine is the float just under 1, and each product with the coefficient lies almost halfway between two floats.
fn worst_waits(waits: usize, turns: usize) -> PauliJob {
    let mut gates = vec![json!({"pauli": "X0", "parameter": 0}); turns];
    gates.extend(vec![json!({"pauli": "X0 X1", "angle": 1.5e-8}); waits]);
    two_qubits(0.500001, gates, FRAC_PI_2 / turns.max(1) as f64)
}

#[test]
fn a_value_holds_through_a_hundred_thousand_gates() {
    let step = [("X0", 1.0), ("Z0", 0.37), ("Y0", 1.9)]
        .map(|(pauli, scale)| json!({"pauli": pauli, "parameter": 0, "scale": scale}));
    // One gate in fifty has no pair, and its sine is just too large to be small.
    let step = step.iter().cycle().take(49).cloned().chain([json!({"pauli": "X0 X1", "angle": 0.0201})]);
    let job = two_qubits(1.0, step.cycle().take(100_000).collect(), 0.3);
    let [value, _] = spread(&job);
    assert!(value < 1e-12 && exact(&job)[0].abs() > 0.01, "{value:e} of {:?}", exact(&job));
}

#[test]
fn a_value_holds_through_thousands_of_small_gates_that_round_at_their_worst() {
    assert!(spread(&worst_waits(8_000, 0))[0] < 1e-12);
    assert!(spread(&worst_waits(40_000, 0))[0] < 40_000.0 * ROUNDING);
}

#[test]
fn a_replay_keeps_the_tolerances_through_tens_of_thousands_of_small_gates() {
    assert!(spread(&worst_waits(40_000, 0))[0] < 1e-12);
    assert!(spread(&worst_waits(40_000, 101))[1] < 1e-10);
}

#[test]
fn so_does_a_propagation_and_a_replay_whose_small_angles_all_differ() {
    let turn = |number: i32| json!({"pauli": "X0 X1", "angle": 1.5e-8 + 1e-20 * f64::from(number)});
    let mut job = two_qubits(0.500001, (0..40_000).map(turn).collect(), 0.0);
    assert!(spread(&job)[0] < 1e-12);
    job.additions.method = crate::job::Method::Afresh;
    assert!(answers(&job).iter().all(|answer| (first_value(answer) - exact(&job)[0]).abs() < 0.5e-12));
}

/// Each gate has a pair and undoes the last, so the solver rounds the same product the same way each time.
#[test]
fn small_gates_that_undo_each_other_keep_the_tolerance_of_each_gate() {
    let turn = |number: i32| json!({"pauli": "X0", "angle": if number % 2 == 0 { 1.5e-8 } else { -1.5e-8 }});
    let job = two_qubits(0.500001, (0..40_000).map(turn).collect(), 0.0);
    let (apart, tolerance) = (spread(&job)[0], tolerances(&job)[0]);
    assert!(apart < tolerance, "{apart:e} for a tolerance of {tolerance:e}");

    let gates = std::iter::repeat_n(json!({"pauli": "X0", "parameter": 0}), 101).chain((0..40_000).map(turn));
    let job = two_qubits(0.500001, gates.collect(), FRAC_PI_2 / 101.0);
    let (apart, tolerance) = (spread(&job)[1], tolerances(&job)[1]);
    assert!(apart < tolerance, "{apart:e} for a slope's tolerance of {tolerance:e}");
}

#[test]
#[should_panic = "they lie apart"]
fn known_issue_small_gates_that_undo_each_other_keep_a_value_to_1e_12() {
    let turn = |number: i32| json!({"pauli": "X0", "angle": if number % 2 == 0 { 1.5e-8 } else { -1.5e-8 }});
    let apart = spread(&two_qubits(0.500001, (0..40_000).map(turn).collect(), 0.0))[0];
    assert!(apart < 1e-12, "they lie apart by {apart:e}");
}

/// Floats of that size lie 1e-6 apart.
#[test]
fn a_slope_of_billions_keeps_the_tolerance_of_its_scales() {
    let turn = |number: usize| json!({"pauli": (["X0", "Y0"][number % 2]), "parameter": 0, "scale": 1e9});
    let job = two_qubits(0.7, (0..100).map(turn).collect(), 3e-10);
    let (apart, tolerance) = (spread(&job)[1], tolerances(&job)[1]);
    assert!(apart < tolerance, "{apart:e} for a tolerance of {tolerance:e}");
}

#[test]
fn the_errors_cover_the_rounding_of_many_small_gates() {
    let job = worst_waits(40_000, 101);
    let ([value, slope], errors) = (spread(&job), results(&solve(&job, 1)).2[0].errors.clone().unwrap());
    let norm = job.observable[0].coefficient;
    assert!(errors.value >= norm * value && errors.slopes[0] >= norm * slope, "{slope:e}, {errors:?}");
}

#[test]
fn they_cover_it_past_the_fixed_part_of_the_tolerances_too() {
    let undone =
        (0..40_000).map(|number| json!({"pauli": "X0", "angle": if number % 2 == 0 { 1.5e-8 } else { -1.5e-8 }}));
    for (turns, part) in [(0, 0), (101, 1)] {
        let gates = std::iter::repeat_n(json!({"pauli": "X0", "parameter": 0}), turns).chain(undone.clone());
        let job = two_qubits(0.500001, gates.collect(), FRAC_PI_2 / 101.0);
        let (apart, errors) = (spread(&job)[part], results(&solve(&job, 1)).2[0].errors.clone().unwrap());
        let error = [errors.value, errors.slopes[0]][part];
        assert!(error >= job.observable[0].coefficient * apart, "{apart:e}, {errors:?}");
    }
}

/// The proof that the tolerances can be no tighter. It uses neither the solver nor the reference.
#[test]
fn floats_that_are_turned_gate_by_gate_come_near_the_tolerances() {
    let in_floats = (0..9_100).fold(0.500001, |coefficient, _| coefficient * libm::cos(1.5e-8));
    let drift = (in_floats - exact(&worst_waits(9_100, 0))[0]).abs() / 0.500001;
    assert!(drift > 1e-12, "{drift:e}");
    // A slope is in proportion to the coefficient, and this one is the sum of the scales times it.
    let [_, slope] = exact(&worst_waits(9_100, 101));
    assert!(drift * slope.abs() / 0.500001 > 1e-10, "{slope}");
}

#[test]
fn a_slope_holds_at_the_largest_scales_that_the_manual_promises_it_for() {
    for (gates, scale) in [(1, 4e5), (10, 1.3e4), (100, 400.0), (1_000, 13.0), (5_500, 1.0)] {
        for tenths in [1, 4, 7] {
            let turn =
                |number: usize| json!({"pauli": (["X0", "Y0", "X0"][number % 3]), "parameter": 0, "scale": scale});
            let job = two_qubits(0.7, (0..gates).map(turn).collect(), f64::from(tenths) / 10.0 / scale);
            assert!(spread(&job)[1] < 1e-10, "{gates} gates of scale {scale}: {:?}", spread(&job));
        }
    }
    assert!(spread(&worst_waits(1_000, 550))[1] < 1e-10);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 60, rng_seed: RngSeed::Fixed(14), ..Default::default() })]

    /// Scales are so large that the tolerance of the slope is the one that follows from them.
    #[test]
    fn a_slope_is_within_the_rounding_that_its_scales_multiply(
        step in vec((0..6usize, -8.0..0.5f64, any::<bool>()), 1..14),
        steps in prop::sample::select(&[1, 3, 10, 100][..]),
        coefficient in 0.5..1.0f64,
    ) {
        let gate = |&(string, digits, is_fixed): &(usize, f64, bool)| {
            let (pauli, angle) = (["X0", "Y0", "Z0", "X0", "X0 X1", "Y0 Y1"][string], 10f64.powf(digits));
            if is_fixed { json!({"pauli": pauli, "angle": angle}) } else { json!({"pauli": pauli, "parameter": 0, "scale": 1e9 * angle}) }
        };
        let job = two_qubits(coefficient, step.iter().map(gate).cycle().take(steps * step.len()).collect(), 1e-9);
        let scales: f64 = step.iter().filter(|gate| !gate.2).map(|gate| 1e9 * 10f64.powf(gate.1) * steps as f64).sum();
        let unpaired_under = |sine: f64| {
            let gates = step.iter().filter(|gate| gate.0 >= 4 && 10f64.powf(gate.1).sin().abs() < sine);
            ((steps * gates.count()) as f64).max(if sine < 1.0 { 2.0 / (sine * sine) } else { 0.0 })
        };
        let unpaired = [2.0, 0.5, 0.2, 0.05].map(unpaired_under).into_iter().fold(f64::MAX, f64::min);
        let (drift, [value, slope]) = (ROUNDING * (1.4 * (job.gates.len() as f64).sqrt() + unpaired), spread(&job));
        prop_assert!(value < 1e-12 && slope < (scales * drift).max(1e-10), "{value:e} and {slope:e}");
    }
}

#[test]
fn with_no_cut_off_the_reference_takes_the_same_terms_for_cancelled() {
    let job = job(serde_json::from_str(include_str!("cancelling-blocks.json")).unwrap());
    let counts = answers(&job).each_ref().map(counts);
    assert_eq!(counts, [counts[0]; 3]);
}

/// The contribution is `sin 0.5 cos^40 0.3`, whose cosines the solver multiplies in another order than the reference.
#[test]
fn only_rounding_at_the_very_edge_can_decide_a_pair() {
    let contribution =
        times((0..40).fold(ONE as i128, |own, _| times(own, libm::cos(0.3))), libm::sin(0.5)) as f64 / ONE;
    for (beside, pairs) in [(-1e-14, 1), (1e-14, 0)] {
        let mut gates = vec![json!({"pauli": "X0", "angle": 0.5})];
        gates.extend(vec![json!({"pauli": "X0 X1", "angle": 0.3}); 40]);
        let min_coefficient = Some(contribution / (1.0 + 1e-9) * (1.0 + beside));
        let job = PauliJob { min_coefficient, ..two_qubits(1.0, gates, 0.0) };
        assert_eq!(answers(&job).each_ref().map(counts), [(1 + pairs, pairs); 3]);
    }
}
