//! Small frames from many ranks, which one rank has asked for together.
//!
//! A *sheaf* is only a cheaper way to carry frames. Each of its *lanes* counts as a whole frame from its sender to its
//! receiver, in order with all others between the two. So either end may use sheaves while the other does not.

use std::io;

use super::{Queue, Record};
use crate::shared::Tally;
use crate::wire::{FRAME_HEADER_BYTES, HEAD_BYTES, Head, Kind, SheafLane, TERMS_BYTES, Terms, frame_header, malformed};

/// A whole frame.
#[derive(Clone, Copy)]
pub(super) struct SmallFrame<'a> {
    pub from: u32,
    pub terms: &'a Terms,
    pub payload: &'a [u8],
}

impl SmallFrame<'_> {
    /// What it takes of its sender's credit.
    pub fn bytes(&self) -> u32 {
        (FRAME_HEADER_BYTES + self.payload.len()) as u32
    }

    pub fn to_piece(self, to: u32) -> Record {
        let mut piece = Head::new(Kind::LastPiece, self.from, to, 0, self.bytes() as usize).record();
        piece.extend(frame_header(self.terms, self.payload.len()));
        piece.extend(self.payload);
        piece.into()
    }
}

/// A lane that has been asked for.
struct Slot {
    from: u32,
    /// `None` once it has come.
    bytes: Option<u16>,
    sheaf: u32,
    offset: u32,
}

/// The record that will answer a wish, and the lanes that it lacks.
struct Wanted {
    record: Vec<u8>,
    missing: usize,
}

/// One rank's sheaves.
#[derive(Default)]
pub(super) struct Sheaves {
    /// By sender, ascending. They go once all have come.
    slots: Vec<Slot>,
    /// Those before it have come.
    first_missing: usize,
    wanted: Vec<Wanted>,
    /// Lanes that have come before their wish, oldest first: each sender, and its place in `early_bytes`.
    early: Vec<(u32, std::ops::Range<u32>)>,
    /// The terms and the payload of each.
    early_bytes: Vec<u8>,
}

impl Sheaves {
    /// The senders must ascend, also beyond those of wishes that are still open.
    pub fn want(&mut self, wish: Head, terms: &Terms, lanes: &[SheafLane], tally: Tally<'_>) -> io::Result<()> {
        let mut offset = (HEAD_BYTES + FRAME_HEADER_BYTES) as u32;
        for &SheafLane { rank: from, bytes } in lanes {
            if self.slots.last().is_some_and(|last| last.from >= from) {
                return Err(malformed());
            }
            self.slots.push(Slot { from, bytes: Some(bytes), sheaf: self.wanted.len() as u32, offset });
            offset += u32::from(bytes);
        }
        let frame_bytes = offset as usize - HEAD_BYTES;
        let mut record = Head::new(Kind::Spread, wish.from, wish.to, wish.number, frame_bytes).record();
        record.extend(frame_header(terms, frame_bytes - FRAME_HEADER_BYTES));
        record.resize(offset as usize, 0);
        self.wanted.push(Wanted { record, missing: lanes.len() });
        tally.note_awaited(self.slots.get(self.first_missing).map(|slot| slot.from));
        Ok(())
    }

    /// The slot that waits for a rank's frame. Where few ranks are left out, it can be in only a few places.
    #[inline]
    pub fn slot_of(&self, from: u32) -> Option<usize> {
        let (first, last) = (self.slots.first()?.from, self.slots.last()?.from);
        let end = self.slots.len().min(from.checked_sub(first)? as usize + 1);
        let start = (self.slots.len() - 1).saturating_sub(last.checked_sub(from)? as usize);
        let slot = start + self.slots[start..end].binary_search_by_key(&from, |slot| slot.from).ok()?;
        self.slots[slot].bytes.map(|_| slot)
    }

    /// If the frame is not the one that the rank expects, the rank gets only its header, and says what is wrong.
    #[inline]
    pub fn fill(&mut self, slot: usize, frame: SmallFrame<'_>, to_rank: &mut Queue, tally: Tally<'_>) {
        let Slot { bytes, sheaf, offset, .. } = &mut self.slots[slot];
        let Wanted { record, missing } = &mut self.wanted[*sheaf as usize];
        if bytes.map(usize::from) != Some(frame.payload.len()) || !record[HEAD_BYTES..].starts_with(frame.terms) {
            return self.refuse(slot, &frame_header(frame.terms, frame.payload.len()), to_rank);
        }
        record[*offset as usize..][..frame.payload.len()].copy_from_slice(frame.payload);
        (*bytes, *missing) = (None, *missing - 1);
        if *missing == 0 {
            to_rank.push(std::mem::take(record));
        }
        if slot == self.first_missing {
            self.first_missing += self.slots[slot..].iter().take_while(|slot| slot.bytes.is_none()).count();
            tally.note_awaited(self.slots.get(self.first_missing).map(|slot| slot.from));
            if self.first_missing == self.slots.len() {
                (self.slots, self.wanted, self.first_missing) = Default::default();
            }
        }
    }

    #[cold]
    fn refuse(&self, slot: usize, header: &[u8], to_rank: &mut Queue) {
        let Slot { from, sheaf, .. } = self.slots[slot];
        let Head { to, number, .. } = Head::of(&self.wanted[sheaf as usize].record);
        to_rank.push(Record::copied(Head::new(Kind::Spread, from, to, number, header.len()), header));
    }

    /// Keeps a frame that nobody has asked for yet.
    #[inline]
    pub fn keep(&mut self, frame: SmallFrame<'_>) {
        let start = self.early_bytes.len() as u32;
        self.early_bytes.extend_from_slice(frame.terms);
        self.early_bytes.extend_from_slice(frame.payload);
        self.early.push((frame.from, start..self.early_bytes.len() as u32));
    }

    pub fn keeps_any_of(&self, from: u32) -> bool {
        self.early.iter().any(|(sender, _)| *sender == from)
    }

    /// Shows `take` the frames that are kept, oldest first, and forgets those for which it returns true.
    pub fn sift(&mut self, mut take: impl FnMut(&mut Self, SmallFrame<'_>) -> bool) {
        let (mut early, mut bytes) = (std::mem::take(&mut self.early), std::mem::take(&mut self.early_bytes));
        let mut end = 0;
        early.retain_mut(|(from, place)| {
            let old = place.start as usize..place.end as usize;
            let (terms, payload) = bytes[old.clone()].split_first_chunk::<TERMS_BYTES>().expect("it was kept so");
            let is_kept = !take(self, SmallFrame { from: *from, terms, payload });
            if is_kept {
                if old.start != end {
                    bytes.copy_within(old.clone(), end);
                }
                (*place, end) = (end as u32..(end + old.len()) as u32, end + old.len());
            }
            is_kept
        });
        if !early.is_empty() {
            bytes.truncate(end);
            (self.early, self.early_bytes) = (early, bytes);
        }
    }
}
