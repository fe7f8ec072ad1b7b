//! Under `--commit-every`, cuts only what has arrived, where that is cheaper than an image.

use super::Save;
use super::safe_point::{Occasion, SafePoint};
use crate::Result;
use crate::agent::JOURNAL_STREAM;
use crate::bounds::{JOURNAL_PER_IMAGE, JOURNAL_TIME};
use crate::limits::JOURNAL_CHUNK_BYTES;

impl SafePoint<'_> {
    /// Passes a safe point. If a cut is due and the journal is the cheaper way, makes that cut.
    pub(super) fn image_is_due(&mut self) -> Result<bool> {
        let Some(is_ordered) = self.reach_safe_point()? else { return Ok(false) };
        if self.occasion == Occasion::Cheap {
            // Results are finished at such points, and no other P could take them from a journal.
            self.rounds.links.journal.abandon();
        }
        let commits = &self.commits;
        if is_ordered || commits.every_rounds.is_none_or(|every| self.rounds.round - commits.last_cut_round < every) {
            return Ok(is_ordered);
        }
        if !commits.keep_journal() {
            return Ok(true);
        }
        // Only the solver knows the size of an image, so the last one at such a safe point stands for it.
        let recorded = self.rounds.links.journal.recorded().filter(|_| commits.image_time.elapsed() < JOURNAL_TIME);
        let journal_bytes = commits.streams.length(JOURNAL_STREAM) + recorded.map_or(0, <[u8]>::len) as u64;
        let objects = recorded.is_none() || !self.admission.has_disk_for_journal(journal_bytes);
        let mut sums = [objects.into(), journal_bytes, commits.image_bytes[self.occasion as usize]];
        self.rounds.all_reduce(&mut sums, u64::saturating_add)?;
        let [objections, journal_bytes, image_bytes] = sums;
        if objections > 0 || journal_bytes > JOURNAL_PER_IMAGE * image_bytes {
            return Ok(true);
        }
        let journal = &self.rounds.links.journal;
        let piece = (0..self.commits.streams.length(JOURNAL_STREAM), journal.recorded().unwrap_or_default());
        self.commits.send(self.rounds.round, &[(JOURNAL_STREAM, vec![piece])], &Save::default(), &[], false)?;
        self.restart_journal();
        Ok(false)
    }

    pub(super) fn restart_journal(&mut self) {
        if self.commits.keep_journal() {
            let image_bytes = self.commits.image_bytes[Occasion::Ordinary as usize] as usize;
            let most_bytes = self.admission.most_journal_bytes() as usize;
            self.rounds.links.journal.record_up_to(JOURNAL_CHUNK_BYTES.max(most_bytes.min(image_bytes / 2)));
        }
    }
}
