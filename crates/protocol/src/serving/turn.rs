//! Whose turn it is, in a job that takes one client at a time.
//!
//! The desk decides, and the directive repeats that before the client is served. So the next desk knows.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Turn {
    /// No desk of this launch has said. Clients may remember an earlier launch's.
    #[default]
    Unknown,
    Free,
    Held {
        client: u64,
        /// For how long open desks have waited for it to call, all together.
        absent_seconds: u64,
    },
    /// The holder has told some host that it needs no more.
    Finished(u64),
}

impl Turn {
    pub fn holder(self) -> Option<u64> {
        if let Self::Held { client, .. } = self { Some(client) } else { None }
    }

    fn of(client: u64) -> Self {
        Self::Held { client, absent_seconds: 0 }
    }
}

/// A desk's part.
pub struct Turns {
    pub(super) own: Turn,
    /// The directive's.
    named: Turn,
    timeout: Duration,
    /// When the desk opened and how long the holder had been absent by then, until that takes its seat.
    awaited: Option<(Duration, u64)>,
}

impl Turns {
    /// An absent holder keeps the turn for `timeout`.
    pub fn new(named: Turn, timeout: Duration, now: Duration) -> Self {
        let earlier = if let Turn::Held { absent_seconds, .. } = named { absent_seconds } else { 0 };
        Self { own: named, named, timeout, awaited: Some((now, earlier)) }
    }

    /// A client says whom it last knew to have the turn.
    pub(super) fn recall(&mut self, holder: Option<u64>) {
        if let (Turn::Unknown, Some(client)) = (self.own, holder) {
            self.own = Turn::of(client);
        }
    }

    /// `seated` are the desk's clients, in order.
    pub(super) fn tend(&mut self, named: Turn, mut seated: impl Iterator<Item = u64> + Clone, now: Duration) {
        self.named = named;
        if let Turn::Held { client, absent_seconds } = &mut self.own {
            if seated.clone().any(|other| other == *client) {
                (*absent_seconds, self.awaited) = (0, None);
                return;
            }
            let absence = self.awaited.map(|(since, earlier)| now - since + Duration::from_secs(earlier));
            match absence.filter(|absence| *absence < self.timeout && named != Turn::Finished(*client)) {
                Some(absence) => return *absent_seconds = absence.as_secs(),
                None => self.own = Turn::Free,
            }
        }
        if let Some(client) = seated.next() {
            (self.own, self.awaited) = (Turn::of(client), None);
        }
    }

    pub(super) fn serves(&self, client: u64) -> bool {
        [self.own, self.named].map(Turn::holder) == [Some(client); 2]
    }
}
