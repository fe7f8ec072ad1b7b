//! Terms that wait through a long stretch of weak gates, whose strings repeat.

use fastrand::Rng;
use hashferry::packed::ways::{Fork, Taken};
use serde_json::{Value, json};

use super::sizes::compare;
use super::*;

#[derive(Clone, Copy, Debug)]
struct Stretch {
    qubits: usize,
    gates: usize,
    /// So many gates in a row share a parameter.
    sharing: usize,
    /// Channels for each gate, and how many parameters their rates have.
    channels: usize,
    rate_parameters: usize,
    points: usize,
    processes: u32,
}

const PLAIN: Stretch =
    Stretch { qubits: 30, gates: 900, sharing: 1, channels: 0, rate_parameters: 0, points: 1, processes: 1 };

/// Few of the stretch's gates make a pair at the build's point. At the other points some have a cosine near 0, or a negative one.
fn job(stretch: Stretch, rng: &mut Rng) -> Value {
    let (qubits, mut gates, mut at) = (stretch.qubits, Vec::new(), vec![1e-4; stretch.rate_parameters]);
    let string = |number: usize| match (number % qubits, number / qubits % 4) {
        (qubit, 0) => format!("Z{qubit} Z{}", (qubit + 1) % qubits),
        (qubit, layer) => format!("{}{qubit}", ['X', 'Y', 'Z'][layer - 1]),
    };
    let strong = 10 * qubits;
    for number in 0..2 * strong + stretch.gates {
        let is_weak = (strong..strong + stretch.gates).contains(&number);
        if number % stretch.sharing == 0 {
            at.push((0.2 + rng.f64()) * if is_weak { 5e-3 } else { 0.5 });
        }
        gates.push(json!({"pauli": string(number), "parameter": at.len() - 1, "scale": 1 - 2 * rng.i8(0..2)}));
        gates.extend((0..stretch.channels).map(|_| match (string(rng.usize(..4 * qubits)), stretch.rate_parameters) {
            (string, 0) => json!({"noise": string, "rate": 1e-4 * rng.f64()}),
            (string, count) => json!({"noise": string, "parameter": rng.usize(..count)}),
        }));
    }
    let points = Vec::from_iter((0..stretch.points).map(|_| {
        let mut point = Vec::from_iter(at.iter().map(|own| own * (0.8 + 0.4 * rng.f64())));
        for angle in [FRAC_PI_2, -FRAC_PI_2, PI, 2.2, 0.0] {
            let gate = strong + rng.usize(..stretch.gates);
            point[stretch.rate_parameters + gate / stretch.sharing] = angle;
        }
        point
    }));
    let observable = (0..qubits).step_by(3).map(|qubit| json!({"pauli": format!("Z{qubit}"), "coefficient": 1}));
    // These make no pair of their own, and fill whole blocks with outputs that wait through all gates.
    let bonds = (0..qubits).flat_map(|a| (0..a).map(move |b| format!("Z{b} Z{a}")));
    let observable = observable.chain(bonds.map(|bond| json!({"pauli": bond, "coefficient": 2.1e-3})));
    json!({
        "kind": "pauli",
        "qubits": qubits,
        "observable": Vec::from_iter(observable),
        "gates": gates,
        "parameters": at,
        "evaluate_at": points,
        "min_coefficient": 2e-3,
        "slope_floor": 0,
        "error_terms": 1,
    })
}

fn check(stretch: Stretch, seed: u64) -> Taken {
    let taken = compare(&job(stretch, &mut Rng::with_seed(seed)), stretch.processes, &format!("{stretch:?}"));
    assert!(!taken.missing().contains(&(Fork::Panels, true)), "no block of {stretch:?} waits by panels");
    taken
}

/// It is large enough for both sides of the forks within panels.
pub(super) fn check_past_a_band() -> Taken {
    check(Stretch { qubits: 96, gates: 6500, ..PLAIN }, 0)
}

#[test]
fn panels_match_the_reference_at_any_cosine_and_with_each_kind_of_noise() {
    let stretches = [
        Stretch { points: 7, processes: 3, ..PLAIN },
        Stretch { sharing: 3, processes: 17, ..PLAIN },
        Stretch { channels: 1, points: 3, ..PLAIN },
        Stretch { channels: 4, rate_parameters: 2, processes: 2, ..PLAIN },
        Stretch { channels: 1, rate_parameters: 5, points: 3, processes: 2, ..PLAIN },
    ];
    stretches.into_iter().zip(1..).for_each(|(stretch, seed)| _ = check(stretch, seed));
}
