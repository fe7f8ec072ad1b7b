//! A solver's pairs, with the built-in rotation.

use std::ops::Range;

use hashferry_circuit::limits::{STAGE_GATES, WHOLE_PARAMETERS};
use hashferry_circuit::window::Window;
use hashferry_circuit::{Circuit, CircuitWriter, Point};
use hashferry_core::engine::{self, require};
use hashferry_core::{Buffer, Error, Layer, Part, Reservation, Result, Save, Saved, Table, World};
use hashferry_packed::dealt::Dealt;
use hashferry_replay::plan::Plan;
use hashferry_replay::{GRADIENT, Replay, Rules, VALUE};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::cut::first_gates;
use super::filing::{Unfiled, check_slots};
use super::latest::SlotKeys;
use super::limits::{LEAST_VALUE_TOLERANCE, VALUE_TOLERANCE};
use super::work::{Work, reach_ports, saved_head, scope, show_ends};
use crate::check_was_empty;
use crate::reel::Reel;

/// The terms of one rank that count toward the value, which is the sum of their coefficients times their worths.
#[derive(Clone, Copy, Debug, Default)]
pub struct Worths<'a> {
    /// Their slots, each at most once. Leave out those that are worth 0, since whatever only feeds them is then skipped.
    pub slots: &'a [u32],
    /// The worth of each.
    pub worths: &'a [f64],
}

/// What the solver's own arithmetic has found, for the pairing to be held against.
#[derive(Clone, Copy, Debug)]
pub struct Built<'a> {
    /// The point of the build.
    pub point: &'a [f64],
    /// The coefficient in each slot after the last gate.
    pub values: &'a [f64],
}

/// The answer at one point, which is the same on all ranks.
#[derive(Clone, Debug, PartialEq)]
pub struct ValueAndGradient {
    /// The sum of coefficients times worths.
    pub value: f64,
    /// Its derivative by each parameter.
    pub gradient: Vec<f64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Head {
    /// Of the circuit.
    digest: u64,
    /// How many were given, and the handle of the last.
    layers: u64,
    last: Layer,
    /// Those of the circuit's gates, and how many of them are filed and freed.
    reel: Reel,
    filed: u64,
    /// Over all ranks, once it is finished.
    terms: u64,
    /// Until it has been checked: the solver's own value, and the sum of the sizes of its summands.
    built: Option<[f64; 2]>,
}

/// Prunes and replays the pairs of a solver that keeps its own index, arrays and safe points, as the propagator does its own.
///
/// Describe the observable and the gates as a circuit. [`add`](Self::add) a retained layer for each rotation, then
/// [`finish`](Self::finish), and then [evaluate](Self::evaluate_some) at any points. No call passes a safe point.
/// [Save](Self::save) it at each of yours, or else [declare](hashferry_core::Declared::new) it. All ranks must make all calls.
pub struct Pairing {
    circuit: Circuit,
    /// How many rotations it was given, and the runs of those that can act on no term.
    rotations: u64,
    left_out: Vec<Range<u64>>,
    _circuit_charge: Reservation,
    head: Head,
    work: Work,
    /// While it is pruned, those of this rank's outputs.
    worths: Buffer<f64>,
    /// Until it has been checked.
    built_point: Buffer<f64>,
    pass: Option<Box<Pass>>,
}

struct Pass {
    replay: Replay,
    results: Dealt<f64>,
    /// A digest of the point that the replay has taken up.
    taken: Option<u64>,
}

impl Pass {
    fn new(world: &World, circuit: &Circuit, replay: Replay) -> Box<Self> {
        let results = if circuit.parameters() > WHOLE_PARAMETERS { Dealt::new(world) } else { Dealt::whole(world) };
        Box::new(Self { replay, results, taken: None })
    }
}

impl Pairing {
    /// For an observable's terms and the gates that follow. Noise among those takes no layer.
    pub fn new(world: &mut World, circuit: CircuitWriter) -> Result<Self> {
        let (rotations, left_out) = circuit.rotations();
        let (left_out, circuit, budget) = (left_out.to_vec(), circuit.finish(), world.budget().clone());
        require!(circuit.term_values() == 0, "a pairing gives no values of single terms");
        world.expect_alike([circuit.digest(), rotations].as_bytes());
        Ok(Self {
            _circuit_charge: budget.reserve(circuit.memory_bytes() + size_of_val(&left_out[..]) as u64)?,
            head: Head { digest: circuit.digest(), ..Head::default() },
            circuit,
            rotations,
            left_out,
            work: Work::Unstarted,
            worths: Buffer::new(&budget),
            built_point: Buffer::new(&budget),
            pass: None,
        })
    }

