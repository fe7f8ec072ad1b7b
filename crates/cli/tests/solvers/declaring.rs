//! A solver that declares its sizes, for the memory tests. It can also misbehave in the ways that they must catch.
//!
//! Arguments: `even|hot|skewed|shifts KEY_BITS LAYERS SENDS [dense-tables|understate]`, with SENDS for each layer over
//! all ranks. It publishes a checksum, its predicted peak, and every rank's routing and traffic bytes.

use hashferry::{
    Buffer, Combine, Direction, Ends, Records, Result, RoundKind, Sizes, Table, Traffic, World, mixing_hash,
};
use serde_json::json;

const SHIFTS: u64 = 50;

#[derive(Clone, Copy)]
struct Job {
    traffic: Traffic,
    key_bits: u64,
    layers: u64,
    sends: u64,
}

/// Linear, and exactly even over a range of keys.
fn hash(key: u64) -> u32 {
    (key as u32).reverse_bits()
}

fn draw(a: u64, b: u64) -> u64 {
    mixing_hash(&(a << 32 | b).to_le_bytes()).into()
}

impl Job {
    fn sizes(self) -> Sizes {
        Sizes {
            keys: 1 << self.key_bits,
            // The table is indexed once, when it is full.
            bytes_per_key: 8 + 6 + 8,
            layers: self.layers,
            entries: self.layers * self.sends,
            largest_round: self.sends,
            record_bytes: 8,
            value_bytes: 8,
            traffic: self.traffic,
            ..Sizes::default()
        }
    }

    fn shift(self, layer: u64) -> u64 {
        draw(0, layer % SHIFTS) % (1 << self.key_bits)
    }

    fn destination(self, key: u64, layer: u64) -> u64 {
        let any = draw(key, layer) % (1 << self.key_bits);
        match self.traffic {
            Traffic::Open => any,
            Traffic::Combined => any >> (draw(layer, key) % (self.key_bits + 1)),
            // Rank 0 owns all of these.
            Traffic::Skewed => any & !0xFF,
            Traffic::Shifts { .. } | Traffic::ShiftWaves { .. } => key ^ self.shift(layer),
        }
    }

    fn retain(self, world: &mut World, table: &mut Table, layer: u64) -> Result<()> {
        let (budget, keys) = (world.budget().clone(), table.keys());
        let slot = |send: usize| (draw(layer, send as u64) % keys.len() as u64) as u32;
        let sources = Buffer::collect(&budget, (0..(self.sends / u64::from(world.size())) as usize).map(slot))?;
        let wanted = Buffer::collect(&budget, sources.iter().map(|&at| self.destination(keys[at as usize], layer)))?;
        let hashes = Buffer::collect(&budget, wanted.iter().map(|&key| hash(key)))?;
        let kind = match self.traffic {
            Traffic::Shifts { .. } => RoundKind::Shift(hash(self.shift(layer))),
            Traffic::Combined => RoundKind::Open(Combine::Equal),
            _ => RoundKind::Open(Combine::No),
        };
        let mut targets = Buffer::new(&budget);
        let records = Records::fixed(&hashes, &wanted, 1);
        let route = world.round(kind, records, |keys| table.find(keys.elements(), &mut targets))?;
        world.retain(&route, Ends::new(&sources), Ends::new(&targets)).map(drop)
    }
}

fn solve(world: &mut World, job: Job, fault: &str) -> Result<()> {
    let declared = if fault == "understate" { Job { layers: job.layers / 10, ..job } } else { job };
    let mut predicted_bytes = [world.declare(&declared.sizes())?.peak_bytes()];
    let mut keys = Buffer::new(world.budget());
    (0..1 << job.key_bits).filter(|&key| world.owner(hash(key)) == world.rank()).try_for_each(|key| keys.push(key))?;
    let mut values = Buffer::collect(world.budget(), keys.iter().copied())?;
    let (mut table, mut dense_tables) = (Table::from_keys(world.budget(), 1, keys), Buffer::new(world.budget()));

    for built in world.restore_value("built")?.unwrap_or(0) + 1..=job.layers {
        job.retain(world, &mut table, built)?;
        if fault == "dense-tables" {
            // Counts and offsets for both sides, as an all-to-all takes them.
            dense_tables.extend_by(world.size() as usize)?.fill([1u64; 4]);
        }
        if fault == "understate" {
            // As much again as the layer takes. Unlike that, it cannot go to the disk.
            dense_tables.extend_by((job.sends / u64::from(world.size()) / 8) as usize)?.fill([1u64; 4]);
        }
        if built == job.layers / 10 {
            world.commit(|save| _ = save.value("built", &built))?;
        }
        world.safe_point(|save| _ = save.value("built", &built))?;
    }
    for direction in [Direction::Forward, Direction::Backward] {
        for layer in world.layers() {
            let replay = world.begin(layer, direction, |from, sent| from.read(1, &values, sent))?;
            replay.finish(|to, arrived| to.add(1, arrived, &mut values))?;
        }
    }

    let mut checksum = [values.iter().fold(0, |sum: u64, &value| sum.wrapping_add(value))];
    let (stats, mut ranks) = (world.stats()?, vec![[0; 2]; world.size() as usize]);
    ranks[world.rank() as usize] = [stats.routing_bytes + dense_tables.charged_bytes(), stats.traffic_bytes];
    world.reduce(&mut checksum, u64::wrapping_add)?;
    world.reduce(&mut predicted_bytes, u64::max)?;
    world.reduce(&mut ranks, Ord::max)?;
    let result = json!({"checksum": checksum[0], "predicted_bytes": predicted_bytes[0], "ranks": ranks});
    if world.rank() == 0 { world.publish(result.to_string().as_bytes()) } else { Ok(()) }
}

fn main() -> std::process::ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let traffic = match arguments[0].as_str() {
        "hot" => Traffic::Combined,
        "skewed" => Traffic::Skewed,
        "shifts" => Traffic::Shifts { distinct: SHIFTS },
        _ => Traffic::Open,
    };
    let [key_bits, layers, sends] = [1, 2, 3].map(|at| arguments[at].parse().expect("a number"));
    let fault = arguments.get(4).map_or("", String::as_str);
    hashferry::run("declaring", |world| solve(world, Job { traffic, key_bits, layers, sends }, fault))
}
