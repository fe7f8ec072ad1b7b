//! The wishes and the pieces of frames between two ranks, and the ways in which a piece reaches its receiver.

use std::collections::VecDeque;
use std::io;

use super::landing::{Landing, Offer};
use super::pieces::Pieces;
use super::sheaves::SmallFrame;
use super::{Outlets, Record};
use crate::limits::SHEAF_BYTES;
use crate::wire::{FRAME_HEADER_BYTES, Head, Kind, malformed};

/// What stands between two ranks. Wishes and pieces never wait together.
#[derive(Default)]
pub(super) struct Mail {
    pub wishes: VecDeque<Wish>,
    pub pieces: Pieces,
}

pub(super) struct Wish {
    pub number: u32,
    pub way: Way,
}

/// How a frame reaches its rank.
pub(super) enum Way {
    Ring,
    /// Its first piece will tell.
    Offered(Box<Offer>),
    Landing(Box<Landing>),
    /// As a lane of a sheaf, with what has come of it.
    Sheaf(Vec<u8>),
}

impl Wish {
    pub fn of_sheaf() -> Self {
        Self { number: 0, way: Way::Sheaf(Vec::new()) }
    }

    /// Passes a piece on to the rank. Returns whether it has left the router.
    fn grant(&mut self, outlets: &mut Outlets, port: usize, mut piece: Record) -> io::Result<bool> {
        // One that was parked stays in its box until the ring has room for it.
        if matches!(self.way, Way::Ring) { piece.return_loan() } else { piece.load() }?;
        if let Way::Sheaf(frame) = &mut self.way {
            return collect(outlets, port, frame, &piece).map(|()| true);
        }
        let mut front = piece.body();
        self.way = match std::mem::replace(&mut self.way, Way::Ring) {
            Way::Offered(offer) => match Landing::begin(*offer, front, outlets.lenders[port].tally()) {
                Some(landing) => {
                    front = &front[FRAME_HEADER_BYTES..];
                    Way::Landing(landing.into())
                }
                None => Way::Ring,
            },
            way => way,
        };
        if let Way::Landing(landing) = &mut self.way {
            return landing.copy(front).map(|()| true);
        }
        let mut head = piece.head();
        head.number = self.number;
        head.rewrite(&mut piece.front);
        outlets.to_ranks[port].push(piece);
        Ok(false)
    }
}

impl Mail {
    /// Ends the wish if this piece has ended its frame.
    fn note_piece(&mut self, outlets: &mut Outlets, port: usize, head: Head) -> io::Result<()> {
        if head.kind() == Some(Kind::LastPiece)
            && let Some(Wish { number, way: Way::Landing(landing) }) = self.wishes.pop_front()
        {
            outlets.to_ranks[port].push(landing.finish(head, number)?);
        }
        Ok(())
    }

    /// Passes a piece on if it is wanted, and else keeps it. Returns the bytes that are now to be credited for.
    pub fn take(&mut self, outlets: &mut Outlets, port: usize, mut piece: Record) -> io::Result<u32> {
        let (head, is_parked) = (piece.head(), piece.is_parked);
        let Some(wish) = self.wishes.front_mut() else {
            piece.return_loan()?;
            self.pieces.push_back(piece);
            return Ok(0);
        };
        let has_left = wish.grant(outlets, port, piece)?;
        self.note_piece(outlets, port, head)?;
        Ok(if has_left && !is_parked { head.bytes as u32 } else { 0 })
    }
}

/// Adds a piece to a frame that a sheaf waits for.
fn collect(outlets: &mut Outlets, port: usize, frame: &mut Vec<u8>, piece: &Record) -> io::Result<()> {
    let (head, Outlets { sheaves, to_ranks, lenders, .. }) = (piece.head(), outlets);
    let slot = sheaves[port].slot_of(head.from).ok_or_else(malformed)?;
    // One that is too long is refused, so its start will do.
    if frame.len() <= SHEAF_BYTES {
        frame.extend_from_slice(piece.body());
    }
    if head.kind() == Some(Kind::LastPiece) {
        let (header, payload) = frame.split_at_checked(FRAME_HEADER_BYTES).ok_or_else(malformed)?;
        let whole = SmallFrame { from: head.from, terms: header.first_chunk().expect("they come first"), payload };
        sheaves[port].fill(slot, whole, &mut to_ranks[port], lenders[port].tally());
    }
    Ok(())
}
