//! Rounding and the rules of truncation, held against answers that neither the solver nor the reference has found.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::SQRT_2;

use serde_json::{Value, json};

use super::*;

pub(super) fn job(mut fields: Value) -> PauliJob {
    fields["kind"] = json!("pauli");
    let Job::Pauli(job) = Job::parse(fields.to_string().as_bytes()).unwrap() else { panic!("not a pauli job") };
    job
}

pub(super) fn terms(terms: &[(&str, f64)]) -> Value {
    terms.iter().map(|(pauli, coefficient)| json!({"pauli": pauli, "coefficient": coefficient})).collect()
}

/// The reference's, and the solver's on one process and on three.
pub(super) fn answers(job: &PauliJob) -> [Answer; 3] {
    [reference::solve(&Job::Pauli(job.clone()), u64::MAX).unwrap().answer, solve(job, 1), solve(job, 3)]
}

pub(super) fn first_value(answer: &Answer) -> f64 {
    match &answer.results {
        Results::Fresh { evaluations, .. } => evaluations[0].value,
        _ => results(answer).2[0].value,
    }
}

#[track_caller]
fn assert_value(job: &PauliJob, right: f64, tolerance: f64) {
    for (number, found) in answers(job).iter().map(first_value).enumerate() {
        assert!((found - right).abs() <= tolerance, "answer {number} is {found:e}, and not {right:e}");
    }
}

#[test]
fn many_fixed_quarter_turns_leave_no_rounding() {
    let gates = vec![json!({"pauli": "X0", "angle": 73.0 * FRAC_PI_2}); 400];
    assert_value(&job(json!({"qubits": 1, "observable": terms(&[("Y0", 1.0)]), "gates": gates})), 0.0, 0.0);
}

/// The second term and Z44 had one fingerprint under the map that every job once had.
#[test]
fn strings_that_collide_under_one_map_of_fingerprints_stay_apart() {
    let blind: u128 = 0x479_92a5_350a_90a9_c5de_4b6e;
    let written = |key: u128| {
        let factor = |qubit: usize| {
            (key >> (2 * qubit) & 3 != 0)
                .then(|| format!("{}{qubit} ", ["X", "Z", "Y"][(key >> (2 * qubit) & 3) as usize - 1]))
        };
        String::from_iter((0..46).filter_map(factor))
    };
    let every_z = written((u128::MAX / 3) << 1);
    let observable = terms(&[("Y44", 1.0), (&written(2 << 88 ^ blind), 1.0), (&every_z, 0.0)]);
    let job = job(json!({"qubits": 46, "observable": observable, "gates": [{"pauli": "X44", "angle": 0.7}]}));
    assert_value(&job, -(0.7f64.sin()), 1e-15);
}

/// A string's X bits and its Z bits.
type Bits = (u32, u32);

pub(super) fn bits(string: &PauliString) -> Bits {
    let without = |axis| string.iter().filter(|factor| factor.axis != axis).map(|factor| 1 << factor.qubit).sum();
    (without(Axis::Z), without(Axis::X))
}

/// `Q` and `s` in `i G P = s Q`, if the two anticommute.
pub(super) fn partner(gate: Bits, term: Bits) -> Option<(Bits, i8)> {
    let (product, ys) = ((gate.0 ^ term.0, gate.1 ^ term.1), |(x, z): Bits| (x & z).count_ones());
    let powers_of_i = 1 + ys(gate) + ys(term) + 3 * ys(product) + 2 * (gate.1 & term.0).count_ones();
    powers_of_i.is_multiple_of(2).then_some((product, if powers_of_i.is_multiple_of(4) { 1 } else { -1 }))
}

/// The manual's two steps, for any kind of number. `turn` gives a term's new coefficient from its own and its partner's.
/// Returns the terms and the number of pairs.
pub(super) fn by_the_manual<T: Copy + Default>(
    job: &PauliJob,
    mut terms: BTreeMap<Bits, T>,
    asks: impl Fn(T, Bits) -> bool,
    turn: impl Fn(Angle, T, i8, T) -> T,
) -> (BTreeMap<Bits, T>, u64) {
    let mut pairs = 0;
    for gate in job.gates.iter().rev() {
        let other = |term| partner(bits(&gate.pauli), term);
        let asked = terms.iter().filter_map(|(&term, &own)| Some([term, other(term).filter(|to| asks(own, to.0))?.0]));
        let paired = BTreeSet::from_iter(asked.flatten());
        pairs += paired.len() as u64 / 2;
        paired.iter().for_each(|&term| _ = terms.entry(term).or_default());
        let before = terms.clone();
        for (&term, own) in &mut terms {
            let Some((from, sign)) = other(term) else { continue };
            *own = turn(gate.angle, *own, -sign, if paired.contains(&term) { before[&from] } else { T::default() });
        }
    }
    (terms, pairs)
}

