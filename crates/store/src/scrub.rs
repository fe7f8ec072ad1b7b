//! Reads all that a sealed store keeps, a little at a time. Nothing else reads a second copy or parity until it is needed,
//! and by then it is the only one.

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use crate::bounds::{SCRUB_BYTES, SCRUB_EXTENTS};
use crate::data_file::Extent;
use crate::live::Store;

/// How far a pass has come. It holds no extent, which would keep a file from being freed. What changes meanwhile may be
/// passed over, and has just been written.
#[derive(Default)]
pub struct Scrub {
    /// Counts the states of ranks and the covers.
    list: usize,
    stream: Option<Arc<str>>,
    extent: usize,
}

impl Scrub {
    fn next_extents(&mut self, store: &Store) -> Vec<Extent> {
        let (state, mut batch, mut bytes) = (store.state(), Vec::new(), 0);
        for streams in state.all_streams().skip(self.list) {
            let first = self.stream.clone().map_or(Bound::Unbounded, Bound::Included);
            for (stream, extents) in streams.range((first, Bound::Unbounded)) {
                if self.stream.replace(stream.clone()).as_ref() != Some(stream) {
                    self.extent = 0;
                }
                for extent in extents.iter().skip(self.extent) {
                    if bytes >= SCRUB_BYTES || batch.len() >= SCRUB_EXTENTS {
                        return batch;
                    }
                    (bytes, self.extent) = (bytes + u64::from(extent.block.bytes), self.extent + 1);
                    batch.push(extent.clone());
                }
            }
            (self.list, self.stream) = (self.list + 1, None);
        }
        *self = Self::default();
        batch
    }

    /// Reads the next few blocks, and returns whether the pass has ended. A file that is known to be lost is being mended already.
    pub(super) fn step(&mut self, store: &Store) -> io::Result<bool> {
        let mut buffer = Vec::new();
        for extent in self.next_extents(store).iter().filter(|extent| !extent.is_lost()) {
            extent.read_in_passing(&mut buffer).or_else(|error| if extent.is_lost() { Ok(()) } else { Err(error) })?;
        }
        Ok(self.stream.is_none())
    }
}
