//! What a cut will take, going by its size and by the cuts before it.

use std::time::Duration;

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

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Prices {
    /// The cost of the last small cut. Its latency is left out, since one late commit says nothing of the next.
    small_cost: Duration,
    /// The bytes of the largest cut, and what they would take now.
    large: Option<(u64, Price)>,
    /// The same before the last cut that changed it.
    earlier_large: Option<(u64, Price)>,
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

    /// Deposits take the same way as cuts. They go on while cuts are put off, and so can correct a cost that is too high.
    pub fn note_deposits(&mut self, bytes: u64, cost: Duration) {
        if let Some((known_bytes, known)) = self.large.as_mut().filter(|(known_bytes, _)| bytes >= *known_bytes) {
            known.cost = known.cost.min(cost.mul_f64(*known_bytes as f64 / bytes as f64));
        }
    }

    /// Whether any cut has shown what a byte takes.
    pub fn is_measured(&self) -> bool {
        self.large.is_some()
    }

    /// What a cut would cost if the last large one was only unlucky.
    pub fn hoped_cost(&self, bytes: u64) -> Duration {
        self.of(bytes).cost.min(Self { large: self.earlier_large.or(self.large), ..*self }.of(bytes).cost)
    }

    /// The largest cut that costs no more than this.
    pub fn most_bytes(&self, cost: Duration) -> u64 {
        let with_bit =
            |bytes: u64, bit: u32| if self.of(bytes | 1 << bit).cost <= cost { bytes | 1 << bit } else { bytes };
        (0..48).rev().fold(0, with_bit).max(1)
    }

    /// Bytes that no cut speaks for are taken to be stored at the best speed. A price that is too low is
    /// corrected by the cut itself, and one that is too high would put off the cut that could correct it.
    /// That way to learn is too dear if the disk is known to need seconds for them.
    pub fn of(&self, bytes: u64) -> Price {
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
    fn deposits_lower_a_price_once_they_outweigh_its_cut() {
        let mut prices = Prices::default();
        prices.note(20_000_000, price(1000, 1200));
        let costs = [(10_000_000, 100), (40_000_000, 4000), (80_000_000, 2000)].map(|(bytes, millis)| {
            prices.note_deposits(bytes, Duration::from_millis(millis));
            prices.of(100_000_000).cost.as_millis()
        });
        assert_eq!(costs, [5000, 5000, 2500]);
    }

    #[test]
    fn a_slow_small_cut_does_not_outweigh_the_large_ones_after_it() {
        let mut prices = Prices::default();
        prices.note(1000, price(5000, 5000));
        prices.note(100_000_000, price(100, 200));
        assert_eq!(prices.of(100_000_000), price(100, 200));
    }
}
