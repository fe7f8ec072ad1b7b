//! The probe: a small propagation at the evaluated point itself, which adds up all that it leaves out.
//!
//! It records nothing. It goes forward to the value, and then undoes the gates with an adjoint beside each coefficient,
//! which gives the slopes. While it has few terms one rank holds them all, and otherwise they move once for each `stretch`.
//!
//! Undoing noise enlarges what was lost on the way forward. See `noise` for what a probe does about that.

mod allowance;
mod beam;
mod bounds;
mod directions;
mod losses;
mod noise;
mod pace;
mod stretch;
mod sweep;
mod table;
mod term;

use std::ops::Range;

use hashferry_circuit::{Algebra, Circuit, Norms, Point, is_constant};
use hashferry_core::{Direction, Reservation, Result, Save, World, owner};
use hashferry_packed::dealt::Dealt;
use serde::{Deserialize, Serialize};

pub use self::allowance::Allowance;
use self::allowance::seat;
use self::beam::{Beam, Gauge};
pub use self::bounds::{Bounds, Limits, per_parameter};
pub use self::directions::Directions;
pub use self::losses::Losses;
use self::pace::Pace;
use self::sweep::{Batch, Sweep};
pub use self::term::TermProbe;

/// A value or a slope has an unknown accuracy if what was lost could change it by this share of the largest that it can be.
pub const MOST_LEFT_OUT: f64 = 0.75;

/// Tangents have 24 bits, and their rounding must not ask for terms.
const LEAST_THRESHOLD: f64 = 1.0 / (1 << 26) as f64;

/// The probe may look so many times finer than the build, so that most of an error is measured and not estimated.
const FINER: f64 = 64.0;

/// Terms spread over the ranks once they are so many, and go back to one at a quarter of that.
const SPREAD_TERMS: usize = 512;

/// A step passes no more gates than this, and no more terms through gates. The latter takes about a fifth of a second.
const STEP_GATES: usize = 1024;
const STEP_TERM_GATES: usize = 1 << 25;

/// What is the same for all steps.
#[derive(Clone, Copy)]
pub struct Course<'a> {
    /// What is propagated.
    pub circuit: &'a Circuit,
    /// Where it is evaluated.
    pub point: &'a Point<'a>,
    /// Of its observable.
    pub norms: Norms,
    /// Those in which coefficients are differentiated, if they are.
    pub directions: Option<&'a Directions>,
    /// The cut-off of the build that is being judged.
    pub min_coefficient: f64,
}

impl Course<'_> {
    /// That of a beam which may have so many terms, before any gate.
    fn first_gauge(self, limit: usize) -> Gauge {
        let threshold = (self.min_coefficient / self.norms.largest / FINER).clamp(LEAST_THRESHOLD, 1.0 / FINER);
        let bar = (threshold * threshold) as f32;
        Gauge { limit, bar, least_bar: bar, losses: Losses::default() }
    }
}

/// What a probe has found, in units of the observable's largest coefficient and without its constant.
pub struct Sighting {
    /// The value of the terms that it kept.
    pub value: f64,
    /// Their slopes.
    pub gradient: Dealt<f64>,
    /// The sum of the sizes of the coefficients that it lost on its way to the value.
    pub left_out: f64,
    /// Those of both ways.
    pub losses: Losses,
    /// The largest size of any final term's worth.
    pub largest_worth: f64,
    /// That of the key with no bits, if the observable has it.
    pub constant_worth: f64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Position {
    /// The gates that were passed forward, and then backward. Only the first seat need know it between steps.
    done: usize,
    is_spread: bool,
    pace: Pace,
    /// This rank's part, once the terms have passed all gates.
    halfway: Option<Halfway>,
    /// This rank's part of the slopes of the gates that were undone last.
    slopes: Vec<f64>,
}

/// What some terms come to once they have passed all gates.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Halfway {
    /// The value of those that were kept.
    pub value: f64,
    /// The sum of the sizes of the coefficients that were lost.
    pub left_out: f64,
    /// The largest size of any term's worth.
    pub largest_worth: f64,
}

/// A probe under way, which can be saved between its steps.
pub struct Probe {
    allowance: Allowance,
    position: Position,
    beam: Beam,
    batch: Batch,
    gradient: Dealt<f64>,
    _scratch: Reservation,
}

