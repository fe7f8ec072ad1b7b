//! Safe points, and the cuts that are made at them.

use std::time::{Duration, Instant};

use hashferry_control::{Cut, Edit, Level, Order, Post, RECAP_STREAM, ToAgent};
use zerocopy::IntoBytes;

use super::blocks::{self, Piece};
use super::by_stream::ByStream;
use super::contents::Contents;
use super::image::{Counters, Stored, WorldImage};
use super::mend::{self, OwnStreams};
use super::rehearsal::DescribePlace;
use super::save::{Producer, Region};
use super::{Commits, Fields, LAYERS_STREAM, PEAK_STREAM, RESULT_STREAM, Save, WORLD_STREAM, region_name};
use crate::admission::Admission;
use crate::agent::{Agent, JOURNAL_STREAM, Writer};
use crate::bounds::{CHECKED_PER_WRITTEN, JOURNAL_PER_IMAGE, JOURNAL_TIME, RESIDENT_CHECK, UNSETTLING_IMAGE_BYTES};
use crate::error::require;
use crate::hops::Routing;
use crate::layer::Layers;
use crate::limits::JOURNAL_CHUNK_BYTES;
use crate::link::{Label, Supervisor};
use crate::round::Rounds;
use crate::{Error, Result};

/// A stream, and the pieces that it now consists of.
type Change<'a> = (&'a str, Vec<Piece<'a>>);

/// The kinds of safe point. Images at one kind are alike in size.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Ordinary,
    Cheap,
    Awaited,
}

/// Who compares what the ranks must have alike at a cut.
pub(crate) enum Comparison {
    /// They wait for each other there anyway, and can name what differs.
    ByRanks,
    ByAgents {
        safe_point: u64,
    },
}

/// What a rank does after a safe point.
pub(crate) enum Onward {
    GoOn,
    /// A rehearsal stops here.
    Exit,
}

/// One safe point as a rank passes it, with all that a cut there is made from.
pub(crate) struct SafePoint<'w> {
    pub commits: &'w mut Commits,
    pub rounds: &'w mut Rounds,
    pub layers: &'w mut Layers,
    pub admission: &'w mut Admission,
    pub occasion: Occasion,
    /// Refuses state that no image may hold.
    pub check: &'w dyn Fn(&mut Rounds, Comparison) -> Result<()>,
    /// When the rank came to it.
    pub now: Instant,
}

