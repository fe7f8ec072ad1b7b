//! A job whose cut-off is the finest that fits its budget.

use hashferry::{Propagator, Result, Rung, World};

use super::afresh::Reader;
use super::circuit::Payload;
use super::sizing::Sizer;
use super::strings::Strings;
use super::{replayed, session};
use crate::Answer;
use crate::job::{Fit, Method};

/// Climbs the ladder, and answers as a job with the last rung's cut-off does.
pub fn solve(world: &mut World, payload: &Payload, mut propagator: Propagator<Strings>, fit: Fit) -> Result<Answer> {
    let reader = Reader::new(world, payload, &mut propagator)?;
    let ladder = propagator.fit(
        world,
        fit.seconds,
        &mut |world, propagator| rung(world, payload, &reader, propagator),
        &mut |world, propagator| finish(world, payload, &reader, propagator),
    )?;
    if reader.operator().is_some() {
        propagator.need_terms_of_last_rung(world)?;
    }
    match payload.header.method {
        Method::Replayed => replayed::solve(world, payload, propagator, Some(ladder)),
        _ => session::solve(world, payload, &reader, propagator, Some(ladder)),
    }
}

/// Does the rest of what might not fit. After a finer rung has failed, the last one's build or terms are made again for it.
fn finish(world: &mut World, payload: &Payload, reader: &Reader, propagator: &mut Propagator<Strings>) -> Result<()> {
    propagator.expect(payload.header.points as u64);
    match payload.header.method {
        Method::Afresh if reader.operator().is_none() => Ok(()),
        Method::Afresh => reader.propagate_all(world, payload, propagator),
        _ => replayed::record_all(world, payload, propagator),
    }
}

/// One evaluation takes as much memory as any other, but one propagation does not.
fn rung(world: &mut World, payload: &Payload, reader: &Reader, propagator: &mut Propagator<Strings>) -> Result<Rung> {
    let (method, point) = (payload.header.method, payload.point(0)?);
    if method != Method::Replayed {
        reader.propagate_all(world, payload, propagator)?;
    }
    if method == Method::Afresh {
        let found = match reader.operator() {
            Some(_) => propagator.read_terms(world, |_, _| Ok(Vec::new()))?,
            None => reader.recall(world, propagator, &point)?,
        };
        let (value_error, kept) =
            (found.errors.as_ref().map(|errors| errors.value), found.errors.and_then(|errors| errors.kept));
        return Ok(Rung {
            terms: found.terms,
            value: found.value,
            value_error,
            seconds: found.seconds,
            kept,
            estimate: found.estimate,
            ..Rung::default()
        });
    }
    propagator.build(world)?;
    // The last evaluation must fit beside the results of all others.
    let _results = world.budget().reserve(Sizer::of_header(&payload.header).recorded_bytes(world.size()))?;
    propagator.record(world, std::slice::from_ref(&point))?;
    let summary = propagator.summary(world)?;
    let (mut all, latest) = (propagator.recorded().gather(), propagator.recorded().len() - 1);
    let (value, errors, replay_seconds) =
        (all.value(world, latest)?, all.errors(world, latest)?, all.seconds(world, latest)?);
    let (value_error, seconds) = (errors.as_ref().map(|errors| errors.value), summary.seconds + replay_seconds);
    let (kept, estimate) =
        (errors.as_ref().and_then(|errors| errors.kept), propagator.estimate_of(world, (all.all, latest), &point)?);
    // Points that share a pass take about half as long.
    let point_seconds = replay_seconds / if payload.header.points > 4 { 2.0 } else { 1.0 }
        + errors.map_or(0.0, |errors| errors.seconds);
    propagator.expect_to_finish_in((payload.header.points - 1) as f64 * point_seconds);
    Ok(Rung { terms: summary.terms, value, value_error, seconds, kept, estimate, ..Rung::default() })
}
