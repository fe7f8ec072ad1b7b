//! Dropping the pairs that cannot reach an output, from the last layer to the first.

use hashferry_core::engine::require;
use hashferry_core::{Direction, Result, World, first_hash};

use super::draft::{Draft, End, Use};
use super::limits::PRUNED_TOGETHER;
use super::record::raise;
use super::{Head, Phase, Terms};
use crate::slots_needed;

pub(super) fn start(world: &mut World, head: &mut Head, draft: &mut Draft, terms: Terms<'_>) -> Result<()> {
    head.slots = head.slots.max(slots_needed(terms.inputs)?).max(slots_needed(terms.outputs)?);
    draft.flags.resize(head.slots as usize, 0)?;
    require!(raise(&mut draft.flags, terms.inputs, 1), "a slot is an input twice");
    draft.flags.fill(0);
    require!(raise(&mut draft.flags, terms.outputs, 1), "a slot is an output twice");
    draft.pairs.resize(head.layers as usize, 0)?;
    (head.phase, head.ends) = (Phase::Pruning, [terms.inputs.len(), terms.outputs.len()]);
    world.release_scratch();
    Ok(())
}

/// A pair is kept if either of its terms is needed after it, and both are then needed before it.
pub(super) fn some_layers(world: &mut World, head: &mut Head, draft: &mut Draft) -> Result<()> {
    let (Draft { flags, ends, pairs, .. }, left) = (draft, head.retained.len().saturating_sub(PRUNED_TOGETHER));
    for layer in (left..head.retained.len()).rev() {
        let (before, mut outcome) = (ends.len(), Ok(()));
        let replay = world.begin(head.retained.get(layer), Direction::Both, |ends, sent| ends.read(1, flags, sent))?;
        replay.finish(|entries, partners| {
            for ((&slot, &mark), &partner) in entries.slots.iter().zip(entries.tags).zip(partners) {
                flags[slot as usize] |= partner;
                if flags[slot as usize] != 0 && outcome.is_ok() {
                    outcome = ends.push(End { slot, layer: layer as u32, mark });
                }
            }
        })?;
        outcome?;
        pairs[layer as usize] = ends[before..].iter().filter(|end| end.is_first()).count() as u64;
    }
    head.retained.truncate(world, left);
    Ok(())
}

pub(super) fn finish(world: &mut World, head: &mut Head, draft: &mut Draft, outputs: &[u32]) -> Result<()> {
    let mut recorded = [head.counts.pairs];
    world.all_reduce(&mut recorded, u64::wrapping_add)?;
    world.all_reduce(&mut draft.pairs, u64::wrapping_add)?;
    (head.counts.pairs, head.counts.kept_pairs) = (recorded[0], draft.pairs.iter().sum());
    draft.flags.release();
    draft.ends.reverse();
    draft.uses.resize(head.slots as usize, Use::NEVER)?;
    let hash = first_hash(world.rank(), world.size()) as u32;
    for (&slot, place) in outputs.iter().zip(0..) {
        draft.uses[slot as usize] = Use { hash, place, layer: head.layers };
    }
    head.phase = Phase::Cutting { layers: head.layers, last_length: usize::MAX };
    Ok(())
}
