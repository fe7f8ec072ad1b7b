//! Finding a layer's pairs, each once, from the terms that ask for their partners.

use hashferry_core::engine::require;
use hashferry_core::{Buffer, Ends, Layer, LinearHash, Records, Result, World};
use hashferry_packed::span::lowest_bit;
use hashferry_replay::limits::TAG_BITS;

use super::tape::Asks;
use crate::{Resolve, resolve_checked, slots_needed};

/// A slot's flags within one layer.
const ASKS: u8 = 1;
const IS_ASKED_FOR: u8 = 2;

const TAGS: u32 = 1 << TAG_BITS;

/// Refuses what [`pair_up`] could not take, before anything changes.
pub fn check(Asks { shift, slots, keys, tags }: Asks<'_>, words: usize) -> Result<()> {
    let count = slots.len();
    require!(shift.len() == words && keys.len() == count * words, "a generator and each key need {words} words");
    require!(tags.is_empty() || tags.len() == count, "{count} terms need as many tags, or none");
    require!(tags.iter().all(|&tag| tag < TAGS), "a pair's tag must be below {TAGS}");
    require!(count == 0 || lowest_bit(shift).is_some(), "a generator of 0 would pair a term with itself");
    slots_needed(slots).map(drop)
}

/// `flags` has a 0 for some slots, and is left so.
pub fn pair_up(
    world: &mut World,
    hash: &LinearHash,
    flags: &mut Buffer<u8>,
    Asks { shift, slots, keys, tags }: Asks<'_>,
    resolve: Resolve<'_>,
) -> Result<Layer> {
    let (words, count, budget) = (shift.len(), slots.len(), world.budget().clone());
    // Of two terms that ask for each other, the first is the one whose key lacks this bit.
    let pivot = lowest_bit(shift).unwrap_or(0);
    let has_pivot = |key: &[u64]| key[pivot / 64] >> (pivot % 64) & 1 != 0;

    let (shift_hash, mut partners) = (hash.hash(shift), Buffer::zeroed(&budget, keys.len())?);
    partners.iter_mut().zip(keys.iter().zip(shift.iter().cycle())).for_each(|(partner, (a, b))| *partner = a ^ b);
    let hashes = Buffer::collect(&budget, partners.chunks(words).map(|partner| hash.hash(partner)))?;
    let is_own = |&hash: &u32| world.owner(hash ^ shift_hash) == world.rank();
    require!(hashes.iter().all(is_own), "a term that asks is not this rank's under the tape's hash");
    let mut marks = Buffer::collect(&budget, (0..count).map(|at| tags.get(at).map_or(0, |tag| 2 * tag)))?;

    let mut needed = slots_needed(slots)?;
    let (mut targets, mut target_marks, mut arrived) =
        (Buffer::new(&budget), Buffer::new(&budget), Buffer::new(&budget));
    let route = world.shift_round(shift_hash, Records::tagged(&hashes, &partners, words, &marks), |new| {
        needed = needed.max(resolve_checked(resolve, new.elements(), words, &mut targets)?);
        new.tags().iter().try_for_each(|mark| target_marks.push(mark + 1))?;
        new.elements().chunks(words).try_for_each(|key| arrived.push(u8::from(has_pivot(key))))
    })?;

    flags.resize(flags.len().max(needed as usize), 0)?;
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
    world.retain(&route, Ends { slots: &sources, tags: &marks }, Ends { slots: &targets, tags: &target_marks })
}

/// Sets a flag for some slots, and returns whether it was new for each.
fn raise(flags: &mut [u8], slots: &[u32], flag: u8) -> bool {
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
