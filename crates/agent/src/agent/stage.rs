//! The stages of an agent's work, which have little code in common. It sheds each as the next begins.

use std::time::{Duration, UNIX_EPOCH};

use crate::bounds::{CODE_LIFE, OPENING_TIME};
use crate::system;

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// The ranks start or end.
    Between,
    /// They have run since then. Links are still being opened, and all is done for the first time.
    Opening(Duration),
    /// With the period in which it last shed its code.
    Running(u64),
}

/// It goes by the time of day, so that all machines have their page faults at once, and a job waits for those only once.
fn period() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / CODE_LIFE.as_secs()
}

impl Stage {
    pub fn follow(&mut self, are_ranks_running: bool, now: Duration) {
        let next = match *self {
            _ if !are_ranks_running => Self::Between,
            Self::Between => Self::Opening(now),
            Self::Opening(since) if now - since < OPENING_TIME => return,
            Self::Opening(_) | Self::Running(_) => Self::Running(period()),
        };
        match (std::mem::replace(self, next), next) {
            (last, _) if last == next => {}
            (Self::Running(_), Self::Running(_)) => system::shed_code(),
            _ => system::shed_last_stage(),
        }
    }
}
