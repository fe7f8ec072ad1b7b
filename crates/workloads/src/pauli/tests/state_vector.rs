//! The true answers of a small job, from its file's JSON. Nothing here is shared with the reader, the solver or the reference.

use std::f64::consts::FRAC_1_SQRT_2;

use serde_json::Value;

type Complex = [f64; 2];

const ONE: Complex = [1.0, 0.0];
const I: Complex = [0.0, 1.0];

fn times(a: Complex, b: Complex) -> Complex {
    [a[0] * b[0] - a[1] * b[1], a[0] * b[1] + a[1] * b[0]]
}

pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

pub fn whole_numbers(value: &Value) -> Vec<usize> {
    list(value).iter().map(|number| number.as_u64().unwrap() as usize).collect()
}

/// The parameter and the scale of a gate that has them.
pub fn parameter(gate: &Value) -> Option<(usize, f64)> {
    Some((gate["parameter"].as_u64()? as usize, gate["scale"].as_f64().unwrap_or(1.0)))
}

#[derive(Clone)]
pub struct State(pub Vec<Complex>);

impl State {
    pub fn scaled(self, factor: Complex) -> Self {
        Self(self.0.into_iter().map(|own| times(own, factor)).collect())
    }

    pub fn plus(self, other: Self) -> Self {
        Self(self.0.into_iter().zip(other.0).map(|(a, b)| [a[0] + b[0], a[1] + b[1]]).collect())
    }

    pub fn overlap(&self, other: &Self) -> Complex {
        let products = self.0.iter().zip(&other.0).map(|(a, &b)| times([a[0], -a[1]], b));
        products.fold([0.0; 2], |sum, product| [sum[0] + product[0], sum[1] + product[1]])
    }

    fn after_factor(&self, letter: char, qubit: usize) -> Self {
        let amplitude = |index: usize| {
            let (flipped, sign) = (self.0[index ^ 1 << qubit], if index >> qubit & 1 == 0 { 1.0 } else { -1.0 });
            match letter.to_ascii_uppercase() {
                'X' => flipped,
                'Y' => times(flipped, [0.0, -sign]),
                _ => times(self.0[index], [sign, 0.0]),
            }
        };
        Self((0..self.0.len()).map(amplitude).collect())
    }

    pub fn after_string(&self, entry: &Value) -> Self {
        if let Some(text) = entry["pauli"].as_str().or(entry["noise"].as_str()) {
            let factors = text.split_whitespace().map(|word| (word.as_bytes()[0].into(), word[1..].parse().unwrap()));
            return factors.fold(self.clone(), |state, (letter, qubit)| state.after_factor(letter, qubit));
        }
        let indices = whole_numbers(&entry["majorana"]);
        let product = indices.iter().rev().fold(self.clone(), |state, index| {
            let flipped = state.after_factor(['X', 'Y'][index % 2], index / 2);
            (0..index / 2).fold(flipped, |state, qubit| state.after_factor('Z', qubit))
        });
        product.scaled((0..(0..indices.len()).sum()).fold(ONE, |phase, _: usize| times(phase, I)))
    }

    pub fn after_sum(&self, terms: &Value) -> Self {
        let parts =
            list(terms).iter().map(|term| self.after_string(term).scaled([term["coefficient"].as_f64().unwrap(), 0.0]));
        parts.fold(self.clone().scaled([0.0; 2]), Self::plus)
    }

    /// Changes the part in which a factor is -1.
    fn where_negative(&self, letter: char, qubit: usize, change: impl Fn(Self) -> Self) -> Self {
        let part =
            |sign: f64| self.after_factor(letter, qubit).scaled([sign, 0.0]).plus(self.clone()).scaled([0.5, 0.0]);
        part(1.0).plus(change(part(-1.0)))
    }

