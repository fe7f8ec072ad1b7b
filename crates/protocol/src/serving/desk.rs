//! The side of the agent that runs rank 0: whose requests that is shown, and who gets each answer.

use std::collections::VecDeque;
use std::time::Duration;

use super::{Allowance, Ask, Bytes, ToClient, Wish, total_bytes};
use crate::Intake;
use crate::bounds::{KEPT_REFUSALS, KEPT_REPLY_BYTES, REQUESTS_AT_ONCE, SEAT_GRACE};
use crate::mutation::Mutation;

/// The way by which a client is heard.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Link {
    /// It is this agent's launcher, so nothing is lost on the way.
    Launcher,
    Connection(usize),
}

/// The requests that have lately outgrown the budget. Each has cost a restart, and its client may send it again before
/// it hears of that.
#[derive(Default)]
pub struct Refusals(VecDeque<(u64, String)>);

impl Refusals {
    pub fn note(&mut self, id: u64, cause: String) {
        self.0.truncate(KEPT_REFUSALS - 1);
        self.0.push_front((id, cause));
    }

    fn cause(&self, id: u64) -> Option<&String> {
        self.0.iter().find(|(refused, _)| *refused == id).map(|(_, cause)| cause)
    }
}

/// What rank 0 is given.
pub enum Shown {
    /// It knows them by the first one's id, counting up.
    Requests(u64, Vec<Bytes>),
    /// No more will come.
    End(Option<Intake>),
}

struct Seat {
    client: u64,
    /// Or else since when it has had none.
    link: Result<Link, Duration>,
    /// The id of the first reply. The requests' ids follow those of the replies.
    oldest: u64,
    /// They stay until the client has them, so that a broken link costs no work.
    replies: VecDeque<Result<Bytes, String>>,
    /// How many of them have gone out on this link.
    delivered: usize,
    requests: VecDeque<Bytes>,
    /// When the desk was first tended after each of those had come.
    arrivals: VecDeque<Duration>,
    has_queued: bool,
    knows_it_waits: bool,
}

impl Seat {
    /// The id of its first request.
    fn due(&self) -> u64 {
        self.oldest + self.replies.len() as u64
    }

    fn let_go_before(&mut self, oldest: u64) {
        let count = oldest.saturating_sub(self.oldest).try_into().unwrap_or(usize::MAX);
        let replies = self.replies.drain(..self.replies.len().min(count)).len();
        self.requests.drain(..self.requests.len().min(count - replies));
        self.arrivals.drain(..self.arrivals.len().min(count - replies));
        (self.oldest, self.delivered) = (self.oldest.max(oldest), self.delivered.saturating_sub(count));
    }

    /// Returns when the request came.
    fn settle(&mut self, reply: Result<Bytes, String>) -> Option<Duration> {
        self.replies.extend(self.requests.pop_front().map(|_| reply));
        self.arrivals.pop_front()
    }

    /// A client that does not take its replies gets no more.
    fn is_listening(&self) -> bool {
        self.link.is_ok() && total_bytes(self.replies.iter().flatten()) < KEPT_REPLY_BYTES
    }
}

pub struct Desk {
    attempt: u64,
    /// In the order in which they are served next.
    seats: VecDeque<Seat>,
    /// The id that rank 0 answers next, and the client and the id that it stands for, and so on.
    shown: (u64, VecDeque<(u64, u64)>),
    /// The job ends when a client has finished.
    has_reader: bool,
    end: Option<Option<Intake>>,
    /// If it takes one client at a time.
    turn: Option<Turn>,
}

struct Turn {
    client: Option<u64>,
    /// Until then, those that were waiting in an earlier attempt leave it for the client that had it.
    is_kept_until: Duration,
}

impl Desk {
    /// With `turn_kept_until`, it takes one client at a time.
    pub fn new(attempt: u64, has_reader: bool, turn_kept_until: Option<Duration>) -> Self {
        let turn = turn_kept_until.map(|is_kept_until| Turn { client: None, is_kept_until });
        Self { attempt, seats: VecDeque::new(), shown: Default::default(), has_reader, end: None, turn }
    }

