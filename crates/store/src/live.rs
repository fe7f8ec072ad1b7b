//! The store of one attempt, to which several threads add cuts while one syncs and settles them.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;

use hashferry_control::{Cut, Edit, Level, Resume};
use serde::{Deserialize, Serialize};

use super::annex::ANNEX;
use super::data_file::{self, Block, DataFile, DataFileId, Extent, Streams};
use super::disk::Folder;
use super::fallback::Fallback;
use super::index::{Entry, places};
use super::late_copy::LateCopy;
use super::losses::Losses;
use super::parity::{Cover, Covers};
use super::record::{Commit, Epoch};
use super::save::{Resumed, number_beside};
use super::shipment::{Kind, Shipment};
use super::tiers::Tier;
use crate::bounds::{HEAVY_FILE_WORK_BYTES, MAX_IO_THREADS};
use crate::check::Trust;
use crate::deposits::Deposited;
use crate::fetch::Difference;
use crate::mutation::Mutation;
use crate::names::{self, ByName};
use crate::shares::in_shares;
use crate::stock::Held;

/// Where the ranks cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Point {
    pub safe_point: u64,
    pub round: u64,
    /// The newest order that they had obeyed there.
    pub obeyed: u64,
    pub level: Level,
    /// They do no work until it is committed.
    pub is_awaited: bool,
}

#[derive(Default)]
pub(super) struct Part {
    /// The state at the newest commit, or at a local save since.
    pub base: Streams,
    /// In the latter case.
    pub fallback: Option<Fallback>,
    /// The cuts since.
    pub pending: VecDeque<Shipment>,
    /// Each stream's length after the last of them.
    pub lengths: ByName<u64>,
    /// The streams that have had deposits since the last cut that edited them.
    pub deposited: BTreeMap<String, Deposited>,
    pub late_copy: Option<LateCopy>,
}

#[derive(Default)]
pub(super) struct State {
    /// Ranks as they were at the commit that the attempt started from, kept until it has made its own.
    pub origin: BTreeMap<u32, Streams>,
    /// The same for the ranks of the save that it goes on from, if other machines are to hold them. Until the attempt's first
    /// cut is settled, those may not have stored them. Of a save that a resize inherits, all ranks are here.
    pub leaving: BTreeMap<u32, Streams>,
    /// The blocks of the stock, by the machine that they came from, until all ranks are fetched.
    pub stocked: BTreeMap<u16, Held<Extent>>,
    /// Ranks of a save that have been fetched as differences, until their ranks of the commit are here too.
    pub differences: Vec<Difference>,
    pub parts: BTreeMap<u32, Part>,
    pub covers: Covers,
    pub trust: Trust,
    /// The commit that the parts' bases are at.
    pub settled: Option<Commit>,
    /// The local save that they are at instead, if they have a fallback.
    pub saved: Option<Commit>,
    /// The uncommitted points, each with the number of parts that have reached it.
    schedule: VecDeque<(Point, usize)>,
    /// How many of them are in the index.
    pub logged: usize,
    /// The safe point of the last record in the ledger, if this attempt has cut there.
    pub recorded: u64,
    pub data_files: BTreeMap<DataFileId, Arc<DataFile>>,
    /// Those of the index that the attempt found. They are the job's, even if their labels are damaged.
    pub once_named: Vec<DataFileId>,
    pub tiers: BTreeMap<Tier, Arc<DataFile>>,
    /// The furthest safe point at which a cut has begun to arrive.
    pub last_begun: u64,
    pub has_unsynced_names: bool,
    pub live_bytes: u64,
    /// Dropped from streams by cuts since the last tidy-up.
    pub dead_bytes: u64,
    /// The same since the last look for holes, and how many looks have since found files in use.
    pub unfreed_bytes: u64,
    pub busy_looks: u32,
    /// How many data files the last tidy-up left, and whether one is under way.
    pub tidy_data_files: usize,
    pub is_compacted: bool,
    /// See [`Store::commit_progress`].
    commit_progress: u64,
    is_closed: bool,
}

