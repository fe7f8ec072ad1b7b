//! The growth of a replayed point, gate by gate. Only tests use it.
//!
//! The solver's is near it and not equal. That scales a term once for each stage, and takes a cosine that both terms of a pair
//! have after the pair, where one of them may have been dropped.

use std::collections::HashSet;

use super::frame;
use super::pauli::{Circuit, Pair, sin_cos, worth};
use crate::job::PauliJob;

/// What a gate does to the terms that can still reach the value.
struct Pruned<'a> {
    pairs: Vec<&'a Pair>,
    unpaired: Vec<usize>,
}

/// What counts of the losses at each of the job's points, in squared cut-offs, if *keep* refuses nothing. The growth is the root of
/// each over the first.
pub fn counted(job: &PauliJob) -> Vec<f64> {
    let plain = frame::without_cliffords(job);
    let circuit = Circuit::build(&plain, true, |_| Ok(())).expect("all fits");
    let (pruned, least) = (prune(&circuit), job.min_coefficient.expect("it has a cut-off").powi(2));
    let at_build = losses(&circuit, &pruned, &job.parameters);
    let counted = |losses: Vec<f64>| {
        let counted = losses.iter().zip(&at_build).filter(|&(_, &own)| own <= 9.0 * least);
        counted.map(|(loss, _)| loss).sum::<f64>().max(least)
    };
    job.points().map(|point| counted(losses(&circuit, &pruned, point)) / least).collect()
}

fn prune<'a>(circuit: &'a Circuit<'_>) -> Vec<Pruned<'a>> {
    let mut matters = Vec::from_iter(circuit.strings.by_number.iter().map(|string| worth(circuit.job, string) != 0.0));
    let mut all = Vec::new();
    for (number, layer) in circuit.layers.iter().enumerate().rev() {
        let older = number.checked_sub(1).map_or(circuit.job.observable.len(), |last| circuit.layers[last].terms);
        // A term gains nothing from a partner that the pair creates.
        let is_kept = |pair: &&Pair| matters[pair.second] || (matters[pair.first] && pair.second < older);
        let pairs = Vec::from_iter(layer.pairs.iter().filter(is_kept));
        let paired = HashSet::<usize>::from_iter(pairs.iter().flat_map(|pair| [pair.first, pair.second]));
        let mut unpaired = circuit.strings.anticommuting(layer.gate, older);
        unpaired.retain(|term| matters[*term] && !paired.contains(term));
        paired.into_iter().for_each(|term| matters[term] = true);
        all.push(Pruned { pairs, unpaired });
    }
    all.reverse();
    all
}

/// What each term loses between two of its pairs, or after its last, in an order that is the same at every point. Its noise counts
/// as if it came after those cosines.
fn losses(circuit: &Circuit<'_>, pruned: &[Pruned<'_>], point: &[f64]) -> Vec<f64> {
    let (mut values, mut losses) = (circuit.observable(), Vec::new());
    values.resize(circuit.strings.by_number.len(), 0.0);
    let (mut lost, mut noise) = (vec![0.0; values.len()], vec![1.0; values.len()]);
    for (layer, Pruned { pairs, unpaired }) in circuit.layers.iter().zip(pruned) {
        let (sin, cos) = sin_cos(layer.gate.angle, point);
        for &term in unpaired {
            lost[term] += (sin * values[term]).powi(2);
            (if layer.gate.angle.is_rate() { &mut noise } else { &mut values })[term] *= cos;
        }
        for &&Pair { first, second, sign } in pairs {
            losses.extend([first, second].map(|term| std::mem::take(&mut lost[term])));
            let [a, b] = [first, second].map(|term| values[term] * std::mem::replace(&mut noise[term], 1.0));
            (values[first], values[second]) = (cos * a - sign * sin * b, cos * b + sign * sin * a);
        }
    }
    losses.extend(lost);
    losses
}
