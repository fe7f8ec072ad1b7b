//! Credit on hosts that are too small to give every rank enough.
//!
//! There each rank is sure of only a little. If its frame needs more, it asks, and sends nothing until it has the answer.
//! The first few that ask a router get the full credit for good. The others get it for that one frame, once the receiver
//! wants the frame or it fits what they are sure of. So early frames stay with their senders, and a wanted one is late by
//! one round trip.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::{Outlets, defaults};
use crate::limits::Credit;
use crate::wire::{Head, Kind, malformed};

/// Where the frame stands that a rank is to send next.
#[derive(Clone, Copy, Default, PartialEq)]
enum Request {
    #[default]
    None,
    Asked,
    Granted,
}

/// What a rank has asked this router for.
#[derive(Clone, Copy)]
pub(super) struct Ask {
    pub port: usize,
    pub bytes: u32,
}

pub(super) struct Grants {
    credit: Credit,
    /// By port.
    requests: Vec<Request>,
    /// Each port with the routers that have given it the full credit for good.
    lasting: BTreeSet<(usize, u32)>,
    /// By sender, until they are answered.
    pub asks: BTreeMap<u32, Ask>,
    /// The senders to whom this router has given the full credit for good.
    trusted: BTreeSet<u32>,
}

impl Grants {
    pub fn new(credit: Credit, ports: usize) -> Self {
        Self {
            credit,
            requests: defaults(ports),
            lasting: BTreeSet::new(),
            asks: BTreeMap::new(),
            trusted: BTreeSet::new(),
        }
    }

    /// Whether a rank has the full credit with a router, whatever it sends.
    #[inline]
    pub fn is_lasting(&self, port: usize, router: u32) -> bool {
        self.credit.sure_bytes == self.credit.full_bytes || self.lasting.contains(&(port, router))
    }

    /// Whether a rank that has only what it is sure of may send the rest of a frame. If not, it asks.
    pub fn permits(&mut self, outlets: &mut Outlets, (port, to): (usize, u32), spent_bytes: u32, bytes: usize) -> bool {
        match self.requests[port] {
            Request::None if bytes <= self.credit.sure_bytes.saturating_sub(spent_bytes) as usize => true,
            Request::None => {
                let ask = Head::new(Kind::AskCredit, outlets.ranks[port], to, bytes.try_into().unwrap_or(u32::MAX), 0);
                outlets.forward(outlets.placement.router_of[to as usize], ask.into());
                (self.requests[port], outlets.is_urgent) = (Request::Asked, true);
                false
            }
            request => request == Request::Granted,
        }
    }

    /// What a rank may send to a router with no answer, if it has spent so much there.
    pub fn sure_bytes(&self, port: usize, spent_bytes: u32) -> usize {
        if self.requests[port] == Request::None {
            self.credit.sure_bytes.saturating_sub(spent_bytes) as usize
        } else {
            0
        }
    }

    pub fn end_frame(&mut self, port: usize) {
        self.requests[port] = Request::None;
    }

    pub fn take(&mut self, port: usize, grant: Head) -> io::Result<()> {
        if std::mem::replace(&mut self.requests[port], Request::Granted) != Request::Asked {
            return Err(malformed());
        }
        self.lasting.extend((grant.number == 1).then_some((port, grant.from)));
        Ok(())
    }

    /// What a sender may have waiting here unwanted.
    #[inline]
    pub fn credit_bytes_of(&self, sender: u32) -> u32 {
        if self.trusted.contains(&sender) { self.credit.full_bytes } else { self.credit.sure_bytes }
    }

    /// Gives a sender the full credit for good, if there is any left. Returns whether it has that.
    pub fn trust(&mut self, sender: u32) -> bool {
        self.trusted.len() < self.credit.trusted_senders && self.trusted.insert(sender)
    }
}
