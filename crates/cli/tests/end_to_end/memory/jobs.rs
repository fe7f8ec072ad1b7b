//! Awkward jobs, and random ones.

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};
use serde_json::{Value, json};

pub struct Random(TestRng);

impl Random {
    pub fn new(seed: u8) -> Self {
        Self(TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]))
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.next_u32() as usize % choices.len()]
    }

    /// Every order of magnitude between the two is as likely.
    pub fn between(&mut self, least: u64, most: u64) -> u64 {
        let share = f64::from(self.0.next_u32()) / f64::from(u32::MAX);
        (least as f64 * (most as f64 / least as f64).powf(share)).round() as u64
    }

    /// A `synthetic` job with up to about that many sends in all.
    pub fn synthetic(&mut self, terms: u64, most_sends: u64) -> Value {
        let (pattern, one_in) = (self.pick(&["xor", "uniform", "zipf"]), self.between(1, terms));
        let most_layers = (most_sends / (terms / one_in)).clamp(1, 100 * one_in.min(200));
        let mut job = synthetic(pattern, terms, self.between(most_layers.div_ceil(30), most_layers), one_in);
        (job["spread"], job["seed"]) = (self.pick(&[0, 0, 2, 6]).into(), self.0.next_u32().into());
        if pattern == "xor" {
            job["shifts"] = self.between(1, job["layers"].as_u64().unwrap()).into();
        }
        job
    }

    /// Rotations about strings that are up to `length` long and nearly all different, as in a chemistry circuit.
    pub fn circuit(&mut self, qubits: u64, length: u64, gates: u64, angle: f64, min_coefficient: f64) -> Value {
        let mut gate = |_| {
            let length = self.between(length.div_ceil(2), length);
            let first = self.0.next_u64() % qubits;
            let factor = |step| format!("{}{}", self.pick(&['X', 'Y', 'Z']), (first + step) % qubits);
            json!({"pauli": (0..length).map(factor).collect::<Vec<_>>().join(" "), "parameter": 0})
        };
        let mut job = pauli(qubits, "Z0 Z1", (0..gates).map(&mut gate).collect(), angle);
        job["min_coefficient"] = min_coefficient.into();
        job
    }
}

pub fn synthetic(pattern: &str, terms: u64, layers: u64, one_in: u64) -> Value {
    json!({"kind": "synthetic", "pattern": pattern, "terms": terms, "layers": layers, "one_in": one_in, "values": "u64"})
}

fn pauli(qubits: u64, observable: &str, gates: Vec<Value>, angle: f64) -> Value {
    let observable = json!([{"pauli": observable, "coefficient": 1.0}]);
    json!({"kind": "pauli", "qubits": qubits, "observable": observable, "gates": gates, "parameters": [angle]})
}

fn all_z(qubits: impl Iterator<Item = u64>) -> String {
    qubits.map(|qubit| format!("Z{qubit}")).collect::<Vec<_>>().join(" ")
}

/// Its terms double with each of these qubits.
pub fn doubling(qubits: u64) -> Value {
    let kicks = (0..qubits).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0}));
    pauli(qubits, &all_z(0..qubits), kicks.collect(), 0.4)
}

/// A few large angles come first and many small ones after, so a coarser cut-off shows next to none of its terms.
pub fn sudden() -> Value {
    let mut job = doubling(10);
    let small = (10..110).flat_map(|b| (0..10).map(move |a| json!({"pauli": format!("X{a} Z{b}"), "angle": 1e-3})));
    job["gates"].as_array_mut().unwrap().splice(0..0, small);
    (job["qubits"], job["parameters"], job["min_coefficient"]) = (110.into(), json!([0.7]), 1e-6.into());
    job
}

/// Its 2^20 keys are 512 bits wide, and differ in only 20 of those.
pub fn small_subspace() -> Value {
    let qubits = (0..20).map(|site| 6 * site);
    let kicks = qubits.clone().map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0}));
    pauli(256, &all_z(qubits), kicks.cycle().take(24).collect(), 0.4)
}

/// The same, with megabytes of gates that commute with every term.
pub fn long_file() -> Value {
    let mut job = small_subspace();
    let idle =
        (0..6000).map(|gate| json!({"pauli": all_z((128..256).filter(|qubit| qubit % 97 != gate % 97)), "angle": 1}));
    job["gates"].as_array_mut().unwrap().splice(12..12, idle);
    assert!(job.to_string().len() > 3 << 20);
    job
}
