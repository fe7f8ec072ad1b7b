//! Finds the pairs of a recorded block that can reach the value.
//!
//! Going backward, a pair matters if a term that matters gains from it, and then both of its terms do. A term gains
//! nothing from a partner that the pair creates, since that is 0 at every point.

use hashferry_core::{Budget, Buffer, Result};
use hashferry_packed::bits::{SLACK, copy_at_least};
use hashferry_packed::forest::{Forest, Pair};
use hashferry_packed::key;
use multiversion::multiversion;

use super::piece::{Draft, KeptVisit};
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
    /// For each root its key's number in the draft, and then for each kept visit its place there.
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

    /// How many visits that keeps.
    pub fn kept_visits(&self) -> usize {
        self.listed.len()
    }

    /// Adds what is kept to a draft.
    pub fn append(&mut self, keys: &[u8], users: &[User], draft: &mut Draft) -> Result<()> {
        append(self, keys, users, draft)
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

    /// Copies the keys of the roots that kept visits have, and numbers them.
    #[inline(always)]
    fn append_keys(&mut self, mut keys: &[u8], draft: &mut Draft) -> Result<()> {
        let (kept, visits, roots) = (self.listed.len(), self.states.len(), &self.forest.roots[..]);
        self.listed.extend_by(visits + 1)?;
        let ((kept, listed), places) = (self.listed.split_at_mut(kept), &mut self.places[..]);
        let count = list(listed, roots.iter().zip(0..).map(|(&root, visit)| root == visit));
        places.fill(0);
        kept.iter().for_each(|&visit| places[roots[visit as usize] as usize] = 1);

        let (mut end, mut number) = (draft.keys.len(), draft.key_starts.len());
        draft.keys.extend_by(keys.len().min(count * key::most_bytes(draft.words)) + SLACK)?;
        draft.key_starts.extend_by(count)?;
        let (bytes, starts) = (&mut draft.keys[..], &mut draft.key_starts[..]);
        for &root in &listed[..count] {
            let length = key::length(keys, draft.words);
            let is_used = std::mem::replace(&mut places[root as usize], number as u32) as usize;
            copy_at_least(keys, &mut bytes[end..], length);
            starts[number] = end as u32;
            (keys, end, number) = (&keys[length..], end + is_used * length, number + is_used);
        }
        draft.keys.truncate(end);
        draft.key_starts.truncate(number);
        let kept = kept.len();
        self.listed.truncate(kept);
        Ok(())
    }
}

/// Lists the places of the flags that are set, and returns how many there are. It needs room for one more.
#[inline(always)]
pub fn list(listed: &mut [u32], flags: impl Iterator<Item = bool>) -> usize {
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

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn append(selector: &mut Selector, keys: &[u8], users: &[User], draft: &mut Draft) -> Result<()> {
    let (first, count) = (draft.visits.len() as u32, users.len());
    selector.places.set_len(count)?;
    selector.append_keys(keys, draft)?;
    let (kept, places, earlier) = (&selector.listed[..], &mut selector.places[..count], &selector.earlier[..count]);
    let (roots, paths) = (&selector.forest.roots[..count], &selector.forest.paths[..count]);
    for (to, &visit) in draft.visits.extend_by(kept.len())?.iter_mut().zip(kept) {
        let visit = visit as usize;
        let key = places[roots[visit] as usize];
        *to = KeptVisit { earlier: earlier[visit], user: users[visit], path: paths[visit], key };
    }
    kept.iter().zip(first..).for_each(|(&visit, place)| places[visit as usize] = place);
    if count > selector.large_visits {
        selector.earlier.release();
        selector.listed.release();
        selector.are_new.release();
        selector.forest.release();
    }
    let pairs = &selector.pairs[selector.first_kept..];
    for (to, pair) in draft.pairs.extend_by(pairs.len())?.iter_mut().zip(pairs) {
        *to = Pair { from: places[pair.from as usize], to: places[pair.to as usize], gate: pair.gate };
    }
    if count > selector.large_visits {
        selector.pairs.release();
        selector.places.release();
    }
    Ok(())
}
