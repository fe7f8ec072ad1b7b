//! Whether a replay runs from both ends at once, and where the two passes then meet.

use std::cmp::Reverse;

use super::{Outputs, Stages};
use crate::limits::{LEAST_SHARED_ROUNDS, most_meeting_bytes};

/// A split is tried after each of so many equal parts of the rounds, if it spares a quarter of them.
const SPLIT_PARTS: usize = 16;

/// The two halves of a plan. They have equally many rounds, unless too many values would straddle that split.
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
    /// The ways to split a plan, those that spare most rounds first. All ranks have equally many.
    pub fn choices(stages: &Stages) -> Vec<Self> {
        let rounds = || (0..stages.len()).filter(|&place| stages.get(place).has_round());
        let count = rounds().count();
        let shared = |later_rounds: usize| later_rounds.min(count - later_rounds);
        let is_tried = |later_rounds| {
            (SPLIT_PARTS / 4..=3 * SPLIT_PARTS / 4).any(|parts| (count * parts).div_ceil(SPLIT_PARTS) == later_rounds)
        };
        let mut splits = Vec::from_iter(
            rounds().enumerate().filter(|&(later, _)| 2 * shared(later) >= LEAST_SHARED_ROUNDS && is_tried(later)),
        );
        splits.sort_by_key(|&(later_rounds, _)| Reverse((shared(later_rounds), later_rounds)));
        splits.into_iter().map(|(_, later_stages)| Self::of(stages, later_stages)).collect()
    }

    fn of(stages: &Stages, later_stages: usize) -> Self {
        let (end_gate, rows) = (stages.get(later_stages).end_gate, stages.rows());
        let (later, earlier) = rows.split_at(rows.partition_point(|row| row.end_gate > end_gate));
        let sum = |count: fn(Outputs) -> u32| later.iter().map(|row| count(row.outputs) as usize).sum::<usize>();
        let largest_rounds = [later, earlier].map(|rows| {
            rows.iter().map(|row| row.outputs.leaving.max(row.outputs.arriving)).max().unwrap_or(0) as usize
        });
        let later_slots = earlier.first().expect("stage 0 has a row").first_input as usize;
        Self {
            middle: stages.len() - later_stages,
            middle_gate: end_gate,
            later_slots,
            straddling: later_slots - sum(|outputs| outputs.staying + outputs.arriving),
            unparked: sum(|outputs| outputs.leaving.saturating_sub(outputs.arriving)),
            earlier_rows: earlier.len(),
            largest_round: largest_rounds.iter().sum(),
        }
    }

    /// Whether this rank, which has so many inputs, would hold little more for it.
    pub fn is_cheap(&self, inputs: usize) -> bool {
        12 * self.straddling + 8 * self.unparked + 16 * self.largest_round <= most_meeting_bytes(inputs)
    }
}

#[test]
fn splits_move_outward_from_the_middle_and_a_narrow_one_is_cheap() {
    use super::stages::{PlannedStage, Round};
    // Each of 16 stages feeds the next. Only the last four have few inputs.
    let inputs = |place: u32| if place < 4 { 100 } else { 100_000 };
    let (mut stages, mut stage) = (Stages::new(&hashferry_core::Budget::unlimited()), PlannedStage::default());
    for place in 0..16 {
        (stage.first_gate, stage.end_gate) = (14u32.saturating_sub(place), 15 - place);
        stages.push(stage, Round::Own).unwrap();
        stage.outputs = Outputs { staying: inputs(place) - 50, arriving: 50, leaving: 53, ..Outputs::default() };
        stage.first_input += u64::from(inputs(place));
    }
    let choices = Halves::choices(&stages);
    assert_eq!(Vec::from_iter(choices.iter().map(|halves| halves.middle)), [8, 7, 9, 6, 10, 5, 11, 4, 12]);
    let chosen = choices.iter().find(|halves| halves.is_cheap(stage.first_input as usize)).unwrap();
    assert_eq!((chosen.middle, chosen.straddling, chosen.unparked), (12, 100, 9));
}
