//! Reading a commit's layer records one at a time, so that no resume or resize need hold them all.

use std::ops::Range;

use super::handles::{FRAMING_BYTES, unframe};
use super::record::malformed;
use super::{Handles, Layer};
use crate::Result;
use crate::memory::{Budget, Buffer};

/// The agent reads and checks a whole block of its store for any part of one.
const READ_AHEAD_BYTES: usize = 128 << 10;

/// Fills a slice from the stream, given where to start.
type ReadStream<'a> = &'a mut dyn FnMut(u64, &mut [u8]) -> Result<()>;

/// The layers that one rank has stored.
pub struct StoredLayers<'a> {
    /// Those that were retained.
    pub handles: Handles,
    /// Bytes of the stream, of which those from `used` on have yet to be handed out.
    window: Buffer<u8>,
    used: usize,
    unread: Range<u64>,
    last_handle: u64,
    read: ReadStream<'a>,
}

impl<'a> StoredLayers<'a> {
    /// Those whose records are in these `bytes` of a stream.
    pub fn new(budget: &Budget, handles: Handles, bytes: Range<u64>, read: ReadStream<'a>) -> Self {
        let window = Buffer::named(budget, "a stored layer");
        Self { last_handle: handles.before_first, handles, window, used: 0, unread: bytes, read }
    }

    /// The record of a layer, which may be empty. Ask for layers in order.
    pub fn record(&mut self, layer: Layer) -> Result<&[u8]> {
        while let Some((handle, record)) = self.peek()?.filter(|(handle, _)| *handle <= layer.0) {
            if self.look_ahead(record.end)?.len() < record.end {
                return Err(malformed());
            }
            (self.last_handle, self.used) = (handle, self.used + record.end);
            if handle == layer.0 {
                return Ok(&self.window[self.used - record.len()..self.used]);
            }
        }
        Ok(&[])
    }

    /// The handle of the next record, which may have been dropped, and the bytes that it takes with its framing.
    pub fn next_record(&mut self) -> Result<Option<(Layer, usize)>> {
        Ok(self.peek()?.map(|(handle, record)| (Layer(handle), record.end)))
    }

    /// Fills `into` with that record and its framing. A long one passes no other buffer.
    pub fn take_framed(&mut self, Layer(handle): Layer, into: &mut [u8]) -> Result<()> {
        let (held, rest) = into.split_at_mut(into.len().min(self.window.len() - self.used));
        held.copy_from_slice(&self.window[self.used..][..held.len()]);
        (self.last_handle, self.used) = (handle, self.used + held.len());
        if !rest.is_empty() {
            (self.read)(self.unread.start, rest)?;
            self.unread.start += rest.len() as u64;
        }
        Ok(())
    }

    fn peek(&mut self) -> Result<Option<(u64, Range<usize>)>> {
        let last_handle = self.last_handle;
        let (ahead, unread_bytes) = (self.look_ahead(FRAMING_BYTES)?.len(), self.unread.end - self.unread.start);
        let is_whole = |(handle, record): &(u64, Range<usize>)| {
            *handle > last_handle && record.end as u64 <= ahead as u64 + unread_bytes
        };
        let next = || unframe(&self.window[self.used..], last_handle).filter(is_whole).ok_or_else(malformed);
        (ahead > 0).then(next).transpose()
    }

    /// The next bytes: at least so many, unless the stream ends first.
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
