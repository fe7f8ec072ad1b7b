//! The build: one shift round for each gate, retained with every pair that it makes.

use hashferry::{Buffer, Ends, LinearHash, Records, Result, Route, Save, Table, World, first_hash};
use serde::{Deserialize, Serialize};

use super::circuit::Circuit;
use super::count::LargestLayer;
use super::lanes::LinearMap;
use super::limits::{LANES, WINDOW_GATES, most_wide_tables};
use super::operator::{Operator, Rules};
use super::pace::Pace;

/// What the build leaves on one rank, besides its layers.
pub struct Built {
    /// Every key, in order of creation.
    pub keys: Buffer<u64>,
    /// The number of keys at the start of each window.
    pub born: Buffer<u32>,
    /// The pairs that this rank asked for.
    pub pairs: u64,
    /// In a trial: the asks, and the listed terms, of the largest layers of this attempt.
    pub asks_and_listed: LargestLayer,
}

#[derive(Default, Serialize, Deserialize)]
struct Position {
    layers_done: usize,
    /// The gates of this window at which a term of any rank may ask. The others only scale, and need no round.
    live_gates: u64,
    pairs: u64,
}

struct Build {
    position: Position,
    operator: Operator,
    born: Buffer<u32>,
    hash: LinearHash,
    /// The same hash, for many keys at once. With a power of two of processes, a layer has one partner and needs none.
    hash_map: Option<LinearMap>,
    records: Buffer<u64>,
    hashes: Buffer<u32>,
}

/// Builds the layers, from the start or from the last commit.
pub fn build(world: &mut World, circuit: &Circuit, pace: &Pace) -> Result<Built> {
    let point = circuit.point(0)?;
    let mut build = Build::restore(world, circuit, &point)?;
    let mut asks_and_listed = LargestLayer::default();
    for layer in build.position.layers_done..circuit.header.layers {
        if layer.is_multiple_of(WINDOW_GATES) {
            build.born.push(build.operator.table.len() as u32)?;
            build.operator.enter(circuit.window(layer / WINDOW_GATES)?, &point)?;
            build.operator.widen(most_wide_tables(world.size()));
            let mut live_gates = [build.operator.listed_gates()];
            world.all_reduce(&mut live_gates, |a, b| a | b)?;
            [build.position.live_gates] = live_gates;
        }
        build.hashes.clear();
        match layer % WINDOW_GATES {
            gate if build.position.live_gates >> gate & 1 == 0 => _ = world.retain_nothing()?,
            gate => build.layer(world, gate)?,
        }
        build.position.layers_done += 1;
        if world.is_on_trial() {
            asks_and_listed.add(world, [build.hashes.len(), build.operator.listed_slots.len()])?;
        }
        let terms = build.operator.table.len();
        world.show_progress(terms as u64, circuit.header.work_built(layer + 1), circuit.header.work());
        pace.safe_point(world, |save| build.save(save))?;
        build.operator.unpack_cells()?;
    }
    world.release_scratch();
    Ok(Built { keys: build.operator.table.into_keys(), born: build.born, pairs: build.position.pairs, asks_and_listed })
}

impl Build {
    fn restore(world: &mut World, circuit: &Circuit, point: &[f64]) -> Result<Self> {
        let header = &circuit.header;
        let rules = Rules { min_coefficient: header.min_coefficient.unwrap_or(-1.0), max_weight: header.max_weight };
        let mut operator = Operator::new(world.budget(), header.words, rules);
        let position: Position = world.restore_value("build position")?.unwrap_or_default();
        if let Some(last) = position.layers_done.checked_sub(1) {
            let keys = world.restore("keys")?;
            operator.table = Table::from_keys(world.budget(), header.words, keys);
            operator.cells = world.restore("build cells")?;
            operator.listed_slots = world.restore("listed slots")?;
            operator.listed_masks = world.restore("listed masks")?;
            operator.awake = world.restore("awake")?;
            operator.unpack_cells()?;
            operator.move_to(circuit.window(last / WINDOW_GATES)?, point);
        } else {
            circuit.own_entries(|hash| world.owner(hash) == world.rank(), |key, value| operator.seed(key, value))?;
        }
        let hash = circuit.owner_hash()?;
        Ok(Self {
            position,
            operator,
            born: world.restore("born")?,
            hash_map: (!world.size().is_power_of_two()).then(|| LinearMap::of_hash(&hash)),
            hash,
            records: Buffer::new(world.budget()),
            hashes: Buffer::new(world.budget()),
        })
    }

