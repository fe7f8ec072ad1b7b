//! Safe points, and the cuts that are made at them.

use std::ops::Range;
use std::time::{Duration, Instant};

use hashferry_control::{Cut, Edit, Order, Post, ToAgent, ToRank};

use super::by_stream::ByStream;
use super::region::{Remembered, sample};
use super::save::Region;
use super::{Commits, FORMAT_VERSION, JOURNAL_STREAM, LAYERS_STREAM, REGION_PREFIX, Save, WORLD_STREAM, WorldImage};
use crate::agent::Agent;
use crate::error::require;
use crate::limits::{JOURNAL_CHUNK_BYTES, JOURNAL_PER_IMAGE, JOURNAL_TIME, RESIDENT_CHECK, UNSETTLING_IMAGE_BYTES};
use crate::{Error, Result, World};

/// A stream, the old bytes that stay, and the new ones.
type Change<'a> = (&'a str, Range<u64>, &'a [u8]);

/// The kinds of safe point. Images at one kind are alike in size.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    Ordinary,
    Cheap,
    Awaited,
}

impl World {
    /// Marks a place from which the solver can resume. All ranks must pass the same safe points.
    ///
    /// `save` runs only if a commit cuts here, and names all that the solver needs to go on. Otherwise this costs a
    /// few nanoseconds. The rank waits for a commit only if it has run for 9.5 s past the last one.
    pub fn safe_point<'a>(&mut self, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        if self.image_is_due(Occasion::Ordinary)? { self.cut_image(collect(save), Occasion::Ordinary) } else { Ok(()) }
    }

    /// A [`safe_point`](Self::safe_point) at which the state is small, so that commits prefer it.
    pub fn cheap_safe_point<'a>(&mut self, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        if self.image_is_due(Occasion::Cheap)? { self.cut_image(collect(save), Occasion::Cheap) } else { Ok(()) }
    }

    /// Commits here, and returns once that is durable everywhere. All ranks must call it.
    pub fn commit<'a>(&mut self, save: impl FnOnce(&mut Save<'a>)) -> Result<()> {
        if self.reach_safe_point(Occasion::Awaited)?.is_none() {
            return Ok(());
        }
        // A wait for a partner can be named if it never ends, and a wait for the agent cannot.
        self.barrier()?;
        self.cut_image(collect(save), Occasion::Awaited)
    }

    /// Whether commits are on. Without them, nothing is saved or restored.
    pub fn commits(&self) -> bool {
        self.commits.enabled
    }

    /// Whether the last commit outlives a successful run, so that what it holds may be used again.
    pub fn folder_is_kept(&self) -> bool {
        self.commits.folder_is_kept
    }

    /// Returns whether the agents order a cut here, or `None` if none can be made.
    fn reach_safe_point(&mut self, occasion: Occasion) -> Result<Option<bool>> {
        self.links.check_no_round_is_unfinished()?;
        let Some(agent) = &mut self.links.agent else { return Ok(None) };
        let (commits, now) = (&mut self.commits, Instant::now());
        // What a resumed rank does before its first safe point is mostly reading its state back.
        if !std::mem::replace(&mut commits.is_under_way, true) && commits.resumed_round.is_some() {
            commits.rest(agent);
        }
        if commits.checked_time.is_none_or(|time| now - time > RESIDENT_CHECK) {
            commits.checked_time = Some(now);
            agent.check()?;
            let resident_bytes = self.budget.resident()?.now_bytes;
            if resident_bytes > self.budget.limit_bytes() {
                return Err(self.budget.refuse("memory that the solver did not reserve", resident_bytes));
            }
        }
        // Rounds that a journal repeats are committed already.
        if !commits.enabled || self.round < commits.last_cut_round {
            return Ok(None);
        }
        let order = commits.reach(agent, occasion, now)?;
        let from = if occasion == Occasion::Ordinary { order.any_from } else { order.cheap_from.min(order.any_from) };
        let is_ordered = order.number > commits.obeyed_order && commits.safe_point >= from;
        if is_ordered {
            commits.obeyed_order = order.number;
        }
        Ok(Some(is_ordered))
    }

    /// Passes a safe point. If a cut is due and the journal is the cheaper way, makes that cut.
    fn image_is_due(&mut self, occasion: Occasion) -> Result<bool> {
        let Some(is_ordered) = self.reach_safe_point(occasion)? else { return Ok(false) };
        let commits = &self.commits;
        if is_ordered || commits.every_rounds.is_none_or(|every| self.round - commits.last_cut_round < every) {
            return Ok(is_ordered);
        }
        // Only the solver knows the size of an image, so the last one at such a safe point stands for it.
        let recorded = self.links.journal.recorded().filter(|_| commits.image_time.elapsed() < JOURNAL_TIME);
        let journal_bytes = commits.length(JOURNAL_STREAM) + recorded.map_or(0, <[u8]>::len) as u64;
        let mut sums = [recorded.is_none().into(), journal_bytes, commits.image_bytes[occasion as usize]];
        self.all_reduce(&mut sums, u64::saturating_add)?;
        let [objections, journal_bytes, image_bytes] = sums;
        if objections > 0 || journal_bytes > JOURNAL_PER_IMAGE * image_bytes {
            return Ok(true);
        }
        let (agent, journal) = (self.links.agent.as_mut().expect("commits are on"), &self.links.journal);
        let change = (JOURNAL_STREAM, 0..self.commits.length(JOURNAL_STREAM), journal.recorded().unwrap_or_default());
        self.commits.send(agent, self.round, &[change], false)?;
        self.restart_journal();
        Ok(false)
    }

    fn cut_image(&mut self, save: Save<'_>, occasion: Occasion) -> Result<()> {
        if let Some(error) = save.error {
            return Err(Error::Usage(format!("a value cannot be saved: {error}")));
        }
        self.commits.regions = self.commits.remember(&save, occasion)?;
        let (handles, kept_layers, new_layers) = self.arena.image(save.omits_layers);
        let world = WorldImage {
            round: self.round,
            radix: self.grid.max_radix(),
            direct_shifts: self.direct_shifts.clone(),
            handles,
            regions: self.commits.regions.clone(),
        };
        let world = postcard::to_stdvec(&(FORMAT_VERSION, world)).expect("plain numbers serialise");
        let mut changes: Vec<Change<'_>> =
            vec![(WORLD_STREAM, 0..0, &world), (JOURNAL_STREAM, 0..0, &[]), (LAYERS_STREAM, kept_layers, new_layers)];
        for (stream, region) in &save.regions {
            let name = &stream[REGION_PREFIX.len()..];
            require!(changes.iter().all(|change| change.0 != stream), "the region {name:?} is saved twice");
            let saved = self.commits.length(stream);
            changes.push(match region {
                Region::Kept => (stream, 0..saved, &[]),
                Region::Rewritten(bytes) => (stream, 0..0, bytes),
                Region::Appended(bytes) => (stream, 0..saved, &bytes[saved as usize..]),
            });
        }
        let is_unnamed = |stream: &&String| changes.iter().all(|change| change.0 != *stream);
        let dropped: Vec<String> =
            self.commits.streams.0.iter().map(|(stream, _)| stream).filter(is_unnamed).cloned().collect();
        changes.extend(dropped.iter().map(|stream| (stream.as_str(), 0..0, &[][..])));

        let agent = self.links.agent.as_mut().expect("commits are on");
        self.commits.send(agent, self.round, &changes, occasion == Occasion::Awaited)?;
        self.commits.image_time = Instant::now();
        self.commits.image_bytes[occasion as usize] = changes.iter().map(|change| change.2.len() as u64).sum();
        if self.commits.image_bytes[occasion as usize] >= UNSETTLING_IMAGE_BYTES {
            self.links.doorway.return_to_own_core();
        }
        self.arena.mark_saved(save.omits_layers);
        // A journal may replay layers, so it cannot follow an image that lacks them.
        if save.omits_layers {
            self.links.journal.abandon()
        } else {
            self.restart_journal()
        }
        Ok(())
    }

    /// At the default pace, commits are seconds apart and always images, so nothing is recorded.
    fn restart_journal(&mut self) {
        if self.commits.every_rounds.is_some() {
            let image_bytes = self.commits.image_bytes[Occasion::Ordinary as usize] as usize;
            self.links.journal.record_up_to(JOURNAL_CHUNK_BYTES.max(image_bytes / 2));
        }
    }
}

