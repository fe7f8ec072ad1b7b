//! Noticing that other programs want a polling rank's core.
//!
//! A rank that yields to them waits until each has had its turn, while one that sleeps is run soon after it is woken.

use std::time::{Duration, Instant};

use crate::limits::{LONG_YIELD, LONGEST_BREAK, MOST_YIELDS_IN_A_BREAK};

/// Orders a break from polling after each long yield. One alone costs a short break, and each in a row doubles it.
#[derive(Default)]
pub(super) struct Crowding {
    /// When the last break ends, and how long it is.
    last_break: Option<(Instant, Duration)>,
}

impl Crowding {
    pub fn forbids_polling(&self, now: Instant) -> bool {
        self.last_break.is_some_and(|(end, _)| now < end)
    }

    pub fn note_yield(&mut self, start: Instant, end: Instant) {
        let away = end - start;
        if away >= LONG_YIELD {
            let recent = self.last_break.filter(|&(end, length)| start < end + length);
            let doubled = recent.map_or(Duration::ZERO, |(_, length)| 2 * length);
            let length = doubled.clamp(away, MOST_YIELDS_IN_A_BREAK * away).min(LONGEST_BREAK);
            self.last_break = Some((end + length, length));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Yields for so many milliseconds, and returns the length of the break, at whose end it leaves `now`.
    fn break_after(crowding: &mut Crowding, now: &mut Instant, away_ms: u64) -> usize {
        let start = std::mem::replace(now, *now + Duration::from_millis(away_ms));
        crowding.note_yield(start, *now);
        let length = (0..).take_while(|&ms| crowding.forbids_polling(*now + Duration::from_millis(ms))).count();
        *now += Duration::from_millis(length as u64);
        length
    }

    #[test]
    fn breaks_grow_only_while_the_core_stays_crowded() {
        let (mut crowding, mut now) = (Crowding::default(), Instant::now());
        let breaks = [0, 3, 3, 3, 0, 3, 3, 3, 3, 3].map(|away_ms| break_after(&mut crowding, &mut now, away_ms));
        assert_eq!(breaks, [0, 3, 6, 12, 0, 24, 48, 96, 192, 192]);
        now += Duration::from_millis(200);
        assert_eq!(break_after(&mut crowding, &mut now, 3), 3);
        assert_eq!(break_after(&mut crowding, &mut now, 60_000), 5000);
    }
}
