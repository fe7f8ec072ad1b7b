//! Keeps a store's files and index in proportion to its streams, however many cuts it has seen.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::sync::{Arc, Mutex};
use std::thread::{Builder, JoinHandle};

use super::data_file::{self, DataFile, DataFileId, Extent};
use super::garbage;
use super::index::{Entry, IndexWriter};
use super::live::{State, Store};
use super::tiers::Tier;
use crate::bounds::{
    BLOCK_BYTES, HEAVY_FILE_WORK_BYTES, MAX_IO_THREADS, MIN_MERGE_EXTENTS, SMALL_EXTENT_BYTES, TIDY_SLACK_BYTES,
    TINY_EXTENT_BYTES,
};
use crate::mutation::Mutation;
use crate::shares::in_shares;
use crate::transfer::fit_buffer;

/// Each attempt begins files of its own, and each file takes a descriptor. Past so many, the small ones are merged.
const SPARE_DATA_FILES: usize = 48;

/// Shedding frees files in so many steps, so that few lie beside their copies at once.
const SHEDDING_STEPS: usize = 4;

/// On a tight disk, a file is copied once one part in so many of it is garbage.
const TIGHT_GARBAGE_PARTS: u64 = 8;

/// Whether it is a file of deposits to which only its tier and the list of data files refer.
fn is_spent(tier: &Tier, data_file: &Arc<DataFile>) -> bool {
    matches!(tier, Tier::Deposited { .. }) && Arc::strong_count(data_file) == 2
}

/// Nothing moves out of these. They stay anyway, and parity would be made again for what had moved.
fn covered_data_files(state: &State) -> BTreeSet<DataFileId> {
    state.covers.streams().flat_map(|streams| streams.values().flatten()).map(|extent| extent.data_file.id).collect()
}

/// What is in use of each data file that would go if that were copied.
fn movable_bytes(state: &State) -> BTreeMap<DataFileId, u64> {
    let mut live_bytes = BTreeMap::<DataFileId, u64>::new();
    for part in state.parts.values() {
        let pending = part.pending.iter().flat_map(|shipment| &shipment.appended);
        for extent in part.base.values().flatten().chain(pending) {
            *live_bytes.entry(extent.data_file.id).or_default() += extent.bytes();
        }
    }
    // Such a data file stays anyway, and the buddy would be sent again what had moved out of it.
    let fallbacks = state.parts.values().flat_map(|part| &part.fallback);
    for extent in fallbacks.flat_map(|fallback| fallback.streams.values().flatten()) {
        live_bytes.remove(&extent.data_file.id);
    }
    covered_data_files(state).iter().for_each(|id| _ = live_bytes.remove(id));
    state.tiers.values().for_each(|data_file| _ = live_bytes.remove(&data_file.id));
    live_bytes
}

/// Takes the bytes of a run of extents that move, and puts them in as few blocks as can hold them.
struct MovedBlocks<'a> {
    store: &'a Store,
    extents: Vec<Extent>,
    /// Those that have no block yet.
    missing_bytes: u64,
}

