//! Frames from rank to rank.
//!
//! A frame that is early waits at its receiver's router, so a link is always read and a slow rank blocks nobody else's
//! traffic. Credit bounds what waits: each rank has some with each router, and its ring is not read while it has none.
//! That cannot deadlock, since ranks ask for an exchange's frames before they send, and all go through the same order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use super::{Outlets, defaults};
use crate::limits::PIECE_BYTES;
use crate::wire::{Head, Kind, malformed};

/// What one rank has sent to this router's, and has not been credited for.
#[derive(Clone, Copy, Default)]
struct Debt {
    waiting_bytes: u32,
    taken_bytes: u32,
}

/// What stands between two ranks. A wish and pieces never wait together.
#[derive(Default)]
struct Mail {
    wish: Option<u32>,
    pieces: VecDeque<Vec<u8>>,
}

pub(super) struct Frames {
    credit_bytes: u32,
    /// By port and router.
    spent_bytes: Vec<Vec<u32>>,
    /// By sender.
    debts: Vec<Debt>,
    /// By port and sender.
    mail: Vec<BTreeMap<u32, Mail>>,
    gone: BTreeSet<u32>,
}

impl Frames {
    pub fn new(outlets: &Outlets, credit_bytes: u32) -> Self {
        Self {
            credit_bytes,
            spent_bytes: vec![vec![0; outlets.placement.routers.len()]; outlets.ranks.len()],
            debts: defaults(outlets.placement.router_of.len()),
            mail: defaults(outlets.ranks.len()),
            gone: BTreeSet::new(),
        }
    }

    /// Sends as much of `part` as the credit allows, of a frame that lacks `missing` bytes. Returns how much that was.
    pub fn send(
        &mut self,
        outlets: &mut Outlets,
        port: usize,
        to: u32,
        part: &[u8],
        missing: usize,
    ) -> io::Result<usize> {
        let router = outlets.router_of(to)?;
        let spent_bytes = &mut self.spent_bytes[port][router as usize];
        let count = part.len().min(PIECE_BYTES).min((self.credit_bytes - *spent_bytes) as usize);
        if count > 0 {
            *spent_bytes += count as u32;
            let kind = if count == missing { Kind::LastPiece } else { Kind::Piece };
            let mut piece = Head::new(kind, outlets.ranks[port], to, 0, count).record();
            piece.extend_from_slice(&part[..count]);
            outlets.forward(router, piece);
        }
        Ok(count)
    }

    pub fn repay(&mut self, port: usize, credit: Head) -> io::Result<()> {
        let spent_bytes = self.spent_bytes[port].get_mut(credit.from as usize).ok_or_else(malformed)?;
        *spent_bytes = spent_bytes.checked_sub(credit.number).ok_or_else(malformed)?;
        Ok(())
    }

    pub fn want(&mut self, outlets: &mut Outlets, port: usize, wish: Head) -> io::Result<()> {
        outlets.router_of(wish.from)?;
        self.mail[port].entry(wish.from).or_default().wish = Some(wish.number);
        self.hand_over(outlets, port, wish.from);
        Ok(())
    }

    pub fn receive(&mut self, outlets: &mut Outlets, port: usize, piece: Vec<u8>, has_left: bool) -> io::Result<()> {
        let head = Head::of(&piece);
        let debt = self.debts.get_mut(head.from as usize).ok_or_else(malformed)?;
        if head.bytes > u64::from(self.credit_bytes - debt.waiting_bytes - debt.taken_bytes) {
            return Err(malformed());
        }
        debt.waiting_bytes += head.bytes as u32;
        if has_left {
            self.note_taken(outlets, head);
        } else {
            self.mail[port].entry(head.from).or_default().pieces.push_back(piece);
            self.hand_over(outlets, port, head.from);
            self.give_credit(outlets, head.from);
        }
        Ok(())
    }

    fn hand_over(&mut self, outlets: &mut Outlets, port: usize, from: u32) {
        let Some(mail) = self.mail[port].get_mut(&from) else { return };
        while let Some(number) = mail.wish
            && let Some(mut piece) = mail.pieces.pop_front()
        {
            let mut head = Head::of(&piece);
            head.number = number;
            head.rewrite(&mut piece);
            mail.wish.take_if(|_| head.kind() == Some(Kind::LastPiece));
            outlets.to_ranks[port].push(piece);
        }
        if mail.wish.take_if(|_| self.gone.contains(&from)).is_some() {
            outlets.to_ranks[port].push(Head::new(Kind::Gone, from, outlets.ranks[port], 0, 0).record());
        }
        if mail.wish.is_none() && mail.pieces.is_empty() {
            self.mail[port].remove(&from);
        }
    }

    /// A record has left this router for its rank.
    pub fn note_taken(&mut self, outlets: &mut Outlets, head: Head) {
        if matches!(head.kind(), Some(Kind::Piece | Kind::LastPiece)) {
            let debt = &mut self.debts[head.from as usize];
            debt.waiting_bytes -= head.bytes as u32;
            debt.taken_bytes += head.bytes as u32;
            self.give_credit(outlets, head.from);
        }
    }

    /// Credit goes back in large portions, unless the sender has none left.
    fn give_credit(&mut self, outlets: &mut Outlets, sender: u32) {
        let Debt { waiting_bytes, taken_bytes } = &mut self.debts[sender as usize];
        let is_spent = *waiting_bytes + *taken_bytes == self.credit_bytes;
        if *taken_bytes >= self.credit_bytes / 2 || (is_spent && *taken_bytes > 0) {
            let credit = Head::new(Kind::Credit, outlets.router, sender, std::mem::take(taken_bytes), 0);
            outlets.is_urgent |= is_spent;
            outlets.forward(outlets.placement.router_of[sender as usize], credit.record());
        }
    }

    /// Drops all that waits for a rank that has left.
    pub fn discard(&mut self, outlets: &mut Outlets, port: usize) {
        let mail = std::mem::take(&mut self.mail[port]).into_values().flat_map(|mail| mail.pieces);
        let queued: Vec<_> = std::iter::from_fn(|| outlets.to_ranks[port].pop()).collect();
        mail.chain(queued).for_each(|record| self.note_taken(outlets, Head::of(&record)));
    }

    /// All that a rank will ever send here has arrived.
    pub fn mourn(&mut self, outlets: &mut Outlets, rank: u32) {
        self.gone.insert(rank);
        (0..self.mail.len()).for_each(|port| self.hand_over(outlets, port, rank));
    }
}
