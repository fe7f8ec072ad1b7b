//! Small jobs of many kinds, each from a seed, that are truncated enough to go wrong.

use std::f64::consts::FRAC_PI_2;
use std::ops::Range;

use serde_json::{Value, json};

use super::state_vector::list;
use crate::job::CLIFFORDS;

const PARAMETERS: usize = 6;

pub struct Draw {
    bytes: blake3::OutputReader,
    qubits: usize,
    family: Family,
    has_noise: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Family {
    Mixed,
    Fermions,
    /// Most gates are Clifford gates or quarter turns.
    Compiled,
    /// One step again and again, which may be very short.
    Trotter,
    /// A circuit, and then its inverse.
    Echo,
    /// Rotations with controls, whose many small parts add up in one state.
    Controlled,
    /// One qubit is coupled weakly to all others, whose fields on it add up likewise.
    Star,
}

impl Draw {
    pub fn new(seed: u64) -> Self {
        use Family::*;
        let bytes = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        let family = [Mixed, Fermions, Compiled, Trotter, Echo, Controlled, Star][seed as usize % 7];
        let mut draw = Self { bytes, qubits: 0, family, has_noise: false };
        draw.qubits = draw.whole(3..8);
        draw
    }

    /// Its jobs have noise from now on, and few enough qubits for a density matrix.
    pub fn with_noise(&mut self) -> &mut Self {
        (self.has_noise, self.qubits) = (true, 3 + self.qubits % 3);
        self
    }

    pub fn real(&mut self, range: Range<f64>) -> f64 {
        let mut bytes = [0; 4];
        self.bytes.fill(&mut bytes);
        range.start + (range.end - range.start) * f64::from(u32::from_le_bytes(bytes)) / 2f64.powi(32)
    }

    pub fn whole(&mut self, range: Range<usize>) -> usize {
        self.real(range.start as f64..range.end as f64) as usize
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.whole(0..count) == 0
    }

