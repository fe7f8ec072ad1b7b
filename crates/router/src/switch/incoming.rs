//! Reads what [`outgoing`](super::outgoing) has written to a socket.

use std::io;

use hashferry_control::seal::{Body, ChunkReader};

use super::Record;
use crate::limits::{BULKY_BYTES, LOOK_AHEAD_BYTES, READ_BYTES};
use crate::shared::Stretch;
use crate::wire::{HEAD_BYTES, Head, HeadReader, malformed, take};

/// What has come whole, and has passed its check.
pub(super) enum Arrival {
    Record(Record),
    /// A piece whose bytes are in its receiver's box.
    Landed(Head),
}

/// Where the body of a lone record goes.
enum Room {
    Box(Stretch),
    Record(Vec<u8>),
}

impl Room {
    fn bytes_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Box(stretch) => stretch.bytes_mut(),
            Self::Record(record) => &mut record[HEAD_BYTES..],
        }
    }
}

/// What the next bytes belong to.
#[derive(Default)]
enum Due {
    #[default]
    Head,
    /// A record in batches, with the bytes that it lacks.
    Rest(Vec<u8>, u64),
    Seal(Head),
    Body {
        head: Head,
        body: Body,
        room: Room,
        filled: usize,
    },
}

#[derive(Default)]
pub(crate) struct Incoming {
    chunks: ChunkReader,
    head: HeadReader,
    due: Due,
    /// The last lone record was large, and little has come since.
    is_bulky: bool,
}

impl Incoming {
    /// Where the next bytes should be read to, and how many more are worth reading into a buffer.
    pub fn room(&mut self) -> (&mut [u8], usize) {
        let more = if self.is_bulky { LOOK_AHEAD_BYTES } else { READ_BYTES };
        match &mut self.due {
            Due::Body { room, filled, .. } => (&mut room.bytes_mut()[*filled..], more),
            _ => (&mut [], more),
        }
    }

    /// Notes that so many bytes have been read to the [room](Self::room).
    pub(super) fn fill(&mut self, count: usize, arrivals: &mut Vec<Arrival>) -> io::Result<()> {
        let Due::Body { body, filled, .. } = &mut self.due else { return Ok(()) };
        *filled += count;
        if *filled == body.bytes()
            && let Due::Body { head, body, mut room, .. } = std::mem::take(&mut self.due)
        {
            body.check([&*room.bytes_mut()])?;
            arrivals.push(match room {
                Room::Box(_) => Arrival::Landed(head),
                Room::Record(record) => Arrival::Record(record.into()),
            });
        }
        Ok(())
    }

    /// Takes from the front of `bytes`, up to the end of a chunk. Returns whether that was more than a beat.
    pub(super) fn take(
        &mut self,
        bytes: &mut &[u8],
        place_of: impl FnOnce(Head) -> Option<Stretch>,
        arrivals: &mut Vec<Arrival>,
    ) -> io::Result<bool> {
        match self.due {
            Due::Head | Due::Rest(..) => {
                if let Some(batch) = self.chunks.take(bytes)? {
                    return self.take_batch(&batch, arrivals).map(|()| !batch.is_empty());
                }
            }
            Due::Seal(head) => {
                if let Some(body) = self.chunks.take_seal(bytes)? {
                    if body.bytes() as u64 != head.bytes {
                        return Err(malformed());
                    }
                    let room = place_of(head).map_or_else(|| Room::Record(blank_record(head)), Room::Box);
                    (self.is_bulky, self.due) =
                        (body.bytes() >= BULKY_BYTES, Due::Body { head, body, room, filled: 0 });
                }
            }
            Due::Body { .. } => {
                let (room, _) = self.room();
                let part = take(bytes, room.len());
                room[..part.len()].copy_from_slice(part);
                self.fill(part.len(), arrivals)?;
            }
        }
        // On a slow link, a part of a chunk is all that shows that the ranks are not in a deadlock.
        Ok(true)
    }

    fn take_batch(&mut self, mut batch: &[u8], arrivals: &mut Vec<Arrival>) -> io::Result<()> {
        self.is_bulky &= batch.len() < LOOK_AHEAD_BYTES;
        loop {
            match &mut self.due {
                Due::Rest(record, 0) => {
                    arrivals.push(Arrival::Record(std::mem::take(record).into()));
                    self.due = Due::Head;
                }
                _ if batch.is_empty() => return Ok(()),
                Due::Head => match self.head.take(&mut batch) {
                    Some(head) if head.is_lone() => self.due = Due::Seal(head),
                    Some(head) => self.due = Due::Rest(head.record(), head.bytes),
                    None => {}
                },
                Due::Rest(record, missing) => {
                    let part = take(&mut batch, *missing as usize);
                    record.extend_from_slice(part);
                    *missing -= part.len() as u64;
                }
                Due::Seal(_) | Due::Body { .. } => return Err(malformed()),
            }
        }
    }
}

fn blank_record(head: Head) -> Vec<u8> {
    let mut record = vec![0; HEAD_BYTES + head.bytes as usize];
    head.rewrite(&mut record);
    record
}
