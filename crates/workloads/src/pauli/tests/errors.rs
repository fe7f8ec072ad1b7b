//! No answer is further from a state vector's than its error says.
//!
//! `HASHFERRY_DRAWS=5000 cargo test -p hashferry-workloads drawn -- --nocapture` draws more jobs, and tells how wide
//! their errors are.

use std::collections::{HashMap, HashSet};

use serde_json::{Value, json};

use super::drawn::{Draw, with};
use super::numbers::{bits, job, partner, terms};
use super::state_vector::{list, truth};
use super::*;
use crate::answer::{Accuracy, Errors};
use crate::pauli::session::tests::converse;

/// A number of an answer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    /// From the truth, less the state vector's own rounding.
    pub distance: f64,
    pub error: f64,
    pub accuracy: Accuracy,
}

/// The value's comes first. `slopes` are those of the gradient, or else of the pool.
fn claims(file: &Value, point: &[f64], [value, values, slopes]: [&[f64]; 3], errors: Option<&Errors>) -> Vec<Claim> {
    let (right, errors) = (truth(file, point), errors.expect("an answer has errors"));
    let (value_count, rounding) = (1 + values.len(), right.rounding);
    let right_slopes = if file["gradient"] == false { right.slopes } else { right.gradient };
    let (found, right) = ([value, values, slopes].concat(), [vec![right.value], right.values, right_slopes].concat());
    let bars = [&[errors.value][..], &errors.values, &errors.slopes].concat();
    assert!(found.len() == right.len() && found.len() == bars.len() && bars.iter().all(|bar| bar.is_finite()));
    let claim = |place: usize| Claim {
        distance: ((found[place] - right[place]).abs() - rounding[usize::from(place >= value_count)]).max(0.0),
        error: bars[place],
        accuracy: errors.accuracy,
    };
    assert!(found.iter().chain(&right).all(|number| number.is_finite()));
    (0..found.len()).map(claim).collect()
}

/// Those of each point.
pub(super) fn solved(file: &Value, processes: u32) -> Vec<Vec<Claim>> {
    let job = job(file.clone());
    match solve(&job, processes).results {
        Results::Pauli { evaluations, .. } => Vec::from_iter(
            job.points()
                .zip(evaluations)
                .map(|(point, own)| claims(file, point, [&[own.value], &[], &own.gradient], own.errors.as_ref())),
        ),
        Results::Fresh { evaluations, .. } => Vec::from_iter(
            job.points()
                .zip(evaluations)
                .map(|(point, own)| claims(file, point, [&[own.value], &own.values, &own.slopes], own.errors.as_ref())),
        ),
        other => panic!("{other:?} is not the answer of such a job"),
    }
}

/// Those of the reply to each line.
pub(super) fn grown(mut file: Value, lines: &[Value], processes: u32) -> Vec<Vec<Claim>> {
    let job = job(file.clone());
    let claims = |(line, reply): (&Value, Reply)| {
        let (own, new) = (list(&file["gates"]), list(&line["grow"]));
        file["gates"] = if line["at"] == "end" { [own, new] } else { [new, own] }.concat().into();
        let Reply::Found(_, own) = reply else { panic!("{reply:?} is no answer") };
        claims(&file, &job.parameters, [&[own.value], &own.values, &own.slopes], own.errors.as_ref())
    };
    lines.iter().zip(converse(&job, lines, processes, &[]).0).map(claims).collect()
}

/// Fails unless every error covers the truth, and a good share of the numbers are wrong and have an estimate.
pub(super) fn survey(answers_of: impl Fn(&mut Draw, u32) -> Vec<Vec<Claim>>) {
    let seeds = std::env::var("HASHFERRY_DRAWS").map_or(90, |count| count.parse().unwrap());
    let (mut all, mut missed) = (Vec::new(), Vec::new());
    for seed in 0..seeds {
        let claims = answers_of(&mut Draw::new(seed), 1 + (seed % 3) as u32).concat();
        missed.extend(claims.iter().filter(|claim| claim.distance > claim.error).map(|&claim| (seed, claim)));
        all.extend(claims);
    }
    let wrong = Vec::from_iter(all.iter().filter(|claim| claim.distance > 1e-6));
    let estimated = wrong.iter().filter(|claim| claim.accuracy != Accuracy::Unknown);
    let mut widths = Vec::from_iter(estimated.map(|claim| claim.error / claim.distance));
    widths.sort_by(f64::total_cmp);
    let [least, low, median, high] = [0, 1, 5, 9].map(|tenths| widths[widths.len() * tenths / 10]);
    println!(
        "{} numbers, {} off by over 1e-6, {} of those with an estimate, {} missed. Errors over distances: \
         least {least:.2}, first tenth {low:.1}, median {median:.0}, last tenth {high:.0}",
        all.len(),
        wrong.len(),
        widths.len(),
        missed.len(),
    );
    if let Some(&(seed, _)) = missed.first() {
        panic!("by seed: {missed:?}\nthe first is drawn from {}", Draw::new(seed).job());
    }
    assert!(25 * wrong.len() > all.len() && 3 * widths.len() > wrong.len());
}

