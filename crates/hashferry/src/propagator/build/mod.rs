//! The build, a stage at a time. Terms go from their homes to the ranks of their classes, and visits are reported back.
//!
//! Homes learn nothing until every rank has come through the stage, so one that proves too long is simply tried again.

mod block;
mod classes;
mod directory;
mod exchange;
mod first_order;
mod home;
mod live;
mod messages;
mod rotations;
mod slopes;
mod threshold;
mod work;

use serde::{Deserialize, Serialize};

use self::block::Gates;
use self::classes::{Classes, LAST_MASK, MASK, Reach};
use self::directory::Directory;
use self::exchange::{Slice, agree, excess, keep_asking_classes, slice_records};
use self::first_order::FirstOrder;
use self::home::{Acted, Home, Sweep};
pub use self::live::OwnTerms;
use self::messages::{Outbox, VISIT_BITS};
use self::rotations::Rotations;
pub use self::slopes::is_constant;
pub use self::threshold::Threshold;
use self::work::{Outcome, Sink, Work};
use super::Point;
use super::data::forest::Forest;
use super::data::key::{self, KeyMap};
use super::limits::{BATCH, STAGE_GATES, class_limit, fewer_if_wide};
use super::record::{Ids, Record, Stage};
use super::window::Window;
use super::{Algebra, Circuit};
use crate::error::require;
use crate::{Buffer, Combine, Result, Save, World};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    reach: Reach,
    /// Whether live terms are still due the last stage's cosines.
    owes_cosines: bool,
    own_terms: usize,
    /// Over all ranks.
    pairs: u64,
    largest_id: u64,
}

/// What a stage is held to.
#[derive(Clone, Copy)]
struct Bounds {
    /// The terms of a class.
    limit: u64,
    /// The records of a round, over all ranks.
    slice: u64,
}

/// What is the same for all stages.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub circuit: &'a Circuit,
    pub point: &'a Point<'a>,
    pub threshold: Threshold,
    /// If not, it keeps only the terms that are not 0, and makes no blocks and no links.
    pub is_recorded: bool,
    /// No stage goes past this gate.
    pub end: usize,
    /// The circuit is one of many, so even its first stage may have as many terms as any.
    pub is_part: bool,
}

impl Setting<'_> {
    fn rotations(&self, gates: std::ops::Range<usize>) -> Result<Rotations> {
        Ok(Rotations::new(Window::load(self.circuit, gates)?, self.point, self.threshold, self.is_recorded))
    }
}

pub struct Build {
    position: Position,
    home: Home,
    record: Record,
    scratch: Scratch,
}

/// Memory that each stage uses afresh.
struct Scratch {
    sweep_maps: KeyMap<4>,
    block_maps: KeyMap<2>,
    acted: Acted,
    reports: Outbox,
    work: Work,
    /// In one round on this rank, since the rounds' buffers were last freed.
    most_records: u64,
}

impl Scratch {
    fn new(world: &World, words: usize) -> Result<Self> {
        let budget = world.budget();
        Ok(Self {
            sweep_maps: KeyMap::new(budget, words)?,
            block_maps: KeyMap::new(budget, words)?,
            acted: Acted::new(budget),
            reports: Outbox::new(budget),
            work: Work::new(budget, words),
            most_records: 0,
        })
    }
}

