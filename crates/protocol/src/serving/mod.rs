//! How requests get from clients to rank 0, and answers back.
//!
//! A client keeps each request in its [`Backlog`] until it has the reply. The agent that runs rank 0 has a [`Desk`],
//! which lasts for one attempt and keeps nothing that a client cannot send again.

mod backlog;
mod desk;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub use backlog::{Backlog, Session};
pub use desk::{Desk, Link, Refusals, Shown};
use hashferry_control::Budgets;
use serde::{Deserialize, Serialize};

use crate::{Error, Event, Intake};

/// A request or an answer. A client and a desk in one process share it.
pub type Bytes = Arc<Vec<u8>>;

/// The parts that two machines have in an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roles {
    /// It runs rank 0.
    pub desk: u16,
    /// Its launcher is the only client, if the job [has a reader](crate::Config::has_reader).
    pub reader: u16,
}

/// All that a client says to a desk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// The counter of the attempt whose [`Opening`] it answers.
    pub attempt: u64,
    /// The id of its first request without a reply. Ids count up from a random one.
    pub oldest: u64,
    /// It has been told to [wait](ToClient::Busy), and has had no reply since.
    pub has_queued: bool,
    pub wish: Wish,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Wish {
    /// It only takes a seat, or lets go of replies.
    Nothing,
    Request(u64, Bytes),
    /// It has all its replies. The reader says what it has read.
    Finish(Option<Intake>),
}

/// What an agent says to a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToClient {
    /// This host will not serve this client. It stays first, so that other releases can read it.
    Refused(Error),
    /// The job has stopped, or the client has broken the rules.
    End(Error),
    Hosts(Roster),
    /// `None` between attempts.
    DeskIs(Option<Whereabouts>),
    /// This agent's rank 0 takes requests, and must be sent all that have no reply.
    Open(Box<Opening>),
    /// It no longer does.
    Closed,
    /// The job takes one client at a time, and another has it.
    Busy,
    /// The answer to a request, or else what ran out.
    Reply(u64, Result<Bytes, String>),
    /// Something that rank 0 has told the user.
    Told(Event),
    /// The only word to a caller that asks for the status.
    Account(Box<Account>),
}

/// The job as one host sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub status: crate::Status,
    /// A status leaves this out when it is serialised.
    pub safe_point: u64,
    /// It hears a leader that hears at least half of the hosts.
    pub is_in_touch: bool,
    pub overview: crate::Overview,
    /// It leads, and has the vitals of all the hosts that it hears.
    pub is_complete: bool,
    /// Where the leader is, if that is another host and is heard.
    pub leader: Option<SocketAddr>,
}

/// The job's hosts as they are now, so that a client outlasts those that it was given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub addresses: Vec<Option<SocketAddr>>,
    /// The names by which to find them again, and their usual port.
    pub names: Option<(Arc<[String]>, u16)>,
    pub beat: Duration,
}

/// Where rank 0 runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Whereabouts {
    pub attempt: u64,
    pub machine: u16,
    pub address: Option<SocketAddr>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Opening {
    pub attempt: u64,
    pub allowance: Allowance,
    /// The counter of the attempt that made the state which this one has resumed.
    pub origin: u64,
    /// The digest of the recap that it has built again from, if any.
    pub recap: Option<[u8; 32]>,
    /// For a launcher that has not had these as events of its own agent.
    pub budgets: Option<Budgets>,
    pub published: Option<Bytes>,
}

/// What a client may have at the desk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    /// Of all its requests together, if there are several.
    pub shared_bytes: u64,
    /// Of one alone.
    pub most_bytes: u64,
}

impl Allowance {
    /// Whether a request may follow so many others, which have no reply yet or none that the client has let go of.
    fn admits(self, (count, held_bytes): (usize, u64), request: &[u8]) -> bool {
        let bytes = request.len() as u64;
        count < crate::bounds::REQUESTS_PER_CLIENT
            && bytes <= self.most_bytes
            && (held_bytes == 0 || held_bytes + bytes <= self.shared_bytes)
    }
}

fn total_bytes<'a>(all: impl IntoIterator<Item = &'a Bytes>) -> u64 {
    all.into_iter().map(|bytes| bytes.len() as u64).sum()
}
