//! Which file each block of a cut goes to.
//!
//! Data is kept apart by how long it is likely to live, so that most data files die whole. Freeing part of one takes a
//! copy of the rest, for which a disk of the size that `plan` asks for has no room.

use hashferry_control::{Caching, Cut, Edit};

use super::live::{State, Store};
use crate::bounds::{MAX_IO_THREADS, STRIPE_BYTES, TIDY_SLACK_BYTES};

/// A new stream has files of its own if it is at least one part in so many of its cut.
const MOST_NEW_STREAMS: u64 = 8;
/// They share so many stripes. With more, their files would be small enough to be merged.
const NEW_STREAMS_STRIPES: u64 = 16;
/// With these, 10 GB of deposits to one stream of each rank take 38 files.
const FIRST_DEPOSIT_FILE_BYTES: u64 = 8 << 20;
const DEPOSIT_STRIPES: u32 = 4;

/// Each but the last has a stripe. A file takes one writer at a time, so large edits are spread over several.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// With its place among the cut's large new streams. Nothing shows yet which of them will last.
    New(u64, u64),
    Rewritten(u64),
    Appended(u64),
    /// Such a stream is freed from its end, so each doubling of its length has files of its own.
    Deposited {
        name_hash: u32,
        doublings: u32,
        stripe: u32,
        caching: Caching,
    },
    Moved,
    /// What is not appended is likely to be replaced by the next.
    Parity {
        is_appended: bool,
    },
}

impl Tier {
    pub fn caching(self) -> Caching {
        match self {
            Self::Deposited { caching, .. } => caching,
            Self::Parity { .. } => Caching::Avoided,
            _ => Caching::WriteThrough,
        }
    }
}

impl Store {
    pub(crate) fn tier_of_deposit(&self, rank: u32, Edit { stream, keep, .. }: &Edit, caching: Caching) -> Tier {
        let all_bytes = keep.end.saturating_mul(self.state().parts.len() as u64);
        let doublings = (all_bytes / FIRST_DEPOSIT_FILE_BYTES + 1).ilog2();
        let stripe = rank % (doublings + 1).min(DEPOSIT_STRIPES);
        Tier::Deposited { name_hash: crc32fast::hash(stream.as_bytes()), doublings, stripe, caching }
    }

    /// The tier of each edit of a cut that begins to arrive.
    pub(super) fn tiers_of(&self, rank: u32, cut: &Cut, cut_bytes: u64) -> Vec<Tier> {
        let state = &mut *self.state();
        if cut.safe_point > state.last_begun {
            state.last_begun = cut.safe_point;
            leave_large_cut(state);
        }
        let least_bytes = (cut_bytes / MOST_NEW_STREAMS).max(STRIPE_BYTES / u64::from(self.processes)).max(1);
        let mut new_streams = 0;
        let tier = |Edit { stream, keep, append_bytes }: &Edit| {
            let stripe = |most: u64| u64::from(rank) % (append_bytes / STRIPE_BYTES).min(most).max(1);
            let is_new = || state.parts.get(&rank).is_none_or(|part| !part.lengths.contains_key(stream.as_str()));
            if *append_bytes >= least_bytes && is_new() {
                new_streams += 1;
                Tier::New(new_streams, stripe(append_bytes.saturating_mul(NEW_STREAMS_STRIPES) / cut_bytes))
            } else if keep.is_empty() {
                Tier::Rewritten(stripe(MAX_IO_THREADS as u64))
            } else {
                Tier::Appended(stripe(MAX_IO_THREADS as u64))
            }
        };
        cut.edits.iter().map(tier).collect()
    }
}

/// The cut after a large one goes to new files.
fn leave_large_cut(state: &mut State) {
    let is_short_lived = |tier: &Tier| matches!(tier, Tier::New(..) | Tier::Rewritten(_));
    let tiers = state.tiers.iter().filter(|(tier, _)| is_short_lived(tier));
    if tiers.map(|(_, data_file)| data_file.bytes()).sum::<u64>() > TIDY_SLACK_BYTES.max(state.live_bytes / 4) {
        state.tiers.retain(|tier, _| !is_short_lived(tier));
    }
}
