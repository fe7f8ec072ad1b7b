//! The estimates of evaluations. Each rests on a propagation afresh at its own point, since pruning has removed the terms that
//! would show what a replay lacks there.

use hashferry_core::{Result, World, engine};

use super::{Estimate, Verdict};
use crate::afresh::Keeping;
use crate::errors::Doubt;
use crate::{Accuracy, Algebra, ErrorMode, Evaluations, Point, Propagation, Propagator, is_stale, log};

/// A propagation for an estimate is given up once it has so many times the pairs that the job has at its own point, and these
/// many at least. A point that is far from small angles could otherwise take any time and memory.
const DEAREST: u64 = 4;
const CHEAP_PAIRS: u64 = 1 << 20;

impl<A: Algebra> Propagator<A> {
    /// Gives the evaluations of later builds their [estimates](Self::estimate_of). All ranks must do the same.
    ///
    /// It is off by default, since it takes a second build, and a propagation afresh for each point that has errors: see
    /// `journal/estimates-from-their-own-evidence.md`.
    pub fn estimate_builds(&mut self, are_estimated: bool) {
        self.estimator.estimates_builds = are_estimated;
    }

    pub(crate) fn builds_begin_with_estimate(&self) -> bool {
        let truncates = self.threshold.has_cut_off() || !self.algebra.keeps_all();
        self.estimator.estimates_builds && self.estimator.mode != ErrorMode::Off && truncates
    }

    /// Whether the next evaluations take a propagation each.
    pub(crate) fn estimates_points(&self) -> bool {
        self.builds_begin_with_estimate() && self.estimator.mode == ErrorMode::On
    }

    /// Makes what the estimates at the build's own point rest on, unless a commit has it. All ranks must call it.
    pub(crate) fn estimate_build(&mut self, world: &mut World) -> Result<()> {
        let own = self.propagate_before_build(world, &self.point.clone(), None)?;
        // A build that was once made without a witness must stay the latest, to be held against its stored counts.
        if error_of(&own).is_some() && self.circuit.parameters() > 0 && self.known_summary().is_none() {
            self.call_witness(world, most_pairs(own.pairs))?;
        }
        Ok(())
    }

    /// No earlier build takes memory beside it.
    pub(super) fn propagate_before_build(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        most_pairs: Option<u64>,
    ) -> Result<Propagation> {
        if let Some(known) = self.evidence_at(world, point)? {
            self.state.afresh.drop_own_terms();
            return Ok(known);
        }
        self.forget_other_build(world)?;
        self.gather_evidence(world, point, most_pairs, Keeping::ForGood)
    }

    /// Makes what the estimate of an evaluation at this point rests on, unless that is known or is not wanted. An evaluation does
    /// so by itself, but a [trial](World::begin_trial) must count it too. It follows the build. All ranks must call it.
    pub fn estimate_point(&mut self, world: &mut World, point: &Point<'_>) -> Result<()> {
        if !self.estimates_points() || self.state.findings.is_exact || self.evidence_at(world, point)?.is_some() {
            return Ok(());
        }
        // Where the build's own point has too little for an estimate, no replay is likely to have more.
        if self.evidence_at(world, &self.point)?.is_some_and(|own| error_of(&own).is_none()) {
            return Ok(());
        }
        let most_pairs = most_pairs(self.known_summary().map_or(0, |summary| summary.pairs));
        if !self.serves_requests() {
            return self.gather_evidence(world, point, Some(most_pairs), Keeping::ForGood).map(drop);
        }
        // No count covers a request's point. If its propagation does not fit, it is answered without one.
        let name = self.name_of_evidence(point);
        let (outgrown, part) =
            (engine::admission(world).outgrown_work(), engine::admission(world).name_optional_part(name >> 1));
        if world.broadcast_value(&outgrown)? == Some(name >> 1) {
            engine::notify(world, "a point's estimate does not fit in memory, so it has only its bound")?;
            self.remember(world, name, &Propagation::default(), Keeping::UntilNextPoint)?;
        } else {
            self.gather_evidence(world, point, Some(most_pairs), Keeping::UntilNextPoint)?;
        }
        part.end();
        Ok(())
    }

