//! Turns the build's record into the plan, from the last stage to the first, and drops what cannot reach the value.
//!
//! A stage learns from later ones who needs each of its outputs. Its groups then move to the ranks that need most of
//! theirs, and ask earlier stages for their inputs from there.

mod arrange;
mod called;
mod compile;
mod count;
mod draft;
mod ends;
mod exchange;
mod gather;
mod heavy;
mod lane;
mod moving;
mod output_runs;
mod parcel;
mod placement;
mod pressure;
mod rates;
mod requests;
mod rules;
mod select;
mod source;
mod unpacked;
mod waiting;
mod wish;

use hashferry_core::engine::KeptPages;
use hashferry_core::{Buffer, Ends, Result, Save, World, engine};
use hashferry_packed::ways::Fork;
use serde::{Deserialize, Serialize};

use self::compile::{Compiler, Target};
use self::exchange::Exits;
use self::gather::Dealer;
use self::moving::Parcels;
use self::parcel::Context;
use self::pressure::Pressures;
use self::requests::{Requests, User};
pub use self::rules::{Called, Port, Rules};
use self::select::Selector;
use self::source::Selection;
use self::waiting::Waiting;
use super::limits::{
    FAR_WAIT_STAGES, FEW_VISITS, LARGE_STAGE_BYTES, LARGEST_LOT_BYTES, MOST_TABLED_RANKS, block_visits,
    far_block_visits, is_deep_and_narrow, large_block_visits, move_bytes, turn_bytes,
};
use super::plan::{Outputs, Plan};
use super::record::{Ids, Record, RecordReader};
use super::window::Window;
use super::{Algebra, Circuit};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
    /// Of the build, over all ranks.
    terms: u64,
    /// The slots that this rank has given out.
    inputs: u64,
    /// The bytes of the small stages that were dealt out, and whether all were small so far.
    dealt_bytes: u64,
    is_all_gathered: bool,
    /// The most entries that this rank sends or receives in one retained round.
    largest_round: u64,
}

/// What is left of a stage, on any rank.
struct Kept {
    has_requests: bool,
    /// Some outputs may leave their ranks.
    has_round: bool,
}

pub struct Prune {
    position: Position,
    record: Record,
    reader: RecordReader,
    plan: Plan,
    waiting: Waiting,
    pressures: Pressures,
    users: Buffer<User>,
    requests: Requests,
    selector: Selector,
    parcels: Parcels,
    compiler: Compiler,
    /// The slots that a stage's outputs have here.
    targets: Buffer<u32>,
    _pages: KeptPages,
}

impl Prune {
    /// `end_build` names the latest visit of each term that is worth something. It returns the record with the terms and
    /// pairs of all ranks, and those two are passed on.
    pub fn start(
        world: &mut World,
        [stages, words]: [usize; 2],
        end_build: impl FnOnce(&mut World, &mut dyn FnMut(u64) -> Result<()>) -> Result<(Record, [u64; 2])>,
    ) -> Result<(Self, [u64; 2])> {
        requests::check_room(stages, 0, Ids::of(world))?;
        let (mut requests, value) = (Requests::new(world), User::new(stages, 0, Ids::of(world)));
        let (record, counts) = end_build(world, &mut |visit| requests.push(visit, value))?;
        Self::of_requests(world, record, requests, words, counts[0]).map(|prune| (prune, counts))
    }

    /// For a record of so many `terms` on all ranks. `outputs` has the latest visit of each of this rank's [ports](Port), or 0.
    pub fn start_at_ports(
        world: &mut World,
        record: Record,
        outputs: impl ExactSizeIterator<Item = u64>,
        words: usize,
        terms: u64,
    ) -> Result<Self> {
        let (mut requests, stages, ids) = (Requests::new(world), record.stages.len(), Ids::of(world));
        requests::check_room(stages, outputs.len() as u64, ids)?;
        for (visit, port) in outputs.zip(0..).filter(|&(visit, _)| visit != 0) {
            requests.push(visit, User::new(stages, port, ids))?;
        }
        Self::of_requests(world, record, requests, words, terms)
    }

    fn of_requests(
        world: &mut World,
        record: Record,
        mut requests: Requests,
        words: usize,
        terms: u64,
    ) -> Result<Self> {
        let mut waiting = Waiting::new(world.budget(), record.visits())?;
        let (exits, mut targets) = (Exits::new(world.budget()), Buffer::new(world.budget()));
        let mut pressures = Pressures::new(world)?;
        exchange::run(
            world,
            record.stages.len(),
            (&exits, &mut targets),
            (&mut requests, &mut waiting),
            (&mut pressures, [0; 2]),
        )?;
        let position = Position { terms, inputs: 0, dealt_bytes: 0, is_all_gathered: true, largest_round: 0 };
        Self::new(world, words, position, record, Plan::new(world), waiting, pressures)
    }

