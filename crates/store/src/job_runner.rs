//! Carries out, in order, the disk work that the protocol asks for.

mod only_copy;
mod put_back;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};

use self::put_back::Held;
use super::annex::Annex;
use super::data_file::DataFileId;
use super::disk::{Folder, LEDGER};
use super::garbage;
use super::holes::DeadRanges;
use super::index::IndexWriter;
use super::inventory::{Inventory, Unread};
use super::ledger::Ledger;
use super::lineage::Lineage;
use super::live::{Point, Store};
use super::origin::Origin;
use super::parity::{Exchange, Set};
use super::recap::{self, FoundRecap, RECAP};
use super::record::{Commit, Epoch, Record};
use super::save::{LOCAL_SAVE, Named, PROVISIONAL, Resumed, Save};
use super::saved_work::SaveNote;
use super::scrub::Scrub;
use super::stake::Stake;
use super::stock::Stock;
use super::tenure::{Adoption, Seat, Tenure};
use crate::bounds::{EARLY_FLUSH_BYTES, ROOMY_DISK_STATES, SIBLINGS_READ, TIDY_SLACK_BYTES, TIGHT_SLACK_PARTS};
use crate::mutation::Mutation;

/// A step of an attempt that needs the disk. They come in this order, the last nine many times.
#[derive(Clone, Debug, PartialEq)]
pub enum Job {
    /// Refuse older epochs from now on. `founding` means that all machines are there and none knows of a record.
    /// A solver's files are first held against the `newest` commit.
    Promise { founding: bool, newest: Option<Commit> },
    /// Find which ranks are whole at a commit, here and in the folders of some absent machines. With
    /// `looks_back`, also find where the other ranks were last whole. The same for the ranks of a save.
    Survey { commit: Commit, save: Option<Commit>, absent: Vec<u16>, looks_back: bool, wants_recap: bool },
    /// Write the record with which the attempt starts.
    Adopt(Arc<Adoption>),
    /// Open a store, into which the missing ranks can be fetched. The ranks go on from the save, if one is given.
    Open { processes: u32, save: Option<Resumed> },
    /// Make the store durable, and take the cuts of these ranks.
    Seal { ranks: Vec<u32> },
    /// Give the folder a vote in a list of so many machines, if it has none.
    Enrol { machines: u16 },
    /// Every member has sealed its store, so the ranks that have moved away may go. A few wait for the next commit,
    /// unless room is short.
    Shed { is_room_short: bool },
    /// Make durable the cuts that all those ranks have reached.
    Sync,
    /// Write the record of a cut that all machines have voted for.
    Record(Record, Stake),
    /// A commit has been reported, so what it replaces may go.
    Settle(Commit),
    /// Like `Record`, but the ledger stays at the last commit.
    RecordSave(Commit, SaveNote),
    /// Like `Settle`, but that commit stays too.
    SettleSave(Commit),
    /// Take this machine's place in a set, to cover the save that has been settled last.
    BeginCover { number: u64, save: Commit, base: Option<Commit>, set: Set, place: usize },
    /// Make that cover durable, once its parity has come.
    SealCover(u64),
    /// Drop all other covers if every machine has sealed this one, and else this one.
    EndCover { number: u64, is_whole: bool },
    /// Free all parity, since the disk needs its room.
    GiveUpCovers,
}

/// The result of the [`Job`] of the same name.
#[derive(Clone)]
pub enum Done {
    /// The ledger has promised a newer epoch.
    Refused,
    /// With the recap of each of its folders that builds again, and the attempt which began that.
    Promised(Vec<(u64, FoundRecap)>),
    Surveyed(Arc<Inventory>),
    Adopted,
    Opened(Arc<Store>),
    /// Unless it is checked, [`Store::check`] is due.
    Sealed {
        is_checked: bool,
    },
    Enrolled,
    Shed,
    Synced(Vec<Point>),
    Recorded(u64),
    /// The record is written, so that the ranks can go on to a cut that is whole. This one is not, and must not be reported.
    RecordedDamaged(u64),
    /// The ranks must first mend the cut. Ask for its record again after the next `Sync`.
    Withheld,
    Settled(u64),
    /// With the number of the order. `None` if the ranks are no longer at its save.
    CoverBegun(u64, Option<Arc<Exchange>>),
    /// With whether the cover was still there.
    CoverSealed(u64, bool),
    CoverEnded,
}

