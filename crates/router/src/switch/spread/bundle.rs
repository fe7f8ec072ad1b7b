//! What a hop message holds: some of the segments that one rank has for the ranks of one router, or a slice of a long one.
//!
//! A bundle starts with that rank's number, the rank from which the first gap counts, and its length. A slice adds P to
//! the first, has its owner as the second, and then gives its place in the segment and that segment's length.

use std::io;

use crate::Placement;
use crate::wire::{MAX_NUMBER_BYTES, Segments, malformed, put_number, take_number};

/// The most that comes before a bundle's bytes.
pub(super) const BUNDLE_FRONT_BYTES: usize = 5 * MAX_NUMBER_BYTES;

/// Where a slice lies in its segment.
#[derive(Clone, Copy)]
pub(super) struct Slice {
    pub start: usize,
    pub segment_bytes: usize,
}

pub(super) struct Bundle<'a> {
    pub source: u32,
    /// In a slice, the next rank is the owner, and the rest is no more than its bytes.
    pub segments: Segments<'a>,
    pub slice: Option<Slice>,
}

impl<'a> Bundle<'a> {
    #[inline]
    pub fn write(&self, to: &mut Vec<u8>, ranks: u32) {
        let source = self.source as usize + self.slice.map_or(0, |_| ranks as usize);
        for number in [source, self.segments.next_rank, self.segments.rest.len()] {
            put_number(number, |byte| to.push(byte));
        }
        if let Some(Slice { start, segment_bytes }) = self.slice {
            [start, segment_bytes].into_iter().for_each(|number| put_number(number, |byte| to.push(byte)));
        }
        to.extend_from_slice(self.segments.rest);
    }

    /// Takes the bundle from the front of some bytes.
    #[inline]
    pub fn read(bytes: &mut &'a [u8], ranks: u32) -> Option<Self> {
        let (mut source, next_rank, length) = (take_number(bytes)?, take_number(bytes)?, take_number(bytes)?);
        let mut slice = None;
        if source >= ranks as usize {
            source = Some(source - ranks as usize).filter(|source| next_rank.max(*source) < ranks as usize)?;
            slice = Some(Slice { start: take_number(bytes)?, segment_bytes: take_number(bytes)? });
        }
        let mut segments = Segments::new(bytes.split_off(..length)?, ranks);
        segments.next_rank = next_rank;
        Some(Self { source: source as u32, segments, slice })
    }

    /// The router that it is for.
    #[inline]
    pub fn router(&self, placement: &Placement) -> io::Result<u32> {
        let rank = match self.slice {
            Some(_) => self.segments.next_rank,
            None => { self.segments }.start().ok_or_else(malformed)?.0 as usize,
        };
        Ok(placement.router_of[rank])
    }
}
