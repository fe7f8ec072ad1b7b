//! Finds the pairs of a stage that can reach the value.
//!
//! Going backward, a pair matters if a term that matters gains from it, and then both of its terms do. A term gains
//! nothing from a partner that the pair creates, since that is 0 at every point.

use multiversion::multiversion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::piece::{KeptVisit, Piece, Pieces, Requests, User};
use crate::propagator::data::forest::{Forest, Pair};
use crate::propagator::data::key;
use crate::propagator::record::Record;
use crate::propagator::window::Window;
use crate::{Budget, Buffer, Result};

const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Visit {
    earlier: u64,
    /// The first pair before which its term exists.
    exists_from: u32,
    matters: u32,
    /// The first of its kept ends. Pair `p` has the ends `2p` and `2p + 1`.
    first_end: u32,
    /// Its place in the piece.
    place: u32,
    /// For a root of the record, where its key is.
    key: u64,
}

pub struct Selector {
    pairs: Buffer<Pair>,
    forest: Forest,
    visits: Buffer<Visit>,
    /// For each kept end, the next one of its visit.
    next_ends: Buffer<u32>,
    /// The visit at each place of the piece.
    order: Buffer<u32>,
    kept: Buffer<KeptVisit>,
    keys: Buffer<u8>,
    key: Vec<u64>,
}

impl Selector {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self {
            pairs: Buffer::new(budget),
            forest: Forest::new(budget),
            visits: Buffer::new(budget),
            next_ends: Buffer::new(budget),
            order: Buffer::new(budget),
            kept: Buffer::new(budget),
            keys: Buffer::new(budget),
            key: vec![0; words],
        }
    }

    /// Makes pieces of the record's last stage, given each visit's user. A visit that keeps no pair hands its user on
    /// to the one before it.
    pub fn select(
        &mut self,
        record: &Record,
        window: &Window,
        users: &[User],
        pieces: &mut Pieces,
        requests: &mut Requests,
    ) -> Result<()> {
        select(self, record, window, users, pieces, requests)
    }

    /// Moves the kept pairs to the end, and returns where they start.
    #[inline(always)]
    fn keep_pairs(&mut self) -> Result<usize> {
        self.next_ends.set_len(2 * self.pairs.len())?;
        let (pairs, visits, next_ends) = (&mut self.pairs[..], &mut self.visits[..], &mut self.next_ends[..]);
        for (pair, after) in pairs.iter().zip(1..pairs.len() as u32 + 1).rev() {
            for end in [pair.from, pair.to] {
                let visit = &mut visits[end as usize];
                visit.exists_from = after * u32::from(visit.earlier == 0);
            }
        }
        let mut first = pairs.len();
        for number in (0..pairs.len()).rev() {
            let pair = pairs[number];
            let [from, to] = [pair.from, pair.to].map(|end| &visits[end as usize]);
            let gains =
                |term: &Visit, partner: &Visit| term.matters & u32::from(partner.exists_from as usize <= number);
            let is_kept = gains(from, to) | gains(to, from);
            pairs[first - 1] = pair;
            for (end, visit) in (2 * (first - 1)..).zip([pair.from, pair.to]) {
                let visit = &mut visits[visit as usize];
                next_ends[end] = visit.first_end;
                visit.first_end = std::hint::select_unpredictable(is_kept != 0, end as u32, visit.first_end);
                visit.matters |= is_kept;
            }
            first -= is_kept as usize;
        }
        Ok(first)
    }

    /// Gives the places from `count` on to a visit and the rest of its group, breadth first. Returns the next place.
    #[inline(always)]
    fn place_group(&mut self, root: usize, mut count: usize, users: &[User]) -> usize {
        let (pairs, visits, next_ends) = (&self.pairs[..], &mut self.visits[..], &self.next_ends[..]);
        let (order, kept, mut parent) = (&mut self.order[..], &mut self.kept[..], count);
        (order[count], kept[count].step, visits[root].place) = (root as u32, 0, count as u32);
        count += 1;
        while parent < count {
            let visit = order[parent] as usize;
            (kept[parent].earlier, kept[parent].user) = (visits[visit].earlier, users[visit]);
            let mut end = visits[visit].first_end;
            while end != NONE {
                let pair = pairs[end as usize / 2];
                let other = pair.from ^ pair.to ^ visit as u32;
                (order[count], kept[count].step) = (other, ((count - parent) as u32) << 6 | pair.gate);
                let place = &mut visits[other as usize].place;
                let is_new = *place == NONE;
                *place = (*place).min(count as u32);
                count += usize::from(is_new);
                end = next_ends[end as usize];
            }
            parent += 1;
        }
        count
    }
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn select(
    selector: &mut Selector,
    record: &Record,
    window: &Window,
    mut users: &[User],
    pieces: &mut Pieces,
    requests: &mut Requests,
) -> Result<()> {
    let (is_first, mut links, mut seeds) = (record.stages.len() == 1, record.links.last(), record.seeds.iter());
    let mut ids = Vec::new();
    for block in record.last_blocks() {
        let users = users.split_off(..block.visits).expect("there is a user for each visit");
        selector.visits.set_len(block.visits)?;
        ids.resize(block.visits, 0);
        if !is_first {
            links.fill(&mut ids);
        }
        for ((visit, &user), &id) in selector.visits.iter_mut().zip(users).zip(&ids) {
            let earlier = if is_first { seeds.next().map_or(0, |seed| seed.to_bits()) } else { id };
            let matters = u32::from(user != User::NOBODY);
            *visit = Visit { earlier, exists_from: 0, matters, first_end: NONE, place: NONE, key: 0 };
        }
        if users.iter().all(|&user| user == User::NOBODY) {
            continue;
        }
        let (keys, mut at) = (block.unpack(&mut selector.pairs)?, 0);
        selector.forest.grow(users.len(), &selector.pairs)?;
        for (number, (visit, &root)) in selector.visits.iter_mut().zip(selector.forest.roots.iter()).enumerate() {
            if root as usize == number {
                visit.key = at as u64;
                at += key::length(&keys[at..], selector.key.len());
            }
        }
        let first_kept = selector.keep_pairs()?;

        selector.order.set_len(users.len() + 1)?;
        selector.kept.set_len(users.len() + 1)?;
        selector.keys.clear();
        let mut count = 0;
        for (number, &user) in users.iter().enumerate() {
            let visit = selector.visits[number];
            if (visit.matters == 0) | (visit.place != NONE) {
                continue;
            }
            if visit.first_end == NONE && !is_first {
                requests.push(visit.earlier, user)?;
                continue;
            }
            let root = selector.visits[selector.forest.roots[number] as usize];
            key::unpack(&keys[root.key as usize..], &mut selector.key);
            window.walk(&mut selector.key, selector.forest.paths[number]);
            key::append(&selector.key, &mut selector.keys)?;
            count = selector.place_group(number, count, users);
        }
        let (visits, pairs) = (&selector.visits[..], &mut selector.pairs[first_kept..]);
        for pair in &mut *pairs {
            (pair.from, pair.to) = (visits[pair.from as usize].place, visits[pair.to as usize].place);
        }
        if count > 0 {
            pieces.push(Piece { visits: &selector.kept[..count], pairs, keys: &selector.keys })?;
        }
    }
    Ok(())
}
