//! Puts back the files that recovery reads, if they are removed under a running job. It has each open, or has its content.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use super::JobRunner;
use crate::data_file::{DataFile, Streams};
use crate::disk::{Folder, INDEX};
use crate::garbage;
use crate::index::IndexWriter;
use crate::inventory::Inventory;
use crate::ledger::Ledger;
use crate::parity::Cover;
use crate::recap::{self, RECAP};
use crate::tenure::Seat;

/// The files that stay open between two attempts, until the next one's store has its own.
#[derive(Default)]
pub(super) struct Held {
    pub data_files: Vec<Arc<DataFile>>,
    index: Option<IndexWriter>,
}

impl Held {
    #[inline(never)]
    pub fn keep_only(&mut self, surveyed: &Inventory) {
        let covered = surveyed.covers.iter().flat_map(Cover::streams);
        let extents = surveyed.parts.values().chain(covered).flat_map(Streams::values).flatten();
        let data_files: BTreeMap<_, _> = extents.map(|extent| (extent.data_file.id, &extent.data_file)).collect();
        self.data_files = data_files.into_values().cloned().collect();
    }
}

impl JobRunner {
    /// Like [`check_files`](Self::check_files), but first puts back the small files.
    pub fn check_all_files(&mut self) -> io::Result<()> {
        let small = self.put_back_small_files();
        self.check_files().and(small)
    }

    /// Puts back the index and the data files if they have lost their names, as to a cleaner. Fails if data are lost that the
    /// ranks will not be asked for.
    pub fn check_files(&mut self) -> io::Result<()> {
        self.put_back_data()?;
        let Some((store, Some(index))) = &self.store else { return Ok(()) };
        self.notices.extend(store.follow_losses()?);
        index.file.look_for_loss()?;
        let Some(loss) = index.file.loss() else { return Ok(()) };
        self.checkpoint().map(|()| self.notices.push(format!("{loss}; it has been put back")))
    }

    pub fn take_notices(&mut self) -> Vec<String> {
        std::mem::take(&mut self.notices)
    }

    /// Tries every file. Returns whether any has been put back, or the first error.
    pub(super) fn put_back_data(&mut self) -> io::Result<bool> {
        let (store, index) = self.store.as_ref().map(|(store, index)| (store, index.as_ref())).unzip();
        let (data_files, is_sealed) = (store.map(|store| store.data_files()), index.flatten().is_some());
        let files = data_files.iter().flatten().chain(&self.held.data_files).map(|data_file| &data_file.file);
        let files = files.chain(index.flatten().or(self.held.index.as_ref()).map(|index| &index.file));
        let mut outcome = Ok(false);
        for file in files {
            // Between attempts, another file of that name is for the survey to judge.
            let put_back = || Ok((is_sealed || self.folder.lacks(&file.name())?) && self.folder.put_back(file)?);
            let done: io::Result<bool> = put_back();
            outcome = outcome.and_then(|is_any| Ok(done? | is_any));
        }
        if matches!(outcome, Ok(true)) {
            self.notices.push(format!("what was removed from {} has been put back", self.folder.path.display()));
        }
        outcome
    }

    pub(super) fn close_store(&mut self) {
        if let Some((store, index)) = self.store.take() {
            store.close();
            self.trusted = store.trusted_commit().filter(|_| index.is_some());
            self.held = Held { data_files: store.data_files(), index: index.or(self.held.index.take()) };
        }
    }

    /// Another launch makes a promise before it changes anything.
    fn has_written(&self, ledger: &Ledger) -> bool {
        [self.stored_promise, self.ledger.promised].contains(&ledger.promised)
    }

    /// Goes on holding the files of this process's last runner, unless another launch has had the folder since.
    pub fn take_files_of(&mut self, mut old: Self) {
        if old.folder.path == self.folder.path && old.has_written(&self.ledger) {
            old.close_store();
            self.held = old.held;
        }
    }

    /// Ends the attempt, and frees what it has left.
    pub fn sweep(&mut self) -> io::Result<()> {
        self.close_store();
        self.stock.clear();
        let had_name: Vec<_> = self.held.data_files.iter().map(|one| one.file.has_name().unwrap_or(true)).collect();
        let (swept, mut had_name) = (garbage::sweep(&self.folder), had_name.into_iter());
        self.held.data_files.retain(|one| had_name.next() == Some(false) || one.file.has_name().unwrap_or(true));
        swept
    }

    fn put_back_small_files(&mut self) -> io::Result<()> {
        let Some(adoption) = &self.adoption else { return Ok(()) };
        if let Some(save) = self.named.save
            && self.folder.lacks(save.file_name())?
        {
            save.write(&self.folder, self.named.note.as_ref())?;
        }
        if let Some(recap) = adoption.recap.as_ref().filter(|_| self.ledger.reported.is_none())
            && self.folder.lacks(RECAP)?
        {
            recap::write(&self.folder, recap)?;
        }
        self.ledger.put_back(&self.folder)
    }

    /// Fills its folder again, if that has lost files and the agent's claim with them. The agent must have taken the folder anew.
    /// Returns whether it has: nothing is put back beside another launch's ledger or index.
    pub fn refill(&mut self, folder: &Folder) -> io::Result<bool> {
        self.close_store();
        let Some(index) = &self.held.index else { return Ok(false) };
        let is_still_ours = match Ledger::read(folder, &mut Vec::new())? {
            Some(ledger) => self.has_written(&ledger),
            None => folder.lacks(INDEX)? || index.file.has_name()?,
        };
        if is_still_ours {
            self.folder = folder.clone();
            self.put_back_data()?;
            self.put_back_small_files()?;
        }
        Ok(is_still_ours)
    }

    /// Takes what this process knew of its folder before its agent started afresh. A ledger that is no older has not gone back.
    pub fn remember(&mut self, seat: &Seat) {
        let ledger = &self.ledger;
        self.was_watched = seat.is_warm
            && ledger.tenure.run == seat.tenure.run
            && ledger.promised.counter >= seat.promised
            && ledger.record >= seat.record;
    }
}
