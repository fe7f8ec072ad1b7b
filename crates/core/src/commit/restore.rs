//! Carrying on from a commit.

use serde::de::DeserializeOwned;

use super::contents::Contents;
use super::image::WorldImage;
use super::saved::{Saved, Source};
use super::{Commits, LAYERS_STREAM, ORIGIN_REGION, Spare, WORLD_STREAM, region_name, region_stream};
use crate::layer::Arena;
use crate::link::JOURNAL_STREAM;
use crate::memory::{Buffer, Plain};
use crate::wave::UnsentWaves;
use crate::{Error, Result, World};

const LAYERS: &str = "the retained layers";

impl World {
    /// Whether this attempt carries on from a commit.
    ///
    /// Under `--commit-every` the regions may be from an earlier safe point. The rounds from there to the commit then
    /// run again, on the frames that they received before.
    pub fn is_resumed(&self) -> bool {
        self.commits.resumed_round.is_some()
    }

    /// This rank's regions. There are none in a new job.
    pub fn saved(&mut self) -> Saved<'_> {
        Saved { world: self, source: Source::Own }
    }

    /// Goes on from the image in another way than the journal recorded. All ranks must call it.
    pub(crate) fn discard_journal(&mut self) {
        self.links.journal.discard();
        // No cut is made before the last one's round.
        self.skip_to_round(self.commits.last_cut_round);
    }

    /// Short for [`Saved::array`].
    pub fn restore<T: Plain>(&mut self, name: &str) -> Result<Buffer<T>> {
        self.saved().array(name)
    }

    /// The length in bytes of a region as it was last stored, or 0.
    pub fn saved_bytes(&self, name: &str) -> u64 {
        self.commits.streams.length(&region_stream(name))
    }

    /// Whether the next safe point may [keep](crate::Save::keep) a region. Any is allowed if commits are off.
    pub fn can_keep(&self, name: &str) -> bool {
        !self.commits.enabled || self.commits.regions.get(&region_stream(name)).is_some_and(|stored| stored.is_settled)
    }

    /// Short for [`Saved::read_into`].
    pub fn restore_into<T: Plain>(&mut self, name: &str, first: u64, into: &mut [T]) -> Result<()> {
        self.saved().read_into(name, first, into)
    }

    /// Short for [`Saved::value`].
    pub fn restore_value<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>> {
        self.saved().value(name)
    }

    /// Drops the commit's layers, and the rounds that its journal would repeat. It is for a solver that cannot use what
    /// an earlier version of itself has built. All ranks must call it, before any round.
    pub fn discard_saved_work(&mut self) {
        self.arena.drop_ranges(std::iter::once(1..self.commits.end_of_restored_layers));
        self.discard_journal();
    }

    /// Whether the commit has regions, and no rank has read one. The solver then does not know its place, and repeats
    /// what it did at its start. All ranks must call it.
    pub(crate) fn has_yet_to_read_its_commit(&mut self) -> Result<bool> {
        let Commits { regions, is_under_way, .. } = &self.commits;
        if *is_under_way || self.state.is_used {
            return Ok(false);
        }
        let mut on_any_rank = [!regions.0.is_empty(), regions.0.iter().any(|(_, one)| one.was_read)].map(u8::from);
        self.all_reduce(&mut on_any_rank, u8::max).map(|()| on_any_rank == [1, 0])
    }

    /// For a part of the library that a solver may make many times. Only the first of its `kind`, made before the
    /// first safe point, carries on from the commit.
    pub(crate) fn saved_for_first(&mut self, kind: &'static str) -> Saved<'_> {
        let source = if self.commits.claim_regions(kind) { Source::Own } else { Source::Nothing };
        Saved { world: self, source }
    }

    /// Brings back the world's own part of the image, and readies the journal.
    pub(crate) fn resume(&mut self) -> Result<()> {
        if !self.is_resumed() {
            return self.publish_inherited_result();
        }
        let WorldImage { counters, regions, unsent_waves, routing } = self.saved().world_image()?;
        (self.round, self.direct_shifts) = (counters.round, counters.direct_shifts);
        (self.commits.regions, self.unsent_waves) = (regions, UnsentWaves::restore(unsent_waves));
        self.use_radix(counters.radix);
        self.commits.spare = self.weigh_spare_work()?;
        let layers = match self.commits.spare {
            Some((Spare { has_build: true, .. }, false)) => Buffer::named(&self.budget, LAYERS),
            _ => self.saved().whole_stream(LAYERS_STREAM, LAYERS)?,
        };
        self.arena = Arena::restore(counters.handles, layers)?;
        self.commits.end_of_restored_layers = self.arena.handles().next().0;
        self.restore_peak()?;
        self.mark_between_steps();
        if self.must_run_journal_afresh()? {
            let (first, last) = (self.round + 1, std::mem::replace(&mut self.commits.last_cut_round, self.round));
            return self.notify(&format!(
                "changes and loss are accepted, so rounds {first} to {last}, which a journal holds, run again"
            ));
        }
        self.links.journal.replay(self.commits.streams.length(JOURNAL_STREAM), routing);
        self.commits.journal_awaits_engine =
            self.round < self.commits.last_cut_round && self.saved_bytes(ORIGIN_REGION) > 0;
        Ok(())
    }

    /// A journal fits only the program that wrote it. The user may have given the options on one host alone.
    fn must_run_journal_afresh(&mut self) -> Result<bool> {
        let mut on_any_rank = [self.commits.may_drop_journal, self.commits.is_resume_of_this_launch].map(u8::from);
        Ok(self.round < self.commits.last_cut_round
            && self.all_reduce(&mut on_any_rank, u8::max).map(|()| on_any_rank == [1, 0])?)
    }
}

impl Saved<'_> {
    pub(super) fn world_image(&mut self) -> Result<WorldImage> {
        WorldImage::decode(&self.whole_stream(WORLD_STREAM, "the commit's list of regions")?)
    }
}

impl Commits {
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

    /// A solver that has missed one value and left another unread has misspelt a name, and started that part afresh.
    pub(super) fn check_values_were_found(&self) -> Result<()> {
        let unread = self.regions.0.iter().find(|(_, one)| matches!(one.contents, Contents::Value(_)) && !one.was_read);
        let Some((missing, (stream, _))) = self.missing_value.as_ref().zip(unread) else { return Ok(()) };
        Err(Error::Usage(format!(
            "the value {missing:?} was never saved, and the saved value {:?} was not restored",
            region_name(stream)
        )))
    }
}