impl Build {
    /// Makes stage 0, with a visit for each of the observable's terms at its home.
    pub fn start(world: &mut World, setting: Setting<'_>) -> Result<Self> {
        let (budget, words, ids) = (world.budget().clone(), setting.circuit.words(), Ids::of(world));
        let directory = Directory::new(&budget, words, Buffer::new(&budget), 0);
        let (live_terms, live_values) = (Buffer::new(&budget), Buffer::new(&budget));
        let mut home = Home { directory, live_terms, live_values, first_orders: None };
        let (mut record, mut packed) = (Record::new(world), vec![0; key::most_bytes(words)]);
        setting.circuit.each_term(|key, coefficient| {
            let length = key::pack(key, &mut packed);
            let hash = directory::hash(&packed, length);
            if world.owner((hash >> 32) as u32) == world.rank() {
                home.directory.make_room(1)?;
                let term = home.directory.find_or_add(&packed, length, hash)?;
                match home.directory.visit(term, ids.own(record.seeds.len() as u64)) {
                    0 => record.seeds.push(coefficient)?,
                    first => {
                        home.directory.visit(term, first);
                        record.seeds[ids.split(first).1 as usize] += coefficient;
                    }
                }
            }
            Ok(())
        })?;

        let (mut keys, mut forest) = (vec![0; BATCH * words], Forest::new(&budget));
        let mut terms = Buffer::new(&budget);
        each_batch(&home.directory, &mut keys, |keys, batch| {
            batch.iter().try_for_each(|&(term, _)| terms.push(term))?;
            record.push_block(batch.len(), &[], &mut forest, |visit| &keys[visit * words..][..words])
        })?;
        for (&term, &seed) in terms.iter().zip(record.seeds.iter()) {
            home.wake(term, if setting.threshold.only_marks() { 1.0 } else { seed }, FirstOrder::default())?;
        }
        let (visits, links_start) = (terms.len() as u64, record.bytes.len() as u64);
        let ([all_visits], [largest_id]) = agree(world, [visits], [ids.own(visits)])?;
        let stage = Stage { first_gate: 0, end_gate: 0, all_visits, first_visit: 0, visits, start: 0, links_start };
        record.stages.push(stage)?;
        let (reach, own_terms) = (Reach::FULL, terms.len());
        let position = Position { reach, owes_cosines: false, own_terms, pairs: 0, largest_id };
        Ok(Self { position, home, record, scratch: Scratch::new(world, words)? })
    }

    /// `None` unless the last commit was cut in the build.
    pub fn restore(world: &mut World, words: usize) -> Result<Option<Self>> {
        let Some(position) = world.saved().optional_value::<Position>("stage build")? else { return Ok(None) };
        let entries = world.restore("directory")?;
        let home = Home {
            directory: Directory::new(world.budget(), words, entries, position.own_terms),
            live_terms: world.restore("live terms")?,
            live_values: world.restore("live values")?,
            first_orders: world.saved().has("first orders")?.then(|| world.restore("first orders")).transpose()?,
        };
        Ok(Some(Self { position, home, record: Record::restore(world)?, scratch: Scratch::new(world, words)? }))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("stage build", &Position { own_terms: self.own_terms(), ..self.position })
            .rewrite("directory", &self.home.directory.entries)
            .rewrite("live terms", &self.home.live_terms)
            .rewrite("live values", &self.home.live_values);
        if let Some(first_orders) = &self.home.first_orders {
            save.rewrite("first orders", first_orders);
        }
        self.record.save(save);
    }

    pub fn own_terms(&self) -> usize {
        self.home.directory.terms
    }

    /// The visits and pairs of this rank's largest block in this attempt.
    pub fn largest_block(&self) -> usize {
        self.record.largest_block
    }

    fn last_stage(&self) -> Stage {
        self.record.last()
    }

    pub fn stages(&self) -> usize {
        self.record.stages.len()
    }

    pub fn gates_done(&self) -> usize {
        self.last_stage().end_gate as usize
    }