/// What a machine's disk knows of the job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// The highest epoch counter promised.
    pub promised: u64,
    pub record: Option<Record>,
    /// The last that it has noted.
    pub save: Option<Save>,
    /// The numbers of the folders that it holds for a launch on more machines.
    pub inherited: Vec<u16>,
    /// Those that the folders name which it has inherited.
    pub inherited_saves: Vec<Save>,
    /// Those of which its store has a cover.
    pub covered_saves: Vec<Commit>,
    /// Why a file that would name a save could not be read.
    pub unread_name: Option<Box<Unread>>,
    /// Its own folder, and those that it has inherited.
    pub seats: Vec<Seat>,
    /// That of the newest of those. It travels only if the leader asks for it.
    #[serde(skip)]
    pub whole_line: Lineage,
    /// Its [`Lineage::excess`].
    pub line_excess: usize,
    /// A sign that the job has run before, though this machine has no record of it.
    pub lost_history: Option<String>,
}

impl Standing {
    /// The run that this agent has taken part in.
    pub fn running(&self) -> Option<Epoch> {
        self.seats.iter().find(|seat| seat.is_warm)?.settled_run()
    }
}

pub struct JobRunner {
    folder: Folder,
    machine: u16,
    /// It rises when hosts join.
    pub machines: u16,
    ledger: Ledger,
    /// The last promise that is known to have reached the folder.
    stored_promise: Epoch,
    named: Named,
    /// The ledgers of the folders left by a launch on more machines, which this machine answers for.
    orphans: BTreeMap<u16, Ledger>,
    /// All such folders. One that has lost its ledger may still hold ranks.
    inherited: Vec<u16>,
    inherited_saves: Vec<Named>,
    whole_line: Lineage,
    lost_history: Option<String>,
    /// The last that this runner has made.
    adoption: Option<Arc<Adoption>>,
    /// The same process has had the folder before this runner, and it has not gone back since.
    was_watched: bool,
    /// What the survey found in this machine's own folder.
    surveyed: Inventory,
    /// The commit that its last store has had whole, until a survey has relied on that.
    trusted: Option<Commit>,
    named_data_files: Vec<DataFileId>,
    store: Option<(Arc<Store>, Option<IndexWriter>)>,
    held: Held,
    scrub: Scrub,
    pub stock: Arc<Stock>,
    /// This machine's share of what its disk has free. A survey reports it.
    pub free_bytes: u64,
    /// What its folder takes there.
    pub folder_bytes: u64,
    /// For the job's log.
    notices: Vec<String>,
    written_bytes: Arc<AtomicU64>,
    flushed_bytes: u64,
}

impl JobRunner {
    /// Reads the folder, and writes nothing. Returns any damage too.
    ///
    /// # Errors
    /// `InvalidInput` if it is of another job or format.
    pub fn open(
        folder: Folder,
        machine: u16,
        machines: u16,
        written_bytes: Arc<AtomicU64>,
    ) -> io::Result<(Self, Vec<String>)> {
        let mut damage = Vec::new();
        let ledger = Ledger::read(&folder, &mut damage)?;
        let mut lost_history = None;
        if ledger.is_none() && folder.has_history()? {
            lost_history = Some(format!("{} is missing or damaged", folder.path.join(LEDGER).display()));
        }
        let (mut orphans, mut inherited) = (BTreeMap::new(), Vec::new());
        for (place, other) in folder.visible_machines()?.into_iter().enumerate() {
            let sibling = folder.sibling(other);
            if Folder::inherits(machine, machines, other) {
                inherited.push(other);
                orphans.extend(Ledger::read(&sibling, &mut damage)?.map(|ledger| (other, ledger)));
            } else if ledger.is_none()
                && place < SIBLINGS_READ
                && lost_history.is_none()
                && Ledger::read(&sibling, &mut Vec::new())?.is_some_and(|ledger| ledger.record.is_some())
            {
                lost_history = Some(format!("{} holds this job, but as another machine", sibling.path.display()));
            }
        }
        let (ledger, flushed_bytes) = (ledger.unwrap_or_default(), written_bytes.load(Relaxed));
        let surveyed = Inventory::default();
        let newest = orphans.iter().filter(|(_, orphan)| orphan.record > ledger.record).max_by_key(|(_, it)| it.record);
        let (number, newest) = newest.unwrap_or((&machine, &ledger));
        let whole_line = newest.lineage.with_past(&Lineage::read(&folder.sibling(*number)));
        Ok((
            Self {
                named: Save::newest_in(&folder),
                inherited_saves: inherited.iter().map(|other| Save::newest_in(&folder.sibling(*other))).collect(),
                free_bytes: u64::MAX,
                folder_bytes: 0,
                stock: Stock::new(folder.clone(), written_bytes.clone()),
                folder,
                machine,
                machines,
                stored_promise: ledger.promised,
                ledger,
                orphans,
                inherited,
                whole_line,
                lost_history,
                adoption: None,
                was_watched: false,
                surveyed,
                trusted: None,
                named_data_files: Vec::new(),
                store: None,
                held: Held::default(),
                scrub: Scrub::default(),
                notices: Vec::new(),
                written_bytes,
                flushed_bytes,
            },
            damage,
        ))
    }