impl Probe {
    fn new(world: &World, allowance: Allowance, words: usize, parameters: usize) -> Result<Self> {
        let beam = Beam::new(world.budget(), words, allowance.rows + allowance.batch())?;
        let _scratch = world.budget().reserve(allowance.scratch_bytes(words))?;
        let (batch, mut gradient) = (Batch::new(allowance.batch(), words), per_parameter(world, parameters));
        gradient.resize(parameters as u64)?;
        Ok(Self { allowance, position: Position::default(), beam, batch, gradient, _scratch })
    }

    /// It involves no other rank.
    pub fn start(world: &World, course: Course<'_>, allowance: Allowance) -> Result<Self> {
        let Course { circuit, norms, .. } = course;
        let mut probe = Self::new(world, allowance, circuit.words(), circuit.parameters())?;
        probe.position.is_spread = probe.should_spread(circuit.term_count());
        let (beam, ranks) = (&mut probe.beam, if probe.position.is_spread { allowance.ranks } else { 1 });
        beam.gauge = course.first_gauge(allowance.rows);
        circuit.each_term(|key, coefficient| {
            let hash = table::hash(key);
            if owner((hash as u32).reverse_bits(), ranks) == seat(world, world.rank()) && !is_constant(key) {
                beam.make_room();
                beam.table.ready_index(1)?;
                let row = beam.table.find(key, hash).unwrap_or_else(|place| beam.table.insert(key, hash, place));
                beam.table.rows[row].coefficient += coefficient / norms.largest;
            }
            Ok(())
        })?;
        Ok(probe)
    }

