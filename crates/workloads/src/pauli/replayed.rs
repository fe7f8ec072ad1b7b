//! A job whose points are evaluated with the pairs of one build.

use hashferry::{Ladder, MOST_POINTS, Propagator, Result, World};

use super::circuit::Payload;
use super::results::{Findings, Replays, publish};
use super::strings::Strings;
use crate::answer::Answer;

/// Evaluates the job's points.
pub fn solve(
    world: &mut World,
    payload: &Payload,
    mut propagator: Propagator<Strings>,
    ladder: Option<Ladder>,
) -> Result<Answer> {
    record_all(world, payload, &mut propagator)?;
    let summary = propagator.summary(world)?;
    propagator.commit_results(world)?;
    let points = |number| payload.point(number);
    let evaluations = Some(Replays::new(&propagator, propagator.recorded(), &points));
    publish(world, summary, Findings { points: payload.header.points, evaluations, propagation: None, ladder })
}

/// Evaluates each of the job's points, unless that is done.
pub fn record_all(world: &mut World, payload: &Payload, propagator: &mut Propagator<Strings>) -> Result<()> {
    let count = payload.header.points;
    // Stored evaluations are dropped if the build turns out to have other pairs than theirs, so it comes first.
    if propagator.known_summary().is_some() && !propagator.has_finished(count) {
        propagator.build(world)?;
    }
    for first in (0..count).step_by(MOST_POINTS) {
        let points = (first..count.min(first + MOST_POINTS)).map(|number| payload.point(number));
        propagator.record(world, &points.collect::<Result<Vec<_>>>()?)?;
    }
    Ok(())
}
