//! Which rank takes each term through a stage.
//!
//! A term's *class* is its key modulo the shifts that could move it in the stage. Both ends of every pair are in one
//! class, so a rank that holds a class needs no message until the stage ends.
//!
//! Gates are *linked* if the shift of one changes whether the other acts. No gate of a linked set ever acts on a term
//! unless one does at the start, so only the shifts of those sets count. That makes classes much smaller than cosets.
//! Which sets those are never changes either, so it tells classes apart too.

use hashferry_core::{Budget, Result, owner};
use hashferry_packed::bits::{mix, set_bits};
use hashferry_packed::key::KeyMaps;
use hashferry_packed::span::reduced_basis;
use hashferry_packed::wide::Draw;

use super::by_byte::Unions;
use super::homes::Homes;
use super::mapper::Columns;
use super::rotations::Rotations;
use crate::limits::{BATCH, STAGE_GATES};

/// The maps of a key in a sweep: the gates that acted on it in the last stage, and those that act in this one; a hash
/// that is 0 on this stage's shifts, below any [`mark`]; and how much of each shift is in the key.
pub const LAST_MASK: usize = 0;
pub const MASK: usize = 1;
pub const COSET: usize = 2;
pub const COORDINATES: usize = 3;

/// 2^32 over the golden ratio. Its multiples lie more evenly than random numbers do, so a class that every stage has
/// comes to each rank about as often, at any P.
const GOLDEN_TURN: u32 = 0x9E37_79B9;

/// Which of so many buckets a class falls into, by all of its bits. Its rank and its pile each go by only a few.
#[inline(always)]
pub fn bucket(class: u32, buckets: usize) -> usize {
    owner(class.wrapping_mul(GOLDEN_TURN), buckets as u32) as usize
}

/// That of a key's home.
#[inline(always)]
pub fn mark(coset: u64) -> u8 {
    (coset >> u32::BITS) as u8
}

/// For each gate, the earlier ones that it is linked to.
pub fn links(rotations: &Rotations, maps: &KeyMaps) -> Vec<u64> {
    let mut links = vec![0; rotations.window.len()];
    for (gate, shift) in rotations.window.shifts().enumerate().filter(|&(gate, _)| rotations.can_pair(gate)) {
        let changed = set_bits(maps.of_words(shift.0)[MASK]).filter(|&other| other < rotations.window.len());
        for other in changed.filter(|&other| rotations.can_pair(other)) {
            links[gate.max(other)] |= 1 << gate.min(other);
        }
    }
    links
}

/// Adds a gate to the linked sets, and returns the size of its own.
pub fn link(sets: &mut [u64; STAGE_GATES], gate: usize, links: u64) -> usize {
    let set = set_bits(links).fold(1 << gate, |set, other| set | sets[other]);
    set_bits(set).for_each(|member| sets[member] = set);
    set.count_ones() as usize
}

pub struct Classes {
    /// From a mask to the coordinates that may change.
    free: Unions,
    /// Whether some of them stay as they are, for some term that is acted on.
    has_sets: bool,
    /// Whether each gate changes its own and no other, so that a mask needs no lookup.
    are_gates_apart: bool,
    pub largest_set: usize,
    /// What all hashes are moved on by. Without it, the class of the key 0 would be rank 0's in every stage.
    turn: u32,
    /// While zeros have any.
    pub homes: Option<Homes>,
    /// Whether a class goes to its home, if it has one.
    pub go_home: bool,
    /// It has none if one of these gates acts on it.
    leading_away: u64,
}

impl Classes {
    pub fn new(budget: &Budget) -> Result<Self> {
        Ok(Self {
            free: Unions::new(budget)?,
            has_sets: false,
            are_gates_apart: false,
            largest_set: 0,
            turn: 0,
            homes: None,
            go_home: false,
            leading_away: 0,
        })
    }

