//! What a rank tells the owner of a term's fingerprint: that the term has become 0, or was made by a block, or both.

use std::hint::select_unpredictable;

use hashferry_packed::bits::{Six, from_six, load, low_bits, mix, to_six, width_of};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::fingerprint::{Fingerprint, Tail, Width};
use super::homes::Lodging;

/// A fingerprint but for its tail, and what is to be done about its term.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub struct Notice {
    /// See [`Fingerprint::hash`].
    hash: u64,
    high: u32,
    /// A [`Filing`], above a bit for whether the sender wants the one before.
    errand: Six,
}
hashferry_core::engine::versioned_elements!(Notice);

/// A notice at its owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Delivered {
    pub hash: u64,
    /// What the owner does not imply of the fingerprint's high part, above any tail.
    pub rest: u64,
    pub filing: Filing,
}

/// The latest visit of a term that is 0, above a bit for whether the term is worth anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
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

    #[inline(always)]
    pub fn has_worth(self) -> bool {
        self.0 & 1 != 0
    }
}

impl Notice {
    /// One with no filing asks.
    #[inline(always)]
    pub fn new(print: Fingerprint, asks: bool, filing: Filing) -> Self {
        Self { hash: print.hash(), high: print.high, errand: to_six(filing.0 << 1 | u64::from(asks)) }
    }

    #[inline(always)]
    pub fn asks(&self) -> bool {
        self.errand[0] & 1 != 0
    }

    /// Its first bits are the term's home, while zeros have any.
    pub fn mark(&self) -> u8 {
        self.high.to_be_bytes()[0]
    }

    #[inline(always)]
    fn files(&self) -> bool {
        from_six(self.errand) > 1
    }
}

/// How notices and their answers are packed. All ranks have the same.
///
/// A notice starts with a bit for whether it files, below any tail and what its owner does not imply of the high part. Its errand
/// follows if it files, and then its hash.
#[derive(Clone, Copy)]
pub struct Packing {
    processes: u64,
    pub width: Width,
    /// Those of the high part that are sent.
    pub rest_bits: u32,
    pub visit_bits: u32,
    pub visit_bytes: usize,
    head_bytes: usize,
    errand_bytes: usize,
    lodging: Lodging,
    /// The bits of the high part that are mixed with the hash.
    mixed: u32,
}

impl Packing {
    pub fn new(processes: u32, largest_visit: u64, width: Width) -> Self {
        let (rest_bits, visit_bits) = (u32::BITS - processes.ilog2(), width_of(largest_visit | 1));
        let [visit_bytes, head_bytes, errand_bytes] =
            [visit_bits, 1 + rest_bits + width.tail_bits(), visit_bits + 2].map(|bits| bits.div_ceil(8) as usize);
        Self {
            processes: processes.into(),
            width,
            rest_bits,
            visit_bits,
            visit_bytes,
            head_bytes,
            errand_bytes,
            lodging: Lodging::Anywhere,
            mixed: u32::MAX,
        }
    }

    pub fn with_lodging(self, lodging: Lodging, home_bits: u32) -> Self {
        let kept_bits = if lodging == Lodging::AtHome { home_bits } else { 0 };
        Self { lodging, mixed: u32::MAX >> kept_bits, ..self }
    }

    /// The most ranks in a row that share a home, or all if there are none.
    pub fn ranks_of_a_home(self) -> u32 {
        let share = self.processes * (u64::from(self.mixed) + 1);
        (share >> 32) as u32 + 2 * u32::from(share as u32 != 0)
    }

    /// Those of one that files.
    pub fn most_bytes(self) -> usize {
        self.bytes_if(true)
    }

    #[inline(always)]
    pub fn bytes(self, notice: &Notice) -> usize {
        self.bytes_if(notice.files())
    }

    #[inline(always)]
    fn bytes_if(self, files: bool) -> usize {
        self.head_bytes + select_unpredictable(files, self.errand_bytes, 0) + size_of::<u64>()
    }

    /// The owner, above 32 bits that tell its fingerprints apart. Those are P apart, so the lowest are not needed.
    #[inline(always)]
    fn place(self, notice: &Notice) -> u64 {
        u64::from(notice.high ^ notice.hash as u32 & self.mixed) * self.processes
    }

    #[inline(always)]
    pub fn owner(self, notice: &Notice) -> usize {
        (self.place(notice) >> 32) as usize
    }

    /// Fills its [`bytes`](Self::bytes) with a notice for its owner.
    #[inline(always)]
    pub fn write(self, notice: &Notice, tail: Tail, bytes: &mut [u8]) {
        let rest = self.rest_of(self.place(notice));
        let head = (rest << self.width.tail_bits() | u64::from(tail)) << 1 | u64::from(notice.files());
        // Terms move out in the order of their old hashes, and must fill the new table evenly.
        let hash = if self.lodging == Lodging::MovedOut { mix(notice.hash) } else { notice.hash };
        // Each word covers what the one before has spoilt.
        for (at, word) in [(0, head), (self.head_bytes, from_six(notice.errand)), (bytes.len() - 8, hash)] {
            bytes[at..][..8].copy_from_slice(&word.to_le_bytes());
        }
    }

