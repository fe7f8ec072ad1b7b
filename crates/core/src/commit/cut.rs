//! Makes an image, and hands a cut over to the agent.

use std::time::Instant;

use hashferry_control::{Cut, Edit, Level, RECAP_STREAM, ToAgent};
use zerocopy::IntoBytes;

use super::changes::Change;
use super::image::{Counters, WorldImage};
use super::mend::{self, OwnStreams};
use super::safe_point::SafePoint;
use super::save::{Producer, Region};
use super::{Commits, PEAK_STREAM, RESULT_STREAM, Save, WORLD_STREAM};
use crate::Result;
use crate::agent::Writer;
use crate::bounds::{CHECKED_PER_WRITTEN, UNSETTLING_IMAGE_BYTES};
use crate::error::require;
use crate::hops::Routing;

impl SafePoint<'_> {
    pub(super) fn cut_image(&mut self, save: Save<'_>, is_awaited: bool) -> Result<()> {
        let is_provisional = self.commits.announce_image(self.admission, self.occasion)?;
        let (result, peak) = (self.commits.take_unsaved_result(), self.commits.peak()?);
        let (regions, mut changes) = self.commits.compare(&save, self.occasion);
        let shelved_bytes = save.unsaved_shelved_bytes();
        let (handles, layers) = self.layers.arena.describe(save.omits_layers);
        let counters = Counters {
            round: self.rounds.round,
            radix: self.rounds.radix,
            direct_shifts: self.rounds.direct_shifts.clone(),
            handles,
        };
        let image = WorldImage {
            counters,
            regions,
            incomplete_layers: self.layers.incomplete.to_save(),
            routing: Routing::Current,
            keyed_lines: std::mem::take(&mut self.commits.keyed_lines),
            layers,
            written: self.commits.written.files.clone(),
        };
        let world = image.encode();
        (self.commits.regions, self.commits.keyed_lines) = (image.regions, image.keyed_lines);
        changes.push((WORLD_STREAM, vec![(0..0, &world[..])]));
        changes.push((RESULT_STREAM, vec![self.commits.result_piece(result.as_deref())]));
        changes.push((PEAK_STREAM, vec![(0..0, peak.as_bytes())]));
        changes.extend(self.commits.recap_bytes.map(|bytes| (RECAP_STREAM, vec![(0..bytes, &[][..])])));
        let omitted = if save.omits_layers { self.layers.arena.shelf()?.leave_disk() } else { None };
        let is_in_use = |stream: &String| {
            Some(stream) != omitted.as_ref() && self.commits.depot.as_ref().is_some_and(|depot| depot.is_in_use(stream))
        };
        // The journal is among these.
        let is_unnamed = |stream: &&String| changes.iter().all(|change| change.0 != *stream) && !is_in_use(stream);
        let dropped: Vec<String> =
            self.commits.streams.0.iter().map(|(stream, _)| stream).filter(is_unnamed).cloned().collect();
        changes.extend(dropped.iter().map(|stream| (stream.as_str(), vec![(0..0, &[][..])])));

        let own = [(WORLD_STREAM, &world[..]), (PEAK_STREAM, peak.as_bytes())];
        self.commits.send(self.rounds.round, &changes, &save, &own, is_awaited)?;
        self.commits.image_time = Instant::now();
        let written_bytes: usize = changes.iter().flat_map(|change| &change.1).map(|piece| piece.1.len()).sum();
        let written_bytes = written_bytes + shelved_bytes as usize;
        self.commits.image_bytes[self.occasion as usize] =
            (written_bytes + save.given_bytes() / CHECKED_PER_WRITTEN) as u64;
        if written_bytes as u64 >= UNSETTLING_IMAGE_BYTES {
            self.rounds.links.return_to_own_core();
        }
        // A journal may replay layers, so it cannot follow an image that lacks them. In a trial it would be counted,
        // and only an image says whether it is provisional.
        if save.omits_layers || self.admission.is_on_trial() || is_provisional {
            self.rounds.links.journal.abandon()
        } else {
            self.restart_journal()
        }
        Ok(())
    }
}

impl Commits {
    pub(super) fn send(
        &mut self,
        round: u64,
        changes: &[Change<'_>],
        save: &Save<'_>,
        own: &OwnStreams<'_>,
        awaited: bool,
    ) -> Result<()> {
        let (mut edits, mut raw) = (Vec::new(), Vec::new());
        for (stream, pieces) in changes {
            let (old_len, mut len) = (self.streams.length(stream), 0);
            for (keep, bytes) in pieces.iter().cloned() {
                let keep = if keep.is_empty() { 0..0 } else { keep };
                len += keep.end - keep.start + bytes.len() as u64;
                if pieces.len() > 1 || keep != (0..old_len) || !bytes.is_empty() {
                    edits.push(Edit { stream: (*stream).to_owned(), keep, append_bytes: bytes.len() as u64 });
                    raw.push(bytes);
                }
            }
            self.streams.set(stream, (len > 0).then_some(len));
        }
        let mut producers = Vec::new();
        for (stream, region) in &save.regions {
            let Region::Streamed(len, produce) = region else { continue };
            self.streams.set(stream, Some(*len as u64).filter(|&len| len > 0));
            edits.push(Edit { stream: stream.clone(), keep: 0..0, append_bytes: *len as u64 });
            producers.push((*len, produce));
        }
        // Even an edit that changes nothing is needed, to take in the deposits.
        let mut shelves: Vec<_> = save.shelves.iter().filter_map(|shelf| Some((shelf.unsaved()?, shelf))).collect();
        shelves.retain(|(edit, shelf)| shelf.saved_bytes() > 0 || self.streams.length(&edit.stream) > 0);
        for (edit, shelf) in &shelves {
            self.streams.set(&edit.stream, Some(shelf.saved_bytes()).filter(|&bytes| bytes > 0));
            edits.push(edit.clone());
            shelf.mark_saved();
        }
        (self.last_cut_round, self.inherited) = (round, self.inherited.take().filter(|_| self.needs_old_ranks));
        let cut = Cut { safe_point: self.safe_point, round, edits, awaited, obeyed: self.obeyed_order };
        let message = if self.level == Level::LocalSave && !awaited {
            ToAgent::LocalSave(cut)
        } else {
            self.last_commit_safe_point = self.safe_point;
            ToAgent::Cut(cut)
        };
        let is_answered = match (&mut self.checks, &self.agent) {
            (Some(checks), Some(agent)) if !awaited && !own.is_empty() => checks.ask(agent, self.obeyed_order)?,
            _ => awaited,
        };
        self.agent().tell_at_length(&message, &raw, &mut |write| {
            producers.iter().try_for_each(|&(len, produce)| write_exactly(len, produce, write))?;
            shelves.iter().try_for_each(|(edit, shelf)| shelf.copy_from(edit.keep.end, write))
        })?;
        if is_answered {
            mend::see_through(self.agent(), save, &[own, &[(RESULT_STREAM, self.held_result())]].concat())?;
        }
        self.exposure.note_cut(self.safe_point);
        self.rest();
        Ok(())
    }
}

/// A wrong length would shift all regions that follow.
pub(super) fn write_exactly(len: usize, produce: &Producer<'_>, write: Writer<'_>) -> Result<()> {
    let mut written = 0;
    produce(&mut |piece| {
        written += piece.len();
        require!(written <= len, "a streamed region has more than its {len} bytes");
        write(piece)
    })?;
    require!(written == len, "a streamed region has {written} of its {len} bytes");
    Ok(())
}
