//! How many layers share a wave, and whether contributions are deferred.
//!
//! These bounds shape the order of additions, so nothing here depends on the budget or the machines.

use hashferry_core::engine::GROUP_RANKS;
use serde::{Deserialize, Serialize};

use crate::wave::Deferral;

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

/// Denser layers read every slot too soon for a contribution to wait.
const DEFER_FROM_ONE_IN: u64 = 32;

/// Where the sends of a layer go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Targets {
    /// Anywhere.
    #[default]
    Spread,
    /// Often to the same few keys, so that they are worth [combining](hashferry_core::Combine::Equal).
    Hot,
    /// Each to its own key XOR the layer's generator, under a [`LinearHash`](hashferry_core::LinearHash).
    Shifted,
}

/// How busy a tape's layers are.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The slots of all ranks.
    pub slots: u64,
    /// A layer has a send for one slot in so many.
    pub sending_one_in: u64,
}

/// How an [`AddTape`](crate::AddTape) is replayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaveSchedule {
    /// The layers that share one exchange.
    pub layers_per_wave: u64,
    #[doc(hidden)]
    pub deferral: Deferral,
}

impl Default for WaveSchedule {
    /// An exchange for each layer.
    fn default() -> Self {
        Self { layers_per_wave: 1, deferral: Deferral::default() }
    }
}

impl WaveSchedule {
    /// What a tape chooses once it has measured this load.
    pub fn for_load(Load { slots, sending_one_in: one_in }: Load, targets: Targets, processes: u32) -> Self {
        let (slots, is_one_hop) = (slots / u64::from(processes), processes <= GROUP_RANKS);
        let sends = (slots / one_in.max(1)).max(1);
        let most_sends =
            if is_one_hop { (slots / FEW_SENDING_ONE_IN).clamp(ENOUGH_SENDS, MOST_SENDS) } else { MOST_SENDS };
        let layers = (one_in / MOST_SENDING_ONE_IN).min(most_sends / sends).max(1);
        // A wave is an open round, which costs more than a shift round. It must save enough of those.
        let prefers_shifts = if is_one_hop { sends >= HEAVY_SHIFT_SENDS } else { layers < FEWEST_SHIFTS };
        // Hot keys stay in the cache anyway.
        let defers = one_in >= DEFER_FROM_ONE_IN && targets != Targets::Hot;
        Self {
            layers_per_wave: if targets == Targets::Shifted && prefers_shifts { 1 } else { layers },
            deferral: Deferral::for_slots(if defers { slots as usize } else { 0 }),
        }
    }

    /// The most that a rank holds for contributions that wait to be added, if a wave brings it up to `arrivals`. It is
    /// 0 if none ever waits.
    pub fn waiting_bytes(self, arrivals: u64, value_bytes: u64) -> u64 {
        self.deferral.log_bytes(arrivals, value_bytes)
    }

    pub(super) fn needs_builder(self) -> bool {
        self.layers_per_wave > 1 || self.deferral.buckets > 0
    }
}
