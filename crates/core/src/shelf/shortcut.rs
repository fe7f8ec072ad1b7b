//! Reads a stream straight from the store's files. By way of the agent each byte is copied three times, and the rank waits
//! for all of that.
//!
//! Nothing here is trusted. Each string has its checksum, and whatever fails is asked of the agent, which knows what to
//! do about a damaged file.

use std::ffi::OsStr;
use std::fs::File;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;

use hashferry_control::{Piece, Places};
use rustix::fs::Advice;

use super::file::advise;

/// One for the volume at hand, and one for those that are read ahead. An open file keeps its disk if the store deletes it.
const OPEN_FILES: usize = 2;

#[derive(Default)]
pub struct Shortcut {
    places: Places,
    /// Where each piece ends in the stream.
    ends: Vec<u64>,
    /// The stream may have other bytes after so many.
    valid_bytes: u64,
    /// The latest comes last.
    open: Vec<(u32, File)>,
}

impl Shortcut {
    /// The places are those of the stream's first bytes.
    pub fn new(places: Places) -> Self {
        let ends = places.pieces.iter().scan(0, |end, piece| {
            *end += u64::from(piece.bytes);
            Some(*end)
        });
        let ends: Vec<u64> = ends.collect();
        Self { valid_bytes: ends.last().copied().unwrap_or(0), ends, places, open: Vec::new() }
    }

    /// How many of the stream's first bytes it knows the places of.
    pub fn bytes(&self) -> u64 {
        self.valid_bytes
    }

    /// Takes all that it knows of out of the page cache, from this byte on.
    pub fn uncache_from(&mut self, from: u64) {
        self.each_piece(from..self.valid_bytes, |file, range| {
            advise(file, range, Advice::DontNeed);
            Some(())
        });
    }

    pub fn truncate(&mut self, bytes: u64) {
        self.valid_bytes = self.valid_bytes.min(bytes);
        self.open.clear();
    }

    /// `None` if that has failed, as after the store has moved the bytes.
    pub fn read(&mut self, from: u64, mut into: &mut [u8], then: Option<Advice>) -> Option<()> {
        self.each_piece(from..from + into.len() as u64, |file, range| {
            file.read_exact_at(into.split_off_mut(..(range.end - range.start) as usize)?, range.start).ok()?;
            then.into_iter().for_each(|advice| advise(file, range.clone(), advice));
            Some(())
        })
    }

    pub fn each_piece(
        &mut self,
        Range { mut start, end }: Range<u64>,
        mut visit: impl FnMut(&File, Range<u64>) -> Option<()>,
    ) -> Option<()> {
        let mut number = self.ends.partition_point(|&piece_end| piece_end <= start);
        while start < end {
            let (&Piece { file, offset, bytes }, piece_end) = (self.places.pieces.get(number)?, self.ends[number]);
            let (first, len) = (offset + u64::from(bytes) - (piece_end - start), piece_end.min(end) - start);
            visit(self.file(file)?, first..first + len)?;
            (start, number) = (start + len, number + 1);
        }
        Some(())
    }

    fn file(&mut self, number: u32) -> Option<&File> {
        let file = match self.open.iter().position(|open| open.0 == number) {
            Some(place) => self.open.remove(place).1,
            None => {
                let file = File::open(OsStr::from_bytes(self.places.paths.get(number as usize)?)).ok()?;
                advise(&file, 0..0, Advice::Random);
                file
            }
        };
        self.open.drain(..(self.open.len() + 1).saturating_sub(OPEN_FILES));
        self.open.push((number, file));
        self.open.last().map(|open| &open.1)
    }
}
