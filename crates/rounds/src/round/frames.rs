//! The frames of a round that is being built.
//!
//! A frame holds its record count, what follows this pass, and then columns: hashes (unless this is the
//! last hop), tags or lengths (if the records have them), and the records.

use std::mem;

use hashferry_router::wire::take_number;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::build::Receiver;
use super::{Arrivals, Records, segments, sort};
use crate::Result;
use crate::limits::{ARRIVING_BYTES, MAX_LANES};
use crate::memory::{Budget, Buffer};

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct FrameHead {
    pub count: u32,
    sequel: u32,
}

impl FrameHead {
    pub fn sequel(self) -> Sequel {
        match self.sequel {
            0 => Sequel::None,
            1 => Sequel::Pass,
            _ => Sequel::CrowdedPass,
        }
    }
}

/// What follows a pass. It is the greatest that any rank asks for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sequel {
    None,
    Pass,
    /// See [`crowding`](super::crowding).
    CrowdedPass,
}

/// The records that a rank holds between two hops.
pub(super) struct Columns {
    count: usize,
    hashes: Buffer<u8>,
    marks: Buffer<u8>,
    bytes: Buffer<u8>,
}

impl Columns {
    pub fn new(budget: &Budget) -> Self {
        let column = || Buffer::named(budget, "a round's records");
        Self { count: 0, hashes: column(), marks: column(), bytes: column() }
    }

    pub fn clear(&mut self) {
        self.count = 0;
        [&mut self.hashes, &mut self.marks, &mut self.bytes].into_iter().for_each(Buffer::clear);
    }

    /// Trades the largest column's memory for another buffer's.
    pub fn trade(&mut self, other: &mut Buffer<u8>) {
        mem::swap(&mut self.bytes, other);
    }

