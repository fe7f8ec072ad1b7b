//! The side of the agent that runs rank 0: whose requests that is shown, and who gets each answer.
//!
//! All clients share one account, which holds so many bytes of requests and as many of replies. A request is granted its
//! room in the order of the announcements. Rank 0 is shown nothing while the replies have filled theirs. A client that
//! stalls gives up all of its room once another needs that, and sends its requests again when it wakes.

use std::collections::VecDeque;
use std::time::Duration;

use super::seat::{Announced, Seat};
use super::{Allowance, Approval, Ask, Bytes, DeskView, ToClient, Turn, Turns, Wish};
use crate::Intake;
use crate::bounds::{KEPT_REFUSALS, MAX_CLIENTS, REQUESTS_AT_ONCE, SEAT_GRACE};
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

pub struct Desk {
    attempt: u64,
    account_bytes: u64,
    /// In the order in which they are served next.
    seats: VecDeque<Seat>,
    /// How many seats have been taken, and how many of those the directive has [approved](super::approval).
    taken_seats: u64,
    approved_seats: u64,
    /// Counts the announcements.
    tickets: u64,
    /// The id that rank 0 answers next, and the client and the id that it stands for, and so on.
    shown: (u64, VecDeque<(u64, u64)>),
    /// The job ends when a client has finished.
    has_reader: bool,
    end: Option<Option<Intake>>,
    /// If it takes one client at a time.
    turns: Option<Turns>,
}

impl Desk {
    pub fn new(attempt: u64, account_bytes: u64, has_reader: bool, turns: Option<Turns>) -> Self {
        let account_bytes = if Mutation::KeepNoAccount.is_active() { u64::MAX } else { account_bytes };
        let (seats, shown) = Default::default();
        Self {
            attempt,
            account_bytes,
            seats,
            taken_seats: 0,
            approved_seats: 0,
            tickets: 0,
            shown,
            has_reader,
            end: None,
            turns,
        }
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
        let Ask { attempt, oldest, holder, is_read, wish, .. } = ask;
        if attempt != self.attempt {
            return Ok(None);
        }
        if oldest >= 1 << 62 | 1 << 61 {
            return Err("an id is out of range");
        }
        self.turns.iter_mut().for_each(|turns| turns.recall(holder));
        let place = self.seats.iter().position(|seat| seat.client == client);
        // A reader knows all that the job has answered.
        let needs_approval = (place.is_none() || is_read) && !self.has_reader && !Mutation::ServeUnheard.is_active();
        let place = place.unwrap_or_else(|| {
            if self.seats.len() >= MAX_CLIENTS {
                let is_spare = |seat: &Seat| seat.link.is_err() && self.holder() != Some(seat.client);
                self.seats.iter().position(is_spare).and_then(|place| self.seats.remove(place));
            }
            self.seats.push_back(Seat::new(client, link, oldest));
            self.seats.len() - 1
        });
        let seat = &mut self.seats[place];
        if needs_approval {
            self.taken_seats += 1;
            seat.number = self.taken_seats;
        }
        let old_link = seat.move_to(Ok(link));
        seat.let_go_before(oldest);
        seat.note_progress();
        let is_allowed = match wish {
            Wish::Nothing | Wish::EndLine => true,
            Wish::Announce(id, bytes) => {
                self.tickets += 1;
                seat.take_announcement(id, Announced { ticket: self.tickets, bytes }, allowance)
            }
            Wish::Request(id, request) => seat.take_request(id, request, allowance),
            Wish::Finish(intake) => {
                if self.has_reader {
                    self.end = Some(intake)
                } else {
                    self.seats.remove(place);
                }
                true
            }
        };
        if is_allowed { Ok(old_link) } else { Err("it has sent more than it may") }
    }

