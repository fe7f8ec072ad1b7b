//! All of a rank's layer records, [framed](crate::layer::frame) and back to back on a shelf.
//!
//! A few records make one of the shelf's strings, and the newest are in the open one. A replay finds its record in the
//! string at hand, so a sweep pays for a fetch and a checksum only once in each.
//!
//! Layers that are dropped from the end leave at once. Those at the start leave memory at once. The disk keeps them, and those
//! in the middle stay, until there are enough to pay for copying the others to a new shelf.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};

use serde::{Deserialize, Serialize};

use crate::bounds::LIVE_PER_DROPPED_LAYER_BYTES;
use crate::error::require;
use crate::layer::{Handles, Layer, StoredLayers, WriteRecord, frame, unframe};
use crate::limits::{LAYER_STRING_BYTES, LAYER_STRING_RECORDS};
use crate::shelf::{Shelf, Sweep};
use crate::{Buffer, Error, Result};

/// Where a commit has the records.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    pub stream: String,
    /// The bytes before this one are of no use.
    pub start: u64,
}

/// A place between two records.
#[derive(Clone, Copy)]
struct Mark {
    previous_handle: u64,
    /// Within its string.
    offset: usize,
}

/// A reader, with the marks of its string at hand. Those are before each record and after the last.
#[derive(Default)]
struct Finger {
    sweep: Sweep,
    marks: Vec<Mark>,
}

pub(crate) struct Arena {
    handles: Handles,
    shelf: Shelf,
    /// For each string, the open one included, the handle of the record before it.
    handles_before: Vec<u64>,
    /// The shelf has forgotten those before this one.
    first_string: usize,
    last_recorded: u64,
    open_records: usize,
    /// Of the records of dropped layers that the shelf's stream still has.
    dropped_bytes: u64,
    /// For replays.
    finger: Finger,
    /// For callers that only borrow the world.
    shared_finger: Mutex<Finger>,
    /// What went wrong in a drop, which has no way to say so.
    failure: Option<Error>,
}

impl Arena {
    /// On an empty shelf.
    pub fn new(shelf: Shelf) -> Self {
        Self {
            handles: Handles::default(),
            shelf,
            handles_before: vec![0],
            first_string: 0,
            last_recorded: 0,
            open_records: 0,
            dropped_bytes: 0,
            finger: Finger::default(),
            shared_finger: Mutex::default(),
            failure: None,
        }
    }

    /// On an empty shelf whose stream has these layers, from the byte `start` on. It reads them once, to find the strings.
    pub fn restore(shelf: Shelf, start: u64, mut stored: StoredLayers<'_>) -> Result<Self> {
        let mut arena = Self { handles: stored.handles.clone(), dropped_bytes: start, ..Self::new(shelf) };
        if start > 0 {
            arena.shelf.start_after(start)?;
            arena.handles_before.push(0);
        }
        (arena.first_string, arena.last_recorded) = (arena.shelf.len(), arena.handles.before_first);
        arena.handles_before[arena.first_string] = arena.last_recorded;
        while let Some((layer, bytes)) = stored.next_record()? {
            arena.add_framed(layer, |open| stored.take_framed(layer, open.extend_by(bytes)?))?;
            arena.dropped_bytes += if arena.handles.has(layer) { 0 } else { bytes as u64 };
        }
        Ok(arena)
    }

    /// Which layers it has.
    pub fn handles(&self) -> &Handles {
        &self.handles
    }

    /// What a cut must save.
    pub fn shelf(&self) -> Result<&Shelf> {
        self.check_is_sound().map(|()| &self.shelf)
    }

    /// What its records take with their index, wherever they lie.
    pub fn held_bytes(&self) -> u64 {
        self.shelf.held_bytes() + size_of_val(&self.handles_before[1..]) as u64
    }

    /// What an image says of the layers. The stream is empty if the image has none of their bytes.
    pub fn describe(&self, omits_layers: bool) -> (Handles, Whereabouts) {
        let mut handles = self.handles.clone();
        handles.before_first = self.handles_before[self.first_string];
        if omits_layers {
            handles.remove(std::iter::once(0..u64::MAX));
        }
        let edit = self.shelf.unsaved().filter(|_| !omits_layers && self.shelf.saved_bytes() > 0);
        let start = if omits_layers { 0 } else { self.shelf.start_of(self.first_string) };
        (handles, Whereabouts { stream: edit.map(|edit| edit.stream).unwrap_or_default(), start })
    }

    /// Leaves the handles before this one unused.
    pub fn skip_to(&mut self, next: Layer) {
        self.handles.skip_to(next);
    }