impl Commits {
    /// Arrives at the next safe point, and returns the order in force once the rank may go on.
    fn reach(&mut self, agent: &mut Agent, occasion: Occasion, now: Instant) -> Result<Order> {
        self.safe_point += 1;
        self.exposure.run_until(self.clock(agent, now));
        let is_bounded = self.every_rounds.is_none() && occasion != Occasion::Awaited;
        let mut must_wait = |post: &Post, order| {
            is_bounded && self.exposure.must_wait(post.committed(), order, self.obeyed_order) && !post.has_waiver()
        };
        match agent.post.reach(self.safe_point) {
            Some(order) if !must_wait(&agent.post, order) => Ok(order),
            _ => agent.wait_at(self.safe_point, &mut must_wait).inspect(|_| self.rest(agent)),
        }
    }

    /// It stands still while the job waits for a request.
    fn clock(&self, agent: &Agent, now: Instant) -> Duration {
        (now - self.join_time).saturating_sub(agent.post.idle_time())
    }

    /// The time since the last safe point was no work that a crash could lose.
    fn rest(&mut self, agent: &Agent) {
        self.exposure.rest_until(self.clock(agent, Instant::now()));
    }

    /// Checks that append-only regions have only grown, and returns what to remember once this image is cut.
    fn remember(&self, save: &Save<'_>, occasion: Occasion) -> Result<ByStream<Remembered>> {
        let mut regions = ByStream(Vec::new());
        for (stream, region) in &save.regions {
            let (name, before) = (&stream[REGION_PREFIX.len()..], self.regions.get(stream));
            let written = |bytes: &[u8]| Some(Remembered { sample: sample(bytes), depends_on_timing: true });
            let now = match region {
                Region::Kept => before,
                Region::Rewritten(bytes) => written(bytes),
                Region::Appended(bytes) => {
                    let old = bytes.get(..self.length(stream) as usize).map(sample);
                    require!(old.is_some(), "the append-only region {name:?} has shrunk");
                    require!(
                        before.is_none_or(|before| Some(before.sample) == old),
                        "the append-only region {name:?} has changed in the part that was saved before"
                    );
                    written(bytes)
                }
            };
            if let Some(mut now) = now {
                now.depends_on_timing &= occasion != Occasion::Awaited;
                regions.set(stream, Some(now));
            }
        }
        Ok(regions)
    }