/// At π/4 every coefficient is `a + b √2`, with binary fractions `a` and `b`. So whole numbers tell each tie exactly.
#[test]
fn a_contribution_that_ties_with_the_cut_off_makes_no_pair() {
    const ONE: i128 = 1 << 100;
    let bonds = (0..9).map(|qubit| (qubit, (qubit + 1) % 9)).chain([(0, 5), (3, 8), (6, 2)]);
    let kicks = (0..9).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0}));
    let step = kicks.chain(bonds.map(|(a, b)| json!({"pauli": format!("Z{a} Z{b}"), "parameter": 0})));
    let gates = Vec::from_iter(step.cycle().take(6 * 21));
    let over_root_2 = |[a, b]: [i128; 2]| [b, a / 2];
    let float = |[a, b]: [i128; 2]| (a as f64 + SQRT_2 * b as f64) / ONE as f64;
    for (bits_of_cut_off, gradient) in [(5, true), (7, true), (7, false)] {
        let least = 0.5f64.powi(bits_of_cut_off);
        let job = job(json!({
            "qubits": 9, "observable": terms(&[("Z2", 1.0)]), "gates": gates, "parameters": [FRAC_PI_4],
            "min_coefficient": least, "gradient": gradient,
        }));
        let (exact, pairs) = by_the_manual(
            &job,
            [((0, 1 << 2), [ONE, 0])].into(),
            |own, _| float(over_root_2(own)).abs() > least,
            |_, own, sign, other| over_root_2([0, 1].map(|part| own[part] + i128::from(sign) * other[part])),
        );
        assert_value(&job, exact.iter().filter(|(term, _)| term.0 == 0).map(|(_, &own)| float(own)).sum(), 1e-14);
        let above = exact.values().filter(|&&own| gradient || float(own).abs() > least).count();
        assert_eq!(answers(&job).each_ref().map(counts), [(above as u64, pairs); 3]);
    }
}

pub(super) fn counts(answer: &Answer) -> (u64, u64) {
    let (Results::Pauli { pairs, .. } | Results::Fresh { pairs, .. }) = answer.results else {
        panic!("it has no pairs")
    };
    (answer.terms, pairs)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 150, rng_seed: RngSeed::Fixed(12), ..Default::default() })]

    /// Under monoprop's rule every term asks, whatever it holds.
    #[test]
    fn quarter_turns_lose_no_pair_of_a_term_that_is_too_heavy_to_be_asked_for(
        observable in btree_map((0..8u32, 0..8u32), -1.0..1.0f64, 1..12),
        gates in vec(((0..8u32, 0..8u32), prop::sample::select(&[FRAC_PI_2, -FRAC_PI_2, PI, 0.7, 0.7, 1.9][..])), 4..16),
        max_weight in 1..3u32,
    ) {
        let written = |(x, z): Bits| {
            let factor = |qubit: u32| Some(format!("{}{qubit} ", ["X", "Z", "Y"].get(((x >> qubit & 1) + 2 * (z >> qubit & 1)).checked_sub(1)? as usize)?));
            String::from_iter((0..3).filter_map(factor))
        };
        let mut job = job(json!({
            "qubits": 3, "max_weight": max_weight,
            "observable": Vec::from_iter(observable.iter().map(|(&term, own)| json!({"pauli": written(term), "coefficient": own}))),
            "gates": Vec::from_iter(gates.iter().flat_map(|gate| vec![gate; if gate.1 == 0.7 { 2 } else { 1 }]).map(|&(gate, angle)| json!({"pauli": written(gate), "angle": angle}))),
        }));
        let (right, _) = by_the_manual(
            &job,
            observable,
            |_, (x, z)| x == 0 || (x | z).count_ones() <= max_weight,
            |angle, own, sign, other| angle.at(&[]).cos() * own + f64::from(sign) * angle.at(&[]).sin() * other,
        );
        for method in [Method::Replayed, Method::Afresh] {
            job.additions.method = method;
            assert_value(&job, right.iter().filter(|(term, _)| term.0 == 0).map(|(_, own)| own).sum(), 1e-13);
        }
    }
}

#[test]
fn an_emptied_heavy_term_asks_in_every_kind_of_job() {
    let turn = json!({"pauli": "Y0 X1", "angle": 0.7});
    for (min_coefficient, gradient) in [(None, true), (Some(0), true), (None, false)] {
        let job = job(json!({
            "qubits": 2, "observable": terms(&[("X0 X1", 1.0), ("Z0", 1.0)]), "max_weight": 1,
            "gates": [turn, turn, {"pauli": "Z1", "angle": FRAC_PI_2}],
            "min_coefficient": min_coefficient, "gradient": gradient,
        }));
        assert_value(&job, 1.4f64.cos(), 1e-15);
    }
}

