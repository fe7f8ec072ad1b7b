//! Padded calls to a machine from which a link brings nothing. They show whether the network is to blame, and when it
//! has healed. The link itself cannot: TCP may back off for as long as the cut has lasted, and it ends with its attempt.
//!
//! Each call asks for the machine's doors, which a new agent may have changed. Neither end needs a thread for that.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::time::Duration;

use mio::net::TcpStream;

use super::endpoint::{Endpoint, begin_to_connect};
use super::fabric::Way;
use super::failed_calls::FailedCalls;
use super::handshake::{Handshake, Purpose};
use crate::bounds::CONNECT_PATIENCE;

/// The calls that are under way at once. They must fit among an agent's own descriptors.
const MAX_CALLS: usize = 128;

/// What the calls to one machine have found.
#[derive(Default)]
pub struct Trial {
    /// Whether the last call on each way has passed.
    outcomes: BTreeMap<Way, bool>,
    /// How often one has passed after a failure.
    pub healings: u32,
    pub failed_calls: FailedCalls,
}

impl Trial {
    pub fn note(&mut self, way: Way, has_passed: bool) {
        self.healings += u32::from(self.outcomes.insert(way, has_passed) == Some(false) && has_passed);
    }

    pub fn is_through(&self) -> bool {
        self.outcomes.values().any(|has_passed| *has_passed)
    }

    pub fn has_failed(&self) -> bool {
        !self.outcomes.is_empty() && !self.is_through()
    }
}

#[derive(Clone, Copy)]
struct Target {
    machine: u16,
    way: Way,
    address: SocketAddr,
}

impl Target {
    fn note(self, endpoint: &Endpoint, outcome: io::Result<()>) {
        // If links go to doors, a call by name only asks for those.
        let is_used = endpoint.fabric.ways(self.machine).is_none_or(|ways| ways.usual == [Way::ByName]);
        if is_used || self.way != Way::ByName {
            endpoint.waits.update_trial(self.machine, |trial| {
                trial.note(self.way, outcome.is_ok());
                outcome.unwrap_or_else(|error| trial.failed_calls.note_error(self.address, &error));
            });
        }
    }
}

struct Call {
    target: Target,
    stream: TcpStream,
    /// `None` once it is over.
    handshake: Option<Handshake>,
    answer: Vec<u8>,
    /// When its socket was last ready.
    stirred: Duration,
}

impl Call {
    /// Fails with `WouldBlock` until the whole answer has come.
    fn advance(&mut self, endpoint: &Endpoint) -> io::Result<()> {
        if let Some(handshake) = &mut self.handshake {
            handshake.advance(&mut self.stream, endpoint)?.ok_or(io::ErrorKind::WouldBlock)?;
            self.handshake = None;
        }
        self.stream.read_to_end(&mut self.answer)?;
        endpoint.fabric.hear(self.target.machine, &self.answer[..])
    }

    fn give_up(&self, endpoint: &Endpoint) {
        let error = self.handshake.as_ref().map_or(io::ErrorKind::TimedOut.into(), Handshake::silence);
        self.target.note(endpoint, Err(error));
    }
}

/// The calls of all of an agent's trials.
#[derive(Default)]
pub struct TrialCalls {
    /// By token, so the oldest comes first.
    calls: BTreeMap<usize, Call>,
    beats: usize,
    /// If there is no room for a call to each machine, they take turns.
    last_called: u16,
}

impl TrialCalls {
    /// Call it once a beat. `register` has a socket watched, and returns its token.
    pub fn beat(
        &mut self,
        endpoint: &Endpoint,
        (now, beat): (Duration, Duration),
        mut register: impl FnMut(&mut TcpStream) -> io::Result<usize>,
    ) {
        let is_overdue = |call: &Call| now - call.stirred > CONNECT_PATIENCE.max(8 * beat);
        self.calls.values().filter(|call| is_overdue(call)).for_each(|call| call.give_up(endpoint));
        let mut machines = endpoint.waits.on_trial();
        self.calls
            .retain(|_, call| !is_overdue(call) && machines.iter().any(|(machine, _)| *machine == call.target.machine));
        machines.sort_by_key(|(machine, _)| *machine <= self.last_called);
        self.beats += 1;
        for (machine, has_failed) in machines {
            let failures = if has_failed { self.beats } else { 0 };
            let Ok(named) = endpoint.directory.address_to_try(machine, failures) else { continue };
            let ways = self.ways_to_try(endpoint, machine);
            // The oldest call stays, in case the way is only slow. The others make room.
            for way in &ways {
                self.tokens(machine, *way).iter().skip(1).for_each(|token| _ = self.calls.remove(token));
            }
            if self.calls.len() >= MAX_CALLS {
                continue;
            }
            self.last_called = machine;
            for target in ways.into_iter().map(|way| Target { machine, way, address: way.address(named) }) {
                let mut dial = || {
                    let (socket, handshake) =
                        endpoint.prepare_call_over(target.way, (machine, named), Purpose::Doors)?;
                    let (mut stream, handshake) = (begin_to_connect(socket, target.address)?, Some(handshake.padded()));
                    let token = register(&mut stream)?;
                    self.calls.insert(token, Call { target, stream, handshake, answer: Vec::new(), stirred: now });
                    Ok(())
                };
                dial().unwrap_or_else(|error| target.note(endpoint, Err(error)));
            }
        }
    }

    /// By name, the usual ways, and one of the others.
    fn ways_to_try(&self, endpoint: &Endpoint, machine: u16) -> Vec<Way> {
        let mut all = vec![Way::ByName];
        if let Some(ways) = endpoint.fabric.ways(machine) {
            all.extend(ways.usual.iter().chain(ways.others.get(self.beats % ways.others.len().max(1))));
        }
        all.dedup();
        all
    }

    fn tokens(&self, machine: u16, way: Way) -> Vec<usize> {
        let alike = self.calls.iter().filter(|(_, call)| (call.target.machine, call.target.way) == (machine, way));
        alike.map(|(token, _)| *token).collect()
    }

    /// Serves a socket that has become ready, if it is a call's.
    #[inline(never)]
    pub fn serve(&mut self, endpoint: &Endpoint, token: usize, now: Duration) {
        let Some(call) = self.calls.get_mut(&token) else { return };
        let (target, outcome) = (call.target, call.advance(endpoint));
        if outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
            return call.stirred = now;
        }
        self.calls.remove(&token);
        // A call that this one has overtaken has met a cut.
        for older in self.tokens(target.machine, target.way).iter().filter(|other| **other < token) {
            self.calls.remove(older).inspect(|call| call.give_up(endpoint));
        }
        target.note(endpoint, outcome);
    }
}
