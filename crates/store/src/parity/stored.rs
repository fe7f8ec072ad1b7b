//! Covers in the index, and what a survey makes of them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::Cover;
use crate::data_file::{DataFileId, Extent};
use crate::disk::Folder;
use crate::history::DataFiles;
use crate::index::{Entry, IndexReader, stream_places};
use crate::live::Store;
use crate::record::Commit;

impl Store {
    /// One at a time, since a large store's are megabytes.
    pub(crate) fn cover_entries(&self) -> impl Iterator<Item = Entry> {
        let ranks = |cover: &Cover| Vec::from_iter(cover.ranks.keys().copied());
        let covers: Vec<_> = self.state().covers.stored.iter().map(ranks).collect();
        covers.into_iter().enumerate().flat_map(move |(place, ranks)| {
            let entry = move |rank: Option<u32>| {
                let cover = &self.state().covers.stored[place];
                match rank {
                    Some(rank) => Entry::Covered { rank, streams: stream_places(&cover.ranks[&rank]) },
                    None => Entry::Parity { name: cover.name.clone(), streams: stream_places(&cover.parity) },
                }
            };
            ranks.into_iter().map(Some).chain([None]).map(entry)
        })
    }
}

impl Cover {
    /// Those of saves beside a commit, up to `newest`. Their bytes have not been checked. One that cannot be read is left out,
    /// and `note` hears why.
    pub(crate) fn all_in(
        folder: &Folder,
        (old, newest): (Commit, Commit),
        mut note: impl FnMut(io::Error),
    ) -> Vec<Self> {
        let (mut covers, mut ranks, mut data_files) = (Vec::new(), BTreeMap::new(), DataFiles::new(folder));
        let mut read = || -> io::Result<()> {
            let (mut index, _) = IndexReader::open(folder)?;
            // They come first.
            loop {
                match index.next()? {
                    Some(Entry::Covered { rank, streams }) => {
                        drop(ranks.insert(rank, data_files.streams(streams, &mut note)))
                    }
                    Some(Entry::Parity { name, streams }) => {
                        let (ranks, parity) = (std::mem::take(&mut ranks), data_files.streams(streams, &mut note));
                        covers.push(Self { name, ranks, parity });
                    }
                    _ => return Ok(()),
                }
            }
        };
        read().unwrap_or_else(note);
        covers.retain(|cover: &Self| {
            let own = cover.name.set.ranks.get(cover.name.place).filter(|_| cover.name.set.is_sound());
            (cover.name.save.old == old && cover.name.save.new <= newest)
                && own.is_some_and(|own| own.iter().eq(cover.ranks.keys()))
                && !cover.streams().flat_map(|streams| streams.values().flatten()).any(Extent::is_lost)
        });
        covers
    }

    /// Reads its parity and its ranks, but for the blocks that are `checked` already.
    pub(crate) fn check(&self, checked: &mut BTreeSet<(DataFileId, u64)>) -> io::Result<()> {
        let mut buffer = Vec::new();
        for extent in self.streams().flat_map(|streams| streams.values().flatten()) {
            if !checked.contains(&extent.place()) {
                extent.read(&mut buffer)?;
                checked.insert(extent.place());
            }
        }
        Ok(())
    }
}