    /// The words of a key.
    pub fn words(&self) -> usize {
        self.circuit.words()
    }

    /// The numbers of a point.
    pub fn parameters(&self) -> usize {
        self.circuit.parameters()
    }

    /// How many it has been given.
    pub fn layers(&self) -> u64 {
        self.head.layers
    }

    /// Whether [`finish`](Self::finish) has been called.
    pub fn is_finished(&self) -> bool {
        self.work.check_is_unfinished().is_err()
    }

    /// Takes over the layer with the pairs of the next rotation. It can still be replayed until the next call.
    ///
    /// The layer has each pair once, in either direction. The end whose tag is odd gains the sine times its partner, and the
    /// end whose tag is even loses that. `keys` are those of all slots, back to back. No term may ever change its slot.
    pub fn add(&mut self, world: &mut World, layer: Layer, keys: &[u64]) -> Result<()> {
        let (keys, number) = (SlotKeys::new(keys, self.words())?, self.head.layers);
        self.work.check_is_unfinished()?;
        require!(number < self.rotations, "the circuit has {number} rotations, and each has had its layer");
        require!(layer > self.head.last, "each gate needs a layer of its own, which was retained after the one before");
        world.expect_alike(layer.as_bytes());
        engine::all_or_fail(world, "a pairing's filing", |world| {
            self.start(world, keys)?;
            while self.head.reel.len() - self.head.filed >= STAGE_GATES as u64 {
                self.file_stage(world, keys)?;
            }
            if self.is_left_out(number) {
                let mut has_pairs = false;
                show_ends(world, layer, &mut None, &mut |slots, _| has_pairs |= !slots.is_empty())?;
                require!(
                    !has_pairs,
                    "layer {number} has pairs, but by its test its gate acts on no term that the circuit can make; if the solver \
                     starts with terms that are 0, give the circuit those too"
                );
            } else {
                self.head.reel.push(layer);
            }
            (self.head.layers, self.head.last) = (number + 1, layer);
            Ok(())
        })
    }

    fn is_left_out(&self, rotation: u64) -> bool {
        self.left_out
            .get(self.left_out.partition_point(|run| run.end <= rotation))
            .is_some_and(|run| run.start <= rotation)
    }

    /// Frees the last layer if no stage will, and files stage 0 if this is the first call.
    fn start(&mut self, world: &mut World, keys: SlotKeys<'_>) -> Result<()> {
        if self.head.layers.checked_sub(1).is_some_and(|last| self.is_left_out(last)) {
            engine::drop_layers(world, std::iter::once(self.head.last.0..self.head.last.0 + 1));
        }
        if !matches!(self.work, Work::Unstarted) {
            return Ok(());
        }
        let budget = world.budget().clone();
        let table = Table::from_keys(&budget, keys.words, Buffer::collect(&budget, keys.all.iter().copied())?);
        let (mut seeds, mut slot) = (Buffer::<[u64; 2]>::new(&budget), [0]);
        self.circuit.each_term(|key, coefficient| {
            table.find_into(key, &mut slot)?;
            if slot == [Table::ABSENT] { Ok(()) } else { seeds.push([slot[0].into(), coefficient.to_bits()]) }
        })?;
        let (mut found, terms) = ([seeds.len() as u64], self.circuit.term_count() as u64);
        world.all_reduce(&mut found, u64::wrapping_add)?;
        require!(
            found == [terms],
            "the ranks have {} slots for the circuit's {terms} terms, each of which needs just one",
            found[0]
        );
        // Terms with one key add up.
        seeds.sort_unstable();
        let mut sums = Buffer::<[u64; 2]>::new(&budget);
        for alike in seeds.chunk_by(|a, b| a[0] == b[0]) {
            sums.push([alike[0][0], alike.iter().map(|seed| f64::from_bits(seed[1])).sum::<f64>().to_bits()])?;
        }
        let seed = |number: usize| (sums[number][0] as u32, f64::from_bits(sums[number][1]));
        self.work.filing(world)?.seed(world, keys, sums.len(), seed)
    }