    /// `way` is 1 for the gate, and -1 for its inverse.
    fn after_clifford(&self, name: &str, qubits: &[usize], way: f64) -> Self {
        let (first, phase) = (qubits[0], [0.0, if name.ends_with("dg") { -way } else { way }]);
        let last_letter = name.chars().last().unwrap();
        match name {
            "id" => self.clone(),
            "x" | "y" | "z" => self.after_factor(last_letter, first),
            "h" => self.after_factor('X', first).plus(self.after_factor('Z', first)).scaled([FRAC_1_SQRT_2, 0.0]),
            "s" | "sdg" => self.where_negative('Z', first, |part| part.scaled(phase)),
            "sx" | "sxdg" => self.where_negative('X', first, |part| part.scaled(phase)),
            "swap" => [qubits, &[qubits[1], first], qubits]
                .iter()
                .fold(self.clone(), |state, two| state.after_clifford("cx", two, way)),
            _ => self.where_negative('Z', first, |part| part.after_factor(last_letter, qubits[1])),
        }
    }

    pub fn after_gate(self, gate: &Value, point: &[f64], way: f64) -> Self {
        if let Some(name) = gate["gate"].as_str() {
            return self.after_clifford(name, &whole_numbers(&gate["qubits"]), way);
        }
        let angle =
            parameter(gate).map_or_else(|| gate["angle"].as_f64().unwrap(), |(index, scale)| scale * point[index]);
        let (sin, cos) = (way * angle / 2.0).sin_cos();
        self.after_string(gate).scaled([0.0, -sin]).plus(self.scaled([cos, 0.0]))
    }
}

pub struct Truth {
    pub value: f64,
    pub gradient: Vec<f64>,
    pub values: Vec<f64>,
    pub slopes: Vec<f64>,
    /// The state vector's own, in a value and in a slope. It also passes the gates that cannot reach the observable.
    pub rounding: [f64; 2],
}

pub fn truth(job: &Value, point: &[f64]) -> Truth {
    if list(&job["gates"]).iter().any(|gate| gate["noise"].is_string()) {
        return super::density_matrix::truth(job, point);
    }
    let mut start = State(vec![[0.0; 2]; 1 << job["qubits"].as_u64().unwrap()]);
    start.0[whole_numbers(&job["initial_state"]).iter().map(|qubit| 1 << qubit).sum::<usize>()] = ONE;
    let through =
        |state: State, gates: &[Value]| gates.iter().fold(state, |state, gate| state.after_gate(gate, point, 1.0));
    let (prepared, gates) = (through(start, list(&job["preparation"])), list(&job["gates"]));
    let value_of = |state: &State| state.overlap(&state.after_sum(&job["observable"]))[0];
    let of_last = |count: usize| value_of(&through(prepared.clone(), &gates[gates.len() - count..]));
    let values = whole_numbers(&job["values_of_last"]).into_iter().map(of_last).collect();

    // The state and the observable times it go back through the gates together.
    let mut state = through(prepared, gates);
    let (value, mut observed, mut gradient) =
        (value_of(&state), state.after_sum(&job["observable"]), vec![0.0; point.len()]);
    for gate in gates.iter().rev() {
        if let Some((index, scale)) = parameter(gate) {
            gradient[index] += scale * observed.overlap(&state.after_string(gate))[1];
        }
        (state, observed) = (state.after_gate(gate, point, -1.0), observed.after_gate(gate, point, -1.0));
    }
    let slopes = list(&job["pool"]).iter().map(|generator| observed.overlap(&state.after_sum(generator))[1]).collect();
    let sizes = |all: &[Value], field| all.iter().filter_map(|own| own[field].as_f64()).map(f64::abs).sum::<f64>();
    let rounding = f64::EPSILON * (20 + gates.len()) as f64 * sizes(list(&job["observable"]), "coefficient");
    let pool = list(&job["pool"]).iter().map(|generator| sizes(list(generator), "coefficient"));
    let scale = pool.reduce(f64::max).unwrap_or_else(|| sizes(gates, "scale"));
    Truth { value, gradient, values, slopes, rounding: [rounding, scale * rounding] }
}
