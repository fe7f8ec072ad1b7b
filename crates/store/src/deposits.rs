//! Bytes that a rank hands over between two cuts, so that it need not hold them and no cut need write them.
//!
//! A *deposit* shortens a stream and appends to it. It is part of no commit until a cut edits that stream. The index then
//! shows an ordinary cut, whose bytes happen to be on the disk already.

use std::io;
use std::ops::Range;

use hashferry_control::Edit;

use crate::data_file::{self, Extent};
use crate::live::{Part, State, Store, misuse};
use crate::shipment::Shipment;

/// What deposits have made of a stream: its first bytes as of the last cut, and then others.
pub struct Deposited {
    pub kept_bytes: u64,
    pub tail: Vec<Extent>,
    pub tail_bytes: u64,
}

impl Deposited {
    /// Takes the part that an edit keeps, and returns how many bytes leave the tail.
    fn shorten(&mut self, rank: u32, Edit { stream, keep, .. }: &Edit) -> io::Result<u64> {
        let (old_bytes, old_tail_bytes) = (self.kept_bytes + self.tail_bytes, self.tail_bytes);
        if keep.start > 0 || keep.end > old_bytes {
            return Err(misuse(format!("rank {rank} keeps bytes {keep:?} of the {old_bytes} deposited in {stream:?}")));
        }
        self.kept_bytes = self.kept_bytes.min(keep.end);
        self.tail_bytes = keep.end - self.kept_bytes;
        if self.tail_bytes < old_tail_bytes {
            self.tail = data_file::slice(&self.tail, 0..self.tail_bytes);
        }
        Ok(old_tail_bytes - self.tail_bytes)
    }
}

/// The part of a range before a place, and the rest counted from there.
fn split(range: &Range<u64>, at: u64) -> (Range<u64>, Range<u64>) {
    (range.start.min(at)..range.end.min(at), range.start.saturating_sub(at)..range.end.saturating_sub(at))
}

impl Part {
    /// Where a range of a stream lies after so many of the pending cuts.
    fn locate_after(&self, cuts: usize, stream: &str, mut range: Range<u64>) -> Vec<Extent> {
        let edits_it = |shipment: &Shipment| shipment.cut.edits.iter().any(|edit| edit.stream == stream);
        let Some(last) = self.pending.range(..cuts).rposition(edits_it).filter(|_| !range.is_empty()) else {
            return data_file::slice(self.base.get(stream).map_or(&[], |extents| extents), range);
        };
        let (shipment, mut extents, mut offset) = (&self.pending[last], Vec::new(), 0);
        for edit in &shipment.cut.edits {
            if edit.stream == stream {
                let (first, (kept, rest)) = (edit.keep.start, split(&range, edit.keep.end - edit.keep.start));
                let (new, rest) = split(&rest, edit.append_bytes);
                extents.extend(self.locate_after(last, stream, first + kept.start..first + kept.end));
                extents.extend(data_file::slice(&shipment.appended, offset + new.start..offset + new.end));
                range = rest;
            }
            offset += edit.append_bytes;
        }
        extents
    }
}

impl State {
    pub fn add_deposit(&mut self, Shipment { rank, cut, appended, .. }: Shipment) -> io::Result<()> {
        let part = self.part(rank)?;
        let [edit] = &cut.edits[..] else { return Err(misuse(format!("a deposit of rank {rank} is not one edit"))) };
        let kept_bytes = part.lengths.get(edit.stream.as_str()).copied().unwrap_or(0);
        let untouched = Deposited { kept_bytes, tail: Vec::new(), tail_bytes: 0 };
        let deposited = part.deposited.entry(edit.stream.clone()).or_insert(untouched);
        let dropped_bytes = deposited.shorten(rank, edit)?;
        deposited.tail.extend(appended);
        deposited.tail_bytes += edit.append_bytes;
        // No cut will come to take in a stream that has come and gone since the last.
        if kept_bytes + deposited.tail_bytes == 0 {
            part.deposited.remove(&edit.stream);
        }
        self.live_bytes = self.live_bytes + edit.append_bytes - dropped_bytes;
        self.note_dead(dropped_bytes);
        Ok(())
    }

    /// Rewrites a cut as if it had brought the deposits of the streams that it edits.
    pub fn fold_deposits(&mut self, shipment: &mut Shipment) -> io::Result<()> {
        let (brought, mut offset) = (std::mem::take(&mut shipment.appended), 0);
        let mut copied_bytes = 0;
        for edits in shipment.cut.edits.chunk_by_mut(|a, b| a.stream == b.stream) {
            let start = offset;
            offset += edits.iter().map(|edit| edit.append_bytes).sum::<u64>();
            let Some(mut deposited) = self.part(shipment.rank)?.deposited.remove(&edits[0].stream) else { continue };
            let [edit] = edits else {
                return Err(misuse(format!("rank {} edits a stream with deposits twice in a cut", shipment.rank)));
            };
            self.live_bytes -= deposited.tail_bytes;
            self.note_dead(deposited.shorten(shipment.rank, edit)?);
            (edit.keep, edit.append_bytes) = (0..deposited.kept_bytes, deposited.tail_bytes + edit.append_bytes);
            deposited.tail.iter().for_each(|extent| extent.data_file.note_cut());
            shipment.appended.extend(data_file::slice(&brought, copied_bytes..start).into_iter().chain(deposited.tail));
            copied_bytes = start;
        }
        shipment.appended.extend(data_file::slice(&brought, copied_bytes..offset));
        Ok(())
    }
}

impl Store {
    /// Where a range of a stream lies after all of the rank's cuts and deposits, if the stream has it.
    pub fn locate_deposited(&self, rank: u32, stream: &str, range: Range<u64>) -> Option<Vec<Extent>> {
        let state = self.state();
        let part = state.parts.get(&rank)?;
        let deposited = part.deposited.get(stream);
        let (cut, tail) = split(&range, deposited.map_or(u64::MAX, |deposited| deposited.kept_bytes));
        let mut extents = part.locate_after(part.pending.len(), stream, cut);
        extents.extend(deposited.into_iter().flat_map(|deposited| data_file::slice(&deposited.tail, tail.clone())));
        (Some(data_file::length(&extents)) == range.end.checked_sub(range.start)).then_some(extents)
    }
}
