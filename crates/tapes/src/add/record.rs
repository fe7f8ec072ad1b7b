//! Recording layers, alone or into waves.

use hashferry_core::engine::require;
use hashferry_core::{Buffer, Combine, Ends, Layer, Records, Result, RoundKind, Route, Value, World, engine};

use super::{AddOptions, Additions, Load, Sends, Targets, WaveSchedule};
use crate::wave::WaveBuilder;
use crate::{Resolve, resolve_checked, slots_needed};

/// Measuring the load takes a reduction, so after its first layers a tape lets this many pass between two.
const MEASURED_LAYERS: u64 = 16;

/// A send that has waited for more waves than this shows that they take in more layers than they get through.
const MOST_WAITED_WAVES: u64 = 2;

/// The sends that wait for a later wave, since they read what an earlier layer has yet to write.
#[derive(PartialEq)]
enum Backlog {
    Small,
    Growing,
}

impl<V: Value> Additions<V> {
    /// See [`AddTape::record`](crate::AddTape::record).
    pub fn record(
        &mut self,
        world: &mut World,
        sends: Sends<'_>,
        mut resolve: impl FnMut(&[u64], &mut Buffer<u32>) -> Result<()>,
    ) -> Result<()> {
        let (head, count) = (&self.head, sends.slots.len());
        let AddOptions { words, has_tags, .. } = head.options;
        require!(head.pass.is_none(), "a tape cannot record in the middle of a replay");
        require!(head.layers < u32::MAX - 1, "a tape has fewer than {} layers", u32::MAX);
        require!(
            (sends.hashes.len(), sends.keys.len()) == (count, count * words),
            "{count} senders need as many hashes, and keys of {words} words"
        );
        require!(sends.tags.len() == if has_tags { count } else { 0 }, "{}", tags_rule(has_tags));
        self.head.slots = head.slots.max(slots_needed(sends.slots)?);
        engine::all_or_fail(world, "a tape's recording", |world| self.record_checked(world, sends, &mut resolve))
    }

    fn record_checked(&mut self, world: &mut World, sends: Sends<'_>, resolve: Resolve<'_>) -> Result<()> {
        let (count, targets, head) = (sends.slots.len(), self.head.options.targets, &mut self.head);
        head.unmeasured = [head.unmeasured[0] + 1, head.unmeasured[1] + count as u64];
        (head.layers, head.pending) = (head.layers + 1, head.pending + 1);

        let is_lone = head.schedule.layers_per_wave == 1 && head.lone == head.exchanges.len();
        let shift = (targets == Targets::Shifted).then_some(RoundKind::Shift(sends.shift));
        let own_kind = shift.unwrap_or(self.open_kind());
        let layer = if is_lone && !self.head.schedule.needs_builder() && self.builder.is_none() {
            let route = self.look_up(world, own_kind, sends, resolve)?;
            world.retain(&route, Ends { slots: sends.slots, tags: sends.tags }, Ends::new(&self.arrived))?
        } else {
            let step = if is_lone { 0 } else { self.head.layers - 1 };
            self.add_to_wave(world, own_kind, step, sends, resolve)?;
            if self.head.pending < self.head.schedule.layers_per_wave {
                return Ok(());
            }
            self.retain_wave(world, if is_lone { own_kind } else { self.open_kind() }, resolve)?
        };
        self.head.lone += u64::from(is_lone);
        self.note(layer);
        if self.measure(world)? == Backlog::Growing {
            // Each wave would store again all that waits, so the tape goes on with a layer an exchange.
            self.head.schedule = *self.head.options.schedule.insert(WaveSchedule::default());
            while !self.builder().is_drained(world)? {
                let layer = self.retain_wave(world, self.open_kind(), resolve)?;
                self.note(layer);
            }
        }
        Ok(())
    }

    /// Makes one of the exchanges that end the recording, and returns whether it must be called again.
    pub fn finish_some(
        &mut self,
        world: &mut World,
        mut resolve: impl FnMut(&[u64], &mut Buffer<u32>) -> Result<()>,
    ) -> Result<bool> {
        let is_filling = self.head.pending > 0;
        if !is_filling && self.builder.as_mut().map_or(Ok(true), |builder| builder.is_drained(world))? {
            (self.builder, self.head.has_builder) = (None, false);
            self.arrived.release();
            world.release_scratch();
            return Ok(false);
        }
        let layer = engine::all_or_fail(world, "a tape's recording", |world| {
            self.retain_wave(world, self.open_kind(), &mut resolve)
        })?;
        self.note(layer);
        Ok(true)
    }

