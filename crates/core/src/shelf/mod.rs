//! Shelves: byte strings that are written once, and lie in memory or on a disk until they are read.
//!
//! | part | job |
//! | --- | --- |
//! | [`Shelf`] | takes the strings, gives each a checksum, and gathers them into *volumes* |
//! | `stock` | keeps each volume in memory or on the disk |
//! | `stream` | is the disk of a job that commits: a stream in the agent's store, which commits share |
//! | `plot`, `shortcut` | write and read such a stream without the agent |
//! | `file` | is that of any other job, and keeps the page cache small |
//! | [`ShelfReader`] | fetches volumes, and checks each string as it is used |
//! | `window`, `direct` | bring it the volumes of a shelf that is read again and again, past the page cache |
//! | `sweep` | reads a shelf that is still open, one string at a time |
//! | `revisited` | has what only the retained layers need |
//! | [`OldShelf`] | reads an old rank's after a resize |
//! | [`SolverShelf`] | is a shelf and its reader behind calls that a solver cannot misuse |

mod direct;
mod file;
mod old;
mod plot;
mod reader;
mod revisited;
mod shortcut;
mod solver;
mod stock;
mod stream;
mod sweep;
mod window;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use hashferry_control::Edit;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::old::{OldArray, OldShelf};
pub use self::reader::ShelfReader;
pub use self::solver::SolverShelf;
use self::stock::{FILLING, SharedStock};
pub(crate) use self::stream::{Depot, STREAM_PREFIX, Stream};
pub(crate) use self::sweep::Sweep;
use crate::{Budget, Buffer, Result};

/// Where a shelf's strings lie if there is a disk. If there is none they stay in memory, and are charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shelving {
    /// On the disk, which suits strings that are read once.
    Disk,
    /// In memory as far as the budget has room to spare, and for as long as it has.
    MemoryIfRoom,
    /// The same, for strings that last until the next commit. If one is expected, they also go to the disk at once.
    Lasting,
    /// In memory if there is room, for strings that are read again and again while more are added. Cuts hold the open one too.
    #[doc(hidden)]
    Revisited,
}

/// The disk that a rank has for its shelves.
#[derive(Clone)]
pub(crate) struct Disk {
    pub folder: Arc<Path>,
    /// Past this, the rank's shelves stay in memory if they can, and leave the rest of the disk to commits.
    pub ample_bytes: u64,
}

/// A string that is sealed.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed(4))]
pub(crate) struct Sealed {
    /// Among the bytes of all strings, back to back.
    end: u64,
    checksum: u32,
}
hashferry_rounds::versioned_elements!(Sealed);

/// A list of byte strings that never change once they are sealed. They are numbered from 0.
///
/// Write strings, [`close`](Self::close) the shelf, and then read them with a [`reader`](Self::reader). What it charges is
/// the same whatever the budget is.
pub struct Shelf {
    pub(crate) name: &'static str,
    /// Sealed strings that are in no volume yet, and then the open one.
    tail: Buffer<u8>,
    /// The bytes of all volumes.
    tail_start: u64,
    /// Readers share it. It may have more entries than there are strings.
    index: Arc<Buffer<Sealed>>,
    len: usize,
    stock: Arc<SharedStock>,
    disk: Option<Disk>,
    shelving: Shelving,
}

/// The bytes of the first so many strings.
fn bytes_before(index: &[Sealed], string: usize) -> u64 {
    string.checked_sub(1).map_or(0, |last| index[last].end)
}

/// Whether a long string has made a volume so large that its room is not worth keeping for the next.
fn is_swollen(volume: &Range<u64>) -> bool {
    volume.end - volume.start > 3 * Shelf::volume_bytes(volume.start)
}

impl Shelf {
    pub(crate) fn empty(
        budget: &Budget,
        disk: Option<Disk>,
        stream: Option<Stream>,
        name: &'static str,
        shelving: Shelving,
    ) -> Self {
        Self {
            name,
            tail: Buffer::named(budget, name),
            tail_start: 0,
            index: Arc::new(Buffer::named(budget, name)),
            len: 0,
            stock: SharedStock::new(budget, name, disk.clone(), stream, shelving),
            disk,
            shelving,
        }
    }

    /// Makes an empty shelf charge nothing for its index and its room for writing. The caller reserves
    /// [that](Self::writing_bytes) instead, and so can charge the same whether it writes or not.
    pub fn prepaid(self) -> Self {
        let account = Budget::unlimited();
        Self { tail: Buffer::new(&account), index: Arc::new(Buffer::new(&account)), ..self }
    }

