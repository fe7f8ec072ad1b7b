//! Carrying on from a commit.

use super::contents::Contents;
use super::image::WorldImage;
use super::saved::{Saved, Source};
use super::{Commits, ORIGIN_REGION, Spare, WORLD_STREAM, region_name, region_stream};
use crate::admission::Admission;
use crate::agent::JOURNAL_STREAM;
use crate::layer::{Handles, IncompleteLayers, StoredLayers};
use crate::layers::{Arena, Layers, Whereabouts};
use crate::round::Rounds;
use crate::shelf::Shelf;
use crate::{Error, Result};

impl Commits {
    pub(crate) fn is_resumed(&self) -> bool {
        self.resumed_round.is_some()
    }

    pub(crate) fn saved(&mut self) -> Saved<'_> {
        Saved { commits: self, source: Source::Own }
    }

    pub(crate) fn saved_bytes(&self, name: &str) -> u64 {
        self.streams.length(&region_stream(name))
    }

    pub(crate) fn can_keep(&self, name: &str) -> bool {
        !self.enabled || self.regions.get(&region_stream(name)).is_some_and(|stored| stored.is_settled)
    }

    /// Whether the commit has regions, and no rank has read one. The solver then does not know its place, and repeats
    /// what it did at its start. All ranks must call it.
    pub(crate) fn is_unread(&self, rounds: &mut Rounds) -> Result<bool> {
        let Commits { regions, is_under_way, .. } = self;
        if *is_under_way {
            return Ok(false);
        }
        let mut on_any_rank = [!regions.0.is_empty(), regions.0.iter().any(|(_, one)| one.was_read)].map(u8::from);
        rounds.all_reduce(&mut on_any_rank, u8::max).map(|()| on_any_rank == [1, 0])
    }

    /// For a part of the library that a solver may make many times. Only the first of its `kind`, made before the
    /// first safe point, carries on from the commit.
    pub(crate) fn saved_for_first(&mut self, kind: &'static str) -> Saved<'_> {
        let source = if self.claim_regions(kind) { Source::Own } else { Source::Nothing };
        Saved { commits: self, source }
    }

    /// Brings back the world's own part of the image, and readies the journal.
    pub(crate) fn resume(&mut self, rounds: &mut Rounds, layers: &mut Layers, admission: &Admission) -> Result<()> {
        if !self.is_resumed() {
            return self.inherit_written().and_then(|()| self.publish_inherited_result());
        }
        let WorldImage { counters, regions, incomplete_layers, routing, keyed_lines, layers: whereabouts, written } =
            self.saved().world_image()?;
        (self.keyed_lines, self.written.files) = (keyed_lines, written);
        (rounds.round, rounds.direct_shifts) = (counters.round, counters.direct_shifts);
        (self.regions, layers.incomplete) = (regions, IncompleteLayers::restore(incomplete_layers));
        rounds.use_radix(counters.radix);
        self.spare = self.weigh_spare_work(rounds, admission)?;
        layers.arena = self.restore_layers(admission, counters.handles, whereabouts)?;
        self.end_of_restored_layers = layers.next().0;
        self.restore_peak()?;
        // Earlier releases kept a journal of an engine's work too. That work runs again from the image.
        if self.saved_bytes(ORIGIN_REGION) > 0 {
            rounds.round = self.last_cut_round;
            return Ok(());
        }
        if self.must_run_journal_afresh(rounds)? {
            let (first, last) = (rounds.round + 1, std::mem::replace(&mut self.last_cut_round, rounds.round));
            return self.notify(&format!(
                "changes and loss are accepted, so rounds {first} to {last}, which a journal holds, run again"
            ));
        }
        rounds.replay_journal(self.streams.length(JOURNAL_STREAM), routing, self.last_cut_round);
        Ok(())
    }

    /// The shelf takes over the stream as it is.
    fn restore_layers(&mut self, admission: &Admission, handles: Handles, place: Whereabouts) -> Result<Arena> {
        let is_given_up = matches!(self.spare, Some((Spare { has_build: true, .. }, false)));
        let (budget, len) = (self.budget.clone(), self.streams.length(&place.stream));
        let bytes = if is_given_up { 0..0 } else { place.start..len.max(place.start) };
        let stream = match &self.depot {
            Some(depot) if !bytes.is_empty() => depot.restored_stream(place.stream.clone(), len),
            _ => self.new_shelf_stream(),
        };
        let shelf = Shelf::for_layers(&budget, admission.shelf_disk.clone(), stream);
        let mut read = |from, into: &mut [u8]| self.saved().read_stream(&place.stream, from, into);
        Arena::restore(shelf, bytes.start, StoredLayers::new(&budget, handles, bytes, &mut read))
    }

    /// A journal fits only the program that wrote it. The user may have given the options on one host alone.
    fn must_run_journal_afresh(&self, rounds: &mut Rounds) -> Result<bool> {
        let mut on_any_rank = [self.may_drop_journal, self.is_resume_of_this_launch].map(u8::from);
        Ok(rounds.round < self.last_cut_round
            && rounds.all_reduce(&mut on_any_rank, u8::max).map(|()| on_any_rank == [1, 0])?)
    }

    /// From now on the commit seems to have no regions, at this P or at the old one.
    pub fn forget_saved_regions(&mut self) {
        (self.regions.0, self.inherited) = (Vec::new(), None);
    }

    /// The same for one region, at this P.
    pub fn forget_saved_region(&mut self, name: &str) {
        self.regions.set(&region_stream(name), None);
    }

    /// Whether the caller is the first of its `kind`, and comes before the first safe point.
    pub fn claim_regions(&mut self, kind: &'static str) -> bool {
        let is_first = !self.is_under_way && !self.restored_kinds.contains(&kind);
        self.restored_kinds.extend(is_first.then_some(kind));
        is_first
    }

    /// After a resize, a solver may start afresh or go on, but not do each with some of its state. Rank 0 judges, since
    /// it may read for all.
    pub(crate) fn check_mixes_no_old_and_new_state(&mut self) -> Result<()> {
        if self.rank != 0 || self.inherited.is_none() || self.owner.is_some() || self.inherited_names.is_empty() {
            return Ok(());
        }
        for name in std::mem::take(&mut self.asked_in_vain) {
            if !self.asked_of_old_ranks.contains(&name) && self.inherited(0)?.stream_len(&region_stream(&name)) > 0 {
                return Err(Error::Input(format!(
                    "the solver goes on with state of the old ranks, but has taken {name:?} as a new job would, though \
                     they have saved it; after a resize, restore it from an old rank or not at all. The folder is unchanged"
                )));
            }
        }
        Ok(())
    }

    /// A solver that has missed one value and left another unread has misspelt a name, and started that part afresh.
    pub(super) fn check_values_were_found(&mut self) -> Result<()> {
        self.check_mixes_no_old_and_new_state()?;
        let unread = self.regions.0.iter().find(|(_, one)| matches!(one.contents, Contents::Value(_)) && !one.was_read);
        let Some((missing, (stream, _))) = self.missing_value.as_ref().zip(unread) else { return Ok(()) };
        Err(Error::Usage(format!(
            "the value {missing:?} was never saved, and the saved value {:?} was not restored",
            region_name(stream)
        )))
    }
}

impl Saved<'_> {
    pub(super) fn world_image(&mut self) -> Result<WorldImage> {
        WorldImage::decode(&self.whole_stream(WORLD_STREAM, "the commit's list of regions")?)
    }
}