/// Twenty rounded cosines of π/2 underflow, and the turn by π/4 cancels the heavy term's sum but for rounding.
#[test]
fn a_heavy_term_asks_afresh_though_it_is_exactly_0() {
    let turn = |pauli: &str, angle: f64| json!({"pauli": pauli, "angle": angle});
    let scalings = (1..=12).map(|tenths| {
        let scaling = (2..202).map(|number| turn("Y1 X2 X3", f64::from(tenths) / 10.0 / f64::from(number)));
        Vec::from_iter([turn("X0 Y1", FRAC_PI_4)].into_iter().chain(scaling))
    });
    for emptying in scalings.chain([vec![turn("Z0 Z2", FRAC_PI_2); 20], vec![turn("Z0 Z2", FRAC_PI_2); 200]]) {
        for (heavy, min_coefficient) in [(1.0, None), (-1.0, Some(0)), (0.0, None), (0.0, Some(0))] {
            let mut job = job(json!({
                "qubits": 4, "observable": terms(&[("X0 X1", heavy), ("Z1", 1.0)]), "max_weight": 1,
                "gates": ([vec![turn("X0 Y1", 0.5); 2], emptying.clone()].concat()), "min_coefficient": min_coefficient,
            }));
            let replayed = solve(&job, 1);
            job.additions.method = Method::Afresh;
            assert_value(&job, first_value(&replayed), 1e-13);
        }
    }
}

/// Each quarter turn moves the light term on, and what it leaves behind must not ask. The heavy one finds no partner.
#[test]
fn a_heavy_term_makes_no_other_empty_term_ask_afresh() {
    let mut job = doubling_job(14);
    job.gates.truncate(12);
    job.gates.iter_mut().for_each(|gate| gate.angle = Angle::Fixed(FRAC_PI_2));
    job.observable[0].pauli.truncate(12);
    job.observable.push(Term { pauli: string((0..14).map(|qubit| (qubit, Axis::X))), coefficient: 1.0 });
    (job.max_weight, job.additions.method) = (Some(12), Method::Afresh);
    assert_eq!(answers(&job).each_ref().map(counts), [(2, 12); 3]);
}

#[test]
fn fixed_quarter_turns_are_exact_afresh_and_under_a_cut_off_of_0() {
    for (angle, terms_and_pairs, afresh_terms) in [(PI, (1, 0), 1), (FRAC_PI_2, (11, 10), 1)] {
        let mut job = doubling_job(10);
        job.gates.iter_mut().for_each(|gate| gate.angle = Angle::Fixed(angle));
        for min_coefficient in [Some(0.0), Some(1e-30)] {
            assert_eq!(
                answers(&PauliJob { min_coefficient, ..job.clone() }).each_ref().map(counts),
                [terms_and_pairs; 3]
            );
        }
        job.additions.method = Method::Afresh;
        assert_eq!(answers(&job).each_ref().map(counts), [(afresh_terms, terms_and_pairs.1); 3]);
    }
}

/// Whether two angles undo each other to the last bit is up to rounding.
#[test]
fn under_a_cut_off_of_0_a_sum_that_cancels_still_asks() {
    let job = job(json!({
        "qubits": 1, "observable": terms(&[("Y0", 1.0)]), "parameters": [0.9, -0.9], "min_coefficient": 0,
        "gates": [{"pauli": "Y0", "angle": 0.7}, {"pauli": "Z0", "parameter": 0}, {"pauli": "Z0", "parameter": 1}],
    }));
    for answer in answers(&job) {
        assert!((results(&answer).2[0].gradient[0] - 0.7f64.sin()).abs() < 1e-15, "{answer:?}");
    }
}

/// The value is `0.003 sin(100 x)`, and the slope's only path is 60 times `min_coefficient / slope_floor`.
#[test]
fn a_small_gates_slope_has_the_paths_that_its_scale_makes_large() {
    let job = job(json!({
        "qubits": 1, "observable": terms(&[("X0", 0.003)]), "gates": [{"pauli": "Y0", "parameter": 0, "scale": 100}],
        "parameters": [0], "min_coefficient": 1e-4, "slope_floor": 0.02,
    }));
    for answer in answers(&job) {
        assert!((results(&answer).2[0].gradient[0] - 0.3).abs() < 1e-15, "{answer:?}");
    }
}

