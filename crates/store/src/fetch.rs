//! How the ranks of the starting commit reach a machine that lacks them.
//!
//! Each travels as a cut. That keeps the blocks which the machine has in [stock](crate::stock), and appends the rest.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use hashferry_control::wire;

use crate::inventory::Inventory;
use crate::live::{Store, misuse};
use crate::local_save::difference;
use crate::parcel::{Kind, Parcel, without_point};
use crate::segment::{self, Extent, Streams};
use crate::stock::{BlockName, Request, Stock};

/// The streams that the cut starts from, as the parts that they use of stocked blocks.
type Stocked = Vec<(String, Vec<(BlockName, Range<u32>)>)>;

impl Inventory {
    /// `life` is that of this machine's agent.
    pub fn send(&self, life: u64, request: &Request, to: &mut impl Write) -> io::Result<()> {
        let mut buffer = Vec::new();
        for &rank in &request.ranks {
            let streams =
                self.parts.get(&rank).ok_or_else(|| misuse(format!("rank {rank} is not in this inventory")))?;
            // The names of a borrowed rank's blocks are another folder's.
            let is_own = self.borrowed.binary_search(&rank).is_err();
            let (mut held, mut stocked) = (Streams::new(), Stocked::new());
            for (stream, extents) in streams.iter().filter(|_| is_own) {
                let with_name = |extent: &Extent| {
                    Some((extent.clone(), (request.held_for(life, BlockName::of(extent))?, extent.block.used.clone())))
                };
                let (extents, pieces): (Vec<_>, Vec<_>) = extents.iter().filter_map(with_name).unzip();
                if !extents.is_empty() {
                    held.insert(stream.clone(), extents);
                    stocked.push((stream.clone(), pieces));
                }
            }
            let (edits, appended) = difference(&held, streams);
            to.write_all(&wire::encode(&stocked))?;
            Parcel { kind: Kind::Whole, rank, cut: without_point(edits), appended }.send(to, &mut buffer)?;
        }
        to.flush()
    }
}

impl Store {
    /// Call it before any block is written.
    pub(super) fn take_in(&self, stock: &Stock) {
        let (segments, stocked) = stock.hand_over(self.epoch);
        let state = &mut *self.state();
        state.has_unsynced_names |= !segments.is_empty();
        // Until a rank proves to use them.
        state.dead_bytes += segments.iter().map(|segment| segment.bytes()).sum::<u64>();
        state.take_on_trust(segments.iter().map(|segment| segment.id));
        state.segments.extend(segments.into_iter().map(|segment| (segment.id, segment)));
        state.stocked = stocked;
    }

    pub fn request(&self, source: u16, ranks: Vec<u32>) -> Request {
        Request::new(ranks, self.state().stocked.get(&source))
    }

    /// Adds the ranks that [`Inventory::send`] has sent.
    pub fn fetch(self: &Arc<Self>, source: u16, request: &Request, from: &mut impl Read) -> io::Result<()> {
        let mut buffer = Vec::new();
        for _ in &request.ranks {
            let mut streams = self.find_stocked(source, wire::receive(&mut *from)?)?;
            let Parcel { rank, cut, appended, .. } = Parcel::receive(from, self, &mut buffer)?;
            segment::apply(&mut streams, cut, appended);
            self.state().origin.insert(rank, streams);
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
                extent.segment.file.shrinkage.note_write(block.offset + u64::from(block.bytes));
                Some(extent)
            };
            let extents: Vec<_> = pieces.into_iter().map(extent).collect::<Option<_>>().ok_or_else(|| {
                io::Error::new(io::ErrorKind::InvalidData, format!("{stream:?} uses a block that is not in stock"))
            })?;
            state.dead_bytes = state.dead_bytes.saturating_sub(segment::length(&extents));
            streams.insert(stream, extents);
        }
        Ok(streams)
    }
}
