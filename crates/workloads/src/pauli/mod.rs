//! The `pauli` workload: operator propagation with retained layers, and its exact gradient.
//!
//! | step | modules |
//! | --- | --- |
//! | before any rank starts, pack the job's gates | `circuit` |
//! | build one layer for each gate | `build`, `operator` |
//! | drop what cannot reach the value | `prune`, `found`, `network` |
//! | if the job's size is unknown, count what was built and judge it | `trial`, `count`, `need` |
//! | replay forward and backward at each point | `session`, `replay`, `sweeps`, `slopes` |
//!
//! No step multiplies by a gate's cosine when it passes the gate: see `window`.

mod blocks;
mod build;
mod circuit;
mod count;
mod found;
mod lanes;
mod limits;
mod need;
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
mod trial;
mod window;

use hashferry::{Prediction, Result, World};

pub use self::circuit::payload;
use self::circuit::{Circuit, Header};
pub use self::count::Count;
use self::need::Share;
use self::network::Network;
use self::pace::Pace;
use self::prune::Prune;
use self::session::Session;
use crate::job::PauliJob;
use crate::{Basis, Mode, PAYLOAD_HEADER_BYTES};

/// Names the layout and the meaning of a [`Count`]. Change it whenever a build would count differently.
pub const COUNT_FORMAT: &str = "hashferry pauli count 1";

/// What it takes to predict a job's need, without the job.
pub struct Sizer {
    header: Header,
    bound: Share,
}

impl Sizer {
    /// It builds nothing.
    pub fn new(job: &PauliJob) -> Self {
        let header = circuit::pack(job, Mode::default()).0;
        Self { bound: Share::bound(job, &header), header }
    }

    /// The need of the worst of so many processes.
    pub fn need(&self, basis: Basis<'_>, processes: u32) -> Prediction {
        let share = match basis {
            Basis::Count(count) => Share::of_count(count, processes),
            Basis::UpperBound => self.bound,
            Basis::LowerBound => Share::default(),
        };
        share.need(&self.header, processes)
    }
}

/// A rank's program, in a world that was given a [`payload`].
///
/// Rank 0 publishes an [`Answer`](crate::Answer). When serving, that has no evaluations. Each request is then a point
/// in little-endian `f64`s, and its answer is the value and the gradient in the same form.
pub fn run(world: &mut World) -> Result<()> {
    let circuit = Circuit::open(world.payload().try_clone()?, PAYLOAD_HEADER_BYTES)?;
    run_circuit(world, &circuit).map(drop)
}

/// Returns `None` if the launch only counts.
fn run_circuit<'c>(world: &mut World, circuit: &'c Circuit) -> Result<Option<Session<'c>>> {
    let (header, mut count) = (&circuit.header, Count::default());
    let _tables = world.budget().reserve(header.table_bytes(world.size()))?;
    let pace = Pace::restore(world, header)?;
    let restored = Network::restore(world)?;
    let was_built = restored.is_some();
    let made = network(world, circuit, &pace, restored, &mut count);
    let mut made = made.map_err(|error| trial::explain(world, circuit, error))?;
    let mut later_bytes = 0;
    if world.is_on_trial() {
        trial::report(world, &count)?;
        if header.mode.only_counts {
            return Ok(None);
        }
        later_bytes = trial::judge(world, header, &count)?;
        if world.start_over_if_due()? {
            drop(made);
            made = network(world, circuit, &pace, None, &mut count)?;
        }
    }
    let (mut session, mut replay) = match was_built {
        true => Session::restore(world, circuit, made, pace.finished)?,
        false => Session::new(world, circuit, made, pace.finished)?,
    };
    // No commit of an evaluation is whole without this rank's cut, so this comes before the first.
    drop(world.budget().reserve(later_bytes)?);
    session.run(world, &mut replay)?;
    Ok(Some(session))
}

/// Builds and prunes whatever the last commit lacks. In a trial, it counts what it has.
fn network(
    world: &mut World,
    circuit: &Circuit,
    pace: &Pace,
    restored: Option<Network>,
    count: &mut Count,
) -> Result<Network> {
    let network = if let Some(network) = restored {
        network
    } else if let Some(prune) = Prune::restore(world, circuit)? {
        prune.finish(world, circuit, pace)?
    } else {
        let mut built = build::build(world, circuit, pace)?;
        if world.is_on_trial() {
            count.add_build(world, circuit, &mut built)?;
        }
        Prune::start(world, circuit, built)?.finish(world, circuit, pace)?
    };
    // A finished job may have kept only its results.
    if world.is_on_trial() && !network.needed.is_empty() {
        count.add_pruned(world, circuit, &network)?;
    }
    Ok(network)
}
