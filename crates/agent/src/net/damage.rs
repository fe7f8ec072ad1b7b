//! What an agent remembers of damaged handshakes and messages. They cost only a new call, but the user should hear.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::waits::locked;
use crate::bounds::DAMAGE_NOTICES;

#[derive(Default)]
pub struct DamageLog(Mutex<Log>);

#[derive(Default)]
struct Log {
    /// By the machine at the other end: how often, and when last.
    cases: BTreeMap<u16, (u64, Instant)>,
    untold: Vec<(u16, u64)>,
}

impl DamageLog {
    pub fn note(&self, machine: u16) {
        let mut log = locked(&self.0);
        let count = 1 + log.cases.get(&machine).map_or(0, |(count, _)| *count);
        log.cases.insert(machine, (count, Instant::now()));
        log.untold.extend((count <= DAMAGE_NOTICES || count.is_power_of_two()).then_some((machine, count)));
    }

    pub fn has_any_within(&self, machine: u16, time: Duration) -> bool {
        locked(&self.0).cases.get(&machine).is_some_and(|(_, last)| last.elapsed() <= time)
    }

    /// The cases of which the user has yet to hear, each a machine and how many it has had.
    pub fn take_untold(&self) -> Vec<(u16, u64)> {
        std::mem::take(&mut locked(&self.0).untold)
    }
}