    /// The memory that it takes to put so many bytes on the disk, in strings of one to two times a length.
    pub fn writing_bytes(shelf_bytes: u64, string_bytes: u64) -> u64 {
        Self::volume_bytes(shelf_bytes) + 2 * string_bytes + shelf_bytes / string_bytes * size_of::<Sealed>() as u64
    }

    /// Fills an empty shelf whose stream has the strings. No volume is read until it is needed.
    pub(crate) fn refill(&mut self, index: Buffer<Sealed>, volume_ends: &[u64]) -> Result<()> {
        (self.len, self.index) = (index.len(), Arc::new(index));
        for end in volume_ends {
            self.stock.lock().add_unread(end - self.tail_start)?;
            self.tail_start = *end;
        }
        self.tail.set_len(self.sealed_tail_bytes())?;
        self.stock.lock().read_stream(self.tail_start, &mut self.tail)
    }

    pub(crate) fn inherit(&mut self, old: Self) {
        self.stock.lock().inherit(&mut old.stock.lock());
    }

    pub(crate) fn index(&self) -> &[Sealed] {
        &self.index[..self.len]
    }

    pub(crate) fn volume_ends(&self) -> Vec<u64> {
        self.stock.lock().ends()
    }

    /// How many strings are sealed.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Of all sealed strings.
    pub fn bytes(&self) -> u64 {
        bytes_before(&self.index, self.len)
    }

    /// Without one, all strings stay in memory.
    pub fn has_disk(&self) -> bool {
        self.disk.is_some()
    }

    /// What a shelf of so many bytes gathers in memory before it writes.
    pub fn volume_bytes(shelf_bytes: u64) -> u64 {
        crate::limits::volume_bytes(shelf_bytes)
    }

    /// Whether all of it has room in memory. A restored shelf still takes each string from the disk once.
    pub fn is_resident(&self) -> bool {
        self.stock.lock().is_resident()
    }

    /// Takes those strings from the disk now.
    pub fn load(&self) -> Result<()> {
        self.stock.lock().load_unread()
    }

    /// A buffer that ends with the open string. Append to it, and leave what lies before that string alone.
    #[inline]
    pub fn open(&mut self) -> &mut Buffer<u8> {
        &mut self.tail
    }

    /// The length of the open string.
    #[inline]
    pub fn open_bytes(&self) -> usize {
        self.tail.len() - self.sealed_tail_bytes()
    }

    fn sealed_tail_bytes(&self) -> usize {
        (self.bytes() - self.tail_start) as usize
    }

    /// Ends the open string, which may be empty.
    ///
    /// # Panics
    ///
    /// If the shelf has a reader.
    pub fn seal(&mut self) -> Result<()> {
        let checksum = crc32fast::hash(&self.tail[self.sealed_tail_bytes()..]);
        let index = Arc::get_mut(&mut self.index).expect("a shelf that is being read takes no strings");
        index.truncate(self.len);
        index.push(Sealed { end: self.tail_start + self.tail.len() as u64, checksum })?;
        self.len += 1;
        if self.tail.len() as u64 >= Self::volume_bytes(self.tail_start) { self.end_checked_volume() } else { Ok(()) }
    }

    /// Ends the open string if it has at least so many bytes.
    #[inline]
    pub fn seal_from(&mut self, least_bytes: usize) -> Result<()> {
        if self.open_bytes() >= least_bytes { self.seal() } else { Ok(()) }
    }

    /// The disk's checksums would vouch for a string that was damaged while it waited, and a commit would keep it for good.
    fn end_checked_volume(&mut self) -> Result<()> {
        self.copy_strings_from(self.tail_start, &mut |_| Ok(()))?;
        self.end_volume()
    }

    fn end_volume(&mut self) -> Result<()> {
        let bytes = self.tail_start..self.tail_start + self.tail.len() as u64;
        match self.shelving == Shelving::Revisited && is_swollen(&bytes) && !self.has_disk() {
            true => self.stock.lock().add_in_place(&mut self.tail)?,
            false => self.stock.add(&self.tail)?,
        }
        self.tail_start = bytes.end;
        if is_swollen(&bytes) {
            self.tail.discard()
        } else {
            self.tail.clear()
        }
        Ok(())
    }

