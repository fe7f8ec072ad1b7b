//! The memory that stages reuse, and when it is given back.

use hashferry_core::engine::KeptPages;
use hashferry_core::{Result, World, engine};
use hashferry_packed::key::KeyMaps;
use hashferry_packed::ways::Fork;

use super::Build;
use super::arrivals::Arrivals;
use super::asking::Asking;
use super::exchange::Exchange;
use super::lens::Lens;
use super::mapper::Mapper;
use super::undo::UndoLog;
use super::work::{Bounds, Work};
use crate::limits::{self, AGING_STAGES};

/// Memory that each stage uses afresh.
pub struct Scratch {
    pub lens: Lens,
    /// The lens is where the last stage left it for its survey of the next.
    pub has_looked_ahead: bool,
    pub block_maps: KeyMaps,
    /// That of the fingerprints which those give.
    pub seed: Option<u64>,
    pub block_mapper: Mapper,
    /// From a stage's blocks to its verdict, it has the filter's memory.
    pub undo_log: UndoLog,
    pub filter: Asking,
    pub exchange: Exchange,
    pub arrivals: Arrivals,
    pub work: Work,
    pub pages: KeptPages,
}

impl Scratch {
    pub fn new(world: &World, words: usize) -> Result<Self> {
        let budget = world.budget();
        Ok(Self {
            lens: Lens::new(budget, words)?,
            has_looked_ahead: false,
            block_maps: KeyMaps::new(budget, words)?,
            seed: None,
            block_mapper: Mapper::new(budget, words),
            undo_log: UndoLog::new(world),
            filter: Asking::new(budget),
            exchange: Exchange::new(world)?,
            arrivals: Arrivals::new(budget),
            work: Work::new(budget, words),
            pages: budget.keep_pages(),
        })
    }
}

impl Build {
    /// Frees the memory that the last few stages have not used, and on many ranks that of this stage too.
    pub(super) fn free_scratch(&mut self, world: &mut World, bounds: Bounds) {
        self.terms.close_gaps();
        self.scratch.undo_log.trade(world, self.scratch.filter.memory());
        if Fork::Lean.take(limits::is_lean(world.size())) {
            self.terms.sheets.bytes.trim();
            self.scratch.filter.discard();
            self.scratch.arrivals.discard();
            if self.scratch.work.is_swollen(bounds) {
                self.scratch.work = Work::new(world.budget(), self.terms.words);
            }
        }
        if !self.stages().is_multiple_of(AGING_STAGES) {
            return;
        }
        engine::age_posts(world);
        self.terms.sheets.bytes.age();
        self.mail.age();
        self.scratch.filter.age();
        self.scratch.exchange.age();
        self.scratch.arrivals.age();
        self.scratch.work.age();
    }
}
