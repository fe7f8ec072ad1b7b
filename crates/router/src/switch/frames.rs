//! Frames from rank to rank.
//!
//! A frame that is early waits at its receiver's router, so a link is always read and a slow rank blocks nobody else's
//! traffic. Credit bounds what waits: each rank has some with each router, and its ring is not read while it has none.
//! On a small host, a rank may have to [ask](super::grants) for credit.
//! That cannot deadlock, since ranks ask for an exchange's frames before they send, and all go through the same order.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::grants::{Ask, Grants};
use super::landing::Offer;
use super::mail::{Mail, Way, Wish};
use super::parking::Parking;
use super::sheaves::SmallFrame;
use super::sparse::Sparse;
use super::{Outlets, Record, defaults};
use crate::limits::{Credit, ENCLOSED_CREDIT_PARTS, PIECE_BYTES, SHEAF_BYTES, USED_MAIL, USED_MAIL_PIECES};
use crate::wire::{Head, Kind, Sheaf, malformed, take};

/// What one rank has sent to this router's, and has not been credited for.
#[derive(Clone, Copy, Default)]
struct Debt {
    waiting_bytes: u32,
    taken_bytes: u32,
}

pub(super) struct Frames {
    /// The full credit.
    credit_bytes: u32,
    pub grants: Grants,
    /// By port and router.
    spent_bytes: Vec<Sparse<u32>>,
    /// By sender.
    debts: Sparse<Debt>,
    /// The senders whose credit goes back with the next frame for their router, each after that router.
    repayable: BTreeSet<(u32, u32)>,
    /// By port and sender.
    mail: Vec<BTreeMap<u32, Mail>>,
    /// Empty ones, whose queues have their memory already.
    used_mail: Vec<Mail>,
    /// By port.
    pub parkings: Vec<Parking>,
    /// By port.
    has_left: Vec<bool>,
    gone: BTreeSet<u32>,
}

