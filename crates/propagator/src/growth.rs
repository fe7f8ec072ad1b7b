//! How much more a trial that has run out of memory would have needed. See `journal/a-ladder-of-cut-offs.md`.

use hashferry_core::{Error, World, engine};

/// Each mark is at least this many times as far through the gates as the one before.
const MARK_RATIO: f64 = 1.15;

/// The least share of the gates over which a slope is taken.
const LEAST_SPAN: f64 = 1.0 / 32.0;

/// For the pruning and an evaluation, and for the stage that has failed.
const MARGIN: f64 = 1.3;

const BEFORE_FACTOR: &str = "on its way to about ";

/// Two recent marks, the older first. Each is the share of the gates that were done, and that of the memory in use.
#[derive(Clone, Copy, Default)]
pub struct Growth([[f64; 2]; 2]);

impl Growth {
    pub fn note(&mut self, world: &World, gates: f64) {
        let [_, latest] = self.0;
        if gates < latest[0] {
            *self = Self::default();
        } else if gates > MARK_RATIO * latest[0] {
            self.0 = [latest, [gates, engine::admission(world).shares_used(0)[0]]];
        }
    }

    /// For memory that has run out after this share of the gates. It carries the latest slope on to the last gate.
    pub fn refusal(self, gates: f64) -> Error {
        let ([[then, memory], _], gates) = (self.0, gates.min(1.0));
        let slope = (1.0 - memory).max(0.0) / (gates - then).max(LEAST_SPAN);
        let (percent, factor) = ((100.0 * gates) as u32, MARGIN * (1.0 + slope * (1.0 - gates)));
        Error::Budget(format!(
            "the count ran out of memory with {percent}% of the gates built, {BEFORE_FACTOR}{factor:.1} times as much"
        ))
    }
}

/// How many times its memory a refused trial was expected to need, if its message says that.
#[doc(hidden)]
pub fn expected_growth(message: &str) -> Option<f64> {
    message.split_once(BEFORE_FACTOR)?.1.split(' ').next()?.parse().ok()
}
