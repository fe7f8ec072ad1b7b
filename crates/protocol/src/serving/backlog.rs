//! The client's side: its requests without a reply, and how far each desk has been sent them.

use std::collections::VecDeque;
use std::ops::Range;

use super::{Allowance, Ask, Bytes, Opening, Wish, total_bytes};
use crate::Intake;
use crate::bounds::STANDING_BYTES;

pub struct Backlog {
    waiting: VecDeque<Bytes>,
    oldest: u64,
    /// Once no more will come: what their source has read.
    end: Option<Option<Intake>>,
    /// Of all replies so far.
    reply_bytes: u64,
    /// The client that has the turn, as far as a desk has said.
    pub holder: Option<u64>,
    /// No desk has been [told](Wish::EndLine) of that yet.
    pub has_ended_line: bool,
    /// See [`Ask::is_read`].
    pub is_read: fn(&[u8]) -> bool,
}

/// What one desk has been told since it opened. A client may have several, since an agent that wakes from a pause can
/// speak for a rank 0 that is no more.
pub struct Session {
    attempt: u64,
    link: u64,
    allowance: Allowance,
    /// The ids of the requests that are announced, and not yet sent.
    unsent: Range<u64>,
    /// Those before this id may be.
    granted: u64,
    /// The bytes of the replies that it has let go of. `None` until it has said anything.
    released_bytes: Option<u64>,
    has_finished: bool,
}

impl Session {
    pub fn new(opening: &Opening) -> Self {
        let Opening { attempt, link, allowance, .. } = *opening;
        Self { attempt, link, allowance, unsent: 0..0, granted: 0, released_bytes: None, has_finished: false }
    }

    pub fn note_grant(&mut self, ids: Range<u64>) {
        self.skip_to(ids.start);
        self.granted = ids.end;
    }

    fn skip_to(&mut self, id: u64) {
        self.unsent = self.unsent.start.max(id)..self.unsent.end.max(id);
    }
}

impl Backlog {
    /// The ids are far enough from those of every other client, and below those of the ranks' own work.
    pub fn new(random: u64) -> Self {
        Self {
            waiting: VecDeque::new(),
            oldest: random >> 2,
            end: None,
            reply_bytes: 0,
            holder: None,
            has_ended_line: false,
            is_read: |_| false,
        }
    }

    pub fn push(&mut self, request: Vec<u8>) {
        self.waiting.push_back(request.into());
    }

    /// No more will come.
    pub fn close(&mut self, intake: Option<Intake>) {
        self.end = Some(intake);
    }

    /// The id of the request whose reply is due.
    pub fn oldest(&self) -> Option<u64> {
        (!self.waiting.is_empty()).then_some(self.oldest)
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.end.is_some()
    }

    /// Takes a reply of so many bytes. Returns its request, unless it is a repeat.
    pub fn settle(&mut self, id: u64, reply_bytes: usize) -> Option<Bytes> {
        let request = (id == self.oldest).then(|| self.waiting.pop_front())??;
        self.oldest += 1;
        self.reply_bytes += reply_bytes as u64;
        Some(request)
    }

    /// The next thing to tell this desk.
    pub fn next_ask(&mut self, session: &mut Session) -> Option<Ask> {
        let must_release = session.released_bytes.is_none_or(|bytes| self.reply_bytes - bytes > STANDING_BYTES);
        let news = std::mem::take(&mut self.has_ended_line).then_some(Wish::EndLine);
        let wish = match (news.or_else(|| self.next_request(session)), self.end) {
            (Some(wish), _) => wish,
            (_, Some(intake)) if self.is_done() && !std::mem::replace(&mut session.has_finished, true) => {
                Wish::Finish(intake)
            }
            _ if must_release => Wish::Nothing,
            _ => return None,
        };
        session.released_bytes = Some(self.reply_bytes);
        let is_read = matches!(&wish, Wish::Request(_, request) if (self.is_read)(request));
        Some(Ask {
            attempt: session.attempt,
            link: session.link,
            oldest: self.oldest,
            holder: self.holder,
            is_read,
            wish,
        })
    }

    /// Sends one or announces one, if the desk allows that.
    fn next_request(&self, session: &mut Session) -> Option<Wish> {
        session.skip_to(self.oldest);
        let (Range { start, end }, place) = (session.unsent.clone(), |id: u64| (id - self.oldest) as usize);
        if start < end.min(session.granted) {
            session.unsent.start += 1;
            return Some(Wish::Request(start, self.waiting.get(place(start))?.clone()));
        }
        let request = self.waiting.get(place(end))?;
        let (held_bytes, bytes) = (total_bytes(self.waiting.range(..place(end))), request.len() as u64);
        if !session.allowance.admits((place(end), held_bytes), bytes) {
            return None;
        }
        session.unsent.end += 1;
        if start < end || held_bytes + bytes > session.allowance.standing_bytes {
            return Some(Wish::Announce(end, bytes));
        }
        session.unsent.start += 1;
        Some(Wish::Request(end, request.clone()))
    }
}