/// The path is just over `min_coefficient / slope_floor`, but for the small gate's own factor.
///
/// The weak gate acts on the observable before the small one or after it, and the path takes the latter's sine or its cosine.
#[test]
fn a_small_gates_slope_keeps_its_bound_wherever_its_path_is_weak() {
    for scale in [1e4, -1e9] {
        for (observable, by_angle) in [("Z0 X1", 0.01f64.sin()), ("Y0 X1", 0.01f64.cos())] {
            let sine = 1.01e-4 / 0.02 / f64::abs(scale);
            let (path, weak) = (sine * f64::abs(scale) * by_angle, json!({"pauli": "Y1", "angle": sine.asin()}));
            let small = json!({"pauli": "X0", "parameter": 0, "scale": scale});
            for gates in [[&weak, &small], [&small, &weak]] {
                let job = job(json!({
                    "qubits": 2, "observable": terms(&[(observable, 1.0)]), "gates": gates, "parameters": [0.01 / scale],
                    "min_coefficient": 1e-4,
                }));
                for answer in answers(&job) {
                    assert!(
                        (results(&answer).2[0].gradient[0].abs() / path - 1.0).abs() < 1e-14,
                        "{job:?}: {answer:?}"
                    );
                }
            }
        }
    }
}

/// The rotations about X add up to nothing, but on the way Z and Y come to 2.1e308.
#[test]
fn a_build_keeps_its_pairs_where_a_coefficient_would_overflow() {
    let gates = [("Y0", 1.0), ("Z0", -1.0), ("X0", 0.8), ("X0", -1.6), ("X0", 0.8)];
    let job = job(json!({
        "qubits": 1, "observable": terms(&[("Z0", 1.5e308), ("Y0", 1.5e308)]), "min_coefficient": 1,
        "gates": gates.map(|(pauli, angle)| json!({"pauli": pauli, "angle": angle})),
    }));
    let (found, right) = (first_value(&solve(&job, 2)), 1.5e308 * (1f64.cos() - 1f64.sin().powi(2)));
    assert!((found / right - 1.0).abs() < 1e-14, "{found:e} is not {right:e}");
}

#[test]
fn values_and_pool_slopes_afresh_are_right_to_the_last_digits() {
    let pairs = (0..450).flat_map(|a| (0..a).map(move |b| json!({"pauli": format!("Z{a} Z{b}"), "coefficient": 0.1})));
    let mut job = job(json!({
        "qubits": 451, "observable": Vec::from_iter(pairs), "gates": [], "gradient": false,
        "pool": [terms(&[("Y450", 1.0)])],
    }));
    let right = job.observable.len() as f64 * 0.1;
    assert!((first_value(&solve(&job, 1)) / right - 1.0).abs() < 1e-15);
    job.observable.iter_mut().for_each(|term| term.pauli.push(Factor { qubit: 450, axis: Axis::X }));
    let Results::Fresh { evaluations, .. } = solve(&job, 1).results else { panic!("it was not propagated afresh") };
    assert!((evaluations[0].slopes[0] / right - 1.0).abs() < 1e-15, "{:?}", evaluations[0]);
}

/// Only the last gate of the second job drops anything: the sine's share of the small term.
#[test]
fn rounding_in_a_deep_circuit_does_not_pass_for_truncation() {
    let step = [("X0", 0.3), ("Z0 Z1", 0.7), ("X1", 0.3)].map(|(pauli, angle)| json!({"pauli": pauli, "angle": angle}));
    for small in [0.0, 1e-12] {
        let gates = step.iter().cycle().take(3000).cloned().chain([json!({"pauli": "X2", "angle": 0.5})]);
        let job = job(json!({
            "qubits": 3, "observable": terms(&[("Z0", 1.0), ("Z2", small)]), "gates": Vec::from_iter(gates),
            "min_coefficient": small, "gradient": false,
        }));
        for answer in answers(&job) {
            let Results::Fresh { evaluations, .. } = answer.results else { panic!("it was not propagated afresh") };
            assert!((evaluations[0].dropped - small * 0.5f64.sin()).abs() < 1e-15, "{:?}", evaluations[0]);
        }
    }
}

/// The cosines of this angle from `libm` and from the GNU C library differ in the last bit.
#[test]
fn the_slope_of_a_gate_that_repeats_agrees_with_the_reference() {
    let gates = vec![json!({"pauli": "X0", "parameter": 0}); 2000];
    let job = job(json!({"qubits": 1, "observable": terms(&[("Z0", 1.0)]), "gates": gates, "parameters": [0.95]}));
    let [right, found, _] = answers(&job).map(|answer| results(&answer).2[0].gradient[0]);
    assert!((found - right).abs() < 1e-10, "{found} is not {right}");
}