impl State {
    pub fn part(&mut self, rank: u32) -> io::Result<&mut Part> {
        self.parts.get_mut(&rank).ok_or_else(|| not_kept(rank))
    }

    /// Those of every commit and save that it keeps.
    pub fn all_streams(&self) -> impl Iterator<Item = &Streams> {
        let fallbacks = self.parts.values().flat_map(|part| &part.fallback).map(|fallback| &fallback.streams);
        let bases = self.parts.values().map(|part| &part.base);
        self.origin.values().chain(self.leaving.values()).chain(fallbacks).chain(bases).chain(self.covers.streams())
    }

    pub fn note_dead(&mut self, bytes: u64) {
        self.dead_bytes += bytes;
        self.unfreed_bytes += bytes;
    }

    pub fn points_up_to(&self, safe_point: u64) -> impl Iterator<Item = &Point> {
        self.schedule.iter().map(|(point, _)| point).take_while(move |point| point.safe_point <= safe_point)
    }

    /// Returns their bytes.
    pub fn drop_leaving(&mut self) -> u64 {
        std::mem::take(&mut self.leaving).values().map(bytes).sum()
    }

    /// Takes the points up to this one off the schedule, and returns how many they are.
    pub fn take_points(&mut self, last: Commit) -> usize {
        let count = self.points_up_to(last.safe_point).count();
        self.schedule.drain(..count);
        self.logged = self.logged.saturating_sub(count);
        count
    }
}

fn attempt_is_over() -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "the attempt is over")
}

fn not_kept(rank: u32) -> io::Error {
    misuse(format!("rank {rank} is not kept here"))
}

pub struct Store {
    pub(super) folder: Folder,
    pub epoch: Epoch,
    pub(super) processes: u32,
    /// The commit that the attempt started from.
    pub started_from: Option<Commit>,
    /// The save beside it from which the ranks go on, if they do.
    pub save: Option<Resumed>,
    state: Mutex<State>,
    /// The last number given to a data file. It is held while one is made, and the state is not, since a disk may hang.
    pub(super) last_data_file: Mutex<u64>,
    pub(super) written_bytes: Arc<AtomicU64>,
    /// The thread that frees the files which the last checkpoint has removed.
    pub(super) freeing: Mutex<Option<JoinHandle<()>>>,
    pub(super) losses: Losses,
}

/// The error for a rank that has broken the contract.
pub fn misuse(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message)
}

/// What to say of a rank whose cut would not fit the others'.
pub fn uneven_safe_points(safe_point: u64, round: u64, other_round: u64) -> String {
    format!(
        "reached safe point {safe_point} after round {round}, and another after round {other_round}; \
         all ranks must pass the same safe points"
    )
}

pub(super) fn bytes(streams: &Streams) -> u64 {
    streams.values().map(|extents| data_file::length(extents)).sum()
}

impl Store {
    pub(super) fn new(
        folder: Folder,
        epoch: Epoch,
        processes: u32,
        (started_from, save): (Option<Commit>, Option<Resumed>),
        (origin, covers): (BTreeMap<u32, Streams>, Vec<Cover>),
        written_bytes: Arc<AtomicU64>,
    ) -> Self {
        let extents = origin.values().chain(covers.iter().flat_map(Cover::streams)).flat_map(Streams::values).flatten();
        for Extent { data_file, block } in extents.clone() {
            data_file.file.shrinkage.note_write(block.offset + u64::from(block.bytes));
        }
        let data_files = extents.map(|extent| (extent.data_file.id, extent.data_file.clone())).collect();
        let state = Mutex::new(State { origin, data_files, covers: Covers::of(covers), ..State::default() });
        Self {
            folder,
            epoch,
            processes,
            started_from,
            save,
            state,
            last_data_file: Mutex::default(),
            freeing: Mutex::default(),
            losses: Losses::default(),
            written_bytes,
        }
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics with the store locked")
    }

