//! The timeline of a machine's first router.

use std::collections::VecDeque;
use std::sync::Mutex;

use hashferry_control::trace::{Leg, LegKind, now_micros};

/// The newest legs of spreads.
pub struct Legs {
    most: usize,
    /// With when the open one began.
    log: Mutex<(VecDeque<Leg>, u64)>,
}

impl Legs {
    /// A log that keeps `most` legs.
    pub fn new(most: usize) -> Self {
        Self { most, log: Mutex::default() }
    }

    /// Ends the open leg, which is dropped if it has no kind, and begins the next.
    pub(crate) fn end(&self, kind: Option<LegKind>) {
        let ((legs, open_since), end_micros) =
            (&mut *self.log.lock().expect("nobody panics with it locked"), now_micros());
        let begin_micros = std::mem::replace(open_since, end_micros);
        legs.extend(kind.map(|kind| Leg { kind, begin_micros, end_micros }));
        if legs.len() > self.most {
            legs.pop_front();
        }
    }

    /// Empties the log.
    pub fn take(&self) -> Vec<Leg> {
        std::mem::take(&mut self.log.lock().expect("nobody panics with it locked").0).into()
    }
}
