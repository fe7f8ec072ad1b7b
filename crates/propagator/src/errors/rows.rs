//! The errors of some evaluations, spread over the ranks as those are.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hashferry_core::{Result, World};
use hashferry_probe::Limits;

use super::{Accuracy, Bounds, Errors};
use crate::dealt::{Dealt, pieces};
use crate::results::{GRADIENT, VALUE, Visit};
use crate::{Circuit, Evaluations, Gathering, Point};

/// A row has the accuracy's number, the seconds, the value's error and `kept`, and then the errors of its derivatives.
const HEAD: u64 = 4;

/// They are numbered from 1 in a row, which is all 0 if its evaluation was made without errors.
const ACCURACIES: [Accuracy; 4] = [Accuracy::Exact, Accuracy::Estimated, Accuracy::Strayed, Accuracy::Unknown];

pub struct ErrorRows {
    /// They end with the last evaluation that has errors, so a job without any holds nothing.
    pub numbers: Dealt<f64>,
    width: u64,
    pub are_shown: bool,
    /// What stands in for missing errors, and the first evaluation that is of its circuit.
    pub(super) bounds: Option<(usize, Arc<Bounds>)>,
    /// The [gains](Circuit::gain) at the points of noisy evaluations that lack errors, as far as a program has named those.
    gains: BTreeMap<usize, f64>,
}

impl ErrorRows {
    pub fn new(numbers: Dealt<f64>, parameters: usize) -> Self {
        Self { numbers, width: Self::width(parameters), are_shown: true, bounds: None, gains: BTreeMap::new() }
    }

    pub fn width(parameters: usize) -> u64 {
        HEAD + parameters as u64
    }

    pub fn len(&self) -> usize {
        (self.numbers.len() / self.width) as usize
    }

    /// New rows have no errors.
    pub fn resize(&mut self, points: usize) -> Result<()> {
        self.numbers.resize(points as u64 * self.width)
    }

    /// Makes another's row, if it has that, the last one here.
    pub fn copy(&mut self, world: &mut World, to: usize, other: &Self, from: usize) -> Result<()> {
        if from >= other.len() {
            return Ok(());
        }
        self.resize(to)?;
        self.numbers.extend_from(world, &other.numbers, other.place(from, 0)..other.place(from + 1, 0))
    }

    /// All but the slopes' errors.
    pub(super) fn set_head(&mut self, point: usize, errors: &Errors) {
        let number = ACCURACIES.iter().position(|&one| one == errors.accuracy).map_or(0, |place| place + 1);
        self.set(self.place(point, 0), &[number as f64, errors.seconds, errors.value, errors.kept.unwrap_or(-1.0)]);
    }

    pub(super) fn set_slopes(&mut self, point: usize, first_parameter: u64, errors: &[f64]) {
        self.set(self.place(point, HEAD + first_parameter), errors);
    }

    fn set(&mut self, first: u64, numbers: &[f64]) {
        for (&number, index) in numbers.iter().zip(first..) {
            self.numbers.get_mut(index).into_iter().for_each(|own| *own = number);
        }
    }

    fn place(&self, point: usize, within: u64) -> u64 {
        point as u64 * self.width + within
    }

    fn stored_head(&self, world: &mut World, point: usize) -> Result<Option<Errors>> {
        if !self.are_shown || point >= self.len() {
            return Ok(None);
        }
        let head = self.numbers.read(world, self.place(point, 0)..self.place(point, HEAD))?;
        let [number, seconds, value, kept] = head.try_into().expect("a head has four numbers");
        let (accuracy, kept) = (ACCURACIES.get((number as usize).wrapping_sub(1)), (kept >= 0.0).then_some(kept));
        Ok(accuracy.map(|&accuracy| Errors { seconds, ..Errors::of_value(value, kept, accuracy.settled(kept, false)) }))
    }

    fn bounds(&self, point: usize) -> Option<&Bounds> {
        self.bounds.as_ref().filter(|&&(first, _)| self.are_shown && point >= first).map(|(_, bounds)| &**bounds)
    }

    fn limits(&self, bounds: &Bounds, point: usize) -> Limits {
        self.gains.get(&point).map_or_else(|| bounds.at_any_point(), |&gain| bounds.limits(gain))
    }

    /// The evaluations from this one on are gone.
    pub fn forget_points_from(&mut self, first: usize) {
        self.gains.split_off(&first);
    }
}

impl Evaluations {
    /// Says at which point an evaluation is, so that one without errors gets the limits of that point.
    pub(crate) fn name_point(
        &mut self,
        world: &mut World,
        number: usize,
        circuit: &Circuit,
        point: &Point<'_>,
    ) -> Result<()> {
        if circuit.has_noise() && self.errors.bounds.is_some() && self.errors.stored_head(world, number)?.is_none() {
            self.errors.gains.insert(number, circuit.gain(point)?);
        }
        Ok(())
    }

