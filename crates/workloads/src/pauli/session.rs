//! What a rank asks of the propagator: the job's own points, or points on request.

use hashferry::{Error, Evaluation, MOST_POINTS, Propagator, Result, Summary, World};

use super::circuit::Payload;
use super::strings::Paulis;
use crate::answer::{Answer, Expectation, Results};

/// Copies of the results that exist while rank 0 publishes them: the answer, its encoding, and the message, the last
/// two of which grow by doubling.
pub const ANSWER_COPIES: u64 = 5;

/// Evaluates the job's points. The answer has its evaluations on rank 0.
pub fn solve(world: &mut World, payload: &Payload, mut propagator: Propagator<Paulis>) -> Result<Answer> {
    let (mut evaluations, count) = (Vec::new(), payload.header.points);
    for first in (0..count).step_by(MOST_POINTS) {
        let points = (first..count.min(first + MOST_POINTS)).map(|number| payload.point(number));
        let batch = propagator.evaluate_all(world, &points.collect::<Result<Vec<_>>>()?)?;
        evaluations.extend(batch.into_iter().filter(|_| world.rank() == 0));
    }
    let summary = propagator.summary(world)?;
    propagator.finish(world)?;
    publish(world, summary, evaluations)
}

/// Answers requests until there are no more.
pub fn serve(world: &mut World, payload: &Payload, mut propagator: Propagator<Paulis>) -> Result<Answer> {
    let summary = propagator.build(world)?;
    propagator.commit(world)?;
    let answer = publish(world, summary, Vec::new())?;
    while let Some((id, point)) = next_request(world, payload.header.parameters)? {
        let Evaluation { value, gradient, .. } = propagator.evaluate_some(world, &[point])?.remove(0);
        propagator.commit(world)?;
        if world.rank() == 0 {
            world.answer(id, &[value].iter().chain(&gradient).flat_map(|sum| sum.to_le_bytes()).collect::<Vec<_>>())?;
        }
    }
    Ok(answer)
}

/// Gives every rank the next request's id and point.
fn next_request(world: &mut World, parameters: usize) -> Result<Option<(u64, Vec<f64>)>> {
    let mut words = vec![0; 2 + parameters];
    if world.rank() == 0
        && let Some((id, bytes)) = world.next_request()?
    {
        if bytes.len() != 8 * parameters {
            return Err(Error::Input(format!(
                "a point takes {} bytes, but a request has {}",
                8 * parameters,
                bytes.len()
            )));
        }
        words = [1, id].into_iter().chain(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes)).collect();
    }
    world.broadcast(0, &mut words)?;
    Ok((words[0] == 1).then(|| (words[1], words[2..].iter().copied().map(f64::from_bits).collect())))
}

fn publish(world: &mut World, summary: Summary, evaluations: Vec<Evaluation>) -> Result<Answer> {
    let numbers: usize = evaluations.iter().map(|evaluation| 2 + evaluation.gradient.len()).sum();
    let _copies = world.budget().reserve(ANSWER_COPIES * 8 * numbers as u64)?;
    let evaluation_seconds = evaluations.iter().map(|evaluation| evaluation.seconds).collect();
    let expectation = |Evaluation { value, gradient, .. }| Expectation { value, gradient };
    let results =
        Results::Pauli { pairs: summary.pairs, evaluations: evaluations.into_iter().map(expectation).collect() };
    let answer = Answer { terms: summary.terms, results, build_seconds: summary.seconds, evaluation_seconds };
    if world.rank() == 0 {
        world.publish(&postcard::to_stdvec(&answer).expect("plain numbers serialise"))?;
    }
    Ok(answer)
}
