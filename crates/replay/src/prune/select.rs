//! Finds the pairs of a recorded block that can reach the value.
//!
//! Going backward, a pair matters if a term that matters gains from it, and then both of its terms do. A term gains
//! nothing from a partner that the pair creates, since that is 0 at every point. Of a solver's own arithmetic that is
//! not known.

use std::hint::select_unpredictable;

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::set_bits;
use hashferry_packed::forest::{Forest, Pair};
use hashferry_packed::key;
use multiversion::multiversion;
use zerocopy::FromZeros;

use super::moving::Parcels;
use super::parcel::{Context, Group, Kept, Members};
use super::requests::{Requests, User};
use crate::record::RecordedBlock;

/// What is known of a visit, as bits.
const MATTERS: u8 = 1;
const IS_MADE: u8 = 2;
const IS_KEPT: u8 = 4;

pub struct Selector {
    /// For each visit of the block: the id of the one before, or 0. In stage 0, the bits of its coefficient.
    pub earlier: Buffer<u64>,
    states: Buffer<u8>,
    pairs: Buffer<Pair>,
    are_new: Buffer<u8>,
    forest: Forest,
    /// For each visit that is a root.
    kept: Buffer<Kept>,
    /// For each kept pair, the next of its group.
    nexts: Buffer<u32>,
    roots: Buffer<u32>,
    scratch: [Buffer<u32>; 2],
    /// A block with more visits frees each array as soon as it is used up.
    pub large_visits: usize,
}

impl Selector {
    pub fn new(budget: &Budget) -> Self {
        Self {
            earlier: Buffer::new(budget),
            states: Buffer::new(budget),
            pairs: Buffer::new(budget),
            are_new: Buffer::new(budget),
            forest: Forest::new(budget),
            kept: Buffer::new(budget),
            nexts: Buffer::new(budget),
            roots: Buffer::new(budget),
            scratch: [(); 2].map(|()| Buffer::new(budget)),
            large_visits: usize::MAX,
        }
    }

