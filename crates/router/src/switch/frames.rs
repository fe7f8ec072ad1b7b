//! Frames from rank to rank.
//!
//! A frame that is early waits at its receiver's router, so a link is always read and a slow rank blocks nobody else's
//! traffic. Credit bounds what waits: each rank has some with each router, and its ring is not read while it has none.
//! That cannot deadlock, since ranks ask for an exchange's frames before they send, and all go through the same order.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use super::landing::{Landing, Offer};
use super::spare::Spare;
use super::{Outlets, Record, defaults};
use crate::limits::PIECE_BYTES;
use crate::shared::Stretch;
use crate::wire::{FRAME_HEADER_BYTES, Head, Kind, malformed};

/// What one rank has sent to this router's, and has not been credited for.
#[derive(Clone, Copy, Default)]
struct Debt {
    waiting_bytes: u32,
    taken_bytes: u32,
}

/// What stands between two ranks. Wishes and pieces never wait together.
#[derive(Default)]
struct Mail {
    wishes: VecDeque<Wish>,
    pieces: VecDeque<Record>,
}

struct Wish {
    number: u32,
    way: Way,
}

/// How a frame reaches its rank.
enum Way {
    Ring,
    /// Its first piece will tell.
    Offered(Box<Offer>),
    Landing(Box<Landing>),
}

impl Wish {
    /// Passes a piece on to the rank. Returns whether it has left the router.
    fn grant(&mut self, outlets: &mut Outlets, port: usize, mut piece: Record) -> io::Result<bool> {
        let [mut front, tail] = piece.body();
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
            return landing.copy(front).and_then(|()| landing.copy(tail)).map(|()| true);
        }
        let mut head = piece.head();
        head.number = self.number;
        head.rewrite(&mut piece.front);
        piece.return_loan();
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
    fn take(&mut self, outlets: &mut Outlets, port: usize, mut piece: Record) -> io::Result<u32> {
        let (head, is_parked) = (piece.head(), piece.is_parked());
        let Some(wish) = self.wishes.front_mut() else {
            piece.return_loan();
            self.pieces.push_back(piece);
            return Ok(0);
        };
        let has_left = wish.grant(outlets, port, piece)?;
        self.note_piece(outlets, port, head)?;
        Ok(if has_left && !is_parked { head.bytes as u32 } else { 0 })
    }
}

pub(super) struct Frames {
    credit_bytes: u32,
    /// By port and router.
    spent_bytes: Vec<Vec<u32>>,
    /// By sender.
    debts: Vec<Debt>,
    /// By port and sender.
    mail: Vec<BTreeMap<u32, Mail>>,
    /// By port.
    pub spares: Vec<Spare>,
    gone: BTreeSet<u32>,
}

impl Frames {
    pub fn new(outlets: &Outlets, credit_bytes: u32) -> Self {
        Self {
            credit_bytes,
            spent_bytes: vec![vec![0; outlets.placement.routers.len()]; outlets.ranks.len()],
            debts: defaults(outlets.placement.router_of.len()),
            mail: defaults(outlets.ranks.len()),
            spares: defaults(outlets.ranks.len()),
            gone: BTreeSet::new(),
        }
    }

    /// Sends up to `most` bytes, as the credit allows, of a frame that lacks `missing`. Returns how many that was.
    pub fn send(
        &mut self,
        outlets: &mut Outlets,
        (port, to): (usize, u32),
        most: usize,
        missing: usize,
        piece: impl FnOnce(Head) -> Record,
    ) -> io::Result<usize> {
        let router = outlets.router_of(to)?;
        let spent_bytes = &mut self.spent_bytes[port][router as usize];
        let count = most.min(PIECE_BYTES).min((self.credit_bytes - *spent_bytes) as usize);
        if count > 0 {
            *spent_bytes += count as u32;
            let kind = if count == missing { Kind::LastPiece } else { Kind::Piece };
            outlets.forward(router, piece(Head::new(kind, outlets.ranks[port], to, 0, count)));
        }
        Ok(count)
    }

    pub fn repay(&mut self, port: usize, credit: Head) -> io::Result<()> {
        let spent_bytes = self.spent_bytes[port].get_mut(credit.from as usize).ok_or_else(malformed)?;
        *spent_bytes = spent_bytes.checked_sub(credit.number).ok_or_else(malformed)?;
        Ok(())
    }

    pub fn want(&mut self, outlets: &mut Outlets, port: usize, wish: Head, offer: Option<Offer>) -> io::Result<()> {
        outlets.router_of(wish.from)?;
        let (mail, mut taken_bytes) = (self.mail[port].entry(wish.from).or_default(), 0);
        let way = offer.map_or(Way::Ring, |offer| Way::Offered(offer.into()));
        mail.wishes.push_back(Wish { number: wish.number, way });
        while !mail.wishes.is_empty()
            && let Some(piece) = mail.pieces.pop_front()
        {
            taken_bytes += mail.take(outlets, port, piece)?;
        }
        self.tidy(outlets, port, wish.from);
        self.give_credit(outlets, wish.from, taken_bytes);
        Ok(())
    }

