//! A frame on its way into its receiver's box.

use std::io;

use zerocopy::IntoBytes;

use super::Record;
use crate::limits::LENT_BYTES;
use crate::shared::{Stretch, Tally};
use crate::wire::{FRAME_HEADER_BYTES, Head, Kind, Landed, TERMS_BYTES, malformed, take};

/// Where a rank would like a frame's payload.
pub(super) enum Offer {
    /// Exactly here.
    At([Stretch; 2]),
    /// In whatever is free of this room.
    Within(Stretch),
}

pub(super) struct Landing {
    /// What is yet to be filled.
    room: [Stretch; 2],
    notice: Landed,
}

impl Landing {
    /// `None` if the frame that starts with these bytes does not suit the offer. It then goes through the ring.
    pub fn begin(offer: Offer, start: &[u8], tally: Tally<'_>) -> Option<Self> {
        let header: [u8; FRAME_HEADER_BYTES] = *start.first_chunk()?;
        let bytes = u64::from_ne_bytes(*header[TERMS_BYTES..].first_chunk()?);
        let (room, offset) = match offer {
            Offer::At(room) if (room[0].len() + room[1].len()) as u64 == bytes => (room, 0),
            Offer::Within(room) if bytes >= LENT_BYTES as u64 => {
                let offset = tally.claim(bytes, room.len() as u64)?;
                ([room.part(offset as usize..(offset + bytes) as usize), room.part(0..0)], offset)
            }
            _ => return None,
        };
        Some(Self { room, notice: Landed { header, offset, bytes } })
    }

    pub fn copy(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        for room in &mut self.room {
            let part = take(&mut bytes, room.len());
            room.write(0, part)?;
            room.skip(part.len());
        }
        if bytes.is_empty() { Ok(()) } else { Err(malformed()) }
    }

    /// What tells the rank that the frame which it calls `number` is there.
    pub fn finish(&self, Head { from, to, .. }: Head, number: u32) -> io::Result<Record> {
        let head = Head::new(Kind::Landed, from, to, number, size_of::<Landed>());
        self.room
            .iter()
            .all(Stretch::is_empty)
            .then(|| Record::copied(head, self.notice.as_bytes()))
            .ok_or_else(malformed)
    }
}
