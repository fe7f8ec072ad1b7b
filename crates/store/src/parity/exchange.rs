//! How the machines of a set make their covers.
//!
//! For each position, a machine first [announces](Exchange::announce) its rank's streams to the others, and
//! [hears](Exchange::hear) of theirs. It then [deals](Exchange::deal) its chunks, and [keeps](Exchange::keep) the XOR of those
//! that it is dealt. One thread may write while another reads. Both go through the links in turn, and hold a block between them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::sync::Arc;

use hashferry_control::wire;
use serde::{Deserialize, Serialize};

use super::reader::{Reader, checksum};
use super::{Cover, CoverName, Manifest, Set, Summary, column_name, extents, manifest_name, shared_bytes, xor};
use crate::bounds::BLOCK_BYTES;
use crate::data_file::{self, Extent};
use crate::live::Store;
use crate::mutation::Mutation;
use crate::names;
use crate::record::Commit;
use crate::save::Save;
use crate::tiers::Tier;

/// One machine's part in making the covers of one order.
pub struct Exchange {
    store: Arc<Store>,
    number: u64,
    pub name: CoverName,
    /// The save of an earlier cover, whose parity is kept as far as it still holds.
    base: Option<Commit>,
}

/// A rank's streams, and those that it had at the base. Each comes with the first byte that has changed, if any has.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Announcement {
    has_base: bool,
    streams: Vec<(Summary, Option<u64>)>,
}

/// What has changed in one position. All machines of the set find the same.
pub struct Changes {
    position: usize,
    columns: BTreeMap<String, Column>,
}

struct Column {
    /// By place.
    stream_bytes: Vec<u64>,
    first_row: u64,
}

impl Column {
    fn rows(&self, set: &Set) -> std::ops::Range<u64> {
        self.first_row..self.stream_bytes.iter().max().map_or(0, |bytes| bytes.div_ceil(set.row_bytes()))
    }
}

impl Store {
    /// Begins to cover the save at which its ranks are. `None` if they are at another.
    pub(crate) fn begin_cover(
        self: &Arc<Self>,
        number: u64,
        (save, base): (Save, Option<Commit>),
        (set, place): (Set, usize),
    ) -> Option<Exchange> {
        let state = &mut *self.state();
        let ranks = set.ranks[place].iter().map(|rank| Some((*rank, state.parts.get(rank)?.base.clone())));
        let ranks = ranks.collect::<Option<_>>().filter(|_| state.saved == Some(save.new) && set.is_sound())?;
        let name = CoverName { save, set, place };
        state.covers.unfinished = Some((number, Cover { name: name.clone(), ranks, parity: BTreeMap::new() }));
        Some(Exchange { store: self.clone(), number, name, base })
    }
}

impl Exchange {
    /// Looks at the new cover and at the base. It fails once the cover is no longer wanted.
    fn with_covers<T>(&self, look: impl FnOnce(&mut Cover, Option<&Cover>) -> T) -> io::Result<T> {
        self.store.note_progress()?;
        let (covers, CoverName { set, place, .. }) = (&mut self.store.state().covers, &self.name);
        let is_base = |it: &&Cover| (Some(it.name.save.new), &it.name.set, it.name.place) == (self.base, set, *place);
        match &mut covers.unfinished {
            Some((number, cover)) if *number == self.number => Ok(look(cover, covers.stored.iter().rfind(is_base))),
            _ => Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the parity is no longer wanted")),
        }
    }

    fn announcement(&self, position: usize) -> io::Result<Announcement> {
        let (new, base) = self
            .with_covers(|cover, base| (cover.own(position).cloned(), base.map(|base| base.own(position).cloned())))?;
        let (has_base, old, mut buffer) = (base.is_some(), base.flatten(), Vec::new());
        let names: BTreeSet<_> = new.iter().chain(&old).flat_map(|streams| streams.keys()).collect();
        let announce = |stream: &Arc<str>| {
            let (old, new) = (extents(old.as_ref(), stream), extents(new.as_ref(), stream));
            let (bytes, shared) = (data_file::length(new), shared_bytes(old, new));
            let summary = Summary { stream: stream.to_string(), bytes, checksum: checksum(new, &mut buffer)? };
            Ok((summary, Some(shared).filter(|shared| *shared < bytes.max(data_file::length(old)))))
        };
        Ok(Announcement { has_base, streams: names.into_iter().map(announce).collect::<io::Result<_>>()? })
    }

    /// `links` are by place, and its own is not used. Pass the result to [`Self::hear`].
    pub fn announce(&self, position: usize, links: &mut [impl Write]) -> io::Result<Announcement> {
        let own = self.announcement(position)?;
        let message = wire::encode(&own);
        self.name.set.keepers(self.name.place).try_for_each(|place| links[place].write_all(&message)).map(|()| own)
    }