    pub fn as_records(&self, form: &Records<'_>) -> Records<'_> {
        let marks = form.marks.map(|_| self.marks.view());
        Records { hashes: self.hashes.view(), bytes: &self.bytes, width: form.width, marks, element: form.element }
    }

    /// Appends a frame's records, and returns its head. `None` means that the frame is malformed.
    pub fn take(&mut self, frame: &[u8], form: &Records<'_>, has_hashes: bool) -> Result<Option<FrameHead>> {
        let Ok((head, body)) = FrameHead::read_from_prefix(frame) else { return Ok(None) };
        Ok(self.append(head.count as usize, body, form, has_hashes)?.then_some(head))
    }

    /// Appends `count` records from their columns. Returns false if those are malformed.
    #[inline]
    fn append(&mut self, count: usize, body: &[u8], form: &Records<'_>, has_hashes: bool) -> Result<bool> {
        let split = || {
            let column = |present: bool| 4 * count * usize::from(present);
            let (hashes, rest) = body.split_at_checked(column(has_hashes))?;
            let (marks, bytes) = rest.split_at_checked(column(form.marks.is_some()))?;
            let expected = match form.width {
                Some(width) => width.checked_mul(count)?,
                None => marks.as_chunks().0.iter().map(|&length| u32::from_ne_bytes(length) as usize).sum(),
            };
            (bytes.len() == expected).then_some([hashes, marks, bytes])
        };
        let Some(parts) = split() else { return Ok(false) };
        self.count += count;
        for (column, part) in [&mut self.hashes, &mut self.marks, &mut self.bytes].into_iter().zip(parts) {
            if !part.is_empty() {
                column.extend_from_slice(part)?;
            }
        }
        Ok(true)
    }

    /// Appends a lane of a spread, and hands the records on whenever there are enough.
    #[inline]
    pub fn pass_on(&mut self, count: usize, lane: &[u8], form: &Records<'_>, receive: Receiver<'_>) -> Result<()> {
        if !self.append_lane(count, lane, form)? {
            return Err(segments::malformed());
        }
        if self.bytes.len() + self.marks.len() >= ARRIVING_BYTES {
            self.hand_to(receive, form)?;
            self.clear();
        }
        Ok(())
    }

    /// In a lane of a spread, each record follows its tag or its length. Returns false if it is malformed.
    #[inline]
    fn append_lane(&mut self, count: usize, mut lane: &[u8], form: &Records<'_>) -> Result<bool> {
        if form.marks.is_none() {
            return self.append(count, lane, form, false);
        }
        let (start, mut filled) = (self.bytes.len(), 0);
        let (marks, room) = (self.marks.extend_by(4 * count)?, self.bytes.extend_by(lane.len())?);
        let mut next = || match form.width {
            Some(width) => Some((*lane.split_off(..4)?.first_chunk()?, lane.split_off(..width)?)),
            None => take_number(&mut lane)
                .and_then(|length| Some(((length as u32).to_ne_bytes(), lane.split_off(..length)?))),
        };
        for place in marks.as_chunks_mut().0 {
            let Some((mark, record)) = next() else { return Ok(false) };
            match <[u8; 8]>::try_from(record) {
                Ok(word) => room[filled..][..8].copy_from_slice(&word),
                Err(_) => room[filled..][..record.len()].copy_from_slice(record),
            }
            (*place, filled) = (mark, filled + record.len());
        }
        self.bytes.truncate(start + filled);
        self.count += count;
        Ok(lane.is_empty())
    }

    /// Shows the records to the solver, if there are any.
    pub fn hand_to(&self, receive: Receiver<'_>, form: &Records<'_>) -> Result<()> {
        let arrivals = Arrivals { count: self.count, bytes: &self.bytes, width: form.width, marks: self.marks.view() };
        if arrivals.is_empty() { Ok(()) } else { receive(arrivals) }
    }
}

/// Lays out a frame for each lane, back to back, and returns where each ends. The last is that of merged records.
pub(super) fn write_frames(
    records: &Records<'_>,
    digits: &[u8],
    counts: &[usize],
    with_hashes: bool,
    sequel: Sequel,
    frames: &mut Buffer<u8>,
) -> Result<sort::Cursors> {
    let mut record_bytes = [0; MAX_LANES];
    match records.lengths() {
        Some(lengths) => {
            digits.iter().zip(lengths).for_each(|(&d, &length)| record_bytes[usize::from(d)] += length as usize)
        }
        None => record_bytes.iter_mut().zip(counts).for_each(|(bytes, &count)| *bytes = records.bytes_of(0..count)),
    }
    let columns = [Some(records.hashes).filter(|_| with_hashes), records.marks];
    let column_bytes = 4 * columns.iter().flatten().count();
    let (mut cursors, mut end) = ([0; MAX_LANES], 0);
    for (lane, &count) in counts.iter().enumerate() {
        cursors[lane] = end + size_of::<FrameHead>();
        end = cursors[lane] + count * column_bytes + record_bytes[lane];
    }
    frames.set_len(end)?;
    for (&count, &cursor) in counts.iter().zip(&cursors) {
        let head = FrameHead { count: count as u32, sequel: sequel as u32 };
        frames[cursor - mem::size_of_val(&head)..cursor].copy_from_slice(head.as_bytes());
    }
    let merged = counts.last().filter(|&&count| count > 0).map(|_| counts.len() as u8 - 1);
    // Each column starts where the one before it ended.
    for column in columns.into_iter().flatten() {
        sort::deal(column.as_bytes(), 4, digits, merged, &mut cursors, frames);
    }
    match (records.lengths(), counts.iter().position(|&count| count == digits.len())) {
        (_, Some(only)) => {
            frames[cursors[only]..][..records.bytes.len()].copy_from_slice(records.bytes);
            cursors[only] += records.bytes.len();
        }
        (Some(lengths), _) => sort::deal_ragged(records.bytes, lengths, digits, &mut cursors, frames),
        (None, _) => sort::deal(records.bytes, records.width.unwrap_or(0), digits, merged, &mut cursors, frames),
    }
    Ok(cursors)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 4096, rng_seed: RngSeed::Fixed(3), ..Default::default() })]

        #[test]
        fn any_frame_is_refused_or_holds_whole_records(
            words in prop::collection::vec(prop_oneof![9 => 0u32..5, 1 => any::<u32>()], 0..10),
            width in prop::option::of(0usize..9),
            has_hashes: bool,
        ) {
            let form = Records { hashes: &[], bytes: &[], width, marks: width.is_none().then_some(&[]), element: "" };
            let mut columns = Columns::new(&Budget::unlimited());
            if columns.take(words.as_bytes(), &form, has_hashes).unwrap().is_some() {
                prop_assert_eq!(columns.as_records(&form).bytes_of(0..columns.count), columns.bytes.len());
            } else {
                prop_assert_eq!(columns.count, 0);
            }
            columns.clear();
            if columns.append_lane(2, words.as_bytes(), &form).unwrap() {
                prop_assert_eq!(columns.as_records(&form).bytes_of(0..2), columns.bytes.len());
            }
        }
    }
}
