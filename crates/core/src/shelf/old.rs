//! What an old rank has saved, read a piece at a time after a resize. A new rank may have no room for all of it.

use std::ops::Range;
use std::sync::Arc;

use zerocopy::IntoBytes;

use super::{Sealed, span};
use crate::agent::Agent;
use crate::error::require;
use crate::{Buffer, Error, Plain, Result};

/// Each read is a call to the agent, which checks whole blocks of its files.
const READ_BYTES: u64 = 128 << 10;

/// One of an old rank's arrays.
pub struct OldArray {
    /// With the old rank and its stream, unless there is nothing to read.
    pub(crate) source: Option<(Arc<Agent>, u32, String)>,
    pub(crate) bytes: u64,
}

impl OldArray {
    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Fills `into` from the element `first` on.
    pub fn read<T: Plain>(&self, first: usize, into: &mut [T]) -> Result<()> {
        let (start, into) = ((first * size_of::<T>()) as u64, into.as_mut_bytes());
        require!(start + into.len() as u64 <= self.bytes, "an old rank's array has only {} bytes", self.bytes);
        self.source.as_ref().map_or(Ok(()), |(agent, rank, stream)| agent.read(Some(*rank), stream, start, into))
    }
}

/// One of an old rank's [shelves](super::Shelf). It is quickest to read in order.
pub struct OldShelf {
    strings: OldArray,
    index: Buffer<Sealed>,
    /// Some of the shelf's bytes, and where they start.
    held: Buffer<u8>,
    held_start: u64,
}

impl OldShelf {
    pub(crate) fn new(strings: OldArray, index: Buffer<Sealed>, held: Buffer<u8>) -> Self {
        Self { strings, index, held, held_start: 0 }
    }

    /// How many strings it has.
    pub fn len(&self) -> usize {
        self.index.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.index.is_empty()
    }

    /// The length of some strings together.
    pub fn bytes_of(&self, strings: Range<usize>) -> u64 {
        let Range { start, end } = span(&self.index, &strings);
        end - start
    }

    /// The string with this number, checked.
    pub fn string(&mut self, number: usize) -> Result<&[u8]> {
        require!(number < self.len(), "an old rank's shelf has only {} strings", self.len());
        let Range { start, end } = span(&self.index, &(number..number + 1));
        if start < self.held_start || end > self.held_start + self.held.len() as u64 {
            self.held.set_len((end.max(self.strings.bytes.min(start + READ_BYTES)) - start) as usize)?;
            self.strings.read(start as usize, &mut self.held)?;
            self.held_start = start;
        }
        let string = &self.held[(start - self.held_start) as usize..(end - self.held_start) as usize];
        let damage = || Error::Damaged("a string of an old rank's shelf fails its checksum".into());
        if crc32fast::hash(string) == self.index[number].checksum { Ok(string) } else { Err(damage()) }
    }
}