    /// The owner and the [rest](Delivered::rest) of a term that a rank had under a packing of this width for another P.
    #[inline(always)]
    pub fn take_over(self, old: Self, old_rank: u32, rest: u64) -> (u32, u64) {
        let (tail_bits, place) = (self.width.tail_bits(), u64::from(old.placed(old_rank, rest)) * self.processes);
        ((place >> 32) as u32, self.rest_of(place) << tail_bits | rest & low_bits(tail_bits))
    }

    #[inline(always)]
    fn rest_of(self, place: u64) -> u64 {
        u64::from(place as u32 >> (u32::BITS - self.rest_bits))
    }

    /// The number that [`place`](Self::place) has multiplied by P, for a term that a rank holds.
    #[inline(always)]
    fn placed(self, rank: u32, rest: u64) -> u32 {
        let place = u64::from(rank) << 32 | rest >> self.width.tail_bits() << (u32::BITS - self.rest_bits);
        place.div_ceil(self.processes) as u32
    }

    /// The notice that would file a term again, which this rank holds. Terms must not have moved out.
    pub fn notice_of(self, rank: u32, term: Delivered) -> (Notice, Tail) {
        let high = self.placed(rank, term.rest) ^ term.hash as u32 & self.mixed;
        let tail = term.rest & low_bits(self.width.tail_bits());
        (Notice { hash: term.hash, high, errand: to_six(term.filing.0 << 1) }, tail as Tail)
    }

    /// Takes a notice off the front of a lane, and says whether it asks.
    #[inline(always)]
    pub fn take(self, lane: &mut &[u8]) -> Option<(Delivered, bool)> {
        let head = u64::from_le_bytes(*lane.first_chunk()?);
        let bytes = lane.split_off(..self.bytes_if(head & 1 != 0))?;
        let errand =
            select_unpredictable(head & 1 != 0, load(bytes, self.head_bytes) & low_bits(self.visit_bits + 2), 1);
        let (hash, rest) =
            (u64::from_le_bytes(*bytes.last_chunk()?), head >> 1 & low_bits(self.rest_bits + self.width.tail_bits()));
        Some((Delivered { hash, rest, filing: Filing(errand >> 1) }, errand & 1 != 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::build::row::VISIT_BITS;

    #[test]
    fn a_filed_term_is_taken_over_as_if_it_had_been_filed_at_the_new_size() {
        let lodgings = [Lodging::Anywhere, Lodging::AtHome, Lodging::MovedOut];
        for (number, sizes) in (0..20_000).zip([[1, 2], [3, 7], [512, 4096], [4097, 65_535]].into_iter().cycle()) {
            let (width, lodging) = ([Width::Narrow, Width::Wide][number / 4 % 2], lodgings[number % 3]);
            let print = Fingerprint { low: mix(number as u64), high: mix(!(number as u64)) as u32 };
            let (notice, tail) = (Notice::new(print, false, Filing(2)), 0xABCD * u16::from(width == Width::Wide));
            let [(old, old_rank, filed), (new, rank, expected)] = sizes.map(|size| {
                let (packing, mut bytes) = (Packing::new(size, 9, width).with_lodging(lodging, 5), [0; 24]);
                packing.write(&notice, tail, &mut bytes[..packing.bytes(&notice)]);
                (packing, packing.owner(&notice) as u32, packing.take(&mut &bytes[..]).unwrap().0)
            });
            assert_eq!((new.take_over(old, old_rank, filed.rest), filed.hash), ((rank, expected.rest), expected.hash));
        }
    }

    #[test]
    fn an_owner_tells_neighbouring_fingerprints_apart_and_gets_the_whole_visit() {
        let sizes = [(1, low_bits(VISIT_BITS)), (3, 1), (511, 77_777), (512, 1 << 30), (65_535, 9)];
        for ((processes, visit), width) in
            sizes.into_iter().flat_map(|size| [(size, Width::Narrow), (size, Width::Wide)])
        {
            let (packing, tail) = (Packing::new(processes, visit, width), 0xABCD * u16::from(width == Width::Wide));
            let arrived = |number: u32| {
                let (asks, filing) =
                    (number % 3 < 2, if !number.is_multiple_of(3) { Filing::new(visit, true) } else { Filing::NONE });
                let (hash, mut bytes) = (u64::from(!number) << 32, [0xFF; 24]);
                let notice = Notice { hash, ..Notice::new(Fingerprint { low: 0, high: number }, asks, filing) };
                packing.write(&notice, tail, &mut bytes[..packing.bytes(&notice)]);
                let mut lane = &bytes[..];
                let (found, found_asks) = packing.take(&mut lane).unwrap();
                assert_eq!((found.hash, found.filing, found_asks), (hash, filing, asks));
                assert_eq!(
                    (found.rest & low_bits(width.tail_bits()), 24 - lane.len()),
                    (u64::from(tail), packing.bytes(&notice))
                );
                (packing.owner(&notice), found.rest)
            };
            assert!((0..100_000).chain(u32::MAX - 100_000..=u32::MAX).map(arrived).is_sorted_by(|a, b| a < b));
            assert_eq!(arrived(u32::MAX).0, processes as usize - 1);
        }
    }
}
