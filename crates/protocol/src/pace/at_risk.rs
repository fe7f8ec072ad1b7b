//! Tells the user when a crash may lose more than the usual bound, and again before it may lose more than was said.

use std::time::Duration;

use super::Pacer;
use crate::bounds::beat;

/// What the manual says that a crash may lose with no warning.
const STATED_LOSS: Duration = Duration::from_secs(10);

/// The running time that no commit covers, by the leader's clock. A rank in a long step cannot count it.
#[derive(Default)]
pub struct Unsaved {
    time: Duration,
    /// The part of it that the cut under way covers.
    cut: Option<Duration>,
}

impl Unsaved {
    pub fn run(&mut self, time: Duration) {
        self.time += time;
    }

    pub fn note_cut(&mut self) {
        self.cut.get_or_insert(self.time);
    }

    /// The ranks have spent `stall` on handing the cut over, which was no running.
    pub fn note_commit(&mut self, stall: Duration) {
        self.time = self.cut.take().map_or(Duration::ZERO, |covered| (self.time - covered).saturating_sub(stall));
    }

    pub fn time(&self) -> Duration {
        self.time
    }
}

#[derive(Default)]
pub struct LossWarnings {
    /// The most that a warning has said that a crash may lose.
    pub stated: Option<Duration>,
    has_named_slow_commits: bool,
}

impl LossWarnings {
    /// The warning that is due, if any. Each gives its reason once.
    pub fn next(&mut self, pacer: &Pacer, is_waived: bool, now: Duration) -> Option<String> {
        const SLOW: &str =
            "commits are slow, and keeping up with them would cost over a tenth of the run; while that lasts,";
        const LONG: &str = "the ranks have run for over 10 s without getting through a safe point and its commit, so";
        let at_risk = if is_waived { pacer.at_risk(now) } else { pacer.unsaved.time() };
        let soon_at_risk = at_risk + 2 * beat(Duration::MAX);
        let foreseen = if is_waived { pacer.unbounded_loss(now) } else { Duration::ZERO };
        let (loss, why) = match self.stated {
            _ if is_waived && !std::mem::replace(&mut self.has_named_slow_commits, true) => {
                (self.stated.unwrap_or_default(), SLOW)
            }
            None if at_risk > STATED_LOSS => (2 * STATED_LOSS, LONG),
            Some(stated) if soon_at_risk > stated => (2 * stated, "the next commit is later still, so"),
            _ => return None,
        };
        let seconds = loss.max(foreseen).max(soon_at_risk).as_secs_f64().ceil();
        self.stated = Some(Duration::from_secs_f64(seconds));
        Some(format!("warning: {why} a crash may lose {seconds} s of work or more"))
    }
}
