//! Whether a replay runs from both ends at once, and where the two passes then meet.

use super::{Outputs, Stages};
use crate::limits::{LEAST_SHARED_ROUNDS, MOST_MEETING_BYTES};

/// The two halves of a plan, which have equally many rounds, or the later one more.
#[derive(Clone, Copy)]
pub struct Halves {
    /// The first stage of the later half, and its first gate.
    pub middle: usize,
    pub middle_gate: u32,
    /// The slots of the later half, which are the first.
    pub later_slots: usize,
    /// Those of them that the earlier half fills.
    pub straddling: usize,
    /// The later half's outputs that leave this rank, beyond as many as arrive in the same round.
    pub unparked: usize,
    /// The rows of the earlier half.
    pub earlier_rows: usize,
    /// No round of both halves together sends or brings more entries.
    pub largest_round: usize,
}

impl Halves {
    /// There are none, on any rank, if the plan has too few rounds.
    pub fn of(stages: &Stages) -> Option<Self> {
        let rounds = || (0..stages.len()).filter(|&place| stages.get(place).has_round());
        let count = Some(rounds().count()).filter(|&count| count >= LEAST_SHARED_ROUNDS)?;
        let later_stages = rounds().nth(count.div_ceil(2))?;
        let (end_gate, rows) = (stages.get(later_stages).end_gate, stages.rows());
        let (later, earlier) = rows.split_at(rows.partition_point(|row| row.end_gate > end_gate));
        let sum = |count: fn(Outputs) -> u32| later.iter().map(|row| count(row.outputs) as usize).sum::<usize>();
        let largest_rounds = [later, earlier].map(|rows| {
            rows.iter().map(|row| row.outputs.leaving.max(row.outputs.arriving)).max().unwrap_or(0) as usize
        });
        let later_slots = earlier.first().expect("stage 0 has a row").first_input as usize;
        Some(Self {
            middle: stages.len() - later_stages,
            middle_gate: end_gate,
            later_slots,
            straddling: later_slots - sum(|outputs| outputs.staying + outputs.arriving),
            unparked: sum(|outputs| outputs.leaving.saturating_sub(outputs.arriving)),
            earlier_rows: earlier.len(),
            largest_round: largest_rounds.iter().sum(),
        })
    }

    /// Whether this rank would hold little more for it.
    pub fn is_cheap(&self) -> bool {
        12 * self.straddling + 8 * self.unparked + 16 * self.largest_round <= MOST_MEETING_BYTES
    }
}
