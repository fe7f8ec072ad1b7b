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
//! | with keys | any | one key for each group, which gives its [`masks`] | the shifts of its paths |
//!
//! Noise scales terms too. A block mostly has the sums of its [`rates`] beside those.
//!
//! One shelf has the blocks, in strings of one stage each. Another has two strings for each row: its table and its route.

pub mod block;
pub mod counts;
pub mod groups;
mod halves;
pub mod legs;
pub mod masks;
pub mod outline;
pub mod panels;
pub mod paths;
pub mod rates;
mod reader;
mod stages;
pub mod turns;

use std::ops::Range;

use hashferry_core::engine::{self, LayerSizes, Shelf, Shelving};
use hashferry_core::{Buffer, Direction, Ends, Error, Result, Route, Save, World};
use hashferry_packed::rounding::unit_of;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::halves::Halves;
pub use self::reader::{Contents, PlanReader};
use self::stages::Round;
pub use self::stages::{PlannedStage, Stages};
use crate::limits::ZONE_RANKS;

const BLOCKS: &str = "the plan's blocks";
const ROUTES: &str = "the plan's routes";

/// Where a stage's outputs go from one rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Outputs {
    /// Those that are for the value, and those that go to other ranks.
    pub valued: u32,
    pub leaving: u32,
    /// Those that stay in the rank, and those that come to it from others.
    pub staying: u32,
    pub arriving: u32,
    /// The last stage that uses any of the rank's own.
    pub furthest: u32,
}

impl Outputs {
    /// Those that go into no slot here.
    pub fn handed_on(self) -> usize {
        self.valued as usize + self.leaving as usize
    }
}

pub struct Plan {
    pub stages: Stages,
    pub blocks: Shelf,
    routes: Shelf,
    route_sizes: LayerSizes,
    /// For each output that is for the value.
    pub worths: Buffer<f64>,
    /// A power of two near the largest worth on any rank, once the plan is finished.
    pub worth_unit: f64,
    /// Once it is finished, a plan has these if its replays run from both ends at once.
    pub halves: Option<Halves>,
    /// The inputs of stage 0.
    pub seeds: Buffer<f64>,
    /// Of all that is on no shelf, once the plan is finished.
    checksum: u64,
}

impl Plan {
    pub fn new(world: &World) -> Self {
        let budget = world.budget();
        Self {
            stages: Stages::new(budget),
            blocks: Shelf::new(world, BLOCKS, Shelving::Lasting),
            routes: Shelf::new(world, ROUTES, Shelving::Lasting),
            route_sizes: LayerSizes::default(),
            worths: Buffer::new(budget),
            worth_unit: 1.0,
            halves: None,
            seeds: Buffer::new(budget),
            checksum: 0,
        }
    }

    /// All ranks must call it.
    pub fn restore(world: &mut World) -> Result<Self> {
        let mut plan = Self {
            stages: Stages::restore(world)?,
            blocks: Shelf::restore(world, BLOCKS, Shelving::Lasting)?,
            routes: Shelf::restore(world, ROUTES, Shelving::Lasting)?,
            route_sizes: world.restore_value("sizes of planned routes")?.unwrap_or_default(),
            worths: world.restore("planned worths")?,
            worth_unit: 1.0,
            halves: None,
            seeds: world.restore("planned seeds")?,
            checksum: 0,
        };
        engine::show_packed_layers(world, plan.route_sizes);
        plan.settle(world).map(|()| plan)
    }

    /// The same, for a plan that was finished.
    pub fn restore_finished(world: &mut World) -> Result<Self> {
        Self::restore(world)?.finish()
    }

    /// It must not change after this.
    pub fn finish(mut self) -> Result<Self> {
        self.blocks.close()?;
        self.routes.close()?;
        Ok(Self { checksum: self.find_checksum(), ..self })
    }

    fn find_checksum(&self) -> u64 {
        let parts = [self.worths.as_bytes(), self.worth_unit.as_bytes(), self.seeds.as_bytes()];
        parts.into_iter().chain(self.stages.bytes()).fold(0, |seed, bytes| xxh3_64_with_seed(bytes, seed))
    }

    /// Checks what no shelf checks.
    pub fn verify(&self) -> Result<()> {
        let damage = || Error::Damaged("some bytes of the plan were damaged in memory".into());
        if self.find_checksum() == self.checksum { Ok(()) } else { Err(damage()) }
    }