    /// Leaves the cells packed.
    fn save<'a>(&'a mut self, save: &mut Save<'a>) {
        self.operator.pack_cells();
        save.value("build position", &self.position)
            .append("keys", self.operator.table.keys())
            .append("born", &self.born)
            .rewrite("awake", &self.operator.awake)
            .rewrite("build cells", &self.operator.cells)
            .rewrite("listed slots", &self.operator.listed_slots)
            .rewrite("listed masks", &self.operator.listed_masks);
    }

    /// One message each way asks, and one replies. A pair that both terms ask for is retained once.
    fn layer(&mut self, world: &mut World, gate: usize) -> Result<()> {
        let Self { operator, records, hashes, .. } = self;
        let (generator, stride) =
            (operator.window().generator(gate, operator.table.words()), operator.table.words() + 1);
        // A term that is asked here differs from its asker by the generator, and so does its mask.
        self.position.live_gates |= operator.window().masks.of_key(generator.key());
        operator.ask(gate, &generator, records)?;
        hashes.set_len(records.len() / stride)?;
        let shift = self.hash.hash(generator.key());
        match &self.hash_map {
            None => hashes.fill(first_hash(world.rank(), world.size()) as u32 ^ shift),
            Some(map) => {
                for (hashes, records) in hashes.chunks_mut(LANES).zip(records.chunks(LANES * stride)) {
                    hashes.iter_mut().zip(map.of_records(records, stride)).for_each(|(to, hash)| *to = hash as u32);
                }
            }
        }
        let asks = Records::fixed(hashes, records, stride);
        let route = world.shift_round(shift, asks, |asks| operator.answer(gate, &generator, asks.elements()))?;
        world.backward(&route, 1, &operator.answered.replies, &mut operator.asked.replies)?;
        operator.complete(gate);

        let ends = [&mut operator.asked, &mut operator.answered];
        let ends = ends.map(|side| Chosen { slots: &mut side.slots, tags: &mut side.tags, flags: &side.kept });
        self.position.pairs += retain_chosen(world, &route, ends, |_| Ok(()))?.sent() as u64;
        Ok(())
    }
}

/// One end of a route's entries, and a flag for each that is 1 if it is to be kept, or else 0.
pub struct Chosen<'a> {
    pub slots: &'a mut [u32],
    pub tags: &'a mut [u32],
    pub flags: &'a [u8],
}

/// Retains the chosen entries of a route, given their sources and their targets, and returns their route.
pub fn retain_chosen(
    world: &mut World,
    route: &Route,
    ends: [Chosen<'_>; 2],
    mut renumber: impl FnMut(&mut [u32]) -> Result<()>,
) -> Result<Route> {
    let kept = world.keep(route, ends[0].flags, ends[1].flags)?;
    let [sources, targets] = ends.map(|Chosen { slots, tags, flags }| {
        let mut count = 0;
        for (entry, &flag) in flags.iter().enumerate() {
            (slots[count], tags[count]) = (slots[entry], tags[entry]);
            count += usize::from(flag);
        }
        renumber(&mut slots[..count]).map(|()| Ends { slots: &slots[..count], tags: &tags[..count] })
    });
    world.retain(&kept, sources?, targets?)?;
    Ok(kept)
}
