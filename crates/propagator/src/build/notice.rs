//! What a rank tells the owner of a term's fingerprint: that the term has become 0, or was made by a block, or both.

use hashferry_packed::bits::{low_bits, width_of};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::fingerprint::{Fingerprint, HIGH_BITS, Width};

/// In the low word: the sender wants the term's latest visit.
const ASKS: u64 = 0x80;

/// A scrambled narrow fingerprint, and a [`Filing`] above it.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Notice {
    pub low: u64,
    pub high: u64,
}

/// A notice at its owner. It lacks the bits that picked that owner, and has the fingerprint's tail, or 0.
#[derive(Clone, Copy, Default)]
pub struct Delivered {
    pub low: u64,
    pub high: u64,
    pub tail: u32,
}

impl Delivered {
    #[inline(always)]
    pub fn asks(self) -> bool {
        self.low & ASKS != 0
    }
}

/// The latest visit of a term that is 0, above a bit for whether the term is worth anything.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Filing(pub u64);

impl Filing {
    /// The term is not 0, so its row has its visit.
    pub const NONE: Self = Self(0);

    #[inline(always)]
    pub fn new(visit: u64, has_worth: bool) -> Self {
        Self(visit << 1 | u64::from(has_worth))
    }

    #[inline(always)]
    pub fn visit(self) -> u64 {
        self.0 >> 1
    }

    pub fn has_worth(self) -> bool {
        self.0 & 1 != 0
    }
}

impl Notice {
    #[inline(always)]
    pub fn new(print: Fingerprint, asks: bool, filing: Filing) -> Self {
        let Fingerprint { low, high } = print.scrambled();
        Self {
            low: low >> 7 << 8 | (ASKS * u64::from(asks)) | low & 0x7F,
            high: filing.0 << HIGH_BITS | u64::from(high),
        }
    }

    #[inline(always)]
    pub fn asks(self) -> bool {
        self.low & ASKS != 0
    }
}

/// How notices and their answers are packed. All ranks have the same.
#[derive(Clone, Copy)]
pub struct Packing {
    processes: u64,
    pub width: Width,
    /// Those of the fingerprint that are left in the high word.
    pub print_bits: u32,
    pub high_bytes: usize,
    pub visit_bits: u32,
    pub visit_bytes: usize,
}

impl Packing {
    pub fn new(processes: u32, largest_visit: u64, width: Width) -> Self {
        let (print_bits, visit_bits) = (HIGH_BITS - processes.ilog2(), width_of(largest_visit | 1));
        let (high_bytes, visit_bytes) = ((print_bits + 1 + visit_bits).div_ceil(8), visit_bits.div_ceil(8));
        Self {
            processes: processes.into(),
            width,
            print_bits,
            high_bytes: high_bytes as usize,
            visit_bits,
            visit_bytes: visit_bytes as usize,
        }
    }

    #[inline(always)]
    pub fn notice_bytes(self) -> usize {
        8 + self.width.tail_bytes() + self.high_bytes
    }

    #[inline(always)]
    pub fn owner(self, notice: Notice) -> usize {
        (((notice.high & low_bits(HIGH_BITS)) * self.processes) >> HIGH_BITS) as usize
    }

    /// Fills `bytes` with a notice for its owner.
    #[inline(always)]
    pub fn write(self, notice: Notice, tail: u32, bytes: &mut [u8]) {
        // An owner's fingerprints are P apart in this product, so its lowest bits tell none of them apart.
        let product = ((notice.high & low_bits(HIGH_BITS)) * self.processes) & low_bits(HIGH_BITS);
        let high = notice.high >> HIGH_BITS << self.print_bits | product >> (HIGH_BITS - self.print_bits);
        write_ending(high, self.high_bytes, bytes);
        bytes[..8].copy_from_slice(&notice.low.to_le_bytes());
        self.width.write(tail, &mut bytes[8..]);
    }

    #[inline(always)]
    pub fn read(self, bytes: &[u8]) -> Delivered {
        let low = u64::from_le_bytes(*bytes.first_chunk().expect("a notice has a low word"));
        Delivered { low, high: read_ending(self.high_bytes, bytes), tail: self.width.read(&bytes[8..]) }
    }
}

/// Puts a number into the last `length` of eight or more bytes. It spoils those before, up to eight in all.
#[inline(always)]
pub fn write_ending(number: u64, length: usize, bytes: &mut [u8]) {
    *bytes.last_chunk_mut().expect("there are eight bytes") = (number << (64 - 8 * length)).to_le_bytes();
}

#[inline(always)]
pub fn read_ending(length: usize, bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.last_chunk().expect("there are eight bytes")) >> (64 - 8 * length)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::build::row::VISIT_BITS;

    #[test]
    fn an_owner_tells_neighbouring_fingerprints_apart_and_gets_the_whole_visit() {
        let sizes = [(1, low_bits(VISIT_BITS)), (3, 1), (511, 77_777), (512, 1 << 30), (65_535, 9)];
        for ((processes, visit), width) in
            sizes.into_iter().flat_map(|size| [(size, Width::Narrow), (size, Width::Wide)])
        {
            let (packing, filing) = (Packing::new(processes, visit, width), Filing::new(visit, true));
            let arrived = |print: u64| {
                let (notice, mut bytes) = (Notice { low: !print, high: filing.0 << HIGH_BITS | print }, [0; 19]);
                packing.write(notice, 0xAB_CDEF, &mut bytes[..packing.notice_bytes()]);
                let Delivered { low, high, tail } = packing.read(&bytes[..packing.notice_bytes()]);
                assert_eq!(tail == 0xAB_CDEF, width == Width::Wide);
                assert_eq!((low, high >> packing.print_bits), (!print, filing.0));
                (packing.owner(notice), high & low_bits(packing.print_bits))
            };
            let last = low_bits(HIGH_BITS);
            assert!((0..100_000).chain(last - 100_000..=last).map(arrived).is_sorted_by(|a, b| a < b));
            assert_eq!(arrived(last).0, processes as usize - 1);
        }
    }
}
