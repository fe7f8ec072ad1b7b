//! All of a rank's layer records, back to back in one buffer.
//!
//! Each record is preceded by two variable-length numbers: how far its handle lies after the previous record's, and
//! its length. A layer without a record costs nothing. The buffer mostly changes at its ends, so a commit stores what
//! was added and forgets what was dropped.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Layer;
use super::record::malformed;
use crate::Result;
use crate::error::require;
use crate::limits::INDEX_STRIDE;
use crate::memory::{Budget, Buffer};

/// The two numbers before a record, at their longest.
pub(super) const FRAMING_BYTES: usize = 20;

fn framing(gap: u64, length: usize, room: &mut [u8; FRAMING_BYTES]) -> &[u8] {
    postcard::to_slice(&(gap, length), room).expect("two numbers fit")
}

/// Which layers exist. It is the same on all ranks but for `before_first`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Handles {
    last_given: u64,
    /// Ascending. There are several after layers were dropped from the end and others appended.
    live: Vec<Range<u64>>,
    /// The handle that the first record counts from.
    before_first: u64,
}

impl Handles {
    /// The handle that the next layer will get.
    pub fn next(&self) -> Layer {
        Layer(self.last_given + 1)
    }

    fn has(&self, Layer(handle): Layer) -> bool {
        self.live.get(self.live.partition_point(|range| range.end <= handle)).is_some_and(|live| live.contains(&handle))
    }

    /// The layers that are live here and not in `other`.
    pub fn without(&self, other: &Self) -> Vec<Range<u64>> {
        subtract(&self.live, &other.live)
    }

    pub(super) fn before_first(&self) -> u64 {
        self.before_first
    }

    /// The layers that are retained, oldest first.
    pub fn into_live(self) -> impl DoubleEndedIterator<Item = Layer> {
        self.live.into_iter().flatten().map(Layer)
    }
}

/// Both lists ascend, as the result does.
fn subtract(ranges: &[Range<u64>], mut holes: &[Range<u64>]) -> Vec<Range<u64>> {
    let mut rest = Vec::new();
    for Range { mut start, end } in ranges.iter().cloned() {
        holes = &holes[holes.partition_point(|hole| hole.end <= start)..];
        for hole in holes.iter().take_while(|hole| hole.start < end) {
            rest.push(start..hole.start);
            start = hole.end;
        }
        rest.push(start..end);
    }
    rest.retain(|range| !range.is_empty());
    rest
}

/// A place between two records.
#[derive(Clone, Copy)]
struct Mark {
    previous_handle: u64,
    offset: usize,
}

/// The records of a rank's layers, back to back, with an index.
pub struct Arena {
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
    pub(crate) fn new(budget: &Budget) -> Self {
        Self::restore(Handles::default(), Buffer::named(budget, "the retained layers")).expect("nothing to decode")
    }

    /// An arena from the bytes of an image.
    pub fn restore(handles: Handles, bytes: Buffer<u8>) -> Result<Self> {
        let saved = 0..bytes.len() as u64;
        let mut arena =
            Self { bytes, handles, index: Vec::new(), recent: Vec::new(), records: 0, last_recorded: 0, saved };
        if arena.reindex() == arena.bytes.len() { Ok(arena) } else { Err(malformed()) }
    }

    /// Which layers it has.
    pub fn handles(&self) -> &Handles {
        &self.handles
    }

    pub(crate) fn allocated_bytes(&self) -> u64 {
        self.bytes.charged_bytes() + (self.index.capacity() * size_of::<Mark>()) as u64
    }

    /// What an image says of the handles, what it keeps of the last one's bytes, and what it adds.
    pub fn image(&self, omits_layers: bool) -> (Handles, Range<u64>, &[u8]) {
        if omits_layers {
            return (Handles { last_given: self.handles.last_given, ..Handles::default() }, 0..0, &[]);
        }
        (self.handles.clone(), self.saved.clone(), &self.bytes[(self.saved.end - self.saved.start) as usize..])
    }

    /// All of its records, as an image holds them.
    pub fn whole_image(&self) -> &[u8] {
        &self.bytes
    }

    /// What its records take in an image.
    pub fn image_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The part of that which the last image lacks.
    pub fn unsaved_bytes(&self) -> usize {
        self.bytes.len() - (self.saved.end - self.saved.start) as usize
    }

    /// Says that its [`image`](Self::image) has been cut.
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
            let mut room = [0; FRAMING_BYTES];
            let framing = framing(handle - self.last_recorded, length, &mut room);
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

    /// Refuses a layer that was dropped, or never retained.
    pub fn check_has(&self, layer: Layer) -> Result<()> {
        require!(self.handles.has(layer), "layer {} was never retained, or has been dropped", layer.0);
        Ok(())
    }

