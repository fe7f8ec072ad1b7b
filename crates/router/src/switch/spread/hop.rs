//! One hop of a transfer: what a router has for each of its targets there, and what it has heard of its sources.

use std::io;

use super::bundle::{BUNDLE_FRONT_BYTES, Bundle};
use super::news::News;
use crate::limits::HOP_MESSAGE_PART_BYTES;
use crate::placement::RouterStage;
use crate::switch::{Outlets, Record};
use crate::wire::{HEAD_BYTES, Head, Kind, malformed};

/// A neighbour in a hop. Unless the machines are a power of two, most are only a source or only a target. The other half
/// then counts as done from the start.
#[derive(Clone)]
pub(super) struct Peer {
    pub link: usize,
    /// The digits by which it is a source and a target, or 0.
    source_digit: u32,
    pub target_digit: u32,
    /// Those that have not been sent. The last is open.
    parts: Vec<Vec<u8>>,
    pub bytes: usize,
    /// It can take a hop message of any size.
    pub is_ready: bool,
    /// It knows that this router can.
    pub is_told: bool,
    /// The hop message for it has ended.
    pub is_sent: bool,
    /// Its own has.
    pub is_heard: bool,
}

#[derive(Clone)]
pub(super) struct Hop {
    pub stage: RouterStage,
    /// The spread's number and the hop's, as in heads.
    pub names: [u32; 2],
    /// By link, ascending.
    pub peers: Vec<Peer>,
    /// By digit: the peer that it leads to.
    pub targets: Vec<usize>,
    /// The largest hop message for a target that is not ready.
    pub early_bytes: usize,
    /// That of the hop messages which have ended.
    news: Option<News>,
}

impl Hop {
    pub fn new(outlets: &Outlets, stage: RouterStage, number: u32) -> Self {
        let digits = 1..stage.radix();
        let routers = digits.clone().flat_map(|digit| [stage.source(digit), stage.target(digit)]);
        let mut links: Vec<_> = routers.map(|router| outlets.link_to(router)).collect();
        links.sort_unstable();
        links.dedup();
        let peer = |&link: &usize| {
            let digit_by = |end: fn(&RouterStage, u32) -> u32| {
                digits.clone().find(|&digit| end(&stage, digit) == outlets.neighbours[link]).unwrap_or(0)
            };
            let [source_digit, target_digit] = [RouterStage::source, RouterStage::target].map(digit_by);
            let (is_heard, is_sent) = (source_digit == 0, target_digit == 0);
            let (parts, bytes, is_told) = Default::default();
            Peer { link, source_digit, target_digit, parts, bytes, is_ready: is_sent, is_told, is_sent, is_heard }
        };
        let peers: Vec<_> = links.iter().map(peer).collect();
        let target = |digit| peers.iter().position(|peer| peer.target_digit == digit).unwrap_or(0);
        let targets = (0..stage.radix()).map(target).collect();
        Self { stage, names: [0, number], peers, targets, early_bytes: 0, news: None }
    }

    /// Makes a new one part of a spread. `early_bytes` is for all of its hop messages.
    pub fn begin(&mut self, spread: u32, early_bytes: usize) {
        (self.names[0], self.early_bytes) = (spread, early_bytes / (self.targets.len() - 1));
    }

    pub fn peer_at(&self, link: usize) -> Option<usize> {
        self.peers.binary_search_by_key(&link, |peer| peer.link).ok()
    }

    /// What its links have yet to take.
    pub fn backlog_bytes(&self, outlets: &Outlets) -> usize {
        let of_link = |peer: &Peer| outlets.backlog_bytes[peer.link] + outlets.to_links[peer.link].bytes();
        let handed_bytes = if self.names[1] == 0 { outlets.handed_bytes } else { 0 };
        self.peers.iter().filter(|peer| peer.target_digit > 0).map(of_link).sum::<usize>() + handed_bytes
    }

    /// Sends what has been packed for a peer. Returns how much that was.
    pub fn flush(&mut self, outlets: &mut Outlets, peer: usize) -> usize {
        for mut part in std::mem::take(&mut self.peers[peer].parts) {
            self.head(Kind::PartOfHopMessage, part.len() - HEAD_BYTES).rewrite(&mut part);
            self.send(outlets, peer, part.into());
        }
        std::mem::take(&mut self.peers[peer].bytes)
    }

    /// Ends the hop message for a peer, which must have been flushed.
    pub fn end(&mut self, outlets: &mut Outlets, peer: usize, news: &[u8]) {
        self.peers[peer].is_sent = true;
        self.send(outlets, peer, Record::copied(self.head(Kind::EndOfHopMessage, news.len()), news));
    }

    /// Tells a peer that this router is ready.
    pub fn tell(&mut self, outlets: &mut Outlets, peer: usize) {
        self.peers[peer].is_told = true;
        self.send(outlets, peer, self.head(Kind::Ready, 0).into());
    }

    pub fn hear_end(&mut self, peer: usize, news: &[u8]) -> io::Result<()> {
        let peer = &mut self.peers[peer];
        if std::mem::replace(&mut peer.is_heard, true) {
            return Err(malformed());
        }
        let heard = News::read(news)?.across(&self.stage, peer.source_digit);
        match &mut self.news {
            Some(news) => news.add(&heard),
            None => self.news = Some(heard),
        }
        Ok(())
    }

    /// What is known after the hop, given what this router knew before.
    pub fn news_after(&self, own: News) -> News {
        let mut news = own.across(&self.stage, 0);
        self.news.iter().for_each(|heard| news.add(heard));
        news
    }

    fn head(&self, kind: Kind, bytes: usize) -> Head {
        Head::new(kind, self.names[0], 0, self.names[1], bytes)
    }

    fn send(&self, outlets: &mut Outlets, peer: usize, record: Record) {
        outlets.to_links[self.peers[peer].link].push(record);
        outlets.is_urgent = true;
    }
}

impl Peer {
    /// Returns by how much its parts have grown.
    #[inline]
    pub fn pack(&mut self, bundle: &Bundle<'_>, ranks: u32) -> usize {
        let (most_bytes, before) = (BUNDLE_FRONT_BYTES + bundle.segments.rest.len(), self.bytes);
        if self.parts.last().is_none_or(|part| part.len() + most_bytes > HOP_MESSAGE_PART_BYTES) {
            // Most hop messages of a small spread never need a whole part.
            let mut part = Vec::with_capacity(if self.parts.is_empty() { HEAD_BYTES } else { HOP_MESSAGE_PART_BYTES });
            part.resize(HEAD_BYTES, 0);
            self.parts.push(part);
            self.bytes += HEAD_BYTES;
        }
        let part = self.parts.last_mut().expect("one is open");
        let start = part.len();
        if start + most_bytes > part.capacity() {
            part.reserve_exact((2 * (start + most_bytes)).min(HOP_MESSAGE_PART_BYTES).max(start + most_bytes) - start);
        }
        bundle.write(part, ranks);
        self.bytes += part.len() - start;
        self.bytes - before
    }
}