    /// One that has been given up is remembered with no estimate.
    fn gather_evidence(
        &mut self,
        world: &mut World,
        point: &Point<'_>,
        most_pairs: Option<u64>,
        keeping: Keeping,
    ) -> Result<Propagation> {
        let (name, threshold) = (self.name_of_evidence(point), self.threshold);
        let (estimator, largest_block) = (&mut self.estimator, self.state.progress.largest_block);
        let settings = (estimator.mode, estimator.estimates_propagations, estimator.warns);
        (estimator.mode, estimator.estimates_propagations, estimator.warns) = (ErrorMode::On, true, false);
        let readout = self.state.afresh.readout.take();
        threshold.finer_for_slopes().into_iter().for_each(|finer| self.threshold.set_cut_off(finer));
        let found = self.propagate_within(world, point, most_pairs);
        (self.threshold, self.state.afresh.readout, self.state.progress.largest_block) =
            (threshold, readout, largest_block);
        (self.estimator.mode, self.estimator.estimates_propagations, self.estimator.warns) = settings;
        let found = found?.unwrap_or_default();
        self.remember(world, name, &found, keeping).map(|()| found)
    }

    /// Release 0.3.0 stored its evidence, which showed too little, under the build's own digest.
    fn name_of_evidence(&self, point: &Point<'_>) -> u64 {
        log::digest(!self.digest(), point)
    }

    /// The propagation afresh for the latest build's estimates at a point. All ranks must call it.
    pub(super) fn evidence_at(&self, world: &mut World, point: &Point<'_>) -> Result<Option<Propagation>> {
        self.state.afresh.recall(world, self.name_of_evidence(point))
    }

    /// The estimate of one of the latest build's evaluations, which is at this point. There is none unless
    /// [builds have them](Self::estimate_builds), and the evaluation has errors. All ranks must call it.
    ///
    /// It is the distance to the value afresh at that point, plus the estimate of that value. Without one it is the bound.
    pub fn estimate_of(
        &self,
        world: &mut World,
        (all, number): (&Evaluations, usize),
        point: &Point<'_>,
    ) -> Result<Option<Estimate>> {
        let errors = if self.estimator.estimates_builds { all.error_head(world, number)? } else { None };
        let Some(errors) = errors else { return Ok(None) };
        let one_norm = self.circuit.norms()?.one;
        let judge = |guess| Estimate::new(guess, errors.value, errors.accuracy, one_norm);
        if errors.accuracy == Accuracy::Exact {
            return Ok(Some(judge(None)));
        }
        let strayed = Some(Estimate { verdict: Verdict::Strayed, error: None });
        if is_stale(all.growth(world, number)?) {
            return Ok(strayed);
        }
        let (value, fresh) = (all.value(world, number)?, self.evidence_at(world, point)?);
        let guess = fresh.as_ref().and_then(|fresh| Some((value - fresh.value).abs() + error_of(fresh)?));
        let estimate = judge(guess);
        // A build there would have an estimate, or would have the pairs which were too many for the propagation.
        let needs_build = guess.is_some() || fresh.is_some_and(|fresh| fresh.estimate.is_none());
        Ok(if estimate.error.is_none() && needs_build && !self.is_at_build(point) { strayed } else { Some(estimate) })
    }

    /// Each answer that lacks an estimate is warned of by its own verdict, once for each build and kind.
    pub(crate) fn warn_of_estimate(&mut self, world: &mut World, estimate: Option<Estimate>) -> Result<()> {
        match estimate.map(|estimate| estimate.verdict) {
            Some(Verdict::Strayed) if !self.has_told(Doubt::Stale) => self.tell_once(world, Doubt::Strayed),
            Some(Verdict::NotConverged) => self.tell_once(world, Doubt::NotConverged),
            _ => Ok(()),
        }
    }
}

fn most_pairs(own_pairs: u64) -> u64 {
    own_pairs.saturating_mul(DEAREST).max(CHEAP_PAIRS)
}

pub(super) fn error_of(found: &Propagation) -> Option<f64> {
    found.estimate?.error
}
