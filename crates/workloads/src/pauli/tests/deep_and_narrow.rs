//! Few terms through many stages, whose classes are all of the terms on one rank, and small on several.

use fastrand::Rng;
use hashferry::packed::ways::Taken;
use serde_json::{Value, json};

use super::*;

const QUBITS: usize = 7;

/// The ladder's qubits lie so far apart. The observable meets 64 stages that pair nothing, strong steps, a long stretch of weak
/// ones, and strong ones again.
fn job(rng: &mut Rng, spacing: usize, [has_noise, has_floor]: [bool; 2]) -> Value {
    let on = |letter: char, qubits: &[usize]| {
        Vec::from_iter(qubits.iter().map(|qubit| format!("{letter}{}", qubit * spacing))).join(" ")
    };
    let bonds = (0..QUBITS - 1).map(|qubit| [qubit, qubit + 1]).chain([[0, 3], [2, 6]]);
    let mut step =
        Vec::from_iter(['X', 'Z'].into_iter().flat_map(|letter| bonds.clone().map(move |bond| on(letter, &bond))));
    step.extend("XYZ".chars().flat_map(|letter| (0..QUBITS).map(move |qubit| on(letter, &[qubit]))));
    let (mut gates, mut angles) = (Vec::<Value>::new(), Vec::new());
    for (steps, size) in [(112, 1e-9), (4, 0.6), (36, 0.01), (2, 0.6)] {
        for string in step.iter().cycle().take(steps * step.len()) {
            gates.push(json!({"pauli": string, "parameter": angles.len()}));
            let is_odd = size > 0.1 && rng.u8(..8) == 0;
            angles.push(if is_odd {
                [FRAC_PI_2, -FRAC_PI_2, PI, 2.5][rng.usize(..4)]
            } else {
                size * (0.5 + rng.f64())
            });
            if has_noise && rng.u8(..8) == 0 {
                gates.push(json!({"noise": on('Z', &[rng.usize(..QUBITS)]), "rate": 1e-3 * rng.f64()}));
            }
        }
    }
    gates.reverse();
    // Past 8,192 of them, the gradient is dealt out.
    angles.resize(if has_noise { angles.len() } else { 8200 }, 0.0);
    json!({
        "kind": "pauli",
        "qubits": QUBITS * spacing,
        "observable": [{"pauli": on('Z', &[0]), "coefficient": 1}, {"pauli": on('Z', &[2, 5]), "coefficient": -0.7}],
        "gates": gates,
        "evaluate_at": [Vec::from_iter(angles.iter().map(|angle| angle + 0.02 * rng.f64()))],
        "parameters": angles,
        "min_coefficient": 3e-4,
        "slope_floor": if has_floor { 0.008 } else { 0.0 },
        "errors": false,
    })
}

/// Its heaviest groups are dealt out one by one.
pub(super) fn check_with_growth() -> Taken {
    let mut text = job(&mut Rng::with_seed(4), 1, [true, false]);
    (text["errors"], text["error_terms"]) = (json!(true), json!(1));
    super::sizes::compare(&text, 6, "the deep and narrow job")
}

#[test]
fn deep_and_narrow_jobs_match_the_reference_on_one_rank_and_on_several() {
    for (seed, (spacing, extras)) in (1..).zip([(1, [false, false]), (1, [true, true]), (50, [false, true])]) {
        let text = job(&mut Rng::with_seed(seed), spacing, extras);
        let Job::Pauli(job) = Job::parse(text.to_string().as_bytes()).unwrap() else { panic!("not a pauli job") };
        [1, 5].into_iter().for_each(|processes| assert_matches_reference(&job, processes));
    }
}
