//! An ascending list of numbers in a fixed room. It holds the gaps between them, seven bits to a byte.

use hashferry_core::{Budget, Buffer, Result};
use serde::{Deserialize, Serialize};

/// A place in such a list.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Place {
    byte: usize,
    /// The number before it, or 0.
    last: u64,
}

pub struct Gaps {
    pub bytes: Buffer<u8>,
    pub room_bytes: usize,
}

impl Gaps {
    pub fn new(budget: &Budget, room_bytes: usize) -> Result<Self> {
        let mut bytes = Buffer::zeroed(budget, room_bytes)?;
        bytes.clear();
        Ok(Self { bytes, room_bytes })
    }

    /// Beyond those of the longest gap.
    pub fn free_bytes(&self) -> usize {
        self.room_bytes.saturating_sub(self.bytes.len() + u64::BITS.div_ceil(7) as usize)
    }

    /// Adds a number at the list's end, and moves that on.
    pub fn push(&mut self, end: &mut Place, number: u64) -> Result<()> {
        let mut gap = number - end.last;
        while gap >= 0x80 {
            self.bytes.push(gap as u8 | 0x80)?;
            gap >>= 7;
        }
        self.bytes.push(gap as u8)?;
        *end = Place { byte: self.bytes.len(), last: number };
        Ok(())
    }

    /// Moves past the next number, if there is one under `end`.
    #[inline(always)]
    pub fn next_under(&self, place: &mut Place, end: u64) -> Option<u64> {
        let rest = &self.bytes[place.byte..];
        let length = 1 + rest.iter().position(|&byte| byte < 0x80)?;
        let number = place.last + rest[..length].iter().rfold(0, |gap, &byte| gap << 7 | u64::from(byte & 0x7F));
        (number < end).then(|| *place = Place { byte: place.byte + length, last: number }).map(|()| number)
    }
}

#[test]
fn numbers_come_back_whatever_their_gaps() {
    let numbers = [0, 1, 128, 256, 16_639, 33_023, 1 << 40, u64::MAX - 1];
    let found = hashferry_core::local::run(1, |world| {
        let (mut gaps, mut end, mut place) = (Gaps::new(world.budget(), 64)?, Place::default(), Place::default());
        numbers.into_iter().try_for_each(|number| gaps.push(&mut end, number))?;
        Ok([256, u64::MAX].map(|end| Vec::from_iter(std::iter::from_fn(|| gaps.next_under(&mut place, end)))))
    });
    assert_eq!(found.unwrap()[0], [&numbers[..3], &numbers[3..]]);
}
