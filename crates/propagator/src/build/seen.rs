//! A batch of rows of one bin, and what the lens shows of each.

use hashferry_core::prefetch;

use super::terms::Bin;
use crate::limits::BATCH;

pub struct Seen {
    pub len: usize,
    /// Ascending.
    pub rows: [u32; BATCH],
    /// The product of the last stage's cosines, whether the row is due them or not.
    pub factors: [f64; BATCH],
    /// The share that leaks at those gates, if leaks are counted.
    pub leak_shares: [f64; BATCH],
    /// The next stage's gates that act on it and can pair it. A sweep may be told only whether there are any.
    pub masks: [u64; BATCH],
    /// What its class's hash is made of: its coset's, and the two halves of the coordinates that stay as they are.
    pub hashed: [[u32; BATCH]; 3],
    /// That hash, whose lowest bit is 0.
    pub classes: [u32; BATCH],
}

impl Seen {
    pub const EMPTY: Self = Self {
        len: 0,
        rows: [0; BATCH],
        factors: [0.0; BATCH],
        leak_shares: [0.0; BATCH],
        masks: [0; BATCH],
        hashed: [[0; BATCH]; 3],
        classes: [0; BATCH],
    };

    /// Lists those of up to a batch of rows that are wanted, and fetches the rows so far from them.
    #[inline(always)]
    pub fn list(
        &mut self,
        bin: &Bin,
        rows: impl Iterator<Item = usize>,
        ahead: isize,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) {
        let (bytes, row_bytes, mut len) = (&bin.bytes[..], bin.row_bytes, 0);
        for row in rows {
            prefetch(bytes, row.wrapping_add_signed(ahead).wrapping_mul(row_bytes));
            self.rows[len % BATCH] = row as u32;
            len += usize::from(is_wanted(&bytes[row * row_bytes..]));
        }
        self.len = len;
    }
}
