//! Which layers exist, and how a stream of records says whose each is.
//!
//! Each record is preceded by two variable-length numbers: how far its handle lies after the previous record's, and its
//! length. A layer without a record costs nothing. A stream may still hold records of layers that have been dropped.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Layer;
use crate::Result;
use crate::memory::Buffer;

/// The two numbers before a record, at their longest.
pub(super) const FRAMING_BYTES: usize = 20;

/// Puts the two numbers before the record that ends a buffer and has this `start`.
pub fn frame(bytes: &mut Buffer<u8>, start: usize, gap: u64) -> Result<()> {
    let (mut room, end) = ([0; FRAMING_BYTES], bytes.len());
    let framing = postcard::to_slice(&(gap, end - start), &mut room).expect("two numbers fit");
    bytes.extend_by(framing.len())?;
    bytes.copy_within(start..end, start + framing.len());
    bytes[start..][..framing.len()].copy_from_slice(framing);
    Ok(())
}

/// The handle of the record whose framing these bytes start with, and where in them it lies. They may end before it does.
#[inline]
pub fn unframe(bytes: &[u8], previous_handle: u64) -> Option<(u64, Range<usize>)> {
    let ((gap, length), rest): ((u64, usize), _) = postcard::take_from_bytes(bytes).ok()?;
    let start = bytes.len() - rest.len();
    Some((previous_handle.checked_add(gap)?, start..start.checked_add(length)?))
}

/// Which layers exist. It is the same on all ranks but for `before_first`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Handles {
    last_given: u64,
    /// Ascending. There are several after layers were dropped from the end and others appended.
    live: Vec<Range<u64>>,
    /// In an image, the handle that the first record counts from.
    pub before_first: u64,
}

impl Handles {
    /// The handle that the next layer will get.
    pub fn next(&self) -> Layer {
        Layer(self.last_given + 1)
    }

    /// Whether a layer is retained.
    #[inline]
    pub fn has(&self, Layer(handle): Layer) -> bool {
        self.live.get(self.live.partition_point(|range| range.end <= handle)).is_some_and(|live| live.contains(&handle))
    }

    /// From the first layer that is retained to the last.
    pub fn span(&self) -> Option<Range<u64>> {
        Some(self.live.first()?.start..self.live.last()?.end)
    }

    /// The layers that are live here and not in `other`.
    pub fn without(&self, other: &Self) -> Vec<Range<u64>> {
        subtract(&self.live, &other.live)
    }

    /// The layers that are retained, oldest first.
    pub fn into_live(self) -> impl DoubleEndedIterator<Item = Layer> {
        self.live.into_iter().flatten().map(Layer)
    }

    /// Leaves the handles before this one unused.
    pub fn skip_to(&mut self, next: Layer) {
        self.last_given = self.last_given.max(next.0 - 1);
    }

    /// Gives out the next one.
    pub fn add(&mut self) -> Layer {
        let Layer(handle) = self.next();
        self.last_given = handle;
        match self.live.last_mut() {
            Some(last) if last.end == handle => last.end += 1,
            _ => self.live.push(handle..handle + 1),
        }
        Layer(handle)
    }

    /// Drops the layers in some ascending ranges, and returns those of them that were retained.
    pub fn remove(&mut self, ranges: impl IntoIterator<Item = Range<u64>>) -> Vec<Range<u64>> {
        let live = subtract(&self.live, &Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty())));
        subtract(&std::mem::replace(&mut self.live, live), &self.live)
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