impl SafePoint<'_> {
    /// `save` names the solver's regions, and runs only if they are needed.
    pub fn pass<'a>(&mut self, place: DescribePlace<'_>, save: impl FnOnce(&Layers, &mut Save<'a>)) -> Result<Onward> {
        let Some(is_due) = self.need_for_regions()? else { return Ok(Onward::GoOn) };
        let (began, save) = (Instant::now(), Save::of(|regions| save(self.layers, regions)));
        self.pass_with(save, place, began, is_due)
    }

    /// `began` is when the solver was asked for its regions.
    fn pass_with(
        &mut self,
        mut save: Save<'_>,
        place: DescribePlace<'_>,
        began: Instant,
        is_due: bool,
    ) -> Result<Onward> {
        self.commits.leave_out_lost_regions(&mut save);
        self.commits.note_kept(&save)?;
        if self.admission.is_on_trial() {
            self.admission
                .note_image((save.given_bytes() + self.layers.arena.image_bytes()) as u64 + save.shelved_bytes());
        }
        if self.wants_forecast() {
            self.commits.forecast(&save, &self.layers.arena, self.occasion, began);
        }
        let is_due = is_due && !self.declines_order(&save)?;
        let stops = self.commits.rehearse(self.rounds, &save, place)?;
        if is_due || stops {
            let names_its_regions = self.commits.owner.is_none() && !self.commits.has_steps;
            save.check_values_can_be_read(if names_its_regions { &self.commits.readers } else { &[] })?;
            let comparison = match stops || self.commits.every_rounds.is_some() {
                true => Comparison::ByRanks,
                false => Comparison::ByAgents { safe_point: self.commits.safe_point },
            };
            (self.check)(self.rounds, comparison)?;
            self.cut_image(save, stops || self.occasion == Occasion::Awaited)?;
        }
        if stops { self.commits.stop_rehearsal().map(|()| Onward::Exit) } else { Ok(Onward::GoOn) }
    }

    /// One step can make the state many times as large as the forecast by which its cut was ordered.
    fn declines_order(&mut self, save: &Save<'_>) -> Result<bool> {
        let most_bytes = self.commits.most_cut_bytes.take().filter(|_| self.occasion != Occasion::Awaited);
        let Some(most_bytes) = most_bytes else { return Ok(false) };
        let mut sums = [self.commits.forecast(save, &self.layers.arena, self.occasion, Instant::now()), most_bytes];
        self.rounds.all_reduce(&mut sums, u64::saturating_add)?;
        let is_too_large = sums[0] > sums[1];
        if is_too_large {
            self.commits.agent().post.show_declined(self.commits.obeyed_order);
        }
        Ok(is_too_large)
    }

    /// Passes a safe point. If its regions must be looked at, returns whether they must be stored too.
    fn need_for_regions(&mut self) -> Result<Option<bool>> {
        if self.occasion == Occasion::Awaited {
            // A wait for a partner can be named if it never ends, and a wait for the agent cannot.
            return self.reach_safe_point()?.map(|_| meet_for_commit(self.rounds).map(|()| true)).transpose();
        }
        let (is_due, commits) = (self.image_is_due()?, &self.commits);
        let is_watched = commits.rehearsal.is_some() || commits.regions.0.iter().any(|(_, stored)| stored.is_settled);
        Ok((is_due || is_watched || self.admission.is_on_trial() || self.wants_forecast()).then_some(is_due))
    }

    /// Only the default pace goes by cost.
    fn wants_forecast(&self) -> bool {
        self.commits.enabled
            && self.commits.every_rounds.is_none()
            && self.commits.forecasts.is_due(self.occasion, self.now)
    }

    /// Returns whether the agents order a cut here, or `None` if none can be made.
    fn reach_safe_point(&mut self) -> Result<Option<bool>> {
        self.rounds.links.check_no_round_is_unfinished()?;
        let is_first = !self.commits.needs_old_ranks && !std::mem::replace(&mut self.commits.is_under_way, true);
        if is_first {
            self.commits.check_values_were_found()?;
            self.commits.check_old_state_was_read(self.rounds)?;
            self.commits.report_what_was_read()?;
        }
        let is_near_budget = self.admission.is_near_budget();
        let commits = &mut *self.commits;
        let Some(agent) = &commits.agent else { return Ok(None) };
        agent.post.show_near_budget(is_near_budget);
        commits.leash.wait_for_slack();
        // What a resumed rank does before its first safe point is mostly reading its state back.
        if is_first && commits.resumed_round.is_some() {
            commits.rest();
        }
        if commits.checked_time.is_none_or(|time| self.now - time > RESIDENT_CHECK) {
            commits.checked_time = Some(self.now);
            commits.budget.shed_code();
            commits.agent().check()?;
            commits.budget.check_resident_size()?;
        }
        // Rounds that a journal repeats are committed already.
        if !commits.enabled || self.rounds.round < commits.last_cut_round {
            return Ok(None);
        }
        let order = commits.reach(self.occasion, self.now)?;
        let from =
            if self.occasion == Occasion::Ordinary { order.any_from } else { order.cheap_from.min(order.any_from) };
        let is_ordered = order.number > commits.obeyed_order && commits.safe_point >= from;
        if is_ordered {
            (commits.obeyed_order, commits.most_cut_bytes) = (order.number, order.most_bytes);
        }
        commits.level = if is_ordered { order.level_at(commits.safe_point) } else { Level::Commit };
        Ok(Some(is_ordered))
    }

    /// Passes a safe point. If a cut is due and the journal is the cheaper way, makes that cut.
    fn image_is_due(&mut self) -> Result<bool> {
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

    fn cut_image(&mut self, save: Save<'_>, is_awaited: bool) -> Result<()> {
        let is_provisional = self.commits.announce_image(self.admission, self.occasion)?;
        let (result, peak) = (self.commits.take_unsaved_result(), self.commits.peak()?);
        let (regions, mut changes) = self.commits.compare(&save, self.occasion);
        let shelved_bytes = save.unsaved_shelved_bytes();
        let (handles, kept_layers, new_layers) = self.layers.arena.image(save.omits_layers);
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
        };
        let world = image.encode();
        (self.commits.regions, self.commits.keyed_lines) = (image.regions, image.keyed_lines);
        changes.extend([(WORLD_STREAM, vec![(0..0, &world[..])]), (LAYERS_STREAM, vec![(kept_layers, new_layers)])]);
        changes.push((RESULT_STREAM, vec![self.commits.result_piece(result.as_deref())]));
        changes.push((PEAK_STREAM, vec![(0..0, peak.as_bytes())]));
        changes.extend(self.commits.recap_bytes.map(|bytes| (RECAP_STREAM, vec![(0..bytes, &[][..])])));
        // The journal is among these.
        let is_unnamed = |stream: &&String| {
            changes.iter().all(|change| change.0 != *stream)
                && !self.commits.depot.as_ref().is_some_and(|depot| depot.is_in_use(stream))
        };
        let dropped: Vec<String> =
            self.commits.streams.0.iter().map(|(stream, _)| stream).filter(is_unnamed).cloned().collect();
        changes.extend(dropped.iter().map(|stream| (stream.as_str(), vec![(0..0, &[][..])])));

        let own = [
            (WORLD_STREAM, &world[..]),
            (LAYERS_STREAM, self.layers.arena.whole_image()),
            (PEAK_STREAM, peak.as_bytes()),
        ];
        self.commits.send(self.rounds.round, &changes, &save, &own, is_awaited)?;
        self.commits.image_time = Instant::now();
        let written_bytes: usize = changes.iter().flat_map(|change| &change.1).map(|piece| piece.1.len()).sum();
        let written_bytes = written_bytes + shelved_bytes as usize;
        self.commits.image_bytes[self.occasion as usize] =
            (written_bytes + save.given_bytes() / CHECKED_PER_WRITTEN) as u64;
        if written_bytes as u64 >= UNSETTLING_IMAGE_BYTES {
            self.rounds.links.return_to_own_core();
        }
        self.layers.arena.mark_saved(save.omits_layers);
        // A journal may replay layers, so it cannot follow an image that lacks them. In a trial it would be counted,
        // and only an image says whether it is provisional.
        if save.omits_layers || self.admission.is_on_trial() || is_provisional {
            self.rounds.links.journal.abandon()
        } else {
            self.restart_journal()
        }
        Ok(())
    }

    fn restart_journal(&mut self) {
        if self.commits.keep_journal() {
            let image_bytes = self.commits.image_bytes[Occasion::Ordinary as usize] as usize;
            let most_bytes = self.admission.most_journal_bytes() as usize;
            self.rounds.links.journal.record_up_to(JOURNAL_CHUNK_BYTES.max(most_bytes.min(image_bytes / 2)));
        }
    }
}

