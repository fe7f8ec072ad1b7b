//! A rank's terms in a probe. Rows stay where they are, and a new term takes the first that is free.

use hashferry_core::{Budget, Buffer, Result, Save, World, prefetch};
use hashferry_packed::bits::set_bits;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::directions::DIRECTIONS;

/// What the square of a derivative weighs in a term's size, against that of its coefficient.
pub const TANGENT_WEIGHT: f32 = 0.01;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Row {
    pub coefficient: f64,
    /// On the way back, the derivative of the value by the coefficient.
    pub adjoint: f64,
    /// The coefficient's derivative in each direction. They only steer the probe, so few digits do.
    pub tangents: [f32; DIRECTIONS],
}
hashferry_core::engine::versioned_elements!(Row);

impl Row {
    /// Squared.
    #[inline(always)]
    pub fn size(&self) -> f32 {
        (self.coefficient * self.coefficient) as f32 + TANGENT_WEIGHT * squares(self.tangents)
    }
}

/// In an order that is the same on every processor.
#[inline(always)]
pub fn squares([a, b, c, d]: [f32; DIRECTIONS]) -> f32 {
    (a * a + c * c) + (b * b + d * d)
}

#[inline(always)]
pub fn hash(key: &[u64]) -> u64 {
    let fold = |word: u64, odd: u64| {
        let product = u128::from(word) * u128::from(odd);
        product as u64 ^ (product >> 64) as u64
    };
    fold(key.iter().fold(1, |hash, word| fold(hash ^ word, 0xD6E8_FEB8_6659_FD93)), 0xA076_1D64_78BD_642F)
}

pub struct Table {
    pub words: usize,
    keys: Buffer<u64>,
    pub rows: Buffer<Row>,
    /// A bit for each row that has a term. Each word stands for a *block*.
    used: Buffer<u64>,
    len: usize,
    /// No later block has a term, and no earlier one has a free row.
    blocks: usize,
    first_free_block: usize,
    /// Open addressing. An entry is 0, or 1 more than a row's number under `row_mask` with bits of its hash above.
    index: Buffer<u32>,
    row_mask: u32,
}

impl Table {
    /// With its part of the index and of a sweep's marks.
    pub fn row_bytes(words: usize) -> u64 {
        Self::sent_bytes(words) as u64 + 17
    }

    pub fn sent_bytes(words: usize) -> usize {
        size_of::<Row>() + 8 * words
    }

    /// It charges for all of its room at once, and touches only what it uses.
    pub fn new(budget: &Budget, words: usize, rows: usize) -> Result<Self> {
        let rows = rows.next_multiple_of(64);
        let mut table = Self {
            words,
            keys: Buffer::zeroed(budget, rows * words)?,
            rows: Buffer::zeroed(budget, rows)?,
            used: Buffer::zeroed(budget, rows / 64)?,
            len: 0,
            blocks: 0,
            first_free_block: 0,
            index: Buffer::zeroed(budget, 2 * rows)?,
            row_mask: ((rows + 1).next_power_of_two() - 1) as u32,
        };
        table.index.clear();
        Ok(table)
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.rewrite("probe's used rows", &self.used[..self.blocks])
            .rewrite("probe's rows", &self.rows[..64 * self.blocks])
            .rewrite("probe's keys", &self.keys[..64 * self.blocks * self.words]);
    }

