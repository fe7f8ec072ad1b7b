//! Dealing entries into lanes by their digits, and collecting them again. Order within a lane is kept.

use std::ops::Range;

use wide::u8x16;

use super::route::Hop;
use crate::limits::{LANE_AHEAD_BYTES, MAX_LANES};
use crate::prefetch;

/// A byte offset, or a count, for each lane.
pub(super) type Cursors = [usize; MAX_LANES];

/// Picks the kernel in which the entry size is a constant, so that a copy is one move. Size 0 stands for any other.
macro_rules! for_size {
    ($bytes:expr, $kernel:ident) => {
        match $bytes {
            4 => $kernel::<4>,
            8 => $kernel::<8>,
            16 => $kernel::<16>,
            _ => $kernel::<0>,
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
    merges: &'a [u32],
    places: &'a [u32],
    /// The digit of the merged entries, if there are any.
    merged: Option<u8>,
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
            .take(if hop.places.is_empty() { usize::MAX } else { 0 })
            .enumerate()
            .for_each(|(digit, lane)| cursors[digit + 1] = cursors[digit] + lane.count * bytes);
        let merged = (!hop.merges.is_empty()).then_some(hop.outbound.len() as u8);
        Self { digits: hop.digits, merges: hop.merges, places: hop.places, merged, bytes, cursors }
    }

    pub fn deal(&mut self, values: &[u8], lanes: &mut [u8]) {
        if let Some(places) = self.next_places(values) {
            return for_size!(self.bytes, scatter_sized)(values, self.bytes, places, lanes);
        }
        deal(values, self.bytes, self.next_digits(values), self.merged, &mut self.cursors, lanes);
    }

    /// If the next entries all take one lane, passes over them, and returns their places for the caller to fill.
    #[inline]
    pub fn skip_if_in_one_lane(&mut self, count: usize) -> Option<Range<usize>> {
        let (run, rest) = self.digits.split_at_checked(count)?;
        let &digit = run.first().filter(|&first| Some(first) == run.last())?;
        if run.iter().fold(0, |differences, other| differences | other ^ digit) != 0 {
            return None;
        }
        let cursor = &mut self.cursors[usize::from(digit) % MAX_LANES];
        let start = *cursor / self.bytes;
        (*cursor, self.digits) = (*cursor + count * self.bytes, rest);
        Some(start..start + count)
    }

    /// Undoes [`deal`](Self::deal). A merged entry gets its twin's value, so their own lane is not read.
    pub fn collect(&mut self, values: &mut [u8], lanes: &[u8]) {
        if let Some(places) = self.next_places(values) {
            return gather(values, self.bytes, places, lanes);
        }
        let (digits, collect) = (self.next_digits(values), for_size!(self.bytes, collect_sized));
        self.merges = collect(values, self.bytes, digits, self.merged, self.merges, &mut self.cursors, lanes);
    }

    fn next_places(&mut self, values: &[u8]) -> Option<&'a [u32]> {
        if self.digits.is_empty() { self.places.split_off(..values.len() / self.bytes) } else { None }
    }

    fn next_digits(&mut self, values: &[u8]) -> &'a [u8] {
        self.digits.split_off(..values.len() / self.bytes).expect("a digit for each entry")
    }
}

/// Digits are compared this many at a time.
const RUN: usize = 64;

/// A bit for each digit that equals `lane`.
#[inline(always)]
fn in_lane(digits: &[u8; RUN], lane: u8) -> u64 {
    let quarters = digits.as_chunks().0.iter().map(|&quarter| u8x16::from(quarter).simd_eq(u8x16::splat(lane)));
    quarters.rfold(0, |bits, equal| bits << 16 | u64::from(equal.to_bitmask()))
}

#[inline(always)]
fn each_bit(mut bits: u64, mut visit: impl FnMut(usize)) {
    while bits != 0 {
        visit(bits.trailing_zeros() as usize);
        bits &= bits - 1;
    }
}

