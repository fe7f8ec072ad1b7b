//! The job's answer, which rank 0 hands over as the other ranks give it the pieces.
//!
//! In postcard a struct is its fields in turn, a list is its length and its items, and a variant is its number and its
//! fields. So an [`Answer`] can be written a few numbers at a time.

use hashferry::{Error, Evaluations, Gathering, Ladder, Letter, Point, Propagator, Result, Summary, World};
use zerocopy::IntoBytes;

use super::Found;
use super::operator::OperatorName;
use super::strings::Strings;
use crate::answer::{Answer, Results};

/// The places of three variants of [`Results`].
const PAULI: u32 = 2;
const FRESH: u32 = 3;
const WRITTEN: u32 = 4;

/// Some evaluations of a propagator's latest build.
pub struct Replays<'a> {
    pub gathering: Gathering<'a>,
    propagator: &'a Propagator<Strings>,
    /// By their numbers.
    points: &'a dyn Fn(usize) -> Result<Point<'a>>,
}

impl<'a> Replays<'a> {
    pub fn new(
        propagator: &'a Propagator<Strings>,
        all: &'a Evaluations,
        points: &'a dyn Fn(usize) -> Result<Point<'a>>,
    ) -> Self {
        Self { gathering: all.gather(), propagator, points }
    }

    fn write_estimate(&self, world: &mut World, letter: &mut Letter, point: usize) -> Result<()> {
        let (all, at) = (self.gathering.all, (self.points)(point)?);
        let estimate = self.propagator.estimate_of(world, (all, point), &at)?;
        let error = estimate.and_then(|estimate| estimate.error);
        letter.write_value(world, &estimate.map(|estimate| (estimate, error.map_or(0, |_| all.parameters()))))?;
        let write = |world: &mut World, errors: &[f64]| letter.write(world, errors.as_bytes());
        error.map_or(Ok(()), |_| self.propagator.estimate_slopes(world, (all, point), &at, write))
    }
}

/// Writes an [`Expectation`](crate::answer::Expectation). All ranks must call it.
pub fn write_expectation(
    world: &mut World,
    letter: &mut Letter,
    replays: &mut Replays<'_>,
    point: usize,
) -> Result<()> {
    let from = &mut replays.gathering;
    let value = from.value(world, point)?;
    letter.write_value(world, &(from.all.has_earlier_rules(point), value, from.all.parameters()))?;
    from.gradient(world, point, |world, slopes| letter.write(world, slopes.as_bytes()))?;
    letter.write_value(world, &from.all.term_values())?;
    from.term_values(world, point, |world, values| letter.write(world, values.as_bytes()))?;
    let start = from.errors(world, point)?.map(|own| (own.value, own.kept, own.accuracy, from.all.term_values()));
    let growth = from.all.growth(world, point)?;
    letter.write_value(world, &growth)?;
    replays.write_estimate(world, letter, point)?;
    letter.write_value(world, &start)?;
    let from = &mut replays.gathering;
    if start.is_none() {
        return Ok(());
    }
    from.term_values_error(world, point, |world, errors| letter.write(world, errors.as_bytes()))?;
    letter.write_value(world, &from.all.parameters())?;
    from.gradient_error(world, point, |world, errors| letter.write(world, errors.as_bytes()))
}

/// Writes a [`Fresh`](crate::answer::Fresh). All ranks must call it.
pub fn write_fresh(
    world: &mut World,
    letter: &mut Letter,
    found: Found,
    replayed: Option<(&mut Replays<'_>, usize)>,
) -> Result<()> {
    letter.write_value(world, &(found.earlier_rules, found.value, found.dropped))?;
    write_lists(world, letter, [found.values, found.slopes])?;
    letter.write_value(world, &found.errors.as_ref().map(|errors| (errors.value, errors.kept, errors.accuracy)))?;
    found.errors.map_or(Ok(()), |errors| write_lists(world, letter, [errors.values, errors.slopes]))?;
    letter.write_value(world, &found.readings.len())?;
    write_lists(world, letter, found.readings.into_iter().flat_map(|own| [own.numbers, own.errors]).flatten())?;
    letter.write_value(world, &(found.capping, found.estimate, replayed.is_some()))?;
    replayed.map_or(Ok(()), |(all, point)| write_expectation(world, letter, all, point))
}

fn write_lists(world: &mut World, letter: &mut Letter, lists: impl IntoIterator<Item = Vec<f64>>) -> Result<()> {
    lists.into_iter().try_for_each(|numbers| {
        letter.write_value(world, &numbers.len())?;
        letter.write(world, numbers.as_bytes())
    })
}

/// Gives a point's propagation and its seconds. All ranks call it together, twice for each point.
type Recall<'a> = &'a dyn Fn(&mut World, usize) -> Result<(Found, f64)>;

/// What a job has found. Each point has an evaluation, or each has a propagation, or both.
#[derive(Default)]
pub struct Findings<'a> {
    pub points: usize,
    pub evaluations: Option<Replays<'a>>,
    /// With the name of the operator, if that was written.
    pub propagation: Option<(Recall<'a>, Option<OperatorName>)>,
    pub ladder: Option<Ladder>,
}

/// Where no launcher takes the answer, rank 0 returns it. Otherwise what is returned has no evaluations.
pub fn publish(world: &mut World, summary: Summary, findings: Findings<'_>) -> Result<Answer> {
    let (Findings { points, mut evaluations, propagation, ladder }, mut letter) = (findings, Letter::default());
    let (propagation, operator) = propagation.unzip();
    match operator.flatten() {
        Some(name) => letter.write_value(world, &(summary.terms, WRITTEN, summary.pairs, name, points))?,
        None => {
            letter.write_value(world, &(summary.terms, propagation.map_or(PAULI, |_| FRESH), summary.pairs, points))?
        }
    }
    for point in 0..points {
        let (found, replayed) = (propagation.map(|of| of(world, point)).transpose()?, evaluations.as_mut());
        match (found, replayed) {
            (Some((found, _)), replayed) => write_fresh(world, &mut letter, found, replayed.map(|from| (from, point)))?,
            (None, replayed) => {
                write_expectation(world, &mut letter, replayed.expect("it has one or the other"), point)?
            }
        }
    }
    letter.write_value(world, &(summary.seconds, points))?;
    let mut error_seconds = None;
    for point in 0..points {
        let replayed = evaluations.as_mut().map_or(Ok(0.0), |from| from.gathering.seconds(world, point))?;
        let errors = evaluations.as_mut().map_or(Ok(None), |from| from.gathering.errors(world, point))?;
        let (found, propagated) = propagation.map_or(Ok(Default::default()), |of| of(world, point))?;
        letter.write_value(world, &(replayed + propagated))?;
        // A propagation finds its errors on its way, within its own time.
        if errors.is_some() || found.errors.is_some() {
            *error_seconds.get_or_insert(0.0) += errors.map_or(0.0, |errors| errors.seconds);
        }
    }
    letter.write_value(world, &(error_seconds, ladder))?;
    // No rank leaves the job while rank 0 still reads what it has sent.
    world.barrier()?;
    let Some(bytes) = letter.publish(world)? else {
        let results = Results::Pauli { pairs: summary.pairs, evaluations: Vec::new() };
        return Ok(Answer {
            terms: summary.terms,
            results,
            build_seconds: summary.seconds,
            evaluation_seconds: Vec::new(),
            error_seconds: None,
            ladder: None,
        });
    };
    postcard::from_bytes(&bytes).map_err(|error| Error::Malformed(format!("the answer does not decode: {error}")))
}