    /// A client has one link at a time, and the last words of an old one may come after the first of a new one. So this
    /// returns the link that it had before, which must be closed: if that was the new one, the client calls again.
    ///
    /// It fails if the client breaks the rules, and must then be [hung up on](Self::hang_up).
    pub fn hear(
        &mut self,
        (client, link): (u64, Link),
        allowance: Allowance,
        ask: Ask,
    ) -> Result<Option<Link>, &'static str> {
        let Ask { attempt, oldest, has_queued, wish } = ask;
        if attempt != self.attempt {
            return Ok(None);
        }
        if oldest >= 1 << 62 | 1 << 61 {
            return Err("an id is out of range");
        }
        let place = self.seats.iter().position(|seat| seat.client == client).unwrap_or_else(|| {
            let (link, (replies, requests, arrivals)) = (Ok(link), Default::default());
            let knows_it_waits = has_queued;
            self.seats.push_back(Seat {
                client,
                link,
                oldest,
                replies,
                delivered: 0,
                requests,
                arrivals,
                has_queued,
                knows_it_waits,
            });
            self.seats.len() - 1
        });
        let seat = &mut self.seats[place];
        let before = std::mem::replace(&mut seat.link, Ok(link));
        if before != Ok(link) && !Mutation::DeliverOnce.is_active() {
            seat.delivered = 0;
        }
        seat.let_go_before(oldest);
        match wish {
            Wish::Request(id, request)
                if id == seat.due() + seat.requests.len() as u64 || Mutation::TakeRepeats.is_active() =>
            {
                if !allowance.admits((seat.replies.len() + seat.requests.len(), total_bytes(&seat.requests)), &request)
                {
                    return Err("it has sent more than it may");
                }
                seat.requests.push_back(request);
            }
            // It is here already, or was on its way when the link broke, and comes again in its turn.
            Wish::Request(..) | Wish::Nothing => {}
            Wish::Finish(intake) if self.has_reader => self.end = Some(intake),
            Wish::Finish(_) => drop(self.seats.remove(place)),
        }
        Ok(before.ok().filter(|old| *old != link))
    }

    pub fn hang_up(&mut self, link: Link, now: Duration) {
        self.seats.iter_mut().filter(|seat| seat.link == Ok(link)).for_each(|seat| seat.link = Err(now));
    }

    /// Forgets clients that have not called again, passes the turn on, and replies to what needs no work.
    pub fn tend(&mut self, refusals: &Refusals, now: Duration) {
        self.seats.retain(|seat| seat.link.err().is_none_or(|since| now - since < SEAT_GRACE));
        if let Some(turn) = &mut self.turn {
            if turn.client.take_if(|client| self.seats.iter().all(|seat| seat.client != *client)).is_some() {
                turn.is_kept_until = now;
            }
            let next = self.seats.iter().find(|seat| !seat.has_queued || now >= turn.is_kept_until);
            turn.client = turn.client.or(next.map(|seat| seat.client));
        }
        for seat in &mut self.seats {
            seat.arrivals.resize(seat.requests.len(), now);
            while let Some(cause) = refusals.cause(seat.due()).filter(|_| !seat.requests.is_empty()) {
                seat.settle(Err(cause.clone()));
            }
        }
    }

    fn has_turn(&self, client: u64) -> bool {
        self.turn.as_ref().is_none_or(|turn| turn.client == Some(client))
    }

    fn served(&self) -> impl Iterator<Item = (usize, &Seat)> {
        let is_served = |seat: &Seat| seat.is_listening() && self.has_turn(seat.client) && !seat.requests.is_empty();
        self.seats.iter().enumerate().filter(move |(_, seat)| is_served(seat))
    }

    pub fn has_requests(&self) -> bool {
        self.served().next().is_some()
    }

    /// For a rank 0 that waits, after [`tend`](Self::tend). Several requests have at most `most_bytes` together.
    pub fn show(&mut self, refusals: &Refusals, most_bytes: u64) -> Option<Shown> {
        let Some((first, _)) = self.served().next() else { return self.end.map(Shown::End) };
        let all = self.served().flat_map(|(_, seat)| {
            let own = (seat.due()..).zip(&seat.requests).take_while(|(id, _)| refusals.cause(*id).is_none());
            own.map(|(id, request)| ((seat.client, id), request.clone()))
        });
        let mut bytes = 0;
        let fitting = all.take(REQUESTS_AT_ONCE).enumerate().take_while(|(place, (_, request))| {
            bytes += request.len() as u64;
            *place == 0 || bytes <= most_bytes
        });
        let (owners, requests): (VecDeque<_>, Vec<_>) = fitting.map(|(_, shown)| shown).unzip();
        // A refusal names the first, and must mean the same to the next desk.
        self.shown = (owners.front()?.1, owners);
        if self.turn.is_none() {
            self.seats.rotate_left(first + 1);
        }
        Some(Shown::Requests(self.shown.0, requests))
    }

    /// Takes rank 0's answer. Returns when its request came, if that still waited.
    pub fn answer(&mut self, id: u64, answer: Vec<u8>) -> Option<Duration> {
        let (client, own_id) = (id == self.shown.0).then(|| self.shown.1.pop_front())??;
        self.shown.0 += 1;
        self.seats.iter_mut().find(|seat| seat.client == client && seat.due() == own_id)?.settle(Ok(answer.into()))
    }

    /// The next thing to send on a link. Ask only while that has room.
    pub fn next_word(&mut self, link: Link) -> Option<ToClient> {
        let place = self.seats.iter().position(|seat| seat.link == Ok(link))?;
        let has_turn = self.has_turn(self.seats[place].client);
        let seat = &mut self.seats[place];
        if !has_turn && !std::mem::replace(&mut seat.knows_it_waits, true) {
            return Some(ToClient::Busy);
        }
        let (id, reply) = (seat.oldest + seat.delivered as u64, seat.replies.get(seat.delivered)?.clone());
        seat.delivered += 1;
        if link == Link::Launcher {
            seat.let_go_before(id + 1);
        }
        Some(ToClient::Reply(id, reply))
    }
}