    /// The job is known to have committed, so an empty folder does not mean that it is new.
    pub fn expect_history(&mut self) {
        if self.ledger.record.is_none() {
            self.lost_history
                .get_or_insert(format!("{} has lost the commits of this launch", self.folder.path.display()));
        }
    }

    pub fn standing(&self) -> Standing {
        let seat = |(&machine, ledger): (&u16, &Ledger)| Seat {
            inherited: (machine != self.machine).then_some(machine),
            promised: ledger.promised.counter,
            record: ledger.record,
            lineage: ledger.lineage.clone(),
            reported: ledger.reported,
            tenure: ledger.tenure,
            has_caught_up: ledger.caught_up,
            is_copy: ledger.origin == Origin::Copied,
            unread: ledger.unread.clone(),
            is_warm: machine == self.machine && (self.adoption.is_some() || self.was_watched),
        };
        let seats: Vec<_> = [(&self.machine, &self.ledger)].into_iter().chain(&self.orphans).map(seat).collect();
        let inherited_unread = || self.inherited_saves.iter().find_map(|named| named.unread.clone());
        Standing {
            promised: seats.iter().map(|seat| seat.promised).max().unwrap_or(0),
            record: seats.iter().filter_map(|seat| seat.record).max(),
            save: self.named.save,
            covered_saves: self.store.as_ref().map(|(store, _)| store.covered_saves()).unwrap_or_default(),
            inherited: self.inherited.clone(),
            inherited_saves: self.inherited_saves.iter().filter_map(|named| named.save).collect(),
            unread_name: self.named.unread.clone().or_else(inherited_unread).map(Box::new),
            seats,
            whole_line: self.whole_line.clone(),
            line_excess: self.whole_line.excess(),
            lost_history: self.lost_history.clone(),
        }
    }

    /// After an error the runner must be dropped: a second sync can report success with the data gone.
    pub fn execute(&mut self, epoch: Epoch, job: Job) -> io::Result<Done> {
        let cut = match &job {
            Job::Record(record, _) => record.commit,
            Job::RecordSave(save, _) => Some(*save),
            _ => None,
        };
        let cut = cut.map(|cut| (cut.safe_point, matches!(job, Job::RecordSave(..))));
        match cut.zip(self.only_copy()) {
            Some((cut, store)) => self.record_between_looks(&store, cut, |it| it.carry_out(epoch, job)),
            None => self.carry_out(epoch, job),
        }
    }

