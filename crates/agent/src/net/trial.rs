//! Padded calls to a machine from which a link brings nothing. They show whether the network is to blame, and when it
//! has healed. The link itself cannot: TCP may back off for as long as the cut has lasted, and it ends with its attempt.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use super::fabric::Way;
use super::failed_calls::FailedCalls;
use super::handshake::{Endpoint, Patience, Purpose};
use super::waits::locked;
use crate::mailbox;

/// What the calls to one machine have found.
#[derive(Default)]
pub struct Trial {
    /// The last round has found a way there.
    pub is_through: bool,
    /// How often a way has worked whose call before had failed.
    pub healings: u32,
    pub failed_calls: FailedCalls,
    failing: BTreeSet<Way>,
}

impl Trial {
    pub fn note(&mut self, way: Way, has_passed: bool) {
        if has_passed {
            self.healings += u32::from(self.failing.remove(&way));
            self.is_through = true;
        } else {
            self.failing.insert(way);
        }
    }
}

/// Makes a round of calls each beat, for as long as anybody holds the trial.
pub fn start(endpoint: Arc<Endpoint>, machine: u16, beat: Duration) -> Option<Arc<Mutex<Trial>>> {
    let trial = Arc::default();
    let held: Weak<Mutex<Trial>> = Arc::downgrade(&trial);
    let work = move || {
        for (round, trial) in std::iter::from_fn(|| held.upgrade()).enumerate() {
            let began = Instant::now();
            let has_passed = call_each_way(&endpoint, machine, (round, beat), &trial);
            locked(&trial).is_through = has_passed;
            std::thread::sleep(beat.saturating_sub(began.elapsed()));
        }
    };
    mailbox::spawn("trial", work).ok().map(|()| trial)
}

/// Returns whether any works.
fn call_each_way(endpoint: &Endpoint, machine: u16, (round, beat): (usize, Duration), trial: &Mutex<Trial>) -> bool {
    let patience = Patience { connect: beat, answer: 8 * beat };
    let failures = if locked(trial).is_through { 0 } else { round };
    let Ok(named) = endpoint.directory.address_to_try(machine, failures) else { return false };
    // The network of the names may be the only one that is down.
    let _ = endpoint.ask_for_doors(machine, named, failures, patience);
    let Some(ways) = endpoint.fabric.ways(machine) else { return false };
    let passes = |way: &&Way| {
        let (call, mut trial) = (endpoint.call_over(**way, (machine, named), Purpose::Probe, patience), locked(trial));
        trial.note(**way, call.is_ok());
        call.map_err(|(address, error)| trial.failed_calls.note_error(address, &error)).is_ok()
    };
    let other = ways.others.get(round % ways.others.len().max(1));
    ways.usual.iter().filter(passes).count() > 0 || other.filter(passes).is_some()
}
