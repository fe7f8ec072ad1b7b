//! All of a rank's layer records, back to back in one buffer.
//!
//! Each record is preceded by two variable-length numbers: how far its handle lies after the previous record's, and
//! its length. A layer without a record costs nothing. The buffer only changes at its ends, so a commit stores what
//! was added and forgets what was dropped.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Layer;
use super::record::malformed;
use crate::limits::INDEX_STRIDE;
use crate::memory::{Budget, Buffer};
use crate::{Error, Result};

/// Which layers exist. It is the same on all ranks but for `before_first`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Handles {
    last_given: u64,
    /// Ascending. There are several after layers were dropped from the end and others appended.
    live: Vec<Range<u64>>,
    /// The handle that the first record counts from.
    before_first: u64,
}

impl Handles {
    pub fn next(&self) -> Layer {
        Layer(self.last_given + 1)
    }

    pub(super) fn before_first(&self) -> u64 {
        self.before_first
    }

    pub(super) fn into_live(self) -> impl DoubleEndedIterator<Item = Layer> {
        self.live.into_iter().flatten().map(Layer)
    }
}

/// A place between two records.
#[derive(Clone, Copy)]
struct Mark {
    previous_handle: u64,
    offset: usize,
}

pub(crate) struct Arena {
    bytes: Buffer<u8>,
    handles: Handles,
    /// The mark before every `INDEX_STRIDE`th record.
    index: Vec<Mark>,
    /// The marks from one indexed record to the next, around the layer that was last replayed.
    recent: Vec<Mark>,
    records: usize,
    last_recorded: u64,
    /// The part of the last image's bytes that this buffer still starts with.
    saved: Range<u64>,
}

impl Arena {
    pub fn new(budget: &Budget) -> Self {
        Self::restore(Handles::default(), Buffer::named(budget, "the retained layers")).expect("nothing to decode")
    }

    /// An arena from the bytes of an image.
    pub fn restore(handles: Handles, bytes: Buffer<u8>) -> Result<Self> {
        let saved = 0..bytes.len() as u64;
        let mut arena =
            Self { bytes, handles, index: Vec::new(), recent: Vec::new(), records: 0, last_recorded: 0, saved };
        if arena.reindex() == arena.bytes.len() { Ok(arena) } else { Err(malformed()) }
    }

    pub fn handles(&self) -> &Handles {
        &self.handles
    }

    pub fn allocated_bytes(&self) -> u64 {
        self.bytes.charged_bytes() + (self.index.capacity() * size_of::<Mark>()) as u64
    }

    /// What an image says of the handles, what it keeps of the last one's bytes, and what it adds.
    pub fn image(&self, omits_layers: bool) -> (Handles, Range<u64>, &[u8]) {
        if omits_layers {
            return (Handles { last_given: self.handles.last_given, ..Handles::default() }, 0..0, &[]);
        }
        (self.handles.clone(), self.saved.clone(), &self.bytes[(self.saved.end - self.saved.start) as usize..])
    }

