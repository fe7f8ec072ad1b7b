//! What a rank asks of the propagator: the job's own points, or points on request.

use hashferry::{Error, Evaluation, MOST_POINTS, Propagator, Result, Summary, World};

use super::circuit::Payload;
use super::strings::Strings;
use crate::answer::{Answer, Expectation, Results};

/// Copies of the results that exist while rank 0 publishes them: the answer, its encoding, and the message, the last
/// two of which grow by doubling.
pub const ANSWER_COPIES: u64 = 5;

/// Evaluates the job's points. The answer has its evaluations on rank 0.
pub fn solve(world: &mut World, payload: &Payload, mut propagator: Propagator<Strings>) -> Result<Answer> {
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
pub fn serve(world: &mut World, payload: &Payload, mut propagator: Propagator<Strings>) -> Result<Answer> {
    let summary = propagator.build(world)?;
    propagator.commit(world)?;
    let answer = publish(world, summary, Vec::new())?;
    while let Some((first_id, points)) = next_requests(world, payload.header.parameters)? {
        let evaluations = propagator.evaluate_some(world, &points)?;
        propagator.commit(world)?;
        for (id, Evaluation { value, gradient, .. }) in (first_id..).zip(evaluations) {
            if world.rank() == 0 {
                world.answer(
                    id,
                    &[value].iter().chain(&gradient).flat_map(|sum| sum.to_le_bytes()).collect::<Vec<_>>(),
                )?;
            }
        }
    }
    Ok(answer)
}

/// Gives every rank the points that are waiting, and the id of the first.
fn next_requests(world: &mut World, parameters: usize) -> Result<Option<(u64, Vec<Vec<f64>>)>> {
    let requests = if world.rank() == 0 { world.next_requests()? } else { None };
    let Some((id, requests)) = world.broadcast_value(&requests)? else { return Ok(None) };
    let point = |bytes: Vec<u8>| match bytes.len() {
        length if length == 8 * parameters => Ok(bytes.as_chunks().0.iter().copied().map(f64::from_le_bytes).collect()),
        length => Err(Error::Input(format!("a point takes {} bytes, but a request has {length}", 8 * parameters))),
    };
    Ok(Some((id, requests.into_iter().map(point).collect::<Result<_>>()?)))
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
