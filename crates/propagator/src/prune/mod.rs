//! Turns the build's record into the plan, from the last stage to the first, and drops what cannot reach the value.
//!
//! A stage learns from later ones who needs each of its outputs, and then asks earlier ones for its inputs.

mod arrange;
mod compile;
mod count;
mod exchange;
mod gather;
mod piece;
mod requests;
mod segments;
mod select;
mod source;
mod tree;
mod waiting;

use hashferry_core::{Buffer, Ends, Layer, Result, Route, Save, World};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use self::compile::{Compiler, Target};
use self::exchange::Exits;
use self::gather::Dealer;
use self::piece::{Draft, Pieces};
use self::requests::{Requests, User};
use self::select::Selector;
use self::waiting::Waiting;
use super::build::Build;
use super::limits::{FEW_VISITS, LARGE_STAGE_BYTES, LEAST_TURN_BYTES, large_block_visits, turn_bytes};
use super::plan::{LOCAL_EXIT, NO_EXIT, Plan, PlannedStage};
use super::record::{Ids, Record};
use super::window::Window;
use super::{Algebra, Circuit};

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Position {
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
    has_pieces: bool,
    has_requests: bool,
    /// One rank has it, and all inputs that its outputs become.
    is_local: bool,
}

pub struct Prune {
    position: Position,
    turn_bytes: u64,
    record: Record,
    plan: Plan,
    waiting: Waiting,
    /// For each visit of a stage.
    users: Buffer<User>,
    requests: Requests,
    selector: Selector,
    compiler: Compiler,
    /// The slots that a stage's outputs have here.
    targets: Buffer<u32>,
}

impl Prune {
    /// Ends a build, and returns its terms and pairs.
    pub fn start(world: &mut World, build: Build, words: usize, algebra: &mut dyn Algebra) -> Result<(Self, [u64; 2])> {
        let (mut requests, value) = (Requests::new(world), User::new(build.stages(), 0, Ids::of(world)));
        let (record, counts) = build.finish(world, words, algebra, |visit| requests.push(visit, value))?;
        let mut waiting = Waiting::new(world.budget(), record.visits())?;
        let (exits, mut targets) = (Exits::new(world.budget()), Buffer::new(world.budget()));
        exchange::run(world, (&exits, &mut targets), (&mut requests, &mut waiting))?;
        let position = Position { inputs: 0, dealt_bytes: 0, is_all_gathered: true, largest_round: 0 };
        let prune = Self::new(world, words, position, record, Plan::new(world), waiting);
        Ok((Self { turn_bytes: turn_bytes(counts[0], world.size()), ..prune }, counts))
    }

    fn new(world: &World, words: usize, position: Position, record: Record, plan: Plan, waiting: Waiting) -> Self {
        let budget = world.budget();
        Self {
            position,
            turn_bytes: LEAST_TURN_BYTES,
            record,
            plan,
            waiting,
            users: Buffer::new(budget),
            requests: Requests::new(world),
            selector: Selector::new(budget),
            compiler: Compiler::new(budget, words),
            targets: Buffer::new(budget),
        }
    }