    pub fn image_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.bytes.len() - (self.saved.end - self.saved.start) as usize
    }

    pub fn mark_saved(&mut self, omitted_layers: bool) {
        self.saved = 0..if omitted_layers { 0 } else { self.bytes.len() as u64 };
    }

    /// Leaves the handles before this one unused.
    pub fn skip_to(&mut self, next: Layer) {
        self.handles.last_given = self.handles.last_given.max(next.0 - 1);
    }

    /// Adds a layer, whose record is whatever `write` appends.
    pub fn append(&mut self, write: impl FnOnce(&mut Buffer<u8>) -> Result<()>) -> Result<Layer> {
        let (handle, start) = (self.handles.last_given + 1, self.bytes.len());
        write(&mut self.bytes).and_then(|()| self.frame(handle, start)).inspect_err(|_| self.bytes.truncate(start))?;
        self.handles.last_given = handle;
        match self.handles.live.last_mut() {
            Some(last) if last.end == handle => last.end += 1,
            _ => self.handles.live.push(handle..handle + 1),
        }
        Ok(Layer(handle))
    }

    fn frame(&mut self, handle: u64, start: usize) -> Result<()> {
        let length = self.bytes.len() - start;
        if length > 0 {
            let mut room = [0; 20];
            let framing =
                postcard::to_slice(&(handle - self.last_recorded, length), &mut room).expect("two numbers fit");
            self.bytes.extend_by(framing.len())?;
            self.bytes.copy_within(start..start + length, start + framing.len());
            self.bytes[start..][..framing.len()].copy_from_slice(framing);
            self.note_record(handle, start);
        }
        Ok(())
    }

    fn note_record(&mut self, handle: u64, offset: usize) {
        if self.records.is_multiple_of(INDEX_STRIDE) {
            self.index.push(Mark { previous_handle: self.last_recorded, offset });
        }
        (self.records, self.last_recorded) = (self.records + 1, handle);
    }

    /// Makes the lookups of this layer, and of those near it, quick.
    pub fn go_to(&mut self, layer: Layer) {
        if self.recall(layer).is_none() {
            let mut recent = std::mem::take(&mut self.recent);
            recent.clear();
            let marks = std::iter::successors(Some(self.indexed(layer)), |&mark| self.step(mark).map(|(next, _)| next));
            recent.extend(marks.take(INDEX_STRIDE + 1));
            self.recent = recent;
        }
    }

    /// This rank's record of a layer, which may be empty.
    pub fn record(&self, layer: Layer) -> Result<&[u8]> {
        let live = &self.handles.live;
        if !live.get(live.partition_point(|range| range.end <= layer.0)).is_some_and(|range| range.contains(&layer.0)) {
            return Err(Error::Usage(format!("layer {} was never retained, or has been dropped", layer.0)));
        }
        Ok(self
            .step(self.seek(layer))
            .filter(|(next, _)| next.previous_handle == layer.0)
            .map_or(&[], |(_, bytes)| bytes))
    }

    pub fn records(&self) -> impl Iterator<Item = (Layer, &[u8])> {
        let steps = std::iter::successors(self.step(self.start()), |(mark, _)| self.step(*mark));
        steps.map(|(mark, bytes)| (Layer(mark.previous_handle), bytes))
    }

    pub fn drop_before(&mut self, layer: Layer) {
        let Mark { previous_handle, offset } = self.seek(layer);
        self.handles.live.iter_mut().for_each(|range| range.start = range.start.max(layer.0));
        self.handles.before_first = previous_handle;
        self.saved.start = self.saved.end.min(self.saved.start + offset as u64);
        self.bytes.copy_within(offset.., 0);
        self.shrink(self.bytes.len() - offset);
    }

    pub fn drop_from(&mut self, layer: Layer) {
        let offset = self.seek(layer).offset;
        self.handles.live.iter_mut().for_each(|range| range.end = range.end.min(layer.0));
        self.saved.end = self.saved.end.min(self.saved.start + offset as u64);
        self.shrink(offset);
    }

    fn shrink(&mut self, length: usize) {
        self.handles.live.retain(|range| !range.is_empty());
        self.bytes.truncate(length);
        self.bytes.shrink_to_fit();
        self.reindex();
        self.index.shrink_to_fit();
    }

    /// Returns where the last whole record ends.
    fn reindex(&mut self) -> usize {
        let mut mark = self.start();
        self.index.clear();
        self.recent.clear();
        (self.records, self.last_recorded) = (0, mark.previous_handle);
        while let Some((next, _)) = self.step(mark) {
            self.note_record(next.previous_handle, mark.offset);
            mark = next;
        }
        mark.offset
    }

    fn start(&self) -> Mark {
        Mark { previous_handle: self.handles.before_first, offset: 0 }
    }

    /// The mark before the first record of `layer` or a later one.
    fn seek(&self, layer: Layer) -> Mark {
        if let Some(mark) = self.recall(layer) {
            return mark;
        }
        let mut mark = self.indexed(layer);
        while let Some((next, _)) = self.step(mark).filter(|(next, _)| next.previous_handle < layer.0) {
            mark = next;
        }
        mark
    }

    /// What `seek` finds, if that is among the recent marks.
    fn recall(&self, layer: Layer) -> Option<Mark> {
        let after = self.recent.partition_point(|mark| mark.previous_handle < layer.0);
        let mark = *self.recent.get(after.checked_sub(1)?)?;
        (after < self.recent.len() || mark.offset == self.bytes.len()).then_some(mark)
    }

    /// The last indexed mark before `layer`.
    fn indexed(&self, layer: Layer) -> Mark {
        let after = self.index.partition_point(|mark| mark.previous_handle < layer.0);
        after.checked_sub(1).map_or(self.start(), |at| self.index[at])
    }

    /// The record after a mark, and the mark after that record.
    fn step(&self, mark: Mark) -> Option<(Mark, &[u8])> {
        let ((gap, length), rest): ((u64, usize), _) = postcard::take_from_bytes(&self.bytes[mark.offset..]).ok()?;
        let record = rest.get(..length)?;
        let offset = self.bytes.len() - rest.len() + length;
        Some((Mark { previous_handle: mark.previous_handle.checked_add(gap)?, offset }, record))
    }
}