    pub fn restore(&mut self, world: &mut World) -> Result<()> {
        self.blocks = (world.saved().len::<u64>("probe's used rows")? as usize).min(self.used.len());
        world.restore_into("probe's used rows", 0, &mut self.used[..self.blocks])?;
        self.len = self.used[..self.blocks].iter().map(|used| used.count_ones() as usize).sum();
        world.restore_into("probe's rows", 0, &mut self.rows[..64 * self.blocks])?;
        world.restore_into("probe's keys", 0, &mut self.keys[..64 * self.blocks * self.words])
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn blocks(&self) -> usize {
        self.blocks
    }

    /// The bits of a block's terms.
    pub fn used(&self, block: usize) -> u64 {
        self.used[block]
    }

    /// The numbers of the rows that have terms.
    pub fn numbers(&self) -> impl Iterator<Item = usize> {
        (0..self.blocks).flat_map(|block| rows_of(block, self.used[block]))
    }

    #[inline(always)]
    pub fn key(&self, row: usize) -> &[u64] {
        &self.keys[row * self.words..][..self.words]
    }

    /// Adds a term that it lacks, and leaves the index to be made again.
    pub fn push(&mut self, key: &[u8], row: Row) -> usize {
        let number = self.take_row();
        self.keys[number * self.words..][..self.words].as_mut_bytes().copy_from_slice(key);
        self.rows[number] = row;
        self.index.clear();
        number
    }

    /// Takes some terms of a block out, and leaves the index to be made again.
    pub fn remove(&mut self, block: usize, bits: u64) {
        if bits != 0 {
            self.used[block] ^= bits;
            self.len -= bits.count_ones() as usize;
            self.first_free_block = self.first_free_block.min(block);
            self.index.clear();
        }
    }

    /// Takes all terms out.
    pub fn clear(&mut self) {
        (0..std::mem::take(&mut self.blocks)).for_each(|block| self.remove(block, self.used[block]));
    }

    /// Makes the index fit for so many more terms.
    pub fn ready_index(&mut self, more: usize) -> Result<()> {
        if 2 * (self.len + more) <= self.index.len() {
            return Ok(());
        }
        self.index.clear();
        self.index.resize((6 * (self.len + more)).min(2 * self.rows.len()), 0)?;
        for block in 0..self.blocks {
            for row in rows_of(block, self.used[block]) {
                let hash = hash(self.key(row));
                let mut place = self.home(hash);
                while self.index[place] != 0 {
                    place = self.after(place);
                }
                self.index[place] = hash as u32 & !self.row_mask | (row as u32 + 1);
            }
        }
        Ok(())
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.index, self.home(hash));
    }

    /// A key's row, or else its place in the index.
    #[inline(always)]
    pub fn find(&self, key: &[u64], hash: u64) -> Result<usize, usize> {
        let mut place = self.home(hash);
        while self.index[place] != 0 {
            let row = (self.index[place] & self.row_mask) as usize - 1;
            let is_alike = (self.index[place] ^ hash as u32) & !self.row_mask == 0;
            if is_alike && key.iter().zip(&self.keys[row * key.len()..]).all(|(a, b)| a == b) {
                return Ok(row);
            }
            place = self.after(place);
        }
        Err(place)
    }

    /// Adds a term that is 0, at the place that [`find`](Self::find) gave.
    #[inline(always)]
    pub fn insert(&mut self, key: &[u64], hash: u64, place: usize) -> usize {
        let row = self.take_row();
        self.keys[row * key.len()..][..key.len()].copy_from_slice(key);
        (self.rows[row], self.index[place]) = (Row::new_zeroed(), hash as u32 & !self.row_mask | (row as u32 + 1));
        row
    }

    #[inline(always)]
    fn take_row(&mut self) -> usize {
        while self.used[self.first_free_block] == u64::MAX {
            self.first_free_block += 1;
        }
        let (block, bit) = (self.first_free_block, self.used[self.first_free_block].trailing_ones() as usize);
        self.used[block] |= 1 << bit;
        (self.len, self.blocks) = (self.len + 1, self.blocks.max(block + 1));
        64 * block + bit
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.index.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.index.len() { 0 } else { place + 1 }
    }
}

/// The rows that some bits of a block stand for.
#[inline(always)]
pub fn rows_of(block: usize, bits: u64) -> impl Iterator<Item = usize> {
    set_bits(bits).map(move |bit| 64 * block + bit)
}
