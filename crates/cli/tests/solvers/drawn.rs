//! A program that is drawn from a seed, out of all that a solver with declared state may do.
//!
//! Its arguments are the seed, and how it makes its layers: `built`, `carried` or `any`. It publishes
//! a digest that is the same at every P, and one that depends on the order of arrival too.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashferry::{
    AddOptions, AddTape, Asks, Buffer, Column, Combine, Declared, Direction, Ends, Idle, Keys, Layer, LinearHash,
    PairKernel, PairOptions, PairTape, Pairs, Records, Replicated, Result, RoundKind, Sends, Terms, Variable, World,
};
use rustix::process::{Signal, getpid, kill_process};

const KEYS: u64 = 120;

/// Rank 1 dies when this runs out. `KILL_AFTER` in the environment sets it.
static WORK_LEFT: AtomicU64 = AtomicU64::new(u64::MAX);

fn mix(a: u64, b: u64) -> u64 {
    let mixed = (a.rotate_left(23) ^ b).wrapping_add(0x9E37_79B9_7F4A_7C15).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    (mixed ^ mixed >> 31).wrapping_mul(0x94D0_49BB_1331_11EB) >> 1
}

/// The choices of one place in the program. They follow from that place alone, so that skipping a step changes none.
struct Dice(u64);

impl Dice {
    fn roll(&mut self, sides: u64) -> u64 {
        self.0 = mix(self.0, 1);
        self.0 % sides
    }

