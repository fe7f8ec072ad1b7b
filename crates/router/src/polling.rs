//! Polling for a while before sleeping, unless others want the core.
//!
//! A thread that yields to them waits until each has had its turn, while one that sleeps is run soon after it is woken.

use std::time::{Duration, Instant};

use crate::limits::{LONG_YIELD, LONGEST_BREAK, MOST_YIELDS_IN_A_BREAK};
use crate::slice;

/// Decides whether a thread that finds nothing to do looks again, or sleeps.
#[derive(Default)]
pub struct Polling {
    idle_since: Option<Instant>,
    crowding: Crowding,
    has_yielded: bool,
}

impl Polling {
    /// Notes that there was something to do.
    #[inline]
    pub fn restart(&mut self) {
        self.idle_since = None;
    }

    /// Yields the core once and returns true, unless the thread has been idle for `most`, or is taking a break.
    pub fn yield_within(&mut self, most: Duration) -> bool {
        self.yield_beside(most, || Duration::ZERO)
    }

    /// The same beside a helper that works on this core too, and whose time so far `helper_time` gives.
    pub fn yield_beside(&mut self, most: Duration, helper_time: impl Fn() -> Duration) -> bool {
        let now = Instant::now();
        let goes_on = now - *self.idle_since.get_or_insert(now) <= most && !self.crowding.forbids_polling(now);
        if goes_on {
            if !std::mem::replace(&mut self.has_yielded, true) {
                slice::shorten();
            }
            // The core is ours only as far as this job knows.
            let helped_before = helper_time();
            std::thread::yield_now();
            let end = Instant::now();
            self.crowding.note_yield(now + helper_time().saturating_sub(helped_before).min(end - now), end);
        }
        goes_on
    }
}

/// Orders a break from polling after each long yield. One alone costs a short break, and each in a row doubles it.
#[derive(Default)]
struct Crowding {
    /// When the last break ends, and how long it is.
    last_break: Option<(Instant, Duration)>,
}

impl Crowding {
    fn forbids_polling(&self, now: Instant) -> bool {
        self.last_break.is_some_and(|(end, _)| now < end)
    }

    fn note_yield(&mut self, start: Instant, end: Instant) {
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
