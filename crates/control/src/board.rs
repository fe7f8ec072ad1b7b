//! Shared memory in which a machine's ranks show where they are, and its agent says where to cut.
//!
//! Agreeing on a cut takes two steps, and costs nothing between commits. Every agent calls [`Board::hold`], which
//! stops its ranks at their next safe point and returns the furthest one reached. Then every agent calls
//! [`Board::release`] with the same [`Order`], for a safe point beyond the furthest of all machines.

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use rustix::param::page_size;
use rustix::thread::{futex, gettid};
use serde::{Deserialize, Serialize};

use crate::{SharedMemory, Step, Task, memory_file};

// The first page is the agent's.
const HELD: usize = 0;
const CHANGES: usize = 4;
const ORDER_NUMBER: usize = 8;
const CHEAP_FROM: usize = 16;
const ANY_FROM: usize = 24;
const COMMITTED: usize = 32;
const IDLE_NANOS: usize = 40;
const WAIVED: usize = 48;
const DEAR: usize = 56;
const AWAITED: usize = 64;
const FAR_OFF: usize = 72;
const DEPOSIT_NANOS: usize = 120;
const MOST_BYTES: usize = 80;
const CHEAP_LEVEL: usize = 88;
const ANY_LEVEL: usize = 96;

// An entry has four cache lines to itself, since processors fetch them in pairs.
const ENTRY_BYTES: usize = 256;
const SAFE_POINT: usize = 0;
const ROUND: usize = 8;
const STEPS: usize = 16;
const WAIT: usize = 24;
const TERMS: usize = 32;
const WORK_DONE: usize = 40;
const WORK_TOTAL: usize = 48;
const THREAD: usize = 56;
const ANY_CUT_BYTES: usize = 64;
const CHEAP_CUT_BYTES: usize = 72;
const NEAR_BUDGET: usize = 80;
const BUILDING: usize = 88;
const DECLINED_ORDER: usize = 96;
const PROPAGATOR_STEP: usize = 128;

/// What a cut is to become.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Level {
    /// It gets second copies and a record, and survives the loss of a machine.
    #[default]
    Commit,
    /// It stays on each rank's own machine, beside the last commit, and survives any fault that spares the disks.
    LocalSave,
}

impl Level {
    fn decode(word: u64) -> Self {
        if word == Self::LocalSave as u64 { Self::LocalSave } else { Self::Commit }
    }
}

/// Where to cut: once, at the first safe point that meets either bound.
///
/// An order may be released again under the same number with a lower `any_from`, after a new hold. Ranks that have
/// already obeyed it ignore that, and the others reach the same cheap safe point first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// Counts from 1 in each attempt. Raise it only after every rank has obeyed the last order.
    pub number: u64,
    /// A safe point from this one on will do, if the solver says that its state is small there.
    pub cheap_from: u64,
    /// Any safe point from this one on will do.
    pub any_from: u64,
    /// A rank that has made the cut waits at its next safe point for the commit.
    pub is_awaited: bool,
    /// The cut lies further ahead than it must, so no rank passes its limit to reach it. A later release may bring it forward.
    pub is_far_off: bool,
    /// With this, the ranks meet at the safe point, and all decline the order if the mean rank would write more. A later
    /// release may change the figure, which is never 0, but not whether there is one.
    pub most_bytes: Option<u64>,
    /// That of a cut before `any_from`. No later release changes it.
    pub cheap_level: Level,
    /// That of any other. It is set with `any_from`, and then stays.
    pub any_level: Level,
}

impl Order {
    /// The level of the cut, if it falls at this safe point.
    pub fn level_at(self, safe_point: u64) -> Level {
        if safe_point < self.any_from { self.cheap_level } else { self.any_level }
    }
}

/// What a rank is blocked on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// Nothing: it is computing.
    Busy,
    /// Its agent: a hold, a commit, a request, the start or the end.
    Agent,
    /// All ranks, in a spread. Its router knows more.
    Everyone,
    /// This rank, to send.
    Receive(u32),
    /// This rank, to take what was sent.
    Send(u32),
    /// The next commit, because of its [`Exposure`](crate::Exposure). Its steps are the last commit that it has seen.
    Commit,
}

impl Wait {
    fn encode(self) -> u64 {
        let (kind, rank) = match self {
            Self::Busy => (0, 0),
            Self::Agent => (1, 0),
            Self::Everyone => (2, 0),
            Self::Receive(rank) => (3, rank),
            Self::Send(rank) => (4, rank),
            Self::Commit => (5, 0),
        };
        kind << 32 | u64::from(rank)
    }

