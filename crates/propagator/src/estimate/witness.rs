//! The estimates of slopes. An error that is 0 at a point can have any derivative there: a pair is dropped where its coefficient
//! passes through 0, as behind a cosine of 0, angles that undo each other, or equal couplings.
//!
//! So a *witness* is built a little beside the point, where nothing cancels, and is replayed at the point. It comes before the
//! build itself, and only its slopes stay.

use hashferry_core::{Buffer, Error, Reservation, Result, World, engine};
use hashferry_probe::Directions;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use super::of_build::error_of;
use crate::afresh::Keeping;
use crate::dealt::pieces;
use crate::{Accuracy, Algebra, Evaluations, Gate, MOST_GROWTH, Point, Propagation, Propagator, log};

/// The witness is between a half and all of so many radians away. It sees a slope's paths down to a cut-off over this.
const ASIDE: f64 = 0.05;

/// Two moves of one size would leave equal angles equal, or undone ones undone. So parameters whose gates have the same bits go
/// on by the first of these, and each such group starts by the second. Their multiples keep well apart modulo 1.
const GOLDEN_SECTION: f64 = 0.618_033_988_749_894_9;
const STRIDE: f64 = 0.754_877_666_246_692_7;

/// The groups are hashed into so many.
const CELLS: usize = 4096;

/// The witness lacks some paths too, so a slope is taken to be off by so many times its gap to it.
const GAP_WEIGHT: f64 = 2.0;

/// What a rank holds for each parameter while it has the witness's point, its slopes and their stored form.
const PARAMETER_BYTES: u64 = 64;

/// About how many times the value's error a slope's is, given the sum of its gates' scales. Many gates' errors mostly cancel.
/// Near a minimum the value's error is of second order and a slope's of first, which takes the other part.
fn slope_factor(scales: f64) -> f64 {
    scales / 4.0 + 3.0 * scales.min(1.0)
}

/// What one parameter's gates are like at a point.
#[derive(Clone, Copy, Default, zerocopy::FromBytes, zerocopy::IntoBytes, zerocopy::Immutable)]
#[repr(C)]
struct Gates {
    largest_sine: f64,
    largest_scale: f64,
    /// That of a rate, or 0.
    scale_of_rate: f64,
    /// Modulo 1, how much of its step it leaves out.
    place: f64,
}

/// Where the witness is built.
struct Beside {
    point: Point<'static>,
    /// How far each parameter may have moved. It is 0 for one that acts on nothing.
    steps: Vec<f64>,
    directions: Directions,
    _memory: Reservation,
}

impl<A: Algebra> Propagator<A> {
    /// It follows from the circuit and the build's point alone. All ranks must call it.
    fn beside(&self, world: &mut World) -> Result<Beside> {
        let (circuit, count) = (&self.circuit, self.circuit.parameters());
        let _memory = world.budget().reserve(PARAMETER_BYTES * count as u64)?;
        let directions = Directions::new(world, circuit, self.estimator.bounds())?;
        let (own, mut all) = (self.point.loaded(), Buffer::<Gates>::zeroed(world.budget(), count)?);
        let own = own.in_memory().expect("it was loaded");
        let (mut places, mut bits) = (Buffer::<f64>::zeroed(world.budget(), CELLS)?, Vec::new());
        let mut next_place = 0.0;
        circuit.each_gate(0..circuit.gate_count(), |Gate { shift, test, angle }| {
            let Some((index, scale)) = angle.parameter() else { return };
            let gates = &mut all[index as usize];
            if gates.place == 0.0 {
                bits.clear();
                bits.extend(shift.iter().chain(test).copied());
                bits.sort_unstable();
                bits.dedup();
                let latest = &mut places[xxh3_64(bits.as_bytes()) as usize % CELLS];
                if *latest == 0.0 {
                    next_place += STRIDE;
                    *latest = next_place;
                }
                *latest += GOLDEN_SECTION;
                gates.place = *latest;
            }
            gates.largest_scale = gates.largest_scale.max(scale.abs());
            if angle.is_rate() {
                gates.scale_of_rate = scale;
            } else {
                gates.largest_sine = gates.largest_sine.max(libm::sin(angle.at(own)).abs());
            }
        })?;
        // Many small gates of one parameter share the turn, but each of those at an ordinary angle must move by itself.
        let step = |(gates, parameter): (&Gates, u64)| {
            let step = ASIDE * directions.depth(parameter).recip().max(gates.largest_sine / gates.largest_scale);
            if step.is_finite() { step } else { 0.0 }
        };
        let steps = Vec::from_iter(all.iter().zip(0..).map(step));
        let moved = |parameter: usize| {
            let share = 1.0 - all[parameter].place.fract() / 2.0;
            // A negative rate would enlarge all errors.
            let rate = all[parameter].scale_of_rate;
            let is_down = if rate == 0.0 { xxh3_64((parameter as u64).as_bytes()) & 1 == 1 } else { rate < 0.0 };
            own[parameter] + steps[parameter] * if is_down { -share } else { share }
        };
        Ok(Beside { point: Vec::from_iter((0..count).map(moved)).into(), steps, directions, _memory })
    }

    fn name_of_witness(&self) -> u64 {
        log::digest(self.digest().rotate_left(1), &self.point)
    }

