//! Points at which terms cancel or never branch, so that a truncated build misses what its own losses do not show.

use serde_json::{Value, json};

use super::drawn::{Draw, with};
use super::numbers::job;
use super::state_vector::truth;
use super::*;
use crate::answer::{Accuracy, Verdict};

fn sites(letter: &str, qubits: usize) -> Vec<String> {
    (0..qubits).map(|qubit| format!("{letter}{qubit}")).collect()
}

fn bonds(letter: &str, qubits: usize) -> Vec<String> {
    (1..qubits).map(|qubit| format!("{letter}{} {letter}{qubit}", qubit - 1)).collect()
}

fn gates(strings: &[String], angle: Value) -> Vec<Value> {
    strings.iter().map(|pauli| with(json!({"pauli": pauli}), angle.clone())).collect()
}

fn repeated(step: &[Value], times: usize) -> Vec<Value> {
    vec![step; times].concat()
}

fn file(qubits: usize, gates: &[Vec<Value>], observed: &str, parameters: &[f64]) -> Value {
    json!({
        "kind": "pauli", "qubits": qubits, "initial_state": [0, 2], "gates": gates.concat(), "parameters": parameters,
        "observable": [{"pauli": observed, "coefficient": 1}], "estimate": true,
    })
}

/// A Heisenberg chain with a parameter for each coupling.
fn exchange(qubits: usize, scale: f64) -> Vec<Value> {
    let gate = |(first, parameter): (usize, usize)| {
        let axis = ["X", "Y", "Z"][parameter];
        json!({"pauli": format!("{axis}{first} {axis}{}", first + 1), "parameter": parameter, "scale": scale})
    };
    (0..qubits - 1).flat_map(|first| [0, 1, 2].map(|parameter| (first, parameter))).map(gate).collect()
}

fn kicks(qubits: usize, [field, coupling]: [Value; 2]) -> Vec<Value> {
    [gates(&sites("X", qubits), field), gates(&bonds("Z", qubits), coupling)].concat()
}

fn equal_couplings(draw: &mut Draw) -> Value {
    let tilt = gates(&sites("Y", 5), json!({"angle": draw.real(0.5..1.2)}));
    file(5, &[tilt, repeated(&exchange(5, 1.0), 3)], "Z2", &[draw.real(0.3..0.7); 3])
}

fn undone_angles(draw: &mut Draw) -> Value {
    let layer = [sites("X", 4), sites("Y", 4), bonds("Z", 4)].concat();
    let strings = layer.iter().chain(&layer).chain(layer.iter().rev());
    let all = strings.enumerate().map(|(parameter, pauli)| json!({"pauli": pauli, "parameter": parameter}));
    let mut angles = Vec::from_iter((0..2 * layer.len()).map(|_| draw.real(0.3..1.2)));
    angles.extend(angles.clone()[layer.len()..].iter().rev().map(|angle| -angle));
    file(4, &[all.collect()], "Z1 Z2", &angles)
}

fn cosine_of_0(draw: &mut Draw) -> Value {
    let step =
        [kicks(5, [0, 1].map(|own| json!({"parameter": own}))), gates(&["Z0 Z2".into()], json!({"parameter": 1}))];
    file(5, &[repeated(&step.concat(), 5)], "Z2", &[draw.real(0.4..0.9), FRAC_PI_2])
}

/// A mirror circuit, built at a noise factor of 0 and asked at others.
fn no_noise(draw: &mut Draw) -> Value {
    let angles = [draw.real(0.4..0.8), draw.real(0.6..1.0)];
    let [there, mut back] = [1.0, -1.0].map(|way| kicks(4, angles.map(|angle| json!({"angle": way * angle}))));
    back.reverse();
    let noise = Vec::from_iter(sites("Z", 4).iter().map(|own| json!({"noise": own, "parameter": 0, "scale": 0.01})));
    let [there, back] = [there, back].map(|layer| repeated(&[layer, noise.clone()].concat(), 3));
    let mirror = file(4, &[gates(&sites("Y", 4), json!({"angle": 0.5})), there, back], "Z2", &[0.0]);
    with(mirror, json!({"evaluate_at": [[1], [2]]}))
}

