//! What a build's course so far says of the rest: the time that it has left, and the memory that a refused trial would have needed.
//! Commits hold it, so a restart changes neither. See `journal/pauli-time-left.md` and `journal/a-ladder-of-cut-offs.md`.

use hashferry_core::{Error, Result, Save, World, engine};
use serde::{Deserialize, Serialize};

const REGION: &str = "growth of the build";

/// Each mark is at least this many times as far through the gates as the one before.
const MARK_RATIO: f64 = 1.15;

/// The least share of the gates over which a slope is taken.
const LEAST_SPAN: f64 = 1.0 / 32.0;

/// For the pruning and an evaluation, and for the stage that has failed.
const MARGIN: f64 = 1.3;

/// The pairs grow as some power of the gates. Ever fewer terms pass the cut-off, so that power is expected to sink toward this one,
/// with the root of the gates.
const LAST_POWER: f64 = 0.3;

/// What the pruning usually takes, against the build. That guess counts as much as having timed half of it.
const PRUNING_PER_BUILD: f64 = 0.4;
const GUESS_WEIGHT: f64 = 0.5;

const BEFORE_FACTORS: [&str; 2] = ["on its way to about ", " times as much, or up to "];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Mark {
    /// The share of them that were done.
    gates: f64,
    /// The most that the rank had charged.
    bytes: f64,
    pairs: f64,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Growth {
    /// Recent ones, the oldest first.
    marks: [Mark; 3],
    now: Mark,
    /// What the build took up to its pruning, and the visits that this rank then had.
    build_seconds: f64,
    visits: u64,
}

/// What a rank may charge beyond the process itself.
fn room_bytes(world: &World) -> f64 {
    let admission = engine::admission(world);
    admission.room_bytes().saturating_sub(admission.floor_bytes()).max(1) as f64
}

impl Growth {
    pub fn restore(world: &mut World) -> Result<Self> {
        Ok(world.saved().optional_value(REGION)?.unwrap_or_default())
    }

    pub fn save(&self, save: &mut Save<'_>) {
        save.value(REGION, self);
    }

    /// Call it after each stage of a build or a propagation, with the share of the gates that are done.
    pub fn note(&mut self, world: &World, gates: f64, pairs: u64) {
        let bytes = (engine::admission(world).shares_used(0)[0] * room_bytes(world)).round();
        self.note_mark(Mark { gates, bytes, pairs: pairs as f64 });
    }

    fn note_mark(&mut self, mark: Mark) {
        if mark.gates < self.now.gates {
            *self = Self::default();
        }
        // A resumed rank knows only its own peak.
        self.now = Mark { bytes: mark.bytes.max(self.now.bytes), ..mark };
        if mark.gates > MARK_RATIO * self.marks[2].gates {
            self.marks = [self.marks[1], self.marks[2], self.now];
        }
    }

    /// The seconds that a build and its pruning have left, if the build has taken so many.
    pub fn left_of_build(&mut self, seconds: f64) -> f64 {
        (self.build_seconds, self.visits) = (seconds, 0);
        let (then, now) = (self.marks[0], self.now);
        let power = match then.gates > 0.0 && then.pairs > 0.0 {
            true => (now.pairs / then.pairs).ln() / (now.gates / then.gates).ln(),
            false => 1.0,
        };
        let last_power = power.min(LAST_POWER);
        let growth = now.gates.powf(-last_power) * (2.0 * (power - last_power) * (1.0 - now.gates.sqrt())).exp();
        seconds * (growth * (1.0 + PRUNING_PER_BUILD) - 1.0)
    }

    /// The same in the pruning, whose time goes by the visits that are left of the record.
    pub fn left_of_pruning(&mut self, seconds: f64, visits_left: u64) -> f64 {
        if self.visits == 0 && self.build_seconds == 0.0 {
            // An earlier release has begun it.
            self.build_seconds = seconds;
        }
        self.visits = self.visits.max(visits_left);
        let left = visits_left as f64 / self.visits.max(1) as f64;
        let guessed_seconds = GUESS_WEIGHT * PRUNING_PER_BUILD * self.build_seconds;
        ((seconds - self.build_seconds).max(0.0) + guessed_seconds) / (1.0 - left + GUESS_WEIGHT) * left
    }

    /// For memory that has run out. The latest slope may last to the last gate, or for only as many gates again as are done. The
    /// truth has mostly lain between those.
    pub fn refusal(&self, world: &World) -> Error {
        let (then, gates) = (self.marks[1], self.now.gates);
        let slope = (1.0 - then.bytes / room_bytes(world)).max(0.0) / (gates - then.gates).max(LEAST_SPAN);
        let [least, most] = [gates, 1.0].map(|reach| MARGIN * (1.0 + slope * reach * (1.0 - gates)));
        let (percent, likely, [about, up_to]) = ((100.0 * gates) as u32, (least * most).sqrt(), BEFORE_FACTORS);
        Error::Budget(format!(
            "the count ran out of memory with {percent}% of the gates built, {about}{likely:.1}{up_to}{most:.1} times"
        ))
    }
}

/// How many times its memory a refused trial was likely to need, and at most, if its message says that.
#[doc(hidden)]
pub fn expected_growth(message: &str) -> Option<[f64; 2]> {
    let [likely, most] = BEFORE_FACTORS.map(|words| message.split_once(words)?.1.split(' ').next()?.parse().ok());
    Some([likely?, most?])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The worst error of the share, for a build whose time goes by its pairs.
    fn worst_error(pairs: fn(f64) -> f64) -> f64 {
        let mut growth = Growth::default();
        let error = |stage: u32| {
            let gates = f64::from(stage) / 50.0;
            growth.note_mark(Mark { gates, bytes: 0.0, pairs: 1e9 * pairs(gates) });
            let seconds = pairs(gates) / pairs(1.0);
            (seconds / (seconds + growth.left_of_build(seconds)) - seconds / (1.0 + PRUNING_PER_BUILD)).abs()
        };
        (1..=50).map(error).fold(0.0, f64::max)
    }

    #[test]
    fn the_share_follows_builds_that_fade_go_evenly_or_grow() {
        let fading = |gates: f64| gates.powi(3) / (0.02 + gates * gates).powf(1.25);
        let errors = [fading, |gates| gates, |gates: f64| gates.powi(3)].map(worst_error);
        assert!(errors.iter().all(|error| *error < 0.12), "{errors:?}");
    }

    #[test]
    fn the_pruning_goes_by_its_visits_and_ends_with_nothing_left() {
        let mut growth = Growth::default();
        growth.note_mark(Mark { gates: 1.0, bytes: 0.0, pairs: 1.0 });
        let at_its_start = growth.left_of_build(100.0);
        let left = [(100.0, 1000), (104.0, 900), (136.0, 100), (140.0, 0)];
        let left = left.map(|(seconds, visits)| growth.left_of_pruning(seconds, visits).round());
        assert_eq!((at_its_start.round(), left), (40.0, [40.0, 36.0, 4.0, 0.0]));
    }
}
