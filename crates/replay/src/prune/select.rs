//! Finds the pairs of a recorded block that can reach the value.
//!
//! Going backward, a pair matters if a term that matters gains from it, and then both of its terms do. A term gains
//! nothing from a partner that the pair creates, since that is 0 at every point.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::forest::{Forest, Pair};
use hashferry_packed::key;
use multiversion::multiversion;

use super::moving::Parcels;
use super::parcel::{Context, Group, Members};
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
    /// The kept pairs come to lie at the end.
    pairs: Buffer<Pair>,
    first_kept: usize,
    are_new: Buffer<u8>,
    forest: Forest,
    /// The kept visits, and then the roots.
    listed: Buffer<u32>,
    /// The kept visits and the kept pairs, sorted by their roots.
    sorted: [Buffer<u32>; 2],
    /// For each root, where its own end among those.
    ends: Buffer<[u32; 2]>,
    places: Buffer<u32>,
    /// A block with more visits frees each array as soon as it is used up.
    pub large_visits: usize,
}

impl Selector {
    pub fn new(budget: &Budget) -> Self {
        Self {
            earlier: Buffer::new(budget),
            states: Buffer::new(budget),
            pairs: Buffer::new(budget),
            first_kept: 0,
            are_new: Buffer::new(budget),
            forest: Forest::new(budget),
            listed: Buffer::new(budget),
            sorted: [(); 2].map(|()| Buffer::new(budget)),
            ends: Buffer::new(budget),
            places: Buffer::new(budget),
            large_visits: usize::MAX,
        }
    }

    /// Decides what is kept of the block whose `earlier` have been set. Returns the bytes from its keys on. A visit that
    /// keeps no pair hands its user on to the one before it, unless it is in the first stage.
    pub fn select<'a>(
        &mut self,
        block: RecordedBlock<'a>,
        users: &[User],
        is_first: bool,
        requests: &mut Requests,
    ) -> Result<&'a [u8]> {
        select(self, block, users, is_first, requests)
    }

    /// Makes a parcel of each group that keeps anything.
    pub fn pack(&mut self, keys: &[u8], users: &[User], context: Context, parcels: &mut Parcels) -> Result<()> {
        if !self.listed.is_empty() {
            pack(self, keys, users, context, parcels)?;
        }
        if users.len() > self.large_visits {
            [&mut self.listed, &mut self.places].into_iter().chain(&mut self.sorted).for_each(Buffer::release);
            self.earlier.release();
            self.pairs.release();
            self.forest.release();
            self.ends.release();
        }
        Ok(())
    }

    #[inline(always)]
    fn keep_pairs(&mut self) {
        let (pairs, states, mut first) = (&mut self.pairs[..], &mut self.states[..], self.first_kept);
        let are_new = &self.are_new[..pairs.len()];
        for number in (0..pairs.len()).rev() {
            let (pair, are_new) = (pairs[number], are_new[number]);
            let (from, to) = (states[pair.from as usize], states[pair.to as usize]);
            let [from_is_created, to_is_created] = [(from / IS_MADE) & are_new, (to & are_new) / IS_MADE];
            let is_kept = (from & !to_is_created | to & !from_is_created) & MATTERS;
            states[pair.from as usize] = from | (is_kept * (MATTERS | IS_KEPT));
            states[pair.to as usize] = to | (is_kept * (MATTERS | IS_KEPT));
            pairs[first - 1] = pair;
            first -= usize::from(is_kept);
        }
        self.first_kept = first;
    }
}

/// Sorts numbers that come with their roots, and keeps the order of each root's. Sets one `side` of the roots' `ends`.
#[inline(always)]
fn sort_by_root(
    items: impl Iterator<Item = (u32, u32)> + Clone,
    roots: &[u32],
    (ends, side): (&mut [[u32; 2]], usize),
    sorted: &mut [u32],
) {
    items.clone().for_each(|(_, root)| ends[root as usize][side] += 1);
    roots.iter().fold(0, |start, &root| start + std::mem::replace(&mut ends[root as usize][side], start));
    for (number, root) in items {
        let next = &mut ends[root as usize][side];
        (sorted[*next as usize], *next) = (number, *next + 1);
    }
}

