//! Covers in the index, and what a survey makes of them.

use std::collections::BTreeMap;
use std::io;

use super::Cover;
use crate::data_file::Extent;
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
    /// Those of saves beside a commit, up to `newest`. Their bytes have not been checked. One that cannot be read is left out.
    pub(crate) fn all_in(folder: &Folder, (old, newest): (Commit, Commit)) -> Vec<Self> {
        let (mut covers, mut ranks, mut data_files) = (Vec::new(), BTreeMap::new(), DataFiles::new(folder));
        let mut read = || -> io::Result<()> {
            let (mut index, _) = IndexReader::open(folder)?;
            // They come first.
            loop {
                match index.next()? {
                    Some(Entry::Covered { rank, streams }) => {
                        drop(ranks.insert(rank, data_files.streams(streams, drop)))
                    }
                    Some(Entry::Parity { name, streams }) => {
                        let (ranks, parity) = (std::mem::take(&mut ranks), data_files.streams(streams, drop));
                        covers.push(Self { name, ranks, parity });
                    }
                    _ => return Ok(()),
                }
            }
        };
        let _ = read();
        covers.retain(|cover: &Self| {
            let own = cover.name.set.ranks.get(cover.name.place).filter(|_| cover.name.set.is_sound());
            (cover.name.save.old == old && cover.name.save.new <= newest)
                && own.is_some_and(|own| own.iter().eq(cover.ranks.keys()))
                && !cover.streams().flat_map(|streams| streams.values().flatten()).any(Extent::is_lost)
        });
        covers
    }

    pub(crate) fn is_parity_whole(&self) -> bool {
        let mut buffer = Vec::new();
        self.parity.values().flatten().all(|extent| extent.read(&mut buffer).is_ok())
    }
}
