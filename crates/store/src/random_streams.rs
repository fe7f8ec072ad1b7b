//! Streams of random bytes, for tests to store and read back.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use fastrand::Rng;
use hashferry_control::{Caching, Edit};

use crate::data_file::read_all;
use crate::{CutWriter, Shipment, Store};

/// A rank's streams.
pub type Content = BTreeMap<String, Vec<u8>>;

/// Rewrites, extends, trims and drops streams. Returns the edits and their bytes.
pub fn edit(content: &mut Content, rng: &mut Rng, most_bytes: usize) -> (Vec<Edit>, Vec<u8>) {
    let (mut edits, mut all) = (Vec::new(), Vec::new());
    for stream in ["values", "layers", "journal"] {
        let old = content.remove(stream).unwrap_or_default();
        let start = rng.usize(..=old.len());
        let keep = match (stream, rng.u8(..12)) {
            ("values", _) | ("journal", 0) => 0..0,
            (_, 1) => start..rng.usize(start..=old.len()),
            _ => 0..old.len(),
        };
        let mut new = vec![0; rng.usize(..most_bytes).saturating_sub(most_bytes / 8)];
        rng.fill(&mut new);
        edits.push(Edit {
            stream: stream.into(),
            keep: keep.start as u64..keep.end as u64,
            append_bytes: new.len() as u64,
        });
        content.extend(Some((stream.into(), [&old[keep], &new].concat())).filter(|(_, bytes)| !bytes.is_empty()));
        all.extend(new);
    }
    (edits, all)
}

/// What a rank of the starting commit reads back.
pub fn restore(store: &Store, rank: u32) -> io::Result<Content> {
    let is_inherited = store.inherited_processes().is_some();
    let streams = store.resume(rank, is_inherited).map_or_else(Vec::new, |resume| resume.streams);
    let read = |(name, length): (String, u64)| {
        let extents = store.locate(rank, is_inherited, &name, 0..length).expect("the stream is as long as was said");
        Ok((name, read_all(&extents)?))
    };
    streams.into_iter().map(read).collect()
}

/// The streams that a rank deposits to, as it sees them between its cuts.
#[derive(Clone, Default)]
pub struct Shelves(Content);

impl Shelves {
    /// Extends or shortens one. `content` is that of the rank's last cut.
    pub fn deposit(
        &mut self,
        (store, rank): (&Arc<Store>, u32),
        content: &Content,
        rng: &mut Rng,
        most_bytes: usize,
    ) -> io::Result<Shipment> {
        let stream = format!("shelf {}", rng.u8(..2));
        let bytes = self.0.entry(stream.clone()).or_insert_with(|| content.get(&stream).cloned().unwrap_or_default());
        let (edit, new) = shorten_and_extend(stream, bytes, rng, most_bytes);
        let mut writer = CutWriter::of_deposit(store.clone(), rank, edit, Caching::Avoided);
        writer.write(&new).map(|()| writer.finish())
    }

    /// Reads a part of each back, and fails if the store gives other bytes.
    pub fn check(&self, store: &Store, rank: u32, rng: &mut Rng) -> io::Result<()> {
        for (stream, bytes) in &self.0 {
            let start = rng.usize(..=bytes.len());
            let end = rng.usize(start..=bytes.len());
            let extents = store.locate_deposited(rank, stream, start as u64..end as u64);
            if extents.as_deref().map(read_all).transpose()?.as_deref() != Some(&bytes[start..end]) {
                return Err(io::Error::other(format!("rank {rank} reads bytes that it did not deposit")));
            }
        }
        Ok(())
    }

    /// Like [`edit`], for a cut that also takes in most of these streams. It leaves the others out, as a journal does.
    pub fn cut(&mut self, content: &mut Content, rng: &mut Rng, most_bytes: usize) -> (Vec<Edit>, Vec<u8>) {
        let (mut edits, mut all) = edit(content, rng, most_bytes);
        for (stream, bytes) in &mut self.0 {
            if rng.u8(..4) > 0 {
                let (edit, new) = shorten_and_extend(stream.clone(), bytes, rng, most_bytes);
                edits.push(edit);
                all.extend(new);
                content.insert(stream.clone(), bytes.clone());
            }
        }
        content.retain(|_, bytes| !bytes.is_empty());
        (edits, all)
    }
}

/// Does either, both or neither. Returns the edit and its bytes.
fn shorten_and_extend(stream: String, bytes: &mut Vec<u8>, rng: &mut Rng, most_bytes: usize) -> (Edit, Vec<u8>) {
    if rng.u8(..4) == 0 {
        bytes.truncate(rng.usize(..=bytes.len()).saturating_sub(most_bytes / 8));
    }
    let mut new = vec![0; rng.usize(..most_bytes).saturating_sub(most_bytes / 3)];
    rng.fill(&mut new);
    let edit = Edit { stream, keep: 0..bytes.len() as u64, append_bytes: new.len() as u64 };
    bytes.extend(&new);
    (edit, new)
}
