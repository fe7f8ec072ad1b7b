//! How the ranks of the starting commit reach a machine that lacks them.
//!
//! Each travels as a cut. That keeps the blocks which the machine has in [stock](crate::stock), and appends the rest.
//! A rank of a save also keeps what it shares with the commit, which its new machine has or fetches too.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use hashferry_control::wire;

use crate::data_file::{self, Extent, Streams};
use crate::fallback::difference;
use crate::inventory::Inventory;
use crate::live::{State, Store, misuse};
use crate::names;
use crate::shipment::{Kind, Shipment, without_point};
use crate::stock::{BlockName, Request, Stock};

/// The streams that the cut starts from, as the parts that they use of stocked blocks.
type Stocked = Vec<(String, Vec<(BlockName, Range<u32>)>)>;

/// A rank of a save, as a cut from the same rank of the commit. In each stream, the stocked pieces follow that rank's bytes.
pub(super) struct Difference {
    committed_rank: u32,
    stocked: Streams,
    shipment: Shipment,
}

fn followed_by(mut streams: Streams, more: Streams) -> Streams {
    for (stream, extents) in more {
        let all = streams.entry(stream).or_default();
        *all = std::mem::take(all).into_iter().chain(extents).collect();
    }
    streams
}

impl State {
    fn apply_differences(&mut self) {
        let origin = &mut self.origin;
        let ready: Vec<_> = self.differences.extract_if(.., |it| origin.contains_key(&it.committed_rank)).collect();
        for Difference { committed_rank, stocked, shipment } in ready {
            let mut streams = followed_by(origin[&committed_rank].clone(), stocked);
            data_file::apply(&mut streams, shipment.cut, shipment.appended);
            origin.insert(shipment.rank, streams);
        }
    }
}

impl Inventory {
    /// The names of a borrowed rank's blocks are another folder's.
    fn is_own(&self, rank: u32) -> bool {
        self.parts.contains_key(&rank) && self.borrowed.binary_search(&rank).is_err()
    }

    /// The rank of the commit that a rank of the save has come from, if both lie in this folder.
    fn committed_rank(&self, number: u32) -> Option<u32> {
        let is_same_size = self.save.is_some_and(|save| save.processes == self.processes);
        number.checked_sub(self.processes).filter(|rank| is_same_size && self.is_own(number) && self.is_own(*rank))
    }

    /// `life` is that of this machine's agent.
    pub fn send(&self, life: u64, request: &Request, to: &mut impl Write) -> io::Result<()> {
        let mut buffer = Vec::new();
        for &rank in &request.ranks {
            let streams =
                self.parts.get(&rank).ok_or_else(|| misuse(format!("rank {rank} is not in this inventory")))?;
            let (mut held, mut stocked) = (Streams::new(), Stocked::new());
            for (stream, extents) in streams.iter().filter(|_| self.is_own(rank)) {
                let with_name = |extent: &Extent| {
                    Some((extent.clone(), (request.held_for(life, BlockName::of(extent))?, extent.block.used.clone())))
                };
                let (extents, pieces): (Vec<_>, Vec<_>) = extents.iter().filter_map(with_name).unzip();
                if !extents.is_empty() {
                    held.insert(stream.clone(), extents.into());
                    stocked.push((stream.to_string(), pieces));
                }
            }
            let committed_rank = self.committed_rank(rank);
            let committed = committed_rank.map(|rank| self.parts[&rank].clone()).unwrap_or_default();
            let (edits, appended) = difference(&followed_by(committed, held), streams);
            to.write_all(&wire::encode(&(committed_rank, stocked)))?;
            Shipment { kind: Kind::Whole, rank, cut: without_point(edits), appended }.send(to, &mut buffer)?;
        }
        to.flush()
    }
}

impl Store {
    /// Call it before any block is written.
    pub(super) fn take_in(&self, stock: &Stock) {
        let (data_files, stocked) = stock.hand_over(self.epoch);
        let state = &mut *self.state();
        state.has_unsynced_names |= !data_files.is_empty();
        // Until a rank proves to use them.
        state.dead_bytes += data_files.iter().map(|data_file| data_file.bytes()).sum::<u64>();
        state.take_on_trust(data_files.iter().map(|data_file| data_file.id));
        state.data_files.extend(data_files.into_iter().map(|data_file| (data_file.id, data_file)));
        state.stocked = stocked;
    }

    pub fn request(&self, source: u16, ranks: Vec<u32>) -> Request {
        Request::new(ranks, self.state().stocked.get(&source))
    }

    /// Adds the ranks that [`Inventory::send`] has sent.
    pub fn fetch(self: &Arc<Self>, source: u16, request: &Request, from: &mut impl Read) -> io::Result<()> {
        let mut buffer = Vec::new();
        for _ in &request.ranks {
            let (committed_rank, stocked) = wire::receive(&mut *from)?;
            let mut stocked = self.find_stocked(source, stocked)?;
            let shipment = Shipment::receive(from, self, &mut buffer)?;
            let state = &mut *self.state();
            match committed_rank {
                Some(committed_rank) => state.differences.push(Difference { committed_rank, stocked, shipment }),
                None => {
                    data_file::apply(&mut stocked, shipment.cut, shipment.appended);
                    state.origin.insert(shipment.rank, stocked);
                }
            }
            state.apply_differences();
        }
        Ok(())
    }

    fn find_stocked(&self, source: u16, stocked: Stocked) -> io::Result<Streams> {
        let (state, mut streams) = (&mut *self.state(), Streams::new());
        for (stream, pieces) in stocked {
            let extent = |(name, used): (BlockName, Range<u32>)| {
                let mut extent = state.stocked.get(&source)?.blocks.get(&name)?.clone();
                let block = &mut extent.block;
                block.used = Some(used).filter(|used| used.start < used.end && used.end <= block.bytes)?;
                extent.data_file.file.shrinkage.note_write(block.offset + u64::from(block.bytes));
                Some(extent)
            };
            let extents: Vec<_> = pieces.into_iter().map(extent).collect::<Option<_>>().ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidData, format!("{stream:?} uses a block that is not in stock"))
            })?;
            state.dead_bytes = state.dead_bytes.saturating_sub(data_file::length(&extents));
            streams.insert(names::shared(&stream), extents.into());
        }
        Ok(streams)
    }
}
