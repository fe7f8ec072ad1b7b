//! Turns the build's record into the plan, from the last stage to the first, and drops what cannot reach the value.
//!
//! A stage learns from later ones who needs each of its outputs, and then asks earlier ones for its inputs.

mod arrange;
mod compile;
mod count;
mod gather;
mod piece;
mod segments;
mod select;

use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use self::compile::{Compiler, Target};
use self::gather::Dealer;
use self::piece::{Pieces, Request, Requests, User};
use self::select::Selector;
use super::build::Build;
use super::limits::{BLOCK_VISITS, LARGE_PIECES_BYTES, LEAST_TURN_BYTES, fewer_if_wide, turn_bytes};
use super::plan::{LOCAL_EXIT, NO_EXIT, Plan, PlannedStage};
use super::record::{Ids, Record};
use super::window::Window;
use super::{Algebra, Circuit};
use crate::{Buffer, Combine, Ends, Records, Result, Save, World};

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
    /// For visits of stages that are yet to be pruned.
    waiting: Buffer<Request>,
    users: Buffer<User>,
    pieces: Pieces,
    requests: Requests,
    selector: Selector,
    compiler: Compiler,
}

impl Prune {
    /// Ends a build, and returns its terms and pairs.
    pub fn start(world: &mut World, build: Build, words: usize, algebra: &mut dyn Algebra) -> Result<(Self, [u64; 2])> {
        let (mut requests, value) = (Requests::new(world), User::new(build.stages(), 0));
        let (record, counts) = build.finish(world, words, algebra, |visit| requests.push(visit, value))?;
        let mut waiting = Buffer::new(world.budget());
        requests.send(world, &mut waiting)?;
        let position = Position { inputs: 0, dealt_bytes: 0, is_all_gathered: true, largest_round: 0 };
        let prune = Self::new(world, words, position, record, Plan::new(world), waiting);
        Ok((Self { turn_bytes: turn_bytes(counts[0], world.size()), ..prune }, counts))
    }

    fn new(
        world: &World,
        words: usize,
        position: Position,
        record: Record,
        plan: Plan,
        waiting: Buffer<Request>,
    ) -> Self {
        let budget = world.budget();
        Self {
            position,
            turn_bytes: LEAST_TURN_BYTES,
            record,
            plan,
            waiting,
            users: Buffer::new(budget),
            pieces: Pieces::new(budget),
            requests: Requests::new(world),
            selector: Selector::new(budget, words),
            compiler: Compiler::new(budget, words),
        }
    }

    pub fn restore(world: &mut World, words: usize) -> Result<Option<Self>> {
        let Some(position) = world.saved().optional_value("stage pruning")? else { return Ok(None) };
        let (record, plan, waiting) = (Record::restore(world)?, Plan::restore(world)?, world.restore("requests")?);
        let turn_bytes = world.saved().optional_value("bytes of a turn")?.unwrap_or(LEAST_TURN_BYTES);
        Ok(Some(Self { turn_bytes, ..Self::new(world, words, position, record, plan, waiting) }))
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        save.value("stage pruning", &self.position)
            .value("bytes of a turn", &self.turn_bytes)
            .rewrite("requests", &self.waiting);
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
        (self.plan, self.position.largest_round)
    }

    /// Prunes the last stage that is left.
    pub fn step(&mut self, world: &mut World, circuit: &Circuit, algebra: &mut dyn Algebra) -> Result<()> {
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
        if recorded.all_visits > 0 {
            let window = Window::load(circuit, recorded.gates())?;
            self.take_users(recorded.first_visit, recorded.visits as usize)?;
            self.pieces.clear();
            self.selector.select(&self.record, &window, &self.users, &mut self.pieces, &mut self.requests)?;
            self.record.pop();
            // A large stage's steps each free their scratch, so that a rank never holds that of all at once.
            let is_large = self.users.len() > fewer_if_wide(BLOCK_VISITS, circuit.words());
            if is_large {
                self.users.release();
                self.selector = Selector::new(world.budget(), circuit.words());
            }
            let kept = self.place(world)?;
            let is_large = is_large || self.pieces.byte_count() > LARGE_PIECES_BYTES;
            if kept.has_pieces {
                self.compile(world, circuit, &window, algebra, &mut stage, kept.is_local)?;
            }
            if kept.has_requests {
                self.requests.send(world, &mut self.waiting)?;
            }
            if is_large {
                self.requests = Requests::new(world);
                world.release_scratch();
            }
        } else {
            self.record.pop();
        }
        self.plan.stages.push(stage)
    }

