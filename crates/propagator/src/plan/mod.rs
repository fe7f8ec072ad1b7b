//! What replays follow: each stage's kept visits and pairs, in blocks of whole groups. It never changes once it is made.
//!
//! A visit has an *input* unless its stage makes the term, and an *output* if a later stage or the value needs it.
//! Inputs have slots in one array, in the order of their visits. A stage's outputs are sorted into *segments* by the
//! stage that they are for, the last first, and a retained round takes them to their slots.
//!
//! Between its pairs a term is only scaled, by cosines, and the sender applies those of the stages that an output waits
//! through. A plan says which they are in one of two ways:
//!
//! | plan | circuits | a block has | a stage's table has |
//! | --- | --- | --- | --- |
//! | with [`counts`] | of few distinct angles | an entry for each end and output | each entry's cosines of each angle |
//! | with keys | any | one key for each group, which gives its [`masks`] | the shifts of its pairs |
//!
//! A stage's bytes are the number of its segments, those, its blocks, its table, and the length of that.

pub mod block;
pub mod counts;
pub mod masks;
pub mod outline;
mod stages;
pub mod turns;

use hashferry_core::engine;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use self::block::Blocks;
pub use self::stages::{LOCAL_EXIT, NO_EXIT, PlannedStage, Stages};
use hashferry_core::engine::Seal;
use hashferry_core::{Buffer, Result, Save, World};
use hashferry_packed::rounding::unit_of;

const BLOCKS: &str = "planned blocks";

/// The visits whose outputs are for one stage. The value counts as a stage after the last, and no output as stage 0.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Segment {
    pub stage: u32,
    pub visits: u32,
}

/// The outputs for stages after this one, which are the first.
pub fn outputs_past(segments: &[Segment], stage: usize) -> usize {
    segments.iter().take_while(|one| one.stage as usize > stage).map(|one| one.visits as usize).sum()
}

/// Where each segment starts among its stage's outputs.
pub fn starts(segments: &[Segment]) -> Vec<usize> {
    segments.iter().scan(0, |start, one| Some(std::mem::replace(start, *start + one.visits as usize))).collect()
}

/// What a stage has on this rank.
pub struct Contents<'a> {
    pub segments: Vec<Segment>,
    pub blocks: Blocks<'a>,
    pub table: &'a [u8],
}

pub struct Plan {
    pub stages: Stages,
    pub bytes: Buffer<u8>,
    /// For each output that is for the value.
    pub worths: Buffer<f64>,
    /// A power of two near the largest worth on any rank, once the plan is finished.
    pub worth_unit: f64,
    /// The inputs of stage 0.
    pub seeds: Buffer<f64>,
    /// Of `bytes`, once the plan is finished.
    seal: Option<Seal>,
}

impl Plan {
    pub fn new(world: &World) -> Self {
        let budget = world.budget();
        let (worths, seeds) = (Buffer::new(budget), Buffer::new(budget));
        Self { stages: Stages::new(budget), bytes: Buffer::new(budget), worths, worth_unit: 1.0, seeds, seal: None }
    }

    /// All ranks must call it.
    pub fn restore(world: &mut World) -> Result<Self> {
        let mut plan = Self {
            stages: Stages::restore(world)?,
            bytes: world.restore(BLOCKS)?,
            worths: world.restore("planned worths")?,
            worth_unit: 1.0,
            seeds: world.restore("planned seeds")?,
            seal: None,
        };
        plan.find_worth_unit(world).map(|()| plan)
    }

    /// The same, for a plan that was finished.
    pub fn restore_finished(world: &mut World) -> Result<Self> {
        let plan = Self::restore(world)?.finish();
        plan.seal.into_iter().for_each(|seal| engine::commits_mut(world).seal_restored(BLOCKS, seal));
        Ok(plan)
    }

    /// Its bytes must not change after this, since cuts no longer read them.
    pub fn finish(self) -> Self {
        Self { seal: Some(Seal::new()), ..self }
    }

    /// All ranks must call it.
    pub fn find_worth_unit(&mut self, world: &mut World) -> Result<()> {
        let mut largest = [self.worths.iter().fold(0.0, |largest, worth| worth.abs().max(largest))];
        world.all_reduce(&mut largest, f64::max)?;
        self.worth_unit = unit_of(largest[0]);
        Ok(())
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.stages.save(save);
        save.sealed(BLOCKS, &self.bytes, self.seal, 0..0)
            .append("planned worths", &self.worths)
            .append("planned seeds", &self.seeds);
    }

    /// A stage of a finished plan.
    pub fn stage(&self, number: usize) -> PlannedStage {
        self.stages.get(self.stages.len() - 1 - number)
    }

    /// The slots of a finished plan.
    pub fn inputs(&self) -> usize {
        self.stage(0).first_input as usize + self.seeds.len()
    }

    /// The end of the slots of a stage and of all later ones.
    pub fn inputs_through(&self, stage: PlannedStage) -> usize {
        self.stages.row_before(stage).map_or_else(|| self.inputs(), |earlier| earlier.first_input as usize)
    }

    /// Starts a stage's bytes.
    pub fn push_segments(&mut self, segments: &[Segment]) -> Result<()> {
        self.bytes.extend_from_slice((segments.len() as u32).as_bytes())?;
        self.bytes.extend_from_slice(segments.as_bytes())
    }

    /// Ends a stage's bytes with the table that `write` appends.
    pub fn push_table(&mut self, write: impl FnOnce(&mut Buffer<u8>) -> Result<()>) -> Result<()> {
        let start = self.bytes.len();
        write(&mut self.bytes)?;
        let length = (self.bytes.len() - start) as u64;
        self.bytes.extend_from_slice(length.as_bytes())
    }

    /// There is nothing if this rank has no part in the stage.
    pub fn open(&self, stage: PlannedStage) -> Option<Contents<'_>> {
        let (count, rest) = u32::read_from_prefix(&self.bytes[stage.start as usize..stage.end as usize]).ok()?;
        let (segments, rest) = rest.split_at(count as usize * size_of::<Segment>());
        let segments = segments.chunks(size_of::<Segment>()).flat_map(Segment::read_from_bytes).collect();
        let (rest, table_bytes) = u64::read_from_suffix(rest).ok()?;
        let (blocks, table) = rest.split_at(rest.len() - table_bytes as usize);
        Some(Contents { segments, blocks: Blocks(blocks), table })
    }
}
