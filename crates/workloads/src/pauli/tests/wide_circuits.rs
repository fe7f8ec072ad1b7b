//! Draws wide and deep circuits, as job files.

use std::f64::consts::FRAC_PI_2;

use fastrand::Rng;
use serde_json::{Value, json};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Graph {
    Grid,
    /// Bonds between drawn qubits, and another order of gates in each step.
    Shuffled,
    Fermions,
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub graph: Graph,
    /// The qubits fill a square, or so many of its rows.
    pub side: usize,
    pub rows: Option<usize>,
    pub rotations: usize,
    /// The rotations draw from so many parameters, among at least so many.
    pub angles: usize,
    pub parameters: usize,
    pub largest_angle: f64,
    /// The bonds make quarter turns.
    pub is_kicked: bool,
    /// Channels for each qubit in each step, and how many parameters their rates have.
    pub channels: usize,
    pub rate_parameters: usize,
    pub observed: usize,
    pub has_term_values: bool,
    pub has_gradient: bool,
    pub points: usize,
    /// The cut-off is lowered until the build has added so many terms.
    pub terms: u64,
    pub processes: u32,
}

pub const GRID: Shape = Shape {
    graph: Graph::Grid,
    side: 12,
    rows: None,
    rotations: 5000,
    angles: 1000,
    parameters: 0,
    largest_angle: 0.5,
    is_kicked: false,
    channels: 0,
    rate_parameters: 0,
    observed: 20,
    has_term_values: false,
    has_gradient: true,
    points: 1,
    terms: 2000,
    processes: 3,
};

fn one_of<T: Copy>(rng: &mut Rng, all: &[T]) -> T {
    all[rng.usize(..all.len())]
}

impl Shape {
    pub fn draw(rng: &mut Rng) -> Self {
        Self {
            graph: one_of(rng, &[Graph::Grid, Graph::Shuffled, Graph::Fermions]),
            side: one_of(rng, &[4, 8, 12, 16, 17, 22, 23, 32, 33, 46]),
            rows: None,
            rotations: one_of(rng, &[3000, 4200, 9000, 13_000]),
            angles: one_of(rng, &[2, 8, 9, 1000, 9000]),
            parameters: one_of(rng, &[0, 8192, 8193]),
            largest_angle: one_of(rng, &[0.2, 0.5, 0.8]),
            is_kicked: rng.u8(..5) == 0,
            channels: one_of(rng, &[0, 0, 0, 1, 9]),
            rate_parameters: one_of(rng, &[0, 0, 4, 5]),
            observed: one_of(rng, &[2, 20, 512, 513]),
            has_term_values: rng.bool(),
            has_gradient: rng.u8(..8) > 0,
            points: one_of(rng, &[1, 1, 2, 4, 9]),
            terms: one_of(rng, &[500, 2000]),
            processes: one_of(rng, &[1, 2, 3, 5, 8, 16, 17]),
        }
    }

    fn qubits(&self) -> usize {
        self.side * self.rows.unwrap_or(self.side)
    }

    fn bonds(&self, rng: &mut Rng) -> Vec<[usize; 2]> {
        let (side, qubits) = (self.side, self.qubits());
        if self.graph == Graph::Shuffled {
            return (0..3 * qubits / 2).map(|bond| [bond % qubits, (bond + rng.usize(1..qubits)) % qubits]).collect();
        }
        let along = (0..qubits).filter(|qubit| qubit % side < side - 1).map(|qubit| [qubit, qubit + 1]);
        along.chain((0..qubits - side).map(|qubit| [qubit, qubit + side])).collect()
    }

    /// The strings of a step, and whether each is a bond's.
    fn step(&self, bonds: &[[usize; 2]]) -> Vec<(Value, bool)> {
        if self.graph == Graph::Fermions {
            let hops = bonds.iter().flat_map(|[a, b]| [[2 * a, 2 * b + 1], [2 * a + 1, 2 * b]]);
            let pushes = bonds.iter().step_by(2).map(|[a, b]| [2 * a, 2 * a + 1, 2 * b, 2 * b + 1]);
            let hops = hops.map(|string| (json!({"majorana": string}), true));
            return hops.chain(pushes.map(|string| (json!({"majorana": string}), false))).collect();
        }
        let couplings = bonds.iter().map(|[a, b]| (json!({"pauli": format!("Z{a} Z{b}")}), true));
        couplings.chain((0..self.qubits()).map(|qubit| (json!({"pauli": format!("X{qubit}")}), false))).collect()
    }

    fn channel(&self, rng: &mut Rng, qubit: usize) -> Value {
        let string = format!("{}{qubit}", one_of(rng, &['X', 'Y', 'Z']));
        match self.rate_parameters {
            0 => json!({"noise": string, "rate": 1e-3 * rng.f64()}),
            count => json!({"noise": string, "parameter": self.angles + rng.usize(..count), "scale": 2e-3}),
        }
    }

    fn gates(&self, rng: &mut Rng, bonds: &[[usize; 2]]) -> Vec<Value> {
        let (mut step, mut gates) = (self.step(bonds), Vec::new());
        for _ in 0..self.rotations.div_ceil(step.len()).max(2) {
            if self.graph == Graph::Shuffled {
                rng.shuffle(&mut step);
            }
            for (mut gate, is_bond) in step.clone() {
                match is_bond && self.is_kicked {
                    true => gate["angle"] = json!(-FRAC_PI_2),
                    false => gate["parameter"] = json!(rng.usize(..self.angles)),
                }
                gates.push(gate);
                let channels = (self.channels * self.qubits() + rng.usize(..step.len())) / step.len();
                for _ in 0..channels {
                    let qubit = rng.usize(..self.qubits());
                    gates.push(self.channel(rng, qubit));
                }
            }
        }
        gates
    }

    /// The later terms are small, so that a long observable leaves room for deep paths.
    fn observable(&self, rng: &mut Rng) -> Vec<Value> {
        let term = |number: usize| {
            let (a, coefficient) = (rng.usize(..self.qubits() - 1), (0.5 + rng.f64()) / (1 + number / 4) as f64);
            let b = rng.usize(a + 1..self.qubits());
            let string = if number < 8 { format!("Z{a}") } else { format!("Z{a} Z{b}") };
            json!({"pauli": string, "coefficient": coefficient})
        };
        (0..self.observed).map(term).collect()
    }

    /// The job at its first point with no cut-off, and its other points.
    pub fn job(&self, rng: &mut Rng) -> (Value, Value) {
        let (bonds, parameters) = (self.bonds(rng), self.parameters.max(self.angles + self.rate_parameters));
        let point = |_| Vec::from_iter((0..parameters).map(|_| self.largest_angle * (0.2 + 0.8 * rng.f64())));
        let points = Vec::from_iter((0..self.points).map(point));
        let job = json!({
            "kind": "pauli",
            "qubits": self.qubits(),
            "observable": self.observable(rng),
            "gates": self.gates(rng, &bonds),
            "initial_state": Vec::from_iter((0..self.qubits()).filter(|_| rng.bool())),
            "parameters": points[0],
            "term_values": (self.has_term_values && self.has_gradient).then_some(true),
            "gradient": self.has_gradient,
            "errors": false,
        });
        (job, json!(points[1..]))
    }
}