    fn decode(word: u64) -> Self {
        match (word >> 32, word as u32) {
            (1, _) => Self::Agent,
            (2, _) => Self::Everyone,
            (3, rank) => Self::Receive(rank),
            (4, rank) => Self::Send(rank),
            (5, _) => Self::Commit,
            _ => Self::Busy,
        }
    }
}

/// What the pace of commits should know before it orders a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// What a cut would have written at the last ordinary safe point that was looked at.
    pub any_cut_bytes: Option<u64>,
    /// The same for a cheap one.
    pub cheap_cut_bytes: Option<u64>,
    /// The job is not known to fit, and may soon run out of memory.
    pub is_near_budget: bool,
    /// The newest order that all of the ranks have declined, or 0. It is `None` if there are no ranks.
    pub declined_order: Option<u64>,
}

impl Forecast {
    /// That of two groups of ranks, whose bytes are joined by `join`.
    pub fn merge(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        let both = |one: Option<u64>, other| one.into_iter().chain(other).reduce(join);
        Self {
            any_cut_bytes: both(self.any_cut_bytes, other.any_cut_bytes),
            cheap_cut_bytes: both(self.cheap_cut_bytes, other.cheap_cut_bytes),
            is_near_budget: self.is_near_budget || other.is_near_budget,
            declined_order: self.declined_order.into_iter().chain(other.declined_order).min(),
        }
    }
}

/// One look at a rank's entry. The fields are read one by one, so they may be from different moments.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// The last safe point that it reached.
    pub safe_point: u64,
    /// The rounds that it has begun.
    pub round: u64,
    /// Changes whenever a blocked rank moves any bytes, so two equal readings of a wait mean no progress.
    pub steps: u64,
    /// What it is blocked on.
    pub wait: Wait,
    /// The id of the thread that showed the wait, which need not be the process's first.
    pub thread: u32,
    /// The keys that it owns, as the solver last said.
    pub terms: u64,
    /// How far the solver says that it is, out of `work_total`.
    pub work_done: u64,
    /// 0 if the solver has not said.
    pub work_total: u64,
    /// What its propagator is at, if it has one.
    pub step: Option<Step>,
    /// Of its next cut.
    pub forecast: Forecast,
}

/// The agent's side. Each attempt has a new one.
pub struct Board {
    file: File,
    memory: SharedMemory,
    local_ranks: u32,
}

impl Board {
    /// A board for so many ranks.
    pub fn new(local_ranks: u32) -> io::Result<Self> {
        let bytes = entry_offset(local_ranks).next_multiple_of(page_size());
        let file = memory_file("hashferry-board", bytes as u64)?;
        Ok(Self { memory: SharedMemory::map(&file, 0, bytes)?, file, local_ranks })
    }

    /// The file to pass to each rank.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// Stops the ranks at their next safe point, and returns the furthest one that any has reached.
    ///
    /// A rank that has reached none in this attempt shows 0, so also count the commit that it resumed from.
    pub fn hold(&self) -> u64 {
        self.memory.half_word(HELD).store(1, SeqCst);
        (0..self.local_ranks)
            .map(|local_rank| self.memory.word(entry_offset(local_rank) + SAFE_POINT).load(SeqCst))
            .max()
            .unwrap_or(0)
    }

    /// Ends a hold. Both bounds of a new order must lie beyond what every machine's `hold` returned.
    pub fn release(&self, order: Order) {
        self.memory.word(CHEAP_FROM).store(order.cheap_from, SeqCst);
        self.memory.word(ANY_FROM).store(order.any_from, SeqCst);
        self.memory.word(AWAITED).store(order.is_awaited.into(), SeqCst);
        self.memory.word(FAR_OFF).store(order.is_far_off.into(), SeqCst);
        self.memory.word(MOST_BYTES).store(order.most_bytes.unwrap_or(0), SeqCst);
        self.memory.word(CHEAP_LEVEL).store(order.cheap_level as u64, SeqCst);
        self.memory.word(ANY_LEVEL).store(order.any_level as u64, SeqCst);
        self.memory.word(ORDER_NUMBER).store(order.number, SeqCst);
        self.memory.half_word(HELD).store(0, SeqCst);
        self.wake_ranks();
    }

    /// Shows the safe point of the newest commit.
    pub fn show_committed(&self, safe_point: u64) {
        self.memory.word(COMMITTED).store(safe_point, SeqCst);
        self.wake_ranks();
    }

    /// What [`show_committed`](Self::show_committed) was last given, or 0.
    pub fn committed(&self) -> u64 {
        self.memory.word(COMMITTED).load(Relaxed)
    }

    /// Shows how long this attempt has waited for requests. Only rank 0 could tell that from work by itself.
    pub fn show_idle_time(&self, time: Duration) {
        self.memory.word(IDLE_NANOS).store(time.as_nanos() as u64, Relaxed);
    }

