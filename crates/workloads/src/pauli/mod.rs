//! The `pauli` workload: the library's propagator, with Pauli or Majorana strings for its terms.

mod afresh;
#[cfg(test)]
mod afresh_tests;
mod circuit;
#[cfg(test)]
mod circuit_tests;
mod fit;
mod layout;
mod majoranas;
mod operator;
mod pool;
mod readouts;
mod replayed;
mod requests;
mod results;
mod serving;
mod session;
#[cfg(test)]
mod size_tests;
mod sizing;
#[cfg(test)]
mod slope_tests;
mod strings;
#[cfg(test)]
mod tests;

use hashferry::{Result, World};

use self::afresh::Reader;
use self::circuit::Payload;
pub use self::circuit::{payload, set_mode};
pub use self::serving::{Asker, Rejection};
pub use self::session::*;
pub use self::sizing::{COUNT_FORMAT, Count, Sizer};
use crate::job::Method;
use crate::{Answer, PAYLOAD_HEADER_BYTES};

/// A rank's program, in a world that was given a [`payload`].
///
/// Rank 0 publishes an [`Answer`]. When serving, that has no evaluations. It then answers requests.
pub fn run(world: &mut World) -> Result<()> {
    answer(world).map(drop)
}

/// Returns `None` if the launch only counts.
fn answer(world: &mut World) -> Result<Option<Answer>> {
    let payload = Payload::open(world.payload().try_clone()?, PAYLOAD_HEADER_BYTES)?;
    let (header, mut propagator) = (payload.header, payload.propagator(world)?);
    session::recap::begin(world, &header, &mut propagator)?;
    if let Some(fit) = header.fit {
        return fit::solve(world, &payload, propagator, fit).map(Some);
    }
    sizing::begin(world, &header, &propagator)?;
    if header.method == Method::Checked && (header.mode.serve || !propagator.has_finished(header.points)) {
        propagator.distrust_earlier_build(world)?;
    }
    // A job that serves evaluates its requests, and not the points of its file.
    let evaluations = if header.mode.serve { 1 } else { header.points as u64 };
    propagator.expect(if header.mode.only_counts { 0 } else { evaluations });
    propagator.count_propagations(0, if header.method == Method::Replayed { 0 } else { header.points });
    let reader = Reader::new(world, &payload, &mut propagator)?;
    let counts_first = header.method != Method::Afresh || header.mode.only_counts;
    if world.is_on_trial() && counts_first && !sizing::try_out(world, &payload, &reader, &mut propagator)? {
        return Ok(None);
    }
    match (header.method, header.mode.serve) {
        (Method::Replayed, false) => replayed::solve(world, &payload, propagator, None),
        (_, false) => session::solve(world, &payload, &reader, propagator, None),
        (Method::Afresh, true) => session::serve(world, &reader, propagator, payload.header.errors),
        (_, true) => serving::serve(world, &payload, &reader, propagator),
    }
    .map(Some)
}
