//! The terms that must be on one rank for a stage.
//!
//! A term's *class* is its key modulo the shifts that could move it in the stage. Both ends of every pair are in one
//! class, so a rank that holds a class needs no message until the stage ends.
//!
//! Gates are *linked* if the shift of one changes whether the other acts. No gate of a linked set ever acts on a term
//! unless one does at the start, so only the shifts of those sets count. That makes classes much smaller than cosets.
//! Which sets those are never changes either, so it tells classes apart too.

use hashferry_core::{Budget, Result};
use hashferry_packed::batch::Columns;
use hashferry_packed::bits::{mix, set_bits};
use hashferry_packed::by_byte::Unions;
use hashferry_packed::key::KeyMaps;
use hashferry_packed::span::reduced_basis;
use hashferry_packed::wide::Draw;

use crate::limits::{BATCH, STAGE_GATES};
use crate::window::Window;

/// The maps of a key: the gates that act on it in the stage; a hash of 32 bits that is 0 on the stage's shifts; and how much
/// of each shift is in the key.
pub const MASK: usize = 1;
pub const COSET: usize = 2;
const COORDINATES: usize = 3;

/// 2^32 over the golden ratio. Its multiples lie more evenly than random numbers do, so a class that every stage has
/// comes to each rank about as often, at any P.
pub const GOLDEN_TURN: u32 = 0x9E37_79B9;

/// For each gate, the earlier ones that it is linked to. `pairing` is the mask of those that can make a pair.
pub fn links(window: &Window, pairing: u64, maps: &KeyMaps) -> Vec<u64> {
    let mut links = vec![0; window.len()];
    for gate in set_bits(pairing) {
        for other in set_bits(maps.of_words(window.shift(gate).0)[MASK] & pairing) {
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
}

impl Classes {
    pub fn new(budget: &Budget) -> Result<Self> {
        Ok(Self { free: Unions::new(budget)?, has_sets: false, are_gates_apart: false, largest_set: 0, turn: 0 })
    }

    /// Sets the maps for cosets and coordinates, given that for masks. `pairing` is the mask of the gates that can make a pair,
    /// and `stage` the stage's number. Returns each gate's linked set.
    pub fn move_to(
        &mut self,
        window: &Window,
        pairing: u64,
        (words, stage): (usize, u64),
        maps: &mut KeyMaps,
    ) -> Result<[u64; STAGE_GATES]> {
        let (links, pairing) =
            (links(window, pairing, maps), || set_bits(pairing).map(|gate| (gate, window.shift(gate))));
        let basis = reduced_basis(pairing().map(|(gate, shift)| {
            let mut key = vec![0; words];
            shift.add_to(&mut key);
            (key, 1 << gate)
        }));
        let draw = Draw { seed: mix(stage), origin: 1, shift: 32, width: 32 };
        maps.draw(COSET, draw, 0)?;
        // No other vector has a vector's pivot, so this makes the hash 0 on all of them.
        maps.add(COSET, basis.iter().map(|one| (one.pivot as u32, draw.of_bits(one.bits()))))?;
        maps.clear(COORDINATES);
        maps.add(COORDINATES, basis.iter().map(|one| (one.pivot as u32, one.label)))?;

        let (mut sets, mut moves) = ([0; STAGE_GATES], [0; STAGE_GATES]);
        let sizes = links.into_iter().enumerate().map(|(gate, links)| link(&mut sets, gate, links));
        self.largest_set = sizes.max().unwrap_or(0);
        pairing().for_each(|(gate, shift)| moves[gate] = maps.of_words(shift.0)[COORDINATES]);
        let free = |set: &u64| set_bits(*set).fold(0, |free, gate| free | moves[gate]);
        self.free.set(sets[..window.len()].iter().map(free));
        self.are_gates_apart = pairing().all(|(gate, _)| free(&sets[gate]) == 1 << gate);
        self.has_sets = self.largest_set < pairing().count();
        if !self.has_sets {
            maps.clear(COORDINATES);
        }
        self.turn = (stage as u32).wrapping_mul(GOLDEN_TURN);
        Ok(sets)
    }

    /// Makes the stage's classes whole cosets, for gates whose tests are unknown.
    pub fn take_cosets(&mut self) {
        self.has_sets = false;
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
    }
}