    /// Frees the ranks from the bound on their [`Exposure`](crate::Exposure), or binds them again.
    pub fn show_waiver(&self, is_given: bool) {
        self.memory.word(WAIVED).store(is_given.into(), SeqCst);
        self.wake_ranks();
    }

    /// See [`BoardEntry::deposit_time`].
    pub fn add_deposit_time(&self, time: Duration) {
        self.memory.word(DEPOSIT_NANOS).fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// The sum of what was added.
    pub fn deposit_time(&self) -> Duration {
        Duration::from_nanos(self.memory.word(DEPOSIT_NANOS).load(Relaxed))
    }

    /// See [`BoardEntry::is_commit_dear`].
    pub fn show_dear(&self, is_dear: bool) {
        self.memory.word(DEAR).store(is_dear.into(), Relaxed);
    }

    /// See [`BoardEntry::show_building`].
    pub fn is_building(&self, local_rank: u32) -> bool {
        self.memory.word(entry_offset(local_rank) + BUILDING).load(Relaxed) != 0
    }

    fn wake_ranks(&self) {
        self.memory.half_word(CHANGES).fetch_add(1, SeqCst);
        // Waiters also wake on a timer, so a failed wake only delays them.
        let _ = futex::wake(self.memory.half_word(CHANGES), futex::Flags::empty(), i32::MAX as u32);
    }

    /// What one rank shows.
    pub fn read(&self, local_rank: u32) -> Reading {
        let field = |offset: usize| self.memory.word(entry_offset(local_rank) + offset).load(Relaxed);
        Reading {
            safe_point: field(SAFE_POINT),
            round: field(ROUND),
            steps: field(STEPS),
            wait: Wait::decode(field(WAIT)),
            thread: field(THREAD) as u32,
            terms: field(TERMS),
            work_done: field(WORK_DONE),
            work_total: field(WORK_TOTAL),
            step: Step::decode(std::array::from_fn(|word| field(PROPAGATOR_STEP + 8 * word))),
            forecast: Forecast {
                any_cut_bytes: field(ANY_CUT_BYTES).checked_sub(1),
                cheap_cut_bytes: field(CHEAP_CUT_BYTES).checked_sub(1),
                is_near_budget: field(NEAR_BUDGET) != 0,
                declined_order: Some(field(DECLINED_ORDER)),
            },
        }
    }
}

fn entry_offset(local_rank: u32) -> usize {
    page_size() + local_rank as usize * ENTRY_BYTES
}

/// A rank's side. It maps two pages only, so the board's size does not count against the rank.
pub struct BoardEntry {
    orders: SharedMemory,
    page: SharedMemory,
    offset: usize,
}

impl BoardEntry {
    /// Maps one entry of a board.
    pub fn open(board: &File, local_rank: u32) -> io::Result<Self> {
        let offset = entry_offset(local_rank) % page_size();
        Ok(Self {
            orders: SharedMemory::map(board, 0, page_size())?,
            page: SharedMemory::map(board, (entry_offset(local_rank) - offset) as u64, page_size())?,
            offset,
        })
    }

    /// Arrives at a safe point and returns the order in force, or `None` during a hold.
    pub fn reach(&self, safe_point: u64) -> Option<Order> {
        // Either the agent's `hold` sees this store, or the load below sees the hold.
        self.page.word(self.offset + SAFE_POINT).store(safe_point, SeqCst);
        (self.orders.half_word(HELD).load(SeqCst) == 0).then(|| Order {
            number: self.orders.word(ORDER_NUMBER).load(SeqCst),
            cheap_from: self.orders.word(CHEAP_FROM).load(SeqCst),
            any_from: self.orders.word(ANY_FROM).load(SeqCst),
            is_awaited: self.orders.word(AWAITED).load(SeqCst) != 0,
            is_far_off: self.orders.word(FAR_OFF).load(SeqCst) != 0,
            most_bytes: Some(self.orders.word(MOST_BYTES).load(SeqCst)).filter(|bytes| *bytes > 0),
            cheap_level: Level::decode(self.orders.word(CHEAP_LEVEL).load(SeqCst)),
            any_level: Level::decode(self.orders.word(ANY_LEVEL).load(SeqCst)),
        })
    }

    /// The safe point of this attempt's newest commit, or 0.
    pub fn committed(&self) -> u64 {
        self.orders.word(COMMITTED).load(SeqCst)
    }

    /// How long this attempt has waited for requests, as of a moment ago.
    pub fn idle_time(&self) -> Duration {
        Duration::from_nanos(self.orders.word(IDLE_NANOS).load(Relaxed))
    }

