//! The true answers of a small job with noise. A channel mixes `ρ` with `PρP`, so nothing here knows how it scales a term.

use serde_json::Value;

use super::state_vector::{State, Truth, list, parameter, whole_numbers};

/// By columns.
#[derive(Clone)]
struct Matrix(Vec<State>);

impl Matrix {
    fn diagonal(size: usize, is_one: impl Fn(usize) -> bool) -> Self {
        let column = |own| State((0..size).map(|row| [f64::from(row == own && is_one(own)), 0.0]).collect());
        Self((0..size).map(column).collect())
    }

    fn map(&self, operator: impl Fn(&State) -> State) -> Self {
        Self(self.0.iter().map(operator).collect())
    }

    /// `A M A†`, if this `M` is Hermitian.
    fn between(&self, operator: impl Fn(&State) -> State) -> Self {
        let left = self.map(&operator).0;
        let row = |row: usize| State(left.iter().map(|column| [column.0[row][0], -column.0[row][1]]).collect());
        Self((0..left.len()).map(row).collect()).map(operator)
    }

    /// `Tr(M† N)`.
    fn trace_with(&self, other: &Self) -> [f64; 2] {
        self.0.iter().zip(&other.0).map(|(a, b)| a.overlap(b)).fold([0.0; 2], |a, b| [a[0] + b[0], a[1] + b[1]])
    }

    /// `way` is 1 for a state, and -1 for an observable.
    fn after_gate(&self, gate: &Value, point: &[f64], way: f64) -> Self {
        let Some(rate) = rate(gate, point) else {
            return self.between(|column| column.clone().after_gate(gate, point, way));
        };
        let (chance, flipped) = (-(-2.0 * rate).exp_m1() / 2.0, self.between(|column| column.after_string(gate)));
        let mixed = |(own, flipped): (&State, State)| {
            own.clone().scaled([1.0 - chance, 0.0]).plus(flipped.scaled([chance, 0.0]))
        };
        Self(self.0.iter().zip(flipped.0).map(mixed).collect())
    }
}

fn rate(gate: &Value, point: &[f64]) -> Option<f64> {
    gate["noise"].as_str().and(parameter(gate).map(|(index, scale)| scale * point[index]).or(gate["rate"].as_f64()))
}

pub fn truth(job: &Value, point: &[f64]) -> Truth {
    let (size, gates) = (1 << job["qubits"].as_u64().unwrap(), list(&job["gates"]));
    let ones: usize = whole_numbers(&job["initial_state"]).iter().map(|qubit| 1 << qubit).sum();
    let through =
        |state, gates: &[Value]| gates.iter().fold(state, |state: Matrix, gate| state.after_gate(gate, point, 1.0));
    let prepared = through(Matrix::diagonal(size, |own| own == ones), list(&job["preparation"]));

    // The observable after each number of the last gates.
    let mut observed = vec![Matrix::diagonal(size, |_| true).map(|column| column.after_sum(&job["observable"]))];
    gates.iter().rev().for_each(|gate| observed.push(observed[observed.len() - 1].after_gate(gate, point, -1.0)));
    let of_last = |count: usize| observed[count].trace_with(&prepared)[0];
    let slope = |generator| observed[gates.len()].trace_with(&prepared.map(|column| column.after_sum(generator)))[1];

    let (mut state, mut gradient) = (prepared.clone(), vec![0.0; point.len()]);
    for (gate, observed) in gates.iter().zip(observed[..gates.len()].iter().rev()) {
        state = state.after_gate(gate, point, 1.0);
        let (Some((index, scale)), string) = (parameter(gate), |column: &State| column.after_string(gate)) else {
            continue;
        };
        gradient[index] += scale
            * match rate(gate, point) {
                Some(_) => observed.trace_with(&state.between(string))[0] - observed.trace_with(&state)[0],
                None => observed.trace_with(&state.map(string))[1],
            };
    }
    let sizes = |all: &[Value], field| all.iter().filter_map(|own| own[field].as_f64()).map(f64::abs).sum::<f64>();
    let gain =
        gates.iter().filter_map(|gate| rate(gate, point)).map(|rate| (-2.0 * rate).exp().max(1.0)).product::<f64>();
    let rounding =
        4.0 * gain * f64::EPSILON * (20 + gates.len()) as f64 * sizes(list(&job["observable"]), "coefficient");
    let pool = list(&job["pool"]).iter().map(|generator| sizes(list(generator), "coefficient"));
    Truth {
        value: of_last(gates.len()),
        gradient,
        values: whole_numbers(&job["values_of_last"]).into_iter().map(of_last).collect(),
        slopes: list(&job["pool"]).iter().map(slope).collect(),
        rounding: [rounding, rounding * pool.reduce(f64::max).unwrap_or_else(|| 2.0 * sizes(gates, "scale"))],
    }
}
