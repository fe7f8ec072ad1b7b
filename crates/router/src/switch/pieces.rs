//! The early pieces that one rank has sent another, oldest first.
//!
//! Credit counts a piece's bytes, but a record of its own takes about 130 more. So small ones are packed together.

use std::collections::VecDeque;

use super::Record;
use crate::limits::{PACKED_BLOCK_BYTES, PACKED_PIECE_BYTES, USED_MAIL_PIECES};
use crate::wire::{Head, Kind, take};

#[derive(Default)]
pub(super) struct Pieces(VecDeque<Entry>);

enum Entry {
    Whole(Record),
    Packed(Block),
}

/// Each piece follows a `u16`: twice its length, plus one if it ends its frame.
struct Block {
    from: u32,
    to: u32,
    bytes: Vec<u8>,
    read_bytes: usize,
}

impl Pieces {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The entries for which it has memory.
    pub fn capacity(&self) -> usize {
        self.0.capacity()
    }

    #[inline]
    pub fn push_back(&mut self, piece: Record) {
        // Most pairs of ranks never have more than a few, and those are not worth copying.
        if self.0.len() < USED_MAIL_PIECES
            || piece.tail.is_some()
            || piece.is_parked
            || piece.body().len() > PACKED_PIECE_BYTES
        {
            self.close_block();
            self.0.push_back(Entry::Whole(piece));
        } else {
            self.pack(piece.head(), piece.body());
        }
    }

    fn close_block(&mut self) {
        if let Some(Entry::Packed(block)) = self.0.back_mut() {
            block.bytes.shrink_to_fit();
        }
    }

    fn pack(&mut self, head: Head, body: &[u8]) {
        let label = (2 * body.len() as u16 + u16::from(head.kind() == Some(Kind::LastPiece))).to_le_bytes();
        let has_room = |block: &Block| block.bytes.capacity() - block.bytes.len() >= label.len() + body.len();
        if !matches!(self.0.back(), Some(Entry::Packed(block)) if has_room(block)) {
            self.close_block();
            let bytes = Vec::with_capacity(PACKED_BLOCK_BYTES);
            self.0.push_back(Entry::Packed(Block { from: head.from, to: head.to, bytes, read_bytes: 0 }));
        }
        if let Some(Entry::Packed(block)) = self.0.back_mut() {
            block.bytes.extend(label.iter().chain(body));
        }
    }

    #[inline]
    pub fn pop_front(&mut self) -> Option<Record> {
        match self.0.pop_front()? {
            Entry::Whole(piece) => Some(piece),
            Entry::Packed(mut block) => {
                let piece = block.unpack();
                if block.read_bytes < block.bytes.len() {
                    self.0.push_front(Entry::Packed(block));
                }
                Some(piece)
            }
        }
    }

    /// Takes all out, one at a time.
    pub fn drain(&mut self) -> impl Iterator<Item = Record> + use<> {
        let mut all = std::mem::take(self);
        std::iter::from_fn(move || all.pop_front())
    }
}

impl Block {
    fn unpack(&mut self) -> Record {
        let (label, mut rest) = self.bytes[self.read_bytes..].split_first_chunk().expect("it was packed so");
        let label = u16::from_le_bytes(*label);
        let body = take(&mut rest, usize::from(label / 2));
        let kind = if label % 2 == 1 { Kind::LastPiece } else { Kind::Piece };
        self.read_bytes = self.bytes.len() - rest.len();
        Record::copied(Head::new(kind, self.from, self.to, 0, body.len()), body)
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn piece(rng: &mut Rng, most_bytes: usize) -> Record {
        let body = Vec::from_iter((0..rng.usize(1..=most_bytes)).map(|_| rng.u8(..)));
        let kind = if rng.bool() { Kind::Piece } else { Kind::LastPiece };
        Record::copied(Head::new(kind, 3, 5, 0, body.len()), &body)
    }

    #[test]
    fn pieces_leave_as_they_came() {
        let (mut rng, mut pieces, mut plain) = (Rng::with_seed(1), Pieces::default(), VecDeque::new());
        for _ in 0..20_000 {
            if rng.u8(..100) < 52 {
                let new = piece(&mut rng, PACKED_PIECE_BYTES + 9);
                plain.push_back(new.front.clone());
                pieces.push_back(new);
            } else {
                assert_eq!(pieces.pop_front().map(|piece| piece.front), plain.pop_front());
            }
        }
        assert!(pieces.drain().map(|piece| piece.front).eq(plain) && pieces.is_empty());
    }

    #[test]
    fn tiny_pieces_take_little_more_than_their_credit() {
        let (mut rng, mut pieces, mut credit_bytes) = (Rng::with_seed(2), Pieces::default(), 0);
        for _ in 0..5000 {
            let new = piece(&mut rng, 120);
            credit_bytes += new.body().len();
            pieces.push_back(new);
        }
        let own_bytes = pieces.0.iter().map(|entry| match entry {
            Entry::Whole(piece) => piece.front.capacity(),
            Entry::Packed(block) => block.bytes.capacity(),
        });
        let held_bytes = own_bytes.sum::<usize>() + pieces.capacity() * size_of::<Entry>();
        assert!(held_bytes < credit_bytes * 6 / 5, "{held_bytes} bytes hold {credit_bytes}");
    }
}
