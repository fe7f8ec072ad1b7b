//! A job whose points are evaluated with the pairs of one build.

use hashferry::{Evaluation, MOST_POINTS, Propagator, Result, World};

use super::circuit::Payload;
use super::requests::{self, next_requests};
use super::results::{expectation, publish};
use super::strings::Strings;
use crate::answer::{Answer, Outcome};

/// Evaluates the job's points. The answer has its evaluations on rank 0.
pub fn solve(world: &mut World, payload: &Payload, mut propagator: Propagator<Strings>) -> Result<Answer> {
    let evaluations = evaluate_all(world, payload, &mut propagator)?;
    let summary = propagator.summary(world)?;
    propagator.finish(world)?;
    publish(world, summary, evaluations, Vec::new())
}

/// Evaluates each of the job's points, unless that is done. Only rank 0 returns any.
pub fn evaluate_all(
    world: &mut World,
    payload: &Payload,
    propagator: &mut Propagator<Strings>,
) -> Result<Vec<Evaluation>> {
    let (count, mut evaluations) = (payload.header.points, Vec::new());
    for first in (0..count).step_by(MOST_POINTS) {
        let points = (first..count.min(first + MOST_POINTS)).map(|number| payload.point(number));
        let batch = propagator.evaluate_all(world, &points.collect::<Result<Vec<_>>>()?)?;
        evaluations.extend(batch.into_iter().filter(|_| world.rank() == 0));
    }
    Ok(evaluations)
}

/// Answers requests until there are no more.
pub fn serve(world: &mut World, mut propagator: Propagator<Strings>) -> Result<Answer> {
    let summary = propagator.build(world)?;
    propagator.commit(world)?;
    let answer = publish(world, summary, Vec::new(), Vec::new())?;
    while let Some((first_id, requests)) = next_requests(world)? {
        let points: Vec<_> = requests.into_iter().map(|request| request.point).collect();
        let evaluations = propagator.evaluate_some(world, &points)?;
        propagator.commit(world)?;
        for (id, evaluation) in (first_id..).zip(evaluations) {
            requests::answer(world, id, &Outcome::Replayed(expectation(evaluation)))?;
        }
    }
    Ok(answer)
}