impl Commits {
    pub(super) fn agent(&self) -> &Agent {
        self.agent.as_ref().expect("commits are on")
    }

    /// Arrives at the next safe point, and returns the order in force once the rank may go on.
    fn reach(&mut self, occasion: Occasion, now: Instant) -> Result<Order> {
        self.safe_point += 1;
        self.exposure.run_until(self.clock(now));
        let agent = self.agent.as_ref().expect("commits are on");
        let is_bounded = self.every_rounds.is_none() && occasion != Occasion::Awaited;
        let mut must_wait = |post: &Post, order| {
            is_bounded && self.exposure.must_wait(post.committed(), order, self.obeyed_order) && !post.has_waiver()
        };
        match agent.post.reach(self.safe_point) {
            Some(order) if !must_wait(&agent.post, order) => Ok(order),
            _ => agent.wait_at(self.safe_point, &mut must_wait).inspect(|_| self.rest()),
        }
    }

    /// It stands still while the job waits for a request.
    fn clock(&self, now: Instant) -> Duration {
        (now - self.join_time).saturating_sub(self.agent().post.idle_time())
    }

    /// The time since the last safe point was no work that a crash could lose.
    fn rest(&mut self) {
        self.exposure.rest_until(self.clock(Instant::now()));
    }

    /// Checks what a safe point names. A region that it does not keep depends from now on on where cuts fall.
    fn note_kept(&mut self, save: &Save<'_>) -> Result<()> {
        if let Some(error) = &save.error {
            return Err(Error::Usage(format!("a value cannot be saved: {error}")));
        }
        for (index, (stream, region)) in save.regions.iter().enumerate() {
            let name = region_name(stream);
            let is_stored = self.regions.get(stream).is_some();
            require!(
                is_stored || !matches!(region, Region::Unchanged),
                "the last cut did not have the region {name:?}"
            );
            require!(save.regions[..index].iter().all(|one| one.0 != *stream), "the region {name:?} is saved twice");
            require!(
                !matches!(region, Region::Kept) || self.regions.get(stream).is_some_and(|stored| stored.is_settled),
                "the region {name:?} can be kept only if a commit wrote it and every safe point since has kept it; \
                 a safe point stores nothing unless a cut falls there"
            );
        }
        for (stream, stored) in &mut self.regions.0 {
            stored.is_settled &= save.regions.iter().any(|one| one.0 == *stream && matches!(one.1, Region::Kept));
        }
        Ok(())
    }

