//! Where the bundles of a transfer go, and how much of them may be in the router at once.
//!
//! A router is *ready* for the last hop once its ranks have posted, since it can then deal out all that comes. It is ready
//! for an earlier hop once all of its targets in the later ones are. Only a small hop message goes to a router that has not
//! said so. Whatever else leaves a rank's box therefore reaches its receiver's without waiting for any rank.
//!
//! So a relay may safely stop reading while its own links are behind. Each hop waits only for later ones.

use std::io;

#[cfg(test)]
use super::Bug;
use super::bundle::Bundle;
use super::hop::{Hop, Peer};
use super::inbox::Inbox;
use crate::limits::{Allowance, BURST_BYTES, HOP_MESSAGE_PART_BYTES};
use crate::switch::Outlets;
use crate::wire::malformed;

/// A bit for each digit of the first hop.
pub(super) type Digits = u64;

pub(super) struct Ways {
    pub hops: Vec<Hop>,
    /// By port.
    pub inboxes: Vec<Inbox>,
    pub allowance: Allowance,
    /// What has been packed for all peers, and not sent.
    pub open_bytes: usize,
}

impl Ways {
    /// Sends a bundle along the first hop from this one on that leads elsewhere, or else deals it out.
    #[inline]
    pub fn pack(&mut self, outlets: &mut Outlets, first: usize, router: u32, bundle: &Bundle<'_>) -> io::Result<()> {
        let digits = self.hops.iter().enumerate().skip(first).map(|(index, hop)| (index, hop.stage.digit(router)));
        let Some((index, digit)) = { digits }.find(|(_, digit)| *digit > 0) else { return self.deal(outlets, bundle) };
        let hop = &mut self.hops[index];
        let target = hop.targets[digit as usize];
        let peer = &mut hop.peers[target];
        if peer.is_sent {
            return Err(malformed());
        }
        self.open_bytes += peer.pack(bundle, outlets.placement.ranks());
        if peer.is_ready && peer.bytes + HOP_MESSAGE_PART_BYTES / 2 > BURST_BYTES {
            self.flush(outlets, index, target);
        }
        Ok(())
    }

    #[inline]
    fn deal(&mut self, outlets: &Outlets, bundle: &Bundle<'_>) -> io::Result<()> {
        let (source, mut segments) = (bundle.source, bundle.segments);
        let port_of = |rank| outlets.port_of(rank).ok_or_else(malformed);
        if let Some(slice) = bundle.slice {
            return self.inboxes[port_of(segments.next_rank as u32)?].add_slice(source, slice, segments.rest);
        }
        for (rank, bytes) in &mut segments {
            self.inboxes[port_of(rank)?].add(source, bytes)?;
        }
        if segments.rest.is_empty() { Ok(()) } else { Err(malformed()) }
    }

    pub fn flush(&mut self, outlets: &mut Outlets, hop: usize, peer: usize) {
        self.open_bytes -= self.hops[hop].flush(outlets, peer);
    }

    /// Sends the most that waits for any one peer, until the rest fits. That makes the fewest messages.
    pub fn make_room(&mut self, outlets: &mut Outlets) {
        while self.open_bytes > self.allowance.open_bytes {
            let ready = self.hops.iter().enumerate().flat_map(|(index, hop)| {
                let peers = hop.peers.iter().enumerate().filter(|(_, peer)| peer.is_ready && peer.bytes > 0);
                peers.map(move |(place, peer)| (peer.bytes, index, place))
            });
            let Some((_, hop, peer)) = ready.max() else { return };
            self.flush(outlets, hop, peer);
        }
    }

    /// The digits that lead to such targets.
    pub fn first_digits(&self, is_such: impl Fn(&Peer) -> bool) -> Digits {
        let targets = self.hops.first().into_iter().flat_map(|hop| &hop.peers).filter(|peer| peer.target_digit > 0);
        targets.filter(|peer| is_such(peer)).fold(0, |digits, peer| digits | 1 << peer.target_digit)
    }

    /// Whether this router can take hop messages of any size in a hop.
    pub fn is_ready(&self, hop: usize) -> bool {
        self.hops.iter().skip(hop + 1).all(|later| later.peers.iter().all(|peer| peer.is_ready))
    }

    /// Whether the links of some hop from this one on have all that they should be given for now.
    pub fn is_backed_up(&self, outlets: &Outlets, first: usize) -> bool {
        self.hops.iter().skip(first).any(|hop| hop.backlog_bytes(outlets) > self.allowance.backlog_bytes)
    }

    pub fn may_read(&self, outlets: &Outlets, link: usize) -> bool {
        #[cfg(test)]
        if outlets.bug == Some(Bug::GreedyRelay) {
            return true;
        }
        let is_streaming =
            |hop: &Hop| hop.peer_at(link).is_some_and(|at| hop.peers[at].is_told && !hop.peers[at].is_heard);
        self.hops.iter().position(is_streaming).is_none_or(|hop| !self.is_backed_up(outlets, hop + 1))
    }

    #[cfg(test)]
    pub fn held_bytes(&self) -> usize {
        self.open_bytes + self.inboxes.iter().map(Inbox::held_bytes).sum::<usize>()
    }
}
