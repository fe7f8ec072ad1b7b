//! How requests get from clients to rank 0, and answers back.
//!
//! A client keeps each request in its [`Backlog`] until it has the reply. The agent that runs rank 0 has a [`Desk`],
//! which lasts for one attempt and keeps nothing that a client cannot send again. Long requests wait at their
//! clients until the desk has room for them.

mod approval;
mod backlog;
mod desk;
mod pin;
mod seat;
mod turn;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use approval::{Approval, DeskView, SeatCount};
pub use backlog::{Backlog, Session};
pub use desk::{Desk, Link, Refusals, Shown};
use hashferry_control::Budgets;
pub use pin::{Pin, Run};
use serde::{Deserialize, Serialize};
pub use turn::{Turn, Turns};

use crate::bounds::{GUEST_SHARED_BYTES, REQUESTS_PER_CLIENT, STANDING_BYTES};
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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// The counter of the attempt whose [`Opening`] it answers.
    pub attempt: u64,
    /// As that opening has it. What was granted on one link is not on the next.
    pub link: u64,
    /// The id of its first request without a reply. Ids count up from a random one.
    pub oldest: u64,
    /// The client that has the [turn](ToClient::Turn), as far as this one knows.
    pub holder: Option<u64>,
    /// Its request reads what other clients may have changed, and makes no commit. So it needs a new [`Approval`].
    pub is_read: bool,
    pub wish: Wish,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Wish {
    /// It only takes a seat, lets go of replies, or shows that one is still arriving.
    #[default]
    Nothing,
    /// The id and the bytes of a request that needs a [grant](ToClient::Grant).
    Announce(u64, u64),
    Request(u64, Bytes),
    /// A line that takes several requests has its reply. That is progress, even without a commit.
    EndLine,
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
    /// The run that this host serves, if it knows. It comes before all that follows here.
    Run(Option<Run>),
    /// This host takes no more clients.
    Full,
    /// At each beat: the client's next reply is up to the job, and not to the way between them.
    Waits,
    Hosts(Roster),
    /// `None` between attempts.
    DeskIs(Option<Whereabouts>),
    /// This agent's rank 0 takes requests, and must be sent all that have no reply.
    Open(Box<Opening>),
    /// It no longer does.
    Closed,
    /// The job takes one client at a time, and this is the one.
    Turn {
        holder: u64,
        is_own: bool,
    },
    /// The client may send these requests. The desk has those before them.
    Grant(Range<u64>),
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
    /// It tells the links to one desk apart.
    pub link: u64,
    pub allowance: Allowance,
    /// The counter of the attempt that made the state which this one has resumed.
    pub origin: u64,
    /// The digest of the recap that it has built again from, if any.
    pub recap: Option<[u8; 32]>,
    /// For a launcher that has not had these as events of its own agent.
    pub budgets: Option<Budgets>,
    pub published: Option<Bytes>,
}

/// What a client may have at the desk, or announce to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    /// Of all its requests together, if there are several.
    pub shared_bytes: u64,
    /// Up to this, they need no grant.
    pub standing_bytes: u64,
}

impl Allowance {
    /// For a client on a connection.
    pub const OF_GUEST: Self = Self { shared_bytes: GUEST_SHARED_BYTES, standing_bytes: STANDING_BYTES };

    /// Whether a request may follow so many others, which have no reply yet or none that the client has let go of.
    fn admits(self, (count, held_bytes): (usize, u64), bytes: u64) -> bool {
        count < REQUESTS_PER_CLIENT && (held_bytes == 0 || held_bytes.saturating_add(bytes) <= self.shared_bytes)
    }
}

fn total_bytes<'a>(all: impl IntoIterator<Item = &'a Bytes>) -> u64 {
    all.into_iter().map(|bytes| bytes.len() as u64).sum()
}
