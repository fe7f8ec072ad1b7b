//! Whose turn it is, in a job that takes one client at a time.
//!
//! The desk decides, and the directive repeats that before the client is served. So the next desk knows.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::seat::Seat;
use crate::bounds::SEAT_GRACE;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Turn {
    /// No desk of this launch has said. Clients may remember an earlier launch's.
    #[default]
    Unknown,
    Free,
    Held {
        client: u64,
        /// For how long open desks have had nothing to do for it, all together.
        silent_seconds: u64,
    },
    /// The holder has told some host that it needs no more.
    Finished(u64),
}

impl Turn {
    pub fn holder(self) -> Option<u64> {
        if let Self::Held { client, .. } = self { Some(client) } else { None }
    }

    fn of(client: u64) -> Self {
        Self::Held { client, silent_seconds: 0 }
    }
}

/// A desk's part.
pub struct Turns {
    pub(super) own: Turn,
    /// The directive's.
    named: Turn,
    timeout: Duration,
    /// When this desk opened or last had something to do for the holder, and how long that had been silent by then.
    silence: (Duration, Duration),
    /// The holder had something for it to do at the last look, which may be long ago.
    was_busy: bool,
    /// It has had a seat here, so it has left if it has none.
    was_seated: bool,
}

impl Turns {
    /// A silent holder keeps the turn for `timeout`, and after that until another client wants it.
    pub fn new(named: Turn, timeout: Duration, now: Duration) -> Self {
        let earlier = if let Turn::Held { silent_seconds, .. } = named { silent_seconds } else { 0 };
        let silence = (now, Duration::from_secs(earlier));
        Self { own: named, named, timeout, silence, was_busy: false, was_seated: false }
    }

    /// A client says whom it last knew to have the turn.
    pub(super) fn recall(&mut self, holder: Option<u64>) {
        if let (Turn::Unknown, Some(client)) = (self.own, holder) {
            self.own = Turn::of(client);
        }
    }

    pub(super) fn tend(&mut self, named: Turn, seats: &VecDeque<Seat>, now: Duration) {
        self.named = named;
        let is_waiting = |seat: &&Seat| seat.is_listening() && seat.waits_for_desk();
        let place = seats.iter().position(|seat| Some(seat.client) == self.own.holder());
        if let Turn::Held { client, silent_seconds } = &mut self.own {
            let seat = place.map(|place| &seats[place]);
            let is_busy = seat.filter(is_waiting).is_some();
            if std::mem::replace(&mut self.was_busy, is_busy) || is_busy {
                self.silence = (now, Duration::ZERO);
            }
            let silence = (now - self.silence.0 + self.silence.1).min(self.timeout);
            // If its link has closed, the next desk owes it no more time to call again than this one does.
            let has_hung_up = seat.is_some_and(|seat| seat.link.is_err());
            let least_silence = if has_hung_up { self.timeout.saturating_sub(SEAT_GRACE) } else { Duration::ZERO };
            *silent_seconds = silence.max(least_silence).as_secs();
            self.was_seated |= seat.is_some();
            if (self.was_seated && seat.is_none()) || named == Turn::Finished(*client) {
                self.own = Turn::Free;
            } else if silence < self.timeout {
                return;
            }
        }
        if let Some(next) = seats.range(place.unwrap_or(0)..).chain(seats).find(is_waiting) {
            (self.own, self.was_busy, self.was_seated) = (Turn::of(next.client), true, true);
        }
    }

    pub(super) fn serves(&self, client: u64) -> bool {
        [self.own, self.named].map(Turn::holder) == [Some(client); 2]
    }
}