#[test]
fn drawn_jobs_with_a_gradient_are_within_their_errors() {
    survey(|draw, processes| solved(&draw.job(), processes));
}

#[test]
fn drawn_values_and_pools_are_within_their_errors() {
    survey(with_stops);
}

#[test]
fn drawn_circuits_that_grow_at_both_ends_are_within_their_errors() {
    survey(grown_at_both_ends);
}

#[test]
fn drawn_noisy_jobs_with_a_gradient_are_within_their_errors() {
    survey(|draw, processes| solved(&draw.with_noise().job(), processes));
}

#[test]
fn drawn_noisy_jobs_with_no_gradient_are_within_their_errors() {
    survey(|draw, processes| {
        (if draw.one_in(2) { with_stops } else { grown_at_both_ends })(draw.with_noise(), processes)
    });
}

fn with_stops(draw: &mut Draw, processes: u32) -> Vec<Vec<Claim>> {
    let mut file = draw.job_afresh();
    // No Clifford gate may come before a stop.
    let (gates, count) = (list(&file["gates"]), list(&file["gates"]).len());
    let free = gates.iter().position(|gate| gate["gate"].is_string()).unwrap_or(count);
    file["values_of_last"] = json!([count - free, count - free / 2, count - free / 4]);
    solved(&file, processes)
}

fn grown_at_both_ends(draw: &mut Draw, processes: u32) -> Vec<Vec<Claim>> {
    let (file, mut lines) = (draw.job_afresh(), Vec::new());
    let mut inner = list(&file["gates"]);
    for _ in 0..4 {
        let count = draw.whole(0..inner.len() / 2 + 1);
        lines.push(match draw.one_in(3) {
            true => json!({"grow": inner.split_off(inner.len() - count..), "at": "end"}),
            false => json!({"grow": inner.split_off(..count), "at": "start"}),
        });
    }
    lines.reverse();
    grown(with(file.clone(), json!({"gates": inner})), &lines, processes)
}

/// It is off by about so much, and its error says so.
#[track_caller]
fn assert_owns_up(claim: Claim, distance: f64) {
    assert!((claim.distance / distance - 1.0).abs() < 0.05 && claim.error >= claim.distance, "{claim:?}");
}

/// The last gate drops `Y0`, which the negative rate would have enlarged 55 times.
#[test]
fn the_error_covers_what_a_negative_rate_makes_of_a_dropped_term() {
    for (has_gradient, noise) in [(true, json!({"parameter": 0})), (false, json!({"rate": -2}))] {
        let gates = [
            json!({"pauli": "X0", "angle": 1}),
            with(json!({"noise": "Z0"}), noise),
            json!({"pauli": "X0", "angle": 1e-4}),
        ];
        let file = json!({
            "qubits": 1, "observable": terms(&[("Z0", 1.0)]), "gates": gates, "parameters": [-2], "min_coefficient": 0.1,
            "gradient": has_gradient,
        });
        assert_owns_up(solved(&file, 1)[0][0], 1e-4 * 4f64.exp() * 1f64.sin());
    }
}

fn tilted_spin(observable: &str, parameters: &[f64]) -> Value {
    let turns = (0..parameters.len()).map(|index| json!({"pauli": "Z0", "parameter": index}));
    json!({
        "qubits": 1, "observable": terms(&[(observable, 1.0)]), "parameters": parameters, "min_coefficient": 1e-12,
        "gates": Vec::from_iter([json!({"pauli": "Y0", "angle": 0.7})].into_iter().chain(turns)),
    })
}

#[test]
fn the_error_covers_the_slope_of_a_parameter_whose_cosine_is_0() {
    assert_owns_up(solved(&tilted_spin("X0", &[FRAC_PI_2]), 1)[0][1], 0.7f64.sin());
}

#[test]
fn the_error_covers_the_slopes_of_angles_that_undo_each_other() {
    assert_owns_up(solved(&tilted_spin("Y0", &[0.9, -0.9]), 1)[0][1], 0.7f64.sin());
}