    /// Whether all of a point's numbers are, on every rank.
    pub(super) fn is_finite(&self, world: &mut World, point: usize) -> Result<bool> {
        pieces(self.row(point)?)
            .try_fold(true, |all, some| Ok(all && self.rows.read(world, some)?.iter().all(|own| own.is_finite())))
    }

    /// A point's errors without the slopes', on every rank. One that was stored without errors gets the limits.
    pub(crate) fn error_head(&self, world: &mut World, point: usize) -> Result<Option<Errors>> {
        let stored = self.errors.stored_head(world, point)?;
        let (None, Some(bounds)) = (&stored, self.errors.bounds(point)) else { return Ok(stored) };
        let value = self.errors.limits(bounds, point).of_value(self.value(world, point)?);
        Ok(Some(Errors::of_value(value, None, Accuracy::Unknown.unless_stale(self.growth(world, point)?))))
    }

    /// The same with the slopes'.
    pub(crate) fn whole_errors(&self, world: &mut World, point: usize) -> Result<Option<Errors>> {
        let Some(mut errors) = self.error_head(world, point)? else { return Ok(None) };
        for (list, places) in
            [(&mut errors.gradient, 0..self.parameters() as u64), (&mut errors.term_values, self.terms())]
        {
            list.reserve_exact(places.clone().count());
            self.slope_errors(world, point, places, &mut |_, some| {
                list.extend(some);
                Ok(())
            })?;
        }
        Ok(Some(errors))
    }

    /// On every rank.
    pub(crate) fn value(&self, world: &mut World, point: usize) -> Result<f64> {
        let index = self.row(point)?.start + VALUE;
        Ok(self.rows.read(world, index..index + 1)?[0])
    }

    /// Some of a point's derivatives, on every rank.
    pub(crate) fn slopes(&self, world: &mut World, point: usize, parameters: &Range<u64>) -> Result<Vec<f64>> {
        let first = self.row(point)?.start + GRADIENT;
        self.rows.read(world, first + parameters.start..first + parameters.end)
    }

    /// Shows every rank those of the gradient, or those of the terms' values, in pieces.
    pub(crate) fn slope_errors(
        &self,
        world: &mut World,
        point: usize,
        places: Range<u64>,
        visit: Visit<'_>,
    ) -> Result<()> {
        let (is_stored, first) = (self.errors.stored_head(world, point)?.is_some(), self.errors.place(point, HEAD));
        for some in pieces(places) {
            let errors = match self.errors.bounds(point) {
                _ if is_stored => self.errors.numbers.read(world, first + some.start..first + some.end)?,
                Some(bounds) if self.terms().contains(&some.start) => self
                    .slopes(world, point, &some)?
                    .into_iter()
                    .map(|value| self.errors.limits(bounds, point).of_term(value))
                    .collect(),
                Some(bounds) => {
                    let (slopes, scales) = (self.slopes(world, point, &some)?, bounds.scales(world, some)?);
                    slopes
                        .into_iter()
                        .zip(scales)
                        .map(|(slope, scales)| self.errors.limits(bounds, point).of_slope(slope, scales))
                        .collect()
                }
                None => break,
            };
            visit(world, &errors)?;
        }
        Ok(())
    }
}

impl Gathering<'_> {
    /// A point's errors on every rank, with an empty `gradient`. There are none unless they are [on](super::ErrorMode::On).
    pub fn errors(&mut self, world: &mut World, point: usize) -> Result<Option<Errors>> {
        self.all.error_head(world, point)
    }

    /// Shows the errors of a point's slopes, if it has any, as [`gradient`](Self::gradient) shows those.
    pub fn gradient_error(
        &mut self,
        world: &mut World,
        point: usize,
        mut visit: impl FnMut(&mut World, &[f64]) -> Result<()>,
    ) -> Result<()> {
        self.errors_of(world, point, 0..self.all.parameters() as u64, &mut visit)
    }

    /// The same for the [values of its terms](Self::term_values).
    pub fn term_values_error(
        &mut self,
        world: &mut World,
        point: usize,
        mut visit: impl FnMut(&mut World, &[f64]) -> Result<()>,
    ) -> Result<()> {
        self.errors_of(world, point, self.all.terms(), &mut visit)
    }

    fn errors_of(&self, world: &mut World, point: usize, places: Range<u64>, visit: Visit<'_>) -> Result<()> {
        let is_reader = world.rank() == 0;
        self.all.slope_errors(world, point, places, &mut |world, some| visit(world, if is_reader { some } else { &[] }))
    }
}
