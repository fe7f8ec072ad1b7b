//! Parity over a [save](crate::save), from which the ranks of one lost machine in a set can be rebuilt.
//!
//! The n machines of a *set* each take their ranks in order. The streams of one name in the ranks of one position form a
//! *column*. Each stream is cut into chunks, and n - 1 chunks make a *row*. A machine deals the chunks of each row to the other
//! machines in turn, and each keeps the XOR of what it is dealt. So parity follows from the save's bytes alone, takes
//! 1 / (n - 1) of the room, and changes only from the first row in which a column has changed.
//!
//! A machine's *cover* is that parity, with its own ranks as they were at the save. No vote and no answer rests on one.

mod exchange;
mod reader;
mod rebuild;
mod stored;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::exchange::{Announcement, Changes, Exchange};
pub use self::rebuild::Rebuild;
use crate::data_file::{Extent, Streams};
use crate::live::{State, Store, bytes};
use crate::mutation::Mutation;
use crate::record::Commit;
use crate::save::Save;

/// The machines that share parity, by the ranks that they run. Their order gives each its *place*.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Set {
    pub ranks: Vec<Vec<u32>>,
    pub chunk_bytes: u32,
}

impl Set {
    fn size(&self) -> usize {
        self.ranks.len()
    }

    /// The most ranks that a machine has.
    pub fn positions(&self) -> usize {
        self.ranks.iter().map(Vec::len).max().unwrap_or(0)
    }

    /// The place of a rank's machine, and its position there.
    pub fn find(&self, rank: u32) -> Option<(usize, usize)> {
        self.ranks.iter().enumerate().find_map(|(place, ranks)| Some((place, ranks.binary_search(&rank).ok()?)))
    }

    fn is_sound(&self) -> bool {
        self.size() > 1 && (1..=crate::BLOCK_BYTES as u32).contains(&self.chunk_bytes)
    }

    fn row_bytes(&self) -> u64 {
        u64::from(self.chunk_bytes) * (self.size() as u64 - 1)
    }

    /// Where the chunk begins that one place deals to another in a row.
    fn chunk_start(&self, row: u64, [dealer, keeper]: [usize; 2]) -> u64 {
        let turn = (keeper + self.size() - dealer - 1) % self.size();
        row * self.row_bytes() + turn as u64 * u64::from(self.chunk_bytes)
    }

    /// How long the chunk is that begins there, in a stream of so many bytes.
    fn chunk_length(&self, start: u64, stream_bytes: u64) -> usize {
        stream_bytes.saturating_sub(start).min(self.chunk_bytes.into()) as usize
    }

    /// The other places, in the order in which one deals to them.
    fn keepers(&self, dealer: usize) -> impl Iterator<Item = usize> + use<> {
        let size = self.size();
        (1..size).map(move |turn| (dealer + turn) % size)
    }

    /// The same in the order in which they deal to it. So each turn pairs all machines off, and none waits in a circle.
    fn dealers(&self, keeper: usize) -> impl Iterator<Item = usize> + use<> {
        let size = self.size();
        (1..size).map(move |turn| (keeper + size - turn) % size)
    }
}

/// Says what a cover is of.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoverName {
    pub save: Save,
    pub set: Set,
    pub place: usize,
}

#[derive(Clone)]
pub(crate) struct Cover {
    pub name: CoverName,
    pub ranks: BTreeMap<u32, Streams>,
    /// One for each column, and a [`Manifest`] for each position.
    pub parity: Streams,
}

/// What the ranks of one position held at a save, by place.
#[derive(Serialize, Deserialize)]
struct Manifest {
    save: Commit,
    streams: Vec<Vec<Summary>>,
}

/// It comes from the stream's own blocks, and owes nothing to parity.
#[derive(Clone, Serialize, Deserialize)]
struct Summary {
    stream: String,
    bytes: u64,
    checksum: u32,
}

fn manifest_name(position: usize) -> String {
    position.to_string()
}

fn column_name(position: usize, stream: &str) -> String {
    format!("{position} {stream}")
}

fn xor(into: &mut [u8], bytes: &[u8]) {
    into.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// How many first bytes two states of a stream share. Blocks never change, so bytes are known by where they lie.
fn shared_bytes(old: &[Extent], new: &[Extent]) -> u64 {
    let start = |extent: &Extent| (extent.data_file.id, extent.block.offset, extent.block.used.start);
    let mut bytes = 0;
    for (old, new) in old.iter().zip(new).take_while(|(old, new)| start(old) == start(new)) {
        bytes += old.bytes().min(new.bytes());
        if old.bytes() != new.bytes() {
            break;
        }
    }
    bytes
}

fn extents<'a>(streams: Option<&'a Streams>, stream: &str) -> &'a [Extent] {
    streams.and_then(|streams| streams.get(stream)).map_or(&[], |extents| extents)
}

impl Cover {
    pub fn streams(&self) -> impl Iterator<Item = &Streams> + Clone {
        self.ranks.values().chain([&self.parity])
    }