    /// Adds a layer, whose record is whatever `write` appends.
    pub fn append(&mut self, write: WriteRecord<'_>) -> Result<Layer> {
        self.check_is_sound()?;
        self.add(self.handles.next(), write).map(|()| self.handles.add())
    }

    fn add(&mut self, layer: Layer, write: WriteRecord<'_>) -> Result<()> {
        let gap = layer.0 - self.last_recorded;
        self.add_framed(layer, |open| {
            let start = open.len();
            write(open).and_then(|()| if open.len() > start { frame(open, start, gap) } else { Ok(()) })
        })
    }

    /// A full string is sealed only now, so that a build which replays its newest layer reads no volume.
    fn add_framed(&mut self, layer: Layer, write: impl FnOnce(&mut Buffer<u8>) -> Result<()>) -> Result<()> {
        if self.open_records == LAYER_STRING_RECORDS || self.shelf.open_bytes() >= LAYER_STRING_BYTES {
            self.lift_fingers();
            self.shelf.seal()?;
            self.handles_before.push(self.last_recorded);
            self.open_records = 0;
        }
        let (open, start) = (self.shelf.open().len(), self.shelf.open_bytes());
        write(self.shelf.open()).inspect_err(|_| self.shelf.open().truncate(open))?;
        if self.shelf.open_bytes() > start {
            (self.last_recorded, self.open_records) = (layer.0, self.open_records + 1);
        }
        Ok(())
    }

    /// Readers keep what the shelf had when they were made.
    fn lift_fingers(&mut self) {
        for finger in [&mut self.finger, self.shared_finger.get_mut().unwrap_or_else(PoisonError::into_inner)] {
            finger.sweep = Sweep::default();
            finger.marks.clear();
        }
    }

    fn check_is_sound(&self) -> Result<()> {
        self.failure.as_ref().map_or(Ok(()), |error| Err(error.again()))
    }

    /// Refuses a layer that was dropped, or never retained.
    #[inline]
    pub fn check_has(&self, layer: Layer) -> Result<()> {
        require!(self.handles.has(layer), "layer {} was never retained, or has been dropped", layer.0);
        Ok(())
    }

    /// This rank's record of a layer, which may be empty.
    pub fn record(&mut self, layer: Layer) -> Result<&[u8]> {
        self.check_has(layer).and_then(|()| self.check_is_sound())?;
        self.finger.record(&self.shelf, &self.handles_before, self.first_string, layer)
    }

    /// The same through a shared borrow.
    pub fn with_record<T>(&self, layer: Layer, visit: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        self.check_has(layer).and_then(|()| self.check_is_sound())?;
        visit(self.shared_finger().record(&self.shelf, &self.handles_before, self.first_string, layer)?)
    }

    fn shared_finger(&self) -> MutexGuard<'_, Finger> {
        self.shared_finger.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Shows the records of the layers from `first` on, but for the empty ones.
    pub fn each_record(&self, first: Layer, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.check_is_sound()?;
        let mut finger = Finger::default();
        for string in string_of(&self.handles_before, self.first_string, first.0)..self.handles_before.len() {
            finger.go_to(&self.shelf, string, self.handles_before[string])?;
            let mut wanted =
                finger.records(&self.shelf).filter(|(layer, _)| *layer >= first && self.handles.has(*layer));
            wanted.try_for_each(|(_, record)| visit(record))?;
        }
        Ok(())
    }

    /// Frees the layers in some ascending ranges of handles.
    pub fn drop_ranges(&mut self, ranges: impl IntoIterator<Item = Range<u64>>) {
        let dropped = self.handles.remove(ranges);
        if !dropped.is_empty() && self.failure.is_none() {
            self.failure = self.free(&dropped).err();
        }
    }

    fn free(&mut self, dropped: &[Range<u64>]) -> Result<()> {
        let Some(live) = self.handles.span() else {
            *self = Self { handles: std::mem::take(&mut self.handles), ..Self::new(self.shelf.successor()) };
            return Ok(());
        };
        for layers in dropped {
            self.dropped_bytes += self.place_before(layers.end)?.2 - self.place_before(layers.start)?.2;
        }
        self.cut_off(live.end)?;
        let (first_string, _, start) = self.place_before(live.start)?;
        self.forget_before(first_string);
        self.lift_fingers();
        let live_bytes = self.shelf.saved_bytes() - self.dropped_bytes;
        let is_due =
            self.dropped_bytes > live_bytes || (self.dropped_bytes - start) * LIVE_PER_DROPPED_LAYER_BYTES > live_bytes;
        if is_due { self.move_to_new_shelf() } else { Ok(()) }
    }

