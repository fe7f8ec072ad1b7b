//! Puts back the files that recovery reads, if they are removed under a running job. It has each open, or has its content.

use std::io;

use super::JobRunner;
use crate::disk::Folder;
use crate::provisional::{LOCAL_SAVE, PROVISIONAL};
use crate::recap::{self, RECAP};
use crate::tenure::Seat;

impl JobRunner {
    /// Like [`check_files`](Self::check_files), but first puts back the small files, which ends no attempt.
    pub fn check_all_files(&mut self) -> io::Result<()> {
        let small = self.put_back_small_files();
        self.check_files().and(small)
    }

    /// Puts back what is missing, and returns whether any data were. The attempt goes on until its next commit, since a restart
    /// closes the other files, and a cleaner may still be at work.
    pub fn watch_files(&mut self) -> io::Result<bool> {
        self.put_back_small_files()?;
        let Some((store, Some(index))) = &self.store else { return Ok(false) };
        store.make_stand_ins(index)
    }

    fn put_back_small_files(&mut self) -> io::Result<()> {
        let Some(adoption) = &self.adoption else { return Ok(()) };
        for (name, content) in [(PROVISIONAL, self.provisional.clone().unwrap_or(None)), (LOCAL_SAVE, self.local_save)]
        {
            if let Some(content) = content
                && self.folder.lacks(name)?
            {
                content.write(&self.folder, name)?;
            }
        }
        if let Some(recap) = adoption.recap.as_ref().filter(|_| self.ledger.reported.is_none())
            && self.folder.lacks(RECAP)?
        {
            recap::write(&self.folder, recap)?;
        }
        self.ledger.put_back(&self.folder)
    }

    /// Fills its folder again, if that has been emptied. The agent's claim went with the rest, so it must have taken the folder anew.
    /// Returns whether it has.
    pub fn refill(mut self, folder: &Folder) -> io::Result<bool> {
        let Some((store, Some(index))) = &self.store else { return Ok(false) };
        if folder.has_history()? {
            return Ok(false);
        }
        store.put_back_files(index, folder)?;
        self.folder = folder.clone();
        self.put_back_small_files().map(|()| true)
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
