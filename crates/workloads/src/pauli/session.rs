//! A job whose points are propagated afresh: its own points, or points on request.
//!
//! With no gradient, a job that serves is a dialogue. The launcher knows the circuit as it has grown, and gives the
//! ranks one order at a time. Their terms are only a cache, and their commits hold the steps with their answers.
//!
//! | module | side | job |
//! | --- | --- | --- |
//! | `dialogue` | launcher | answers a line of the input |
//! | `place` | launcher | which of the steps a line follows |
//! | `steps` | launcher | the steps, as they are stored |
//! | `parts` | launcher | the grown circuit, cut up for the ranks |
//! | `orders` | both | what they say to each other |
//! | `servant` | ranks | carries out the orders |

mod dialogue;
mod orders;
mod parts;
mod place;
mod servant;
mod steps;
#[cfg(test)]
mod tests;

use hashferry::{Propagator, Result, Summary, World};

pub use self::dialogue::{Broken, Dialogue, Reply, Standing};
pub use self::orders::Found;
use super::afresh::{Reader, fresh};
use super::circuit::Payload;
use super::replayed;
use super::requests::{self, Request, next_requests};
use super::results::{expectation, publish};
use super::strings::Strings;
use crate::answer::{Answer, Outcome};
use crate::job::Method;

/// The request for a point of a job that has a gradient. It is answered by an [`Outcome`], encoded with postcard.
pub fn point_request(point: Vec<f64>) -> Vec<u8> {
    Request { point, growth: Vec::new() }.encode()
}

/// Evaluates the job's points. The answer has its evaluations on rank 0.
pub(super) fn solve(
    world: &mut World,
    payload: &Payload,
    reader: &Reader,
    mut propagator: Propagator<Strings>,
) -> Result<Answer> {
    let is_checked = payload.header.method == Method::Checked;
    if is_checked && !propagator.has_finished(payload.header.points) {
        // A trial had the same order, and so the same memory.
        propagator.build(world)?;
    }
    let (propagations, draft) = if reader.operator().is_some() {
        reader.pass(world, &mut propagator, &payload.point(0)?)?;
        reader.read(world, &mut propagator).map(|(found, draft)| (vec![found], draft))?
    } else {
        (reader.propagate_all(world, payload, &mut propagator)?, None)
    };
    let (evaluations, summary) = if is_checked {
        (replayed::evaluate_all(world, payload, &mut propagator)?, propagator.summary(world)?)
    } else {
        // A job with no build has the counts of its first point.
        (Vec::new(), Summary { terms: propagations[0].terms, pairs: propagations[0].pairs, seconds: 0.0 })
    };
    if draft.is_some() {
        // Until the files are in place, a restart needs the terms.
        propagator.commit(world)?;
    } else {
        propagator.finish(world)?;
    }
    draft.map_or(Ok(()), |(draft, _)| draft.install(world))?;
    publish(world, summary, evaluations, propagations)
}

/// Answers requests until there are no more.
pub(super) fn serve(
    world: &mut World,
    payload: &Payload,
    reader: &Reader,
    mut propagator: Propagator<Strings>,
) -> Result<Answer> {
    if payload.header.method == Method::Afresh {
        return servant::serve(world, reader, propagator);
    }
    let summary = propagator.build(world)?;
    propagator.commit(world)?;
    let answer = publish(world, summary, Vec::new(), Vec::new())?;
    while let Some((id, mut requests)) = next_requests(world)? {
        let Request { point, .. } = requests.swap_remove(0);
        reader.pass(world, &mut propagator, &point)?;
        let (found, _) = reader.read(world, &mut propagator)?;
        let replayed = propagator.evaluate_some(world, &[point])?.pop();
        propagator.commit(world)?;
        requests::answer(world, id, &Outcome::Fresh(fresh(found, replayed.map(expectation))))?;
    }
    Ok(answer)
}
