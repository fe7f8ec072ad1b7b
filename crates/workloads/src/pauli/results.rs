//! The job's answer, which rank 0 publishes.

use hashferry::{Evaluation, Propagation, Result, Summary, World};

use super::afresh::fresh;
use crate::answer::{Answer, Expectation, Results};

/// Copies of the results that exist while rank 0 publishes them: the answer, its encoding, and the message, the last
/// two of which grow by doubling.
pub const ANSWER_COPIES: u64 = 5;

pub fn expectation(Evaluation { value, gradient, .. }: Evaluation) -> Expectation {
    Expectation { value, gradient }
}

/// Each point has an evaluation, or each has a propagation, or both.
pub fn publish(
    world: &mut World,
    summary: Summary,
    evaluations: Vec<Evaluation>,
    propagations: Vec<Propagation>,
) -> Result<Answer> {
    let numbers = evaluations.iter().map(|evaluation| 2 + evaluation.gradient.len());
    let numbers: usize =
        numbers.chain(propagations.iter().map(|found| 16 + found.values.len() + found.sums.len())).sum();
    let _copies = world.budget().reserve(ANSWER_COPIES * 8 * numbers as u64)?;
    let seconds = |number: usize| {
        evaluations.get(number).map_or(0.0, |own| own.seconds) + propagations.get(number).map_or(0.0, |own| own.seconds)
    };
    let evaluation_seconds = (0..evaluations.len().max(propagations.len())).map(seconds).collect();
    let (pairs, mut replayed) = (summary.pairs, evaluations.into_iter().map(expectation));
    let results = if propagations.is_empty() {
        Results::Pauli { pairs, evaluations: replayed.collect() }
    } else {
        Results::Fresh { pairs, evaluations: propagations.into_iter().map(|own| fresh(own, replayed.next())).collect() }
    };
    let answer = Answer { terms: summary.terms, results, build_seconds: summary.seconds, evaluation_seconds };
    if world.rank() == 0 {
        world.publish(&postcard::to_stdvec(&answer).expect("plain numbers serialise"))?;
    }
    Ok(answer)
}