/// The probe drops their term too, and has only a weighted sum of the two derivatives.
#[test]
fn so_it_does_among_a_thousand_parameters() {
    let mut parameters = vec![0.0; 1000];
    (parameters[128], parameters[830]) = (0.9, -0.9);
    let file = json!({
        "qubits": 1, "observable": terms(&[("Y0", 1.0)]), "parameters": parameters, "min_coefficient": 1e-2,
        "gates": [{"pauli": "Y0", "angle": 1e-4}, {"pauli": "Z0", "parameter": 128}, {"pauli": "Z0", "parameter": 830}],
    });
    assert_owns_up(solved(&file, 1)[0][1 + 128], 1e-4);
}

#[test]
fn the_error_covers_the_value_at_a_point_far_from_the_build() {
    let file = json!({
        "qubits": 1, "observable": terms(&[("Z0", 1.0)]), "gates": vec![json!({"pauli": "X0", "parameter": 0}); 2],
        "parameters": [0], "evaluate_at": [[0.8]], "min_coefficient": 1e-4, "slope_floor": 0,
    });
    let far = solved(&file, 1)[1][0];
    assert_owns_up(far, 0.8f64.sin().powi(2));
    assert_eq!(far.accuracy, Accuracy::Strayed);
}

#[test]
fn the_error_covers_the_path_that_a_gate_of_a_huge_scale_lacks_with_no_slope_floor() {
    let file = json!({
        "qubits": 2, "observable": terms(&[("Y0 X1", 1.0)]), "parameters": [0], "min_coefficient": 1e-4, "slope_floor": 0,
        "gates": [{"pauli": "X0", "parameter": 0, "scale": 1e4}, {"pauli": "Y1", "angle": 9e-5f64.asin()}],
    });
    assert_owns_up(solved(&file, 1)[0][1], 0.9);
}

/// The last gate drops a string on one qubit. It would have spread to all ten, and turned with the phase of each.
#[test]
fn the_error_covers_the_slope_of_a_phase_that_a_ghz_state_multiplies() {
    let fan = |sign: f64| (1..10).map(move |qubit| json!({"pauli": format!("Z0 X{qubit}"), "angle": sign * FRAC_PI_2}));
    let undo = |sign: f64| (1..10).map(move |qubit| json!({"pauli": format!("X{qubit}"), "angle": -sign * FRAC_PI_2}));
    let mut gates = vec![json!({"pauli": "Y0", "angle": FRAC_PI_2})];
    gates.extend(fan(1.0).chain(undo(1.0)));
    gates.extend((0..10).map(|qubit| json!({"pauli": format!("Z{qubit}"), "parameter": 0})));
    gates.extend(fan(-1.0).chain(undo(-1.0)).chain([json!({"pauli": "X0", "angle": 1e-5})]));
    let file = json!({
        "qubits": 10, "observable": terms(&[("Z0", 1.0)]), "gates": gates, "parameters": [0], "min_coefficient": 1e-3,
    });
    assert_owns_up(solved(&file, 1)[0][1], 1e-4);
}

/// The build bounds the value. A probe of so few terms loses what the slopes need.
#[test]
fn slopes_of_which_nothing_can_be_said_are_warned_of() {
    for error_terms in [1, 2] {
        let claims = &solved(&with(tilted_spin("Y0", &[0.9, -0.9]), json!({"error_terms": error_terms})), 1)[0];
        assert_owns_up(claims[1], 0.7f64.sin());
        assert!(claims[0].error < 1e-9 && claims[0].accuracy != Accuracy::Estimated, "{error_terms}: {claims:?}");
    }
}

fn afresh(qubits: usize, observable: &str, gates: Vec<Value>, min_coefficient: f64) -> Value {
    json!({
        "qubits": qubits, "observable": terms(&[(observable, 1.0)]), "gates": gates, "gradient": false,
        "min_coefficient": min_coefficient,
    })
}

#[test]
fn the_error_covers_short_steps_that_add_up_however_they_come() {
    let step = vec![json!({"pauli": "X0", "angle": 1e-3}); 15];
    let whole = solved(&afresh(1, "Z0", vec![step.clone(); 40].concat(), 2e-3), 2)[0][0];
    let in_steps = grown(afresh(1, "Z0", Vec::new(), 2e-3), &vec![json!({"grow": step}); 40], 2)[39][0];
    assert_owns_up(whole, 1.0 - 0.6f64.cos());
    assert_ne!(whole.accuracy, Accuracy::Unknown);
    assert!((in_steps.error - whole.error).abs() < 1e-12, "{in_steps:?} and {whole:?}");
}