    /// Makes all sealed strings readable, and frees the room for writing. The open string is dropped.
    pub fn close(&mut self) -> Result<()> {
        self.tail.truncate(self.sealed_tail_bytes());
        match (self.tail.len(), self.tail_start) {
            (0, _) => {}
            (_, 0) => self.stock.lock().keep_only(&mut self.tail, &mut self.tail_start),
            _ => self.end_checked_volume()?,
        }
        self.tail.release();
        Ok(())
    }

    /// Keeps the first so many strings, and frees the memory and the disk of the rest and of the open one.
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
        if let Some(index) = Arc::get_mut(&mut self.index) {
            index.truncate(self.len);
            index.shrink_to_fit();
        }
        self.stock.lock().truncate(self.bytes());
        self.tail_start = self.tail_start.min(self.bytes());
        self.tail.truncate(self.sealed_tail_bytes());
    }

    /// A reader of a closed shelf. It charges for the largest volume.
    pub fn reader(&self) -> Result<ShelfReader> {
        assert!(self.tail.is_empty(), "a shelf is closed before it is read");
        ShelfReader::new(self.index.clone(), self.stock.clone(), true)
    }

    /// What its stream has after a cut.
    pub(crate) fn saved_bytes(&self) -> u64 {
        if self.shelving == Shelving::Revisited { self.tail_start + self.tail.len() as u64 } else { self.bytes() }
    }

    /// What a cut must add to its stream. There is none unless the job commits.
    pub(crate) fn unsaved(&self) -> Option<Edit> {
        self.stock.lock().stream.as_ref().map(|stream| stream.edit(self.saved_bytes() - stream.bytes))
    }

    /// Whether that is its stream, and no byte of it is only on the disk.
    pub(crate) fn has_in_memory(&self, stream: &str) -> bool {
        self.unsaved().is_some_and(|edit| edit.stream == stream) && self.stock.lock().is_in_memory()
    }

    pub(crate) fn mark_saved(&self) {
        self.stock.lock().stream.iter_mut().for_each(|stream| stream.bytes = self.saved_bytes());
    }

    /// Hands on what a cut holds from some byte on, a piece at a time. It fails before the last piece of a string that is
    /// damaged.
    pub(crate) fn copy_from(&self, from: u64, take: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let kept = from.max(self.stock.lock().forgotten_bytes());
        (from..kept)
            .step_by(FILLING.len())
            .try_for_each(|at| take(&FILLING[..FILLING.len().min((kept - at) as usize)]))?;
        let start = self.start_of(self.index().partition_point(|sealed| sealed.end <= kept));
        let mut skipped = (kept - start) as usize;
        let mut take = |mut piece: &[u8]| {
            skipped -= piece.split_off(..skipped.min(piece.len())).map_or(0, <[u8]>::len);
            if piece.is_empty() { Ok(()) } else { take(piece) }
        };
        self.copy_strings_from(start, &mut take)?;
        take(&self.tail[self.sealed_tail_bytes()..(self.saved_bytes() - self.tail_start) as usize])
    }

    /// The sealed ones, from the start of one of them.
    fn copy_strings_from(&self, mut at: u64, take: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut room = vec![
            0;
            self.tail_start.saturating_sub(at).min(self.stock.lock().largest_bytes().clamp(4096, 64 << 10))
                as usize
        ];
        let mut string = self.index[..self.len].partition_point(|sealed| sealed.end <= at);
        let mut hasher = crc32fast::Hasher::new();
        while at < self.bytes() {
            let piece = match at.checked_sub(self.tail_start) {
                Some(start) => &self.tail[start as usize..self.sealed_tail_bytes()],
                None => self.stock.lock().copy_some(at, &mut room)?,
            };
            let mut rest = piece;
            while !rest.is_empty() {
                let Sealed { end, checksum } = self.index[string];
                let part = rest.split_off(..rest.len().min((end - at) as usize)).unwrap_or_default();
                hasher.update(part);
                at += part.len() as u64;
                if at == end {
                    if std::mem::take(&mut hasher).finalize() != checksum {
                        return Err(self.stock.lock().damage_at(bytes_before(&self.index, string)));
                    }
                    string += 1;
                }
            }
            take(piece)?;
        }
        Ok(())
    }
}

/// The bytes of some strings.
fn span(index: &[Sealed], strings: &Range<usize>) -> Range<u64> {
    bytes_before(index, strings.start)..bytes_before(index, strings.end)
}

#[cfg(test)]
mod tests;