    fn carry_out(&mut self, epoch: Epoch, job: Job) -> io::Result<Done> {
        Ok(match job {
            Job::Promise { founding, .. } => {
                if !self.ledger.promise(epoch) {
                    return Ok(Done::Refused);
                }
                self.close_store();
                self.surveyed = Inventory::default();
                self.ledger.caught_up |= founding;
                // A new job has nothing that a copy could lack, and a crash in a ledger's first write leaves a copy's times.
                if founding && self.ledger.origin == Origin::Copied {
                    self.ledger.origin = Origin::Unmarked;
                }
                self.ledger.write(&self.folder)?;
                self.stored_promise = epoch;
                self.change_orphans(|orphan| orphan.promise(epoch))?;
                Done::Promised(self.read_recaps())
            }
            Job::Survey { commit, save, absent, looks_back, wants_recap } => {
                Done::Surveyed(Arc::new(self.survey(commit, save, &absent, [looks_back, wants_recap])))
            }
            Job::Adopt(adoption) if !self.ledger.accept(adoption.record) => Done::Refused,
            Job::Record(record, _) if !self.ledger.accept(record) => Done::Refused,
            Job::Adopt(adoption) => {
                adoption.recap.iter().try_for_each(|recap| recap::write(&self.folder, recap))?;
                if adoption.lineage.excess() > 0 {
                    adoption.lineage.write(&self.folder)?;
                }
                self.adopt(adoption);
                self.ledger.write(&self.folder)?;
                // The commit has proved whole without whatever the index does not name.
                self.held.keep_only(&self.surveyed);
                self.named_data_files = garbage::sweep_surveyed(&self.folder, &self.surveyed)?;
                Done::Adopted
            }
            Job::Record(record, stake) => {
                self.ledger.tenure.stake = stake;
                self.ledger.tenure.whole_fence = self.ledger.tenure.fence;
                // They know nothing of this commit, so they must never again pass for a majority.
                self.change_orphans(|orphan| {
                    std::mem::take(&mut orphan.caught_up) | (std::mem::take(&mut orphan.tenure.fence_members) > 0)
                })?;
                self.ledger.write(&self.folder)?;
                let safe_point = record.commit.map_or(0, |commit| commit.safe_point);
                self.store.iter().for_each(|(store, _)| store.state().recorded = safe_point);
                Done::Recorded(safe_point)
            }
            Job::RecordSave(new, note) => self.name_save(new, &note).map(|()| Done::Recorded(new.safe_point))?,
            Job::Open { processes, save } => Done::Opened(self.open_store(epoch, processes, save)?),
            Job::Seal { ranks } => self.seal(&ranks).map(|is_checked| Done::Sealed { is_checked })?,
            Job::Enrol { machines } => self.enrol(machines).map(|()| Done::Enrolled)?,
            Job::Shed { is_room_short } => {
                if let Some((store, Some(index))) = &mut self.store {
                    store.shed(index, is_room_short)?;
                }
                Done::Shed
            }
            Job::Sync => Done::Synced(self.sync()?),
            Job::Settle(commit) => self.settle(commit).map(|()| Done::Settled(commit.safe_point))?,
            Job::SettleSave(save) => {
                match &self.store {
                    Some((store, _)) if self.named.save.is_some_and(|named| named.is_resize()) => {
                        store.settle_beside_origin(save)
                    }
                    Some((store, _)) => store.settle_local_save(save)?,
                    None => {}
                }
                Done::Settled(save.safe_point)
            }
            Job::BeginCover { number, save, base, set, place } => {
                let named = self.named.save.filter(|named| named.new == save).zip(self.store.as_ref());
                let exchange =
                    named.and_then(|(save, (store, _))| store.begin_cover(number, (save, base), (set, place)));
                Done::CoverBegun(number, exchange.map(Arc::new))
            }
            Job::SealCover(number) => {
                let is_there = self.store.as_ref().is_some_and(|(store, _)| store.finish_cover(number));
                is_there.then(|| self.checkpoint()).transpose()?;
                Done::CoverSealed(number, is_there)
            }
            Job::EndCover { number, is_whole } => {
                self.store.iter().for_each(|(store, _)| store.end_cover(number, is_whole));
                Done::CoverEnded
            }
            Job::GiveUpCovers => self.give_up_covers().map(|()| Done::CoverEnded)?,
        })
    }

    fn name_save(&mut self, new: Commit, note: &SaveNote) -> io::Result<()> {
        let old = self.ledger.record.and_then(|record| record.commit).expect("a save follows a commit");
        let save = Save { old, new };
        if self.named.save != Some(save) || (save.is_resize() && self.named.unread.is_some()) {
            save.write(&self.folder, Some(note))?;
            let unread = self.named.unread.take().filter(|_| !save.is_resize());
            self.named = Named { save: Some(save), note: Some(note.clone()), unread };
        }
        Ok(())
    }

    fn read_recaps(&self) -> Vec<(u64, FoundRecap)> {
        let mut recaps = Vec::<(u64, FoundRecap)>::new();
        for (machine, ledger) in [(&self.machine, &self.ledger)].into_iter().chain(&self.orphans) {
            if let Some((rebuilt, None)) = ledger.tenure.history(ledger.record)
                && !recaps.iter().any(|(other, recap)| *other == rebuilt && matches!(recap, Ok(Some(_))))
            {
                recaps.push((rebuilt, recap::read(&self.folder.sibling(*machine))));
            }
        }
        recaps
    }

