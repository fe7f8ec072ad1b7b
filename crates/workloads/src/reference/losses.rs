//! The losses behind a replayed point's growth, gate by gate. Only tests use it.

use std::collections::HashSet;

use super::frame;
use super::pauli::{Circuit, Pair, sin_cos, worth};
use crate::job::PauliJob;

/// What a pruned plan does, in order.
enum Step<'a> {
    /// A term takes the cosines of some layers.
    Scale(usize, Vec<usize>),
    Turn(usize, &'a Pair),
}

/// For each of the job's points, what each scaling loses. A replay's stages start after so many of the job's last gates.
pub fn of_scalings(job: &PauliJob, stage_starts: &[usize]) -> Vec<Vec<f64>> {
    let plain = frame::without_cliffords(job);
    let circuit = Circuit::build(&plain, true, |_| Ok(())).expect("all fits");
    let steps = steps(&circuit, stage_starts);
    job.points().map(|point| losses(&circuit, &steps, point)).collect()
}

/// Each layer's pairs that can reach the value.
fn prune<'a>(circuit: &'a Circuit<'_>, mut matters: Vec<bool>) -> Vec<Vec<&'a Pair>> {
    let mut all = Vec::new();
    for (number, layer) in circuit.layers.iter().enumerate().rev() {
        let older = number.checked_sub(1).map_or(circuit.job.observable.len(), |last| circuit.layers[last].terms);
        // A term gains nothing from a partner that the pair creates.
        let is_kept = |pair: &&Pair| matters[pair.second] || (matters[pair.first] && pair.second < older);
        let pairs = Vec::from_iter(layer.pairs.iter().filter(is_kept));
        pairs.iter().for_each(|pair| (matters[pair.first], matters[pair.second]) = (true, true));
        all.push(pairs);
    }
    all.reverse();
    all
}

/// A term owes its cosines until its next pair, or the end. Those from before that pair's stage are a scaling of their own. One that
/// both terms of a pair owe commutes with the rotation, so they go on owing it.
fn steps<'a>(circuit: &'a Circuit<'_>, stage_starts: &[usize]) -> Vec<Step<'a>> {
    let has_worth = Vec::from_iter(circuit.strings.by_number.iter().map(|string| worth(circuit.job, string) != 0.0));
    let (mut owed, mut steps) = (vec![Vec::new(); has_worth.len()], Vec::new());
    for (number, pairs) in prune(circuit, has_worth.clone()).into_iter().enumerate() {
        let stage_start = stage_starts.iter().copied().rfind(|&start| start <= number).unwrap_or(0);
        for &pair in &pairs {
            let ends = [pair.first, pair.second];
            let [first, second] = ends.map(|term| {
                let (earlier, own): (Vec<usize>, _) =
                    std::mem::take(&mut owed[term]).into_iter().partition(|&one| one < stage_start);
                steps.push(Step::Scale(term, earlier));
                own
            });
            for (term, (own, other)) in ends.into_iter().zip([(&first, &second), (&second, &first)]) {
                let (shared, due) = own.iter().partition(|one| other.contains(one));
                owed[term] = shared;
                steps.push(Step::Scale(term, due));
            }
            steps.push(Step::Turn(number, pair));
        }
        let paired = HashSet::<usize>::from_iter(pairs.iter().flat_map(|pair| [pair.first, pair.second]));
        let anticommuting = circuit.strings.anticommuting(circuit.layers[number].gate, has_worth.len());
        anticommuting.into_iter().filter(|term| !paired.contains(term)).for_each(|term| owed[term].push(number));
    }
    let valued = owed.into_iter().enumerate().filter(|&(term, _)| has_worth[term]);
    steps.extend(valued.map(|(term, layers)| Step::Scale(term, layers)));
    steps
}

/// A scaling's noise is no loss, and comes after its cosines.
fn losses(circuit: &Circuit<'_>, steps: &[Step<'_>], point: &[f64]) -> Vec<f64> {
    let (mut values, mut losses) = (circuit.observable(), Vec::new());
    values.resize(circuit.strings.by_number.len(), 0.0);
    let angles = Vec::from_iter(circuit.layers.iter().map(|layer| layer.gate.angle));
    let turns = Vec::from_iter(angles.iter().map(|&angle| sin_cos(angle, point)));
    for step in steps {
        match *step {
            Step::Scale(term, ref layers) => {
                let product = |is_noise: bool| -> f64 {
                    let some = layers.iter().filter(|&&layer| angles[layer].is_rate() == is_noise);
                    some.map(|&layer| turns[layer].1).product()
                };
                losses.push(values[term].powi(2) * (1.0 - product(false).powi(2)));
                values[term] *= product(false) * product(true);
            }
            Step::Turn(layer, &Pair { first, second, sign }) => {
                let ((sin, cos), [a, b]) = (turns[layer], [values[first], values[second]]);
                (values[first], values[second]) = (cos * a - sign * sin * b, cos * b + sign * sin * a);
            }
        }
    }
    losses
}