    /// How long the disk has held up this machine's ranks, in taking their deposits and giving them back.
    pub fn deposit_time(&self) -> Duration {
        Duration::from_nanos(self.orders.word(DEPOSIT_NANOS).load(Relaxed))
    }

    /// Whether commits are so slow that the rank is not to wait for them.
    pub fn has_waiver(&self) -> bool {
        self.orders.word(WAIVED).load(SeqCst) != 0
    }

    /// Whether a commit like the last cheap safe point would cost over a tenth of the run so far.
    pub fn is_commit_dear(&self) -> bool {
        self.orders.word(DEAR).load(Relaxed) != 0
    }

    /// Counts the releases, the commits and the waivers. Read it before looking for any.
    pub fn changes(&self) -> u32 {
        self.orders.half_word(CHANGES).load(SeqCst)
    }

    /// Sleeps until [`changes`](Self::changes) may differ from `seen`, for `most` at most.
    pub fn await_change(&self, seen: u32, most: Duration) {
        let most = most.try_into().ok();
        // Woken, timed out, interrupted or changed already: the caller looks again in every case.
        let _ = futex::wait(self.orders.half_word(CHANGES), futex::Flags::empty(), seen, most.as_ref());
    }

    /// Shows the round that is under way.
    pub fn show_round(&self, round: u64) {
        self.show(ROUND, round);
    }

    /// The one that the rank has shown last.
    pub fn round(&self) -> u64 {
        self.page.word(self.offset + ROUND).load(Relaxed)
    }

    /// Shows what the rank is blocked on, and a count that changes when it makes progress.
    pub fn show_wait(&self, wait: Wait, steps: u64) {
        thread_local!(static ID: u64 = gettid().as_raw_pid() as u64);
        self.show(THREAD, ID.with(|id| *id));
        self.show(STEPS, steps);
        self.show(WAIT, wait.encode());
    }

    /// Shows the solver's own account of its progress.
    pub fn show_progress(&self, terms: u64, work_done: u64, work_total: u64, step: Option<Step>) {
        self.show(TERMS, terms);
        self.show(WORK_DONE, work_done);
        self.show(WORK_TOTAL, work_total);
        for (word, bits) in step.map(Step::encode).unwrap_or_default().into_iter().enumerate() {
            self.show(PROPAGATOR_STEP + 8 * word, bits);
        }
    }

    /// The propagator's task that was last shown.
    pub fn task(&self) -> Option<Task> {
        let word = |word| self.page.word(self.offset + PROPAGATOR_STEP + 8 * word).load(Relaxed);
        Step::decode(std::array::from_fn(word)).map(|step| step.task)
    }

    /// Shows what a cut would write here.
    pub fn show_cut_bytes(&self, is_cheap: bool, bytes: u64) {
        self.show(if is_cheap { CHEAP_CUT_BYTES } else { ANY_CUT_BYTES }, bytes + 1);
    }

    /// See [`Forecast::is_near_budget`].
    pub fn show_near_budget(&self, is_near: bool) {
        self.show(NEAR_BUDGET, is_near.into());
    }

    /// Shows whether the state is that of a build, which is larger than what it leaves. The job can do without its cuts.
    pub fn show_building(&self, is_building: bool) {
        self.show(BUILDING, is_building.into());
    }

    /// Shows that the ranks have found the cut of this order larger than [it allows](Order::most_bytes).
    pub fn show_declined(&self, order: u64) {
        self.show(DECLINED_ORDER, order);
    }

    fn show(&self, field: usize, value: u64) {
        self.page.word(self.offset + field).store(value, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hold_stops_ranks_and_finds_the_furthest() {
        let board = Board::new(100).unwrap();
        let (near, far) = (BoardEntry::open(board.file(), 0).unwrap(), BoardEntry::open(board.file(), 99).unwrap());
        assert_eq!(near.reach(3), Some(Order::default()));
        assert_eq!(far.reach(7), Some(Order::default()));
        assert_eq!(board.hold(), 7);
        assert_eq!(near.reach(4), None);
        let order = Order {
            number: 1,
            cheap_from: 8,
            any_from: 9,
            is_awaited: true,
            is_far_off: true,
            most_bytes: Some(5),
            cheap_level: Level::Commit,
            any_level: Level::LocalSave,
        };
        board.release(order);
        assert_eq!(near.reach(4), Some(order));
        far.show_wait(Wait::Receive(17), 5);
        assert_eq!((board.read(99).wait, board.read(0).wait), (Wait::Receive(17), Wait::Busy));
        assert_eq!(board.read(99).thread, gettid().as_raw_pid() as u32);
    }
}
