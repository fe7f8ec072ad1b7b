//! The algebra, and Pauli strings as keys. A qubit has two bits side by side, X and then Z, so strings of low weight pack well.

use hashferry::{Algebra, Result};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use super::majoranas;

/// Qubits in one word of a key.
pub const WORD_QUBITS: u32 = 32;

const X_BITS: u64 = 0x5555_5555_5555_5555;

/// The other bit of the same qubit. Two strings anticommute when an odd number of one's bits have their conjugate
/// in the other.
pub fn conjugate(bit: u32) -> u32 {
    bit ^ 1
}

/// A word's X bits and its Z bits, both in the places of the X bits.
#[inline(always)]
pub fn axes(word: u64) -> (u64, u64) {
    (word & X_BITS, word >> 1 & X_BITS)
}

#[inline(always)]
fn is_diagonal(key: &[u64]) -> bool {
    key.iter().fold(0, |all, word| all | word) & X_BITS == 0
}

/// What keys stand for, and which new ones are kept. Those that are diagonal always are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Basis {
    Paulis { max_weight: Option<u32> },
    Majoranas { max_length: u32 },
}

/// The rules of a job's strings, in its initial state.
#[derive(Clone, Serialize, Deserialize)]
pub struct Strings {
    pub basis: Basis,
    /// As long as a key. A diagonal string is worth -1 if it has an odd number of these bits, and otherwise 1.
    pub negative: Vec<u64>,
    /// With no cut-off, whether a string over the limit is there must not depend on whether a sum has cancelled exactly.
    /// So no zero rests if blocks make such strings, and other rotations then tell whether they are there.
    pub all_zeros_ask: bool,
    /// See [`Algebra::coarsen`]. A step is one factor, or two Majoranas.
    #[serde(skip)]
    pub coarseness: u32,
}

impl Strings {
    /// Whether each string is diagonal, or within the limit even with so many more factors or Majoranas.
    fn keep_with(&self, more: u32, keys: &[u64], is_kept: &mut [bool]) {
        let words = self.negative.len();
        match self.basis {
            Basis::Paulis { max_weight: Some(most) } => {
                keep(words, most.saturating_sub(more + self.coarseness), keys, is_kept)
            }
            Basis::Paulis { max_weight: None } => is_kept.fill(true),
            Basis::Majoranas { max_length } => {
                majoranas::keep(words, max_length.saturating_sub(more + 2 * self.coarseness), keys, is_kept)
            }
        }
    }

    /// The qubits that a word of a key flips, in the places of the X bits.
    #[inline(always)]
    pub fn flips(&self, word: u64) -> u64 {
        match self.basis {
            Basis::Paulis { .. } => axes(word).0,
            Basis::Majoranas { .. } => majoranas::unpaired(word),
        }
    }
}

impl Algebra for Strings {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        match self.basis {
            Basis::Paulis { .. } => signs(shift, keys, is_negative),
            Basis::Majoranas { .. } => majoranas::signs(shift, keys, is_negative),
        }
        Ok(())
    }

    fn keep(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        self.keep_with(0, keys, is_kept);
        Ok(())
    }

    fn keep_in_block(&mut self, keys: &[u64], is_kept: &mut [bool]) -> Result<()> {
        self.keep_with(1, keys, is_kept);
        Ok(())
    }

    fn may_rest(&mut self, keys: &[u64], may_rest: &mut [bool]) -> Result<()> {
        match self.all_zeros_ask {
            true => may_rest.fill(false),
            false => self.keep_with(0, keys, may_rest),
        }
        Ok(())
    }

    fn keeps_all(&self) -> bool {
        matches!(self.basis, Basis::Paulis { max_weight: None })
    }

    fn keep_in_probe(&mut self, _: &[u64], is_kept: &mut [bool]) -> Result<()> {
        is_kept.fill(true);
        Ok(())
    }

    fn is_bounded(&self) -> bool {
        true
    }

    fn has_sites(&self) -> bool {
        true
    }

    fn coarsen(&mut self, steps: u32) {
        self.coarseness = steps;
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worth(self, keys, worths);
        Ok(())
    }
}