    fn new(
        world: &World,
        words: usize,
        position: Position,
        mut record: Record,
        plan: Plan,
        waiting: Waiting,
        pressures: Pressures,
    ) -> Result<Self> {
        let budget = world.budget();
        Ok(Self {
            position,
            reader: record.reader()?,
            record,
            plan,
            waiting,
            pressures,
            users: Buffer::new(budget),
            requests: Requests::new(world),
            selector: Selector::new(budget),
            parcels: Parcels::new(budget, words),
            compiler: Compiler::new(budget, words),
            targets: Buffer::new(budget),
            _pages: budget.keep_pages(),
        })
    }

    /// `None` unless the last commit was cut in the pruning.
    pub fn restore(world: &mut World, words: usize) -> Result<Option<Self>> {
        let Some(position) = world.saved().optional_value("stage pruning")? else { return Ok(None) };
        let Some(waiting) = Waiting::restore(world)? else { return Ok(None) };
        let (record, plan) = (Record::restore(world)?, Plan::restore(world)?);
        let pressures = Pressures::restore(world)?;
        Self::new(world, words, position, record, plan, waiting, pressures).map(Some)
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("stage pruning", &self.position);
        self.waiting.save(save);
        self.pressures.save(save);
        self.record.save(save);
        self.plan.save(save);
    }

    pub fn is_done(&self) -> bool {
        self.record.stages.len() == 0
    }

    /// The gates of the stages that are left.
    pub fn gates_left(&self) -> usize {
        if self.is_done() { 0 } else { self.record.last().end_gate as usize }
    }

    /// This rank's visits in those stages.
    pub fn visits_left(&self) -> u64 {
        self.record.visits()
    }

    /// With the most entries that this rank has in one of its rounds.
    pub fn into_plan(self) -> Result<(Plan, u64)> {
        // A round of both passes holds its values and its lanes once more.
        let shared_round = self.plan.halves.map_or(0, |halves| 3 * halves.largest_round as u64 / 2);
        Ok((self.plan.finish()?, self.position.largest_round.max(shared_round)))
    }

    /// Prunes the last stage that is left.
    pub fn step(&mut self, world: &mut World, circuit: &Circuit, algebra: &mut dyn Algebra) -> Result<()> {
        self.step_by(world, circuit, Rules::OfAlgebra(algebra))
    }

    /// The same, by any rules. All of a record's steps must have the same.
    pub fn step_by(&mut self, world: &mut World, circuit: &Circuit, rules: Rules<'_>) -> Result<()> {
        self.plan_stage(world, circuit, rules)?;
        self.plan.settle(world)
    }

    fn plan_stage(&mut self, world: &mut World, circuit: &Circuit, rules: Rules<'_>) -> Result<()> {
        let (recorded, start) = (self.record.last(), self.plan.blocks.bytes());
        let mut stage = self.plan.start_stage(recorded.gates(), self.position.inputs);
        if recorded.all_visits == 0 {
            self.record.pop();
            return self.plan.end_stage(world, stage, None);
        }
        let stages = self.record.stages.len() + self.plan.stages.len();
        let is_small_rank =
            recorded.first_visit < FEW_VISITS && !is_deep_and_narrow(stages, self.position.terms, circuit.words());
        let kept;
        (kept, stage.outputs) = self.compile(world, circuit, rules, is_small_rank)?;
        let stage_bytes = self.plan.blocks.bytes() + self.plan.blocks.open_bytes() as u64 - start;
        self.record.pop();
        // A rank with little memory frees the scratch of its blocks before the round takes its own, and then that.
        let is_freed = stage_bytes > LARGE_STAGE_BYTES && is_small_rank;
        if is_freed {
            self.parcels.release();
            self.users.release();
            self.compiler.release_scratch(world.budget());
        }
        let (exits, waits) = ((&self.compiler.exits, &mut self.targets), (&mut self.requests, &mut self.waiting));
        self.pressures.fed += u64::from(stage.outputs.staying);
        let own = (&mut self.pressures, [self.position.inputs, std::mem::take(&mut self.parcels.drawn_bytes)]);
        let route =
            kept.has_requests.then(|| exchange::run(world, self.record.stages.len(), exits, waits, own)).transpose()?;
        self.pressures.fed += route.as_ref().map_or(0, |route| route.arrived() as u64);
        // The outputs that leave follow those for the value.
        let sources = &mut self.compiler.exits.slots;
        sources.iter_mut().zip(stage.outputs.valued..).for_each(|(source, output)| *source = output);
        let ends = [Ends::new(sources), Ends::new(&self.targets)];
        let route = route.filter(|_| kept.has_round);
        let entries = route.as_ref().map_or(0, |route| route.sent().max(route.arrived()));
        self.position.largest_round = self.position.largest_round.max(entries as u64);
        self.plan.end_stage(world, stage, route.map(|route| (route, ends)))?;
        if is_freed {
            self.requests.release();
            self.compiler.exits.release();
            self.targets.release();
            engine::trim_posts(world);
        }
        Ok(())
    }

