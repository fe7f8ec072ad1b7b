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
//! | `renaming` | both | a step's Clifford gates, as a map of keys |
//! | `orders` | both | what they say to each other |
//! | `recap` | ranks | keeps the notes for a new build, with a gradient too |
//! | `servant` | ranks | carries out the orders |

mod dialogue;
mod orders;
mod parts;
mod place;
pub(super) mod recap;
mod renaming;
mod servant;
mod steps;
#[cfg(test)]
pub(super) mod tests;

use hashferry::{Ladder, Propagator, Result, Summary, World};

pub use self::dialogue::{Broken, Dialogue, Reply, Standing};
pub use self::orders::Found;
pub use self::place::Input;
pub(super) use self::servant::serve;
use super::afresh::Reader;
use super::circuit::Payload;
use super::results::{Findings, Replays, publish};
use super::strings::Strings;
use super::{replayed, sizing};
use crate::answer::Answer;
use crate::job::Method;

/// Evaluates the job's points.
pub(super) fn solve(
    world: &mut World,
    payload: &Payload,
    reader: &Reader,
    mut propagator: Propagator<Strings>,
    ladder: Option<Ladder>,
) -> Result<Answer> {
    let is_checked = payload.header.method == Method::Checked;
    if is_checked && ladder.is_none() && !propagator.has_finished(payload.header.points) {
        // A trial had the same order, and so the same memory.
        propagator.build(world)?;
    }
    let (only, draft) = if reader.operator().is_some() {
        reader.pass(world, &mut propagator, &payload.point(0)?)?;
        reader.read(world, &mut propagator).map(|(found, draft)| (Some(found), draft))?
    } else {
        reader.propagate_all(world, payload, &mut propagator).map(|()| (None, None))?
    };
    let found = |world: &mut World, propagator: &Propagator<Strings>, number| {
        only.clone().map_or_else(|| reader.recall(world, propagator, &payload.point(number)?), Ok)
    };
    let summary = if is_checked {
        replayed::record_all(world, payload, &mut propagator)?;
        propagator.summary(world)?
    } else {
        // A job with no build has the counts of its first point.
        found(world, &propagator, 0).map(|first| Summary { terms: first.terms, pairs: first.pairs, seconds: 0.0 })?
    };
    sizing::note_own_points_done(world)?;
    if draft.is_some() {
        // Until the files are in place, a restart needs the terms.
        propagator.commit(world)?;
    } else {
        propagator.commit_results(world)?;
    }
    let operator = draft.map(|(draft, name)| draft.install(world).map(|()| name)).transpose()?;
    let recall = |world: &mut World, number| {
        let found = found(world, &propagator, number)?;
        let seconds = found.seconds;
        Ok((reader.complete(found)?, seconds))
    };
    let points = |number| payload.point(number);
    let findings = Findings {
        points: payload.header.points,
        evaluations: is_checked.then(|| Replays::new(&propagator, propagator.recorded(), &points)),
        propagation: Some((&recall, operator)),
        ladder,
    };
    publish(world, summary, findings)
}
