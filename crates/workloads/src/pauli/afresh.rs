//! The propagations of a job that has no gradient, or whose evaluations are checked.

use std::sync::Arc;

use hashferry::{OwnTerms, Point, Propagation, Propagator, Reservation, Result, World};
use serde::{Deserialize, Serialize};

use super::Found;
use super::circuit::Payload;
use super::operator::{Draft, OperatorFiles, OperatorName};
use super::pool::Pool;
use super::readouts::{Contents, Readouts};
use super::strings::Strings;
use crate::answer::Errors;

/// What is read from a propagation, besides its value.
#[derive(Serialize, Deserialize)]
pub struct Readout {
    /// Numbers of the circuit's gates.
    pub stops: Vec<usize>,
    /// The pool's generators.
    pub candidates: usize,
    pub operator: Option<OperatorFiles>,
    pub sums: Contents,
}

pub struct Reader {
    readout: Readout,
    pool: Pool,
    sums: Option<Arc<Readouts>>,
    /// Those of a key.
    words: usize,
    _memory: Reservation,
}

impl Reader {
    /// It has the propagator take the job's readouts.
    pub fn new(world: &World, payload: &Payload, propagator: &mut Propagator<Strings>) -> Result<Self> {
        let mut readout = payload.readout()?;
        readout.operator.take_if(|_| payload.header.mode.only_counts);
        readout.operator.iter().try_for_each(OperatorFiles::make_folder)?;
        let Readout { stops, candidates, operator, sums } = &readout;
        let sums = Readouts::new(world, sums.clone(), stops.len(), payload.sums())?.map(Arc::new);
        sums.iter().for_each(|sums| propagator.set_readout(sums.clone()));
        let operator_bytes = operator.as_ref().map_or(0, |files| (32 << 10) + 5 * u64::from(files.qubits));
        let bytes = 64 * (stops.len() + candidates) as u64 + operator_bytes;
        let (pool, words) = (payload.pool(world, *candidates), payload.algebra()?.negative.len());
        Ok(Self { _memory: world.budget().reserve(bytes)?, pool, sums, words, readout })
    }

    /// Takes the observable through the job's own gates. The same point, or a grown circuit, goes on from its terms.
    pub fn pass(&self, world: &mut World, propagator: &mut Propagator<Strings>, point: &Point<'_>) -> Result<()> {
        propagator.pass_circuit(world, point, &self.readout.stops)
    }

    /// Reads the terms that have passed their gates, and drafts the operator if the job writes one.
    pub fn read(
        &self,
        world: &mut World,
        propagator: &mut Propagator<Strings>,
    ) -> Result<(Propagation, Option<(Draft, OperatorName)>)> {
        let (pool, operator) = (&self.pool, &self.readout.operator);
        let mut draft = operator.as_ref().map(|files| files.draft(world)).transpose()?;
        let bar = operator.as_ref().map_or(0.0, |files| propagator.with_margin(files.wanted.above));
        let found = propagator.read_terms(world, |algebra, terms| {
            operator.iter().zip(&mut draft).try_for_each(|(files, draft)| files.fill(draft, algebra, terms, bar))?;
            pool.slopes(algebra, terms)
        })?;
        Ok((found, draft.map(|draft| draft.seal(world).map(|name| (draft, name))).transpose()?))
    }

    /// Both at once, for a request that is checked.
    pub fn check(
        &self,
        world: &mut World,
        propagator: &mut Propagator<Strings>,
        point: &Point<'_>,
    ) -> Result<Propagation> {
        propagator
            .propagate_for_request(world, point, &self.readout.stops, |algebra, terms| self.pool.slopes(algebra, terms))
    }

    /// Gives a propagation the errors of its pool. The result names no operator.
    pub fn complete(&self, found: Propagation) -> Result<Found> {
        let readings = self.sums.iter().flat_map(|sums| found.readings.iter().map(|own| sums.complete(own))).collect();
        let Propagation {
            value,
            dropped,
            terms,
            pairs,
            values,
            sums: slopes,
            errors,
            earlier_rules,
            capping,
            estimate,
            ..
        } = found;
        let errors = errors.map(|own| self.pool.norms(self.words).map(|norms| Errors::afresh(&own, &slopes, norms)));
        Ok(Found {
            value,
            dropped,
            values,
            slopes,
            terms,
            pairs,
            operator: None,
            errors: errors.transpose()?,
            earlier_rules,
            readings,
            capping,
            estimate,
        })
    }

    pub fn operator(&self) -> Option<&OperatorFiles> {
        self.readout.operator.as_ref()
    }

    /// Propagates at each of the job's points, unless that is done, or at the first if it serves.
    ///
    /// It writes no operator, but leaves the terms for one.
    pub fn propagate_all(
        &self,
        world: &mut World,
        payload: &Payload,
        propagator: &mut Propagator<Strings>,
    ) -> Result<()> {
        let Readout { stops, operator, .. } = &self.readout;
        let slopes = |algebra: &mut Strings, terms: OwnTerms<'_>| self.pool.slopes(algebra, terms);
        if operator.is_some() {
            return propagator.propagate(world, payload.point(0)?, stops, slopes).map(drop);
        }
        let points = if payload.header.mode.serve { 1 } else { payload.header.points };
        for number in 0..points {
            self.sums.iter().for_each(|sums| sums.begin_point(number));
            propagator.count_propagations(number, points);
            propagator.propagate_once(world, payload.point(number)?, stops, slopes)?;
        }
        propagator.count_propagations(points, points);
        Ok(())
    }

    /// What [`propagate_all`](Self::propagate_all) has found at a point, in a job that writes no operator.
    pub fn recall(
        &self,
        world: &mut World,
        propagator: &Propagator<Strings>,
        point: &Point<'_>,
    ) -> Result<Propagation> {
        Ok(propagator.remembered(world, point, &self.readout.stops)?.expect("every point was propagated"))
    }
}