    /// The place before the first record of this handle or a later one: its string, its number there, and the bytes before it.
    fn place_before(&mut self, handle: u64) -> Result<(usize, usize, u64)> {
        let string = string_of(&self.handles_before, self.first_string, handle);
        self.finger.go_to(&self.shelf, string, self.handles_before[string])?;
        let number = self.finger.mark_before(handle);
        Ok((string, number, self.shelf.start_of(string) + self.finger.marks[number].offset as u64))
    }

    /// Frees the records from a handle on. What is left of their first string is open again.
    fn cut_off(&mut self, handle: u64) -> Result<()> {
        let (string, records, end) = self.place_before(handle)?;
        if end == self.shelf.saved_bytes() {
            return Ok(());
        }
        let Mark { previous_handle, offset } = self.finger.marks[records];
        let kept = self.finger.sweep.string(&self.shelf)[..offset].to_vec();
        self.dropped_bytes -= self.shelf.saved_bytes() - end;
        (self.last_recorded, self.open_records) = (previous_handle, records);
        self.lift_fingers();
        self.handles_before.truncate(string + 1);
        self.shelf.truncate(string);
        self.shelf.open().extend_from_slice(&kept)?;
        self.shelf.open().shrink_to_fit();
        Ok(())
    }

    fn forget_before(&mut self, string: usize) {
        self.shelf.forget_before(string);
        self.first_string = string;
    }

    /// The old shelf gives up its memory as the new one fills.
    fn move_to_new_shelf(&mut self) -> Result<()> {
        let mut new = Self::new(self.shelf.successor());
        for string in self.first_string..self.handles_before.len() {
            self.forget_before(string);
            self.finger.go_to(&self.shelf, string, self.handles_before[string])?;
            for (layer, record) in self.finger.records(&self.shelf).filter(|(layer, _)| self.handles.has(*layer)) {
                new.add(layer, &mut |open| open.extend_from_slice(record))?;
            }
        }
        *self = Self { handles: std::mem::take(&mut self.handles), ..new };
        Ok(())
    }
}

/// The string that has the first record of this handle or a later one, or else the open one.
fn string_of(handles_before: &[u64], first_string: usize, handle: u64) -> usize {
    first_string + handles_before[first_string + 1..].partition_point(|&before| before < handle)
}

impl Finger {
    #[inline]
    fn record<'a>(
        &'a mut self,
        shelf: &'a Shelf,
        handles_before: &[u64],
        first_string: usize,
        Layer(handle): Layer,
    ) -> Result<&'a [u8]> {
        let ends = self.marks.first().zip(self.marks.last());
        if !ends.is_some_and(|(first, last)| first.previous_handle < handle && handle <= last.previous_handle) {
            let string = string_of(handles_before, first_string, handle);
            self.go_to(shelf, string, handles_before[string])?;
        }
        let found = framed_at(self.sweep.string(shelf), self.marks[self.mark_before(handle)]);
        Ok(found.filter(|(next, _)| next.previous_handle == handle).map_or(&[], |(_, record)| record))
    }

    /// The open string may have grown since it was last at hand.
    fn go_to(&mut self, shelf: &Shelf, string: usize, previous_handle: u64) -> Result<()> {
        if self.marks.is_empty() || self.sweep.number() != string {
            self.marks.clear();
            self.sweep.go_to(shelf, string)?;
            self.marks.push(Mark { previous_handle, offset: 0 });
        }
        let bytes = self.sweep.string(shelf);
        while let Some((next, _)) = framed_at(bytes, self.marks[self.marks.len() - 1]) {
            self.marks.push(next);
        }
        Ok(())
    }

    /// The number of the mark before the first record of this handle or a later one.
    fn mark_before(&self, handle: u64) -> usize {
        self.marks[1..].partition_point(|mark| mark.previous_handle < handle)
    }

    /// Those of the string at hand.
    fn records<'a>(&'a self, shelf: &'a Shelf) -> impl Iterator<Item = (Layer, &'a [u8])> {
        let records = self.marks.iter().filter_map(|&mark| framed_at(self.sweep.string(shelf), mark));
        records.map(|(next, record)| (Layer(next.previous_handle), record))
    }
}

/// The mark after the record that follows a mark, and that record.
#[inline]
fn framed_at(string: &[u8], Mark { previous_handle, offset }: Mark) -> Option<(Mark, &[u8])> {
    let (handle, record) = unframe(&string[offset..], previous_handle)?;
    Some((Mark { previous_handle: handle, offset: offset + record.end }, string[offset..].get(record)?))
}
