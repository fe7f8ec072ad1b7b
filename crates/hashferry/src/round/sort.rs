//! Dealing entries into lanes by their digits, and collecting them again. Order within a lane is kept.

use super::route::Hop;
use crate::limits::MAX_LANES;

/// A byte offset, or a count, for each lane.
pub(super) type Cursors = [usize; MAX_LANES];

/// Calls a kernel with the entry size as a constant where that is a common one, so that a copy is one move.
macro_rules! with_size {
    ($bytes:expr, $kernel:expr) => {
        match $bytes {
            0 => {}
            1 => $kernel(1),
            4 => $kernel(4),
            8 => $kernel(8),
            16 => $kernel(16),
            other => $kernel(other),
        }
    };
}

/// How many entries have each of the first `lanes` digits.
pub(crate) fn count(digits: &[u8], lanes: usize) -> Cursors {
    let mut counts = [0; MAX_LANES];
    if digits.len() < 32 * lanes {
        digits.iter().for_each(|&digit| counts[usize::from(digit) % MAX_LANES] += 1);
    } else {
        // A vector pass for each lane beats one pass of dependent increments.
        counts[..lanes].iter_mut().zip(0..).for_each(|(count, lane)| *count = bytecount::count(digits, lane));
    }
    counts
}

/// A walk through a hop's entries, which moves their values into its lanes or out of them, a run at a time.
pub(crate) struct Lanes<'a> {
    digits: &'a [u8],
    bytes: usize,
    cursors: Cursors,
}

impl<'a> Lanes<'a> {
    /// The lanes lie back to back, with that of the merged entries last.
    #[inline]
    pub fn new(hop: Hop<'a>, bytes: usize) -> Self {
        let mut cursors = [0; MAX_LANES];
        hop.outbound
            .iter()
            .enumerate()
            .for_each(|(digit, lane)| cursors[digit + 1] = cursors[digit] + lane.count * bytes);
        Self { digits: hop.digits, bytes, cursors }
    }

    pub fn deal(&mut self, values: &[u8], lanes: &mut [u8]) {
        deal(values, self.bytes, self.next_digits(values), &mut self.cursors, lanes);
    }

    pub fn collect(&mut self, values: &mut [u8], lanes: &[u8]) {
        collect(values, self.bytes, self.next_digits(values), &mut self.cursors, lanes);
    }

    fn next_digits(&mut self, values: &[u8]) -> &'a [u8] {
        self.digits.split_off(..values.len() / self.bytes).expect("a digit for each entry")
    }
}

/// So many entries in a row that share a lane, as those of one shift do, are moved with one copy.
const RUN: usize = 64;

#[inline(always)]
fn is_one_lane(digits: &[u8]) -> bool {
    <&[u8; RUN]>::try_from(digits).is_ok_and(|run| run.iter().fold(0, |all, digit| all | digit ^ run[0]) == 0)
}

/// Moves a lane's cursor on, and returns the bytes that it passed.
#[inline(always)]
fn advance(cursors: &mut Cursors, digit: u8, bytes: usize) -> std::ops::Range<usize> {
    let cursor = &mut cursors[usize::from(digit) % MAX_LANES];
    let at = std::mem::replace(cursor, *cursor + bytes);
    at..at + bytes
}

/// Copies each entry to its lane's cursor, and moves the cursor on.
pub(super) fn deal(entries: &[u8], bytes: usize, digits: &[u8], cursors: &mut Cursors, lanes: &mut [u8]) {
    #[inline(always)]
    fn kernel(entries: &[u8], bytes: usize, digits: &[u8], cursors: &mut Cursors, lanes: &mut [u8]) {
        for (entries, digits) in entries.chunks(RUN * bytes).zip(digits.chunks(RUN)) {
            if is_one_lane(digits) {
                lanes[advance(cursors, digits[0], entries.len())].copy_from_slice(entries);
                continue;
            }
            for (entry, &digit) in entries.chunks_exact(bytes).zip(digits) {
                lanes[advance(cursors, digit, bytes)].copy_from_slice(entry);
            }
        }
    }
    with_size!(bytes, |bytes| kernel(entries, bytes, digits, cursors, lanes))
}

/// Like [`deal`], for entries of the given lengths.
pub(super) fn deal_ragged(mut entries: &[u8], lengths: &[u32], digits: &[u8], cursors: &mut Cursors, lanes: &mut [u8]) {
    for (&length, &digit) in lengths.iter().zip(digits) {
        let (entry, rest) = entries.split_at(length as usize);
        let cursor = &mut cursors[usize::from(digit)];
        lanes[*cursor..][..entry.len()].copy_from_slice(entry);
        (*cursor, entries) = (*cursor + entry.len(), rest);
    }
}

/// Undoes [`deal`].
fn collect(entries: &mut [u8], bytes: usize, digits: &[u8], cursors: &mut Cursors, lanes: &[u8]) {
    #[inline(always)]
    fn kernel(entries: &mut [u8], bytes: usize, digits: &[u8], cursors: &mut Cursors, lanes: &[u8]) {
        for (entries, digits) in entries.chunks_mut(RUN * bytes).zip(digits.chunks(RUN)) {
            if is_one_lane(digits) {
                entries.copy_from_slice(&lanes[advance(cursors, digits[0], entries.len())]);
                continue;
            }
            for (entry, &digit) in entries.chunks_exact_mut(bytes).zip(digits) {
                entry.copy_from_slice(&lanes[advance(cursors, digit, bytes)]);
            }
        }
    }
    with_size!(bytes, |bytes| kernel(entries, bytes, digits, cursors, lanes))
}

/// Fills `copies` with the entries at `places`.
pub(super) fn pick(copies: &mut [u8], bytes: usize, places: &[u32], entries: &[u8]) {
    #[inline(always)]
    fn kernel(copies: &mut [u8], bytes: usize, places: &[u32], entries: &[u8]) {
        for (copy, &place) in copies.chunks_exact_mut(bytes).zip(places) {
            copy.copy_from_slice(&entries[place as usize * bytes..][..bytes]);
        }
    }
    with_size!(bytes, |bytes| kernel(copies, bytes, places, entries))
}
