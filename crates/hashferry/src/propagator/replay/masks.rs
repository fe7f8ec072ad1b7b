//! Finds the masks of many keys at once.

use crate::propagator::data::key;
use crate::propagator::data::tables::{Tables, Xor};
use crate::propagator::limits::STAGE_GATES;
use crate::propagator::window::{Tests, Window};
use crate::{Budget, Buffer, Result};

/// Keys by word: the first word of each, then the second, and so on.
pub struct Planes {
    words: usize,
    len: usize,
    planes: Buffer<u64>,
}

impl Planes {
    pub fn new(budget: &Budget, words: usize) -> Self {
        Self { words, len: 0, planes: Buffer::new(budget) }
    }

    /// The keys are then undefined.
    #[inline(always)]
    pub fn resize(&mut self, len: usize) -> Result<()> {
        self.len = len;
        self.planes.set_len(len * self.words)
    }

    /// Unpacks keys that lie back to back into some places.
    #[inline(always)]
    pub fn unpack(&mut self, packed: &[u8], places: impl Iterator<Item = usize>) {
        let (planes, mut at) = (&mut self.planes[..], 0);
        for place in places {
            at += key::each_word(&packed[at..], self.words, |word, bits| planes[word * self.len + place] = bits);
        }
    }
}

/// From keys to their masks in one stage, and from the paths of another to what they change in those.
pub struct MaskMap {
    /// The shifts of the stage that the paths are in.
    shifts: Planes,
    /// For each word that a gate tests.
    words: Vec<usize>,
    tables: Vec<Tables<Xor>>,
}

impl MaskMap {
    pub fn new(budget: &Budget, words: usize) -> Result<Self> {
        let mut shifts = Planes::new(budget, words);
        shifts.resize(STAGE_GATES)?;
        Ok(Self { shifts, words: Vec::new(), tables: Vec::new() })
    }

    /// Takes the paths from now on to be in this stage.
    pub fn start_from(&mut self, window: &Window) {
        let planes = &mut self.shifts.planes[..];
        planes.fill(0);
        for (gate, shift) in window.shifts().enumerate() {
            shift.iter().for_each(|&bit| planes[bit as usize / 64 * STAGE_GATES + gate] ^= 1 << (bit % 64));
        }
    }

    /// Gives the masks of this stage from now on. Returns what each path changes, unless none changes anything.
    #[inline(always)]
    pub fn move_to(&mut self, tests: &Tests) -> Option<Tables<Xor>> {
        self.words.clear();
        for (number, (word, columns)) in tests.columns().iter().enumerate() {
            self.words.push(*word);
            if number == self.tables.len() {
                self.tables.push(Tables::new(&[]));
            }
            self.tables[number].set(columns);
        }
        let mut changes = [0; STAGE_GATES];
        self.apply(&self.shifts, &mut changes);
        if changes == [0; STAGE_GATES] { None } else { Some(Tables::new(&changes)) }
    }

    /// Sets the masks of the first keys.
    #[inline(always)]
    pub fn apply(&self, keys: &Planes, masks: &mut [u64]) {
        for (masks, first) in masks.chunks_mut(1024).zip((0..).step_by(1024)) {
            masks.fill(0);
            for (word, tables) in self.words.iter().zip(&self.tables) {
                tables.join(&keys.planes[word * keys.len + first..][..masks.len()], masks);
            }
        }
    }
}