const CANCELLING: [fn(&mut Draw) -> Value; 4] = [equal_couplings, undone_angles, cosine_of_0, no_noise];

/// No step is large enough to branch under the coarser cut-offs.
fn small_steps(draw: &mut Draw) -> Value {
    let steps = repeated(&exchange(5, 0.004), draw.whole(60..120));
    with(file(5, &[steps], "Z2", &[1.0, 1.0, draw.real(0.3..2.0)]), json!({"slope_floor": 0}))
}

/// Its growth stays near 1, however far the tilt moves. Its probe is too small to see that.
fn near_a_quarter_turn(draw: &mut Draw) -> Value {
    let step = kicks(7, [draw.real(0.4..0.7), draw.real(0.3..0.6)].map(|angle| json!({"angle": angle})));
    let tilted = file(7, &[gates(&sites("Y", 7), json!({"parameter": 0})), repeated(&step, 6)], "Z3", &[1.57]);
    with(tilted, json!({"evaluate_at": [[1.4], [0.8]], "error_terms": 1}))
}

/// Each answer, with the true errors of its value and of its slopes.
fn answers(file: &Value, processes: u32) -> Vec<(Expectation, f64, Vec<f64>)> {
    let job = job(file.clone());
    let answer = solve(&job, processes);
    let judged = job.points().zip(results(&answer).2).map(|(point, found)| {
        let right = truth(file, point);
        let of_slopes = found.gradient.iter().zip(right.gradient).map(|(slope, right)| (slope - right).abs());
        (found.clone(), (found.value - right.value).abs(), of_slopes.collect())
    });
    judged.collect()
}

#[test]
fn every_estimate_covers_its_value_and_its_slopes() {
    let (mut covered, mut missed) = ([0; 2], Vec::new());
    for (seed, family) in (0..).zip(CANCELLING.into_iter().chain([small_steps, near_a_quarter_turn]).cycle().take(12)) {
        // Without a probe, only a witness can show what slopes lack.
        let probe = if seed < 6 { json!({}) } else { json!({"error_terms": 1}) };
        let drawn = with(family(&mut Draw::new(seed)), probe);
        for cut_off in [5e-3, 1e-4, 1e-9] {
            let file = with(drawn.clone(), json!({"min_coefficient": cut_off}));
            for (found, of_value, of_slopes) in answers(&file, 1 + (seed % 3) as u32) {
                let (estimate, errors) = found.estimate.unwrap();
                let Some(error) = estimate.error else { continue };
                let is_short = |(off, error): (&f64, &f64)| *off > error + 1e-12;
                if is_short((&of_value, &error)) || of_slopes.iter().zip(&errors).any(is_short) {
                    missed
                        .push(format!("seed {seed}, {cut_off}: {error} for {of_value}, {errors:?} for {of_slopes:?}"));
                }
                let is_narrowed =
                    errors.iter().zip(found.errors.unwrap().slopes).all(|(own, bound)| *own < bound / 4.0);
                covered[0] += usize::from(of_value > 1e-4);
                covered[1] += usize::from(is_narrowed && of_slopes.iter().any(|&off| off > 1e-3));
            }
        }
    }
    assert!(missed.is_empty(), "the estimates are too small: {missed:#?}");
    assert!(covered[0] >= 8 && covered[1] >= 3, "only {covered:?} wrong values and gradients have a useful estimate");
}

/// The spin is swapped on after each small step, so no two dropped contributions have one key.
#[test]
fn an_estimate_follows_small_steps_of_a_spin_that_moves() {
    let step = |site: usize| {
        let swap = ["X", "Y", "Z"].map(|axis| format!("{axis}{site} {axis}{}", site + 1));
        [gates(&[format!("X{site}")], json!({"angle": 0.005})), gates(&swap, json!({"angle": FRAC_PI_2}))].concat()
    };
    let fields = json!({"initial_state": [], "min_coefficient": 0.02, "error_terms": 1});
    let answer = solve(&job(with(file(61, &Vec::from_iter((0..60).map(step)), "Z60", &[]), fields)), 2);
    let found = &results(&answer).2[0];
    let (off, estimate) = ((found.value - 0.3f64.cos()).abs(), found.estimate.as_ref().unwrap().0);
    assert!(off > 0.04 && estimate.error.is_none_or(|error| error >= off), "{estimate:?} for {off}");
}

