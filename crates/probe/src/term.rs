//! The probe of one term of the observable. It goes only forward, and on one rank, so the ranks share the terms out.

use hashferry_circuit::{Algebra, Circuit, Norms, Point};
use hashferry_core::{Direction, Reservation, Result, World};
use zerocopy::{FromZeros, IntoBytes};

use super::beam::Beam;
use super::pace::Pace;
use super::sweep::{Batch, Sweep};
use super::table::Row;
use super::{Allowance, Course, FINER, Halfway, MOST_LEFT_OUT, stretch};

/// Reading a gate is about 16 units of work, which no pace can save. Terms are not probed if each has less than this for a gate.
const LEAST_WORK_PER_GATE: u64 = 2;

/// Room for the probes of a circuit's [terms](hashferry_circuit::Circuit::term_values), one at a time.
pub struct TermProbe {
    /// Each one's.
    allowance: Allowance,
    beam: Beam,
    batch: Batch,
    _scratch: Reservation,
}

impl TermProbe {
    /// All together have the terms and the work that the observable's probe has one way. There are none if that is too little.
    pub fn new(world: &World, course: Course<'_>, all: Allowance) -> Result<Option<Self>> {
        let (words, terms) = (course.circuit.words(), course.circuit.term_values());
        let work = all.work / terms.div_ceil(world.size() as usize) as u64;
        if work < LEAST_WORK_PER_GATE * course.circuit.gate_count() as u64 {
            return Ok(None);
        }
        // Where work has a limit, that alone keeps them small.
        let share = if all.work == u64::MAX { (all.rows * all.ranks as usize).div_ceil(terms) } else { all.rows };
        Self::within(world, Allowance { ranks: 1, rows: share.min(all.rows), work }, words, all.scratch_bytes(words))
            .map(Some)
    }

    /// For strings that may each grow to so many terms.
    pub fn of_strings(world: &World, words: usize, rows: usize) -> Result<Self> {
        let allowance = Allowance { ranks: 1, rows, work: u64::MAX };
        Self::within(world, allowance, words, allowance.scratch_bytes(words))
    }

    fn within(world: &World, allowance: Allowance, words: usize, scratch_bytes: u64) -> Result<Self> {
        Ok(Self {
            allowance,
            beam: Beam::new(world.budget(), words, allowance.rows + allowance.batch())?,
            batch: Batch::new(allowance.batch(), words),
            _scratch: world.budget().reserve(scratch_bytes)?,
        })
    }

    /// Takes a term with a coefficient of 1 through the gates. There is nothing if it loses too much to say more than the limit.
    pub fn run(&mut self, course: Course<'_>, key: &[u64], algebra: &mut dyn Algebra) -> Result<Option<Halfway>> {
        let is_whole = self.pass(course, (0, key), algebra, |beam| beam.gauge.losses.coefficients > MOST_LEFT_OUT)?;
        is_whole.then(|| self.beam.take_value(algebra)).transpose()
    }

    /// The value of a string that meets this gate first, however much it loses under that cut-off.
    pub fn value_from(
        &mut self,
        (first_gate, cut_off): (usize, f64),
        (circuit, point): (&Circuit, &Point<'_>),
        key: &[u64],
        algebra: &mut dyn Algebra,
    ) -> Result<f64> {
        let norms = Norms { one: 1.0, two: 1.0, largest: 1.0, constant: 0.0 };
        let course = Course { circuit, point, norms, directions: None, min_coefficient: FINER * cut_off };
        self.pass(course, (first_gate, key), algebra, |beam| beam.table.len() == 0)?;
        Ok(self.beam.take_value(algebra)?.value)
    }

    /// Returns whether it has come to the end, and has not given up.
    fn pass(
        &mut self,
        course: Course<'_>,
        (first_gate, key): (usize, &[u64]),
        algebra: &mut dyn Algebra,
        gives_up: fn(&Beam) -> bool,
    ) -> Result<bool> {
        let (Self { allowance, beam, batch, .. }, mut pace, way) = (self, Pace::default(), Direction::Forward);
        beam.table.clear();
        beam.table.push(key.as_bytes(), Row { coefficient: 1.0, ..Row::new_zeroed() });
        beam.gauge = course.first_gauge(allowance.rows);
        for some in stretch::windows(first_gate..course.circuit.gate_count(), way) {
            let mut sweep = Sweep { beam, batch, algebra, work: 0 };
            sweep.run_paced(course, (&some, way), (&mut pace, *allowance), &mut Vec::new())?;
            if gives_up(beam) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
