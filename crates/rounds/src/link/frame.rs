//! A frame is a header that says what the sender is doing, and a payload.

use std::fmt;
use std::ops::Range;

use hashferry_router::Port;
use hashferry_router::wire::{Place, Span, TERMS_BYTES};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Result;
use crate::memory::Buffer;

/// What an exchange is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    OpenRound = 1,
    ShiftRound,
    Forward,
    Backward,
    Both,
    Reduce,
    Broadcast,
    /// Flags that come back only to be compared.
    Check,
    Post,
}

/// What both ends of a frame must agree on. A difference is a bug in the solver, and would be a wrong answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Label {
    pub(crate) round: u64,
    /// The layer's handle, or the shift.
    subject: u64,
    /// The size of a record or a value.
    width: u32,
    purpose: u32,
}

impl Label {
    /// That of the empty reduction before a commit. No solver is likely to reduce records of this size.
    pub const COMMIT_WIDTH: usize = 251;

    pub(crate) fn new(round: u64, purpose: Purpose, subject: u64, width: usize) -> Self {
        Self { round, subject, width: width as u32, purpose: purpose as u32 }
    }

    /// The label as it travels, with the sender's [marks](super::shared).
    pub(super) fn with_marks(self, marks: u32) -> Self {
        Self { purpose: self.purpose | marks, ..self }
    }

    pub(super) fn split_marks(self) -> (Self, u32) {
        (Self { purpose: self.purpose & 0xFF, ..self }, self.purpose & !0xFF)
    }

    /// Reductions, broadcasts and checks carry no contributions, so a journal leaves them out.
    pub fn is_collective(&self) -> bool {
        (Purpose::Reduce as u32..=Purpose::Check as u32).contains(&self.purpose)
    }

    pub(crate) fn is_reduction_or_broadcast(&self) -> bool {
        self.purpose == Purpose::Reduce as u32 || self.purpose == Purpose::Broadcast as u32
    }

    /// What a trace calls the exchange.
    pub fn name(&self) -> &'static str {
        const NAMES: [&str; 9] = [
            "open round",
            "shift round",
            "forward",
            "backward",
            "both ways",
            "reduction",
            "broadcast",
            "check",
            "post",
        ];
        NAMES.get((self.purpose as usize).wrapping_sub(1)).unwrap_or(&"round")
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const NAMES: [&str; 8] = [
            "an open round",
            "a shift round",
            "forward",
            "backward",
            "both ways",
            "a reduction",
            "a broadcast",
            "a check",
        ];
        let Self { round, subject, width, purpose } = *self;
        let name = NAMES.get((purpose as usize).wrapping_sub(1)).unwrap_or(&"something unknown");
        write!(f, "in round {round}, ")?;
        match (Purpose::Forward as u32..=Purpose::Both as u32).contains(&purpose) {
            true if subject == 0 => write!(f, "moving {width}-byte values {name} along a route"),
            true => write!(f, "replaying layer {subject} {name} with {width}-byte values"),
            false if self.is_reduction_or_broadcast() && width as usize == Self::COMMIT_WIDTH => write!(f, "a commit"),
            false if purpose == Purpose::Post as u32 => write!(f, "sending a post"),
            false => write!(f, "{name} of {width}-byte records (setting {subject:#x})"),
        }
    }
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Header {
    pub label: Label,
    /// A digest of the routes that the sender has retained and followed.
    pub history: u64,
    pub payload_bytes: u64,
}

pub(super) const HEADER_BYTES: usize = size_of::<Header>();

// In a spread, the routers compare all but the length.
const _: () = assert!(std::mem::offset_of!(Header, payload_bytes) == TERMS_BYTES);

/// One frame on its way out or in.
pub(super) struct Transfer {
    pub partner: u32,
    pub header: Header,
    /// The payload's place in the exchange's buffer, in one or two ascending pieces.
    pub pieces: [Range<usize>; 2],
    /// False until the header tells the size of a frame that the receiver could not know.
    pub sized: bool,
    /// Bytes moved, the header's included.
    pub moved: usize,
    pub ring: usize,
    /// Of a [sheaf](super::sheaves), which stands for several frames.
    pub lanes: Range<u32>,
}

impl Transfer {
    pub fn new(port: &Port, partner: u32, piece: Option<Range<usize>>) -> Self {
        let sized = piece.is_some();
        let piece = piece.unwrap_or_default();
        let pieces = [piece.clone(), piece.end..piece.end];
        Self { partner, header: Header::default(), pieces, sized, moved: 0, ring: port.ring_to(partner), lanes: 0..0 }
    }

    pub fn payload_bytes(&self) -> usize {
        self.pieces[0].len() + self.pieces[1].len()
    }

    pub fn is_done(&self) -> bool {
        self.sized && self.moved == self.bytes()
    }

    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.payload_bytes()
    }

    /// Makes room for the payload from `start` on, which may lie beyond the end of the buffer.
    pub fn place(&mut self, start: usize, payload_bytes: u64, incoming: &mut Buffer<u8>) -> Result<()> {
        let end = start.saturating_add(payload_bytes as usize);
        incoming.set_len(end.max(incoming.len()))?;
        (self.pieces, self.sized) = ([start..end, end..end], true);
        Ok(())
    }

    /// The payload's place, given that of the exchange's buffer.
    pub fn place_in(&self, buffer: Span) -> Place {
        self.pieces.each_ref().map(|piece| buffer.part(piece))
    }

    /// Writes what fits, and returns whether that was anything.
    pub fn write(&mut self, port: &mut Port, outgoing: &[u8]) -> bool {
        let [header, first, second] = self.remaining();
        let count = port.write(self.ring, &[&self.header.as_bytes()[header], &outgoing[first], &outgoing[second]]);
        self.moved += count;
        count > 0
    }

    /// Reads what is there, up to `most` bytes, and returns how much that was.
    pub fn read(&mut self, port: &mut Port, incoming: &mut [u8], most: usize) -> usize {
        let [header, first, second] = self.remaining();
        let (front, back) = incoming.split_at_mut(second.start);
        let pieces = &mut [&mut self.header.as_mut_bytes()[header], &mut front[first], &mut back[..second.len()]];
        let count = port.read(self.ring, pieces, most);
        self.moved += count;
        count
    }

    /// What is left of the header and of each piece.
    fn remaining(&self) -> [Range<usize>; 3] {
        let mut skip = self.moved;
        [0..HEADER_BYTES, self.pieces[0].clone(), self.pieces[1].clone()].map(|range| {
            let skipped = skip.min(range.len());
            skip -= skipped;
            range.start + skipped..range.end
        })
    }
}