    /// Finds the witness's estimate and its slopes, unless a commit has them. All ranks must call it.
    pub(super) fn call_witness(&mut self, world: &mut World, most_pairs: u64) -> Result<()> {
        engine::all_or_fail(world, "a build", |world| self.update_bounds(world))?;
        let (name, beside) =
            (self.name_of_witness(), engine::all_or_fail(world, "a build", |world| self.beside(world))?);
        let fresh = self.propagate_before_build(world, &beside.point, Some(most_pairs))?;
        // With no cut-off, every point has the same pairs.
        let has_own_pairs = error_of(&fresh).is_some() && self.threshold.has_cut_off();
        if !has_own_pairs || self.state.afresh.recall(world, name)?.is_some() {
            return Ok(());
        }
        let own = std::mem::replace(&mut self.point, beside.point.clone());
        let slopes = self.name_build().and_then(|()| self.slopes_of_witness(world, &own));
        self.point = own;
        self.name_build()?;
        let found = Propagation { sums: slopes?, ..Propagation::default() };
        self.forget_other_build(world)?;
        let keeping = if self.serves_requests() { Keeping::UntilNextBuild } else { Keeping::ForGood };
        self.remember(world, name, &found, keeping)
    }

    /// The propagator is at the witness's point.
    fn slopes_of_witness(&mut self, world: &mut World, at: &Point<'_>) -> Result<Vec<f64>> {
        self.forget_other_build(world)?;
        self.take_steps_of_build(world, false)?;
        let slopes = engine::all_or_fail(world, "a build", |world| {
            self.replay_alone(world, Some(at), None)?;
            self.ready().1.results.slopes(world, 0, &(0..at.len() as u64))
        });
        if matches!(slopes, Err(Error::Budget(_))) && world.is_on_trial() {
            return Err(self.state.growth.refusal(world));
        }
        slopes
    }

    /// Shows rank 0 the estimates of the errors of that evaluation's slopes, in order and in pieces. On the other ranks those are
    /// empty. All ranks must call it.
    ///
    /// They are the slopes' [errors](crate::Errors::gradient) themselves, except at the build's own point.
    pub fn estimate_slopes(
        &self,
        world: &mut World,
        (all, number): (&Evaluations, usize),
        point: &Point<'_>,
        mut visit: impl FnMut(&mut World, &[f64]) -> Result<()>,
    ) -> Result<()> {
        // The witness's moves can cancel, and a probe may have seen what it has not.
        let accuracy = all.error_head(world, number)?.map(|errors| errors.accuracy);
        let may_be_narrowed =
            matches!(accuracy, Some(Accuracy::Estimated | Accuracy::Unknown)) && self.is_at_build(point);
        let testimony = if may_be_narrowed { self.testimony(world, (all, number))? } else { None };
        let (is_reader, mut done) = (world.rank() == 0, 0);
        all.slope_errors(world, number, 0..all.parameters() as u64, &mut |world, errors| {
            let (some, mut errors) = (done..done + errors.len() as u64, errors.to_vec());
            done = some.end;
            if let Some(testimony) = &testimony {
                let scales = self.estimator.bounds().scales(world, some.clone())?;
                for ((error, scales), parameter) in errors.iter_mut().zip(scales).zip(some) {
                    *error = error.min(testimony.error_of_slope(parameter, scales));
                }
            }
            visit(world, if is_reader { &errors } else { &[] })
        })
    }

    /// For an evaluation at the build's own point. There is none if any part of it is missing.
    fn testimony(&self, world: &mut World, (all, number): (&Evaluations, usize)) -> Result<Option<Testimony>> {
        let Some(own) = self.evidence_at(world, &self.point)?.as_ref().and_then(error_of) else { return Ok(None) };
        let beside = self.beside(world)?;
        let Some(other) = self.evidence_at(world, &beside.point)?.as_ref().and_then(error_of) else { return Ok(None) };
        let mut gap = 0.0f64;
        if self.threshold.has_cut_off() {
            let Some(witness) = self.state.afresh.recall(world, self.name_of_witness())? else { return Ok(None) };
            for some in pieces(0..all.parameters() as u64) {
                for (slope, parameter) in all.slopes(world, number, &some)?.into_iter().zip(some) {
                    gap =
                        gap.max((slope - witness.sums[parameter as usize]).abs() / beside.directions.depth(parameter));
                }
            }
        }
        let cut_off = self.threshold.least() * self.circuit.gain(&self.point)?;
        Ok(Some(Testimony { beside, value_errors: [own, other], gap, cut_off }))
    }
}

/// What a witness shows of the slopes at the build's own point.
struct Testimony {
    beside: Beside,
    /// The estimates of the values afresh, at the point and beside it.
    value_errors: [f64; 2],
    /// The largest distance between a slope and the witness's, for each unit of its depth.
    gap: f64,
    cut_off: f64,
}

impl Testimony {
    fn error_of_slope(&self, parameter: u64, scales: f64) -> f64 {
        let (depth, step) = (self.beside.directions.depth(parameter), self.beside.steps[parameter as usize]);
        if step == 0.0 {
            return f64::MAX;
        }
        let [own, other] = self.value_errors;
        let (unseen_path, rise) = (self.cut_off / ASIDE, (other - MOST_GROWTH * own).max(0.0) / step);
        depth * (GAP_WEIGHT * self.gap + unseen_path) + slope_factor(scales) * own.max(other) + rise
    }
}
