//! The requests of a job that serves, and the answers to them.
//!
//! A request is the count of its point's numbers, those numbers, and how the job has changed: its growth, or its
//! latest build. Ranks read it from a shared file. A point's answer is its outcome, and the seconds of its errors.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use hashferry::{Letter, Point, Result, SharedRequests, World};

use super::Found;
use super::results::{Replays, write_expectation, write_fresh};

/// The places of the variants of [`Outcome`](crate::answer::Outcome).
const REPLAYED: u32 = 0;
const FRESH: u32 = 1;

pub struct Request {
    /// It lasts until the next request is taken.
    pub point: Point<'static>,
    /// How the circuit has grown. Empty if it is the payload's.
    pub growth: Vec<u8>,
}

impl Request {
    pub fn encode(point: &[f64], growth: &[u8]) -> Vec<u8> {
        let numbers = point.iter().flat_map(|number| number.to_le_bytes());
        (point.len() as u64).to_le_bytes().into_iter().chain(numbers).chain(growth.iter().copied()).collect()
    }

    /// For ranks that have no launcher.
    #[cfg(test)]
    pub fn decode(bytes: &[u8]) -> Self {
        let (count, rest) = bytes.split_first_chunk().unwrap();
        let (numbers, growth) = rest.split_at(8 * u64::from_le_bytes(*count) as usize);
        let point: Vec<f64> = numbers.as_chunks().0.iter().map(|&number| f64::from_le_bytes(number)).collect();
        Self { point: point.into(), growth: growth.to_vec() }
    }
}

/// A request's point, and where the rest of it lies. `None` if it is malformed.
pub fn decode(shared: &SharedRequests, place: &Range<u64>) -> Result<Option<(Point<'static>, Range<u64>)>> {
    let (mut count, start) = ([0; 8], place.start + 8);
    if start > place.end {
        return Ok(None);
    }
    shared.file.read_exact_at(&mut count, place.start)?;
    let count = u64::from_le_bytes(count);
    let end = count.saturating_mul(8).saturating_add(start);
    if end > place.end {
        return Ok(None);
    }
    Ok(Some((Point::in_file(shared.file.clone(), start, count as usize)?, end..place.end)))
}

/// Gives every rank the oldest request, and its id. One that is malformed comes empty. See
/// [`World::share_requests_or_commit`].
pub fn next_request(world: &mut World, commit: impl FnMut(&mut World) -> Result<()>) -> Result<Option<(u64, Request)>> {
    let Some(shared) = world.share_requests_or_commit(1, commit)? else { return Ok(None) };
    let (point, place) = decode(&shared, &shared.places[0])?.unwrap_or((Vec::new().into(), 0..0));
    let mut growth = vec![0; (place.end - place.start) as usize];
    shared.file.read_exact_at(&mut growth, place.start)?;
    Ok(Some((shared.first_id, Request { point, growth })))
}

/// Answers a request for each point of a pass. All ranks must call it, after a commit that covers the pass.
pub fn answer_all(world: &mut World, first_id: u64, mut pass: Replays<'_>) -> Result<()> {
    for (point, id) in (0..pass.gathering.all.len()).zip(first_id..) {
        let mut letter = Letter::default();
        letter.write_value(world, &REPLAYED)?;
        write_expectation(world, &mut letter, &mut pass, point)?;
        send(world, letter, id, Some((&mut pass, point)))?;
    }
    Ok(())
}

/// The same for a propagation, and for the pass that it checks.
pub fn answer(world: &mut World, id: u64, found: Found, mut pass: Option<Replays<'_>>) -> Result<()> {
    let mut letter = Letter::default();
    letter.write_value(world, &FRESH)?;
    write_fresh(world, &mut letter, found, pass.as_mut().map(|pass| (pass, 0)))?;
    send(world, letter, id, pass.as_mut().map(|pass| (pass, 0)))
}

fn send(world: &mut World, mut letter: Letter, id: u64, replayed: Option<(&mut Replays<'_>, usize)>) -> Result<()> {
    let errors = replayed.map_or(Ok(None), |(pass, point)| pass.gathering.errors(world, point))?;
    letter.write_value(world, &errors.map_or(0.0, |errors| errors.seconds))?;
    letter.answer(world, id)
}