    fn send(&mut self, agent: &mut Agent, round: u64, changes: &[Change<'_>], awaited: bool) -> Result<()> {
        let (mut edits, mut raw) = (Vec::new(), Vec::new());
        for (stream, keep, bytes) in changes.iter().cloned() {
            let keep = if keep.is_empty() { 0..0 } else { keep };
            if keep == (0..self.length(stream)) && bytes.is_empty() {
                continue;
            }
            self.streams.set(stream, Some(keep.end - keep.start + bytes.len() as u64).filter(|&length| length > 0));
            edits.push(Edit { stream: stream.to_owned(), keep, append_bytes: bytes.len() as u64 });
            raw.push(bytes);
        }
        (self.last_cut_round, self.inherited) = (round, None);
        agent.tell(
            &ToAgent::Cut(Cut { safe_point: self.safe_point, round, edits, awaited, obeyed: self.obeyed_order }),
            &raw,
        )?;
        if awaited {
            agent.expect(&ToRank::Committed)?;
        }
        self.exposure.note_cut(self.safe_point);
        self.rest(agent);
        Ok(())
    }
}

fn collect<'a>(save: impl FnOnce(&mut Save<'a>)) -> Save<'a> {
    let mut regions = Save::default();
    save(&mut regions);
    regions
}
