//! A job whose points are propagated afresh: its own points, or points on request.

use hashferry::{Circuit, Propagation, Propagator, Result, Summary, World};

use super::afresh::{Reader, fresh};
use super::circuit::Payload;
use super::layout::Layout;
use super::replayed;
use super::requests::{self, Request, next_requests};
use super::results::{expectation, publish};
use super::strings::Strings;
use crate::answer::{Answer, Outcome};
use crate::job::{Method, PauliJob};

/// Makes the requests of a job that serves. Each is answered by an [`Outcome`], encoded with postcard.
#[derive(Default)]
pub struct Requests {
    circuit: Vec<u8>,
}

impl Requests {
    /// Makes later requests ask about the job as it is after [`PauliJob::grown`].
    pub fn grow(&mut self, job: &PauliJob) {
        self.circuit = Layout::new(job).circuit().0.into_bytes();
    }

    /// The request for a point.
    pub fn at(&self, point: &[f64]) -> Vec<u8> {
        Request { point: point.to_vec(), growth: self.circuit.clone() }.encode()
    }
}

/// Evaluates the job's points. The answer has its evaluations on rank 0.
pub fn solve(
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
    let propagations = reader.propagate_all(world, payload, &mut propagator)?;
    let (evaluations, summary) = if is_checked {
        (replayed::evaluate_all(world, payload, &mut propagator)?, propagator.summary(world)?)
    } else {
        (Vec::new(), unbuilt(&propagations[0]))
    };
    propagator.finish(world)?;
    publish(world, summary, evaluations, propagations)
}

/// Answers requests until there are no more.
pub fn serve(
    world: &mut World,
    payload: &Payload,
    reader: &Reader,
    mut propagator: Propagator<Strings>,
) -> Result<Answer> {
    let method = payload.header.method;
    let summary = match (method, propagator.known_summary()) {
        // The terms of a job that starts again may be those of a later request.
        (Method::Afresh, Some(summary)) => summary,
        (Method::Afresh, None) => {
            let summary = unbuilt(&reader.propagate(world, &mut propagator, &payload.point(0)?)?);
            propagator.assume(summary);
            summary
        }
        _ => propagator.build(world)?,
    };
    propagator.commit(world)?;
    let answer = publish(world, summary, Vec::new(), Vec::new())?;
    while let Some((id, mut requests)) = next_requests(world)? {
        let Request { point, growth } = requests.swap_remove(0);
        if !growth.is_empty() {
            propagator.grow(world, Circuit::from_bytes(growth)?)?;
        }
        let found = reader.propagate(world, &mut propagator, &point)?;
        let replayed = if method == Method::Checked { propagator.evaluate_some(world, &[point])?.pop() } else { None };
        propagator.commit(world)?;
        requests::answer(world, id, &Outcome::Fresh(fresh(found, replayed.map(expectation))))?;
    }
    Ok(answer)
}

/// A job with no build has the counts of its first point.
fn unbuilt(first: &Propagation) -> Summary {
    Summary { terms: first.terms, pairs: first.pairs, seconds: 0.0 }
}
