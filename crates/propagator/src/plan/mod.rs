//! What replays follow: each stage's kept visits and pairs, in blocks of whole groups. It never changes once it is made.
//!
//! A visit has an *input* unless its stage makes the term, and an *output* if a later stage or the value needs it.
//! Inputs have slots in one array, in the order of their visits. A block puts the outputs that stay in the rank straight
//! into their slots, and a retained round takes the others to theirs.
//!
//! Between its pairs a term is only scaled, by cosines, and the sender applies those of the stages that an output waits
//! through. A plan says which they are in one of two ways:
//!
//! | plan | circuits | a block has | a stage's table has |
//! | --- | --- | --- | --- |
//! | with [`counts`] | of few distinct angles | an entry for each end and output | each entry's cosines of each angle |
//! | with keys | any | one key for each group, which gives its [`masks`] | the shifts of its pairs |
//!
//! A stage's bytes are its blocks, its table, the length of that, and its [`Outputs`].

pub mod block;
pub mod counts;
pub mod masks;
pub mod outline;
mod stages;
pub mod turns;

use hashferry_core::engine;
use hashferry_core::engine::Seal;
use hashferry_core::{Buffer, Result, Save, World};
use hashferry_packed::rounding::unit_of;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use self::block::Blocks;
pub use self::stages::{NO_EXIT, PlannedStage, Stages};

const BLOCKS: &str = "planned blocks";

/// What a stage hands on from one rank, beside the outputs that stay there.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Outputs {
    /// Those that are for the value, and those that go to other ranks.
    pub valued: u32,
    pub leaving: u32,
    /// The last stage that uses any output, also one that stays.
    pub furthest: u32,
}

/// What a stage has on this rank.
pub struct Contents<'a> {
    pub outputs: Outputs,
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

    /// Ends a stage's bytes with the table that `write` appends.
    pub fn push_table(&mut self, outputs: Outputs, write: impl FnOnce(&mut Buffer<u8>) -> Result<()>) -> Result<()> {
        let start = self.bytes.len();
        write(&mut self.bytes)?;
        let length = (self.bytes.len() - start) as u64;
        self.bytes.extend_from_slice(length.as_bytes())?;
        self.bytes.extend_from_slice(outputs.as_bytes())
    }

    /// There is nothing if this rank has no part in the stage.
    pub fn open(&self, stage: PlannedStage) -> Option<Contents<'_>> {
        let (rest, outputs) = Outputs::read_from_suffix(&self.bytes[stage.start as usize..stage.end as usize]).ok()?;
        let (rest, table_bytes) = u64::read_from_suffix(rest).ok()?;
        let (blocks, table) = rest.split_at(rest.len() - table_bytes as usize);
        Some(Contents { outputs, blocks: Blocks(blocks), table })
    }
}