    /// Builds the next stage, or finds out that it must be shorter.
    pub fn step(&mut self, world: &mut World, setting: Setting<'_>, algebra: &mut dyn Algebra) -> Result<()> {
        let (rotations, classes) = self.sweep(world, setting)?;
        let (first, gates) = (self.gates_done(), rotations.window.len());
        let (start, first_visit) = (self.record.bytes.len() as u64, self.record.visits());
        let (outcome, Bounds { limit, slice }) = self.try_stage(world, setting, &rotations, algebra)?;
        let links_start = self.record.bytes.len() as u64;

        let (mut all_visits, position) = (0, &mut self.position);
        if let Some(Outcome { visits, pairs, largest_class }) = outcome {
            let id = Ids::of(world).own(first_visit + visits);
            let (sums, [largest_class, largest_id]) = agree(world, [visits, pairs], [largest_class, id])?;
            if largest_class > limit {
                position.reach.shorten(gates, classes.largest_set);
                self.record.bytes.truncate(start as usize);
                return Ok(());
            }
            let is_numbered = largest_id >> VISIT_BITS == 0 && largest_id / u64::from(world.size()) < 1 << 32;
            require!(is_numbered, "a build has at most 2^{VISIT_BITS} visits, and 2^32 on one process");
            position.reach.adapt(largest_class, limit);
            let width = if position.largest_id >> 32 == 0 { 1 } else { 2 };
            (all_visits, position.pairs, position.largest_id) = (sums[0], position.pairs + sums[1], largest_id);
            if all_visits > 0 {
                self.link(world, width, all_visits.div_ceil(slice), setting.is_recorded)?;
            }
        }
        self.position.owes_cosines = true;
        let (first_gate, end_gate) = (first as u32, (first + gates) as u32);
        let visits = outcome.filter(|_| setting.is_recorded).map_or(0, |outcome| outcome.visits);
        self.record.stages.push(Stage { first_gate, end_gate, all_visits, first_visit, visits, start, links_start })
    }

    /// The gates whose cosines the live terms are due.
    fn take_owed(&mut self, setting: Setting<'_>) -> Result<Rotations> {
        setting.rotations(if std::mem::take(&mut self.position.owes_cosines) {
            self.last_stage().gates()
        } else {
            0..0
        })
    }

    /// Picks the next stage's gates, and finds the live terms that they act on.
    fn sweep(&mut self, world: &World, setting: Setting<'_>) -> Result<(Rotations, Classes)> {
        let (first, circuit) = (self.gates_done(), setting.circuit);
        let last = self.take_owed(setting)?;
        let mut next = setting.rotations(first..setting.end.min(first + STAGE_GATES))?;
        let maps = &mut self.scratch.sweep_maps;
        maps.clear();
        next.window.tests.add_to(maps, MASK);
        next.truncate(self.position.reach.length(&next, maps));
        maps.clear();
        last.window.tests.add_to(maps, LAST_MASK);
        next.window.tests.add_to(maps, MASK);
        let classes = Classes::new(&next, circuit.words(), self.record.stages.len() as u64, maps);
        if next.has_small_gate() && self.home.first_orders.is_none() {
            self.home.first_orders = Some(Buffer::zeroed(world.budget(), self.home.live_terms.len())?);
        }
        let sweep = Sweep { maps, last: &last, next: &next, classes: &classes, threshold: setting.threshold };
        self.home.sweep(&sweep, &mut self.scratch.acted)?;
        if !setting.is_recorded {
            self.home.drop_dead_terms();
        }
        Ok((next, classes))
    }

    /// Returns this rank's outcome, or `None` if no term anywhere asks.
    fn try_stage(
        &mut self,
        world: &mut World,
        setting: Setting<'_>,
        rotations: &Rotations,
        algebra: &mut dyn Algebra,
    ) -> Result<(Option<Outcome>, Bounds)> {
        let progress =
            if setting.is_part { 1.0 } else { self.gates_done() as f64 / setting.circuit.gate_count() as f64 };
        let Scratch { block_maps, acted, reports, work, most_records, .. } = &mut self.scratch;
        let (words, size) = (setting.circuit.words(), u64::from(world.size()));
        let own_terms = if setting.is_recorded { self.home.directory.terms } else { self.home.live_terms.len() };
        let own = [own_terms, acted.tags.len(), acted.askers()].map(|count| count as u64);
        let ([terms, mut all_acted, askers], [excess, ..]) = agree(world, own, [excess(world, acted), 0, 0])?;
        let limit = class_limit(terms, words);
        let slice = slice_records(terms, progress, world.size());
        // What a round of far more than this rank's share has left would count toward the peak.
        if 2 * *most_records > 3 * slice / size {
            world.release_scratch();
            *most_records = 0;
        }
        let bounds = Bounds { limit, slice };
        if askers == 0 {
            return Ok((None, bounds));
        }
        // The classes of one gate are its pairs, so that always goes through.
        let is_last_resort = rotations.window.len() == 1;
        if excess > 8 * limit && !is_last_resort {
            return Ok((Some(Outcome { largest_class: u64::MAX, ..Outcome::default() }), bounds));
        }
        if 2 * askers < all_acted && all_acted > 32 * size {
            // A tag takes a quarter of what a term does.
            keep_asking_classes(world, acted, [all_acted, askers], all_acted.div_ceil(4 * slice))?;
            if all_acted > slice {
                ([all_acted], _) = agree(world, [acted.tags.len() as u64], [0])?;
            }
        }
        let gates = Gates::new(rotations, setting.threshold, self.home.first_orders.is_some(), words, block_maps);
        let count = all_acted.div_ceil(slice);
        let most_terms = if is_last_resort { u64::MAX } else { all_acted / count / size * 2 + 8 * limit };
        let mut sink = Sink::new(&mut self.record, reports, Ids::of(world), setting);
        let mut terms = Outbox::new(world.budget());
        for number in 0..count {
            self.home.send(acted, Slice { number, count }, &mut terms)?;
            let arrived = work.receive(world, &terms, most_terms)?;
            *most_records = arrived.max(*most_records);
            if number + 1 == count {
                acted.release();
                terms = Outbox::new(world.budget());
            }
            if arrived <= most_terms {
                work.run(&gates, algebra, limit, &mut sink)?
            } else {
                sink.outcome.largest_class = u64::MAX
            }
        }
        work.release_terms(world.budget(), algebra.block_terms());
        let outcome = sink.outcome;
        reports.shrink();
        Ok((Some(outcome), bounds))
    }

