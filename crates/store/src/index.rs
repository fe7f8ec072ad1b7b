//! The file that says where each rank's streams lie: a snapshot, followed by the cuts made since.

use std::io;

use hashferry_control::Cut;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::data_file::{Block, DataFileId, Extent, Streams};
use super::disk::{Folder, INDEX, NamedFile};
use super::format::{Chain, FRAME_HEADER_BYTES, Label};
use super::parity::CoverName;
use super::record::{Commit, Epoch};
use crate::bounds::INDEX_WRITE_BYTES;

/// Extents as the index stores them.
pub type Places = Vec<(DataFileId, Block)>;

pub fn places(extents: &[Extent]) -> Places {
    extents.iter().map(|extent| (extent.data_file.id, extent.block.clone())).collect()
}

#[derive(Serialize, Deserialize)]
pub enum Entry {
    /// A rank's whole state at a commit. `None` is where the cuts of this index's epoch began.
    Whole {
        rank: u32,
        at: Option<Commit>,
        continued: bool,
        streams: Vec<(String, Places)>,
    },
    /// The next change to the rank's `continued` state, made in this index's epoch at a job size of `processes`.
    Cut {
        rank: u32,
        processes: u32,
        cut: Cut,
        appended: Places,
    },
    /// A rank of the cover whose `Parity` follows. Covers come before all other entries.
    Covered {
        rank: u32,
        streams: Vec<(String, Places)>,
    },
    Parity {
        name: CoverName,
        streams: Vec<(String, Places)>,
    },
}

pub fn stream_places(streams: &Streams) -> Vec<(String, Places)> {
    streams.iter().map(|(name, extents)| (name.to_string(), places(extents))).collect()
}

impl Entry {
    pub fn whole(rank: u32, at: Option<Commit>, continued: bool, streams: &Streams) -> Self {
        Self::Whole { rank, at, continued, streams: stream_places(streams) }
    }
}

/// Appends to an index.
pub struct IndexWriter {
    pub file: NamedFile,
    tail: Tail,
    /// The size of the snapshot that it began with.
    pub snapshot_bytes: u64,
}

#[derive(Default)]
struct Tail {
    chain: Chain,
    bytes: u64,
}

impl Tail {
    fn append<T: Serialize>(&mut self, file: &NamedFile, frames: impl Iterator<Item = T>) -> io::Result<()> {
        let mut frames = frames.peekable();
        let mut buffer = Vec::new();
        while let Some(frame) = frames.next() {
            self.chain.push(&mut buffer, &frame);
            if buffer.len() >= INDEX_WRITE_BYTES || frames.peek().is_none() {
                file.append_at(&buffer, self.bytes)?;
                self.bytes += buffer.len() as u64;
                buffer.clear();
            }
        }
        Ok(())
    }
}

impl IndexWriter {
    /// Replaces the folder's index, durably. The data that the entries refer to must be durable already.
    pub fn replace(folder: &Folder, epoch: Epoch, entries: impl Iterator<Item = Entry>) -> io::Result<Self> {
        let mut tail = Tail::default();
        let file = folder.replace(INDEX, |file| {
            tail.append(file, [Label::new(folder.identity, epoch)].iter())?;
            tail.append(file, entries)
        })?;
        Ok(Self { file, snapshot_bytes: tail.bytes, tail })
    }

    pub fn append(&mut self, entries: impl Iterator<Item = Entry>) -> io::Result<()> {
        self.tail.append(&self.file, entries)?;
        self.file.sync()
    }

    pub fn bytes(&self) -> u64 {
        self.tail.bytes
    }
}

/// Reads an index as far as it is whole.
pub struct IndexReader {
    pub file: NamedFile,
    chain: Chain,
    offset: u64,
    end: u64,
}

impl IndexReader {
    pub fn open(folder: &Folder) -> io::Result<(Self, Label)> {
        let file = folder.open(INDEX, false)?;
        let mut reader = Self { chain: Chain::default(), offset: 0, end: file.bytes()?, file };
        match reader.next()? {
            Some(label) => Ok((reader, label)),
            None => Err(reader.file.damage("its label is unreadable")),
        }
    }

    /// The next frame, or `None` at the end or at the first that is torn or damaged.
    pub fn next<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let room = self.end - self.offset;
        let mut length = [0; 4];
        if room < FRAME_HEADER_BYTES as u64 {
            return Ok(None);
        }
        self.file.read_at(&mut length, self.offset)?;
        let bytes = FRAME_HEADER_BYTES as u64 + u64::from(u32::from_le_bytes(length));
        if bytes > room {
            return Ok(None);
        }
        let mut frame = vec![0; bytes as usize];
        self.file.read_at(&mut frame, self.offset)?;
        let value = self.chain.pop(&mut &frame[..]);
        self.offset += if value.is_some() { bytes } else { 0 };
        Ok(value)
    }

    /// Whether reading stopped at the file's end, or at a frame that the file ends within, as after a full disk.
    pub fn has_run_out(&self) -> io::Result<bool> {
        let (room, mut length) = (self.end - self.offset, [0; 4]);
        if room >= FRAME_HEADER_BYTES as u64 {
            self.file.read_at(&mut length, self.offset)?;
        }
        Ok(FRAME_HEADER_BYTES as u64 + u64::from(u32::from_le_bytes(length)) > room && self.file.bytes()? == self.end)
    }

    /// Where reading stopped, if that was before the end.
    pub fn unreadable_from(&self) -> Option<u64> {
        (self.offset < self.end).then_some(self.offset)
    }
}
