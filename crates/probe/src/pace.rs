//! Shares a rank's allowance of work out over the gates. Work is counted and never timed, so errors repeat to the bit.

use std::ops::{Range, RangeInclusive};

use hashferry_core::{Direction, Result, World};
use serde::{Deserialize, Serialize};

use super::allowance::Allowance;

/// The work of a move between ranks: for its collectives, and for each term.
const MOVE_WORK: u64 = 15_000;
const MOVED_TERM_WORK: u64 = 10;

/// Until it has counted more, it takes so many terms through gates to have been a unit of work each.
const GUESS: u64 = 4096;

/// With fewer terms, reading the gates takes most of the time.
const LEAST_LIMIT: usize = 32;

const PARTS: usize = 32;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Pace {
    work: u64,
    /// The sum, over the gates so far, of the terms that it held.
    term_gates: u64,
    /// The limit for the way back, in each part of the circuit. What was lost does not cancel on that way, and would
    /// otherwise fill the table where the way forward had few terms.
    limits: [usize; PARTS],
}

impl Pace {
    /// The terms that a rank may have in some of all `gates`.
    pub fn limit(&self, allowance: Allowance, (some, way): (&Range<usize>, Direction), gates: usize) -> usize {
        if way == Direction::Backward {
            return self.limits[parts(some, gates)].iter().copied().fold(1, usize::max);
        }
        let (all, left) = (allowance.work as f64, (gates - some.start) as f64);
        // An overrun must not starve the last gates, since all that came before would then be in vain.
        let per_gate = ((all - self.work as f64) / left).max(0.75 * all / gates as f64);
        let per_term_gate = (self.work + GUESS) as f64 / (self.term_gates + GUESS) as f64;
        ((per_gate / per_term_gate) as usize).max(LEAST_LIMIT).min(allowance.rows)
    }

    /// Notes the way forward through some gates, with the terms before and after them.
    pub fn note(&mut self, some: &Range<usize>, gates: usize, work: u64, [before, after]: [usize; 2], limit: usize) {
        self.work += work;
        self.term_gates += (some.len() * (before + after) / 2) as u64;
        let limit = limit.min(2 * before.max(after) + 512);
        self.limits[parts(some, gates)].iter_mut().for_each(|most| *most = limit.max(*most));
    }

    pub fn note_move(&mut self, terms: usize) {
        self.work += MOVE_WORK + MOVED_TERM_WORK * terms as u64;
    }

    /// Terms have other owners on the way back. All ranks must call it.
    pub fn turn_back(&mut self, world: &mut World) -> Result<()> {
        world.all_reduce(&mut self.limits, usize::max)
    }
}

fn parts(some: &Range<usize>, gates: usize) -> RangeInclusive<usize> {
    some.start * PARTS / gates..=(some.end - 1) * PARTS / gates
}