    /// Returns the regions as they will be stored, and how each differs from the last cut's.
    fn compare<'s>(&self, save: &'s Save<'_>, occasion: Occasion) -> (ByStream<Stored>, Vec<Change<'s>>) {
        let (mut regions, mut changes) = (ByStream(Vec::new()), Vec::new());
        for (stream, region) in &save.regions {
            let (before, old_len) = (self.regions.get(stream), self.streams.length(stream));
            let (stored, pieces) = match region {
                Region::Streamed(..) => {
                    let contents = Contents::array_of::<u8>();
                    (
                        Some(Stored {
                            contents,
                            checksums: Vec::new(),
                            is_settled: false,
                            was_read: false,
                            seal: None,
                            fields: Fields::UNKNOWN,
                        }),
                        Vec::new(),
                    )
                }
                Region::Kept | Region::Unchanged => (before.cloned(), vec![(0..old_len, &[][..])]),
                Region::Given(contents, bytes) => {
                    let old_checksums = before.map_or(&[][..], |stored| &stored.checksums);
                    let (seal, touched) = save.seal_of(stream);
                    let (checksums, pieces) = match before.is_some_and(|stored| stored.holds(seal)) {
                        true => blocks::compare_within(old_checksums, old_len as usize, bytes, touched),
                        false => blocks::compare(old_checksums, old_len as usize, bytes),
                    };
                    let is_settled = occasion == Occasion::Awaited;
                    let (contents, fields) = (contents.clone(), save.fields_of(stream));
                    (Some(Stored { contents, checksums, is_settled, was_read: false, seal, fields }), pieces)
                }
            };
            regions.set(stream, stored);
            changes.push((stream.as_str(), pieces));
        }
        (regions, changes)
    }

    fn send(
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
        shelves.retain(|(edit, shelf)| shelf.bytes() > 0 || self.streams.length(&edit.stream) > 0);
        for (edit, shelf) in &shelves {
            self.streams.set(&edit.stream, Some(shelf.bytes()).filter(|&bytes| bytes > 0));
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

/// A barrier that cannot pair with one of the solver's.
pub(crate) fn meet_for_commit(rounds: &mut Rounds) -> Result<()> {
    rounds.all_reduce::<[u8; Label::COMMIT_WIDTH]>(&mut [], |mine, _| mine)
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

#[test]
fn a_sealed_array_is_not_read_again() {
    use crate::memory::Seal;
    let (mut commits, first, second) =
        (Commits::new((0, 1), &crate::memory::Budget::unlimited(), None, None), Some(Seal::new()), Some(Seal::new()));
    // Each cut has other bytes, so it writes them if it reads them.
    let mut cut = |value: u8, seal| {
        let bytes = [value; 100];
        let save = Save::of(|save| _ = save.sealed("plan", &bytes, seal, 0..0));
        let (regions, changes) = commits.compare(&save, Occasion::Ordinary);
        commits.streams.set(changes[0].0, Some(100));
        commits.regions = regions;
        changes[0].1.iter().map(|(_, bytes)| bytes.len()).sum::<usize>()
    };
    let written = [cut(1, None), cut(2, first), cut(3, first), cut(4, second), cut(5, None), cut(6, None)];
    assert_eq!(written, [100, 100, 0, 100, 100, 100]);
}
