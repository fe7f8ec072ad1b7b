//! Drops the pairs that cannot reach the value, and renumbers the terms that are left.
//!
//! Going backward from the terms with only Z factors, a pair matters if a term that matters gains from it, and then
//! both of its terms do. A term gains nothing from a partner that the pair creates, since that is 0 at every point.

use hashferry::{Buffer, Direction, Layer, OpenLayer, Result, Save, World};
use serde::{Deserialize, Serialize};

use super::blocks::{blocks, has_bit};
use super::build::{Built, Chosen, retain_chosen};
use super::circuit::Circuit;
use super::found::{Found, VACANT};
use super::lanes::{half, lanes};
use super::limits::{LANES, WINDOW_GATES};
use super::network::{Needs, Network, Seed, Summary};
use super::pace::Pace;

/// What each end of a pair tells the other: that its term matters after the pair, and that it exists before.
const MATTERS: u8 = 1;
const EXISTS: u8 = 2;

#[derive(Serialize, Deserialize)]
struct Position {
    layers_left: usize,
    /// The pairs that this rank asked for in the build.
    pairs: u64,
    /// The ends of pairs that this rank has kept so far.
    kept_ends: u64,
    /// The gates of this window at which it has kept any.
    kept_gates: u64,
}

/// Unpacks a layer into the memory of the last one.
pub fn reopen<'a>(world: &World, layer: Layer, open: &'a mut Option<OpenLayer>) -> Result<&'a mut OpenLayer> {
    match open {
        Some(open) => world.open_layer_into(layer, open).map(|()| open),
        None => Ok(open.insert(world.open_layer(layer)?)),
    }
}

/// The pass from the last layer to the first. The build's layers have the handles from 1 up, and the pruned ones
/// follow them, last gate first.
pub struct Prune {
    position: Position,
    keys: Buffer<u64>,
    born: Buffer<u32>,
    found: Found,
    /// For the value, and then for each window so far. The gates are only this rank's.
    needed: Buffer<Needs>,
}

impl Prune {
    pub fn start(world: &World, circuit: &Circuit, built: Built) -> Result<Self> {
        let (found, diagonal) = Found::diagonal(world.budget(), &built.keys, circuit.header.words)?;
        let mut needed = Buffer::new(world.budget());
        needed.push(Needs { slots: diagonal as u64, gates: 0 })?;
        Ok(Self {
            position: Position { layers_left: circuit.header.layers, pairs: built.pairs, kept_ends: 0, kept_gates: 0 },
            found,
            keys: built.keys,
            born: built.born,
            needed,
        })
    }

    /// `None` unless the last commit was cut while pruning.
    pub fn restore(world: &mut World, circuit: &Circuit) -> Result<Option<Self>> {
        let Some(position) = world.restore_value("prune position")? else { return Ok(None) };
        let (keys, old_slots) = (world.restore("keys")?, world.restore("found")?);
        let (born, needed) = (world.restore("born")?, world.restore::<Needs>("needed so far")?);
        let found = Found::new(world.budget(), keys.len() / circuit.header.words, needed[0].slots as usize, old_slots)?;
        Ok(Some(Self { position, keys, born, found, needed }))
    }

    fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("prune position", &self.position)
            .append("keys", &self.keys)
            .append("born", &self.born)
            .rewrite("found", &self.found.old_slots)
            .append("needed so far", &self.needed);
    }

    /// Prunes the layers that are left, and frees the build's.
    pub fn finish(mut self, world: &mut World, circuit: &Circuit, pace: &Pace) -> Result<Network> {
        let (header, mut flags, mut open) = (&circuit.header, Buffer::new(world.budget()), None);
        let terms = self.found.new_slots.len() as u64;
        let mut born = Vec::new();
        for layer in (0..self.position.layers_left).rev() {
            if born.is_empty() {
                born = self.born_up_to(world, layer, &mut open)?;
            }
            let born = born.pop().expect("there is one for each layer");
            let handle = Layer(1 + layer as u64);
            let open = reopen(world, handle, &mut open)?;
            let kept_ends = self.layer(world, handle, open, born, &mut flags)?;
            self.position.kept_ends += kept_ends;
            self.position.kept_gates |= u64::from(kept_ends > 0) << (layer % WINDOW_GATES);
            self.position.layers_left = layer;
            if layer.is_multiple_of(WINDOW_GATES) {
                let gates = std::mem::take(&mut self.position.kept_gates);
                self.needed.push(Needs { slots: self.found.old_slots.len() as u64, gates })?;
            }
            world.show_progress(terms, header.work_pruned(layer), header.work());
            pace.safe_point(world, |save| self.save(save))?;
        }
        drop((flags, open));
        world.drop_layers_before(Layer(1 + header.layers as u64));
        world.release_scratch();
        self.into_network(world, circuit, pace)
    }

    /// The number of keys before each layer of a window, up to `last`. A new key is a target in the layer that makes it.
    fn born_up_to(&self, world: &World, last: usize, open: &mut Option<OpenLayer>) -> Result<Vec<u32>> {
        let mut born = vec![self.born[last / WINDOW_GATES]];
        for layer in last - last % WINDOW_GATES..last {
            let targets = &reopen(world, Layer(1 + layer as u64), open)?.target_slots;
            born.push(targets.iter().fold(born[born.len() - 1], |born, &slot| born.max(slot + 1)));
        }
        Ok(born)
    }

    /// Prunes a layer before which there are `born` keys, and returns the ends that it kept.
    fn layer(
        &mut self,
        world: &mut World,
        layer: Layer,
        open: &mut OpenLayer,
        born: u32,
        flags: &mut Buffer<u8>,
    ) -> Result<u64> {
        let (bits, sent) = (&self.found.bits[..], open.route.sent());
        flags.set_len(sent + open.route.arrived())?;
        let replay = world.begin::<u8>(layer, Direction::Both, |entries, out| {
            let flag_of = |slot| (MATTERS * u8::from(has_bit(bits, slot))) | (EXISTS * u8::from(slot < born));
            out.iter_mut().zip(entries.slots).for_each(|(flag, &slot)| *flag = flag_of(slot));
            flags[entries.first..][..out.len()].copy_from_slice(out);
        })?;
        let gains = |term: u8, partner: u8| (term & MATTERS != 0) & (partner & EXISTS != 0);
        replay.finish(|entries, theirs| {
            for (mine, &theirs) in flags[entries.first..].iter_mut().zip(theirs) {
                *mine = u8::from(gains(*mine, theirs) | gains(theirs, *mine));
            }
        })?;

        let ends = [
            Chosen { slots: &mut open.source_slots, tags: &mut open.source_tags, flags: &flags[..sent] },
            Chosen { slots: &mut open.target_slots, tags: &mut open.target_tags, flags: &flags[sent..] },
        ];
        let kept = retain_chosen(world, &open.route, ends, |slots| self.found.renumber(slots))?;
        Ok((kept.sent() + kept.arrived()) as u64)
    }

    fn into_network(self, world: &mut World, circuit: &Circuit, pace: &Pace) -> Result<Network> {
        let Found { mut old_slots, bits, new_slots, .. } = self.found;
        let (words, budget) = (circuit.header.words, world.budget());
        // The build gave this rank's entries of the observable its first slots.
        let (mut seeds, mut old) = (Buffer::new(budget), 0);
        let seed = |_: &[u64], coefficient| {
            if has_bit(&bits, old) {
                seeds.push(Seed { slot: new_slots[old as usize].into(), coefficient })?;
            }
            old += 1;
            Ok(())
        };
        circuit.own_entries(|hash| world.owner(hash) == world.rank(), seed)?;
        let own_terms = new_slots.len() as u64;
        let mut counts = [own_terms, self.position.pairs];
        drop((bits, new_slots));

        // A vacant slot's cell stays 0, whatever its key is.
        for block in old_slots.as_chunks_mut::<LANES>().0 {
            *block = block.map(|old| if old == VACANT { block[0] } else { old });
        }
        let key_lanes = old_slots.len().div_ceil(LANES) * 2 * words;
        let (mut keys, mut births) = (Buffer::zeroed(budget, key_lanes)?, Buffer::new(budget));
        for (block, keys) in blocks(&old_slots).zip(keys.chunks_exact_mut(2 * words)) {
            (0..LANES).for_each(|lane| block.fetch_ahead(lane, &self.keys, words));
            for (at, keys) in keys.iter_mut().enumerate() {
                *keys = lanes(block.slots.iter().map(|&old| half(&self.keys, 2 * words * old as usize + at)));
            }
            let oldest = block.slots.iter().fold(u32::MAX, |oldest, &old| oldest.min(old));
            births.push(self.born.partition_point(|&born| born <= oldest).saturating_sub(1) as u32)?;
        }
        let mut needed = self.needed;
        needed.reverse();
        let mut gates = Buffer::collect(budget, needed.iter().map(|needs| needs.gates))?;
        world.all_reduce(&mut gates, |a, b| a | b)?;
        needed.iter_mut().zip(gates.iter()).for_each(|(needs, &gates)| needs.gates = gates);

        world.all_reduce(&mut counts, |a, b| a + b)?;
        let [terms, pairs] = counts;
        let summary =
            Summary { terms, pairs, build_seconds: pace.stopwatch.seconds(), own_terms, ends: self.position.kept_ends };
        Ok(Network { summary, keys, births, needed, seeds })
    }
}
