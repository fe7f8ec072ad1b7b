//! Reading an old rank's layer records one at a time, so that a resize never holds them all.

use super::arena::FRAMING_BYTES;
use super::record::malformed;
use super::{Handles, Layer};
use crate::Result;
use crate::memory::{Budget, Buffer};

/// The agent reads and checks a whole block of its store for any part of one.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// Fills a slice from the old arena, given where to start.
type ReadArena<'a> = &'a mut dyn FnMut(u64, &mut [u8]) -> Result<()>;

/// The layers of the old rank with this rank's number. They are none if there was no such rank.
pub struct OldLayers<'a> {
    /// The old P.
    pub size: u32,
    pub(crate) handles: Handles,
    /// Bytes of the old arena, of which those from `used` on have yet to be handed out.
    window: Buffer<u8>,
    used: usize,
    unread: std::ops::Range<u64>,
    last_handle: u64,
    read: ReadArena<'a>,
}

impl<'a> OldLayers<'a> {
    /// Those of an arena of so many `bytes`, from a job of `size` ranks.
    pub fn new(budget: &Budget, size: u32, handles: Handles, bytes: u64, read: ReadArena<'a>) -> Self {
        let window = Buffer::named(budget, "an old layer");
        Self { size, last_handle: handles.before_first(), handles, window, used: 0, unread: 0..bytes, read }
    }

    /// The record of a layer, which may be empty. Ask for every layer, in order.
    pub fn record(&mut self, layer: Layer) -> Result<&[u8]> {
        let ahead = self.look_ahead(FRAMING_BYTES)?;
        if ahead.is_empty() {
            return Ok(&[]);
        }
        let ((gap, length), rest): ((u64, usize), _) = postcard::take_from_bytes(ahead).map_err(|_| malformed())?;
        let start = ahead.len() - rest.len();
        let (handle, end) = (self.last_handle.saturating_add(gap), start.saturating_add(length));
        if handle > layer.0 {
            return Ok(&[]);
        }
        if handle < layer.0 || self.look_ahead(end)?.len() < end {
            return Err(malformed());
        }
        (self.last_handle, self.used) = (handle, self.used + end);
        Ok(&self.window[self.used - length..self.used])
    }

    /// The next bytes: at least so many, unless the arena ends first.
    fn look_ahead(&mut self, bytes: usize) -> Result<&[u8]> {
        let held = self.window.len() - self.used;
        if held < bytes && !self.unread.is_empty() {
            let more = (self.unread.end - self.unread.start).min((bytes - held).max(READ_AHEAD_BYTES) as u64);
            self.window.copy_within(std::mem::take(&mut self.used).., 0);
            self.window.truncate(held);
            (self.read)(self.unread.start, self.window.extend_by(more as usize)?)?;
            self.unread.start += more;
        }
        Ok(&self.window[self.used..])
    }
}
