//! What a term fails to hand on at the gates that act on it without a pair, with a lookup for each byte of their mask.
//!
//! See `journal/errors-with-no-gradient.md`.

use hashferry_core::{Budget, Buffer, Result};

use super::rotations::Rotations;

/// Of a term that some gates act on: the share of its size that stays, and the share that leaks.
type Shares = [f64; 2];

#[inline(always)]
fn in_turn([stays, leaks]: Shares, later: Shares) -> Shares {
    [stays * later[0], leaks + stays * later[1]]
}

/// From a mask to the share that leaks. It takes no memory until it is set.
pub struct LeakShares(Buffer<[Shares; 256]>);

impl LeakShares {
    pub fn new(budget: &Budget) -> Self {
        Self(Buffer::new(budget))
    }

    pub fn set(&mut self, rotations: &Rotations) -> Result<()> {
        self.set_by(rotations, f64::abs)
    }

    /// Sets it to shares of a term's square, if the gates have channels. Without those, a square loses all by which it falls.
    pub fn set_squares(&mut self, rotations: &Rotations) -> Result<()> {
        if rotations.window.channels() == 0 { self.0.set_len(0) } else { self.set_by(rotations, |size| size * size) }
    }

    #[inline(always)]
    pub fn is_set(&self) -> bool {
        !self.0.is_empty()
    }

    fn set_by(&mut self, rotations: &Rotations, share: fn(f64) -> f64) -> Result<()> {
        self.0.set_len(rotations.turns.len().div_ceil(8))?;
        for (table, turns) in self.0.iter_mut().zip(rotations.turns.chunks(8)) {
            table[0] = [1.0, 0.0];
            for (gate, (sin, cos)) in turns.iter().enumerate() {
                let ((without, with), own) = (table.split_at_mut(1 << gate), [share(*cos), share(*sin)]);
                with.iter_mut().zip(without).for_each(|(with, without)| *with = in_turn(*without, own));
            }
        }
        Ok(())
    }

    #[inline(always)]
    pub fn of(&self, mask: u64) -> f64 {
        let tables = self.0.iter().zip(mask.to_le_bytes()).rev();
        tables.fold(0.0, |later, (table, byte)| in_turn(table[usize::from(byte)], [0.0, later])[1])
    }

    /// The same for many masks.
    #[inline(always)]
    pub fn of_all(&self, masks: &[u64], shares: &mut [f64]) {
        shares.fill(0.0);
        let used = masks.iter().fold(0, |used, mask| used | mask).to_le_bytes();
        for (byte, table) in self.0.iter().enumerate().rev().filter(|&(byte, _)| used[byte] != 0) {
            for (share, &mask) in shares.iter_mut().zip(masks) {
                *share = in_turn(table[usize::from((mask >> (8 * byte)) as u8)], [0.0, *share])[1];
            }
        }
    }
}