    /// Takes the others' announcements, and then its own.
    pub fn hear(
        &self,
        position: usize,
        links: &mut [impl Read],
        own: impl FnOnce() -> io::Result<Announcement>,
    ) -> io::Result<Changes> {
        let CoverName { save, set, place } = &self.name;
        let mut all = vec![Announcement::default(); set.size()];
        for dealer in set.dealers(*place) {
            all[dealer] = wire::receive(&mut links[dealer])?;
        }
        all[*place] = own()?;
        let (has_base, mut columns) = (all.iter().all(|it| it.has_base), BTreeMap::<String, Column>::new());
        for (place, announcement) in all.iter().enumerate() {
            for (Summary { stream, bytes, .. }, first_change) in &announcement.streams {
                let unchanged = || Column { stream_bytes: vec![0; set.size()], first_row: u64::MAX };
                let column = columns.entry(stream.clone()).or_insert_with(unchanged);
                let stale_rows = u64::from(Mutation::KeepStaleParity.is_active() || Mutation::TrustParity.is_active());
                let row = first_change.map_or(u64::MAX, |byte| (byte / set.row_bytes()).saturating_add(stale_rows));
                column.stream_bytes[place] = *bytes;
                column.first_row = column.first_row.min(if has_base { row } else { 0 });
            }
        }
        let present = |it: Announcement| it.streams.into_iter().map(|(it, _)| it).filter(|it| it.bytes > 0).collect();
        let manifest = Manifest { save: save.new, streams: all.into_iter().map(present).collect() };
        let (manifest, mut stored) = (wire::encode(&manifest), Vec::new());
        self.append(&mut stored, Tier::Parity { is_appended: false }, &manifest, &mut (manifest.len() as u64))?;
        self.with_covers(|cover, _| cover.parity.insert(names::shared(&manifest_name(position)), stored.into()))?;
        Ok(Changes { position, columns })
    }

    /// Returns the bytes that it has sent.
    pub fn deal(&self, changes: &Changes, links: &mut [impl Write]) -> io::Result<u64> {
        let (CoverName { set, place, .. }, mut reader, mut sent_bytes) = (&self.name, Reader::default(), 0);
        for (stream, column) in &changes.columns {
            reader.open(self.with_covers(|cover, _| extents(cover.own(changes.position), stream).to_vec())?);
            for row in column.rows(set) {
                for keeper in set.keepers(*place) {
                    let start = set.chunk_start(row, [*place, keeper]);
                    let bytes = set.chunk_length(start, column.stream_bytes[*place]);
                    reader.read(start, bytes, |piece| links[keeper].write_all(piece))?;
                    sent_bytes += bytes as u64;
                }
            }
        }
        Ok(sent_bytes)
    }

    pub fn keep(&self, changes: &Changes, links: &mut [impl Read]) -> io::Result<()> {
        let CoverName { set, place, .. } = &self.name;
        let [mut sum, mut chunk] = [(); 2].map(|()| vec![0; set.chunk_bytes as usize]);
        for (stream, column) in &changes.columns {
            let (name, kept_bytes) =
                (column_name(changes.position, stream), column.first_row.saturating_mul(set.chunk_bytes.into()));
            let kept =
                |base: Option<&Cover>| data_file::slice(extents(base.map(|it| &it.parity), &name), 0..kept_bytes);
            let (kept, mut new) = (self.with_covers(|_, base| kept(base))?, Vec::new());
            let length =
                |row, dealer| set.chunk_length(set.chunk_start(row, [dealer, *place]), column.stream_bytes[dealer]);
            let parity_length = |row| set.dealers(*place).map(|dealer| length(row, dealer)).max().unwrap_or(0);
            let (rows, tier) = (column.rows(set), Tier::Parity { is_appended: !kept.is_empty() });
            let mut left_bytes = rows.clone().map(|row| parity_length(row) as u64).sum();
            for row in rows.take_while(|row| parity_length(*row) > 0) {
                sum.fill(0);
                for dealer in set.dealers(*place) {
                    let chunk = &mut chunk[..length(row, dealer)];
                    links[dealer].read_exact(chunk)?;
                    xor(&mut sum, chunk);
                }
                self.append(&mut new, tier, &sum[..parity_length(row)], &mut left_bytes)?;
            }
            if !(kept.is_empty() && new.is_empty()) {
                self.with_covers(|cover, _| cover.parity.insert(names::shared(&name), [kept, new].concat().into()))?;
            }
        }
        self.with_covers(|cover, _| names::pack(&mut cover.parity, changes.columns.len()))
    }

    /// `left_bytes` are all that the stream has yet to get, these included.
    fn append(&self, stream: &mut Vec<Extent>, tier: Tier, mut bytes: &[u8], left_bytes: &mut u64) -> io::Result<()> {
        while !bytes.is_empty() {
            if stream.last().is_none_or(|last| last.block.used.end == last.block.bytes) {
                let room = (*left_bytes).min(BLOCK_BYTES as u64) as u32;
                stream.push(self.store.reserve(tier, room, 1)?);
                self.store.note_progress()?;
            }
            let rest = stream.last_mut().expect("it was added just now").fill(bytes)?;
            *left_bytes -= (bytes.len() - rest.len()) as u64;
            bytes = rest;
        }
        Ok(())
    }
}