    fn seat(&self, link: Link) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.link == Ok(link))
    }

    pub fn is_seated(&self, link: Link) -> bool {
        self.seat(link).is_some()
    }

    /// The longest request that may come on a link by a grant, if any may.
    pub fn longest_grant(&self, link: Link) -> Option<u64> {
        self.seat(link)?.grants().max()
    }

    /// Whether this client's next reply is up to the job.
    pub fn keeps_waiting(&self, link: Link) -> bool {
        self.seat(link).is_some_and(Seat::waits_for_desk)
    }

    /// A further part of a request has come.
    pub fn note_progress(&mut self, link: Link) {
        self.seats.iter_mut().filter(|seat| seat.link == Ok(link)).for_each(Seat::note_progress);
    }

    pub fn hang_up(&mut self, link: Link, now: Duration) {
        self.seats.iter_mut().filter(|seat| seat.link == Ok(link)).for_each(|seat| _ = seat.move_to(Err(now)));
    }

    /// Forgets clients that have not called again, passes the turn on, replies to what needs no work, and grants room.
    /// Returns the links of the clients that have lost their seats, which must be closed.
    ///
    /// A request that is longer than the account may have `most_bytes`.
    pub fn tend(
        &mut self,
        refusals: &Refusals,
        approval: Approval,
        most_bytes: impl Fn() -> u64,
        now: Duration,
    ) -> Vec<Link> {
        let named = approval.turn;
        self.approved_seats = self.approved_seats.max(approval.seats.of(self.attempt));
        let is_gone = |seat: &Seat| seat.link.is_err_and(|since| now - since >= SEAT_GRACE);
        let mut lost = self.dismiss(|seat| is_gone(seat) || named == Turn::Finished(seat.client));
        if let Some(turns) = &mut self.turns {
            turns.tend(named, &self.seats, now);
        }
        for seat in &mut self.seats {
            seat.tend(now);
            while let Some(cause) = refusals.cause(seat.due()).filter(|_| !seat.requests.is_empty()) {
                seat.settle(Err(cause.clone()));
            }
        }
        self.grant(&most_bytes);
        if self.lacks_room(now) && !Mutation::WaitForStalled.is_active() {
            lost.extend(self.dismiss(|seat| seat.has_stalled(now)));
            self.grant(&most_bytes);
        }
        lost
    }

    fn dismiss(&mut self, must_go: impl Fn(&Seat) -> bool) -> Vec<Link> {
        let links = self.seats.iter().filter(|seat| must_go(seat)).filter_map(|seat| seat.link.ok()).collect();
        self.seats.retain(|seat| !must_go(seat));
        links
    }

    fn grant(&mut self, most_bytes: impl Fn() -> u64) {
        loop {
            let waiting = self.attended().filter_map(|(place, seat)| Some((place, seat.next_announced()?)));
            let Some((place, Announced { bytes, .. })) = waiting.min_by_key(|(_, first)| first.ticket) else { return };
            let others = self.seats.iter().enumerate().filter(|(other, _)| *other != place);
            let held_bytes =
                others.map(|(_, seat)| seat.request_charge()).sum::<u64>() + self.seats[place].request_bytes();
            let seat = &mut self.seats[place];
            if held_bytes.saturating_add(bytes) <= self.account_bytes {
                seat.grant();
            } else if held_bytes > 0 || !seat.requests.is_empty() || seat.grants().next().is_some() {
                // One that is longer than the account waits until it has that to itself.
                return;
            } else {
                match most_bytes() {
                    most if bytes <= most => seat.grant(),
                    most => seat.refuse_announced(format!(
                        "its request has {bytes} bytes, and the host that runs rank 0 takes at most {most}"
                    )),
                }
            }
        }
    }

    fn has_room_for_replies(&self) -> bool {
        self.seats.iter().map(Seat::reply_charge).sum::<u64>() <= self.account_bytes
    }

    /// Whether a client that has not stalled waits for room.
    fn lacks_room(&self, now: Duration) -> bool {
        let is_full = !self.has_room_for_replies();
        let waits = |seat: &Seat| seat.next_announced().is_some() || (is_full && !seat.requests.is_empty());
        self.attended().any(|(_, seat)| waits(seat) && !seat.has_stalled(now))
    }

    pub fn view(&self) -> DeskView {
        DeskView { turn: self.turns.as_ref().map(|turns| turns.own), seats: self.taken_seats }
    }

    fn holder(&self) -> Option<u64> {
        self.view().turn?.holder()
    }

    /// The seats that may get grants and passes, with their places.
    fn attended(&self) -> impl Iterator<Item = (usize, &Seat)> {
        let has_turn = |seat: &Seat| self.turns.as_ref().is_none_or(|turns| turns.serves(seat.client));
        let is_approved = |seat: &Seat| seat.number <= self.approved_seats;
        self.seats
            .iter()
            .enumerate()
            .filter(move |(_, seat)| is_approved(seat) && seat.is_listening() && has_turn(seat))
    }

    fn served(&self) -> impl Iterator<Item = (usize, &Seat)> {
        let has_room = self.has_room_for_replies();
        self.attended().filter(move |(_, seat)| has_room && !seat.requests.is_empty())
    }

    pub fn has_requests(&self) -> bool {
        self.served().next().is_some()
    }

    /// Of the requests that are here or granted, and of the replies.
    #[cfg(test)]
    pub fn held_bytes(&self) -> [u64; 2] {
        [Seat::request_bytes, Seat::reply_bytes].map(|bytes| self.seats.iter().map(bytes).sum())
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
        if self.turns.is_none() {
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
        let holder = self.holder();
        let seat = self.seats.iter_mut().find(|seat| seat.link == Ok(link))?;
        match holder.filter(|holder| seat.told_holder.replace(*holder) != Some(*holder)) {
            Some(holder) => Some(ToClient::Turn { holder, is_own: holder == seat.client }),
            None => seat.next_word(),
        }
    }
}
