//! The estimates of evaluations. They follow from that of the build's own point, and from their growth.

use hashferry_core::{Result, World};

use super::{Estimate, Verdict};
use crate::{Accuracy, Algebra, ErrorMode, Evaluations, Point, Propagator, is_stale};

/// About how many times the value's error a slope's is, given the sum of its gates' scales. Many gates' errors mostly cancel.
/// Near a minimum the value's error is of second order and a slope's of first, which takes the other part.
fn slope_factor(scales: f64) -> f64 {
    scales / 4.0 + 3.0 * scales.min(1.0)
}

impl<A: Algebra> Propagator<A> {
    /// Has each later build begin with a propagation afresh at its point, from which its evaluations get their
    /// [estimates](Self::estimate_of). All ranks must do the same.
    ///
    /// It is off by default, since it takes about as long as the build: see `journal/an-error-that-can-be-printed.md`.
    pub fn estimate_builds(&mut self, are_estimated: bool) {
        self.estimator.estimates_builds = are_estimated;
    }

    pub(crate) fn builds_begin_with_estimate(&self) -> bool {
        let truncates = self.threshold.has_cut_off() || !self.algebra.keeps_all();
        self.estimator.estimates_builds && self.estimator.mode != ErrorMode::Off && truncates
    }

    /// Makes the estimate at the build's point, unless a commit has it. All ranks must call it.
    pub(crate) fn estimate_build(&mut self, world: &mut World) -> Result<()> {
        let (name, point, threshold) = (self.digest(), self.point.clone(), self.threshold);
        let (estimator, largest_block) = (&mut self.estimator, self.state.progress.largest_block);
        let settings = (estimator.mode, estimator.estimates_propagations, estimator.warns);
        (estimator.mode, estimator.estimates_propagations, estimator.warns) = (ErrorMode::On, true, false);
        let readout = self.state.afresh.readout.take();
        threshold.finer_for_slopes().into_iter().for_each(|finer| self.threshold.set_cut_off(finer));
        let found = self.propagate_as(world, name, &point, &[], |_, _| Ok(Vec::new()));
        (self.threshold, self.state.afresh.readout, self.state.progress.largest_block) =
            (threshold, readout, largest_block);
        (self.estimator.mode, self.estimator.estimates_propagations, self.estimator.warns) = settings;
        found.map(drop)
    }

    /// That of the build's own point, if the build began with one. All ranks must call it.
    pub(crate) fn estimate_of_build(&self, world: &mut World) -> Result<Option<Estimate>> {
        if !self.builds_begin_with_estimate() {
            return Ok(None);
        }
        Ok(self.state.afresh.recall(world, self.digest())?.and_then(|found| found.estimate))
    }

    /// The estimate of one of the latest build's evaluations, which is at this point. There is none unless
    /// [builds have them](Self::estimate_builds), and the evaluation has errors. All ranks must call it.
    pub fn estimate_of(
        &self,
        world: &mut World,
        (all, number): (&Evaluations, usize),
        point: &Point<'_>,
    ) -> Result<Option<Estimate>> {
        let errors = if self.estimator.estimates_builds { all.error_head(world, number)? } else { None };
        let Some(errors) = errors else { return Ok(None) };
        let (one_norm, growth) = (self.circuit.norms()?.one, all.growth(world, number)?);
        let judge = |guess| Estimate::new(guess, errors.value, errors.accuracy, one_norm);
        if errors.accuracy == Accuracy::Exact {
            return Ok(Some(judge(None)));
        }
        let Some(own) = self.estimate_of_build(world)? else { return Ok(None) };
        // Growth does not see a loss of one cut-off. Without a cut-off there is no growth, and a probe may have seen more than it.
        let growth_if_sound = growth.filter(|_| errors.accuracy != Accuracy::Strayed);
        let grown = |(error, growth): (f64, f64)| error.max(self.threshold.least()) * growth.max(1.0);
        let estimate =
            judge(if self.is_at_build(point) { own.error } else { own.error.zip(growth_if_sound).map(grown) });
        let has_strayed = is_stale(growth) || (estimate.error.is_none() && own.error.is_some());
        Ok(Some(if has_strayed { Estimate { verdict: Verdict::Strayed, error: None } } else { estimate }))
    }

    /// Shows rank 0 rough estimates of the errors of that evaluation's slopes, given that of its value, in order and in
    /// pieces. On the other ranks those are empty. All ranks must call it.
    pub fn estimate_slopes(
        &self,
        world: &mut World,
        (all, number): (&Evaluations, usize),
        value_error: f64,
        mut visit: impl FnMut(&mut World, &[f64]) -> Result<()>,
    ) -> Result<()> {
        let (is_reader, mut done) = (world.rank() == 0, 0);
        all.slope_errors(world, number, 0..all.parameters() as u64, &mut |world, errors| {
            let scales = self.estimator.bounds().scales(world, done..done + errors.len() as u64)?;
            done += errors.len() as u64;
            let estimate = |(error, scales): (&f64, f64)| error.min(slope_factor(scales) * value_error);
            visit(world, &Vec::from_iter(errors.iter().zip(scales).map(estimate).take_while(|_| is_reader)))
        })
    }
}
