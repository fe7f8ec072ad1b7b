//! The stages of an agent's work, which have little code in common. It sheds each as the next begins.

use std::time::Duration;

use crate::bounds::OPENING_TIME;
use crate::system;

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// The ranks start or end.
    Between,
    /// They have run since then. Links are still being opened, and all is done for the first time.
    Opening(Duration),
    Running,
}

impl Stage {
    pub fn follow(&mut self, are_ranks_running: bool, now: Duration) {
        let next = match *self {
            _ if !are_ranks_running => Self::Between,
            Self::Between => Self::Opening(now),
            Self::Opening(since) if now - since >= OPENING_TIME => Self::Running,
            same => same,
        };
        if std::mem::replace(self, next) != next {
            system::shed_last_stage();
        }
    }
}
