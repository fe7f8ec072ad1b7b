//! What a resize has kept, and for how long the old commit stays.

use hashferry_control::{Sizing, ToAgent};

use super::{Occasion, Save};
use crate::link::JOURNAL_STREAM;
use crate::{Result, World};

impl World {
    /// After a resize, puts a line into the log that goes on from "kept", such as "3 results; the build starts again".
    /// Only rank 0's first counts. Without one, the log names the regions that rank 0 has read.
    pub fn report_kept(&mut self, what: &str) -> Result<()> {
        let Some(old_size) = self.inherited_size().filter(|_| self.rank() == 0) else { return Ok(()) };
        if std::mem::replace(&mut self.commits.has_reported_kept, true) {
            return Ok(());
        }
        let has_journal = self.inherited(0)?.stream_len(JOURNAL_STREAM) > 0;
        let again = if has_journal { "; the rounds in its journal run again, as in any resume" } else { "" };
        self.notify(&format!("resized from {old_size} to {} processes, and kept {what}{again}", self.size()))
    }

    pub(crate) fn report_old_commit_stays(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.commits.has_said_old_commit_stays, true) {
            return Ok(());
        }
        self.notify("the old commit stays until the job is known to fit at this number of processes")
    }

    /// Like [`commit`](Self::commit), but provisional if the job was resized and may not fit.
    pub(crate) fn save_work<'a>(&mut self, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        self.commits.is_saving_work = true;
        let saved = self.commit(save);
        self.commits.is_saving_work = false;
        saved
    }

    /// Call before each image. Returns whether that is provisional, and so leaves the commit of the old P in place.
    /// A commit that a solver asks for by name never is.
    pub(super) fn announce_image(&mut self, occasion: Occasion) -> Result<bool> {
        let is_unasked = occasion != Occasion::Awaited || self.commits.is_saving_work;
        self.commits.has_old_commit = is_unasked && self.spares_old_commit();
        if self.commits.has_old_commit {
            self.report_old_commit_stays()?;
            self.tell_sizing(Sizing::Provisional { safe_point: self.commits.safe_point })?;
        }
        Ok(self.commits.has_old_commit)
    }

    /// Puts rank 0's sentence into the job's log.
    pub(crate) fn notify(&mut self, notice: &str) -> Result<()> {
        let agent = self.links.agent.as_mut().filter(|_| self.links.rank == 0);
        agent.map_or(Ok(()), |agent| agent.tell(&ToAgent::Notice(notice.into()), &[]))
    }

    /// Says what a solver that has said nothing itself has taken from the old ranks.
    pub(crate) fn report_what_was_read(&mut self) -> Result<()> {
        let what = match (&self.commits.inherited_names[..], self.commits.has_moved_layers) {
            ([], false) => "nothing, since the solver read none of the old state: it starts again".to_owned(),
            (names, true) => format!("the layers and {names:?}"),
            (names, false) => format!("only {names:?}; any layers are built again"),
        };
        self.report_kept(&what)
    }
}
