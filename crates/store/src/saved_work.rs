//! What a folder notes beside the name of a [save](crate::save), so that a later launch knows what giving it up would cost.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long the work took that a save holds beyond its commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedWork {
    pub time: Duration,
    /// The safe point of the last save whose parity was settled, and the part of `time` which that holds.
    covered: (u64, Duration),
    /// The same for the last whose parity was ordered.
    ordered: (u64, Duration),
}

impl SavedWork {
    pub fn of(time: Duration) -> Self {
        Self { time, ..Self::default() }
    }

    /// What an earlier save at this safe point is known to hold.
    pub fn back_at(self, safe_point: u64) -> Self {
        let [covered, ordered] =
            [self.covered, self.ordered].map(|mark| if mark.0 <= safe_point { mark } else { Default::default() });
        Self { time: covered.1.max(ordered.1), covered, ordered }
    }

    pub fn uncovered_time(self) -> Duration {
        self.time.saturating_sub(self.covered.1)
    }

    /// The save itself, which is at this safe point, is to get parity.
    pub fn order_cover(&mut self, safe_point: u64) {
        self.ordered = (safe_point, self.time);
    }

    pub fn settle_cover(&mut self, safe_point: u64) {
        self.covered = (safe_point, self.back_at(safe_point).time);
    }
}

/// The second frame of a save's name. Releases up to 0.3.0 wrote none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SaveNote {
    pub work: SavedWork,
    /// How many machines the attempt had.
    pub holders: u16,
    /// The names of a few of them, which follow this one in the list. So all folders together name every holder.
    pub neighbours: Vec<String>,
}