    /// This rank's record of a layer, which may be empty.
    pub fn record(&self, layer: Layer) -> Result<&[u8]> {
        self.check_has(layer)?;
        Ok(self
            .step(self.seek(layer))
            .filter(|(next, _)| next.previous_handle == layer.0)
            .map_or(&[], |(_, bytes)| bytes))
    }

    pub(crate) fn records(&self) -> impl Iterator<Item = (Layer, &[u8])> {
        let steps = std::iter::successors(self.step(self.start()), |(mark, _)| self.step(*mark));
        steps.map(|(mark, bytes)| (Layer(mark.previous_handle), bytes))
    }

    /// Frees the layers in some ascending ranges of handles.
    pub fn drop_ranges(&mut self, ranges: impl IntoIterator<Item = Range<u64>>) {
        let holes: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        let live = subtract(&self.handles.live, &holes);
        if live == self.handles.live {
            return;
        }
        let (first, end) = live.first().zip(live.last()).map_or((0, 0), |(first, last)| (first.start, last.end));
        let within = subtract(&self.handles.live, &live).into_iter().find(|hole| (first..end).contains(&hole.start));
        let [start, stop] = [first, end].map(|handle| self.seek(Layer(handle)));
        let hole = within.map(|hole| self.seek(Layer(hole.start)));
        self.handles.live = live;
        self.bytes.truncate(stop.offset);
        self.saved.end = self.saved.end.min(self.saved.start + hole.unwrap_or(stop).offset as u64);
        hole.into_iter().for_each(|hole| self.close_holes(hole));
        self.handles.before_first = start.previous_handle;
        self.saved.start = self.saved.end.min(self.saved.start + start.offset as u64);
        if start.offset > 0 {
            self.bytes.copy_within(start.offset.., 0);
            self.bytes.truncate(self.bytes.len() - start.offset);
        }
        self.bytes.shrink_to_fit();
        self.reindex();
        self.index.shrink_to_fit();
    }

    /// Moves the live records after a mark up to it. The next commit writes them again.
    fn close_holes(&mut self, mut from: Mark) {
        let (mut to, mut room) = (from, [0; FRAMING_BYTES]);
        while let Some((next, length)) = self.step(from).map(|(next, record)| (next, record.len())) {
            if self.handles.has(Layer(next.previous_handle)) {
                // A longer gap takes fewer bytes than the records that were in it.
                let framing = framing(next.previous_handle - to.previous_handle, length, &mut room);
                self.bytes.copy_within(next.offset - length..next.offset, to.offset + framing.len());
                self.bytes[to.offset..][..framing.len()].copy_from_slice(framing);
                to = Mark { previous_handle: next.previous_handle, offset: to.offset + framing.len() + length };
            }
            from = next;
        }
        self.bytes.truncate(to.offset);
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

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(7),
        ..Default::default()
    })]

    /// Each turn appends records of some lengths, drops between some bounds, and may make an image.
    #[test]
    fn drops_anywhere_leave_the_other_records_in_memory_and_in_the_next_image(
        turns in proptest::collection::vec(
            (
                proptest::collection::vec(proptest::prop_oneof![0usize..2, 120usize..140], 0..150),
                proptest::collection::btree_set(0u64..400, 0..7),
                proptest::bool::ANY,
            ),
            1..6,
        ),
    ) {
        let budget = Budget::unlimited();
        let (mut arena, mut model, mut image) = (Arena::new(&budget), Vec::new(), Vec::new());
        for (lengths, bounds, is_cut) in turns {
            for length in lengths {
                let record = vec![model.len() as u8; length];
                model.push((arena.append(|bytes| bytes.extend_from_slice(&record)).unwrap(), record));
            }
            let holes: Vec<_> = Vec::from_iter(bounds).chunks_exact(2).map(|ends| ends[0]..ends[1]).collect();
            model.retain(|(layer, _)| holes.iter().all(|hole| !hole.contains(&layer.0)));
            arena.drop_ranges(holes);
            let (handles, kept, added) = arena.image(false);
            let next_image = [&image[kept.start as usize..kept.end as usize], added].concat();
            let restored = Arena::restore(handles, Buffer::collect(&budget, next_image.iter().copied()).unwrap());
            for arena in [&arena, &restored.unwrap()] {
                let live = arena.handles.clone().into_live();
                assert_eq!(live.map(|layer| (layer, arena.record(layer).unwrap().to_vec())).collect::<Vec<_>>(), model);
                assert_eq!(arena.records().count(), model.iter().filter(|(_, record)| !record.is_empty()).count());
            }
            if is_cut {
                image = next_image;
                arena.mark_saved(false);
            }
        }
    }
}