    /// Starts to take the cuts of these ranks.
    pub(super) fn admit(&self, ranks: &[u32]) {
        let state = &mut *self.state();
        (state.settled, state.saved) = (self.continued_commit(), self.local_save());
        state.stocked.clear();
        let first_beside = self.started_from.map_or(0, |old| number_beside(old, 0));
        let mut beside = state.origin.split_off(&first_beside);
        for &rank in ranks {
            let is_held = self.own_save().is_some_and(|save| save.ranks.binary_search(&rank).is_ok());
            let mut saved = is_held.then(|| beside.remove(&(first_beside + rank))).flatten();
            let base = match self.resize() {
                Some(_) => saved.take(),
                None => state.settled.and(state.origin.get(&rank).cloned()),
            };
            let is_lost = self.save.as_ref().is_some_and(|save| save.uncommitted.binary_search(&rank).is_ok());
            let late_copy = if is_lost { LateCopy::Lost } else { LateCopy::Awaited };
            let late_copy = (base.is_none() && state.settled.is_some()).then_some(late_copy);
            let (mut base, mut fallback) = (base.unwrap_or_default(), None);
            if let Some(saved) = saved {
                (fallback, base) = (Some(Fallback::new(base, &saved)), saved);
            }
            let lengths = data_file::lengths(&base);
            state.live_bytes += lengths.values().sum::<u64>();
            state.parts.insert(rank, Part { base, fallback, lengths, late_copy, ..Part::default() });
        }
        state.list_unchecked();
        state.measure_covers();
        if self.save.is_some() && !Mutation::DropMovedSave.is_active() {
            state.leaving = beside.into_iter().map(|(number, streams)| (number - first_beside, streams)).collect();
        }
    }

    /// Refuses all later writes, from threads of this attempt that have not yet ended.
    pub(super) fn close(&self) {
        self.state().is_closed = true;
    }

