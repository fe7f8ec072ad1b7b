//! Recording a layer's pairs, each once.

use hashferry_core::engine::require;
use hashferry_core::{Buffer, Ends, Layer, LinearHash, Records, Result, World};
use hashferry_packed::span::lowest_bit;

use super::draft::Draft;
use super::limits::TAGS;
use super::{Asks, Head, Phase};
use crate::{Resolve, resolve_checked, slots_needed};

/// A slot's flags within one layer.
const ASKS: u8 = 1;
const IS_ASKED_FOR: u8 = 2;

/// Refuses what [`record`] could not take, before anything changes.
pub(super) fn check(head: &Head, asks: Asks<'_>) -> Result<()> {
    let (Asks { shift, slots, keys, tags }, words, count) = (asks, head.form.0, asks.slots.len());
    require!(head.phase == Phase::Recording, "a tape cannot record once it is compiled; clear it first");
    require!(head.layers < u32::MAX - 1, "a tape has fewer than {} layers", u32::MAX);
    require!(shift.len() == words && keys.len() == count * words, "a generator and each key need {words} words");
    require!(tags.is_empty() || tags.len() == count, "{count} terms need as many tags, or none");
    require!(tags.iter().all(|&tag| tag < TAGS), "a pair's tag must be below {TAGS}");
    require!(count == 0 || lowest_bit(shift).is_some(), "a generator of 0 would pair a term with itself");
    slots_needed(slots).map(drop)
}

pub(super) fn record(
    world: &mut World,
    hash: &LinearHash,
    head: &mut Head,
    draft: &mut Draft,
    Asks { shift, slots, keys, tags }: Asks<'_>,
    resolve: Resolve<'_>,
) -> Result<Layer> {
    let (words, count, budget) = (head.form.0, slots.len(), world.budget().clone());
    // Of two terms that ask for each other, the first is the one whose key lacks this bit.
    let pivot = lowest_bit(shift).unwrap_or(0);
    let has_pivot = |key: &[u64]| key[pivot / 64] >> (pivot % 64) & 1 != 0;

    let (shift_hash, mut partners) = (hash.hash(shift), Buffer::zeroed(&budget, keys.len())?);
    partners.iter_mut().zip(keys.iter().zip(shift.iter().cycle())).for_each(|(partner, (a, b))| *partner = a ^ b);
    let hashes = Buffer::collect(&budget, partners.chunks(words).map(|partner| hash.hash(partner)))?;
    let is_own = |&hash: &u32| world.owner(hash ^ shift_hash) == world.rank();
    require!(hashes.iter().all(is_own), "a term that asks is not this rank's under the tape's hash");
    let mut marks = Buffer::collect(&budget, (0..count).map(|at| tags.get(at).map_or(0, |tag| 2 * tag)))?;

    head.slots = head.slots.max(slots_needed(slots)?);
    let (mut targets, mut target_marks, mut arrived) =
        (Buffer::new(&budget), Buffer::new(&budget), Buffer::new(&budget));
    let route = world.shift_round(shift_hash, Records::tagged(&hashes, &partners, words, &marks), |new| {
        head.slots = head.slots.max(resolve_checked(resolve, new.elements(), words, &mut targets)?);
        new.tags().iter().try_for_each(|mark| target_marks.push(mark + 1))?;
        new.elements().chunks(words).try_for_each(|key| arrived.push(u8::from(has_pivot(key))))
    })?;

    draft.flags.resize(head.slots as usize, 0)?;
    let flags = &mut draft.flags[..];
    require!(raise(flags, slots, ASKS), "a term asks twice in one layer");
    require!(raise(flags, &targets, IS_ASKED_FOR), "two keys have one slot");
    let is_kept = |(partner, &slot)| u8::from(has_pivot(partner) || flags[slot as usize] & IS_ASKED_FOR == 0);
    let sent = Buffer::collect(&budget, partners.chunks(words).zip(slots).map(is_kept))?;
    arrived
        .iter_mut()
        .zip(&*targets)
        .for_each(|(is_kept, &slot)| *is_kept |= u8::from(flags[slot as usize] & ASKS == 0));
    slots.iter().chain(&*targets).for_each(|&slot| flags[slot as usize] = 0);

    let route = world.keep(&route, &sent, &arrived)?;
    let mut sources = Buffer::collect(&budget, slots.iter().copied())?;
    [&mut sources, &mut marks].into_iter().for_each(|list| narrow(list, &sent));
    [&mut targets, &mut target_marks].into_iter().for_each(|list| narrow(list, &arrived));
    let layer =
        world.retain(&route, Ends { slots: &sources, tags: &marks }, Ends { slots: &targets, tags: &target_marks })?;
    draft.shifts.extend_from_slice(shift)?;
    head.retained.push(layer);
    (head.layers, head.counts.pairs) = (head.layers + 1, head.counts.pairs + sources.len() as u64);
    Ok(layer)
}

/// Sets a flag for some slots, and returns whether it was new for each.
pub(super) fn raise(flags: &mut [u8], slots: &[u32], flag: u8) -> bool {
    slots.iter().all(|&slot| {
        let flags = &mut flags[slot as usize];
        std::mem::replace(flags, *flags | flag) & flag == 0
    })
}

fn narrow(list: &mut Buffer<u32>, is_kept: &[u8]) {
    let mut kept = 0;
    for (at, &is_kept) in is_kept.iter().enumerate() {
        list[kept] = list[at];
        kept += usize::from(is_kept);
    }
    list.truncate(kept);
}