    fn note_debt(&mut self, piece: Head) -> io::Result<()> {
        let debt = self.debts.get_mut(piece.from as usize).ok_or_else(malformed)?;
        if piece.bytes > u64::from(self.credit_bytes - debt.waiting_bytes - debt.taken_bytes) {
            return Err(malformed());
        }
        debt.waiting_bytes += piece.bytes as u32;
        Ok(())
    }

    pub fn receive(&mut self, outlets: &mut Outlets, port: usize, piece: Record, has_left: bool) -> io::Result<()> {
        let head = piece.head();
        self.note_debt(head)?;
        let mut taken_bytes = head.bytes as u32;
        if !has_left {
            taken_bytes = self.mail[port].entry(head.from).or_default().take(outlets, port, piece)?;
            self.spares[port].has_news = true;
            self.tidy(outlets, port, head.from);
        }
        self.give_credit(outlets, head.from, taken_bytes);
        Ok(())
    }

    /// Where in its receiver's box a piece belongs, if that is known.
    pub fn place_of(&self, port: usize, piece: Head) -> Option<Stretch> {
        let Way::Landing(landing) = &self.mail[port].get(&piece.from)?.wishes.front()?.way else { return None };
        landing.place_of(piece.bytes as usize)
    }

    /// Like [`receive`](Self::receive), for a piece that is in [its place](Self::place_of).
    pub fn note_landed(&mut self, outlets: &mut Outlets, port: usize, piece: Head) -> io::Result<()> {
        self.note_debt(piece)?;
        // The wish is gone if its rank has left meanwhile.
        if let Some(mail) = self.mail[port].get_mut(&piece.from) {
            let Some(Wish { way: Way::Landing(landing), .. }) = mail.wishes.front_mut() else {
                return Err(malformed());
            };
            landing.skip(piece.bytes as usize)?;
            mail.note_piece(outlets, port, piece)?;
            self.tidy(outlets, port, piece.from);
        }
        self.give_credit(outlets, piece.from, piece.bytes as u32);
        Ok(())
    }

    /// Moves early pieces to their receiver's [spare](super::spare) room. Returns whether it has moved any.
    pub fn park(&mut self, outlets: &mut Outlets, port: usize) -> bool {
        let spare = &mut self.spares[port];
        if !spare.has_news || !spare.has_room() {
            return false;
        }
        let parked = self.mail[port].iter_mut().map(|(&sender, mail)| (sender, spare.park(&mut mail.pieces)));
        let parked: Vec<_> = parked.filter(|&(_, bytes)| bytes > 0).collect();
        spare.has_news = !spare.has_room();
        parked.iter().for_each(|&(sender, bytes)| self.give_credit(outlets, sender, bytes));
        !parked.is_empty()
    }

    /// Refuses wishes that can no longer come true, and forgets a pair of ranks with nothing between them.
    fn tidy(&mut self, outlets: &mut Outlets, port: usize, from: u32) {
        let Entry::Occupied(mut mail) = self.mail[port].entry(from) else { return };
        if !mail.get().wishes.is_empty() && self.gone.contains(&from) {
            mail.get_mut().wishes.clear();
            outlets.to_ranks[port].push(Head::new(Kind::Gone, from, outlets.ranks[port], 0, 0));
        }
        if mail.get().wishes.is_empty() && mail.get().pieces.is_empty() {
            mail.remove();
        }
    }

    /// A record has left this router for its rank.
    pub fn note_taken(&mut self, outlets: &mut Outlets, record: &Record) {
        let head = record.head();
        if head.is_piece() && !record.is_parked() {
            self.give_credit(outlets, head.from, head.bytes as u32);
        }
    }

    /// Notes that so many bytes no longer wait. Credit goes back in large portions, unless the sender has none left.
    fn give_credit(&mut self, outlets: &mut Outlets, sender: u32, bytes: u32) {
        let Debt { waiting_bytes, taken_bytes } = &mut self.debts[sender as usize];
        (*waiting_bytes, *taken_bytes) = (*waiting_bytes - bytes, *taken_bytes + bytes);
        let is_spent = *waiting_bytes + *taken_bytes == self.credit_bytes;
        if *taken_bytes >= self.credit_bytes / 2 || (is_spent && *taken_bytes > 0) {
            let credit = Head::new(Kind::Credit, outlets.router, sender, std::mem::take(taken_bytes), 0);
            outlets.is_urgent |= is_spent;
            outlets.forward(outlets.placement.router_of[sender as usize], credit.into());
        }
    }

    /// Drops all that waits for a rank that has left.
    pub fn discard(&mut self, outlets: &mut Outlets, port: usize) {
        let mail = std::mem::take(&mut self.mail[port]).into_values().flat_map(|mail| mail.pieces);
        let queued: Vec<_> = std::iter::from_fn(|| outlets.to_ranks[port].pop()).collect();
        mail.chain(queued).for_each(|record| self.note_taken(outlets, &record));
    }

    /// All that a rank will ever send here has arrived.
    pub fn mourn(&mut self, outlets: &mut Outlets, rank: u32) {
        self.gone.insert(rank);
        (0..self.mail.len()).for_each(|port| self.tidy(outlets, port, rank));
    }
}
