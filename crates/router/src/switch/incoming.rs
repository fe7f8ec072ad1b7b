//! Reads what [`outgoing`](super::outgoing) has written to a socket.

use std::io;

use hashferry_control::seal::{Body, ChunkReader};

use super::Record;
use crate::wire::{HEAD_BYTES, Head, HeadReader, malformed, take};

/// What the next bytes belong to.
#[derive(Default)]
enum Due {
    #[default]
    Head,
    /// A record in batches, with the bytes that it lacks.
    Rest(Vec<u8>, u64),
    Seal(Head),
    /// That of a lone record.
    Body {
        body: Body,
        record: Vec<u8>,
    },
}

#[derive(Default)]
pub(crate) struct Incoming {
    chunks: ChunkReader,
    head: HeadReader,
    due: Due,
}

impl Incoming {
    /// Takes from the front of `bytes`, up to the end of a chunk. Adds the records that have come whole and have passed
    /// their check. Returns whether that was more than a beat.
    pub(super) fn take(&mut self, bytes: &mut &[u8], arrivals: &mut Vec<Record>) -> io::Result<bool> {
        match &mut self.due {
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
                    self.due = Due::Body { body, record: head.record() };
                }
            }
            Due::Body { body, record } => {
                record.extend_from_slice(take(bytes, HEAD_BYTES + body.bytes() - record.len()));
                if record.len() == HEAD_BYTES + body.bytes() {
                    body.check([&record[HEAD_BYTES..]])?;
                    arrivals.push(std::mem::take(record).into());
                    self.due = Due::Head;
                }
            }
        }
        // On a slow link, a part of a chunk is all that shows that the ranks are not in a deadlock.
        Ok(true)
    }

    fn take_batch(&mut self, mut batch: &[u8], arrivals: &mut Vec<Record>) -> io::Result<()> {
        loop {
            match &mut self.due {
                Due::Rest(record, 0) => {
                    arrivals.push(std::mem::take(record).into());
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
