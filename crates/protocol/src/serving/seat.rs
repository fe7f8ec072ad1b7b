//! What a desk holds for one client.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Allowance, Bytes, Link, ToClient, total_bytes};
use crate::bounds::{KEPT_REPLY_BYTES, STALL, STANDING_BYTES};
use crate::mutation::Mutation;

/// A request that still waits at its client.
#[derive(Clone, Copy)]
pub struct Announced {
    /// Its place in the line for room.
    pub ticket: u64,
    pub bytes: u64,
}

/// Its ids count up through the replies, the requests that have come, and those that are announced.
pub struct Seat {
    pub client: u64,
    /// How many had been taken when this one last was.
    pub number: u64,
    /// Or else since when it has had none.
    pub link: Result<Link, Duration>,
    oldest: u64,
    /// They stay until the client has them, so that a broken link costs no work.
    replies: VecDeque<Result<Bytes, String>>,
    /// How many of them have gone out on this link.
    delivered: usize,
    pub requests: VecDeque<Bytes>,
    /// When the desk was first tended after each of those had come.
    arrivals: VecDeque<Duration>,
    /// On this link.
    announced: VecDeque<Announced>,
    /// How many of those the client may send.
    granted: usize,
    has_news_of_grants: bool,
    /// Since when the room that it takes has depended on the client, with no word from that.
    owes_since: Option<Duration>,
    /// The holder of the turn that it has been told of.
    pub told_holder: Option<u64>,
}

/// What is within the standing grant takes nothing from the account.
fn charge(bytes: u64) -> u64 {
    if bytes > STANDING_BYTES { bytes } else { 0 }
}

impl Seat {
    pub fn new(client: u64, link: Link, oldest: u64) -> Self {
        let (replies, requests, arrivals, announced) = Default::default();
        Self {
            client,
            number: 0,
            link: Ok(link),
            oldest,
            replies,
            delivered: 0,
            requests,
            arrivals,
            announced,
            granted: 0,
            has_news_of_grants: false,
            owes_since: None,
            told_holder: None,
        }
    }

    /// The id of its first request.
    pub fn due(&self) -> u64 {
        self.oldest + self.replies.len() as u64
    }

    fn first_missing(&self) -> u64 {
        self.due() + self.requests.len() as u64
    }

    /// What was on its way on the old link is lost. Returns that link.
    pub fn move_to(&mut self, link: Result<Link, Duration>) -> Option<Link> {
        let old = Some(std::mem::replace(&mut self.link, link)).filter(|old| *old != link)?;
        if !Mutation::DeliverOnce.is_active() {
            self.delivered = 0;
        }
        (self.announced, self.granted, self.has_news_of_grants, self.told_holder) = Default::default();
        old.ok()
    }

    pub fn let_go_before(&mut self, oldest: u64) {
        let count = oldest.saturating_sub(self.oldest).try_into().unwrap_or(usize::MAX);
        let rest = count - self.replies.drain(..self.replies.len().min(count)).len();
        self.arrivals.drain(..self.arrivals.len().min(rest));
        let rest = rest - self.requests.drain(..self.requests.len().min(rest)).len();
        self.announced.drain(..self.announced.len().min(rest));
        self.granted = self.granted.saturating_sub(rest);
        (self.oldest, self.delivered) = (self.oldest.max(oldest), self.delivered.saturating_sub(count));
    }

    /// The number and the bytes that count toward its allowance.
    fn outstanding(&self) -> (usize, u64) {
        let bytes = self.announced.iter().fold(total_bytes(&self.requests), |sum, it| sum.saturating_add(it.bytes));
        (self.replies.len() + self.requests.len() + self.announced.len(), bytes)
    }

    /// Returns whether the client has kept the rules.
    pub fn take_announcement(&mut self, id: u64, announced: Announced, allowance: Allowance) -> bool {
        if id != self.first_missing() + self.announced.len() as u64 {
            // It has come on an earlier link.
            self.has_news_of_grants = true;
            return true;
        }
        let is_allowed = allowance.admits(self.outstanding(), announced.bytes);
        self.announced.extend(is_allowed.then_some(announced));
        is_allowed
    }

    /// Returns whether the client has kept the rules.
    pub fn take_request(&mut self, id: u64, request: Bytes, allowance: Allowance) -> bool {
        if id != self.first_missing() {
            self.requests.extend(Mutation::TakeRepeats.is_active().then_some(request));
            return true;
        }
        let (bytes, outstanding) = (request.len() as u64, self.outstanding());
        let is_allowed = match self.announced.front() {
            Some(announced) => self.granted > 0 && announced.bytes == bytes,
            None => allowance.admits(outstanding, bytes) && outstanding.1 + bytes <= allowance.standing_bytes,
        };
        if is_allowed {
            (_, self.granted) = (self.announced.pop_front(), self.granted.saturating_sub(1));
            self.requests.push_back(request);
        }
        is_allowed
    }

    /// The first that has no grant.
    pub fn next_announced(&self) -> Option<Announced> {
        self.announced.get(self.granted).copied()
    }

    pub fn grant(&mut self) {
        (self.granted, self.has_news_of_grants) = (self.granted + 1, true);
    }

    pub fn grants(&self) -> impl Iterator<Item = u64> {
        self.announced.range(..self.granted).map(|announced| announced.bytes)
    }

    /// Replies to the first announced request. Earlier ones must have their replies.
    pub fn refuse_announced(&mut self, cause: String) {
        self.replies.extend(self.announced.pop_front().map(|_| Err(cause)));
    }

    /// Returns when the request came.
    pub fn settle(&mut self, reply: Result<Bytes, String>) -> Option<Duration> {
        self.replies.extend(self.requests.pop_front().map(|_| reply));
        self.arrivals.pop_front()
    }

    /// Of the requests that have come, and of those that may.
    pub fn request_bytes(&self) -> u64 {
        total_bytes(&self.requests) + self.grants().sum::<u64>()
    }

    pub fn reply_bytes(&self) -> u64 {
        total_bytes(self.replies.iter().flatten())
    }

    pub fn request_charge(&self) -> u64 {
        charge(self.request_bytes())
    }

    pub fn reply_charge(&self) -> u64 {
        charge(self.reply_bytes())
    }

    /// A client that does not take its replies gets no more.
    pub fn is_listening(&self) -> bool {
        self.link.is_ok() && self.reply_bytes() < KEPT_REPLY_BYTES
    }

    /// Whether the desk has its next request, or is to grant that.
    pub fn waits_for_desk(&self) -> bool {
        !self.requests.is_empty() || (self.granted == 0 && !self.announced.is_empty())
    }

    pub fn note_progress(&mut self) {
        self.owes_since = None;
    }

    pub fn tend(&mut self, now: Duration) {
        self.arrivals.resize(self.requests.len(), now);
        let owes = self.granted > 0 || self.reply_charge() > 0;
        self.owes_since = owes.then(|| self.owes_since.unwrap_or(now));
    }

    pub fn has_stalled(&self, now: Duration) -> bool {
        self.owes_since.is_some_and(|since| now - since >= STALL)
    }

    pub fn next_word(&mut self) -> Option<ToClient> {
        if std::mem::take(&mut self.has_news_of_grants) {
            return Some(ToClient::Grant(self.first_missing()..self.first_missing() + self.granted as u64));
        }
        let (id, reply) = (self.oldest + self.delivered as u64, self.replies.get(self.delivered)?.clone());
        self.delivered += 1;
        if self.link == Ok(Link::Launcher) {
            self.let_go_before(id + 1);
        }
        Some(ToClient::Reply(id, reply))
    }
}
