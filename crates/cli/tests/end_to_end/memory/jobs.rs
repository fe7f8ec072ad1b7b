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

    /// So many angles between the two, in thousandths.
    pub fn point(&mut self, parameters: u64, least: u64, most: u64) -> Value {
        (0..parameters).map(|_| self.between(least, most) as f64 / 1000.0).collect()
    }

    /// Five qubits under thousands of gates, so that each stage is one class. A plan has counts or keys by chance.
    pub fn deep_and_narrow(&mut self) -> Value {
        let gates = self.between(42_000, 48_000);
        let mut job = self.circuit(5, 4, gates, 0.0, 0.0);
        let parameters = self.pick(&[2, 30]);
        self.share_out_parameters(&mut job, parameters, [200, 900]);
        job
    }

    /// A few thousand terms whose keys have a factor on each of over a thousand qubits. Most gates only scale them.
    pub fn wide_keys(&mut self) -> Value {
        let (qubits, turned) = (self.between(1200, 2400), 15);
        let run = |run: u64| (0..64).map(move |gate| (if gate == 0 { run } else { gate } % turned, gate == 0));
        let gates = (0..self.between(24, 32)).flat_map(run).chain((0..turned).map(|qubit| (qubit, true)));
        let gate = |(qubit, turns)| match turns {
            true => json!({"pauli": format!("Y{qubit}"), "parameter": 0}),
            false => json!({"pauli": format!("Y{qubit}"), "angle": 1e-6}),
        };
        let mut job = pauli(qubits, &all_z(0..qubits), gates.map(gate).collect(), 0.0);
        job["min_coefficient"] = 1e-5.into();
        self.share_out_parameters(&mut job, 20, [600, 900]);
        job
    }

    /// Double excitations from 12 occupied orbitals into 28 empty ones. Few of the terms can reach the value.
    pub fn coupled_cluster(&mut self, excitations: u64, min_coefficient: f64) -> Value {
        const STRINGS: [&[u8; 4]; 8] = [b"XXXY", b"XXYX", b"YXYY", b"XYYY", b"XYXX", b"YXXX", b"YYYX", b"YYXY"];
        let mut gates = Vec::new();
        for parameter in 0..excitations {
            let ([a, b], [c, d]) = (self.two_of(0..12), self.two_of(12..40));
            let chains = all_z((a + 1..b).chain(c + 1..d));
            for (letters, scale) in STRINGS.iter().zip([0.25; 4].into_iter().chain([-0.25; 4])) {
                let ends = letters.iter().zip([a, b, c, d]).map(|(&letter, end)| format!("{}{end} ", letter as char));
                gates
                    .push(json!({"pauli": ends.collect::<String>() + &chains, "parameter": parameter, "scale": scale}));
            }
        }
        let mut job = pauli(40, "", gates, 0.0);
        let term = |_| json!({"pauli": all_z(self.two_of(0..40).into_iter()), "coefficient": 0.1});
        (job["observable"], job["slope_floor"]) = ((0..300).map(term).collect(), 0.into());
        (job["parameters"], job["min_coefficient"]) = (self.point(excitations, 10, 100), min_coefficient.into());
        job
    }

    /// Gives each gate that has a parameter one of so many, with values between two numbers of thousandths.
    pub fn share_out_parameters(&mut self, job: &mut Value, parameters: u64, [least, most]: [u64; 2]) {
        for parameter in job["gates"].as_array_mut().unwrap().iter_mut().filter_map(|gate| gate.get_mut("parameter")) {
            *parameter = (self.0.next_u64() % parameters).into();
        }
        job["parameters"] = self.point(parameters, least, most);
    }

    /// Two different numbers, ascending.
    fn two_of(&mut self, range: std::ops::Range<u64>) -> [u64; 2] {
        let first = range.start + self.0.next_u64() % (range.end - range.start - 1);
        [first, first + 1 + self.0.next_u64() % (range.end - first - 1)]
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
    let small = (10..250).flat_map(|b| (0..10).map(move |a| json!({"pauli": format!("X{a} Z{b}"), "angle": 1e-3})));
    job["gates"].as_array_mut().unwrap().splice(0..0, small);
    (job["qubits"], job["parameters"], job["min_coefficient"]) = (250.into(), json!([0.7]), 1e-6.into());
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

/// Its 2^19 terms are one class in its last stage, in which only the largest of them asks. A sample misses that one.
pub fn one_asker_in_a_crowd() -> Value {
    let mut job = doubling(19);
    let faint = (0..19).map(|qubit| json!({"pauli": format!("X{qubit}"), "angle": 4.5e-8}));
    // Pairs of another term let the stages grow long again. It then falls silent.
    let aside = (0..464).map(|gate| json!({"pauli": "X19", "angle": if gate < 64 { 1e-12 } else { 0.6 }}));
    job["gates"].as_array_mut().unwrap().splice(0..0, faint.chain(aside));
    job["observable"].as_array_mut().unwrap().push(json!({"pauli": "Z19", "coefficient": 1.0}));
    (job["qubits"], job["parameters"], job["min_coefficient"]) = (20.into(), json!([0.6]), 1e-9.into());
    job
}