    /// Reports the stage's visits to their terms' homes, which reply with the visits before.
    fn link(&mut self, world: &mut World, width: usize, slices: u64, is_recorded: bool) -> Result<()> {
        let [mut replies, mut answers, mut earlier] = [(); 3].map(|()| Buffer::new(world.budget()));
        for reports in self.scratch.reports.slices(slices as usize) {
            replies.clear();
            self.scratch.most_records = self.scratch.most_records.max(reports.len() as u64);
            let route =
                world.open_round(reports, Combine::No, |reports| self.home.receive(reports, width, &mut replies))?;
            if is_recorded {
                world.backward(&route, width, &replies, &mut answers)?;
                earlier.extend_from_slice(&answers)?;
            }
        }
        self.record.push_links(&earlier, width)
    }

    /// Ends the build. `matters` is given the latest visit of each term that is worth something.
    ///
    /// Returns the terms and the pairs, over all ranks.
    pub fn finish(
        self,
        world: &mut World,
        words: usize,
        algebra: &mut dyn Algebra,
        mut matters: impl FnMut(u64) -> Result<()>,
    ) -> Result<(Record, [u64; 2])> {
        let Self { position, home: Home { mut directory, .. }, record, scratch } = self;
        drop(scratch);
        directory.drop_index();
        world.release_scratch();
        let batch = fewer_if_wide(algebra.block_terms(), words);
        let (mut keys, mut worths) = (Buffer::zeroed(world.budget(), batch * words)?, vec![0.0; batch]);
        each_batch(&directory, &mut keys, |keys, batch| {
            algebra.worth(keys, &mut worths[..batch.len()])?;
            batch.iter().zip(&worths).filter(|(_, worth)| **worth != 0.0).try_for_each(|(term, _)| matters(term.1))
        })?;
        let ([terms], _) = agree(world, [directory.terms as u64], [0])?;
        Ok((record, [terms, position.pairs]))
    }
}

/// Visits all terms, as many at a time as `keys` holds: their keys, and each with its latest visit.
fn each_batch(
    directory: &Directory,
    keys: &mut [u64],
    mut visit: impl FnMut(&[u64], &[(usize, u64)]) -> Result<()>,
) -> Result<()> {
    let (words, mut terms, mut batch) = (directory.words, directory.iter(), Vec::new());
    loop {
        batch.clear();
        for (key, (term, packed, _, latest)) in keys.chunks_exact_mut(words).zip(&mut terms) {
            key::unpack(packed, key);
            batch.push((term, latest));
        }
        if batch.is_empty() {
            return Ok(());
        }
        visit(&keys[..batch.len() * words], &batch)?;
    }
}