    /// Adds it to a cut.
    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("probe", &(&self.position, self.beam.gauge)).rewrite("probe's gradient", &self.gradient.own);
        self.beam.table.save(save);
    }

    /// Reads back what [`save`](Self::save) stored.
    pub fn restore(world: &mut World, allowance: Allowance, words: usize, parameters: usize) -> Result<Self> {
        let mut probe = Self::new(world, allowance, words, parameters)?;
        (probe.position, probe.beam.gauge) = world.restore_value("probe")?.unwrap_or_default();
        world.restore_into("probe's gradient", 0, &mut probe.gradient.own)?;
        probe.beam.table.restore(world).map(|()| probe)
    }

    /// Takes the terms through some gates. Returns whether anything is left.
    pub fn step(&mut self, world: &mut World, course: Course<'_>, algebra: &mut dyn Algebra) -> Result<bool> {
        let Some((terms, sample)) = self.confer(world, course)? else { return Ok(false) };
        let gates = course.circuit.gate_count();
        if self.position.done == gates && self.position.halfway.is_none() {
            self.position.halfway = Some(self.beam.take_value(algebra)?);
            self.position.pace.turn_back(world)?;
            self.position.done = if course.goes_back() { gates } else { 2 * gates };
        }
        if self.position.slopes.len() >= STEP_GATES || self.position.done == 2 * gates {
            self.add_up_slopes(world, course.circuit)?;
        }
        if self.position.done == 2 * gates {
            return Ok(false);
        }
        let was_spread = self.position.is_spread;
        self.position.is_spread = self.should_spread(if was_spread { 4 * terms } else { terms });
        let mut count = (STEP_TERM_GATES / self.allowance.rows).clamp(1, STEP_GATES);
        if self.position.is_spread {
            let classes;
            (count, classes) = stretch::choose(course.circuit, self.next(gates, count), &sample, self.allowance.ranks)?;
            stretch::deal(world, &mut self.beam, Some(&classes), self.allowance)?;
            self.position.pace.note_move(self.beam.table.len());
        } else if was_spread {
            stretch::deal(world, &mut self.beam, None, self.allowance)?;
        }
        if seat(world, world.rank()) == 0 || self.beam.table.len() > 0 {
            self.pass_gates(course, algebra, count)?;
        }
        Ok(true)
    }

    /// There is nothing if it has lost too much to say more than the limits do.
    pub fn finish(
        mut self,
        world: &mut World,
        course: Course<'_>,
        algebra: &mut dyn Algebra,
    ) -> Result<Option<Sighting>> {
        let is_whole = self.position.done == 2 * course.circuit.gate_count();
        let Some(halfway) = self.position.halfway.filter(|_| is_whole) else { return Ok(None) };
        if course.circuit.has_noise() {
            self.finish_noisy_slopes(world, course, halfway.left_out)?;
        }
        let (mut losses, mut ends) =
            ([self.beam.gauge.losses], [[halfway.value, halfway.left_out, halfway.largest_worth]]);
        world.all_reduce(&mut losses, Losses::join)?;
        world.all_reduce(&mut ends, |a, b| [a[0] + b[0], a[1] + b[1], a[2].max(b[2])])?;
        let ([losses], [[value, left_out, largest_worth]]) = (losses, ends);
        let mut constant_worth = 0.0;
        if course.norms.constant != 0.0 {
            algebra.worth(&vec![0; course.circuit.words()], std::slice::from_mut(&mut constant_worth))?;
        }
        Ok(Some(Sighting { value, gradient: self.gradient, left_out, losses, largest_worth, constant_worth }))
    }

    fn should_spread(&self, terms: usize) -> bool {
        self.allowance.ranks > 1 && terms >= SPREAD_TERMS.min(self.allowance.rows / 2)
    }

    /// Up to so many of the gates that come next in this direction.
    fn next(&self, gates: usize, most: usize) -> (Range<usize>, Direction) {
        match self.position.done {
            done if done < gates => (done..gates.min(done + most), Direction::Forward),
            done => ((2 * gates - done).saturating_sub(most)..2 * gates - done, Direction::Backward),
        }
    }

    /// Tells all ranks how far the probe has come. Returns its terms and a sample of them, unless it has lost too much.
    fn confer(&mut self, world: &mut World, course: Course<'_>) -> Result<Option<(usize, Vec<u64>)>> {
        const WHOLE: u64 = 1 << 40;
        let (Beam { table, gauge, .. }, Course { circuit, norms, .. }) = (&self.beam, course);
        let lost = (gauge.losses.coefficients / (MOST_LEFT_OUT * (norms.one / norms.largest))).min(1.0);
        let done = if seat(world, world.rank()) == 0 { self.position.done } else { 0 };
        let mut words = vec![done as u64, table.len() as u64, (lost * WHOLE as f64) as u64];
        if self.allowance.ranks > 1 {
            words.resize(3 + stretch::sample_len(self.allowance.ranks, table.words) * table.words, 0);
            stretch::sample(table, seat(world, world.rank()), self.allowance.ranks, &mut words[3..]);
        }
        world.all_reduce(&mut words, |a, b| a + b)?;
        let (Position { done, slopes, halfway, .. }, gates) = (&mut self.position, circuit.gate_count());
        // A rank with no terms has skipped the last step.
        slopes.resize(slopes.len() + (words[0] as usize).max(gates) - gates.max(*done), 0.0);
        *done = words[0] as usize;
        let is_lost = halfway.is_none() && words[2] >= WHOLE;
        Ok((!is_lost).then(|| (words[1] as usize, words.split_off(3))))
    }

    /// A rank stops early if it is alone and its terms should spread.
    fn pass_gates(&mut self, course: Course<'_>, algebra: &mut dyn Algebra, count: usize) -> Result<()> {
        let gates = course.circuit.gate_count();
        let (range, way) = self.next(gates, count);
        for some in stretch::windows(range, way) {
            let Self { beam, batch, position: Position { done, pace, slopes, .. }, allowance, .. } = self;
            Sweep { beam, batch, algebra, work: 0 }.run_paced(course, (&some, way), (pace, *allowance), slopes)?;
            *done += some.len();
            if !self.position.is_spread && self.should_spread(self.beam.table.len()) {
                break;
            }
        }
        Ok(())
    }

    fn add_up_slopes(&mut self, world: &mut World, circuit: &Circuit) -> Result<()> {
        let (first, slopes) = (2 * circuit.gate_count() - self.position.done, &mut self.position.slopes);
        world.all_reduce(slopes, |a, b| a + b)?;
        circuit.each_gate(first..first + slopes.len(), |gate| {
            if let (Some(slope), Some((index, scale))) = (slopes.pop(), gate.angle.parameter()) {
                self.gradient.get_mut(index.into()).into_iter().for_each(|sum| *sum += scale * slope);
            }
        })
    }
}