/// Their values are right to rounding.
fn finely_cut_answers() -> impl Iterator<Item = (Expectation, f64)> {
    (0..).zip(CANCELLING.into_iter().cycle().take(12)).map(|(seed, family)| {
        let file = with(family(&mut Draw::new(seed)), json!({"min_coefficient": 1e-10, "estimate": false}));
        let (found, of_value, of_slopes) = answers(&file, 2).swap_remove(0);
        assert!(of_value < 1e-8);
        (found, of_slopes.into_iter().fold(0.0, f64::max))
    })
}

#[test]
fn a_slope_that_a_build_lacks_has_strayed() {
    for (found, off) in finely_cut_answers() {
        assert!(off < 1e-4 || found.errors.as_ref().unwrap().accuracy == Accuracy::Strayed, "{off} off: {found:?}");
    }
}

/// Some of these probes are too small to see the gap, and not so small that their errors say nothing.
#[test]
fn nor_is_it_given_in_silence_under_a_small_probe() {
    for (seed, family) in (0..).zip(CANCELLING.into_iter().cycle().take(8)) {
        for terms in [30, 60, 120, 180, 240, 400, 600] {
            let fields = json!({"min_coefficient": 1e-10, "estimate": false, "error_terms": terms, "evaluate_at": []});
            let (found, _, of_slopes) = answers(&with(family(&mut Draw::new(seed)), fields), 1).swap_remove(0);
            let is_doubted = matches!(found.errors.unwrap().accuracy, Accuracy::Strayed | Accuracy::Unknown);
            assert!(is_doubted || of_slopes.iter().all(|&off| off < 0.02), "{of_slopes:?} by {seed} and {terms}");
        }
    }
}

/// See `journal/slopes-where-terms-cancel.md`.
#[test]
#[should_panic = "a slope is off"]
fn known_issue_a_build_has_its_slopes_where_terms_cancel() {
    finely_cut_answers().for_each(|(_, off)| assert!(off < 1e-6, "a slope is off by {off}"));
}

#[test]
fn so_have_the_values_of_terms_that_cancel_in_a_conserved_sum() {
    let spins = Vec::from_iter(sites("Z", 5).iter().map(|pauli| json!({"pauli": pauli, "coefficient": 1})));
    let hops = Vec::from_iter(bonds("X", 5).into_iter().zip(bonds("Y", 5)).flat_map(<[String; 2]>::from));
    let fixed = gates(&hops, json!({"angle": 0.7}));
    let fields = json!({"observable": spins, "term_values": true, "min_coefficient": 1e-10});
    let file = with(file(5, &[repeated(&fixed, 2)], "Z0", &[]), fields);
    let (found, ..) = answers(&file, 2).swap_remove(0);
    let right = truth(&with(file, json!({"observable": spins[1..2]})), &[]).value;
    let is_right = (found.term_values[1] - right).abs() < 1e-6;
    assert!(is_right || found.errors.as_ref().unwrap().accuracy == Accuracy::Strayed, "{found:?} for {right}");
}

/// The far point's own pairs would be those of a scrambled state of 30 qubits.
#[test]
fn a_point_that_is_too_dear_to_propagate_has_strayed() {
    let steps = repeated(&kicks(30, [0, 1].map(|own| json!({"parameter": own}))), 30);
    let fields = json!({"min_coefficient": 1e-9, "evaluate_at": [[0.7, 0.9]], "error_terms": 1});
    let answer = solve(&job(with(file(30, &[steps], "Z15", &[1e-3, 1e-3]), fields)), 2);
    let verdicts = Vec::from_iter(results(&answer).2.iter().map(|found| found.estimate.as_ref().unwrap().0.verdict));
    assert_eq!(verdicts, [Verdict::Estimated, Verdict::Strayed]);
}