    fn among<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.whole(0..all.len())]
    }

    fn several<T>(&mut self, counts: Range<usize>, mut one: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.whole(counts)).map(|_| one(self)).collect()
    }

    fn distinct(&mut self, counts: Range<usize>, end: usize) -> Vec<usize> {
        let mut rest = Vec::from_iter(0..end);
        self.several(counts, |draw| rest.swap_remove(draw.whole(0..rest.len())))
    }

    fn angle(&mut self) -> f64 {
        let (turns, size) = (self.among(&[0.0, 0.0, 0.0, 1.0, -1.0, 2.0]), self.among(&[0.0, 1e-4, 0.1, 0.4, 1.0]));
        turns * FRAC_PI_2 + size * self.real(-1.0..1.0)
    }

    fn string(&mut self) -> Value {
        if self.family == Family::Fermions {
            let length = self.among(&[1, 2, 2, 2, 4, 4]);
            let mut indices = self.distinct(length..length + 1, 2 * self.qubits);
            indices.sort_unstable();
            return json!({"majorana": indices});
        }
        json!({"pauli": self.paulis()})
    }

    fn paulis(&mut self) -> String {
        let qubits = self.distinct(1..4, self.qubits).into_iter();
        qubits.map(|qubit| format!("{}{qubit} ", self.among(&['X', 'Y', 'Z']))).collect()
    }

    fn sum(&mut self, counts: Range<usize>) -> Vec<Value> {
        self.several(counts, |draw| with(draw.string(), json!({"coefficient": draw.real(-2.0..2.0)})))
    }

    fn rotation(&mut self) -> Value {
        let angle = match self.one_in(3) {
            true => json!({"angle": self.angle()}),
            false => {
                json!({"parameter": self.whole(0..PARAMETERS), "scale": self.among(&[1.0, 1.0, -1.0, 0.5, 0.01, 300.0])})
            }
        };
        with(self.string(), angle)
    }

    fn clifford(&mut self) -> Value {
        let (name, images) = self.among(&CLIFFORDS);
        match self.one_in(4) {
            true => with(self.string(), json!({"angle": self.among(&[-1.0, 1.0, 2.0]) * FRAC_PI_2})),
            false => {
                json!({"gate": name, "qubits": self.distinct(images.len() / 2..images.len() / 2 + 1, self.qubits)})
            }
        }
    }

    /// It turns one qubit where some others are all 0.
    fn controlled(&mut self) -> Vec<Value> {
        let (qubits, letter, angle) =
            (self.distinct(3..self.qubits + 1, self.qubits), self.among(&['X', 'Y']), self.real(0.0..0.5));
        let parts = 1 << (qubits.len() - 1);
        let part = |chosen: u32| {
            let controls = qubits[1..].iter().zip(0..).filter(|(_, bit)| chosen >> bit & 1 == 1);
            let controls = String::from_iter(controls.map(|(qubit, _): (_, u32)| format!(" Z{qubit}")));
            json!({"pauli": format!("{letter}{}{controls}", qubits[0]), "angle": angle / f64::from(parts)})
        };
        (0..parts).map(part).collect()
    }

    fn gates(&mut self) -> Vec<Value> {
        let count = 2 * self.qubits..10 * self.qubits;
        match self.family {
            Family::Mixed => self.several(count, |draw| if draw.one_in(8) { draw.clifford() } else { draw.rotation() }),
            Family::Fermions => self.several(count, Self::rotation),
            Family::Compiled => self.several(count, |draw| [draw.clifford(), draw.rotation()]).concat(),
            Family::Trotter => {
                let (length, steps) = self.among(&[(1.0, 6), (0.1, 20), (1e-3, 100)]);
                let step = self.several(3..2 * self.qubits, |draw| scaled(draw.rotation(), length));
                vec![step; steps].concat()
            }
            Family::Echo => {
                let forth = self.several(count.start..count.end / 2, Self::rotation);
                let back = forth.iter().rev().map(|gate| scaled(gate.clone(), -1.0)).collect();
                [self.several(0..6, Self::rotation), forth, back].concat()
            }
            Family::Star => {
                let (qubits, [kick, bond]) = (self.qubits, [(); 2].map(|()| self.real(0.0..0.1)));
                let kicks =
                    (0..qubits).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0, "scale": kick}));
                let bonds = (1..qubits).map(|qubit| json!({"pauli": format!("X0 Z{qubit}"), "angle": bond}));
                vec![Vec::from_iter(kicks.chain(bonds)); self.whole(1..7)].concat()
            }
            Family::Controlled => {
                [self.several(0..3, Self::rotation), self.several(2..6, Self::controlled).concat()].concat()
            }
        }
    }

    /// Puts channels after some gates. Rates are equal or drawn, weak or strong, and perhaps negative or with parameters.
    fn add_noise(&mut self, job: &mut Value) {
        let (count, strength) = (self.among(&[1, 3, PARAMETERS, PARAMETERS]), self.among(&[0.01, 0.3, 3.0, 30.0]));
        let (size, are_equal) = (strength / list(&job["gates"]).len() as f64, self.one_in(3));
        let (least, varied) =
            (if strength < 1.0 { self.among(&[0.0, -1.0]) } else { 0.0 }, self.among(&[0, 1, 2, count]));
        let mut gates = Vec::new();
        for mut gate in list(&job["gates"]).iter().cloned() {
            if let Some(index) = gate["parameter"].as_u64() {
                gate["parameter"] = json!(index as usize % count);
            }
            gates.push(gate);
            for _ in 0..self.whole(0..3) {
                let rate = if are_equal { size } else { size * self.real(least..1.0) };
                gates.push(match varied == 0 || strength > 10.0 || self.one_in(3) {
                    true => json!({"noise": self.paulis(), "rate": rate}),
                    false => json!({"noise": self.paulis(), "parameter": self.whole(0..varied) % count, "scale": rate}),
                });
            }
        }
        let shorter = |point: &Value| json!(list(point)[..count]);
        job["evaluate_at"] = list(&job["evaluate_at"]).iter().map(shorter).collect();
        (job["parameters"], job["gates"]) = (shorter(&job["parameters"]), gates.into());
    }

    fn cut_offs(&mut self) -> Value {
        let limit = match (self.one_in(3), self.family) {
            (false, _) => json!({}),
            (true, Family::Fermions) => json!({"max_length": self.whole(3..9)}),
            (true, _) => json!({"max_weight": self.whole(2..6)}),
        };
        let least = 10f64.powf(self.real(-5.0..-1.3));
        with(
            limit,
            json!({"min_coefficient": if self.one_in(5) { self.among(&[None, Some(0.0), Some(1e-12)]) } else { Some(least) }}),
        )
    }

    /// One with a gradient, and with points near its build and far from it.
    pub fn job(&mut self) -> Value {
        let point = Vec::from_iter((0..PARAMETERS).map(|_| self.angle()));
        let others = [1e-3, 0.5].map(|far| Vec::from_iter(point.iter().map(|own| own + far * self.real(-1.0..1.0))));
        let observed = if self.family == Family::Star { 0 } else { self.whole(0..self.qubits) };
        let single = json!({"pauli": format!("{}{}", self.among(&['Y', 'Z', 'Z']), observed), "coefficient": 1});
        let constant = json!({"pauli": "", "coefficient": self.among(&[0, 0, -70])});
        let observable = [vec![single, constant], if self.one_in(2) { self.sum(1..7) } else { Vec::new() }].concat();
        let mut job = json!({
            "qubits": self.qubits, "observable": observable, "gates": self.gates(), "parameters": point, "evaluate_at": others,
            "initial_state": self.distinct(0..2, self.qubits), "absorb": self.one_in(2),
            "preparation": if self.one_in(3) { self.several(1..8, Self::clifford) } else { Vec::new() },
        });
        if self.has_noise {
            self.add_noise(&mut job);
        }
        with(job, self.cut_offs())
    }

    /// One with no gradient, and with a pool.
    pub fn job_afresh(&mut self) -> Value {
        with(self.job(), json!({"gradient": false, "pool": self.several(2..6, |draw| draw.sum(1..4))}))
    }
}

pub fn with(mut object: Value, more: Value) -> Value {
    object.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    object
}

fn scaled(mut gate: Value, factor: f64) -> Value {
    let field = if gate["angle"].is_null() { "scale" } else { "angle" };
    gate[field] = json!(factor * gate[field].as_f64().unwrap());
    gate
}