impl Frames {
    pub fn new(outlets: &Outlets, credit: Credit) -> Self {
        Self {
            credit_bytes: credit.full_bytes,
            grants: Grants::new(credit, outlets.ranks.len()),
            spent_bytes: outlets.ranks.iter().map(|_| Sparse::new(outlets.placement.routers.len())).collect(),
            debts: Sparse::new(outlets.placement.router_of.len()),
            repayable: BTreeSet::new(),
            mail: defaults(outlets.ranks.len()),
            used_mail: Vec::new(),
            parkings: defaults(outlets.ranks.len()),
            has_left: defaults(outlets.ranks.len()),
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
        outlets.lenders[port].tally().note_partner(to);
        let spent_bytes = &mut self.spent_bytes[port][router];
        if !self.grants.is_lasting(port, router) && !self.grants.permits(outlets, (port, to), *spent_bytes, missing) {
            return Ok(0);
        }
        let count = most.min(PIECE_BYTES).min((self.credit_bytes - *spent_bytes) as usize);
        if count > 0 {
            *spent_bytes += count as u32;
            let kind = if count == missing { Kind::LastPiece } else { Kind::Piece };
            if count == missing {
                self.grants.end_frame(port);
            }
            outlets.forward(router, piece(Head::new(kind, outlets.ranks[port], to, 0, count)));
            self.enclose_credit(outlets, router);
        }
        Ok(count)
    }

    /// Sends the first lanes of a sheaf, as far as they go to one router, if the credit allows. Returns how many.
    pub fn send_lanes(&mut self, outlets: &mut Outlets, port: usize, sheaf: &mut Sheaf<'_>) -> io::Result<usize> {
        let (router, mut rest) = (outlets.router_of(sheaf.lanes[0].rank)?, *sheaf);
        outlets.lenders[port].tally().note_partner(sheaf.lanes[0].rank);
        let routers = sheaf.lanes.iter().map(|lane| outlets.placement.router_of.get(lane.rank as usize));
        let mut count = routers.take_while(|other| *other == Some(&router)).count();
        let spent_bytes = &mut self.spent_bytes[port][router];
        if !self.grants.is_lasting(port, router) {
            let bytes = |lanes| { *sheaf }.take(lanes).credit_bytes();
            if !self.grants.permits(outlets, (port, sheaf.lanes[0].rank), *spent_bytes, bytes(1)) {
                return Ok(0);
            }
            count = if bytes(count) <= self.grants.sure_bytes(port, *spent_bytes) { count } else { 1 };
        }
        let part = rest.take(count);
        if part.credit_bytes() > (self.credit_bytes - *spent_bytes) as usize {
            return Ok(0);
        }
        (*spent_bytes, *sheaf) = (*spent_bytes + part.credit_bytes() as u32, rest);
        self.grants.end_frame(port);
        outlets.forward(router, part.record(outlets.ranks[port]).into());
        self.enclose_credit(outlets, router);
        Ok(part.lanes.len())
    }

    pub fn repay(&mut self, outlets: &Outlets, port: usize, credit: Head) -> io::Result<()> {
        outlets.placement.routers.get(credit.from as usize).ok_or_else(malformed)?;
        let spent_bytes = &mut self.spent_bytes[port][credit.from];
        *spent_bytes = spent_bytes.checked_sub(credit.number).ok_or_else(malformed)?;
        Ok(())
    }

    pub fn note_ask(&mut self, outlets: &mut Outlets, port: usize, ask: Head) -> io::Result<()> {
        outlets.router_of(ask.from)?;
        if self.grants.asks.insert(ask.from, Ask { port, bytes: ask.number }).is_some() {
            return Err(malformed());
        }
        self.answer(outlets, ask.from);
        Ok(())
    }

    /// Grants what a sender has asked for, if that can now be done.
    #[inline]
    fn answer(&mut self, outlets: &mut Outlets, sender: u32) {
        let Some(&Ask { port, bytes }) = self.grants.asks.get(&sender) else { return };
        let is_trusted = self.grants.trust(sender);
        let fits = self.debts[sender].waiting_bytes.saturating_add(bytes) <= self.grants.credit_bytes_of(sender);
        let is_wanted = match self.mail[port].get(&sender) {
            Some(mail) => !mail.wishes.is_empty(),
            None => outlets.sheaves[port].slot_of(sender).is_some(),
        };
        if is_trusted || fits || is_wanted || self.has_left[port] {
            self.grants.asks.remove(&sender);
            self.send_credit(outlets, sender);
            let grant = Head::new(Kind::Grant, outlets.router, sender, is_trusted.into(), 0);
            outlets.forward(outlets.placement.router_of[sender as usize], grant.into());
            outlets.is_urgent = true;
        }
    }

    pub fn want(&mut self, outlets: &mut Outlets, port: usize, wish: Head, offer: Option<Offer>) -> io::Result<()> {
        outlets.router_of(wish.from)?;
        self.move_to_mail(outlets, port, wish.from);
        let way = offer.map_or(Way::Ring, |offer| Way::Offered(offer.into()));
        self.add_wish(outlets, port, wish.from, Wish { number: wish.number, way })
    }

    pub fn want_sheaf(&mut self, outlets: &mut Outlets, port: usize, wish: Head, sheaf: Sheaf<'_>) -> io::Result<()> {
        let senders = sheaf.lanes.iter().map(|lane| lane.rank);
        outlets.router_of(senders.clone().max().unwrap_or(0))?;
        let (tally, to_rank, mut taken) = (outlets.lenders[port].tally(), &mut outlets.to_ranks[port], Vec::new());
        outlets.sheaves[port].want(wish, sheaf.terms, sheaf.lanes, tally)?;
        outlets.sheaves[port].sift(|sheaves, frame| {
            let slot = sheaves.slot_of(frame.from).inspect(|&slot| sheaves.fill(slot, frame, to_rank, tally));
            slot.inspect(|_| taken.push((frame.from, frame.bytes()))).is_some()
        });
        taken.into_iter().for_each(|(sender, bytes)| self.give_credit(outlets, sender, bytes));
        for from in senders {
            if (self.mail[port].contains_key(&from) || self.gone.contains(&from))
                && outlets.sheaves[port].slot_of(from).is_some()
            {
                self.add_wish(outlets, port, from, Wish::of_sheaf())?;
            }
            self.answer(outlets, from);
        }
        Ok(())
    }

    /// What stands between two ranks is all in their mail, or all among the receiver's sheaves. That keeps it in order.
    fn move_to_mail(&mut self, outlets: &mut Outlets, port: usize, from: u32) {
        let (sheaves, to) = (&mut outlets.sheaves[port], outlets.ranks[port]);
        if sheaves.slot_of(from).is_some() {
            self.mail[port]
                .entry(from)
                .or_insert_with(|| Mail { wishes: [Wish::of_sheaf()].into(), ..Mail::default() });
        } else if sheaves.keeps_any_of(from) {
            let pieces = &mut self.open_mail(port, from).pieces;
            sheaves.sift(|_, frame| (frame.from == from).then(|| pieces.push_back(frame.to_piece(to))).is_some());
        }
    }

    fn open_mail(&mut self, port: usize, from: u32) -> &mut Mail {
        self.mail[port].entry(from).or_insert_with(|| self.used_mail.pop().unwrap_or_default())
    }

    fn add_wish(&mut self, outlets: &mut Outlets, port: usize, from: u32, wish: Wish) -> io::Result<()> {
        let (mail, mut taken_bytes) = (self.open_mail(port, from), 0);
        mail.wishes.push_back(wish);
        while !mail.wishes.is_empty()
            && let Some(piece) = mail.pieces.pop_front()
        {
            taken_bytes += mail.take(outlets, port, piece)?;
        }
        self.tidy(outlets, port, from);
        self.give_credit(outlets, from, taken_bytes);
        Ok(())
    }

    fn note_debt(&mut self, outlets: &Outlets, sender: u32, bytes: u64) -> io::Result<()> {
        outlets.router_of(sender)?;
        let debt = &mut self.debts[sender];
        if bytes > u64::from(self.credit_bytes - debt.waiting_bytes - debt.taken_bytes) {
            return Err(malformed());
        }
        debt.waiting_bytes += bytes as u32;
        Ok(())
    }

    pub fn receive(&mut self, outlets: &mut Outlets, port: usize, piece: Record) -> io::Result<()> {
        let Head { from, bytes, .. } = piece.head();
        self.note_debt(outlets, from, bytes)?;
        let taken_bytes = if self.has_left[port] { bytes as u32 } else { self.post(outlets, port, piece)? };
        self.give_credit(outlets, from, taken_bytes);
        Ok(())
    }

    pub fn receive_sheaf(&mut self, outlets: &mut Outlets, from: u32, mut sheaf: Sheaf<'_>) -> io::Result<()> {
        self.note_debt(outlets, from, sheaf.credit_bytes() as u64)?;
        let mut taken_bytes = 0;
        for lane in sheaf.lanes {
            let frame = SmallFrame { from, terms: sheaf.terms, payload: take(&mut sheaf.payloads, lane.bytes.into()) };
            let port = outlets.port_of(lane.rank).ok_or_else(malformed)?;
            if self.has_left[port] {
                taken_bytes += frame.bytes();
            } else if self.mail[port].contains_key(&from) {
                taken_bytes += self.post(outlets, port, frame.to_piece(lane.rank))?;
            } else if let Some(slot) = outlets.sheaves[port].slot_of(from) {
                outlets.sheaves[port].fill(slot, frame, &mut outlets.to_ranks[port], outlets.lenders[port].tally());
                taken_bytes += frame.bytes();
            } else {
                outlets.sheaves[port].keep(frame);
            }
        }
        self.give_credit(outlets, from, taken_bytes);
        Ok(())
    }

    /// Puts a piece in its mail. Returns the bytes that are now to be credited for.
    fn post(&mut self, outlets: &mut Outlets, port: usize, piece: Record) -> io::Result<u32> {
        let from = piece.head().from;
        self.move_to_mail(outlets, port, from);
        self.parkings[port].has_news = true;
        let taken_bytes = self.open_mail(port, from).take(outlets, port, piece)?;
        self.tidy(outlets, port, from);
        Ok(taken_bytes)
    }

    /// Moves early pieces to their receiver's [parking](super::parking) room. Returns whether it has moved any.
    pub fn park(&mut self, outlets: &mut Outlets, port: usize) -> io::Result<bool> {
        let (parking, mut parked) = (&mut self.parkings[port], Vec::new());
        if !parking.has_news || !parking.has_room() {
            return Ok(false);
        }
        for (&sender, mail) in &mut self.mail[port] {
            parked.extend(Some((sender, parking.park(&mut mail.pieces)?)).filter(|&(_, bytes)| bytes > 0));
        }
        parking.has_news = !parking.has_room();
        parked.iter().for_each(|&(sender, bytes)| self.give_credit(outlets, sender, bytes));
        Ok(!parked.is_empty())
    }

    /// Refuses wishes that can no longer come true, and forgets a pair of ranks with nothing between them.
    fn tidy(&mut self, outlets: &mut Outlets, port: usize, from: u32) {
        let Entry::Occupied(mut mail) = self.mail[port].entry(from) else { return };
        if !mail.get().wishes.is_empty() && self.gone.contains(&from) {
            mail.get_mut().wishes.clear();
            outlets.to_ranks[port].push(Head::new(Kind::Gone, from, outlets.ranks[port], 0, 0));
        }
        if mail.get().wishes.is_empty() && mail.get().pieces.is_empty() {
            let mail = mail.remove();
            if self.used_mail.len() < USED_MAIL && mail.pieces.capacity() <= USED_MAIL_PIECES {
                self.used_mail.push(mail);
            }
        }
    }

    /// A record has left this router for its rank.
    pub fn note_taken(&mut self, outlets: &mut Outlets, record: &Record) {
        let head = record.head();
        if head.is_piece() && !record.is_parked {
            self.give_credit(outlets, head.from, head.bytes as u32);
        }
    }

    /// Notes that so many bytes no longer wait. Credit goes back in large portions, unless the sender may be waiting for it.
    fn give_credit(&mut self, outlets: &mut Outlets, sender: u32, bytes: u32) {
        let Debt { waiting_bytes, taken_bytes } = &mut self.debts[sender];
        (*waiting_bytes, *taken_bytes) = (*waiting_bytes - bytes, *taken_bytes + bytes);
        let is_spent = *waiting_bytes + *taken_bytes + SHEAF_BYTES as u32 > self.credit_bytes;
        if *taken_bytes >= (self.grants.credit_bytes_of(sender) / 2).max(1) || (is_spent && *taken_bytes > 0) {
            outlets.is_urgent |= is_spent;
            self.send_credit(outlets, sender);
        } else if (*taken_bytes - bytes..*taken_bytes).contains(&(self.credit_bytes / ENCLOSED_CREDIT_PARTS)) {
            self.repayable.insert((outlets.placement.router_of[sender as usize], sender));
        }
        self.answer(outlets, sender);
    }

    /// Credit that travels with a frame costs no packet of its own.
    fn enclose_credit(&mut self, outlets: &mut Outlets, router: u32) {
        while let Some(&(_, sender)) = self.repayable.range((router, 0)..=(router, u32::MAX)).next() {
            self.send_credit(outlets, sender);
        }
    }

    fn send_credit(&mut self, outlets: &mut Outlets, sender: u32) {
        let router = outlets.placement.router_of[sender as usize];
        let bytes = std::mem::take(&mut self.debts[sender].taken_bytes);
        self.repayable.remove(&(router, sender));
        outlets.forward(router, Head::new(Kind::Credit, outlets.router, sender, bytes, 0).into());
    }

    #[cfg(test)]
    pub fn waiting_bytes(&self) -> usize {
        self.debts.touched().map(|debt| debt.waiting_bytes as usize).sum()
    }

    /// Drops all that waits for a rank that has left.
    pub fn discard(&mut self, outlets: &mut Outlets, port: usize) {
        self.has_left[port] = true;
        std::mem::take(&mut outlets.sheaves[port]).sift(|_, frame| {
            self.give_credit(outlets, frame.from, frame.bytes());
            true
        });
        let mail = std::mem::take(&mut self.mail[port]).into_values().flat_map(|mut mail| mail.pieces.drain());
        let queued: Vec<_> = std::iter::from_fn(|| outlets.to_ranks[port].pop()).collect();
        mail.chain(queued).for_each(|record| self.note_taken(outlets, &record));
        Vec::from_iter(self.grants.asks.keys().copied()).into_iter().for_each(|sender| self.answer(outlets, sender));
    }

    /// All that a rank will ever send here has arrived.
    pub fn mourn(&mut self, outlets: &mut Outlets, rank: u32) {
        self.gone.insert(rank);
        for port in 0..self.mail.len() {
            self.move_to_mail(outlets, port, rank);
            self.tidy(outlets, port, rank);
        }
    }
}