    /// Sets the maps for cosets and coordinates, given that for masks. `stage` is the stage's number.
    pub fn move_to(&mut self, rotations: &Rotations, words: usize, stage: u64, maps: &mut KeyMaps) -> Result<()> {
        let pairing = || rotations.window.shifts().enumerate().filter(|&(gate, _)| rotations.can_pair(gate));
        let basis = reduced_basis(pairing().map(|(gate, shift)| {
            let mut key = vec![0; words];
            shift.add_to(&mut key);
            (key, 1 << gate)
        }));
        let draw = Draw { seed: mix(stage), origin: 1, shift: 32, width: 32 };
        maps.draw(COSET, draw, 0)?;
        // No other row has a row's pivot, so this makes the hash 0 on all of them.
        maps.add(COSET, basis.iter().map(|row| (row.pivot as u32, draw.of_bits(row.bits()))))?;
        maps.clear(COORDINATES);
        maps.add(COORDINATES, basis.iter().map(|row| (row.pivot as u32, row.label)))?;

        let (mut sets, mut moves) = ([0; STAGE_GATES], [0; STAGE_GATES]);
        let sizes = links(rotations, maps).into_iter().enumerate().map(|(gate, links)| link(&mut sets, gate, links));
        self.largest_set = sizes.max().unwrap_or(0);
        pairing().for_each(|(gate, shift)| moves[gate] = maps.of_words(shift.0)[COORDINATES]);
        let free = |set: &u64| set_bits(*set).fold(0, |free, gate| free | moves[gate]);
        self.free.set(sets[..rotations.window.len()].iter().map(free));
        self.are_gates_apart = pairing().all(|(gate, _)| free(&sets[gate]) == 1 << gate);
        self.has_sets = self.largest_set < pairing().count();
        if !self.has_sets {
            maps.clear(COORDINATES);
        }
        self.turn = (stage as u32).wrapping_mul(GOLDEN_TURN);
        let Some(homes) = &self.homes else { return Ok(()) };
        self.leading_away =
            pairing().filter(|&(_, shift)| !homes.are_blind_to(shift)).fold(0, |all, (gate, _)| all | sets[gate]);
        maps.add(COSET, homes.marks().map(|(bit, mark)| (bit, u64::from(mark) << u32::BITS)))
    }

    /// Sets the hash of each row's class, whose lowest bit is 0.
    #[inline(always)]
    pub fn hash(&self, images: &Columns, classes: &mut [u32]) {
        let spread = |word: u32| {
            let word = (word ^ word >> 16).wrapping_mul(0x21F0_AAAD);
            (word ^ word >> 15).wrapping_mul(0x735A_2D97)
        };
        if self.has_sets {
            let free = &mut [0; BATCH][..classes.len()];
            let masks = &images.0[MASK][..classes.len()];
            if self.are_gates_apart {
                free.copy_from_slice(masks)
            } else {
                self.free.of_all(masks, free)
            }
            for ((class, coordinates), &mut free) in classes.iter_mut().zip(&images.0[COORDINATES]).zip(free) {
                let fixed = coordinates & !free;
                // A coordinate that is free must not pass for one that is 0, as X and Z on a qubit would for I.
                let half = |fixed: u32, free: u32| fixed.wrapping_add((free ^ free >> 15).wrapping_mul(0x2C1B_3C6D));
                let [low, high] = [0, 32].map(|first| half((fixed >> first) as u32, (free >> first) as u32));
                *class = spread(spread(low) ^ high);
            }
        } else {
            classes.fill(0);
        }
        for (class, &coset) in classes.iter_mut().zip(&images.0[COSET]) {
            let hash = spread(*class ^ coset as u32);
            *class = (hash ^ hash >> 15).wrapping_add(self.turn) & !1;
        }
        let Some(homes) = self.homes.as_ref().filter(|_| self.go_home) else { return };
        for ((class, &coset), mask) in classes.iter_mut().zip(&images.0[COSET]).zip(&images.0[MASK]) {
            let replaced = if mask & self.leading_away == 0 { !(u32::MAX >> homes.bits) } else { 0 };
            *class ^= (*class ^ u32::from(mark(coset)) << (u32::BITS - u8::BITS)) & replaced;
        }
    }
}
