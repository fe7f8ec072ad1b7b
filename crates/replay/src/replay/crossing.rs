//! The rounds of a replay. They take the outputs that leave a rank to their slots, and bring the adjoints back.

use std::cell::RefCell;

use hashferry_core::{Direction, Result, World, engine};
use hashferry_packed::tables::PerPoint;

use super::meeting::Meeting;
use crate::plan::{PlanReader, PlannedStage};

/// A stage that one of the passes has come to.
pub struct Side<'a, const L: usize> {
    /// With the next that the pass will come to.
    pub stages: [PlannedStage; 2],
    pub outputs: &'a mut [PerPoint<L>],
}

/// The round of one stage, one way. The inputs begin at a `first` slot.
pub fn alone<const L: usize>(
    world: &mut World,
    reader: &mut PlanReader,
    (Side { stages, outputs }, direction): (Side<'_, L>, Direction),
    (first, inputs): (usize, &mut [PerPoint<L>]),
) -> Result<()> {
    let (first_from, first_to) = if direction == Direction::Forward { (0, first) } else { (first, 0) };
    let (from, to) = if direction == Direction::Forward { (outputs, inputs) } else { (inputs, outputs) };
    engine::replay_packed_layer(
        world,
        (reader.route(stages)?, u64::from(stages[0].end_gate) + 1),
        direction,
        // Outputs lie in the order of their entries.
        |entries, values| match entries.consecutive() {
            _ if first_from > 0 => entries
                .slots
                .iter()
                .zip(values)
                .for_each(|(&slot, value)| *value = from[(slot as usize).wrapping_sub(first_from)]),
            Some(slots) => values.copy_from_slice(&from[slots]),
            None => entries.read(1, from, values),
        },
        |entries, values| match entries.consecutive() {
            _ if first_to > 0 => entries
                .slots
                .iter()
                .zip(values)
                .for_each(|(&slot, &value)| to[(slot as usize).wrapping_sub(first_to)] = value),
            Some(slots) => to[slots].copy_from_slice(values),
            None => entries.write(values, to),
        },
    )
}

/// One round for both passes. Either may be at no stage.
pub fn together<const L: usize>(
    world: &mut World,
    [forward, backward]: &mut [PlanReader; 2],
    [ahead, behind]: [Side<'_, L>; 2],
    (inputs, meeting): (&mut [PerPoint<L>], &mut Meeting),
) -> Result<()> {
    let Meeting { halves, straddling, layers, .. } = meeting;
    let label = u64::from(ahead.stages[0].end_gate) + u64::from(behind.stages[0].end_gate) + 1;
    let (slots, mut outcome) = (RefCell::new((inputs, straddling)), Ok(()));
    // The later half's own rounds have only slots of that half.
    let [held_ahead, held_behind] = [ahead.stages[0], behind.stages[0]]
        .map(|stage| if stage.end_gate <= halves.middle_gate { halves.later_slots } else { 0 } as u32);
    engine::replay_opposed_layers(
        world,
        layers,
        ([forward.route(ahead.stages)?, backward.route(behind.stages)?], label),
        &mut |direction, entries, values| {
            if direction == Direction::Forward {
                return entries.read(1, ahead.outputs, values);
            }
            let (inputs, straddling) = &mut *slots.borrow_mut();
            for (&slot, value) in entries.slots.iter().zip(values) {
                *value = if slot < held_behind { straddling.take(1)[0] } else { inputs[slot as usize] };
            }
        },
        &mut |direction, entries, values| {
            if direction == Direction::Backward {
                return entries.write(values, behind.outputs);
            }
            let (inputs, straddling) = &mut *slots.borrow_mut();
            for (&slot, &value) in entries.slots.iter().zip(values) {
                if slot >= held_ahead {
                    inputs[slot as usize] = value;
                } else if outcome.is_ok() {
                    outcome = straddling.hold(&[slot], &[value]);
                }
            }
        },
    )?;
    outcome
}
