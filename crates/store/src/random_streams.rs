//! Streams of random bytes, for tests to store and read back.

use std::collections::BTreeMap;
use std::io;

use fastrand::Rng;
use hashferry_control::Edit;

use crate::Store;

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
        let pieces = extents.iter().map(|extent| Ok(extent.read(&mut Vec::new())?.to_vec()));
        Ok((name, pieces.collect::<io::Result<Vec<_>>>()?.concat()))
    };
    streams.into_iter().map(read).collect()
}
