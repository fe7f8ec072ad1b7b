//! What a rank asks of the propagator: the job's own points, or points on request.

use hashferry::{Circuit, Error, Evaluation, MOST_POINTS, Propagation, Propagator, Result, Summary, World};
use serde::{Deserialize, Serialize};

use super::afresh::{Reader, fresh};
use super::circuit::Payload;
use super::layout::Layout;
use super::strings::Strings;
use crate::answer::{Answer, Expectation, Outcome, Results};
use crate::job::{Method, PauliJob};

/// Copies of the results that exist while rank 0 publishes them: the answer, its encoding, and the message, the last
/// two of which grow by doubling.
pub const ANSWER_COPIES: u64 = 5;

#[derive(Serialize, Deserialize)]
struct Request {
    point: Vec<f64>,
    /// The whole circuit, or nothing if it is the payload's. A rank that starts again thus needs no earlier request.
    circuit: Vec<u8>,
}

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
        let request = Request { point: point.to_vec(), circuit: self.circuit.clone() };
        postcard::to_stdvec(&request).expect("plain numbers serialise")
    }
}

/// Evaluates the job's points. The answer has its evaluations on rank 0.
pub fn solve(
    world: &mut World,
    payload: &Payload,
    reader: &Reader,
    mut propagator: Propagator<Strings>,
) -> Result<Answer> {
    let (method, count) = (payload.header.method, payload.header.points);
    let (mut propagations, mut evaluations) = (Vec::new(), Vec::new());
    if method == Method::Checked && !propagator.has_finished(count) {
        // A trial had the same order, and so the same memory.
        propagator.build(world)?;
    }
    if method != Method::Replayed {
        propagations = reader.propagate_all(world, payload, &mut propagator)?;
    }
    for first in (0..count).step_by(MOST_POINTS).filter(|_| method != Method::Afresh) {
        let points = (first..count.min(first + MOST_POINTS)).map(|number| payload.point(number));
        let batch = propagator.evaluate_all(world, &points.collect::<Result<Vec<_>>>()?)?;
        evaluations.extend(batch.into_iter().filter(|_| world.rank() == 0));
    }
    let summary = if method == Method::Afresh { unbuilt(&propagations[0]) } else { propagator.summary(world)? };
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
    while let Some((first_id, mut requests)) = next_requests(world)? {
        let outcomes = if method == Method::Replayed {
            let points: Vec<_> = requests.into_iter().map(|request| request.point).collect();
            propagator.evaluate_some(world, &points)?.into_iter().map(expectation).map(Outcome::Replayed).collect()
        } else {
            let Request { point, circuit } = requests.swap_remove(0);
            if !circuit.is_empty() {
                propagator.grow(world, Circuit::from_bytes(circuit)?)?;
            }
            let found = reader.propagate(world, &mut propagator, &point)?;
            let replayed =
                if method == Method::Checked { propagator.evaluate_some(world, &[point])?.pop() } else { None };
            vec![Outcome::Fresh(fresh(found, replayed.map(expectation)))]
        };
        propagator.commit(world)?;
        for (id, outcome) in (first_id..).zip(outcomes) {
            if world.rank() == 0 {
                world.answer(id, &postcard::to_stdvec(&outcome).expect("plain numbers serialise"))?;
            }
        }
    }
    Ok(answer)
}

/// Gives every rank the requests that are waiting, and the id of the first.
fn next_requests(world: &mut World) -> Result<Option<(u64, Vec<Request>)>> {
    let requests = if world.rank() == 0 { world.next_requests()? } else { None };
    let Some((id, requests)) = world.broadcast_value(&requests)? else { return Ok(None) };
    let decode = |bytes: Vec<u8>| {
        postcard::from_bytes(&bytes).map_err(|error| Error::Input(format!("a request does not decode: {error}")))
    };
    Ok(Some((id, requests.into_iter().map(decode).collect::<Result<_>>()?)))
}

/// A job with no build has the counts of its first point.
fn unbuilt(first: &Propagation) -> Summary {
    Summary { terms: first.terms, pairs: first.pairs, seconds: 0.0 }
}

fn expectation(Evaluation { value, gradient, .. }: Evaluation) -> Expectation {
    Expectation { value, gradient }
}

/// Each point has an evaluation, or each has a propagation, or both.
fn publish(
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
