//! The build: each sender works out its destination, and the round that takes it there is retained.

use hashferry::{Arrivals, Buffer, Ends, Records, Result, RoundKind, WaveBuilder, World};

use super::number::Number;
use super::rules::Rules;
use super::schedule::Schedule;
use super::{Solver, Stage};
use crate::job::Pattern;

/// The sends of one rank.
pub(super) struct Sends {
    pub slots: Buffer<u32>,
    pub destinations: Buffer<u64>,
    pub hashes: Buffer<u32>,
}

impl Sends {
    fn find(&mut self, rules: &Rules, keys: &[u64], layer: u64) -> Result<()> {
        self.slots.clear();
        self.destinations.clear();
        for run in rules.senders(keys, layer) {
            rules.destinations(&keys[run.clone()], layer, self.destinations.extend_by(run.len())?);
            self.slots.extend_by(run.len())?.iter_mut().zip(run).for_each(|(slot, at)| *slot = at as u32);
        }
        if rules.job.pattern == Pattern::Xor {
            let (slots, destinations, mut kept) = (&mut self.slots[..], &mut self.destinations[..], 0);
            for at in 0..slots.len() {
                (slots[kept], destinations[kept]) = (slots[at], destinations[at]);
                kept += usize::from(destinations[at] < rules.job.terms);
            }
            self.slots.truncate(kept);
            self.destinations.truncate(kept);
        }
        rules.hash_all(&self.destinations, &mut self.hashes)
    }
}

/// Every lookup of a large index misses the cache, and a sparser one needs a second line less often.
pub(super) fn has_sparse_index(keys: u64) -> bool {
    keys >= 1 << 20
}

impl<N: Number> Solver<N> {
    pub(super) fn build(&mut self, world: &mut World, mut next_layer: u64) -> Result<()> {
        let budget = world.budget().clone();
        let mut sends =
            Sends { slots: Buffer::new(&budget), destinations: Buffer::new(&budget), hashes: Buffer::new(&budget) };
        let mut targets = Buffer::new(&budget);
        let layers = self.rules.job.layers;
        let Schedule { layers_per_wave, deferral } = self.progress.schedule;
        if has_sparse_index(self.table.len() as u64) {
            self.table.reserve(self.table.len() / 8 * 11)?;
        }
        self.waves =
            self.progress.schedule.has_waves().then(|| WaveBuilder::restore(world, 1, deferral)).transpose()?;
        while next_layer < layers
            || self.waves.as_mut().map_or(Ok(false), |waves| waves.is_drained(world).map(|is| !is))?
        {
            let end = layers.min(next_layer + layers_per_wave);
            for layer in next_layer..end {
                sends.find(&self.rules, self.table.keys(), layer)?;
                self.progress.contributions += sends.slots.len() as u64;
                match &mut self.waves {
                    Some(waves) => waves.add(
                        if layers_per_wave > 1 { layer as u32 } else { 0 },
                        &sends.slots,
                        &sends.hashes,
                        &sends.destinations,
                    )?,
                    None => self.retain_alone(world, layer, &sends, &mut targets)?,
                }
            }
            if let Some(waves) = &mut self.waves {
                let kind = match layers_per_wave {
                    1 => self.rules.round_kind(next_layer),
                    _ => RoundKind::Open(self.rules.combining()),
                };
                waves.retain(world, kind, |keys, slots| self.table.find_present(keys, slots))?;
            }
            next_layer = end;
            self.progress.retained += 1;
            self.progress.stage = Stage::Building { next_layer };
            self.safe_point(world)?;
        }
        self.waves = None;
        self.table.drop_index();
        Ok(())
    }

    fn retain_alone(&mut self, world: &mut World, layer: u64, sends: &Sends, targets: &mut Buffer<u32>) -> Result<()> {
        let records = Records::fixed(&sends.hashes, &sends.destinations, 1);
        targets.clear();
        let receive = |keys: Arrivals<'_>| self.table.find_present(keys.elements(), targets);
        let route = world.round(self.rules.round_kind(layer), records, receive)?;
        world.retain(&route, Ends::new(&sends.slots), Ends::new(targets)).map(drop)
    }
}