    fn settle(&mut self, commit: Commit) -> io::Result<()> {
        self.store.as_ref().inspect(|(store, _)| store.settle(commit));
        self.ledger.tenure.added_to = 0;
        if self.ledger.reported.is_none() && self.ledger.tenure.rebuilt > 0 {
            // One that stays is never read.
            let _ = self.folder.remove(RECAP);
        }
        self.ledger.note_reported(commit, &self.folder)?;
        self.remove_orphans()?;
        if matches!(std::mem::take(&mut self.named), Named { save: None, unread: None, .. }) {
            return Ok(());
        }
        // One that stays names an older commit, and is passed over.
        let _ = self.folder.remove(LOCAL_SAVE);
        // But a launch would wait for this one, if it cannot be read.
        self.folder.remove(PROVISIONAL).or_else(|error| match error.kind() {
            io::ErrorKind::NotFound => Ok(()),
            _ => Err(error),
        })?;
        Ok(())
    }

    /// The commit that the attempt goes on from, and its annexes, while its store is open and not yet sealed.
    pub fn annexes(&self) -> (Option<Commit>, Vec<Annex>) {
        let Some((store, None)) = &self.store else { return (None, Vec::new()) };
        store.annexes()
    }

    #[cfg(feature = "simulation")]
    pub fn is_sealed(&self) -> bool {
        matches!(self.store, Some((_, Some(_))))
    }

    /// Work for when no job waits: flushes the cuts that are still arriving, and tidies up.
    pub fn look_after(&mut self) -> io::Result<()> {
        let Some((store, Some(index))) = &mut self.store else { return Ok(()) };
        if store.is_untidy(index) {
            return self.tidy();
        }
        if let Some(dead) = store.ranges_worth_freeing(index.snapshot_bytes) {
            return self.free(dead);
        }
        let written_bytes = self.written_bytes.load(Relaxed);
        if written_bytes - self.flushed_bytes > EARLY_FLUSH_BYTES {
            self.flushed_bytes = written_bytes;
            store.sync_data()?;
        }
        Ok(())
    }

    /// Reads a little of what its store keeps, and says whether that has ended a pass.
    pub fn scrub(&mut self) -> Option<(Epoch, io::Result<bool>)> {
        let Some((store, Some(_))) = &self.store else { return None };
        Some((store.epoch, self.scrub.step(store)))
    }

    /// Call after a commit, before the ranks hear of it. Unless the disk is roomy, frees all that it can, since the next cut needs
    /// that room at once.
    pub fn make_room(&mut self, free_bytes: impl Fn() -> u64) -> io::Result<()> {
        let Some((store, Some(_))) = &self.store else { return Ok(()) };
        let store = store.clone();
        let is_worth_it = || store.garbage_bytes() > TIDY_SLACK_BYTES.max(store.live_bytes() / TIGHT_SLACK_PARTS);
        if !is_worth_it() || free_bytes() / ROOMY_DISK_STATES > store.live_bytes() + store.garbage_bytes() {
            return Ok(());
        }
        store.leave_tiers();
        self.free(store.dead_ranges()).map(|()| store.finish_freeing())?;
        if is_worth_it() && !store.has_lost_files()? && store.squeeze(free_bytes() / 2)? {
            self.checkpoint().map(|()| store.finish_freeing())?;
        }
        store.state().dead_bytes = 0;
        Ok(())
    }

    /// What the files of its store take, once that is sealed.
    pub fn occupied_bytes(&self) -> Option<u64> {
        let Some((store, Some(_))) = &self.store else { return None };
        Some(store.data_files().iter().map(|data_file| data_file.occupied_bytes()).sum())
    }

    fn give_up_covers(&mut self) -> io::Result<()> {
        if matches!(&self.store, Some((store, Some(_))) if store.give_up_covers()) {
            self.notices.push("parity has been given up, since the disk needs its room".into());
            self.tidy()?;
        }
        Ok(())
    }

    pub fn tidy(&mut self) -> io::Result<()> {
        let Some((store, Some(_))) = &self.store else { return Ok(()) };
        let store = store.clone();
        // It may be the first to meet a lost file, and passes over one that is known.
        store.compact().or_else(|error| if store.has_lost_files()? { store.compact() } else { Err(error) })?;
        self.free(store.dead_ranges())
    }

    /// Writes a new index, and then frees the files and the ranges that it does not name.
    fn free(&mut self, dead: DeadRanges) -> io::Result<()> {
        let store = self.store.as_ref().expect("a store is open").0.clone();
        self.checkpoint().map(|()| store.free(dead))
    }