    pub(super) fn builder(&mut self) -> &mut WaveBuilder {
        let AddOptions { words, has_fixed_index, .. } = self.head.options;
        self.head.has_builder = true;
        self.builder.get_or_insert_with(|| WaveBuilder::new(&self.budget, if has_fixed_index { words } else { 1 }))
    }

    fn open_kind(&self) -> RoundKind {
        RoundKind::Open(if self.head.options.targets == Targets::Hot { Combine::Equal } else { Combine::No })
    }

    fn note(&mut self, layer: Layer) {
        self.head.exchanges.push(layer);
        self.head.pending = 0;
    }

    /// Takes a layer's keys to their owners at once.
    fn look_up(&mut self, world: &mut World, kind: RoundKind, sends: Sends<'_>, resolve: Resolve<'_>) -> Result<Route> {
        let (words, head) = (self.head.options.words, &mut self.head);
        self.arrived.clear();
        world.round(kind, Records::fixed(sends.hashes, sends.keys, words), |keys| {
            head.slots = head.slots.max(resolve_checked(resolve, keys.elements(), words, &mut self.arrived)?);
            Ok(())
        })
    }

    fn add_to_wave(
        &mut self,
        world: &mut World,
        kind: RoundKind,
        step: u32,
        sends: Sends<'_>,
        resolve: Resolve<'_>,
    ) -> Result<()> {
        let mut addresses = Buffer::new(&self.budget);
        let keys = if self.head.options.has_fixed_index {
            sends.keys
        } else {
            let (route, mut slots) = (self.look_up(world, kind, sends, resolve)?, Buffer::new(&self.budget));
            world.backward(&route, 1, &self.arrived, &mut slots)?;
            // With the owner in it, an address stands for one key, so that equal ones may be combined.
            for (&hash, &slot) in sends.hashes.iter().zip(slots.iter()) {
                addresses.push(u64::from(world.owner(hash)) << 32 | u64::from(slot))?;
            }
            &addresses
        };
        let builder = self.builder();
        builder.add(step, sends.slots, sends.hashes, keys)?;
        builder.tag(sends.tags)
    }

    fn retain_wave(&mut self, world: &mut World, kind: RoundKind, resolve: Resolve<'_>) -> Result<Layer> {
        let (AddOptions { words, has_fixed_index, .. }, deferral) = (self.head.options, self.head.schedule.deferral);
        let (mut needed, builder) = (self.head.slots, self.builder());
        builder.defer(deferral);
        let layer = builder.retain(world, kind, |keys, slots| {
            if has_fixed_index {
                return resolve_checked(resolve, keys, words, slots).map(|slots| needed = needed.max(slots));
            }
            slots.extend_by(keys.len())?.iter_mut().zip(keys).for_each(|(slot, &address)| *slot = address as u32);
            Ok(())
        })?;
        self.head.slots = needed;
        Ok(layer)
    }

    /// Chooses the next waves from the load of the last layers. A wave is never longer than all before it together, so
    /// a few light layers at the start cannot make it large.
    fn measure(&mut self, world: &mut World) -> Result<Backlog> {
        let head = &mut self.head;
        let ([layers, sends], all_layers) = (head.unmeasured, u64::from(head.layers));
        if head.options.schedule.is_some() || layers < MEASURED_LAYERS.min(all_layers / 2) {
            return Ok(Backlog::Small);
        }
        let (waiting, earliest) = self.builder.as_ref().map_or((0, None), WaveBuilder::backlog);
        let waited = earliest.map_or(0, |step| all_layers - u64::from(step));
        let is_late = waited > MOST_WAITED_WAVES * head.schedule.layers_per_wave;
        let mut totals = [u64::from(head.slots), sends, waiting, is_late.into()];
        world.all_reduce(&mut totals, u64::saturating_add)?;
        let [slots, sends, waiting, late_ranks] = totals;
        // Earlier releases went on with waves, and their journals hold those.
        if waiting > sends && late_ranks > 0 && !engine::follows_old_journal(world) {
            return Ok(Backlog::Growing);
        }
        let load = Load { slots, sending_one_in: slots.saturating_mul(layers) / sends.max(1) };
        head.schedule = WaveSchedule::for_load(load, head.options.targets, world.size());
        head.schedule.layers_per_wave = head.schedule.layers_per_wave.min(all_layers);
        head.unmeasured = [0; 2];
        Ok(Backlog::Small)
    }
}

fn tags_rule(has_tags: bool) -> &'static str {
    if has_tags { "each send needs a tag" } else { "the tape was declared without tags" }
}
