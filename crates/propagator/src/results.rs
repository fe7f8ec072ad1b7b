//! Values and gradients: whole, or spread over the ranks.

use std::ops::Range;

use hashferry_core::engine::require;
use hashferry_core::{Result, World};
pub(super) use hashferry_replay::{GRADIENT, SECONDS, VALUE};

use super::dealt::{self, Dealt, pieces};
use super::errors::{ErrorMode, ErrorRows, Errors};

/// The result at one point.
#[derive(Clone, Debug, PartialEq)]
pub struct Evaluation {
    /// The sum over all terms of coefficient times worth.
    pub value: f64,
    /// Its derivative by each parameter.
    pub gradient: Vec<f64>,
    /// Its derivative by the coefficient of each term that the circuit [asks about](crate::CircuitWriter::term_value).
    pub term_values: Vec<f64>,
    /// The time that those took. Points that share a pass share its time.
    pub seconds: f64,
    /// How far they may be off, unless errors are [switched off](super::Propagator::set_errors).
    pub errors: Option<Errors>,
    /// How many times more the build's pairs lose at this point than at their own. Over [`MOST_GROWTH`](super::MOST_GROWTH), the
    /// point has strayed. There is none if errors are [off](ErrorMode::Off), if it was stored without one, or if a build at any
    /// point would have the same pairs.
    pub growth: Option<f64>,
    /// An earlier release has stored it, under other rules of truncation than today's.
    pub earlier_rules: bool,
}

/// The results at some points, of which each rank holds a share. All ranks must make the same calls to read them.
pub struct Evaluations {
    pub(super) rows: Dealt<f64>,
    pub(super) width: u64,
    parameters: usize,
    pub(super) errors: ErrorRows,
    /// They end with the last evaluation that has one, and are 0 for any other that has none.
    pub(super) growths: Dealt<f64>,
    pub(super) shows_growths: bool,
    /// So many of the first follow earlier rules.
    pub(super) earlier: usize,
}

impl Evaluations {
    pub(super) fn new([rows, errors, growths]: [Dealt<f64>; 3], circuit: &crate::Circuit) -> Self {
        let (width, errors) = (GRADIENT + circuit.derivatives() as u64, ErrorRows::new(errors, circuit.derivatives()));
        Self { rows, width, parameters: circuit.parameters(), errors, growths, shows_growths: true, earlier: 0 }
    }

    /// An empty list with rows like these, which is dealt out.
    pub(super) fn none_like(&self, world: &World) -> Self {
        let errors = ErrorRows::new(Dealt::new(world), (self.width - GRADIENT) as usize);
        Self { rows: Dealt::new(world), errors, growths: Dealt::new(world), earlier: 0, ..*self }
    }

    /// The most that one of `processes` ranks holds once it has [recorded](super::Propagator::record) so many points.
    /// Each term's value counts as one more parameter.
    pub fn recorded_bytes(points: u64, parameters: usize, errors: ErrorMode, processes: u32) -> u64 {
        // The results, their errors, their digests and their growths.
        let has_errors = errors != ErrorMode::Off;
        let widths = [GRADIENT + parameters as u64, if has_errors { ErrorRows::width(parameters) } else { 0 }, 1];
        let bytes = |width| dealt::most_bytes::<f64>(points.saturating_mul(width), processes);
        widths.into_iter().chain(has_errors.then_some(1)).map(bytes).fold(0, u64::saturating_add)
    }

    /// The number of points.
    pub fn len(&self) -> usize {
        (self.rows.len() / self.width) as usize
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The length of a gradient.
    pub fn parameters(&self) -> usize {
        self.parameters
    }

    /// How many values of terms a point has.
    pub fn term_values(&self) -> usize {
        (self.width - GRADIENT) as usize - self.parameters
    }

    /// Their places among a point's derivatives.
    pub(super) fn terms(&self) -> Range<u64> {
        self.parameters as u64..self.width - GRADIENT
    }

    /// One point's result, whole and on every rank.
    pub fn get(&self, world: &mut World, point: usize) -> Result<Evaluation> {
        let mut row = self.rows.read(world, self.row(point)?)?;
        let [seconds, value] = [SECONDS, VALUE].map(|place| row[place as usize]);
        row.drain(..GRADIENT as usize);
        Ok(Evaluation {
            value,
            term_values: row.split_off(self.parameters),
            gradient: row,
            seconds,
            errors: self.whole_errors(world, point)?,
            growth: self.growth(world, point)?,
            earlier_rules: self.has_earlier_rules(point),
        })
    }

    /// A point's [growth](Evaluation::growth), on every rank.
    pub fn growth(&self, world: &mut World, point: usize) -> Result<Option<f64>> {
        let point = point as u64;
        if !self.shows_growths || point >= self.growths.len() {
            return Ok(None);
        }
        Ok(Some(self.growths.read(world, point..point + 1)?[0]).filter(|&growth| growth > 0.0))
    }

    /// See [`Evaluation::earlier_rules`].
    pub fn has_earlier_rules(&self, point: usize) -> bool {
        point < self.earlier
    }

    /// Brings them to rank 0 a few at a time.
    pub fn gather(&self) -> Gathering<'_> {
        Gathering { all: self, piece: 0..0, numbers: Vec::new() }
    }

