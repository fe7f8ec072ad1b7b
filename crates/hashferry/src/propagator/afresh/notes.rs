//! Bytes of the solver's own that are committed with the propagator. Their pages are dealt out to the ranks in turn.

use serde::{Deserialize, Serialize};

use super::Position;
use crate::error::require;
use crate::propagator::{Algebra, Propagator};
use crate::{Buffer, Result, Save, Saved, World};

/// A read moves one page at a time, and a rank holds at most one more than its share.
const PAGE_BYTES: usize = 16 << 10;

/// All ranks have the same.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Header {
    bytes: u64,
    pages: u64,
    /// The digest of the circuit whose terms were committed before there were notes.
    earlier_circuit: Option<u64>,
}

pub struct Notes {
    header: Header,
    /// This rank's pages, and the number of each.
    pages: Buffer<[u8; PAGE_BYTES]>,
    numbers: Buffer<u64>,
}

impl Notes {
    /// After a resize, each rank takes the pages of the old ranks that it inherits from.
    pub fn restore(world: &mut World) -> Result<Self> {
        let budget = world.budget();
        let mut notes = Self { header: Header::default(), pages: Buffer::new(budget), numbers: Buffer::new(budget) };
        if world.inherited_size().is_none() {
            return notes.take(world.saved()).map(|()| notes);
        }
        for old_rank in world.inherited_ranks() {
            notes.take(world.inherited(old_rank)?)?;
        }
        notes.header = world.broadcast_value(&notes.header)?;
        Ok(notes)
    }

    fn take(&mut self, mut saved: Saved<'_>) -> Result<()> {
        let Some(header) = saved.optional_value("notes")? else {
            self.header.earlier_circuit = saved.optional_value::<Position>("propagation")?.map(|at| at.circuit);
            return Ok(());
        };
        self.header = header;
        let numbers = saved.array::<u64>("numbers of pages of notes")?;
        self.numbers.extend_from_slice(&numbers)?;
        saved.read_into("pages of notes", 0, self.pages.extend_by(numbers.len())?)
    }

    pub fn is_empty(&self) -> bool {
        self.header.pages == 0 && self.header.earlier_circuit.is_none()
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("notes", &self.header)
            .append("pages of notes", &self.pages)
            .append("numbers of pages of notes", &self.numbers);
    }

    fn place_of(&self, number: u64) -> Option<usize> {
        self.numbers.iter().rposition(|&own| own == number)
    }
}

/// The pieces of a run of bytes that lie in one page each: the page's number, where they start in it, and how many.
fn pieces(mut start: u64, bytes: usize) -> impl Iterator<Item = (u64, usize, usize)> {
    let end = start + bytes as u64;
    std::iter::from_fn(move || {
        let (number, within) = (start / PAGE_BYTES as u64, start as usize % PAGE_BYTES);
        let count = (PAGE_BYTES - within).min((end - start) as usize);
        start += count as u64;
        (count > 0).then_some((number, within, count))
    })
}

impl<A: Algebra> Propagator<A> {
    /// The length of the *notes*: bytes of the solver's own that every commit holds, also after a resize. Each rank
    /// holds its share of them.
    pub fn notes_bytes(&self) -> u64 {
        self.state.afresh.notes.header.bytes
    }

    /// Replaces the notes from `start` on. All ranks must call it, with the same bytes.
    pub fn write_notes(&mut self, world: &mut World, start: u64, mut bytes: &[u8]) -> Result<()> {
        let notes = &mut self.state.afresh.notes;
        require!(start <= notes.header.bytes, "the notes have only {} bytes", notes.header.bytes);
        // A journal would bring back the notes of its image.
        world.discard_journal();
        notes.header.bytes = start + bytes.len() as u64;
        for (number, within, count) in pieces(start, bytes.len()) {
            if number == notes.header.pages {
                notes.header.pages += 1;
                if number % u64::from(world.size()) == u64::from(world.rank()) {
                    notes.pages.push([0; PAGE_BYTES])?;
                    notes.numbers.push(number)?;
                }
            }
            let piece = bytes.split_off(..count).expect("the pieces add up");
            if let Some(place) = notes.place_of(number) {
                notes.pages[place][within..][..count].copy_from_slice(piece);
            }
        }
        Ok(())
    }

    /// Fills `into` from the notes, on every rank. All ranks must call it.
    pub fn read_notes(&self, world: &mut World, start: u64, mut into: &mut [u8]) -> Result<()> {
        let (notes, end) = (&self.state.afresh.notes, start.saturating_add(into.len() as u64));
        require!(end <= notes.header.bytes, "the notes have only {} bytes", notes.header.bytes);
        for (number, within, count) in pieces(start, into.len()) {
            let (piece, mut holder) = (into.split_off_mut(..count).expect("the pieces add up"), [0]);
            if let Some(place) = notes.place_of(number) {
                piece.copy_from_slice(&notes.pages[place][within..][..count]);
                holder = [world.rank()];
            }
            world.all_reduce(&mut holder, u32::max)?;
            world.broadcast(holder[0], piece)?;
        }
        Ok(())
    }

    /// Whether a version without notes committed this job after it had [grown](Self::grow), and so kept no gates.
    pub fn has_lost_gates(&self) -> bool {
        self.state.afresh.notes.header.earlier_circuit.is_some_and(|digest| digest != self.circuit.digest())
    }
}