/// Calls `copy` with each entry's offset in a run, its place in the lanes and its size, and moves the cursors on.
///
/// A cursor in memory is slow when many entries share it. So a run that has one lane, as those of a shift do, is one
/// copy, and merged entries take their places from `place_merged`.
#[inline(always)]
fn walk(
    digits: &[u8],
    bytes: usize,
    merged: Option<u8>,
    cursors: &mut Cursors,
    mut place_merged: impl FnMut() -> usize,
    mut copy: impl FnMut(usize, usize, usize),
) {
    let mut advance = |digit: u8, bytes: usize| {
        let cursor = &mut cursors[usize::from(digit) % MAX_LANES];
        std::mem::replace(cursor, *cursor + bytes)
    };
    match (<&[u8; RUN]>::try_from(digits), merged) {
        (Ok(run), Some(merged)) => {
            let are_merged = in_lane(run, merged);
            each_bit(!are_merged, |at| copy(at * bytes, advance(run[at], bytes), bytes));
            each_bit(are_merged, |at| copy(at * bytes, place_merged(), bytes));
        }
        (Ok(run), None) if in_lane(run, run[0]) == u64::MAX => copy(0, advance(run[0], RUN * bytes), RUN * bytes),
        (Ok(run), None) => (0..RUN).for_each(|at| copy(at * bytes, advance(run[at], bytes), bytes)),
        (Err(_), _) => {
            for (at, &digit) in digits.iter().enumerate() {
                copy(at * bytes, if merged == Some(digit) { place_merged() } else { advance(digit, bytes) }, bytes);
            }
        }
    }
}

/// Copies each entry to its lane's cursor, and moves the cursor on.
pub(super) fn deal(
    entries: &[u8],
    bytes: usize,
    digits: &[u8],
    merged: Option<u8>,
    cursors: &mut Cursors,
    lanes: &mut [u8],
) {
    if bytes > 0 {
        for_size!(bytes, deal_sized)(entries, bytes, digits, merged, cursors, lanes);
    }
}

#[inline(never)]
fn deal_sized<const BYTES: usize>(
    entries: &[u8],
    bytes: usize,
    digits: &[u8],
    merged: Option<u8>,
    cursors: &mut Cursors,
    lanes: &mut [u8],
) {
    let bytes = if BYTES > 0 { BYTES } else { bytes };
    let mut end = merged.map_or(0, |merged| cursors[usize::from(merged)]);
    for (first, digits) in (0..).step_by(RUN * bytes).zip(digits.chunks(RUN)) {
        let entries = &entries[first..][..digits.len() * bytes];
        let at_end = || {
            end += bytes;
            end - bytes
        };
        walk(digits, bytes, merged, cursors, at_end, |entry, place, len| {
            lanes[place..place + len].copy_from_slice(&entries[entry..entry + len]);
            prefetch(lanes, place + LANE_AHEAD_BYTES);
        });
    }
    if let Some(merged) = merged {
        cursors[usize::from(merged)] = end;
    }
}

/// Returns the twins that remain.
#[inline(never)]
fn collect_sized<'a, const BYTES: usize>(
    entries: &mut [u8],
    bytes: usize,
    digits: &[u8],
    merged: Option<u8>,
    twins: &'a [u32],
    cursors: &mut Cursors,
    lanes: &[u8],
) -> &'a [u32] {
    let bytes = if BYTES > 0 { BYTES } else { bytes };
    let mut twins = twins.iter();
    for (first, digits) in (0..).step_by(RUN * bytes).zip(digits.chunks(RUN)) {
        let entries = &mut entries[first..][..digits.len() * bytes];
        let of_twin = || *twins.next().expect("a twin for each merged entry") as usize * bytes;
        walk(digits, bytes, merged, cursors, of_twin, |entry, place, len| {
            entries[entry..entry + len].copy_from_slice(&lanes[place..place + len]);
            prefetch(lanes, place + LANE_AHEAD_BYTES);
        });
    }
    twins.as_slice()
}

/// Fills `entries` with the ones at these places of `all`.
#[inline]
fn gather(entries: &mut [u8], bytes: usize, places: &[u32], all: &[u8]) {
    if bytes > 0 {
        for_size!(bytes, gather_sized)(entries, bytes, places, all);
    }
}

fn gather_sized<const BYTES: usize>(entries: &mut [u8], bytes: usize, places: &[u32], all: &[u8]) {
    let bytes = if BYTES > 0 { BYTES } else { bytes };
    for (entry, &place) in entries.chunks_exact_mut(bytes).zip(places) {
        entry.copy_from_slice(&all[place as usize * bytes..][..bytes]);
    }
}

fn scatter_sized<const BYTES: usize>(entries: &[u8], bytes: usize, places: &[u32], all: &mut [u8]) {
    let bytes = if BYTES > 0 { BYTES } else { bytes };
    for (entry, &place) in entries.chunks_exact(bytes).zip(places) {
        all[place as usize * bytes..][..bytes].copy_from_slice(entry);
    }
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
