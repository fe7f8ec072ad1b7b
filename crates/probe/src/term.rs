//! The probe of one term of the observable. It goes only forward, and on one rank, so the ranks share the terms out.

use hashferry_circuit::Algebra;
use hashferry_core::{Direction, Reservation, Result, World};
use zerocopy::{FromZeros, IntoBytes};

use super::beam::Beam;
use super::pace::Pace;
use super::sweep::{Batch, Sweep};
use super::table::Row;
use super::{Allowance, Course, Halfway, MOST_LEFT_OUT, stretch};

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
        let allowance = Allowance { ranks: 1, rows: share.min(all.rows), work };
        Ok(Some(Self {
            allowance,
            beam: Beam::new(world.budget(), words, allowance.rows + allowance.batch())?,
            batch: Batch::new(allowance.batch(), words),
            _scratch: world.budget().reserve(all.scratch_bytes(words))?,
        }))
    }

    /// Takes a term with a coefficient of 1 through the gates. There is nothing if it loses too much to say more than the limit.
    pub fn run(&mut self, course: Course<'_>, key: &[u64], algebra: &mut dyn Algebra) -> Result<Option<Halfway>> {
        let (Self { allowance, beam, batch, .. }, mut pace, way) = (self, Pace::default(), Direction::Forward);
        beam.table.clear();
        beam.table.push(key.as_bytes(), Row { coefficient: 1.0, ..Row::new_zeroed() });
        beam.gauge = course.first_gauge(allowance.rows);
        for some in stretch::windows(0..course.circuit.gate_count(), way) {
            let mut sweep = Sweep { beam, batch, algebra, work: 0 };
            sweep.run_paced(course, (&some, way), (&mut pace, *allowance), &mut Vec::new())?;
            if beam.gauge.losses.coefficients > MOST_LEFT_OUT {
                return Ok(None);
            }
        }
        beam.take_value(algebra).map(Some)
    }
}
