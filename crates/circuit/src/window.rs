//! The gates of one stage, of which there are 64 at most. A *mask* has a bit for each.

use std::ops::Range;

use hashferry_core::Result;
use hashferry_packed::bits::set_bits;
use hashferry_packed::key::KeyMaps;
use zerocopy::FromZeros;

use super::{Angle, Circuit};

/// The gates before this one.
#[inline(always)]
pub const fn before(gate: usize) -> u64 {
    (1 << gate) - 1
}

/// The gates after this one.
#[inline(always)]
pub const fn after(gate: usize) -> u64 {
    !1 << gate
}

/// Up to 64 consecutive gates, read into memory.
#[derive(Default)]
pub struct Window {
    /// By gate.
    pub angles: Vec<Angle>,
    /// The words of all shifts, and where each gate's end.
    shift_words: Vec<(usize, u64)>,
    shift_ends: Vec<u32>,
    /// The words of each gate's block, up to the last gate that is in one.
    blocks: Vec<Vec<(usize, u64)>>,
    /// Which of them act on a key.
    pub tests: Tests,
}

/// The place and the bits of each word that a gate's shift has, ascending. It takes twice a key's room at most.
#[derive(Clone, Copy)]
pub struct Shift<'a>(pub &'a [(usize, u64)]);

impl Shift<'_> {
    /// Takes a key to its partner.
    #[inline(always)]
    pub fn add_to(self, key: &mut [u64]) {
        self.0.iter().for_each(|&(word, bits)| key[word] ^= bits);
    }
}

/// Shows `add` each of some bits by its place in its word, with what a list has for that word. The list is ascending from
/// `start` on, and gains the words that it lacks.
#[inline(always)]
fn add_bits<T: FromZeros>(list: &mut Vec<(usize, T)>, start: usize, bits: &[u32], add: impl Fn(&mut T, usize)) {
    for run in bits.chunk_by(|a, b| a / 64 == b / 64) {
        let word = run[0] as usize / 64;
        let place = start + list[start..].partition_point(|&(other, _)| other < word);
        if list.get(place).is_none_or(|&(other, _)| other != word) {
            list.insert(place, (word, T::new_zeroed()));
        }
        let entry = &mut list[place].1;
        run.iter().for_each(|&bit| add(entry, bit as usize % 64));
    }
}

/// Each word of a key that some gate tests, ascending, and for each of its bits the mask of those gates.
#[derive(Clone, Default)]
pub struct Tests(Vec<(usize, [u64; 64])>);

impl Tests {
    /// Those words and masks.
    #[inline(always)]
    pub fn columns(&self) -> &[(usize, [u64; 64])] {
        &self.0
    }

    /// Makes one of the maps give the mask of the gates that act on a key.
    pub fn set_in(&self, maps: &mut KeyMaps, map: usize) -> Result<()> {
        maps.clear(map);
        for (word, columns) in &self.0 {
            maps.add(map, (64 * *word as u32..).zip(columns.iter().copied()).filter(|&(_, gates)| gates != 0))?;
        }
        Ok(())
    }

    /// Sets a bit for each byte of a key that some gate tests.
    pub fn mark_bytes(&self, places: &mut [u64]) {
        for (word, columns) in &self.0 {
            for (byte, _) in columns.chunks(8).enumerate().filter(|(_, gates)| gates.iter().any(|&gates| gates != 0)) {
                places[word / 8] |= 1 << (8 * (word % 8) + byte);
            }
        }
    }

    /// What it holds.
    pub fn memory_bytes(&self) -> u64 {
        (self.0.capacity() * size_of::<(usize, [u64; 64])>()) as u64
    }
}

impl Window {
    /// Reads some of a circuit's gates.
    pub fn load(circuit: &Circuit, gates: Range<usize>) -> Result<Self> {
        Self::load_some(circuit, gates, |_| true)
    }