/// The sign in `i G P = ± Q`. Each qubit on which the two differ gives a factor of i or -i.
#[multiversion(targets("x86_64+avx512bw+avx512vl+avx512vpopcntdq+bmi1+popcnt", "x86_64+avx2+bmi1+popcnt"))]
fn signs(shift: &[u64], keys: &[u64], is_negative: &mut [bool]) {
    const KEYS: usize = 64;
    let (mut quarter_turns, mut column) = ([0u8; KEYS], [0; KEYS]);
    for (keys, is_negative) in keys.chunks(KEYS * shift.len()).zip(is_negative.chunks_mut(KEYS)) {
        let quarter_turns = &mut quarter_turns[..is_negative.len()];
        quarter_turns.fill(1);
        for (at, (gx, gz)) in shift.iter().map(|&word| axes(word)).enumerate().filter(|&(_, axes)| axes != (0, 0)) {
            let add = |turns: &mut u8, word: u64| {
                let (px, pz) = axes(word);
                let differing = (gx & pz) ^ (gz & px);
                let backward = differing & (gx ^ gz ^ px ^ pz ^ (gx & pz));
                *turns = turns.wrapping_add((differing.count_ones() + 2 * backward.count_ones()) as u8);
            };
            match shift.len() {
                1 => quarter_turns.iter_mut().zip(keys).for_each(|(turns, &key)| add(turns, key)),
                words => {
                    // Vectors need the words side by side.
                    column.iter_mut().zip(keys.chunks_exact(words)).for_each(|(word, key)| *word = key[at]);
                    quarter_turns.iter_mut().zip(&column).for_each(|(turns, &word)| add(turns, word));
                }
            }
        }
        is_negative.iter_mut().zip(quarter_turns).for_each(|(is_negative, turns)| *is_negative = *turns & 2 != 0);
    }
}

/// Gives a function each key, and the place for its answer. With a constant number of words, its loops unroll.
#[inline(always)]
pub(super) fn each_key<T>(keys: &[u64], words: usize, answers: &mut [T], answer: impl Fn(&[u64]) -> T) {
    #[inline(always)]
    fn with<T>(keys: &[u64], words: usize, answers: &mut [T], answer: impl Fn(&[u64]) -> T) {
        for (place, key) in answers.iter_mut().zip(keys.chunks_exact(words)) {
            *place = answer(key);
        }
    }
    match words {
        1 => with(keys, 1, answers, answer),
        2 => with(keys, 2, answers, answer),
        3 => with(keys, 3, answers, answer),
        4 => with(keys, 4, answers, answer),
        _ => with(keys, words, answers, answer),
    }
}

#[multiversion(targets("x86_64+avx512bw+avx512vl+avx512vpopcntdq+bmi1+popcnt", "x86_64+avx2+bmi1+popcnt"))]
fn keep(words: usize, most: u32, keys: &[u64], is_kept: &mut [bool]) {
    each_key(
        keys,
        words,
        is_kept,
        #[inline(always)]
        |key| {
            let weight: u32 = key.iter().map(|&word| axes(word)).map(|(x, z)| (x | z).count_ones()).sum();
            (weight <= most) | is_diagonal(key)
        },
    );
}

#[multiversion(targets("x86_64+avx2+bmi1+popcnt"))]
fn worth(strings: &Strings, keys: &[u64], worths: &mut [f64]) {
    each_key(
        keys,
        strings.negative.len(),
        worths,
        #[inline(always)]
        |key| {
            if key.iter().fold(0, |flips, &word| flips | strings.flips(word)) != 0 {
                return 0.0;
            }
            let odd = key.iter().zip(&strings.negative).fold(0, |odd, (word, negative)| odd ^ word & negative);
            if odd.count_ones() % 2 == 0 { 1.0 } else { -1.0 }
        },
    );
}
