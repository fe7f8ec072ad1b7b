//! Where a stage ends, and which rank takes each term through it.
//!
//! A term's *class* is its key modulo the shifts that could move it in the stage. Both ends of every pair are in one
//! class, so a rank that holds a class needs no message until the stage ends.
//!
//! Gates are *linked* if the shift of one changes whether the other acts. No gate of a linked set ever acts on a term
//! unless one does at the start, so only the shifts of those sets count. That makes classes much smaller than cosets.

use serde::{Deserialize, Serialize};

use super::rotations::Rotations;
use crate::propagator::data::bits::set_bits;
use crate::propagator::data::key::{KeyMap, flip};
use crate::propagator::data::tables::{Or, Tables};
use crate::propagator::limits::STAGE_GATES;
use crate::span::{make_blind, reduced_basis};

/// The maps of a key in a sweep: the gates that acted on it in the last stage, and those that act in this one; a hash
/// that is 0 on this stage's shifts; and how much of each shift is in the key.
pub const LAST_MASK: usize = 0;
pub const MASK: usize = 1;
pub const COSET: usize = 2;
pub const COORDINATES: usize = 3;

/// 2^32 over the golden ratio. Its multiples lie more evenly than random numbers do, so a class that every stage has
/// comes to each rank about as often, at any P.
const GOLDEN_TURN: u32 = 0x9E37_79B9;

/// Spreads a word's bits, one to one.
#[inline(always)]
pub fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    let word = (word ^ word >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    word ^ word >> 32
}

/// How far a stage may go. It has at most so many gates, and a quarter as many in one linked set.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reach {
    gates: usize,
    /// The stages that must pass before it grows again.
    pause: usize,
}

impl Reach {
    pub const FULL: Self = Self { gates: 4 * STAGE_GATES, pause: 0 };

    /// The gates that the next stage takes of those whose masks `maps` gives.
    pub fn length(self, rotations: &Rotations, maps: &KeyMap<4>) -> usize {
        let (links, mut sets) = (links(rotations, maps), [0; STAGE_GATES]);
        let most = self.gates.min(links.len());
        (0..most).find(|&gate| link(&mut sets, gate, links[gate]) > (self.gates / 4).max(1)).unwrap_or(most)
    }

    /// After a stage had to be given up.
    pub fn shorten(&mut self, gates: usize, largest_set: usize) {
        // A lone gate is a set, which no reach rules out.
        let needed = if largest_set > 1 { gates.max(4 * largest_set) } else { gates };
        *self = Self { gates: (needed.min(self.gates) * 5 / 8).max(1), pause: 2 };
    }

    /// After a stage whose largest class had so many terms.
    pub fn adapt(&mut self, largest: u64, limit: u64) {
        self.pause = self.pause.saturating_sub(1);
        if 8 * largest > 7 * limit {
            self.gates = (self.gates * 7 / 8).max(1);
        } else if 2 * largest <= limit && self.pause == 0 {
            self.gates = (self.gates + self.gates.div_ceil(3)).min(Self::FULL.gates);
        }
    }
}

/// For each gate, the earlier ones that it is linked to.
fn links(rotations: &Rotations, maps: &KeyMap<4>) -> Vec<u64> {
    let mut links = vec![0; rotations.window.len()];
    for (gate, shift) in rotations.window.shifts().enumerate().filter(|&(gate, _)| rotations.can_pair(gate)) {
        let changed = set_bits(maps.of_bits(shift)[MASK]).filter(|&other| other < rotations.window.len());
        for other in changed.filter(|&other| rotations.can_pair(other)) {
            links[gate.max(other)] |= 1 << gate.min(other);
        }
    }
    links
}

/// Adds a gate to the linked sets, and returns the size of its own.
fn link(sets: &mut [u64; STAGE_GATES], gate: usize, links: u64) -> usize {
    let set = set_bits(links).fold(1 << gate, |set, other| set | sets[other]);
    set_bits(set).for_each(|member| sets[member] = set);
    set.count_ones() as usize
}

pub struct Classes {
    /// From a mask to the coordinates that may change.
    pub free: Tables<Or>,
    pub largest_set: usize,
    /// What all hashes are moved on by. Without it, the class of the key 0 would be rank 0's in every stage.
    turn: u32,
}

impl Classes {
    /// Adds the maps for cosets and coordinates to those for masks. `stage` is the stage's number.
    pub fn new(rotations: &Rotations, words: usize, stage: u64, maps: &mut KeyMap<4>) -> Self {
        let pairing = rotations.window.shifts().enumerate().filter(|&(gate, _)| rotations.can_pair(gate));
        let basis = reduced_basis(pairing.map(|(gate, shift)| {
            let mut key = vec![0; words];
            flip(&mut key, shift);
            (key, 1 << gate)
        }));
        let mut columns: Vec<u64> = (0..64 * words as u64).map(|bit| mix(mix(stage) ^ (bit + 1))).collect();
        make_blind(&mut columns, &basis);
        maps.add(COSET, (0..).zip(columns));
        maps.add(COORDINATES, basis.iter().map(|row| (row.pivot as u32, row.label)));
        let mut sets = [0; STAGE_GATES];
        let sizes = links(rotations, maps).into_iter().enumerate().map(|(gate, links)| link(&mut sets, gate, links));
        let largest_set = sizes.max().unwrap_or(0);
        let moves =
            |gate| if rotations.can_pair(gate) { maps.of_bits(rotations.window.shift(gate))[COORDINATES] } else { 0 };
        let moves: Vec<u64> = (0..rotations.window.len()).map(moves).collect();
        let free = Tables::new(&sets.map(|set| set_bits(set).fold(0, |free, gate| free | moves[gate])));
        Self { free, largest_set, turn: (stage as u32).wrapping_mul(GOLDEN_TURN) }
    }

    /// A class's hash, from its terms' images and free coordinates.
    #[inline(always)]
    pub fn hash(&self, coset: u64, coordinates: u64, free: u64) -> u32 {
        ((mix(coset ^ mix(coordinates & !free)) >> 32) as u32).wrapping_add(self.turn)
    }
}