/// Their cosines are exactly 1, so nothing shows in the dropped norm.
#[test]
fn the_error_is_just_the_sum_of_a_few_tiny_gates() {
    let gates = (1..10).map(|other| json!({"pauli": format!("X0 Z{other}"), "angle": 1e-9})).collect();
    let claim = solved(&afresh(10, "Y0", gates, 1e-6), 2)[0][0];
    assert_owns_up(claim, 9e-9);
    assert!(claim.error < 1.001 * claim.distance, "{claim:?}");
}

/// The first order is kept. The many terms of the second are dropped, and all count with one sign.
#[test]
fn the_error_covers_a_rotation_with_eight_controls() {
    let part = |chosen: u32| {
        let controls = (1..9).filter(|qubit| chosen >> (qubit - 1) & 1 == 1).map(|qubit| format!(" Z{qubit}"));
        json!({"pauli": format!("X0{}", String::from_iter(controls)), "angle": 0.5 / 256.0})
    };
    for gradient in [false, true] {
        let file = with(afresh(9, "Z0", (0..256).map(part).collect(), 1e-4), json!({"gradient": gradient}));
        assert_owns_up(solved(&file, 2)[0][0], 1.0 - 0.5f64.cos());
    }
}

/// A state vector would not show that a part of it is missing, since the bound is so far above this job's distance.
#[test]
fn the_error_of_a_quench_is_the_sum_of_all_that_its_gates_leave_out() {
    let kicks = (0..12).map(|qubit| json!({"pauli": format!("X{qubit}"), "angle": 0.1 + 0.02 * f64::from(qubit)}));
    let bonds = (0..24)
        .map(|bond| json!({"pauli": format!("Z{} Z{}", bond / 2, (bond / 2 + 1 + bond % 2 * 2) % 12), "angle": -0.15}));
    let job = job(afresh(12, "Z5", vec![Vec::from_iter(kicks.chain(bonds)); 6].concat(), 2e-6));
    let (mut own, mut left_out) = (HashMap::from([(bits(&job.observable[0].pauli), 1.0f64)]), 0.0);
    for gate in job.gates.iter().rev() {
        let ((sin, cos), generator) = (gate.angle.at(&[]).sin_cos(), bits(&gate.pauli));
        let gifts =
            Vec::from_iter(own.iter().filter_map(|(&term, size)| Some((term, partner(generator, term)?, sin * size))));
        let paired: HashSet<_> =
            gifts.iter().filter(|gift| gift.2.abs() > 2e-6).flat_map(|&(from, (to, _), _)| [from, to]).collect();
        gifts.iter().for_each(|(term, ..)| *own.get_mut(term).unwrap() *= cos);
        for (from, (to, sign), gift) in gifts {
            match paired.contains(&from) {
                true => *own.entry(to).or_default() += f64::from(sign) * gift,
                false => left_out += gift.abs(),
            }
        }
    }
    for processes in [1, 3] {
        let Results::Fresh { evaluations, .. } = solve(&job, processes).results else { panic!("it has no gradient") };
        let error = evaluations[0].errors.as_ref().unwrap().value;
        assert!(
            (error - left_out).abs() < 1e-11 && own.len() > 10_000,
            "{error} for {left_out}, of {} terms",
            own.len()
        );
    }
}

#[test]
fn a_job_that_truncates_nothing_has_only_rounding() {
    for seed in 0..12 {
        let uncut = json!({"min_coefficient": null, "max_weight": null, "max_length": null});
        for file in [Draw::new(seed).job(), Draw::new(seed).job_afresh()] {
            for claim in solved(&with(file, uncut.clone()), 2).concat() {
                assert!(
                    claim.accuracy == Accuracy::Exact && (claim.distance..1e-5).contains(&claim.error),
                    "{seed}: {claim:?}"
                );
            }
        }
    }
}

#[test]
fn leaving_the_errors_out_changes_no_other_bit() {
    for seed in 0..18 {
        for file in [Draw::new(seed).job(), Draw::new(seed).job_afresh()] {
            let [mut with_errors, without] =
                [true, false].map(|errors| solve(&job(with(file.clone(), json!({"errors": errors}))), 2).results);
            match &mut with_errors {
                Results::Pauli { evaluations, .. } => {
                    assert!(evaluations.iter_mut().all(|own| own.errors.take().is_some()));
                    evaluations.iter_mut().for_each(|own| own.growth = None);
                }
                Results::Fresh { evaluations, .. } => {
                    assert!(evaluations.iter_mut().all(|own| own.errors.take().is_some()))
                }
                _ => {}
            }
            assert_eq!(with_errors, without, "seed {seed}");
        }
    }
}
