//! The propagations of a job that has no gradient, or whose evaluations are checked.

use hashferry::{Propagation, Propagator, Reservation, Result, World};
use serde::{Deserialize, Serialize};

use super::circuit::Payload;
use super::operator::OperatorFiles;
use super::pool::Pool;
use super::strings::Strings;
use crate::answer::{Expectation, Fresh};

/// What is read from a propagation, besides its value.
#[derive(Serialize, Deserialize)]
pub struct Readout {
    /// Numbers of the circuit's gates.
    pub stops: Vec<usize>,
    pub pool: Pool,
    pub operator: Option<OperatorFiles>,
}

pub struct Reader {
    readout: Readout,
    _memory: Reservation,
}

impl Reader {
    pub fn new(world: &World, payload: &Payload) -> Result<Self> {
        let mut readout = payload.readout()?;
        readout.operator.take_if(|_| payload.header.mode.only_counts);
        readout.operator.iter().try_for_each(OperatorFiles::make_folder)?;
        let Readout { stops, pool, operator } = &readout;
        let operator_bytes = operator.as_ref().map_or(0, |files| (32 << 10) + 5 * u64::from(files.qubits));
        let bytes = pool.bytes() + 48 * (stops.len() + pool.candidates) as u64 + operator_bytes;
        Ok(Self { _memory: world.budget().reserve(bytes)?, readout })
    }

    /// Leaves the terms in place, so that the same point, or a grown circuit, goes on from them.
    pub fn propagate(
        &self,
        world: &mut World,
        propagator: &mut Propagator<Strings>,
        point: &[f64],
    ) -> Result<Propagation> {
        let (Readout { stops, pool, operator }, own) = (&self.readout, (world.rank(), world.size()));
        // A job that is refused writes nothing.
        let operator = operator.as_ref().filter(|_| !world.is_on_trial());
        propagator.propagate(world, point, stops, |algebra, terms| {
            operator.iter().try_for_each(|files| files.write(own, algebra, terms))?;
            pool.slopes(algebra, terms)
        })
    }

    /// Propagates at each of the job's points, unless that is done. Only rank 0 returns more than the first.
    pub fn propagate_all(
        &self,
        world: &mut World,
        payload: &Payload,
        propagator: &mut Propagator<Strings>,
    ) -> Result<Vec<Propagation>> {
        let Readout { stops, pool, operator } = &self.readout;
        if payload.header.mode.serve || operator.is_some() {
            return Ok(vec![self.propagate(world, propagator, &payload.point(0)?)?]);
        }
        let mut all = Vec::new();
        for number in 0..payload.header.points {
            let point = payload.point(number)?;
            let found =
                propagator.propagate_once(world, &point, stops, |algebra, terms| pool.slopes(algebra, terms))?;
            all.extend((number == 0 || world.rank() == 0).then_some(found));
        }
        Ok(all)
    }
}

pub fn fresh(propagation: Propagation, replayed: Option<Expectation>) -> Fresh {
    let Propagation { value, dropped, values, sums, .. } = propagation;
    Fresh { value, dropped, values, slopes: sums, replayed }
}