    fn fork(&mut self) -> u64 {
        self.roll(u64::MAX)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Layers {
    /// One build at the top makes them, and any step may drop them.
    BuiltFirst,
    /// Any step retains and drops them, and a resize carries them.
    Carried,
    /// Builds, plain steps and tapes make them anywhere.
    Any,
}

struct Solver {
    layers: Layers,
    keys: Keys,
    values: Column<u64>,
    /// Builds read it, so only the first step changes it.
    weights: Column<u32>,
    /// Steps read it before they write it.
    scratch: Column<u64>,
    /// A table that grows and shrinks, and its column.
    seen: (Keys, Column<u64>),
    total: Variable<u64>,
    counts: Declared<Replicated<u64>>,
    /// Shares of sums.
    shares: (Variable<Vec<u64>>, Declared<Replicated<u64>>),
    /// A handle that outlasts its step.
    chosen: Variable<Layer>,
    /// A digest of the order in which records have arrived.
    order: Variable<u64>,
    tapes: [AddTape<u64>; 2],
}

impl Solver {
    fn declare(world: &mut World, layers: Layers, dice: &mut Dice) -> Result<Self> {
        let keys = Keys::declare(world, "keys", 1)?;
        world.set_radix(2 + dice.roll(3) as u32)?;
        let (values, weights) = (keys.column(world, "values", 1)?, keys.column(world, "weights", 1)?);
        if layers == Layers::Carried {
            keys.carry_layers(world, |_| RoundKind::Open(Combine::No))?;
        }
        let (seen, counts) = (Keys::declare(world, "seen", 2)?, Replicated::shared(world.budget(), 3)?);
        let mut tape = |name| AddTape::declare(world, name, AddOptions::default());
        Ok(Self {
            tapes: [tape("first tape")?, tape("second tape")?],
            seen: (seen.clone(), seen.column(world, "visits", 0)?),
            total: Variable::shared(world, "total", 0)?,
            counts: Declared::new(world, "counts", counts)?,
            chosen: Variable::shared(world, "chosen", Layer(0))?,
            order: Variable::shared(world, "order", 0)?,
            shares: (
                Variable::sum(world, "share", vec![0; 2])?,
                Declared::new(world, "shares", Replicated::sum(world.budget(), 2)?)?,
            ),
            scratch: keys.scratch(&[5])?,
            layers,
            keys,
            values,
            weights,
        })
    }

    /// Sections, each after some code between steps.
    fn sections(&self, world: &mut World, seed: u64, depth: u64) -> Result<()> {
        let dice = &mut Dice(seed);
        for _ in 0..if depth == 0 { 5 } else { 1 + dice.roll(2) } {
            (0..dice.roll(3)).try_for_each(|_| between_steps(world, dice))?;
            let (kind, seed) = (dice.roll(11), dice.fork());
            let step = |world: &mut World, number| self.step(world, mix(seed, number), depth + 1);
            match kind {
                0 | 1 => world.steps(2, step)?,
                2 => world.steps_while(|world, number| step(world, number).map(|()| number < seed % 2))?,
                // What a section returns decides what follows it.
                3 => {
                    let found = world.once(|world| world.steps(1, step).and_then(|()| self.total(world)))?;
                    world.once(|world| step(world, found))?;
                }
                7 => {
                    let end = world.steps(2, |world, number| {
                        let total = world.once(|world| step(world, number)).and_then(|()| self.total(world))?;
                        Ok(if total.is_multiple_of(2) { Break(total) } else { Continue(()) })
                    })?;
                    if let Break(found) = end {
                        return world.once(|world| self.work(world, &mut Dice(found)));
                    }
                }
                8 if self.layers == Layers::Any => self.use_pair_tape(world, seed)?,
                9 => world.checkpoint().and_then(|()| world.new_once(|world| self.work(world, &mut Dice(seed))))?,
                4 => self.with_own_state(world, seed, step)?,
                5 if self.layers == Layers::Any => self.build(world, seed)?,
                6 if self.layers == Layers::Any => self.use_tapes(world, seed)?,
                _ => world.once(|world| self.work(world, &mut Dice(seed)))?,
            }
        }
        Ok(())
    }

    fn step(&self, world: &mut World, seed: u64, depth: u64) -> Result<()> {
        if depth < 2 && seed.is_multiple_of(2) {
            return self.sections(world, seed, depth);
        }
        (0..2).try_for_each(|number| self.work(world, &mut Dice(mix(seed, number))))
    }

    fn total(&self, world: &mut World) -> Result<u64> {
        world.once(|_| Ok(self.total.get()))
    }

    /// Anything but a round.
    fn work_locally(&self, world: &mut World, dice: &mut Dice) -> Result<()> {
        let number = dice.fork();
        match dice.roll(6) {
            0 => self.values.write().iter_mut().for_each(|value| *value = mix(*value, number)),
            1 => self.counts.write()[number as usize % 3] += 1,
            2 => between_steps(world, dice)?,
            3 => {
                let is_kept = Vec::from_iter(self.seen.0.table().keys().chunks(2).map(|key| key[0] != number % 7));
                self.seen.0.retain(&is_kept)?;
            }
            4 => self.tapes[number as usize % 2].write().clear(world)?,
            _ => self.add_up(world)?,
        }
        for (value, left) in self.values.write().iter_mut().zip(self.scratch.write().iter_mut()) {
            (*value, *left) = (mix(*value, *left), *value);
            self.shares.0.update(|shares| shares[*value as usize % 2] += 1);
            self.shares.1.write()[*left as usize % 2] += *value % 1000;
        }
        Ok(())
    }

    fn work(&self, world: &mut World, dice: &mut Dice) -> Result<()> {
        if WORK_LEFT.fetch_sub(1, Relaxed) == 1 && world.rank() == 1 {
            kill_process(getpid(), Signal::KILL)?;
        }
        let number = dice.fork();
        self.work_locally(world, dice)?;
        match dice.roll(5) {
            1 | 2 if self.layers != Layers::BuiltFirst => self.chosen.set(self.retain(world, number)?),
            3 => {
                let (table, visits) = &self.seen;
                let keys: Vec<u64> = self.keys.table().keys().iter().flat_map(|key| [key % 7, number % 5]).collect();
                let (_, slots) = table.send(world, &keys, Combine::No)?;
                slots.iter().for_each(|&slot| visits.write()[slot as usize] += 1);
            }
            _ => self.note_order(world)?,
        }
        let own = |layer: &Layer| self.layers != Layers::Any || *layer == self.chosen.get();
        for layer in world.layers().filter(own) {
            let mut values = self.values.write();
            let replay = world.begin(layer, Direction::Forward, |from, sent: &mut [u64]| {
                let weigh = |(&slot, &tag): (&u32, &u32)| mix(values[slot as usize], u64::from(tag) + layer.0);
                sent.iter_mut().zip(from.slots.iter().zip(from.tags)).for_each(|(sent, end)| *sent = weigh(end));
            })?;
            replay.finish(|to, arrived| to.add(1, arrived, &mut values))?;
        }
        let live = world.layers().fold(self.chosen.get().0, |all, layer| mix(all, layer.0));
        self.total.update(|total| *total = mix(*total, live));
        Ok(())
    }

    fn targets(&self, number: u64) -> (Vec<u32>, Vec<u64>) {
        (0..).zip(self.keys.table().keys()).map(|(slot, &key)| (slot, mix(key, number) % KEYS)).unzip()
    }

    fn retain(&self, world: &mut World, number: u64) -> Result<Layer> {
        let (slots, targets) = self.targets(number);
        let (route, arrived) = self.keys.send(world, &targets, Combine::No)?;
        world.retain(&route, Ends { slots: &slots, tags: &self.weights.read() }, Ends::new(&arrived))
    }

    fn build(&self, world: &mut World, seed: u64) -> Result<()> {
        let last = world.build(|world| {
            world.steps(2, |world, number| self.retain(world, mix(seed, number)).map(drop))?;
            let scaffold = world.once(|world| self.retain(world, 0))?;
            world.drop_layers_from(scaffold);
            world.once(|world| self.retain(world, seed))
        })?;
        world.once(|_| self.chosen.try_write().map(|mut chosen| *chosen = last))
    }

    /// Both record in one loop, so that their layers lie between each other's.
    fn use_tapes(&self, world: &mut World, seed: u64) -> Result<()> {
        let resolve = |keys: &[u64], slots: &mut Buffer<u32>| self.keys.find(keys, slots);
        // A drop may have taken layers of theirs.
        world.once(|world| self.tapes.iter().try_for_each(|tape| tape.write().clear(world)))?;
        world.steps(2, |world, number| {
            let (slots, keys) = self.targets(mix(seed, number));
            let sends = Sends { slots: &slots, keys: &keys, hashes: &self.keys.hashes(&keys)?, ..Sends::default() };
            self.tapes.iter().try_for_each(|tape| tape.record(world, sends, resolve))
        })?;
        self.tapes.iter().try_for_each(|tape| tape.finish(world, resolve))?;
        world.once(|world| self.tapes[0].write().clear(world))?;
        self.tapes[1].replay(world, Direction::Forward, &self.values, |_, from, to| to.copy_from_slice(from))?;
        world.once(|world| self.tapes[1].write().clear(world))
    }

    /// Its sources are a handle, a declared array and closures that read state.
    fn use_pair_tape(&self, world: &mut World, seed: u64) -> Result<()> {
        let hash = LinearHash::random(64, seed);
        let tape =
            PairTape::declare(world, "pairs", PairOptions { has_idle_terms: false, ..PairOptions::new(hash.clone()) })?;
        let terms = Keys::declare_with_hash(world, "terms", 1, move |key| hash.hash(key))?;
        let own = Variable::own(world, "own", 0u64)?;
        let inputs = Declared::new(world, "inputs", Buffer::<u64>::new(world.budget()))?;
        let slots = || Ok(Vec::from_iter(0..terms.len() as u32));
        world.once(|world| terms.insert_own(world, 0..8))?;
        world.steps(2, |world, layer| {
            let (slots, keys) = (slots()?, terms.table().keys().to_vec());
            let asks = Asks { shift: &[1 + mix(seed, layer) % 31], slots: &slots, keys: &keys, tags: &[] };
            tape.record(world, asks, |keys, slots| terms.insert(keys, slots))?;
            inputs.write().clear();
            inputs.write().extend_from_slice(terms.table().keys())
        })?;
        tape.compile(world, Terms { keys: &terms, inputs: &slots, outputs: &slots })?;
        drop(terms);
        tape.forward(world, &inputs, &mut Shear(&self.total))?;
        tape.backward(world, &|| Ok(tape.read().outputs().to_vec()), 0, &mut Shear(&self.total))?;
        world.once(|world| {
            own.set(tape.read().input_adjoints().iter().fold(0, |all, &adjoint| all ^ mix(adjoint, 1)));
            tape.try_write().map(|mut tape| tape.clear(world))
        })?;
        world.once(|world| {
            let mut all = [own.get()];
            world.all_reduce(&mut all, |a, b| a ^ b).map(|()| self.total.update(|total| *total = mix(*total, all[0])))
        })
    }

    /// Each call has a part of the same name, and of a size of its own.
    fn with_own_state(&self, world: &mut World, seed: u64, step: impl Fn(&mut World, u64) -> Result<()>) -> Result<()> {
        let bins = Replicated::<u64>::shared(world.budget(), 1 + seed as usize % 4)?;
        let bins = Declared::new(world, "bins", bins)?;
        world.steps(2, |world, number| {
            bins.write()[0] += self.total.get() % 1000;
            if number == 0 { self.work(world, &mut Dice(seed)) } else { Ok(()) }
        })?;
        let sum = world.once(|_| Ok(bins.read()[0]))?;
        drop(bins);
        world.once(|world| step(world, sum))
    }

    fn add_up(&self, world: &mut World) -> Result<()> {
        let pairs = |table: &Keys, column: &Column<u64>| {
            let (table, column) = (table.table(), column.read());
            let keys = table.keys().chunks(table.words()).map(|key| key.iter().copied().fold(0, mix));
            keys.zip(column.iter()).fold(0, |all: u64, (key, &value)| all.wrapping_add(mix(key, value)))
        };
        let mut sums = vec![pairs(&self.keys, &self.values), pairs(&self.seen.0, &self.seen.1)];
        sums.extend(self.shares.0.get().iter().chain(self.shares.1.read().iter()));
        world.all_reduce(&mut sums, u64::wrapping_add)?;
        self.total.update(|total| *total = sums.iter().chain(self.counts.read().iter()).copied().fold(*total, mix));
        Ok(())
    }

    fn note_order(&self, world: &mut World) -> Result<()> {
        // How far these are combined on their way depends on the radix.
        let (ranks, mut digest) = ([world.rank() / 4], [0]);
        world.open_round(Records::fixed(&[0], &ranks, 1), Combine::Equal, |arrived| {
            digest[0] = arrived.elements::<u32>().iter().fold(digest[0], |all, &rank| mix(all, rank.into()));
            Ok(())
        })?;
        world.all_reduce(&mut digest, u64::wrapping_add)?;
        self.order.update(|order| *order = mix(*order, digest[0]));
        Ok(())
    }
}

/// All that may be done there, but for declaring and freeing.
fn between_steps(world: &mut World, dice: &mut Dice) -> Result<()> {
    let number = dice.fork();
    match dice.roll(5) {
        0 => world.drop_layers_from(Layer(2 + number % 8)),
        1 => world.drop_layers_before(Layer(number % 4)),
        2 => world.barrier()?,
        _ => world.set_radix(2 + (number % 3) as u32)?,
    }
    Ok(())
}

/// Adds a multiple of each term to its partner.
struct Shear<'a>(&'a Variable<u64>);

impl PairKernel<u64> for Shear<'_> {
    fn turn(&mut self, _: Pairs<'_>, values: &mut [[u64; 2]]) -> Result<()> {
        let add = |own: u64, other: u64| own.wrapping_add(other.wrapping_mul(self.0.get()));
        values.iter_mut().for_each(|pair| *pair = [add(pair[0], pair[1]), add(pair[1], pair[0])]);
        Ok(())
    }

