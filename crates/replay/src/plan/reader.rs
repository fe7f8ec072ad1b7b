//! Takes a finished plan's stages from its shelves.

use std::ops::Range;

use hashferry_core::Result;
use hashferry_core::engine::ShelfReader;

use super::block::PackedBlock;
use super::{Plan, PlannedStage};

/// What a stage has on this rank.
pub struct Contents<'a> {
    pub blocks: Blocks<'a>,
    pub table: &'a [u8],
}

pub struct Blocks<'a>(&'a mut ShelfReader);

impl Blocks<'_> {
    #[inline(always)]
    pub fn next(&mut self) -> Result<Option<PackedBlock<'_>>> {
        self.0.take(PackedBlock::take)
    }
}

pub struct PlanReader {
    blocks: ShelfReader,
    routes: ShelfReader,
}

/// Those of a stage's table and of its route.
fn table_and_route(stage: PlannedStage) -> Range<usize> {
    stage.row().map_or(0..0, |row| 2 * row..2 * row + 2)
}

impl PlanReader {
    pub fn new(plan: &Plan) -> Result<Self> {
        Ok(Self { blocks: plan.blocks.reader()?, routes: plan.routes.reader()? })
    }

    /// Has the disk start on a stage's blocks, and then on those of the `next`.
    pub fn expect(&mut self, [stage, next]: [PlannedStage; 2]) {
        if stage.row().is_some() {
            self.blocks.start(stage.strings(), next.strings());
        }
    }

    /// There is nothing if this rank has no blocks in the stage.
    pub fn open(&mut self, [stage, next]: [PlannedStage; 2]) -> Result<Option<Contents<'_>>> {
        if !stage.has_blocks() {
            return Ok(None);
        }
        self.expect([stage, next]);
        let table = self.routes.get(table_and_route(stage), table_and_route(next))?;
        Ok(Some(Contents { blocks: Blocks(&mut self.blocks), table }))
    }

    /// This rank's part of a stage's round, which may be empty.
    pub fn route(&mut self, [stage, next]: [PlannedStage; 2]) -> Result<&[u8]> {
        let Range { start, end } = table_and_route(stage);
        if start == end { Ok(&[]) } else { self.routes.get(start + 1..end, table_and_route(next)) }
    }
}