    /// `None` unless the last commit was cut in the pruning.
    pub fn restore(world: &mut World, words: usize) -> Result<Option<Self>> {
        let Some(position) = world.saved().optional_value("stage pruning")? else { return Ok(None) };
        let Some(waiting) = Waiting::restore(world)? else { return Ok(None) };
        let turn_bytes = world.saved().optional_value("bytes of a turn")?.unwrap_or(LEAST_TURN_BYTES);
        let (record, plan) = (Record::restore(world)?, Plan::restore(world)?);
        Ok(Some(Self { turn_bytes, ..Self::new(world, words, position, record, plan, waiting) }))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("stage pruning", &self.position).value("bytes of a turn", &self.turn_bytes);
        self.waiting.save(save);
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

    /// With the most entries that this rank has in one of its rounds.
    pub fn into_plan(self) -> (Plan, u64) {
        (self.plan.finish(), self.position.largest_round)
    }

    /// Prunes the last stage that is left.
    pub fn step(&mut self, world: &mut World, circuit: &Circuit, algebra: &mut dyn Algebra) -> Result<()> {
        self.plan_stage(world, circuit, algebra)?;
        if self.is_done() { self.plan.find_worth_unit(world) } else { Ok(()) }
    }

    fn plan_stage(&mut self, world: &mut World, circuit: &Circuit, algebra: &mut dyn Algebra) -> Result<()> {
        let (recorded, start) = (self.record.last(), self.plan.bytes.len() as u64);
        let mut stage = PlannedStage {
            first_gate: recorded.first_gate,
            end_gate: recorded.end_gate,
            start,
            end: start,
            first_input: self.position.inputs,
            first_worth: self.plan.worths.len() as u64,
            exit: NO_EXIT,
        };
        if recorded.all_visits == 0 {
            self.record.pop();
            return self.plan.stages.push(stage);
        }
        let (kept, first_sent) = self.compile(world, circuit, algebra)?;
        stage.end = self.plan.bytes.len() as u64;
        self.record.pop();
        // A rank with little memory frees the scratch of its blocks before the round takes its own, and then that.
        let is_freed = stage.end - start > LARGE_STAGE_BYTES && self.record.visits() < FEW_VISITS;
        if is_freed {
            self.selector = Selector::new(world.budget());
            self.users.release();
            self.compiler.release_scratch(world.budget());
        }
        if kept.is_local {
            stage.exit = LOCAL_EXIT;
            self.plan.bytes.extend_from_slice(self.compiler.exits.slots.as_bytes())?;
            self.compiler.exits.set_len(0)?;
        }
        if kept.has_requests {
            let exits = (&self.compiler.exits, &mut self.targets);
            let route = exchange::run(world, exits, (&mut self.requests, &mut self.waiting))?;
            if kept.has_pieces && !kept.is_local {
                stage.exit = self.retain(world, &route, first_sent)?.0;
            }
        }
        if is_freed {
            (self.requests, self.compiler.exits) = (Requests::new(world), Exits::new(world.budget()));
            self.targets.release();
            world.release_scratch();
        }
        self.plan.stages.push(stage)
    }

    /// Compiles the last stage where it is or, while all have been small, on the ranks whose turn it is. Returns the place
    /// among its outputs here of the first that a stage needs.
    fn compile(&mut self, world: &mut World, circuit: &Circuit, algebra: &mut dyn Algebra) -> Result<(Kept, usize)> {
        let Self { position, turn_bytes, record, plan, waiting, users, requests, selector, compiler, .. } = self;
        let (recorded, stage) = (record.last(), record.stages.len() - 1);
        let (last, window) = (stage + 1 + plan.stages.len(), &Window::load(circuit, recorded.gates())?);
        waiting.take(recorded.first_visit as usize..(recorded.first_visit + recorded.visits) as usize, users)?;
        let mut segments = compiler.segment_of.find(|| users.iter().map(|user| user.stage()))?;
        let large_visits = large_block_visits(recorded.first_visit);
        selector.large_visits = large_visits;
        let (mut selection, mut pieces) = (source::of_last_stage(record, users, selector), Pieces::new(world.budget()));
        let mut kept = Kept { has_pieces: true, has_requests: true, is_local: false };
        // Once a stage has been too large to gather, the earlier ones are seldom empty, and asking costs a round.
        if position.is_all_gathered {
            selection.make_pieces(&mut pieces, &mut compiler.draft, requests)?;
            let mut dealer = Dealer { dealt_bytes: position.dealt_bytes, turn_bytes: *turn_bytes };
            let tally = dealer.tally(world, &pieces, requests.len(), last)?;
            (kept.has_pieces, kept.has_requests) = (tally.size > 0, tally.size + tally.requests > 0);
            position.is_all_gathered = tally.is_small();
            if kept.has_pieces && tally.is_small() {
                kept.is_local = dealer.gather(world, &mut pieces, &tally)?;
                position.dealt_bytes = dealer.dealt_bytes;
                let visits = || pieces.iter().flat_map(|piece| piece.visits);
                segments = compiler.segment_of.find(|| visits().map(|visit| visit.user.stage()))?;
            }
        }
        let mut pieces = pieces.iter().peekable();
        let mut source = |draft: &mut Draft, requests: &mut Requests| {
            while let Some(piece) = pieces.next_if(|piece| draft.has_room(piece.visits.len())) {
                draft.append(piece)?;
            }
            while pieces.peek().is_none() && selection.add_to(draft, requests)? {}
            Ok(())
        };
        let (ids, inputs) = (Ids::of(world), &mut position.inputs);
        let mut target = Target { stage, last, circuit, window, ids, large_visits, plan, inputs, requests, algebra };
        Ok((kept, compiler.compile(segments, &mut source, &mut target)?))
    }

    /// Keeps the way from the outputs of the stage that was just compiled to their slots.
    fn retain(&mut self, world: &mut World, route: &Route, first_sent: usize) -> Result<Layer> {
        let (sources, targets) = (&mut self.compiler.exits.slots, &self.targets);
        sources.iter_mut().zip(first_sent as u32..).for_each(|(source, output)| *source = output);
        self.position.largest_round = self.position.largest_round.max(sources.len().max(targets.len()) as u64);
        world.retain(route, Ends::new(sources), Ends::new(targets))
    }
}