/// Lists the places of the flags that are set, and returns how many there are. It needs room for one more.
#[inline(always)]
fn list(listed: &mut [u32], flags: impl Iterator<Item = bool>) -> usize {
    flags.zip(0..).fold(0, |count, (is_set, place)| {
        listed[count] = place;
        count + usize::from(is_set)
    })
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn select<'a>(
    selector: &mut Selector,
    block: RecordedBlock<'a>,
    users: &[User],
    is_first: bool,
    requests: &mut Requests,
) -> Result<&'a [u8]> {
    selector.listed.clear();
    selector.states.set_len(users.len())?;
    let used = if is_first { MATTERS | IS_KEPT } else { MATTERS };
    for ((state, &user), &earlier) in selector.states.iter_mut().zip(users).zip(selector.earlier.iter()) {
        *state = (used * u8::from(user != User::NOBODY)) | (IS_MADE * u8::from(earlier == 0));
    }
    if selector.states.iter().fold(0, |all, state| all | state) & MATTERS == 0 {
        return Ok(&[]);
    }
    let keys = block.unpack(&mut selector.pairs, &mut selector.are_new, &mut selector.places)?;
    if users.len() > selector.large_visits {
        selector.places.release();
    }
    selector.forest.grow_with_paths(users.len(), &selector.pairs)?;
    selector.first_kept = selector.pairs.len();
    selector.keep_pairs();
    if users.len() > selector.large_visits {
        selector.are_new.release();
        selector.forest.scratch().release();
    }

    let is_handed_on = |state: u8| state & (MATTERS | IS_KEPT) == MATTERS;
    for (states, first) in selector.states.chunks(32).zip((0..).step_by(32)) {
        if states.iter().fold(false, |any, &state| any | is_handed_on(state)) {
            for (_, visit) in states.iter().zip(first..).filter(|(state, _)| is_handed_on(**state)) {
                requests.push(selector.earlier[visit], users[visit])?;
            }
        }
    }
    selector.listed.set_len(users.len() + 1)?;
    let count = list(&mut selector.listed, selector.states.iter().map(|state| state & IS_KEPT != 0));
    selector.listed.truncate(count);
    Ok(keys)
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn pack(
    selector: &mut Selector,
    mut keys: &[u8],
    users: &[User],
    context: Context,
    parcels: &mut Parcels,
) -> Result<()> {
    let Selector { earlier, pairs, first_kept, forest, listed, sorted: [visits, numbers], ends, places, .. } = selector;
    let (pairs, root_of, kept) = (&pairs[*first_kept..], &forest.roots[..], listed.len());
    listed.extend_by(users.len() + 1)?;
    let (kept, roots) = listed.split_at_mut(kept);
    let count = list(roots, root_of.iter().zip(0..).map(|(&root, visit)| root == visit));
    ends.clear();
    ends.resize(users.len(), [0; 2])?;
    places.set_len(users.len())?;
    visits.set_len(kept.len())?;
    numbers.set_len(pairs.len())?;
    let (roots, visits, numbers, ends) = (&roots[..count], &mut visits[..], &mut numbers[..], &mut ends[..]);
    sort_by_root(kept.iter().map(|&visit| (visit, root_of[visit as usize])), roots, (ends, 0), visits);
    sort_by_root((0..).zip(pairs.iter().map(|pair| root_of[pair.from as usize])), roots, (ends, 1), numbers);

    let (mut members, mut start) = (Members { earlier, users, paths: &forest.paths, pairs, places }, [0; 2]);
    for &root in roots {
        let (end, length) = (ends[root as usize].map(|end| end as usize), key::length(keys, parcels.words));
        if start[0] < end[0] {
            let (visits, pairs) = (&visits[start[0]..end[0]], &numbers[start[1]..end[1]]);
            parcels.push(&Group { visits, pairs, key: (keys, length) }, &mut members, context)?;
        }
        (keys, start) = (&keys[length..], end);
    }
    Ok(())
}