    fn checkpoint(&mut self) -> io::Result<()> {
        let (store, index) = self.store.as_mut().expect("a store is open");
        self.written_bytes.fetch_add(index.insert(store.checkpoint()?).bytes(), Relaxed);
        self.held = Held::default();
        store.remove_garbage()
    }

    #[inline(never)]
    fn survey(
        &mut self,
        commit: Commit,
        save: Option<Commit>,
        absent: &[u16],
        [looks_back, wants_recap]: [bool; 2],
    ) -> Inventory {
        // Whatever gives up work for what a survey finds must rest on a full one.
        let is_resize = save.is_some_and(|new| new.processes != commit.processes);
        // If a save is not whole, the same attempt looks for an older one.
        let has_trusted = self.surveyed.is_unchecked && self.surveyed.save > save;
        let trusts_index =
            (self.trusted.take() == Some(commit) || has_trusted) && !(looks_back || wants_recap || is_resize);
        let survey = |folder: &Folder, trusts_index| {
            let mut inventory = Inventory::find(folder, commit, trusts_index);
            inventory.look_for_recap(wants_recap);
            if looks_back {
                inventory.look_back(folder, commit);
            }
            save.inspect(|save| inventory.look_beside(folder, commit, *save));
            inventory
        };
        // The survey finds out whatever could not be put back.
        let _ = self.put_back_data();
        self.surveyed = survey(&self.folder, trusts_index);
        while self.put_back_data().unwrap_or(false) {
            self.surveyed = survey(&self.folder, false);
        }
        let mut all = self.surveyed.clone();
        all.findings.free_bytes = self.free_bytes;
        if save.is_some() {
            let [stocked_bytes, stock_file_bytes] = self.stock.bytes();
            (all.findings.stocked_bytes, all.findings.save_note) = (stocked_bytes, self.named.note.clone());
            if all.parts.range(commit.processes..).next().is_none() {
                all.findings.outdated_bytes = self.folder_bytes.saturating_sub(stock_file_bytes + all.file_bytes());
            }
            // No rebuild reads any other, and an open file keeps its room.
            all.covers.retain(|cover| Some(cover.name.save.new) == save);
        }
        let is_inherited_by_absent =
            |other: &u16| absent.iter().any(|heir| Folder::inherits(*heir, self.machines, *other));
        let mut theirs =
            if absent.is_empty() { Vec::new() } else { self.folder.visible_machines().unwrap_or_default() };
        theirs.retain(is_inherited_by_absent);
        self.inherited
            .iter()
            .chain(absent)
            .chain(&theirs)
            .for_each(|machine| all.borrow(survey(&self.folder.sibling(*machine), false)));
        all
    }

    #[inline(never)]
    fn open_store(&mut self, epoch: Epoch, processes: u32, save: Option<Resumed>) -> io::Result<Arc<Store>> {
        let commit = self.ledger.record.and_then(|record| record.commit);
        self.ledger.reported = commit;
        if let Some(adoption) = self.adoption.as_ref().filter(|adoption| adoption.moves_fence) {
            (self.ledger.tenure.fence, self.ledger.tenure.fence_members) = (epoch.counter, adoption.members);
            self.ledger.write(&self.folder)?;
        }
        // Perhaps only one machine has noted it, and the seal drops any other that the file here names.
        save.iter().try_for_each(|save| self.name_save(save.at, &save.note))?;
        let origin = commit.map(|_| std::mem::take(&mut self.surveyed.parts)).unwrap_or_default();
        let mut covers = std::mem::take(&mut self.surveyed.covers);
        covers.retain(|cover| save.as_ref().is_some_and(|save| save.needs_cover_of(cover.name.save.new)));
        let (folder, written_bytes) = (self.folder.clone(), self.written_bytes.clone());
        let store = Store::new(folder, epoch, processes, (commit, save), (origin, covers), written_bytes);
        if self.surveyed.is_unchecked {
            let files = store.data_files();
            store.state().take_on_trust(files.iter().map(|data_file| data_file.id));
        }
        store.take_in(&self.stock);
        self.held.data_files.clear();
        store.state().once_named = std::mem::take(&mut self.named_data_files);
        // The seal would drop the same, once the ranks have been fetched.
        if store.save.as_ref().is_some_and(|save| save.must_make_way) {
            store.checkpoint()?;
            self.held = Held::default();
            store.remove_garbage().map(|()| store.finish_freeing())?;
        }
        Ok(self.store.insert((Arc::new(store), None)).0.clone())
    }

