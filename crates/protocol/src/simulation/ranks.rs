//! Ranks that keep the contract, each at its own speed. What they cut depends on the epoch, so no mix-up goes unseen.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use hashferry_control::{Cut, ENGINE_STREAM, Edit, Exposure, Level, Order, RECAP_STREAM};
use hashferry_store::simulation::{Content, Shelves};
use hashferry_store::{CutWriter, Epoch, Inventory, Recap, Shipment, Store};

use crate::Layout;

/// The safe point at which the job ends, with a commit that the ranks await.
pub const LAST_SAFE_POINT: u64 = 24;

/// After a resize, the cuts up to this one are provisional.
pub const LAST_OF_A_TRIAL: u64 = 12;

pub const SAFE_POINTS_PER_ANSWER: u64 = 5;

/// What a rank's plan is filled with.
pub fn plan_byte(rank: u32) -> u8 {
    rank as u8 | 0x80
}

#[derive(Default)]
pub struct Rank {
    pub rank: u32,
    pub content: Content,
    pub shelves: Shelves,
    /// The stream of it, if this rank keeps the recap.
    pub recap: Option<Vec<u8>>,
    pub plan_bytes: usize,
    pub is_of_engine: bool,
    /// A late copy, which is to travel with its next cut.
    pub unsent: Vec<u8>,
    /// The last safe point that it has passed, and the last that it has shown on the board.
    pub passed: u64,
    pub shown: u64,
    pub obeyed: u64,
    pub exposure: Exposure,
    pub is_held_back: bool,
}

/// One machine's part of an attempt.
pub struct Crew {
    pub epoch: Epoch,
    pub layout: Arc<Layout>,
    pub ranks: Vec<Rank>,
    pub inventory: Arc<Inventory>,
    pub store: Option<Arc<Store>>,
    pub order: Order,
    pub is_held: bool,
    pub committed: u64,
    pub is_waived: bool,
    pub recap: Option<Recap>,
    pub refused: Option<u64>,
}

impl Rank {
    /// Returns the order in force at its next safe point, or `None` if it has to wait there.
    pub fn look(&mut self, order: Option<Order>, committed: u64, is_waived: bool, now: Duration) -> Option<Order> {
        if self.shown > self.passed {
            self.exposure.rest_until(now)
        } else {
            self.exposure.run_until(now)
        }
        let is_bounded = !is_waived && self.passed + 1 < LAST_SAFE_POINT;
        self.is_held_back =
            order.is_some_and(|order| is_bounded && self.exposure.must_wait(committed, order, self.obeyed));
        order.filter(|_| !self.is_held_back)
    }

    /// On its way to every other safe point it makes a deposit, and reads some back.
    pub fn work(&mut self, store: &Arc<Store>) -> io::Result<Option<Shipment>> {
        let mut rng = Rng::with_seed(!store.epoch.id ^ self.passed << 32 ^ u64::from(self.rank));
        if self.shown > self.passed || rng.bool() {
            return Ok(None);
        }
        self.shelves.check(store, self.rank, &mut rng)?;
        self.shelves.deposit((store, self.rank), &self.content, &mut rng, 60).map(Some)
    }

    /// Reaches the next safe point, and cuts there if it should.
    pub fn step(
        &mut self,
        store: &Arc<Store>,
        order: Option<Order>,
        every: Option<u64>,
    ) -> io::Result<Option<Shipment>> {
        self.shown = self.passed + 1;
        let Some(order) = order else { return Ok(None) };
        self.passed += 1;
        let from = if self.passed.is_multiple_of(7) { order.cheap_from } else { order.any_from };
        let is_ordered = order.number > self.obeyed && self.passed >= from;
        self.obeyed = if is_ordered { order.number } else { self.obeyed };
        let is_due = self.passed == LAST_SAFE_POINT || every.is_some_and(|every| self.passed.is_multiple_of(every));
        let level = if is_due { Level::Commit } else { order.level_at(self.passed) };
        (is_ordered || is_due).then(|| self.cut(store, level)).transpose()
    }

    fn cut(&mut self, store: &Arc<Store>, level: Level) -> io::Result<Shipment> {
        self.exposure.note_cut(self.passed);
        let mut rng = Rng::with_seed(store.epoch.id ^ self.passed << 32 ^ u64::from(self.rank));
        let (mut edits, mut bytes) = self.shelves.cut(&mut self.content, &mut rng, 60);
        let plan = (self.plan_bytes > 0).then(|| vec![plan_byte(self.rank); self.plan_bytes]);
        let engine = self.is_of_engine.then(|| vec![1]);
        for (stream, once) in [(RECAP_STREAM, self.recap.clone()), ("plan", plan), (ENGINE_STREAM, engine)] {
            if let Some(once) = once.filter(|_| !self.content.contains_key(stream)) {
                edits.push(Edit { stream: stream.into(), keep: 0..0, append_bytes: once.len() as u64 });
                bytes.extend(&once);
                self.content.insert(stream.into(), once);
            }
        }
        // A job with a plan answers requests.
        let awaited =
            self.plan_bytes > 0 && level == Level::Commit && self.passed.is_multiple_of(SAFE_POINTS_PER_ANSWER);
        let cut = Cut { safe_point: self.passed, round: self.passed, edits, awaited, obeyed: self.obeyed };
        let new_writer = if level == Level::Commit { CutWriter::new } else { CutWriter::of_local_save };
        let mut writer = new_writer(store.clone(), self.rank, cut);
        bytes.chunks(rng.usize(30..200)).try_for_each(|piece| writer.write(piece))?;
        Ok(writer.finish())
    }
}
