//! What ranks and routers note under `--trace`.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::Task;

/// Microseconds on a clock that all processes of a machine share.
pub fn now_micros() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// Names an exchange alike on all ranks, and orders them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExchangeId {
    /// The round that it belongs to, or follows.
    pub round: u64,
    /// The reductions and broadcasts that have begun since that round did.
    pub collectives: u32,
    /// The round's exchanges before it. All those of one reduction or broadcast count as one.
    pub step: u32,
}

/// One rank's part in an exchange.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exchange {
    /// Which one.
    pub id: ExchangeId,
    /// What it is for, in words.
    pub name: String,
    /// What the progress display showed meanwhile, if the rank has a propagator.
    pub task: Option<Task>,
    /// When the rank had its frames ready.
    pub begin_micros: u64,
    /// When it had written the last of them.
    pub posted_micros: u64,
    /// When it had all that it was waiting for.
    pub end_micros: u64,
    /// The size of its frames.
    pub sent_bytes: u64,
}

/// A stretch of a router's part in a spread.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leg {
    /// What the router did.
    pub kind: LegKind,
    /// From when.
    pub begin_micros: u64,
    /// Until when.
    pub end_micros: u64,
}

/// What a router does in a spread, once all its ranks have posted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LegKind {
    /// It sends the hop messages of a hop, and waits for its neighbours'.
    Hop {
        /// From 1.
        number: u32,
        /// The first rank of the router whose hop message came last, which is its own if all were early.
        last_rank: u32,
    },
    /// It sorts what a hop has brought, for the next hop or for its ranks.
    Sorting,
}
