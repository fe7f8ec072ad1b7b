//! What a cut will take, going by its size and by the cuts before it.

use std::time::Duration;

use hashferry_control::Level;
use serde::{Deserialize, Serialize};

use crate::bounds::{
    ASSUMED_BYTES_PER_SECOND, DOUBTFUL_COST, LARGE_CUT_BYTES, LEAST_SHARE_PARTS, MOST_EXTRAPOLATION, SAMPLE_CUT_BYTES,
    STATE_GROWTH,
};
use crate::message::CrewView;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Price {
    /// The running time that the ranks lose.
    pub cost: Duration,
    /// From the cut to its commit.
    pub latency: Duration,
}

impl Price {
    pub(crate) fn plus(self, other: Self) -> Self {
        Self { cost: self.cost.saturating_add(other.cost), latency: self.latency.saturating_add(other.latency) }
    }

    pub(crate) fn less(self, other: Self) -> Self {
        Self { cost: self.cost.saturating_sub(other.cost), latency: self.latency.saturating_sub(other.latency) }
    }

    fn times(self, factor: f64) -> Self {
        let scale = |time: Duration| Duration::try_from_secs_f64(time.as_secs_f64() * factor).unwrap_or(Duration::MAX);
        Self { cost: scale(self.cost), latency: scale(self.latency) }
    }
}

/// Those of storing a cut on its own machine, and of its second copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Prices {
    /// The cost of the last small cut. Its latency is left out, since one late commit says nothing of the next.
    small_cost: Duration,
    /// The bytes of the largest cut, and what they would take now.
    large: Option<(u64, Price)>,
    /// The same before the last cut that changed it.
    earlier_large: Option<(u64, Price)>,
    /// The bytes of recent second copies and what they took, with and without the last.
    copies: [(u64, Price); 2],
    /// That of the slowest disk which has been measured.
    pub write_speed: Option<u64>,
}

impl CrewView {
    /// Whether its next cut may be so large that its price depends on a speed which nobody has measured.
    pub fn needs_write_speed(&self) -> bool {
        let bytes = self.forecast.any_cut_bytes.max(self.forecast.cheap_cut_bytes);
        let may_be_large = bytes >= Some(SAMPLE_CUT_BYTES) || self.private_bytes >= STATE_GROWTH * SAMPLE_CUT_BYTES;
        may_be_large && self.write_speed.is_none() && !self.is_measuring_write_speed
    }
}

impl Prices {
    pub fn note(&mut self, bytes: u64, price: Price) {
        let (known_bytes, known) = self.large.unwrap_or_default();
        // A small cut costs no more than a large one, and there may never be another to show it.
        self.small_cost = self.small_cost.min(price.cost);
        if bytes < LARGE_CUT_BYTES {
            self.small_cost = price.cost;
        } else if bytes >= known_bytes {
            self.earlier_large = self.large.replace((bytes, price));
        } else if bytes >= known_bytes / LEAST_SHARE_PARTS {
            // The new cut stands for as many of the known bytes as it had.
            let rest = 1.0 - bytes as f64 / known_bytes as f64;
            let (cost, latency) = (price.cost + known.cost.mul_f64(rest), price.latency + known.latency.mul_f64(rest));
            self.earlier_large = self.large.replace((known_bytes, Price { cost, latency }));
        }
    }

    pub fn note_copies(&mut self, bytes: u64, price: Price) {
        let [(known_bytes, known), _] = self.copies;
        if bytes >= LARGE_CUT_BYTES.max(known_bytes / LEAST_SHARE_PARTS) {
            // The new copies stand for as many of the known bytes as they had.
            let rest = known.times(known_bytes.saturating_sub(bytes) as f64 / known_bytes.max(1) as f64);
            self.copies = [(known_bytes.max(bytes), price.plus(rest)), (known_bytes, known)];
        }
    }

    /// The bytes a second of recent second copies, if those were large enough to tell.
    pub fn copy_speed(&self) -> Option<u64> {
        let [(bytes, price), _] = self.copies;
        (bytes >= SAMPLE_CUT_BYTES).then(|| (bytes as f64 / price.latency.as_secs_f64()) as u64)
    }

    /// Whether any cut has shown what a byte takes.
    pub fn is_measured(&self) -> bool {
        self.large.is_some()
    }