    /// The last point's value, on a rank that holds it. It involves no other.
    pub(super) fn own_last_value(&mut self) -> Option<f64> {
        let row = self.rows.len().checked_sub(self.width)?;
        self.rows.get_mut(row + VALUE).copied()
    }

    pub(super) fn row(&self, point: usize) -> Result<Range<u64>> {
        require!(point < self.len(), "there is no evaluation {point} among {}", self.len());
        Ok(point as u64 * self.width..(point as u64 + 1) * self.width)
    }

    /// New rows are 0, and have no errors and no growth.
    pub(super) fn resize(&mut self, points: usize) -> Result<()> {
        self.earlier = self.earlier.min(points);
        self.errors.forget_points_from(points);
        self.errors.resize(points.min(self.errors.len()))?;
        self.growths.resize(self.growths.len().min(points as u64))?;
        self.rows.resize(points as u64 * self.width)
    }
}

/// It is shown a list of numbers in pieces.
pub(super) type Visit<'a> = &'a mut dyn FnMut(&mut World, &[f64]) -> Result<()>;

/// Shows rank 0 some [`Evaluations`], of which it holds 16 KiB at a time. All ranks must make the same calls, and it is
/// quickest to go through the points in order.
pub struct Gathering<'a> {
    /// What is read.
    pub all: &'a Evaluations,
    piece: Range<u64>,
    numbers: Vec<f64>,
}

impl Gathering<'_> {
    /// A point's value. On the other ranks it is 0.
    pub fn value(&mut self, world: &mut World, point: usize) -> Result<f64> {
        self.number(world, point, VALUE)
    }

    /// The time that a point took. On the other ranks it is 0.
    pub fn seconds(&mut self, world: &mut World, point: usize) -> Result<f64> {
        self.number(world, point, SECONDS)
    }

    /// Shows a point's gradient, in order and in pieces. On the other ranks those are empty.
    pub fn gradient(
        &mut self,
        world: &mut World,
        point: usize,
        mut visit: impl FnMut(&mut World, &[f64]) -> Result<()>,
    ) -> Result<()> {
        self.derivatives(world, point, 0..self.all.parameters as u64, &mut visit)
    }

    /// The same for the values of its terms.
    pub fn term_values(
        &mut self,
        world: &mut World,
        point: usize,
        mut visit: impl FnMut(&mut World, &[f64]) -> Result<()>,
    ) -> Result<()> {
        self.derivatives(world, point, self.all.terms(), &mut visit)
    }

    fn derivatives(&mut self, world: &mut World, point: usize, places: Range<u64>, visit: Visit<'_>) -> Result<()> {
        let first = self.all.row(point)?.start + GRADIENT;
        pieces(first + places.start..first + places.end).try_for_each(|some| {
            let slopes = self.read(world, some)?;
            visit(world, slopes)
        })
    }

    fn number(&mut self, world: &mut World, point: usize, place: u64) -> Result<f64> {
        let index = self.all.row(point)?.start + place;
        Ok(self.read(world, index..index + 1)?.first().copied().unwrap_or(0.0))
    }

    /// The range lies within one piece.
    fn read(&mut self, world: &mut World, range: Range<u64>) -> Result<&[f64]> {
        if !self.piece.contains(&range.start) {
            self.piece = pieces(range.start..self.all.rows.len()).next().unwrap_or_default();
            self.numbers = self.all.rows.fetch(world, self.piece.clone(), Some(0))?;
        }
        let [start, end] = [range.start, range.end].map(|index| (index - self.piece.start) as usize);
        Ok(self.numbers.get(start..end).unwrap_or_default())
    }
}
