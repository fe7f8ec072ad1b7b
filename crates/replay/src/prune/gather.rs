//! Brings small stages together on a few ranks. A stage takes no round if one rank has it and all that it feeds.
//!
//! The ranks take turns, from rank 0 on, and each turn lasts for a number of bytes. So what a rank is given falls with
//! P, and a round of a small replay involves only a few neighbours.

use hashferry_core::{Result, World};
use hashferry_packed::ways::Fork;

use super::moving::Parcels;
use crate::limits::{LARGEST_LOT_BYTES, SMALL_STAGE};

/// A stage is dealt out in so many *lots*, each with the groups of every so-manyth rank.
const LOTS: usize = 64;

/// What all ranks together have kept of a stage.
pub struct Tally {
    /// The visits and pairs.
    pub size: u64,
    pub requests: u64,
    /// The ranks with outputs for another than the one whose turn it is.
    leaving: u64,
    /// The ranks that have more than was counted.
    unfinished: u64,
    lot_bytes: [u64; LOTS],
}

impl Tally {
    pub fn is_small(&self) -> bool {
        self.unfinished == 0
            && Fork::SmallStage.take(self.size <= SMALL_STAGE)
            && self.lot_bytes.iter().all(|&bytes| bytes <= LARGEST_LOT_BYTES)
    }
}

/// How far the dealing has come.
#[derive(Clone, Copy)]
pub struct Dealer {
    pub dealt_bytes: u64,
    pub turn_bytes: u64,
}

impl Dealer {
    /// All ranks must call it.
    pub fn tally(self, world: &mut World, parcels: &Parcels, requests: usize) -> Result<Tally> {
        let (is_leaving, mut sums) = (!parcels.feed_only(self.host(world.size())), [0; 4 + LOTS]);
        sums[..4].copy_from_slice(&[parcels.weight, requests as u64, is_leaving.into(), parcels.has_more.into()]);
        sums[4 + world.rank() as usize % LOTS] = parcels.draft_bytes;
        world.all_reduce(&mut sums, |a, b| a + b)?;
        let [size, requests, leaving, unfinished, lot_bytes @ ..] = sums;
        Ok(Tally { size, requests, leaving, unfinished, lot_bytes })
    }

    /// Moves the groups to the ranks whose turn it is. Returns whether the stage's outputs then stay where they are.
    pub fn gather(&mut self, world: &mut World, parcels: &mut Parcels, tally: &Tally) -> Result<bool> {
        let (size, first_host) = (world.size(), self.host(world.size()));
        let hosts = tally.lot_bytes.map(|bytes| {
            let host = if bytes == 0 { first_host } else { self.host(size) };
            self.dealt_bytes += bytes;
            host
        });
        parcels.send_to(world, hosts[world.rank() as usize % LOTS])?;
        Ok(tally.leaving == 0 && hosts == [first_host; LOTS])
    }

    /// The rank whose turn it is.
    fn host(self, processes: u32) -> u32 {
        (self.dealt_bytes / self.turn_bytes % u64::from(processes)) as u32
    }
}
