//! Brings small stages together on a few ranks. A stage takes no round if one rank has it and all that it feeds.
//!
//! The ranks take turns, from rank 0 on, and each turn lasts for a number of bytes. So what a rank is given falls with
//! P, and a round of a small replay involves only a few neighbours.

use hashferry_core::{Result, World};

use super::piece::Pieces;
use crate::limits::{LARGEST_LOT_BYTES, SMALL_STAGE};
use crate::record::Ids;

/// A stage is dealt out in so many *lots*, each with the pieces of every so-manyth rank.
const LOTS: usize = 64;

/// What all ranks together have kept of a stage.
pub struct Tally {
    /// The visits and pairs.
    pub size: u64,
    pub requests: u64,
    /// The outputs for other ranks than the one whose turn it is.
    leaving: u64,
    lot_bytes: [u64; LOTS],
}

impl Tally {
    pub fn is_small(&self) -> bool {
        self.size <= SMALL_STAGE && self.lot_bytes.iter().all(|&bytes| bytes <= LARGEST_LOT_BYTES)
    }
}

/// How far the dealing has come.
#[derive(Clone, Copy)]
pub struct Dealer {
    pub dealt_bytes: u64,
    pub turn_bytes: u64,
}

impl Dealer {
    /// `last` is the stage that stands for the value. All ranks must call it.
    pub fn tally(self, world: &mut World, pieces: &Pieces, requests: usize, last: usize) -> Result<Tally> {
        let (ids, host) = (Ids::of(world), self.host(world.size()));
        let users = pieces.iter().flat_map(|piece| piece.visits).map(|visit| visit.user);
        let leaving = users.filter(|user| (1..last).contains(&user.stage()) && user.input(ids).0 != host);
        let mut sums = [0; 3 + LOTS];
        sums[..3].copy_from_slice(&[pieces.size, requests as u64, leaving.count() as u64]);
        sums[3 + world.rank() as usize % LOTS] = pieces.byte_count();
        world.all_reduce(&mut sums, |a, b| a + b)?;
        let [size, requests, leaving, lot_bytes @ ..] = sums;
        Ok(Tally { size, requests, leaving, lot_bytes })
    }

    /// Moves the pieces to the ranks whose turn it is. Returns whether the stage's outputs then stay where they are.
    pub fn gather(&mut self, world: &mut World, pieces: &mut Pieces, tally: &Tally) -> Result<bool> {
        let (size, first_host) = (world.size(), self.host(world.size()));
        let hosts = tally.lot_bytes.map(|bytes| {
            let host = if bytes == 0 { first_host } else { self.host(size) };
            self.dealt_bytes += bytes;
            host
        });
        pieces.send_to(world, hosts[world.rank() as usize % LOTS])?;
        Ok(tally.leaving == 0 && hosts == [first_host; LOTS])
    }

    /// The rank whose turn it is.
    fn host(self, processes: u32) -> u32 {
        (self.dealt_bytes / self.turn_bytes % u64::from(processes)) as u32
    }
}
