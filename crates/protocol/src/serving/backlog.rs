//! The client's side: its requests without a reply, and how far each desk has been sent them.

use std::collections::VecDeque;

use super::{Allowance, Ask, Bytes, Opening, Wish, total_bytes};
use crate::Intake;
use crate::bounds::KEPT_REPLY_BYTES;

pub struct Backlog {
    waiting: VecDeque<Bytes>,
    oldest: u64,
    /// Once no more will come: what their source has read.
    end: Option<Option<Intake>>,
    /// Of all replies so far.
    reply_bytes: u64,
    has_queued: bool,
}

/// What one desk has been told since it opened. A client may have several, since an agent that wakes from a pause can
/// speak for a rank 0 that is no more.
pub struct Session {
    attempt: u64,
    allowance: Allowance,
    /// The id of the next request to send.
    next: u64,
    /// The bytes of the replies that it has let go of. `None` until it has said anything.
    released_bytes: Option<u64>,
    has_finished: bool,
}

impl Session {
    pub fn new(opening: &Opening) -> Self {
        let Opening { attempt, allowance, .. } = *opening;
        Self { attempt, allowance, next: 0, released_bytes: None, has_finished: false }
    }
}

impl Backlog {
    /// The ids are far enough from those of every other client, and below those of the ranks' own work.
    pub fn new(random: u64) -> Self {
        Self { waiting: VecDeque::new(), oldest: random >> 2, end: None, reply_bytes: 0, has_queued: false }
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

    /// Returns whether that is news.
    pub fn note_busy(&mut self) -> bool {
        !std::mem::replace(&mut self.has_queued, true)
    }

    /// Takes a reply of so many bytes. Returns its request, unless it is a repeat.
    pub fn settle(&mut self, id: u64, reply_bytes: usize) -> Option<Bytes> {
        let request = (id == self.oldest).then(|| self.waiting.pop_front())??;
        (self.oldest, self.has_queued) = (self.oldest + 1, false);
        self.reply_bytes += reply_bytes as u64;
        Some(request)
    }

    /// Why the oldest request cannot be sent to this desk, if it cannot.
    pub fn why_oversized(&self, session: &Session) -> Option<String> {
        let (bytes, most_bytes) = (self.waiting.front()?.len() as u64, session.allowance.most_bytes);
        (bytes > most_bytes)
            .then(|| format!("its request has {bytes} bytes, and the host that runs rank 0 takes at most {most_bytes}"))
    }

    /// The next thing to tell this desk.
    pub fn next_ask(&self, session: &mut Session) -> Option<Ask> {
        let (sent, id) = (session.next.saturating_sub(self.oldest) as usize, session.next.max(self.oldest));
        let held = || (sent, total_bytes(self.waiting.range(..sent)));
        let wish = match (self.waiting.get(sent), self.end) {
            (Some(request), _) if session.allowance.admits(held(), request) => {
                session.next = id + 1;
                Wish::Request(id, request.clone())
            }
            (_, Some(intake)) if self.is_done() && !std::mem::replace(&mut session.has_finished, true) => {
                Wish::Finish(intake)
            }
            _ if session.released_bytes.is_none_or(|bytes| self.reply_bytes - bytes >= KEPT_REPLY_BYTES) => {
                Wish::Nothing
            }
            _ => return None,
        };
        session.released_bytes = Some(self.reply_bytes);
        Some(Ask { attempt: session.attempt, oldest: self.oldest, has_queued: self.has_queued, wish })
    }
}