    /// Compiles the last stage's groups where their outputs go or, while all stages have been small, on the ranks whose turn
    /// it is.
    fn compile(
        &mut self,
        world: &mut World,
        circuit: &Circuit,
        rules: Rules<'_>,
        is_small_rank: bool,
    ) -> Result<(Kept, Outputs)> {
        let Self {
            position,
            record,
            reader,
            plan,
            waiting,
            pressures,
            users,
            requests,
            selector,
            parcels,
            compiler,
            ..
        } = self;
        let (recorded, stage) = (record.last(), record.stages.len() - 1);
        let is_called = matches!(rules, Rules::Called(_));
        let context = Context { stage, last: stage + 1 + plan.stages.len(), ids: Ids::of(world), is_called };
        let (window, large_visits) =
            (&Window::load(circuit, recorded.gates())?, large_block_visits(recorded.first_visit));
        let untaken = recorded.first_visit as usize..(recorded.first_visit + recorded.visits) as usize;
        users.clear();
        selector.large_visits = large_visits;
        reader.has_tags = is_called;
        reader.start(record);
        let (mut selection, inputs) =
            (Selection { record, reader, waiting, users, used: 0, untaken, selector }, &mut position.inputs);
        compiler.start_stage(circuit, context)?;
        let mut usual_visits = block_visits(position.terms / u64::from(world.size()), circuit.words());
        let furthest = plan.stages.len().checked_sub(1).map_or(0, |next| plan.stages.get(next).outputs.furthest);
        if Fork::FarWaits.take(compiler.has_masks(context) && furthest as usize > stage + FAR_WAIT_STAGES) {
            usual_visits = usual_visits.max(far_block_visits(recorded.first_visit + *inputs, circuit.words()));
        }
        parcels.deals_heavy = world.size() as usize <= MOST_TABLED_RANKS
            && is_deep_and_narrow(context.last, position.terms, circuit.words());
        let (block_visits, large_visits, rules) = match rules {
            Rules::OfAlgebra(algebra) => (usual_visits, large_visits.max(usual_visits), Rules::OfAlgebra(algebra)),
            Rules::Rotations => (usual_visits, large_visits.max(usual_visits), Rules::Rotations),
            Rules::Called(called) => (called.block_visits, usize::MAX, Rules::Called(called)),
        };
        let mut target = Target { context, circuit, window, block_visits, large_visits, plan, inputs, requests, rules };
        let mut kept = Kept { has_requests: true, has_round: true };
        parcels.drafts.block_visits = block_visits;
        for pass in 0.. {
            let least_bytes = if position.is_all_gathered { LARGEST_LOT_BYTES as usize } else { 0 };
            parcels.start_pass(context, pass);
            selection.fill(
                parcels,
                move_bytes(position.terms, world.size()).max(least_bytes),
                context,
                target.requests,
            )?;
            if is_small_rank && !parcels.has_more && parcels.held_bytes() as u64 > LARGE_STAGE_BYTES {
                selection.selector.release();
            }
            // Once a stage has been too large to gather, the earlier ones are seldom empty, and asking costs a round.
            if position.is_all_gathered {
                let turn_bytes = turn_bytes(position.terms, world.size());
                let mut dealer = Dealer { dealt_bytes: position.dealt_bytes, turn_bytes };
                let tally = dealer.tally(world, parcels, target.requests.len())?;
                kept = Kept { has_requests: tally.size + tally.requests > 0, has_round: tally.size > 0 };
                if tally.size > 0 && tally.is_small() {
                    kept.has_round = !dealer.gather(world, parcels, &tally)?;
                }
                (position.is_all_gathered, position.dealt_bytes) = (tally.is_small(), dealer.dealt_bytes);
            }
            if !position.is_all_gathered {
                parcels.place(world, pressures)?;
            }
            if is_small_rank && !parcels.has_more {
                engine::trim_posts(world);
            }
            compiler.add(parcels, &mut target)?;
            if !parcels.has_more {
                break;
            }
        }
        Ok((kept, compiler.end_stage(&mut target)?))
    }
}
