//! The `pauli` workload: operator propagation with retained layers, and its exact gradient.
//!
//! | step | modules |
//! | --- | --- |
//! | before any rank starts, find the job's size and pack its gates | `estimate`, `census`, `effort`, `circuit` |
//! | build one layer for each gate | `build`, `operator` |
//! | drop what cannot reach the value | `prune`, `found`, `network` |
//! | replay forward and backward at each point | `session`, `replay`, `sweeps`, `slopes` |
//!
//! No step multiplies by a gate's cosine when it passes the gate: see `window`.

mod blocks;
mod build;
mod census;
mod circuit;
mod effort;
mod estimate;
mod found;
mod lanes;
mod limits;
mod network;
mod operator;
mod pace;
mod prune;
mod replay;
mod session;
mod slopes;
mod strings;
mod sweeps;
#[cfg(test)]
mod tests;
mod window;

use hashferry::{Error, Result, World};

pub use self::census::Spare;
use self::circuit::Circuit;
pub use self::circuit::{Mode, payload};
pub use self::effort::Effort;
pub use self::estimate::{Estimate, Question, estimate};
use self::network::Network;
use self::pace::Pace;
use self::prune::Prune;
use self::replay::Replay;
use self::session::Session;
use crate::PAYLOAD_HEADER_BYTES;

/// A rank's program, in a world that was given a [`payload`].
///
/// Rank 0 publishes an [`Answer`](crate::Answer). When serving, that has no evaluations. Each request is then a point
/// in little-endian `f64`s, and its answer is the value and the gradient in the same form.
pub fn run(world: &mut World) -> Result<()> {
    let circuit = Circuit::open(world.payload().try_clone()?, PAYLOAD_HEADER_BYTES)?;
    run_circuit(world, &circuit).map(drop)
}

fn run_circuit<'c>(world: &mut World, circuit: &'c Circuit) -> Result<Session<'c>> {
    let _tables = world.budget().reserve(circuit.header.table_bytes(world.size()))?;
    let pace = Pace::restore(world, &circuit.header)?;
    let is_on_trial = pace.is_on_trial;
    let (mut session, mut replay) = prepare(world, circuit, pace).map_err(|error| match error {
        Error::Budget(_) if is_on_trial => refusal(world, circuit),
        other => other,
    })?;
    session.run(world, &mut replay)?;
    Ok(session)
}

/// Comes as far as the first replay, or the one that the last commit cut.
fn prepare<'c>(world: &mut World, circuit: &'c Circuit, pace: Pace) -> Result<(Session<'c>, Replay)> {
    if let Some(network) = Network::restore(world)? {
        return Session::restore(world, circuit, network, pace.finished);
    }
    let network = if let Some(prune) = Prune::restore(world, circuit)? {
        prune.finish(world, circuit, &pace)?
    } else {
        let built = build::build(world, circuit, &pace)?;
        Prune::start(world, circuit, built)?.finish(world, circuit, &pace)?
    };
    Session::new(world, circuit, network, pace.finished)
}

fn refusal(world: &World, circuit: &Circuit) -> Error {
    let (budget_bytes, layers) = (world.budget().limit_bytes(), circuit.header.layers);
    Error::Budget(format!(
        "the job does not fit, and nothing was committed: its terms and layers outgrew the budget of {budget_bytes} \
         bytes with {} of {layers} layers built; it needs a larger --memory, or more than {} processes",
        world.layers().count().min(layers),
        world.size(),
    ))
}