    /// Adds a shipment that was made in `epoch`. Returns whether there is now more to vote for.
    ///
    /// # Errors
    /// `InvalidInput` if the solver has broken the rules of cutting.
    pub fn add_cut(&self, epoch: Epoch, mut shipment: Shipment) -> io::Result<bool> {
        let state = &mut *self.state();
        if epoch != self.epoch && !Mutation::SkipEpochCheck.is_active() {
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, "a cut of an older attempt"));
        }
        let level = match shipment.kind {
            Kind::Deposit(_) => return state.add_deposit(shipment).map(|()| false),
            Kind::Whole => return state.add_late_copy(shipment).map(|()| false),
            Kind::Mend => return self.mend(state, shipment),
            Kind::Mark if !shipment.cut.edits.is_empty() => return Err(misuse("a mark has edits".into())),
            Kind::LocalSave | Kind::Mark => Level::LocalSave,
            Kind::Cut => Level::Commit,
        };
        state.fold_deposits(&mut shipment)?;
        let (rank, Cut { safe_point, round, obeyed, awaited, .. }) = (shipment.rank, shipment.cut.clone());
        let parts = state.parts.len();
        let part = state.parts.get_mut(&rank).ok_or_else(|| not_kept(rank))?;
        let place = part.pending.len();
        if place == state.schedule.len() {
            let last = state.schedule.back().map(|(point, _)| point.safe_point);
            if Some(safe_point) <= last.or(state.settled.map(|commit| commit.safe_point)) {
                return Err(misuse(format!("rank {rank} cut at safe point {safe_point}, which it had passed")));
            }
            state.schedule.push_back((Point { safe_point, round, obeyed, level, is_awaited: awaited }, 0));
        }
        let (point, arrived) = &mut state.schedule[place];
        if point.safe_point != safe_point {
            let other = point.safe_point;
            return Err(misuse(format!("rank {rank} cut at safe point {safe_point}, where another cut at {other}")));
        }
        if point.round != round {
            return Err(misuse(format!("rank {rank} {}", uneven_safe_points(safe_point, round, point.round))));
        }
        if point.level != level {
            return Err(misuse(format!(
                "at safe point {safe_point}, only one of rank {rank} and another has committed"
            )));
        }
        let streams = part.lengths.len();
        for edits in shipment.cut.edits.chunk_by(|a, b| a.stream == b.stream) {
            let stream = edits[0].stream.as_str();
            let (old_bytes, mut new_bytes) = (part.lengths.get(stream).copied().unwrap_or(0), 0);
            for Edit { keep, append_bytes, .. } in edits {
                if keep.start > keep.end || keep.end > old_bytes {
                    return Err(misuse(format!(
                        "rank {rank} keeps bytes {keep:?} of {stream:?}, which has {old_bytes}"
                    )));
                }
                new_bytes += keep.end - keep.start + append_bytes;
            }
            state.live_bytes = state.live_bytes + new_bytes - old_bytes;
            names::set(&mut part.lengths, stream, Some(new_bytes).filter(|bytes| *bytes > 0));
        }
        if part.lengths.len() != streams {
            names::pack(&mut part.lengths, shipment.cut.edits.len());
        }
        if level == Level::Commit {
            part.fold_late_copy(&mut shipment)?;
        }
        part.pending.push_back(shipment);
        *arrived += 1;
        Ok(*arrived == parts || Mutation::VoteEarly.is_active())
    }

    /// The uncommitted points that every part has reached.
    pub(super) fn ready_points(&self) -> Vec<Point> {
        let state = self.state();
        let is_ready =
            |(_, arrived): &&(Point, usize)| *arrived == state.parts.len() || Mutation::VoteEarly.is_active();
        state.schedule.iter().take_while(is_ready).map(|(point, _)| *point).collect()
    }

    /// The index entries for some of a rank's pending cuts.
    pub(super) fn cut_entries(&self, rank: u32, places_in_schedule: Range<usize>) -> Vec<Entry> {
        let entry = |shipment: &Shipment| Entry::Cut {
            rank,
            processes: self.processes,
            cut: shipment.cut.clone(),
            appended: places(&shipment.appended),
        };
        let state = self.state();
        let pending = state.parts[&rank].pending.iter().take(places_in_schedule.end).skip(places_in_schedule.start);
        pending.filter(|shipment| shipment.kind != Kind::Mark).map(entry).collect()
    }

    pub(super) fn ranks(&self) -> Vec<u32> {
        self.state().parts.keys().copied().collect()
    }

    /// Makes durable every block that a cut has or is expected to need, and the names of the data files.
    pub(super) fn sync_data(&self) -> io::Result<()> {
        let (data_files, has_unsynced_names) = {
            let mut state = self.state();
            (state.data_files.values().cloned().collect::<Vec<_>>(), std::mem::take(&mut state.has_unsynced_names))
        };
        let due: Vec<_> = data_files.into_iter().filter(|data_file| data_file.needs_sync()).collect();
        let sync = |data_files: &[Arc<DataFile>]| {
            data_files.iter().try_for_each(|data_file| data_file.sync().map(|()| self.note_sync()))
        };
        match due.iter().map(|data_file| data_file.bytes()).sum::<u64>() < HEAVY_FILE_WORK_BYTES {
            true => sync(&due)?,
            false => in_shares(&due, MAX_IO_THREADS, sync).into_iter().collect::<io::Result<()>>()?,
        }
        self.fail_unless_losses_can_be_mended()?;
        if has_unsynced_names { self.folder.sync() } else { Ok(()) }
    }

    /// Folds the cuts up to a reported commit into the bases. What they replace becomes garbage.
    pub(super) fn settle(&self, commit: Commit) {
        self.settle_beside_origin(commit);
        let state = &mut *self.state();
        for (rank, streams) in std::mem::take(&mut state.origin) {
            let is_continued = self.old_processes().is_none() && state.parts.contains_key(&rank);
            state.note_dead(if is_continued { 0 } else { bytes(&streams) });
        }
    }

    /// The same for the save of a resize, which does not replace the commit that the attempt started from.
    pub(super) fn settle_beside_origin(&self, commit: Commit) {
        let state = &mut *self.state();
        let count = state.take_points(commit);
        (state.settled, state.saved) = (Some(commit), None);
        let mut dead_bytes = state.drop_leaving();
        for part in state.parts.values_mut() {
            part.late_copy = None;
            dead_bytes += part.fallback.take().map_or(0, |fallback| bytes(&fallback.streams));
            let mut bytes_in = bytes(&part.base);
            for shipment in part.pending.drain(..count.min(part.pending.len())) {
                bytes_in += data_file::length(&shipment.appended);
                data_file::apply(&mut part.base, shipment.cut, shipment.appended);
            }
            dead_bytes += bytes_in - bytes(&part.base);
        }
        state.note_dead(dead_bytes + state.covers.sizes.outdated_bytes + state.covers.sizes.parity_bytes);
        state.drop_covers(0);
    }

    /// A count that rises for as long as the oldest uncommitted cut is being stored or synced. Deposits and later cuts bring
    /// no commit nearer, and can go on while a disk hangs.
    pub fn commit_progress(&self) -> u64 {
        self.state().commit_progress
    }

    /// A block of the cut at this safe point is about to be written.
    pub(super) fn note_block_of(&self, safe_point: u64) {
        let state = &mut *self.state();
        state.commit_progress +=
            u64::from(state.schedule.front().is_none_or(|(oldest, _)| safe_point <= oldest.safe_point));
    }

    /// A stop may wait for a check or for parity. Fails once those are of no more use.
    pub(super) fn note_progress(&self) -> io::Result<()> {
        let state = &mut *self.state();
        state.commit_progress += 1;
        if state.is_closed { Err(attempt_is_over()) } else { Ok(()) }
    }

    fn note_sync(&self) {
        let state = &mut *self.state();
        state.commit_progress += u64::from(
            state.logged == 0 && state.schedule.front().is_some_and(|(_, arrived)| *arrived == state.parts.len()),
        );
    }

    /// Whether some cut has yet to be settled.
    pub fn has_open_cuts(&self) -> bool {
        !self.state().schedule.is_empty()
    }

    /// What the streams take, with their deposits.
    pub fn live_bytes(&self) -> u64 {
        self.state().live_bytes
    }

    /// The P of the save that the ranks inherit from, or else of the starting commit, if that was another.
    pub fn old_processes(&self) -> Option<u32> {
        self.inherited_save().or(self.started_from).map(|commit| commit.processes).filter(|old| *old != self.processes)
    }

    /// The save that the ranks go on from, if it is at their own P.
    fn own_save(&self) -> Option<&Resumed> {
        self.save.as_ref().filter(|save| save.at.processes == self.processes)
    }

    /// That of the old ranks, if they inherit from one.
    pub fn inherited_save(&self) -> Option<Commit> {
        self.save.as_ref().map(|save| save.at).filter(|save| save.processes != self.processes)
    }

    /// The save that the ranks go on from, if it is of a resize.
    pub(super) fn resize(&self) -> Option<Commit> {
        self.old_processes().and(self.own_save()).map(|save| save.at)
    }

    /// The same if it is not.
    fn local_save(&self) -> Option<Commit> {
        self.save.as_ref().map(|save| save.at).filter(|_| self.old_processes().is_none())
    }

    /// The commit or the save at this P from which the ranks go on, if there is one.
    pub fn resumed_from(&self) -> Option<Commit> {
        self.local_save().or(self.continued_commit())
    }

    /// Whether the attempt has made a commit or a save.
    pub(super) fn has_saved(&self) -> bool {
        let state = self.state();
        state.saved.or(state.settled).is_some_and(|newest| newest.epoch == self.epoch)
    }

    fn continued_commit(&self) -> Option<Commit> {
        self.resize().or(self.started_from.filter(|commit| commit.processes == self.processes))
    }

    /// The P of the ranks that they inherit from, if they do.
    pub fn inherited_processes(&self) -> Option<u32> {
        self.old_processes().filter(|_| self.own_save().is_none())
    }

    /// What a rank resumes from. With `inherited`, a rank of the starting commit or of its save, whose P was another.
    pub fn resume(&self, rank: u32, inherited: bool) -> Option<Resume> {
        let old = || self.inherited_save().or(self.old_processes().and(self.started_from));
        let commit = if inherited { old() } else { self.resumed_from() }?;
        let (state, is_provisional) = (self.state(), self.resize().is_some());
        let streams = match (inherited, self.save.is_some()) {
            (true, _) => self.old_ranks(&state).get(&rank)?,
            (false, true) => &state.parts.get(&rank)?.base,
            (false, false) => state.origin.get(&rank)?,
        };
        let streams = streams.iter().filter(|(name, _)| ***name != *ANNEX);
        let streams = streams.map(|(name, extents)| (name.to_string(), data_file::length(extents))).collect();
        Some(Resume { safe_point: commit.safe_point, round: commit.round, streams, is_provisional })
    }

    fn old_ranks<'s>(&self, state: &'s State) -> &'s BTreeMap<u32, Streams> {
        if self.inherited_save().is_some() { &state.leaving } else { &state.origin }
    }

    /// Where a range of a committed stream lies, if the stream has it.
    pub fn locate(&self, rank: u32, inherited: bool, stream: &str, range: Range<u64>) -> Option<Vec<Extent>> {
        let state = self.state();
        let streams = if inherited { self.old_ranks(&state).get(&rank)? } else { &state.parts.get(&rank)?.base };
        let extents = data_file::slice(streams.get(stream).map_or(&[], |extents| extents), range.clone());
        (Some(data_file::length(&extents)) == range.end.checked_sub(range.start)).then_some(extents)
    }

    /// Room for a block that is yet to be written.
    pub(super) fn reserve(&self, tier: Tier, bytes: u32, alignment: u64) -> io::Result<Extent> {
        let data_file = self.data_file_for(tier)?;
        self.written_bytes.fetch_add(bytes.into(), Relaxed);
        Ok(Extent {
            block: Block { offset: data_file.reserve(bytes, alignment), bytes, checksum: 0, used: 0..0 },
            data_file,
        })
    }

    pub(super) fn data_file_for(&self, tier: Tier) -> io::Result<Arc<DataFile>> {
        self.data_file_of(tier)?.map_or_else(|| self.open_tier(tier), Ok)
    }

    fn data_file_of(&self, tier: Tier) -> io::Result<Option<Arc<DataFile>>> {
        let state = self.state();
        if state.is_closed {
            return Err(attempt_is_over());
        }
        Ok(state.tiers.get(&tier).filter(|data_file| !data_file.file.is_lost()).cloned())
    }

    fn open_tier(&self, tier: Tier) -> io::Result<Arc<DataFile>> {
        let mut number = self.last_data_file.lock().expect("no thread panics while it makes a data file");
        if let Some(data_file) = self.data_file_of(tier)? {
            return Ok(data_file);
        }
        let data_file = loop {
            *number += 1;
            if self.state().data_files.contains_key(&DataFileId { epoch: self.epoch.counter, number: *number }) {
                continue;
            }
            match DataFile::create(&self.folder, self.epoch, *number, tier.caching()) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                made => break Arc::new(made?),
            }
        };
        let state = &mut *self.state();
        state.data_files.insert(data_file.id, data_file.clone());
        state.tiers.insert(tier, data_file.clone());
        state.has_unsynced_names = true;
        Ok(data_file)
    }

    pub(super) fn data_files(&self) -> Vec<Arc<DataFile>> {
        self.state().data_files.values().cloned().collect()
    }
}
