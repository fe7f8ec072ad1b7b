//! The job's result. Later commits hold it, since the attempt that ends the job may start after its publication.

use hashferry_control::ToAgent;

use super::blocks::Piece;
use super::{Commits, RESULT_STREAM};
use crate::Result;

/// Where the newest result is.
pub(super) enum Publication {
    /// In the commit that this attempt started from, if there is one at all.
    Earlier,
    /// The agent has it, and the next image must take it.
    Unsaved(Vec<u8>),
    Saved,
}

impl Commits {
    pub(crate) fn hand_over(&mut self, result: Vec<u8>) -> Result<()> {
        let Some(agent) = &self.agent else { return Ok(()) };
        let message = ToAgent::Publish(result);
        agent.tell(&message, &[])?;
        if let (ToAgent::Publish(result), true) = (message, self.enabled) {
            self.publication = Publication::Unsaved(result);
        }
        Ok(())
    }

    /// Call at the end. The agent may be another than the one that was given the result.
    pub(crate) fn publish_earlier_result(&mut self) -> Result<()> {
        match self.publication {
            Publication::Earlier => self.publish_stored(None, self.streams.length(RESULT_STREAM)),
            Publication::Unsaved(_) | Publication::Saved => Ok(()),
        }
    }

    /// Call at the start, since the old ranks' state goes with the first cut.
    pub(super) fn publish_inherited_result(&mut self) -> Result<()> {
        let first = self.inherited.iter().flat_map(|(_, shares)| shares).find(|(rank, _)| *rank == 0);
        let stream = first.and_then(|(_, share)| share.streams.iter().find(|(name, _)| name == RESULT_STREAM));
        self.publish_stored(Some(0), stream.map_or(0, |(_, bytes)| *bytes))
    }

    fn publish_stored(&mut self, old_rank: Option<u32>, bytes: u64) -> Result<()> {
        let Some(agent) = self.agent.as_ref().filter(|_| bytes > 0) else { return Ok(()) };
        let mut result = vec![0; bytes as usize];
        agent.read(old_rank, RESULT_STREAM, 0, &mut result)?;
        self.hand_over(result)
    }

    /// The result that the image under way must write.
    pub(super) fn take_unsaved_result(&mut self) -> Option<Vec<u8>> {
        let Publication::Unsaved(result) = &mut self.publication else { return None };
        let result = std::mem::take(result);
        self.publication = Publication::Saved;
        Some(result)
    }

    /// What the result's stream consists of in that image.
    pub(super) fn result_piece<'a>(&self, unsaved: Option<&'a [u8]>) -> Piece<'a> {
        unsaved.map_or((0..self.streams.length(RESULT_STREAM), &[]), |result| (0..0, result))
    }
}
