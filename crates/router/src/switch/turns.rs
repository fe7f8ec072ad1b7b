//! Keeps the traffic of a whole row of routers from piling up in one relay.
//!
//! A router sends a relay up to twice an even share of a hop at once. Each further part of that parcel waits for its
//! *turn*: the router asks, and the relay calls for it once its own links have room. The relay passes such a part on as
//! soon as it comes, whatever its own ranks are at. So a turn waits only for later hops, and the last hop has none.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use super::{Outlets, Queue, Record};
use crate::limits::RELAYED_BYTES;
use crate::wire::{Head, Kind, malformed};

/// A hop of the spread under way, and a link.
type Way = (u32, usize);

#[derive(Default)]
pub(super) struct Turns {
    /// This router's parts that wait. The last of a parcel needs no turn, but stays behind the others.
    waiting: BTreeMap<Way, Queue>,
    /// What neighbours have asked for, oldest first.
    asks: BTreeMap<Way, VecDeque<Head>>,
    /// What has been called for, and has not yet come.
    called_bytes: usize,
}

impl Turns {
    /// Sends a part of a parcel, or keeps it for its turn.
    pub fn send(&mut self, outlets: &mut Outlets, link: usize, part: Record) {
        let head = part.head();
        if head.kind() == Some(Kind::PartInTurn) {
            outlets.to_links[link].push(Head::new(Kind::AskTurn, turn_bytes(&part) as u32, head.to, head.number, 0));
            self.waiting.entry((head.number, link)).or_default().push(part);
        } else {
            self.waiting.get_mut(&(head.number, link)).unwrap_or(&mut outlets.to_links[link]).push(part);
        }
        outlets.is_urgent = true;
    }

    /// A link on which a part waits.
    pub fn waiting_link(&self) -> Option<usize> {
        self.waiting.keys().next().map(|(_, link)| *link)
    }

    #[cfg(test)]
    pub fn waiting_bytes(&self) -> usize {
        self.waiting.values().map(Queue::bytes).sum()
    }

    pub fn has_asks(&self) -> bool {
        !self.asks.is_empty()
    }

    pub fn note_ask(&mut self, link: usize, ask: Head) {
        self.asks.entry((ask.number, link)).or_default().push_back(ask);
    }

    /// Calls for the parts that there is room for, a neighbour at a time. Returns whether there were any.
    pub fn call(&mut self, outlets: &mut Outlets, backlog_bytes: usize) -> bool {
        let queued_bytes = backlog_bytes + outlets.to_links.iter().map(Queue::bytes).sum::<usize>();
        let called_before = self.called_bytes;
        self.asks.retain(|&(hop, link), asks| {
            let later_bytes: usize = self.waiting.range((hop + 1, 0)..).map(|(_, parts)| parts.bytes()).sum();
            if queued_bytes + later_bytes + self.called_bytes < RELAYED_BYTES
                && let Some(ask) = asks.pop_front()
            {
                self.called_bytes += ask.from as usize;
                outlets.to_links[link].push(Head::new(Kind::Turn, 0, ask.to, hop, 0));
                outlets.is_urgent = true;
            }
            !asks.is_empty()
        });
        self.called_bytes > called_before
    }

    /// Sends the part that has been called for, and those behind it that need no turn.
    pub fn take_turn(&mut self, outlets: &mut Outlets, link: usize, hop: u32) -> io::Result<()> {
        let parts = self.waiting.get_mut(&(hop, link)).ok_or_else(malformed)?;
        outlets.is_urgent = true;
        while let Some(part) = parts.pop() {
            outlets.to_links[link].push(part);
            if parts.front().is_some_and(|next| Head::of(next).kind() == Some(Kind::PartInTurn)) {
                return Ok(());
            }
        }
        self.waiting.remove(&(hop, link));
        Ok(())
    }

    pub fn note_arrival(&mut self, part: &Record) -> io::Result<()> {
        self.called_bytes = self.called_bytes.checked_sub(turn_bytes(part)).ok_or_else(malformed)?;
        Ok(())
    }
}

/// What a part takes of a relay's room.
fn turn_bytes(part: &Record) -> usize {
    part.bytes().min(RELAYED_BYTES)
}