    /// Takes the requests for the visits from `first` on out of those that wait.
    fn take_users(&mut self, first: u64, visits: usize) -> Result<()> {
        self.users.clear();
        self.users.resize(visits + 1, User::NOBODY)?;
        let (waiting, users, mut left) = (&mut self.waiting[..], &mut self.users[..], 0);
        for entry in 0..waiting.len() {
            let request = waiting[entry];
            // The extra user at the end takes those that must wait on.
            let visit = (u64::from(request.visit).wrapping_sub(first) as usize).min(visits);
            (users[visit], waiting[left]) = (request.user, request);
            left += usize::from(visit == visits);
        }
        self.waiting.truncate(left);
        self.users.truncate(visits);
        self.waiting.shrink_to_fit();
        self.users.shrink_to_fit();
        Ok(())
    }

    /// Decides where the pieces of the stage that was just selected are compiled, and takes them there.
    fn place(&mut self, world: &mut World) -> Result<Kept> {
        let mut kept = Kept { has_pieces: true, has_requests: true, is_local: false };
        // Once a stage has been too large to gather, the earlier ones are seldom empty, and asking costs a round.
        if !self.position.is_all_gathered {
            return Ok(kept);
        }
        let mut dealer = Dealer { dealt_bytes: self.position.dealt_bytes, turn_bytes: self.turn_bytes };
        let tally = dealer.tally(world, &self.pieces, self.requests.len(), self.value_stage())?;
        (kept.has_pieces, kept.has_requests) = (tally.size > 0, tally.size + tally.requests > 0);
        self.position.is_all_gathered = tally.is_small();
        if kept.has_pieces && tally.is_small() {
            kept.is_local = dealer.gather(world, &mut self.pieces, &tally)?;
            self.position.dealt_bytes = dealer.dealt_bytes;
        }
        Ok(kept)
    }

    /// The stage that stands for the value, while one stage is neither in the record nor in the plan.
    fn value_stage(&self) -> usize {
        self.record.stages.len() + 1 + self.plan.stages.len()
    }

    fn compile(
        &mut self,
        world: &mut World,
        circuit: &Circuit,
        window: &Window,
        algebra: &mut dyn Algebra,
        stage: &mut PlannedStage,
        is_local: bool,
    ) -> Result<()> {
        let mut target = Target {
            stage: self.record.stages.len(),
            last: self.value_stage(),
            circuit,
            window,
            ids: Ids::of(world),
            plan: &mut self.plan,
            inputs: &mut self.position.inputs,
            requests: &mut self.requests,
            algebra,
        };
        let first_sent = self.compiler.compile(&self.pieces, &mut target)? as u32;
        stage.end = self.plan.bytes.len() as u64;
        if self.pieces.byte_count() > LARGE_PIECES_BYTES {
            self.pieces = Pieces::new(world.budget());
            self.compiler.release_scratch(world.budget());
        }
        let Compiler { hashes, slots, .. } = &mut self.compiler;
        if is_local {
            stage.exit = LOCAL_EXIT;
            return self.plan.bytes.extend_from_slice(slots.as_bytes());
        }
        let mut targets = Buffer::new(world.budget());
        let records = Records::fixed(hashes, slots, 1);
        let route = world.open_round(records, Combine::No, |slots| targets.extend_from_slice(slots.elements()))?;
        slots.iter_mut().zip(first_sent..).for_each(|(source, output)| *source = output);
        self.position.largest_round = self.position.largest_round.max(slots.len().max(targets.len()) as u64);
        stage.exit = world.retain(&route, Ends::new(slots), Ends::new(&targets))?.0;
        hashes.release();
        slots.release();
        Ok(())
    }
}
