//! What a resize has kept, and for how long the old commit stays.

use hashferry_control::{Sizing, ToAgent};

use super::{Commits, LAYERS_STREAM, Occasion, REGION_PREFIX};
use crate::admission::Admission;
use crate::agent::JOURNAL_STREAM;
use crate::round::Rounds;
use crate::shelf::STREAM_PREFIX;
use crate::{Error, Result};

impl Commits {
    pub(crate) fn report_kept(&mut self, what: &str) -> Result<()> {
        let Some(old_size) = self.inherited_size().filter(|_| self.rank == 0) else { return Ok(()) };
        if std::mem::replace(&mut self.has_reported_kept, true) {
            return Ok(());
        }
        let has_journal = self.inherited(0)?.stream_len(JOURNAL_STREAM) > 0;
        let again = if has_journal { "; the rounds in its journal run again, as in any resume" } else { "" };
        self.notify(&format!("resized from {old_size} to {} processes, and kept {what}{again}", self.size))
    }

    pub(crate) fn report_old_commit_stays(&mut self) -> Result<()> {
        if std::mem::replace(&mut self.has_said_old_commit_stays, true) {
            return Ok(());
        }
        self.notify("the old commit stays until the job is known to fit at this number of processes")
    }

    /// Call before each image. Returns whether that is provisional, and so leaves the commit of the old P in place.
    /// A commit that a solver asks for by name never is.
    pub(super) fn announce_image(&mut self, admission: &Admission, occasion: Occasion) -> Result<bool> {
        let is_unasked = occasion != Occasion::Awaited || self.is_saving_work;
        self.has_old_commit &= self.needs_old_ranks || is_unasked && admission.may_not_fit();
        if self.has_old_commit && !self.needs_old_ranks {
            self.report_old_commit_stays()?;
        }
        if self.has_old_commit {
            admission.tell_sizing(Sizing::Provisional { safe_point: self.safe_point })?;
        }
        Ok(self.has_old_commit)
    }

    /// Puts rank 0's sentence into the job's log.
    pub(crate) fn notify(&self, notice: &str) -> Result<()> {
        self.agent.as_ref().map_or(Ok(()), |agent| agent.tell_if_first(&ToAgent::Notice(notice.into())))
    }

    /// The first cut at a new P replaces the old commit, so the solver must have taken something from that, or the user must have
    /// given it up. All ranks must call it.
    pub(super) fn check_old_state_was_read(&mut self, rounds: &mut Rounds) -> Result<()> {
        let Some((old_size, shares)) = &self.inherited else { return Ok(()) };
        let mut streams = shares.iter().flat_map(|(_, share)| &share.streams);
        let has_state = streams.any(|(name, _)| {
            name.starts_with(REGION_PREFIX) || name.starts_with(STREAM_PREFIX) || name == LAYERS_STREAM
        });
        let has_read = !self.inherited_names.is_empty() || self.has_moved_layers || self.has_reported_kept;
        let accepts_loss = self.agent.as_ref().is_some_and(|agent| agent.accepts_loss);
        let mut on_any_rank = [has_state, has_read, accepts_loss].map(u8::from);
        rounds.all_reduce(&mut on_any_rank, u8::max)?;
        match on_any_rank {
            [1, 0, 0] => Err(Error::Input(format!(
                "the solver has read nothing of its state at {old_size} processes, so a resize would lose all of it. Go on \
                 with -n {old_size}, have it read the inherited ranks, or give --accept-loss to start again"
            ))),
            [1, 0, 1] if !self.is_resumed() && !self.has_steps && self.owner.is_none() => self.drop_inherited_lines(),
            _ => Ok(()),
        }
    }

    /// Says what a solver that has said nothing itself has taken from the old ranks.
    pub(crate) fn report_what_was_read(&mut self) -> Result<()> {
        let what = match (&self.inherited_names[..], self.has_moved_layers) {
            ([], false) => "nothing, since the solver read none of the old state: it starts again".to_owned(),
            (names, true) => format!("the layers and {names:?}"),
            (names, false) => format!("only {names:?}; any layers are built again"),
        };
        self.report_kept(&what)
    }
}