    fn file_stage(&mut self, world: &mut World, keys: SlotKeys<'_>) -> Result<()> {
        let Self { circuit, left_out, head: Head { reel, filed, .. }, work, .. } = self;
        let filing = work.filing(world)?;
        let window = Window::load(circuit, filing.gates()..circuit.gate_count().min(filing.gates() + STAGE_GATES))?;
        let channels = window.channels();
        let place = |gates: usize| *filed + u64::from((!channels & first_gates(gates)).count_ones());
        let mut open = None;
        let ends = &mut |world: &World, gate: usize, show: &mut dyn FnMut(&[u32], &[u32])| match channels >> gate & 1 {
            0 => show_ends(world, reel.get(place(gate)), &mut open, show),
            _ => Ok(()),
        };
        // The solver counts the rotations that were left out too.
        let skip = |number: u64, run: &Range<u64>| number + if run.start <= number { run.end - run.start } else { 0 };
        let layer_of = &|gate| left_out.iter().fold(place(gate), skip);
        *filed =
            place(filing.file_stage(world, Unfiled { window: &window, ends, is_called: false, layer_of }, keys)?.gates);
        reel.drop_before(world, *filed);
        Ok(())
    }

    /// Ends the build, once each rotation has its layer. Nothing needs the solver's keys, index or values after this.
    ///
    /// Give it what was `built` if the solver's arithmetic is just that of the circuit. The first evaluation then fails unless the
    /// value at that point is the solver's own, as when a sign, a test or an angle was described wrongly.
    pub fn finish(
        &mut self,
        world: &mut World,
        keys: &[u64],
        worths: Worths<'_>,
        built: Option<Built<'_>>,
    ) -> Result<()> {
        let (keys, Worths { slots, worths }) = (SlotKeys::new(keys, self.words())?, worths);
        self.work.check_is_unfinished()?;
        let (needed, given) = (self.rotations, self.head.layers);
        require!(given == needed, "the circuit has {needed} rotations, but only {given} have had their layers");
        require!(slots.len() == worths.len(), "{} slots need as many worths, not {}", slots.len(), worths.len());
        require!(worths.iter().all(|worth| worth.is_finite()), "a worth is not finite");
        check_slots(world, slots, keys, "given a worth")?;
        if let Some(Built { point, values }) = built {
            self.check_point(point)?;
            require!(values.len() == keys.slots(), "{} slots need as many values, not {}", keys.slots(), values.len());
        }
        world.expect_alike(built.map_or(&[][..], |built| built.point).as_bytes());
        engine::all_or_fail(world, "a pairing's filing", |world| {
            self.start(world, keys)?;
            while self.work.filing(world)?.gates() < self.circuit.gate_count() {
                self.file_stage(world, keys)?;
            }
            let summands = || {
                built.into_iter().flat_map(|built| {
                    slots.iter().zip(worths).map(|(&slot, worth)| worth * built.values[slot as usize])
                })
            };
            let mut sums = [summands().sum(), summands().map(f64::abs).sum(), keys.slots() as f64];
            world.all_reduce(&mut sums, |a, b| a + b)?;
            (self.head.built, self.head.terms) = (built.map(|_| [sums[0], sums[1]]), sums[2] as u64);
            self.built_point.extend_from_slice(built.map_or(&[], |built| built.point))?;
            self.worths.extend_from_slice(worths)?;
            self.work.end_filing(world, keys, slots)
        })
    }

    fn check_point(&self, point: &[f64]) -> Result<()> {
        require!(point.len() == self.parameters(), "a point has {} numbers, not {}", self.parameters(), point.len());
        require!(point.iter().all(|number| number.is_finite()), "a point has a number that is not finite");
        Ok(())
    }

    /// Does one stage's work toward the answer at a point, and returns that once it is there. Pass a safe point between calls.
    ///
    /// The first point takes the pruning too. An evaluation that is under way is given up if the point changes.
    pub fn evaluate_some(&mut self, world: &mut World, point: &[f64]) -> Result<Option<ValueAndGradient>> {
        require!(self.is_finished(), "a pairing must be finished before it is evaluated");
        self.check_point(point)?;
        engine::all_or_fail(world, "an evaluation", |world| {
            if let Work::Pruning(_) = self.work {
                return self.prune_stage(world).map(|()| None);
            }
            let Some([own, sizes]) = self.head.built else { return self.replay_stage(world, point) };
            let built_point = self.built_point.to_vec();
            let Some(answer) = self.replay_stage(world, &built_point)? else { return Ok(None) };
            let least = LEAST_VALUE_TOLERANCE * self.circuit.unit() * self.plan().worth_unit;
            require!(
                (answer.value - own).abs() <= VALUE_TOLERANCE * sizes + least,
                "at the point of the build the pairs give the value {}, but the solver's own values give {own}; a term, a test or an \
                 angle of the circuit is not the solver's, or the odd tag is not at the end that gains the sine times its partner",
                answer.value
            );
            self.head.built = None;
            self.built_point.release();
            Ok((built_point.as_bytes() == point.as_bytes()).then_some(answer))
        })
    }

