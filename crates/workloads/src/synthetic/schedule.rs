//! How a job's layers are replayed. Like all that shapes the arithmetic, it follows from the job and P alone.

use hashferry::Deferral;
use serde::{Deserialize, Serialize};

use crate::job::{Pattern, SyntheticJob};

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Schedule {
    pub layers_per_wave: u64,
    pub deferral: Deferral,
}

impl Schedule {
    pub fn new(job: &SyntheticJob, processes: u32, layers_per_wave: u64) -> Self {
        /// Denser layers read every slot too soon for a contribution to wait.
        const DEFER_FROM_ONE_IN: u64 = 32;
        // Hot keys stay in the cache anyway.
        let is_worth_it = job.one_in >= DEFER_FROM_ONE_IN && job.pattern != Pattern::Zipf;
        let slots = if is_worth_it { job.terms / u64::from(processes) } else { 0 };
        Self { layers_per_wave, deferral: Deferral::for_slots(slots as usize) }
    }

    /// Whether the layers are built as waves, which they are even one by one if they defer contributions.
    pub fn has_waves(self) -> bool {
        self.layers_per_wave > 1 || self.deferral.buckets > 0
    }
}

/// How many layers share one exchange.
pub fn layers_per_wave(job: &SyntheticJob, processes: u32) -> u64 {
    /// About half of this share of a wave's sends are blocked, and travel twice.
    const MOST_SENDING_ONE_IN: u64 = 8;
    /// A larger wave would take several passes, and save no message.
    const MOST_SENDS: u64 = 56_000;
    /// In one hop, this many sends fill their messages well enough.
    const ENOUGH_SENDS: u64 = 24_000;
    /// A wave then grows further only while it blocks next to nothing.
    const FEW_SENDING_ONE_IN: u64 = 24;
    /// A shift with this many sends to its one partner nearly fills a pass of an open round.
    const HEAVY_SHIFT_SENDS: u64 = 4096;
    /// Beyond one hop, a wave pays once it stands for this many shift rounds.
    const FEWEST_SHIFTS: u64 = 8;
    let (slots, is_one_hop) = (job.terms / u64::from(processes), processes <= 16);
    let sends = (slots / job.one_in).max(1);
    let most_sends = if is_one_hop { (slots / FEW_SENDING_ONE_IN).clamp(ENOUGH_SENDS, MOST_SENDS) } else { MOST_SENDS };
    let layers = (job.one_in / MOST_SENDING_ONE_IN).min(most_sends / sends).min(job.layers).max(1);
    // A wave is an open round, which costs more than a shift round. It must save enough of those.
    let is_too_heavy = if is_one_hop { sends >= HEAVY_SHIFT_SENDS } else { layers < FEWEST_SHIFTS };
    if job.pattern == Pattern::Xor && is_too_heavy { 1 } else { layers }
}
