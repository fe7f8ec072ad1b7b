//! What a folder really holds of one commit, found by reading its index and checking every byte.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use super::disk::{Folder, INDEX};
use super::index::{Entry, IndexReader, Places};
use super::parcel::Parcel;
use super::record::Commit;
use super::segment::{self, Extent, Segment, SegmentId, Streams};
use super::shares::in_shares;
use crate::bounds::{EARLY_FLUSH_BYTES, MAX_VERIFIERS};

/// The ranks that a folder holds whole at a commit.
#[derive(Default)]
pub struct Inventory {
    pub parts: BTreeMap<u32, Streams>,
    /// Those of them that lie in another machine's folder, in order.
    pub borrowed: Vec<u32>,
    /// What was found wrong, with its path.
    pub damage: Vec<String>,
}

impl Inventory {
    /// Whatever cannot be read is left out, since another machine may have it.
    pub fn survey(folder: &Folder, commit: Commit) -> Self {
        let mut inventory = Self::default();
        if let Err(error) = inventory.load(folder, commit) {
            inventory.damage.push(error.to_string());
        }
        for (rank, error) in inventory.verify() {
            inventory.parts.remove(&rank);
            inventory.damage.push(error.to_string());
        }
        // One bad file explains every rank that it spoils.
        inventory.damage.dedup();
        inventory.damage.truncate(3);
        inventory
    }

    /// A rank's whole state, to send.
    pub fn parcel(&self, rank: u32) -> Option<Parcel> {
        self.parts.get(&rank).map(|streams| Parcel::whole(rank, streams))
    }

    fn load(&mut self, folder: &Folder, commit: Commit) -> io::Result<()> {
        if !folder.list()?.iter().any(|name| name == INDEX) {
            return Ok(());
        }
        let (mut index, label) = IndexReader::open(folder)?;
        let mut segments = Segments { folder, open: BTreeMap::new() };
        // The ranks whose cuts may yet lead to the commit.
        let mut earlier = BTreeMap::new();
        while let Some(entry) = index.next()? {
            let found = match entry {
                Entry::Whole { rank, at, continued, streams } => {
                    let leads_there = continued && label.epoch == commit.epoch;
                    if at != Some(commit) && !leads_there {
                        continue;
                    }
                    let streams = streams.into_iter().map(|(name, places)| Ok((name, segments.resolve(places)?)));
                    streams.collect::<io::Result<Streams>>().map(|streams| (rank, streams, at == Some(commit)))
                }
                Entry::Cut { rank, processes, cut, appended } => {
                    let Some(mut streams) = earlier.remove(&rank) else { continue };
                    let is_there = (cut.safe_point, processes) == (commit.safe_point, commit.processes);
                    segments.resolve(appended).map(|appended| {
                        segment::apply(&mut streams, cut, appended);
                        (rank, streams, is_there)
                    })
                }
            };
            match found {
                Ok((rank, streams, true)) => drop(self.parts.insert(rank, streams)),
                Ok((rank, streams, false)) => drop(earlier.insert(rank, streams)),
                Err(error) => self.damage.push(error.to_string()),
            }
        }
        // A torn tail beyond the commit is what any crash may leave.
        match index.unreadable_from() {
            Some(offset) if !earlier.is_empty() || self.parts.is_empty() || label.epoch != commit.epoch => {
                Err(index.file.damage(format_args!("it is unreadable from byte {offset}")))
            }
            _ => Ok(()),
        }
    }

    /// The ranks with a bad block. This also brings the commit into the page cache, from which ranks then read it.
    fn verify(&self) -> Vec<(u32, io::Error)> {
        let check = |parts: &[(&u32, &Streams)]| {
            let mut buffer = Vec::new();
            let first_error = |&(&rank, streams): &(&u32, &Streams)| {
                Some((rank, streams.values().flatten().find_map(|extent| extent.read(&mut buffer).err())?))
            };
            parts.iter().filter_map(first_error).collect::<Vec<_>>()
        };
        let parts: Vec<_> = self.parts.iter().collect();
        let bytes: u64 = self.parts.values().flat_map(Streams::values).map(|extents| segment::length(extents)).sum();
        if bytes < EARLY_FLUSH_BYTES {
            return check(&parts);
        }
        in_shares(&parts, MAX_VERIFIERS, check).into_iter().flatten().collect()
    }
}

struct Segments<'a> {
    folder: &'a Folder,
    open: BTreeMap<SegmentId, Arc<Segment>>,
}

impl Segments<'_> {
    fn resolve(&mut self, places: Places) -> io::Result<Vec<Extent>> {
        let extent = |(id, block)| {
            if !self.open.contains_key(&id) {
                self.open.insert(id, Arc::new(Segment::open(self.folder, id)?));
            }
            Ok(Extent { segment: self.open[&id].clone(), block })
        };
        places.into_iter().map(extent).collect()
    }
}
