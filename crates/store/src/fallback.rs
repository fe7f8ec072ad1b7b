//! What a rank keeps of its commit beneath a [save](crate::save) that has one copy.
//!
//! A buddy gets only a *mark* in place of such a save, and with the next commit the difference from the last.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use hashferry_control::{Cut, Edit};

use crate::data_file::{self, Extent, Streams};
use crate::live::{Part, Store, misuse};
use crate::names::{self, ByName};
use crate::record::Commit;
use crate::shipment::{Kind, Shipment};

/// What a rank keeps while its base is at a local save.
pub(super) struct Fallback {
    /// The rank at the last commit, as its buddy has it too.
    pub streams: Streams,
    /// The bytes of each of the base's streams that the next commit need not copy.
    spared_bytes: ByName<u64>,
}

impl Fallback {
    pub fn new(streams: Streams, base: &Streams) -> Self {
        let mut spared_bytes = ByName::<u64>::new();
        for Edit { stream, keep, .. } in difference(&streams, base).0 {
            *spared_bytes.entry(names::shared(&stream)).or_default() += keep.end - keep.start;
        }
        names::pack(&mut spared_bytes, base.len());
        Self { streams, spared_bytes }
    }
}

/// The edits that turn one state of a rank into another, and what they append. Bytes are known by where they lie, so those that
/// a tidy-up has moved are appended again.
pub(super) fn difference(old: &Streams, new: &Streams) -> (Vec<Edit>, Vec<Extent>) {
    let empty = |stream: &Arc<str>| Edit { stream: stream.to_string(), keep: 0..0, append_bytes: 0 };
    let mut edits: Vec<_> = old.keys().filter(|stream| !new.contains_key(*stream)).map(empty).collect();
    let mut appended = Vec::new();
    for (stream, extents) in new {
        let place = |extent: &Extent, byte| (extent.data_file.id, extent.block.offset, byte);
        // For each old extent, its end in its block and its start in the stream.
        let (mut known, mut length) = (BTreeMap::new(), 0);
        for extent in old.get(stream).into_iter().flatten() {
            known.insert(place(extent, extent.block.used.start), (extent.block.used.end, length));
            length += extent.bytes();
        }
        let mut edit = empty(stream);
        for extent in extents {
            let used = &extent.block.used;
            let around = known.range(place(extent, 0)..=place(extent, used.start)).next_back();
            let Some(((.., first), (_, start))) = around.filter(|(_, (end, _))| used.end <= *end) else {
                edit.append_bytes += extent.bytes();
                appended.push(extent.clone());
                continue;
            };
            let start = start + u64::from(used.start - first);
            if edit.append_bytes > 0 || edit.keep.end != start {
                edits.push(std::mem::replace(&mut edit, Edit { keep: start..start, ..empty(stream) }));
            }
            edit.keep.end += extent.bytes();
        }
        edits.push(edit);
    }
    (edits, appended)
}

impl Part {
    /// The rank at the last commit.
    pub fn committed(&self) -> &Streams {
        self.fallback.as_ref().map_or(&self.base, |fallback| &fallback.streams)
    }

    /// Returns the bytes that the save drops.
    fn settle_save(&mut self, Shipment { cut, appended, .. }: Shipment) -> u64 {
        let committed = self.fallback.take().map_or_else(|| self.base.clone(), |fallback| fallback.streams);
        let (old_lengths, edits) = (data_file::lengths(&self.base), cut.edits.clone());
        data_file::apply(&mut self.base, cut, appended);
        let (fallback, mut all_dropped) = (self.fallback.insert(Fallback::new(committed, &self.base)), 0);
        for edits in edits.chunk_by(|a, b| a.stream == b.stream) {
            let (stream, kept) = (&*edits[0].stream, edits.iter().map(|edit| edit.keep.end - edit.keep.start).sum());
            let dropped = old_lengths.get(stream).map_or(0, |old| old.saturating_sub(kept));
            // What this cut has rewritten, the next will rewrite too.
            let rewritten = dropped.min(edits.iter().map(|edit| edit.append_bytes).sum());
            fallback.spared_bytes.get_mut(stream).into_iter().for_each(|bytes| *bytes += rewritten);
            all_dropped += dropped;
        }
        all_dropped
    }

    fn uncopied_bytes(&self) -> u64 {
        let saved = self.fallback.iter().flat_map(|fallback| &fallback.spared_bytes).map(|(stream, spared)| {
            let left =
                self.deposited.get(&**stream).map(|deposited| &deposited.kept_bytes).or(self.lengths.get(stream));
            left.map_or(0, |bytes| bytes.saturating_sub(*spared))
        });
        saved.chain(self.deposited.values().map(|deposited| deposited.tail_bytes)).sum()
    }
}

impl Store {
    /// What the buddy must get for the cut that a rank has just added.
    pub fn second_copy(&self, rank: u32) -> Shipment {
        let state = self.state();
        let part = &state.parts[&rank];
        let last = part.pending.back().expect("a cut stays pending until the buddy has voted");
        let with = |kind, (edits, appended)| Shipment { kind, rank, cut: Cut { edits, ..last.cut }, appended };
        if last.kind == Kind::LocalSave {
            return with(Kind::Mark, Default::default());
        }
        let earlier = part.pending.len() - 1;
        let copied = part.pending.range(..earlier).rposition(|shipment| shipment.kind == Kind::Cut);
        if copied.map_or(earlier == 0 && part.fallback.is_none(), |place| place + 1 == earlier) {
            return last.clone();
        }
        let after = |place: usize| {
            let (mut streams, cuts) = (part.base.clone(), part.pending.range(..=place).cloned());
            cuts.for_each(|shipment| data_file::apply(&mut streams, shipment.cut, shipment.appended));
            streams
        };
        with(Kind::Cut, difference(copied.map(after).as_ref().unwrap_or(part.committed()), &after(earlier)))
    }

    /// What a commit would have to copy besides its own cut: the deposits, and what is left of local saves.
    pub fn uncopied_bytes(&self) -> u64 {
        self.state().parts.values().map(Part::uncopied_bytes).sum()
    }

    /// Folds the cuts up to a local save into the bases. What the last commit is made of stays.
    #[inline(never)]
    pub(super) fn settle_local_save(&self, save: Commit) -> io::Result<()> {
        let state = &mut *self.state();
        let (count, mut dead_bytes) = (state.take_points(save), state.drop_leaving());
        for (rank, part) in &mut state.parts {
            for shipment in Vec::from_iter(part.pending.drain(..count.min(part.pending.len()))) {
                match shipment.kind {
                    Kind::LocalSave => dead_bytes += part.settle_save(shipment),
                    Kind::Mark => {}
                    _ => return Err(misuse(format!("rank {rank} saved locally before its last cut was committed"))),
                }
            }
        }
        state.note_dead(dead_bytes);
        state.saved = Some(save);
        state.measure_covers();
        Ok(())
    }
}
