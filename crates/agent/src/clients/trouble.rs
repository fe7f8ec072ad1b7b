//! Why a client gets no reply, and when it gives up.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use hashferry_protocol::MAX_CLIENTS;

use crate::bounds::LEAST_PATIENCE_WITH_HEARD_HOSTS;
use crate::net::FailedCalls;
use crate::{Error, ErrorKind};

pub enum Cause {
    /// No host of its run is heard.
    Silence,
    /// None ever was, and one has turned the client away.
    Refusal(Error),
    /// The host that runs rank 0 has no place for it.
    Full,
    /// Other hosts are heard, and say that the job serves.
    NoWayToDesk,
    /// That host is heard at this address, and a request or its reply does not get through.
    Stuck(SocketAddr),
}

/// A caller tells of it at each beat, from a lull on.
pub struct Trouble {
    pub cause: Cause,
    pub since: Instant,
    pub until: Instant,
    /// No further call would change it.
    pub is_final: bool,
    /// What became of the calls.
    pub calls: String,
}

impl Trouble {
    /// For how long a client with this `--timeout` goes on calling.
    pub fn patience(&self, timeout: Duration) -> Duration {
        match self.cause {
            _ if self.is_final => Duration::ZERO,
            Cause::Silence | Cause::Refusal(_) | Cause::Full => timeout,
            Cause::NoWayToDesk | Cause::Stuck(_) => timeout.max(LEAST_PATIENCE_WITH_HEARD_HOSTS),
        }
    }

    /// What to say once it has lasted so long, if anything. Each take-over brings the last two for a moment.
    pub fn notice(&self, time: Duration) -> Option<String> {
        let calls = &self.calls;
        match self.cause {
            Cause::Silence | Cause::Refusal(_) => {
                Some(format!("no host of the job answers; calling again. It was called {calls}"))
            }
            Cause::Full => Some(format!("{}; calling again", full())),
            _ if time < LEAST_PATIENCE_WITH_HEARD_HOSTS / 2 => None,
            _ => Some("nothing gets through to the host that runs rank 0; calling again".into()),
        }
    }

    pub fn into_error(self, timeout: Duration) -> Error {
        let (time, calls) = (self.patience(timeout), self.calls);
        let why = match self.cause {
            Cause::Refusal(error) => return error,
            Cause::Full => return Error::new(ErrorKind::Limit, full()),
            Cause::Silence => format!("no host of the job has answered for {time:?}. It was called {calls}"),
            Cause::NoWayToDesk => {
                format!("the host that runs rank 0 has been out of reach for {time:?}. The job was called {calls}")
            }
            Cause::Stuck(address) => format!(
                "calls get through to the job at {address}, but for {time:?} a request or its reply has not. The way may \
                 drop large packets: check the MTU"
            ),
        };
        Error::new(ErrorKind::Resumable, why)
    }
}

fn full() -> String {
    format!("a host of the job has {MAX_CLIENTS} clients already, which is the most that it takes")
}

/// What has become of a client's calls.
#[derive(Default)]
pub struct Failures {
    /// Since the job last kept the client waiting, or replied.
    pub calls: FailedCalls,
    pub has_met_full_host: bool,
    /// A host has the secret, and serves no such client.
    pub refusal: Option<Error>,
    /// One has denied the proof, or another program has the port.
    pub is_denied: bool,
    /// One has hung up on the proof without a word, as an earlier release does, or a host that is crowded by strangers.
    has_had_no_verdict: bool,
}

impl Failures {
    /// A gateway may hang up by itself, before any host `has_greeted`.
    pub fn note_failed_handshake(&mut self, address: SocketAddr, error: &io::Error, has_greeted: bool) {
        self.calls.note_error(address, error);
        self.is_denied |= error.kind() == io::ErrorKind::PermissionDenied;
        self.has_had_no_verdict |= error.kind() == io::ErrorKind::UnexpectedEof && has_greeted;
    }

    /// For a client that has never been heeded: why, if a host has turned it away.
    pub fn why_turned_away(&self) -> Option<Error> {
        let why =
            || format!("no host accepts the secret. Give the job's own, and its --port. It was called {}", self.calls);
        let denial = || (self.is_denied || self.has_had_no_verdict).then(|| Error::new(ErrorKind::Usage, why()));
        self.refusal.clone().or_else(denial)
    }
}
