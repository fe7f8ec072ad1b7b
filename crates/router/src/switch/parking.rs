//! Room for the early frames of a rank that computes while a large replay travels.
//!
//! Such a rank *gives* its frames: once they have left, their place is free until the replay ends. Early frames of the
//! same replay are *parked* there, and their senders get their credit back. So all passes cross the network meanwhile,
//! and neither the rank nor the router holds more than it would have.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};

use super::Record;
use super::pieces::Pieces;
use crate::shared::{LentBytes, Receipt, Stretch};
use crate::wire::{Head, Kind, Terms, take};

#[derive(Default)]
pub(super) struct Parking {
    /// Those of the replay. Its frames will all be asked for before the rank uses the room again.
    terms: Terms,
    gifts: VecDeque<(Weak<Receipt>, Stretch)>,
    /// Pieces may have come since the last were parked.
    pub has_news: bool,
}

impl Parking {
    pub fn give(&mut self, terms: Terms, receipt: &Arc<Receipt>, room: &Stretch) {
        if std::mem::replace(&mut self.terms, terms) != terms {
            self.gifts.clear();
        }
        self.gifts.extend((!room.is_empty()).then(|| (Arc::downgrade(receipt), room.clone())));
        self.has_news = true;
    }

    pub fn has_room(&self) -> bool {
        self.gifts.front().is_some_and(|(receipt, _)| Receipt::is_returned(receipt))
    }

    /// Parks what it can of one sender's pieces, of which the first starts a frame. Returns how many bytes that was.
    pub fn park(&mut self, pieces: &mut Pieces) -> io::Result<u32> {
        let (mut parked_bytes, mut is_of_replay) = (0, None);
        for piece in pieces.drain() {
            let may_park = is_of_replay == Some(true) && !piece.is_parked && self.has_room();
            is_of_replay = is_of_replay.or_else(|| Some(piece.body().starts_with(&self.terms)));
            is_of_replay.take_if(|_| piece.head().kind() == Some(Kind::LastPiece));
            if may_park { parked_bytes += self.park_one(&piece, pieces)? } else { pieces.push_back(piece) }
        }
        Ok(parked_bytes)
    }

    fn park_one(&mut self, piece: &Record, pieces: &mut Pieces) -> io::Result<u32> {
        let (whole, mut rest) = (piece.head(), piece.body());
        let head = |bytes: usize, is_end: bool| {
            let kind = whole.kind().filter(|_| is_end).unwrap_or(Kind::Piece);
            Head::new(kind, whole.from, whole.to, 0, bytes)
        };
        while !rest.is_empty() && self.has_room() {
            let room = &mut self.gifts[0].1;
            let part = take(&mut rest, room.len());
            room.write(0, part)?;
            let loan = LentBytes { bytes: room.part(0..part.len()), receipt: None };
            pieces.push_back(Record::lent(head(part.len(), rest.is_empty()), loan));
            room.skip(part.len());
            if room.is_empty() {
                self.gifts.pop_front();
            }
        }
        if !rest.is_empty() {
            pieces.push_back(Record::copied(head(rest.len(), true), rest));
        }
        Ok((whole.bytes - rest.len() as u64) as u32)
    }
}