    /// Decides what is kept of the block whose `earlier` have been set. Returns the bytes from its keys on. A visit that
    /// keeps no pair hands its user on to the one before it, unless it is in the first stage.
    pub fn select<'a>(
        &mut self,
        block: RecordedBlock<'a>,
        users: &[User],
        context: Context,
        requests: &mut Requests,
    ) -> Result<&'a [u8]> {
        select(self, block, users, context, requests)
    }

    /// Makes a parcel of each group that keeps anything.
    pub fn pack(&mut self, keys: &[u8], users: &[User], context: Context, parcels: &mut Parcels) -> Result<()> {
        if !self.roots.is_empty() {
            pack(self, keys, users, context, parcels)?;
        }
        if users.len() > self.large_visits {
            self.release();
        }
        Ok(())
    }

    pub fn release(&mut self) {
        [&mut self.nexts, &mut self.roots].into_iter().chain(&mut self.scratch).for_each(Buffer::release);
        [&mut self.states, &mut self.are_new].into_iter().for_each(Buffer::release);
        self.earlier.release();
        self.pairs.release();
        self.forest.release();
        self.kept.release();
    }

    /// Chains each group's kept pairs together, which spares a sort.
    #[inline(always)]
    fn keep_pairs(&mut self) {
        let (pairs, states) = (&self.pairs[..], &mut self.states[..]);
        let (root_of, kept) = (&self.forest.roots[..states.len()], &mut self.kept[..states.len()]);
        let (are_new, nexts) = (&self.are_new[..pairs.len()], &mut self.nexts[..pairs.len()]);
        for number in (0..pairs.len()).rev() {
            let (pair, are_new) = (pairs[number], are_new[number]);
            let (from, to) = (states[pair.from as usize], states[pair.to as usize]);
            let [from_is_created, to_is_created] = [(from / IS_MADE) & are_new, (to & are_new) / IS_MADE];
            let is_kept = (from & !to_is_created | to & !from_is_created) & MATTERS;
            states[pair.from as usize] = from | (is_kept * (MATTERS | IS_KEPT));
            states[pair.to as usize] = to | (is_kept * (MATTERS | IS_KEPT));
            let group = &mut kept[root_of[pair.from as usize] as usize];
            nexts[number] = group.first_pair;
            group.first_pair = select_unpredictable(is_kept != 0, number as u32, group.first_pair);
            group.pairs += u32::from(is_kept);
        }
    }

    /// Lists the roots, and counts the kept visits of each.
    #[inline(always)]
    fn count_visits(&mut self) -> Result<()> {
        self.roots.set_len(self.states.len())?;
        let (kept, roots, mut count) = (&mut self.kept[..], &mut self.roots[..], 0);
        for ((&root, &state), visit) in self.forest.roots.iter().zip(self.states.iter()).zip(0..) {
            kept[root as usize].visits += u32::from(state / IS_KEPT);
            roots[count] = visit;
            count += usize::from(root == visit);
        }
        self.roots.truncate(count);
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn select<'a>(
    selector: &mut Selector,
    block: RecordedBlock<'a>,
    users: &[User],
    context: Context,
    requests: &mut Requests,
) -> Result<&'a [u8]> {
    selector.roots.clear();
    selector.states.set_len(users.len())?;
    let used = if context.stage == 0 { MATTERS | IS_KEPT } else { MATTERS };
    let made = if context.is_called { 0 } else { IS_MADE };
    for ((state, &user), &earlier) in selector.states.iter_mut().zip(users).zip(selector.earlier.iter()) {
        *state = (used * u8::from(user != User::NOBODY)) | (made * u8::from(earlier == 0));
    }
    if selector.states.iter().fold(0, |all, state| all | state) & MATTERS == 0 {
        return Ok(&[]);
    }
    let keys = block.unpack(&mut selector.pairs, &mut selector.are_new, &mut selector.nexts)?;
    // Each use of this scratch has ended before the next begins.
    std::mem::swap(&mut selector.nexts, selector.forest.scratch());
    selector.forest.grow_with_paths(users.len(), &selector.pairs)?;
    std::mem::swap(&mut selector.nexts, selector.forest.scratch());
    selector.kept.set_len(users.len())?;
    selector.kept.zero();
    selector.keep_pairs();
    if users.len() > selector.large_visits {
        selector.are_new.release();
        selector.nexts.shrink_to_fit();
    }
    selector.count_visits()?;

    let earlier = &selector.earlier[..];
    selector.states.resize(users.len().next_multiple_of(64), 0)?;
    for (states, first) in selector.states.as_chunks().0.iter().zip((0..).step_by(64)) {
        for visit in set_bits(are_handed_on(states)) {
            requests.push(earlier[first + visit], users[first + visit])?;
        }
    }
    Ok(keys)
}

/// A bit for each visit that matters and is not kept.
#[inline(always)]
fn are_handed_on(states: &[u8; 64]) -> u64 {
    states.as_chunks().0.iter().rfold(0, |bits, &eight| {
        let eight = u64::from_le_bytes(eight);
        let flags = eight & !(eight / u64::from(IS_KEPT)) & u64::from_le_bytes([MATTERS; 8]);
        // The product has the lowest bit of each byte in its top one.
        bits << 8 | flags.wrapping_mul(0x0102_0408_1020_4080) >> 56
    })
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn pack(
    selector: &mut Selector,
    mut keys: &[u8],
    users: &[User],
    context: Context,
    parcels: &mut Parcels,
) -> Result<()> {
    let Selector { earlier, pairs, forest: Forest { roots: places, paths, .. }, kept, nexts, roots, scratch, .. } =
        selector;
    let kept = &kept[..];
    let most_visits = roots.iter().fold(0, |most, &root| most.max(kept[root as usize].visits as usize));
    scratch[0].set_len(most_visits + 1)?;
    scratch[1].set_len(most_visits / 2 + 1)?;
    places.fill(u32::MAX);
    let [order, openers] = scratch;
    let mut members = Members { earlier, users, paths, pairs, nexts, places, order, openers };
    for &root in roots.iter() {
        let (kept, length) = (kept[root as usize], key::length(keys, parcels.words));
        if kept.visits > 0 {
            parcels.push(&Group { root, kept, key: (keys, length) }, &mut members, context)?;
        }
        keys = &keys[length..];
    }
    Ok(())
}