impl Write for MovedBlocks<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.extents.last().is_none_or(|last| last.block.used.end == last.block.bytes) {
            let block_bytes = self.missing_bytes.min(BLOCK_BYTES as u64);
            self.extents.push(self.store.reserve(Tier::Moved, block_bytes as u32, 1)?);
            self.missing_bytes -= block_bytes;
        }
        let open = self.extents.last_mut().expect("one has room");
        open.fill(bytes).map(|rest| bytes.len() - rest.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Store {
    /// Whether enough has piled up to pay for a new snapshot.
    pub(super) fn is_untidy(&self, index: &IndexWriter) -> bool {
        let state = self.state();
        let least_bytes = TIDY_SLACK_BYTES.max(index.snapshot_bytes);
        // Until the attempt's first commit, the files that it began with must stay.
        let is_crowded =
            state.origin.is_empty() && state.data_files.len() > state.tidy_data_files + SPARE_DATA_FILES / 2;
        // Earlier tidy-ups have passed over their garbage, and forgotten it.
        let spent_bytes =
            state.tiers.iter().filter(|(tier, data_file)| is_spent(tier, data_file)).map(|tier| tier.1.bytes());
        let is_lost_and_unused =
            |data_file: &Arc<DataFile>| data_file.file.is_lost() && Arc::strong_count(data_file) == 1;
        is_crowded
            || state.data_files.values().any(is_lost_and_unused)
            || spent_bytes.sum::<u64>() > least_bytes.max(state.live_bytes / 8)
            || state.dead_bytes > least_bytes.max(state.live_bytes / 4)
            || index.bytes() - index.snapshot_bytes > least_bytes
    }

    /// Copies what is left of mostly dead data files, and merges small extents. Only a checkpoint makes that count.
    pub(super) fn compact(&self) -> io::Result<()> {
        self.move_out_of(&self.sparse_data_files())?;
        let state = &mut *self.state();
        (state.dead_bytes, state.is_compacted) = (0, true);
        // A data file can die only once its tier has left it. Small ones stay, or their number would have no bound.
        let least_bytes = TIDY_SLACK_BYTES.max(state.live_bytes / 32);
        state.tiers.retain(|tier, data_file| match tier {
            // What is left of it will soon go too, and is not worth a copy.
            Tier::Deposited { .. } => !is_spent(tier, data_file),
            _ => data_file.bytes() < least_bytes,
        });
        Ok(())
    }

    /// What its files take beyond its streams and its cover.
    pub(super) fn garbage_bytes(&self) -> u64 {
        let state = self.state();
        state
            .data_files
            .values()
            .map(|data_file| data_file.occupied_bytes())
            .sum::<u64>()
            .saturating_sub(state.live_bytes + state.covers.sizes.parity_bytes + state.covers.sizes.outdated_bytes)
    }

    /// Lets all files die that no deposits go to.
    pub(super) fn leave_tiers(&self) {
        self.state()
            .tiers
            .retain(|tier, data_file| matches!(tier, Tier::Deposited { .. }) && !is_spent(tier, data_file));
    }

    /// Copies what is left of the data files with most garbage, as far as that fits in so many bytes. Returns whether there
    /// were any.
    pub(super) fn squeeze(&self, mut room_bytes: u64) -> io::Result<bool> {
        let state = self.state();
        let with_size = |(id, bytes): (DataFileId, u64)| (id, bytes, state.data_files[&id].occupied_bytes());
        let mut movable: Vec<_> = movable_bytes(&state).into_iter().map(with_size).collect();
        drop(state);
        movable.retain(|(_, bytes, all_bytes)| *bytes < all_bytes - all_bytes / TIGHT_GARBAGE_PARTS);
        movable.sort_by_key(|(_, bytes, all_bytes)| 1000 * bytes / all_bytes);
        movable.retain(|(_, bytes, _)| room_bytes.checked_sub(*bytes).map(|rest| room_bytes = rest).is_some());
        self.move_out_of(&movable.iter().map(|(id, ..)| *id).collect()).map(|()| !movable.is_empty())
    }

    /// Waits until the blocks of the files that it has removed are free.
    pub(super) fn finish_freeing(&self) {
        drop(self.freeing.lock().expect("only the disk thread takes it").take().map(JoinHandle::join));
    }

    /// Frees the ranks of the starting commit that are no longer kept here, if they would take much of the room of the
    /// next commit. Call once their new keepers have sealed them, and before any cut.
    #[inline(never)]
    pub(super) fn shed(&self, index: &mut IndexWriter, is_room_short: bool) -> io::Result<()> {
        let emptied = self.forget_surplus(is_room_short);
        for data_files in emptied.chunks(emptied.len().div_ceil(SHEDDING_STEPS).max(1)) {
            self.move_out_of(&data_files.iter().copied().collect())?;
            let mut state = self.state();
            state.origin = state.parts.iter().map(|(rank, part)| (*rank, part.base.clone())).collect();
            drop(state);
            *index = self.checkpoint()?;
            self.remove_garbage()?;
        }
        Ok(())
    }

    /// Returns the data files of which those ranks took over a fifth. A smaller surplus goes with the next commit, and so does
    /// one beside a local save.
    fn forget_surplus(&self, is_room_short: bool) -> Vec<DataFileId> {
        let state = &mut *self.state();
        let mut freed = BTreeMap::<DataFileId, u64>::new();
        let surplus = state.origin.iter().filter(|(rank, _)| !state.parts.contains_key(rank));
        for extent in surplus.flat_map(|(_, streams)| streams.values().flatten()) {
            *freed.entry(extent.data_file.id).or_default() += extent.bytes();
        }
        if (4 * freed.values().sum::<u64>() <= state.live_bytes && !is_room_short) || state.saved.is_some() {
            return Vec::new();
        }
        state.origin.retain(|rank, _| state.parts.contains_key(rank));
        let (emptied, rest): (Vec<_>, Vec<_>) =
            freed.into_iter().partition(|(id, bytes)| 5 * bytes > state.data_files[id].bytes());
        state.dead_bytes += rest.iter().map(|(_, bytes)| bytes).sum::<u64>();
        emptied.into_iter().map(|(id, _)| id).collect()
    }

    fn move_out_of(&self, sparse: &BTreeSet<DataFileId>) -> io::Result<()> {
        let (covered, mut buffer) = (covered_data_files(&self.state()), Vec::new());
        for rank in self.ranks() {
            // Only this thread changes a base, so the copying needs no lock.
            let mut base = self.state().parts[&rank].base.clone();
            for extents in base.values_mut() {
                *extents = self.compact_stream(extents, [sparse, &covered], &mut buffer)?;
            }
            self.state().parts.get_mut(&rank).expect("parts stay for the attempt").base = base;
        }
        Ok(())
    }

    /// The data files that no tier fills any more, and that are over half garbage, or the smallest of too many.
    fn sparse_data_files(&self) -> BTreeSet<DataFileId> {
        let state = self.state();
        let live_bytes = movable_bytes(&state);
        let is_sparse = |(id, bytes): &(DataFileId, u64)| 2 * bytes < state.data_files[id].bytes();
        let (sparse, mut rest): (Vec<_>, Vec<_>) = live_bytes.into_iter().partition(is_sparse);
        rest.sort_by_key(|(_, bytes)| *bytes);
        rest.truncate(if rest.len() > SPARE_DATA_FILES { rest.len() - SPARE_DATA_FILES / 2 } else { 0 });
        sparse.into_iter().chain(rest).map(|(id, _)| id).collect()
    }

    fn compact_stream(
        &self,
        extents: &[Extent],
        [sparse, covered]: [&BTreeSet<DataFileId>; 2],
        buffer: &mut Vec<u8>,
    ) -> io::Result<Box<[Extent]>> {
        let is_stranded = |extent: &Extent| sparse.contains(&extent.data_file.id);
        let young: Vec<_> = self.state().tiers.values().map(|data_file| data_file.id).collect();
        let least_bytes =
            |extent: &Extent| if young.contains(&extent.data_file.id) { TINY_EXTENT_BYTES } else { SMALL_EXTENT_BYTES };
        let is_small = |extent: &Extent| extent.bytes() < least_bytes(extent).into();
        let could_move = |it: &Extent| is_stranded(it) || (is_small(it) && !covered.contains(&it.data_file.id));
        let mut compacted = Vec::new();
        for run in extents.chunk_by(|left, right| could_move(left) && could_move(right)) {
            if (run.len() < MIN_MERGE_EXTENTS && !run.iter().any(is_stranded)) || run.iter().any(Extent::is_lost) {
                compacted.extend_from_slice(run);
                continue;
            }
            let missing_bytes = data_file::length(run);
            let buffer = fit_buffer(buffer, missing_bytes);
            let blocks = MovedBlocks { store: self, extents: Vec::new(), missing_bytes };
            let mut merged = BufWriter::with_capacity(missing_bytes.min(buffer.len() as u64) as usize, blocks);
            for extent in run {
                extent.copy_to(&mut merged, buffer)?;
                extent.vacate();
            }
            compacted.extend(merged.into_inner()?.extents);
        }
        Ok(compacted.into())
    }

    /// Writes a new index.
    pub(super) fn checkpoint(&self) -> io::Result<IndexWriter> {
        self.sync_data()?;
        let (origin_ranks, settled, logged) = {
            let state = self.state();
            let is_apart = |rank: &u32| state.settled != self.started_from || !state.parts.contains_key(rank);
            (state.origin.keys().copied().filter(is_apart).collect::<Vec<_>>(), state.settled, state.logged)
        };
        let origins =
            origin_ranks.iter().map(|&rank| Entry::whole(rank, self.started_from, false, &self.state().origin[&rank]));
        let mut leaving_ranks: Vec<_> = self.state().leaving.keys().copied().collect();
        leaving_ranks.retain(|_| self.inherited_save().is_none() || !Mutation::DropInheritedSave.is_active());
        let save = self.save.as_ref().map(|save| save.at);
        let leaving = leaving_ranks.iter().map(|&rank| Entry::whole(rank, save, false, &self.state().leaving[&rank]));
        let parts = self.ranks().into_iter().flat_map(|rank| {
            let state = self.state();
            let (part, at) = (&state.parts[&rank], settled.filter(|_| state.parts[&rank].late_copy.is_none()));
            let committed = Entry::whole(rank, at, part.fallback.is_none(), part.committed());
            let saved = part.fallback.as_ref().map(|_| Entry::whole(rank, state.saved, true, &part.base));
            drop(state);
            [committed].into_iter().chain(saved).chain(self.cut_entries(rank, 0..logged))
        });
        IndexWriter::replace(&self.folder, self.epoch, self.cover_entries().chain(origins).chain(leaving).chain(parts))
    }

    /// Deletes the data files that nothing refers to. Call after a checkpoint, once the old index can no longer be put back.
    pub(super) fn remove_garbage(&self) -> io::Result<()> {
        let names = self.folder.list()?;
        // A data file that is being made has a name, and is not yet known.
        let making = self.last_data_file.lock().expect("no thread panics while it makes a data file");
        let mut state = self.state();
        // What a commit is made of stays, whatever the count of references says.
        let extents = state.all_streams().flat_map(|streams| streams.values().flatten());
        let needed: BTreeSet<_> = extents.map(|extent| extent.data_file.id).collect();
        let (unused, used): (BTreeMap<_, _>, _) = std::mem::take(&mut state.data_files)
            .into_iter()
            .partition(|(id, data_file)| Arc::strong_count(data_file) == 1 && !needed.contains(id));
        state.data_files = used;
        if std::mem::take(&mut state.is_compacted) {
            state.tidy_data_files = state.data_files.len();
        }
        let named = names.iter().filter_map(|name| Some((name, DataFileId::from_name(name)?)));
        let spare: Vec<_> = named.filter(|(_, id)| !state.data_files.contains_key(id)).collect();
        // Freeing a large file is slow, and ranks must not wait for it.
        let once_named = std::mem::take(&mut state.once_named);
        drop((state, making));
        let is_garbage = |(name, id): &(&String, _)| {
            unused.contains_key(id) || once_named.contains(id) || garbage::is_own_data_file(&self.folder, name)
        };
        let mut garbage = spare.into_iter().filter(is_garbage).map(|(name, _)| name).collect::<Vec<_>>().into_iter();
        // A file that is open loses its name at once, and its blocks when it is closed.
        let is_heavy = unused.values().map(|data_file| data_file.bytes()).sum::<u64>() >= HEAVY_FILE_WORK_BYTES;
        let open = is_heavy.then_some(unused);
        garbage.try_for_each(|name| match self.folder.remove(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        })?;
        open.into_iter().for_each(|data_files| self.close_apart(data_files.into_values()));
        Ok(())
    }

    /// Closes files on other threads, so that the next commit need not wait for that.
    fn close_apart(&self, data_files: impl Iterator<Item = Arc<DataFile>>) {
        let data_files = Vec::from_iter(data_files.map(|data_file| Mutex::new(Some(data_file))));
        let close =
            |share: &[Mutex<Option<_>>]| share.iter().for_each(|one| drop(one.lock().map(|mut one| one.take())));
        self.finish_freeing();
        let mut freeing = self.freeing.lock().expect("only the disk thread takes it");
        // If no thread can be had, they are dropped here.
        *freeing = Builder::new().spawn(move || drop(in_shares(&data_files, MAX_IO_THREADS, close))).ok();
    }
}