    fn turn_back(&mut self, pairs: Pairs<'_>, _: &[[u64; 2]], adjoints: &mut [[u64; 2]], _: &mut [f64]) -> Result<()> {
        self.turn(pairs, adjoints)
    }

    fn idle(&mut self, _: Idle<'_>, _: &mut [u64]) -> Result<()> {
        Ok(())
    }

    fn idle_back(&mut self, _: Idle<'_>, _: &[u64], _: &mut [u64], _: &mut [f64]) -> Result<()> {
        Ok(())
    }
}

fn solve(world: &mut World, seed: u64, layers: Layers) -> Result<()> {
    let dice = &mut Dice(seed);
    world.drop_layers_from(Layer(1));
    let solver = Solver::declare(world, layers, dice)?;
    world.once(|world| {
        solver.keys.insert_own(world, 0..KEYS)?;
        solver
            .weights
            .write()
            .iter_mut()
            .zip(solver.keys.table().keys())
            .for_each(|(weight, &key)| *weight += key as u32);
        let scaffold = solver.retain(world, 0)?;
        world.drop_layers_from(scaffold);
        Ok(())
    })?;
    if layers != Layers::Carried {
        solver.build(world, seed)?;
    }
    solver.sections(world, dice.fork(), 0)?;
    world.once(|world| solver.add_up(world))?;
    world.checkpoint()?;
    let digests = world.once(|_| Ok(format!("{} {}", solver.total.get(), solver.order.get())))?;
    if world.rank() == 0 { world.publish(digests.as_bytes()) } else { Ok(()) }
}

fn main() -> std::process::ExitCode {
    let arguments: Vec<String> = std::env::args().collect();
    let seed = arguments[1].parse().expect("a seed");
    let layers = match arguments[2].as_str() {
        "built" => Layers::BuiltFirst,
        "carried" => Layers::Carried,
        _ => Layers::Any,
    };
    std::env::var("KILL_AFTER").iter().for_each(|work| WORK_LEFT.store(work.parse().expect("a count"), Relaxed));
    hashferry::run("drawn", |world| solve(world, seed, layers))
}
