//! What a replay needs besides the layers. It never changes once the build is pruned.

use hashferry::{Buffer, Layer, Result, Save, World};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::circuit::Header;
use super::lanes::Lanes;
use super::limits::{LANES, WINDOW_GATES};
use super::sweeps::Alive;

/// The sizes of a finished build.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Summary {
    /// Over all ranks, before pruning.
    pub terms: u64,
    /// Likewise.
    pub pairs: u64,
    pub build_seconds: f64,
    /// The terms that this rank built.
    pub own_terms: u64,
    /// The ends of pairs on this rank, after pruning.
    pub ends: u64,
}

/// An entry of the observable.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Seed {
    pub slot: u64,
    pub coefficient: f64,
}

/// What a window needs.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Needs {
    /// How many of the first slots matter in it or later.
    pub slots: u64,
    /// Its gates that have a pair on some rank. Replays take no round for the others.
    pub gates: u64,
}

/// One rank's terms that can reach the value, in blocks of [`LANES`].
pub struct Network {
    pub summary: Summary,
    /// For each block, the first half word of every key, then the second, and so on.
    pub keys: Buffer<Lanes<u32>>,
    /// For each block, the window in which its first term is created.
    pub births: Buffer<u32>,
    /// For each window, and then for the value, whose slots are the terms with only Z factors.
    pub needed: Buffer<Needs>,
    pub seeds: Buffer<Seed>,
}

impl Network {
    /// `None` unless the last commit holds a finished build. Its arrays are empty if the job is over and its folder
    /// is not kept.
    pub fn restore(world: &mut World) -> Result<Option<Self>> {
        let Some(summary) = world.restore_value("summary")? else { return Ok(None) };
        Ok(Some(Self {
            summary,
            keys: world.saved().array_or_empty("pruned keys")?,
            births: world.saved().array_or_empty("births")?,
            needed: world.saved().array_or_empty("needed")?,
            seeds: world.saved().array_or_empty("seeds")?,
        }))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("summary", &self.summary)
            .append("pruned keys", &self.keys)
            .append("births", &self.births)
            .append("needed", &self.needed)
            .append("seeds", &self.seeds);
    }

    /// The slots, with those that pad the last block.
    pub fn slots(&self) -> usize {
        self.births.len() * LANES
    }

    /// The terms with only Z factors, which have the first slots.
    pub fn diagonal_terms(&self) -> usize {
        self.needed[self.needed.len() - 1].slots as usize
    }

    /// The terms to sweep on entering a window. Past the last window, those are the ones that give the value.
    pub fn alive(&self, header: &Header, window: usize) -> Alive<'_> {
        let births = &self.births[..(self.needed[window].slots as usize).div_ceil(LANES)];
        Alive { keys: &self.keys, halves: 2 * header.words, births, window: window as u32 }
    }

    /// The handle of a gate's pruned layer, unless that is empty on all ranks.
    pub fn layer(&self, header: &Header, layer: usize) -> Option<Layer> {
        let has_pairs = self.needed[layer / WINDOW_GATES].gates >> (layer % WINDOW_GATES) & 1 != 0;
        has_pairs.then_some(Layer((2 * header.layers - layer) as u64))
    }
}