    fn own(&self, position: usize) -> Option<&Streams> {
        self.ranks.get(self.name.set.ranks[self.name.place].get(position)?)
    }
}

/// The covers of one store.
#[derive(Default)]
pub(crate) struct Covers {
    /// Those that the index names, oldest first. There are several until all machines are known to have the last.
    pub stored: Vec<Cover>,
    /// The one that is being made, with the number of its order.
    pub unfinished: Option<(u64, Cover)>,
    /// That of the last stored one, if it is of this attempt.
    last_number: Option<u64>,
    pub sizes: CoverSizes,
}

/// How a machine's ranks at their last save stand to their last cover.
#[derive(Clone, Copy, Default)]
pub struct CoverSizes {
    /// What the next cover would have to deal out.
    pub uncovered_bytes: u64,
    /// What only the cover still needs of them.
    pub outdated_bytes: u64,
    /// What the ranks have dropped since their last save, which still needs it.
    pub dropped_bytes: u64,
    pub parity_bytes: u64,
}

impl Covers {
    pub fn of(stored: Vec<Cover>) -> Self {
        Self { stored, ..Self::default() }
    }

    pub fn streams(&self) -> impl Iterator<Item = &Streams> {
        self.stored.iter().chain(self.unfinished.iter().map(|(_, cover)| cover)).flat_map(Cover::streams)
    }
}

impl State {
    /// Call it whenever a save or a cover has settled.
    pub fn measure_covers(&mut self) {
        let cover = self.covers.stored.last();
        let (mut saved_bytes, mut common_bytes) = (0, 0);
        for (rank, part) in self.parts.iter().filter(|(_, part)| part.fallback.is_some()) {
            let covered = cover.and_then(|cover| cover.ranks.get(rank));
            saved_bytes += bytes(&part.base);
            common_bytes += part.base.iter().map(|(name, new)| shared_bytes(extents(covered, name), new)).sum::<u64>();
        }
        self.covers.sizes = CoverSizes {
            uncovered_bytes: saved_bytes - common_bytes,
            outdated_bytes: cover.map_or(0, |cover| cover.ranks.values().map(bytes).sum::<u64>() - common_bytes),
            dropped_bytes: 0,
            parity_bytes: cover.map_or(0, |cover| bytes(&cover.parity)),
        };
    }

    /// Keeps only so many of the newest covers, and none that is unfinished.
    pub fn drop_covers(&mut self, kept: usize) {
        let Covers { stored, unfinished, .. } = &mut self.covers;
        let dropped = stored.drain(..stored.len().saturating_sub(kept)).chain(unfinished.take().map(|(_, it)| it));
        // Most of it may still be in use, so it is no reason to copy anything.
        self.unfreed_bytes += dropped.map(|cover| cover.streams().map(bytes).sum::<u64>()).sum::<u64>();
        self.measure_covers();
    }
}

impl Store {
    pub fn cover_sizes(&self) -> CoverSizes {
        let state = self.state();
        let deposits = state.parts.values().flat_map(|part| {
            let saved_bytes = |stream: &str| part.lengths.get(stream).copied().unwrap_or(0);
            part.deposited.iter().map(move |(stream, it)| (it.tail_bytes, saved_bytes(stream) - it.kept_bytes))
        });
        deposits.fold(state.covers.sizes, |sizes, (new_bytes, dropped_bytes)| CoverSizes {
            uncovered_bytes: sizes.uncovered_bytes + new_bytes,
            dropped_bytes: sizes.dropped_bytes + dropped_bytes,
            ..sizes
        })
    }

    pub(crate) fn covered_saves(&self) -> Vec<Commit> {
        self.state().covers.stored.iter().map(|cover| cover.name.save.new).collect()
    }

    /// Returns whether that order's cover is now among those that the next index names.
    pub(crate) fn finish_cover(&self, number: u64) -> bool {
        let covers = &mut self.state().covers;
        let Some((_, cover)) = covers.unfinished.take_if(|(own, _)| *own == number) else { return false };
        if Mutation::DropCoverEarly.is_active() {
            covers.stored.clear();
        }
        covers.stored.push(cover);
        covers.last_number = Some(number);
        true
    }

    /// If every machine has stored that order's cover, it replaces all others. If not, it is of no use.
    pub(crate) fn end_cover(&self, number: u64, is_whole: bool) {
        let state = &mut *self.state();
        let has_it = state.covers.last_number.take() == Some(number);
        state.covers.stored.pop_if(|_| has_it && !is_whole);
        state.drop_covers(if is_whole { has_it.into() } else { usize::MAX });
    }

    /// Gives up all parity, for the room. Returns whether there was any.
    pub(crate) fn give_up_covers(&self) -> bool {
        let state = &mut *self.state();
        let had_any = state.covers.streams().next().is_some();
        state.drop_covers(0);
        had_any
    }
}