    fn plan(&self) -> &Plan {
        let Work::Planned(plan) = &self.work else { unreachable!("the pruning has ended") };
        plan
    }

    fn prune_stage(&mut self, world: &mut World) -> Result<()> {
        let Some(mut plan) = self.work.prune_stage(world, &self.circuit, Rules::Rotations)? else { return Ok(()) };
        let (route, ports) = reach_ports(world, &plan.worths, self.worths.len())?;
        let worths = Buffer::collect(world.budget(), ports.iter().map(|&port| self.worths[port as usize]))?;
        world.backward(&route, 1, &worths, &mut plan.worths)?;
        drop((route, ports, worths));
        self.worths.release();
        world.release_scratch();
        plan.settle(world)?;
        let plan = plan.finish()?;
        self.pass = Some(Pass::new(world, &self.circuit, Replay::new(world, &self.circuit, &plan, self.head.terms)?));
        self.work = Work::Planned(Box::new(plan));
        Ok(())
    }

    fn replay_stage(&mut self, world: &mut World, point: &[f64]) -> Result<Option<ValueAndGradient>> {
        let (Work::Planned(plan), Some(pass)) = (&self.work, &mut self.pass) else {
            unreachable!("the pruning has ended")
        };
        let (Pass { replay, results, taken }, circuit, points) = (&mut **pass, &self.circuit, [Point::from(point)]);
        let (digest, width) = (points[0].hash(0), GRADIENT + point.len() as u64);
        if taken.replace(digest) != Some(digest) {
            world.expect_alike(digest.as_bytes());
            if replay.progress().is_none() || !replay.goes_on_at(world, circuit, &points)? {
                replay.start(circuit, plan, &points, None)?;
                results.resize(0).and_then(|()| results.resize(width))?;
            }
        }
        if replay.step(world, circuit, plan, &points, results)? {
            return Ok(None);
        }
        replay.finish(circuit, results, 0.0);
        *taken = None;
        let mut gradient = results.read(world, VALUE..width)?;
        Ok(Some(ValueAndGradient { value: gradient.remove(0), gradient }))
    }

    /// Adds it to a cut, under one name only.
    pub fn save<'a>(&'a self, name: &str, save: &mut Save<'a>) {
        save.value(name, &self.head).within(&scope(name), |save| {
            self.work.save(save.rewrite("worths", &self.worths).rewrite("point of the build", &self.built_point));
            self.pass.iter().for_each(|pass| pass.replay.save(save, &pass.results));
        });
    }

    /// Takes up what was saved under this name, which is nothing in a new job. Call it once, before the first safe point.
    pub fn restore(&mut self, name: &str, world: &mut World) -> Result<()> {
        require!(matches!(self.work, Work::Unstarted), "a pairing is restored before it is given a layer");
        if world.inherited_size().is_some() {
            return check_was_empty(world, name, |old| {
                Ok(old.value::<Head>(name)?.is_some() && Work::was_started(old, name)?)
            });
        }
        let Some(head) = saved_head::<Head>(world, name)? else { return Ok(()) };
        if head.digest != self.head.digest {
            return Err(Error::Input(format!("{name:?} was saved with another circuit; the folder is unchanged")));
        }
        self.head = head;
        engine::within(world, &scope(name), |world| {
            (self.worths, self.built_point) = (world.restore("worths")?, world.restore("point of the build")?);
            self.work = Work::restore(world, self.circuit.words())?;
            let Work::Planned(plan) = &self.work else { return Ok(()) };
            let replay = Replay::of_saved_plan(world, &self.circuit, plan, self.head.terms)?;
            let Pass { replay, results, .. } = &mut **self.pass.insert(Pass::new(world, &self.circuit, replay));
            replay.restore(world, plan, results).map(drop)
        })
    }
}

impl Part for Pairing {
    part_by_own_calls!();

    fn form(&self) -> u64 {
        self.circuit.digest()
    }
}