    /// Returns whether the store has nothing to check.
    #[inline(never)]
    fn seal(&mut self, ranks: &[u32]) -> io::Result<bool> {
        let store = self.store.as_ref().expect("a store is opened before it is sealed").0.clone();
        store.admit(ranks);
        self.checkpoint()?;
        self.lost_history = None;
        Ok(store.is_checked())
    }

    fn adopt(&mut self, adoption: Arc<Adoption>) {
        let ledger = &mut self.ledger;
        // If the attempt undoes a reported commit, the user has allowed that.
        ledger.reported = ledger.reported.filter(|reported| !adoption.lineage.bypasses(*reported));
        (ledger.lineage, self.whole_line) = (adoption.lineage.recent(), adoption.lineage.clone());
        // Other folders have stood in for the slot that could not be read.
        ledger.unread = None;
        // With this record, a folder that has missed the fence would pass for one that has not.
        let is_newcomer = adoption.newcomers.binary_search(&self.machine).is_ok();
        let is_unlisted = ledger.tenure.added_to > adoption.record.machines;
        ledger.caught_up &= !is_newcomer || (ledger.origin == Origin::Copied && !is_unlisted);
        let Adoption { run, fence, whole_fence, branch, parent_branch, rebuilt, stake, provisional, .. } = *adoption;
        let (run, old) = (Some(run), ledger.tenure);
        let fence_members = if (old.run, old.fence) == (run, fence) { old.fence_members } else { 0 };
        ledger.tenure = Tenure {
            run,
            fence,
            fence_members,
            whole_fence,
            added_to: 0,
            branch,
            parent_branch,
            rebuilt,
            stake,
            provisional,
        };
        self.adoption = Some(adoption);
    }

    fn enrol(&mut self, machines: u16) -> io::Result<()> {
        let ledger = &mut self.ledger;
        let (was_blank, was_copy) = (!std::mem::replace(&mut ledger.caught_up, true), ledger.origin == Origin::Copied);
        if was_blank && ledger.record.is_some_and(|record| record.machines < machines) {
            ledger.tenure.added_to = machines;
        }
        ledger.tenure.whole_fence = ledger.tenure.fence;
        if was_copy {
            ledger.origin = Origin::Unmarked;
        }
        if was_blank || was_copy { ledger.write(&self.folder) } else { Ok(()) }
    }

    /// Writes those of the inherited ledgers that `change` says it has changed.
    fn change_orphans(&mut self, change: impl Fn(&mut Ledger) -> bool) -> io::Result<()> {
        for (machine, orphan) in self.orphans.iter_mut().filter(|_| !Mutation::SpareOrphans.is_active()) {
            if change(orphan) {
                orphan.write(&self.folder.sibling(*machine))?;
            }
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<Vec<Point>> {
        let Some((store, Some(index))) = &mut self.store else { return Ok(Vec::new()) };
        let (store, points) = (store.clone(), store.ready_points());
        let fresh = store.state().logged..points.len();
        if !fresh.is_empty() {
            self.flushed_bytes = self.written_bytes.load(Relaxed);
            if !Mutation::SkipSync.is_active() {
                store.sync_data()?;
            }
            let old_bytes = index.bytes();
            let entries = store.ranks().into_iter().flat_map(|rank| store.cut_entries(rank, fresh.clone()));
            index.append(entries).or_else(|error| if index.file.is_lost_by(&error) { Ok(()) } else { Err(error) })?;
            self.written_bytes.fetch_add(index.bytes() - old_bytes, Relaxed);
            store.state().logged = fresh.end;
            self.check_files()?;
        }
        let points = store.without_damaged(points, fresh.start)?;
        if store.take_mended() {
            self.checkpoint()?;
        }
        Ok(points)
    }

    /// Once this launch has a commit of its own, the folders of machines that it does not have are garbage.
    fn remove_orphans(&mut self) -> io::Result<()> {
        self.orphans.clear();
        self.inherited_saves.clear();
        let mut leftovers = std::mem::take(&mut self.inherited).into_iter().map(|machine| self.folder.sibling(machine));
        leftovers.try_for_each(|folder| garbage::empty(&folder).map(|()| folder.let_go()))
    }
}