    /// A commit also copies its bytes, and those that have no copy yet.
    pub fn at(&self, level: Level, bytes: u64, uncopied_bytes: u64) -> Price {
        let [(known_bytes, known), _] = self.copies;
        // Smaller copies may have vanished into the socket's buffer, or have met one hiccup.
        let most_bytes = if known_bytes < SAMPLE_CUT_BYTES { known_bytes * MOST_EXTRAPOLATION } else { u64::MAX };
        let copied_bytes = if level == Level::Commit { most_bytes.min(bytes + uncopied_bytes) } else { 0 };
        self.of(bytes).plus(known.times(copied_bytes as f64 / known_bytes.max(1) as f64))
    }

    /// What they would be if the last large cut was only unlucky.
    pub fn hoped(&self) -> Self {
        let copies = self.copies[usize::from(self.copies[1].0 > 0)];
        Self { large: self.earlier_large.or(self.large), copies: [copies; 2], ..*self }
    }

    /// The largest cut that costs no more than this.
    pub fn most_bytes(&self, level: Level, uncopied_bytes: u64, cost: Duration) -> u64 {
        let is_within = |bytes| self.at(level, bytes, uncopied_bytes).cost <= cost;
        let with_bit = |bytes: u64, bit: u32| if is_within(bytes | 1 << bit) { bytes | 1 << bit } else { bytes };
        (0..48).rev().fold(0, with_bit).max(1)
    }

    /// Bytes that no cut speaks for are taken to be stored at the best speed. A price that is too low is
    /// corrected by the cut itself, and one that is too high would put off the cut that could correct it.
    /// That way to learn is too dear if the disk is known to need seconds for them.
    fn of(&self, bytes: u64) -> Price {
        let (known_bytes, known) = self.large.unwrap_or_default();
        let scaled_bytes = bytes.min(known_bytes.saturating_mul(MOST_EXTRAPOLATION));
        let scale = scaled_bytes as f64 / known_bytes.max(1) as f64;
        let rest_at = |speed: f64| Duration::from_secs_f64((bytes - scaled_bytes) as f64 / speed);
        let writing = self.write_speed.map(|speed| rest_at(speed.max(1) as f64)).filter(|time| *time > DOUBTFUL_COST);
        let rest = rest_at(ASSUMED_BYTES_PER_SECOND).max(writing.unwrap_or_default());
        Price {
            cost: self.small_cost + known.cost.saturating_sub(self.small_cost).mul_f64(scale) + rest,
            latency: known.latency.mul_f64(scale) + rest,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn price(cost_ms: u64, latency_ms: u64) -> Price {
        Price { cost: Duration::from_millis(cost_ms), latency: Duration::from_millis(latency_ms) }
    }

    #[test]
    fn a_price_follows_the_bytes_but_not_far_beyond_what_was_measured() {
        let mut prices = Prices::default();
        assert_eq!(prices.of(4_000_000_000), price(2000, 2000));
        prices.note(1000, price(10, 5000));
        prices.note(100_000_000, price(510, 1000));
        assert_eq!(prices.of(0), price(10, 0));
        assert_eq!(prices.of(200_000_000), price(1010, 2000));
        assert_eq!(prices.of(2_400_000_000), price(8410, 16_400));
        prices.note(2_000_000, price(300, 300));
        prices.note(50_000_000, price(45, 100));
        assert_eq!(prices.of(100_000_000), price(300, 600));
    }

    #[test]
    fn a_commit_pays_for_every_byte_that_it_copies_and_a_local_save_for_none() {
        let mut prices = Prices::default();
        prices.note(20_000_000, price(100, 100));
        prices.note_copies(20_000_000, price(400, 800));
        assert_eq!(prices.at(Level::LocalSave, 40_000_000, 960_000_000), price(200, 200));
        assert_eq!(prices.at(Level::Commit, 40_000_000, 960_000_000), price(20_200, 40_200));
    }

    #[test]
    fn a_slow_small_cut_does_not_outweigh_the_large_ones_after_it() {
        let mut prices = Prices::default();
        prices.note(1000, price(5000, 5000));
        prices.note(100_000_000, price(100, 200));
        assert_eq!(prices.of(100_000_000), price(100, 200));
    }
}