    /// If it has all of its stages, finds what the ranks must agree on. All ranks must call it.
    pub fn settle(&mut self, world: &mut World) -> Result<()> {
        if self.stages.rows().last().is_none_or(|row| row.end_gate > 0) {
            return Ok(());
        }
        let choices = if world.size() > ZONE_RANKS { Halves::choices(&self.stages) } else { Vec::new() };
        // The largest worth, and then 1 for each choice that is too dear.
        let mut largest = vec![self.worths.iter().fold(0.0, |largest, worth| worth.abs().max(largest))];
        largest.extend(choices.iter().map(|halves| f64::from(!halves.is_cheap(self.inputs()))));
        world.all_reduce(&mut largest, f64::max)?;
        self.worth_unit = unit_of(largest[0]);
        self.halves = largest[1..].iter().position(|&is_dear| is_dear == 0.0).map(|choice| choices[choice]);
        Ok(())
    }

    pub fn save<'a>(&'a self, save: &mut Save<'a>) {
        self.stages.save(save.value("sizes of planned routes", &self.route_sizes));
        self.blocks.save(save.append("planned worths", &self.worths).append("planned seeds", &self.seeds));
        self.routes.save(save);
    }

    /// Whether an evaluation reads no disk.
    pub fn is_resident(&self) -> bool {
        self.blocks.is_resident() && self.routes.is_resident()
    }

    /// Reads a restored plan now, if all of it has room.
    pub fn load(&self) -> Result<()> {
        if self.is_resident() { self.blocks.load().and_then(|()| self.routes.load()) } else { Ok(()) }
    }

    /// Of its blocks and tables.
    pub fn bytes(&self) -> u64 {
        self.blocks.bytes() + self.routes.bytes() - self.route_sizes.bytes()
    }

    /// A stage of a finished plan.
    pub fn stage(&self, number: usize) -> PlannedStage {
        self.stages.get(self.stages.len() - 1 - number)
    }

    /// The same, with the next that this rank will have a part in.
    pub fn stage_and_next(&self, number: usize, direction: Direction) -> [PlannedStage; 2] {
        let stage = self.stage(number);
        [stage, self.stages.next_row(stage, direction)]
    }

    /// The slots of a finished plan.
    pub fn inputs(&self) -> usize {
        self.stage(0).first_input as usize + self.seeds.len()
    }

    /// The end of the slots of a stage and of all later ones.
    pub fn inputs_through(&self, stage: PlannedStage) -> usize {
        self.stages.row_before(stage).map_or_else(|| self.inputs(), |earlier| earlier.first_input as usize)
    }

    /// The stage before all others, as yet with no blocks.
    pub fn start_stage(&self, gates: Range<usize>, first_input: u64) -> PlannedStage {
        let mut stage = PlannedStage::default();
        (stage.first_gate, stage.end_gate, stage.first_input) = (gates.start as u32, gates.end as u32, first_input);
        (stage.first_worth, stage.first_string) = (self.worths.len() as u32, self.blocks.len() as u32);
        stage
    }

    /// Where a stage that has blocks appends its table.
    pub fn table(&mut self) -> &mut Buffer<u8> {
        self.routes.open()
    }

    /// Adds the stage, with its round if it has one. All ranks must call it.
    pub fn end_stage(
        &mut self,
        world: &mut World,
        mut stage: PlannedStage,
        route: Option<(Route, [Ends<'_>; 2])>,
    ) -> Result<()> {
        self.blocks.seal_from(1)?;
        stage.end_string = self.blocks.len() as u32;
        let round = match &route {
            None => Round::None,
            Some((route, _)) if engine::has_part_in(route) => Round::Own,
            Some(_) => Round::AmongOthers,
        };
        stage.outputs.arriving = route.as_ref().map_or(0, |(route, _)| route.arrived() as u32);
        let has_row = self.stages.push(stage, round)?;
        if has_row {
            self.routes.seal()?;
        }
        if let Some((route, ends)) = route {
            self.route_sizes += engine::pack_layer(world, route, ends, self.routes.open())?;
            engine::show_packed_layers(world, self.route_sizes);
        }
        if has_row { self.routes.seal() } else { Ok(()) }
    }
}