    /// Reads those of them that are wanted, which must be 64 at most.
    pub fn load_some(circuit: &Circuit, gates: Range<usize>, is_wanted: fn(Angle) -> bool) -> Result<Self> {
        let most = gates.len().min(64);
        let (angles, shift_ends) = (Vec::with_capacity(most), Vec::with_capacity(most));
        let mut window = Self { angles, shift_ends, ..Self::default() };
        circuit.each_gate_and_block(gates, |gate, block| {
            if !is_wanted(gate.angle) {
                return;
            }
            let (number, start) = (window.angles.len(), window.shift_words.len());
            add_bits(&mut window.tests.0, 0, &gate.test, |columns, bit| columns[bit] ^= 1 << number);
            add_bits(&mut window.shift_words, start, &gate.shift, |word, bit| *word ^= 1 << bit);
            if !block.is_empty() {
                window.blocks.resize(number + 1, Vec::new());
                add_bits(&mut window.blocks[number], 0, block, |word, bit| *word |= 1 << bit);
            }
            window.angles.push(gate.angle);
            window.shift_ends.push(window.shift_words.len() as u32);
        })?;
        window.tests.0.shrink_to_fit();
        Ok(window)
    }

    /// How many gates it has.
    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "nothing asks")]
    pub fn len(&self) -> usize {
        self.angles.len()
    }

    /// The mask of its channels.
    pub fn channels(&self) -> u64 {
        self.angles.iter().rev().fold(0, |mask, angle| mask << 1 | u64::from(angle.is_rate()))
    }

    /// Makes rotations by 0 of some gates, which test nothing.
    pub fn blank(&mut self, gates: u64) {
        if gates != 0 {
            set_bits(gates).for_each(|gate| self.angles[gate] = Angle::Fixed(0.0));
            self.tests.0.iter_mut().flat_map(|(_, columns)| columns).for_each(|mask| *mask &= !gates);
            self.tests.0.retain(|(_, columns)| *columns != [0; 64]);
            self.tests.0.shrink_to_fit();
        }
    }

    /// Keeps the first gates.
    pub fn truncate(&mut self, gates: usize) {
        self.angles.truncate(gates);
        self.shift_ends.truncate(gates);
        self.tests.0.iter_mut().flat_map(|(_, columns)| columns).for_each(|mask| *mask &= u64::MAX >> (64 - gates));
    }

    /// One gate's.
    #[inline(always)]
    pub fn shift(&self, gate: usize) -> Shift<'_> {
        let start = gate.checked_sub(1).map_or(0, |earlier| self.shift_ends[earlier]);
        Shift(&self.shift_words[start as usize..self.shift_ends[gate] as usize])
    }

    /// Every gate's, in order.
    #[inline(always)]
    pub fn shifts(&self) -> impl Iterator<Item = Shift<'_>> {
        (0..self.len()).map(|gate| self.shift(gate))
    }

    /// The place and the bits of each word of a gate's block. There are none unless it is in one.
    #[inline(always)]
    pub fn block(&self, gate: usize) -> &[(usize, u64)] {
        self.blocks.get(gate).map_or(&[], Vec::as_slice)
    }

    /// Moves a key by the shifts of some gates.
    #[inline]
    pub fn walk(&self, key: &mut [u64], path: u64) {
        set_bits(path).for_each(|gate| self.shift(gate).add_to(key));
    }

    /// Each gate's sine and cosine.
    pub fn turns(&self, radians: impl Fn(Angle) -> f64) -> impl Iterator<Item = (f64, f64)> {
        let mut last = (0.0, (0.0, 1.0));
        self.angles.iter().map(move |&angle| {
            if angle.is_rate() {
                return Angle::turn_of_rate(radians(angle));
            }
            let angle = radians(angle);
            if angle.abs() != last.0 {
                // The C library picks its code by the processor, and the last bit may differ from one to another.
                last = (angle.abs(), libm::sincos(angle.abs()));
            }
            (angle.signum() * last.1.0, last.1.1)
        })
    }
}
