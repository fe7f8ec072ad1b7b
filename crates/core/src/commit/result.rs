//! The job's result. Later commits hold it, since the attempt that ends the job may start after its publication.

use std::ops::Range;

use hashferry_control::{ToAgent, wire};

use super::blocks::Piece;
use super::{Commits, ORIGIN_REGION, RESULT_STREAM, region_stream};
use crate::Result;
use crate::error::require;

/// It travels in one message, beside the figures of all ranks.
const MAX_RESULT_BYTES: usize = wire::MAX_MESSAGE_BYTES - (24 << 20);

/// Where the result is.
pub(super) enum Publication {
    /// In the commit that this attempt started from, if there is one at all.
    Earlier,
    Held(Published),
}

/// All that the solver has published, in this attempt and before it.
#[derive(Default)]
pub(super) struct Published {
    bytes: Vec<u8>,
    /// How many of them the last image has, and how many the agent has.
    saved_bytes: usize,
    handed_bytes: Option<usize>,
    /// Those of earlier attempts that this one has not yet published again.
    repeatable: Range<usize>,
    /// From here on they equal earlier pieces, and followed a round. They are repeats if the state has stayed the same.
    doubted_from: Option<usize>,
    /// In this attempt.
    has_had_call: bool,
}

/// What tells which calls a solver with its own safe points makes again.
#[derive(Default)]
pub(super) struct Standing {
    /// The safe point and the round of the last image.
    last_image: Option<(u64, u64)>,
    /// The result from this byte on was published between two images of one state. A solver that resumes from the
    /// second cannot tell it from the first, so it may publish them again.
    pub restated_from: Option<u64>,
    /// That of the commit that this attempt started from.
    first_restated_from: Option<u64>,
    /// The round at which a resumed or resized solver is at the place of its commit.
    pub first_round: Option<u64>,
    /// It has read regions of that commit. One that reads none starts from its top.
    pub knows_its_place: bool,
    /// A safe point has named other state than that commit's.
    pub has_moved: bool,
}

impl Standing {
    pub fn at_image(safe_point: u64, round: u64, restated_from: Option<u64>) -> Self {
        let (last_image, first_round) = (Some((safe_point, round)), Some(round));
        Self { last_image, restated_from, first_restated_from: restated_from, first_round, ..Self::default() }
    }

    /// The first byte of the commit's result that a call in this round could repeat.
    fn first_repeatable(&self, round: u64) -> Option<u64> {
        match self.knows_its_place {
            true if self.first_round.is_some_and(|first| round > first) => None,
            true if self.has_moved => self.first_restated_from,
            _ => Some(0),
        }
    }
}

impl Published {
    /// Passes over the piece, if an earlier attempt has published it at or after the byte `first`.
    fn skip_repeated(&mut self, piece: &[u8], first: usize) -> bool {
        let Self { bytes, repeatable, .. } = self;
        let is_edge = |place: usize| place == 0 || place >= repeatable.end || bytes[place - 1] == b'\n';
        let is_repeated = |start: &usize| {
            let end = start + piece.len();
            is_edge(*start) && bytes[*start..repeatable.end].starts_with(piece) && (is_edge(end) || bytes[end] == b'\n')
        };
        let start = (first.max(repeatable.start)..repeatable.end).find(is_repeated);
        start.map(|start| repeatable.start = start + piece.len()).is_some()
    }

    /// Drops the last pieces of earlier attempts, from this byte on, unless they have been repeated.
    fn withdraw(&mut self, from: usize) {
        if self.repeatable.end == self.bytes.len() {
            self.bytes.truncate(from.max(self.repeatable.start));
            (self.repeatable.end, self.saved_bytes) = (self.bytes.len(), self.saved_bytes.min(self.bytes.len()));
            self.handed_bytes = None;
        }
    }

    fn add(&mut self, piece: &[u8]) {
        if self.bytes.last().is_some_and(|last| *last != b'\n') {
            self.bytes.push(b'\n');
        }
        self.bytes.extend(piece);
    }
}

impl Commits {
    /// Adds to the result. With `may_repeat`, the commit may hold this very call, and then nothing is added.
    pub(crate) fn publish(&mut self, piece: &[u8], round: u64, may_repeat: bool) -> Result<()> {
        let first_repeatable = self.standing.first_repeatable(round).filter(|_| may_repeat);
        let may_be_unmoved = may_repeat && !self.standing.has_moved;
        let origin = region_stream(ORIGIN_REGION);
        let mut old_streams =
            self.inherited.iter().flat_map(|(_, shares)| shares).flat_map(|(_, share)| &share.streams);
        let resumes_from_top = self.streams.length(&origin) > 0 || old_streams.any(|(name, _)| *name == origin);
        let published = self.published()?;
        // Such a program makes all of its calls again.
        if resumes_from_top && !published.has_had_call {
            *published = Published::default();
        }
        published.has_had_call = true;
        if !first_repeatable.is_some_and(|first| published.skip_repeated(piece, first as usize)) {
            let is_in_doubt = may_be_unmoved && published.skip_repeated(piece, 0);
            published.doubted_from = is_in_doubt.then(|| published.doubted_from.unwrap_or(published.bytes.len()));
            let bytes = published.bytes.len() + piece.len();
            require!(
                bytes <= MAX_RESULT_BYTES,
                "a result of {bytes} bytes is over the limit of {} MiB; put it in a file with `write`",
                MAX_RESULT_BYTES >> 20
            );
            published.add(piece);
        }
        // The rest goes at the end, or each piece would cost as much as all before it.
        if published.handed_bytes.is_none() { self.tell_result() } else { Ok(()) }
    }

    pub(crate) fn result_bytes(&self) -> u64 {
        match &self.publication {
            Publication::Earlier => self.streams.length(RESULT_STREAM),
            Publication::Held(published) => published.bytes.len() as u64,
        }
    }

    /// Whether earlier attempts have published anything.
    pub(crate) fn has_earlier_result(&self) -> bool {
        match &self.publication {
            Publication::Earlier => self.result_bytes() > 0,
            Publication::Held(published) => published.repeatable.end > 0,
        }
    }

    /// Drops what they have published from this byte on.
    pub(crate) fn withdraw_result(&mut self, from: u64) -> Result<()> {
        if self.result_bytes() <= from {
            return Ok(());
        }
        self.published()?.withdraw(from as usize);
        self.tell_result()
    }

    /// Replaces the result.
    pub(crate) fn hand_over(&mut self, bytes: Vec<u8>) -> Result<()> {
        self.publication = Publication::Held(Published { repeatable: 0..bytes.len(), bytes, ..Published::default() });
        self.tell_result()
    }

    /// Call at the end. The agent may be another than the one that was given the result.
    pub(crate) fn publish_earlier_result(&mut self) -> Result<()> {
        let Published { bytes, handed_bytes, .. } = self.published()?;
        if handed_bytes.unwrap_or(0) < bytes.len() { self.tell_result() } else { Ok(()) }
    }

    /// Call at the start, since the old ranks' state goes with the first cut.
    pub(super) fn publish_inherited_result(&mut self) -> Result<()> {
        let first = self.inherited.iter().flat_map(|(_, shares)| shares).find(|(rank, _)| *rank == 0);
        let stream = first.and_then(|(_, share)| share.streams.iter().find(|(name, _)| name == RESULT_STREAM));
        let result = self.read_result(Some(0), stream.map_or(0, |(_, bytes)| *bytes))?;
        if result.is_empty() {
            return Ok(());
        }
        self.standing.first_restated_from = self.inherited(0)?.world_image()?.restated_from;
        self.hand_over(result)
    }

    fn published(&mut self) -> Result<&mut Published> {
        if let Publication::Earlier = self.publication {
            let bytes = self.read_result(None, self.streams.length(RESULT_STREAM))?;
            let (saved_bytes, repeatable) = (bytes.len(), 0..bytes.len());
            self.publication = Publication::Held(Published { bytes, saved_bytes, repeatable, ..Published::default() });
        }
        let Publication::Held(published) = &mut self.publication else { unreachable!("it has just been read") };
        Ok(published)
    }

    fn read_result(&self, old_rank: Option<u32>, bytes: u64) -> Result<Vec<u8>> {
        let mut result = vec![0; bytes as usize];
        self.agent.iter().try_for_each(|agent| agent.read(old_rank, RESULT_STREAM, 0, &mut result)).map(|()| result)
    }

    fn tell_result(&mut self) -> Result<()> {
        let (Some(agent), Publication::Held(published)) = (&self.agent, &mut self.publication) else { return Ok(()) };
        published.handed_bytes = Some(published.bytes.len());
        let message = ToAgent::Publish(std::mem::take(&mut published.bytes));
        let told = agent.tell(&message, &[]);
        if let ToAgent::Publish(bytes) = message {
            published.bytes = bytes;
        }
        told
    }

    /// Whether a solver with its own safe points may still be at the place of a commit that has a result.
    pub(super) fn may_repeat_result(&self) -> bool {
        self.standing.knows_its_place && self.owner.is_none() && self.has_earlier_result()
    }

    /// Call at each safe point, until the solver has moved.
    pub(super) fn note_whether_moved(&mut self, has_moved: bool) {
        self.standing.has_moved = has_moved;
        if let Publication::Held(published) = &mut self.publication
            && let Some(from) = published.doubted_from.take().filter(|_| !has_moved)
        {
            published.bytes.truncate(from);
            published.handed_bytes = None;
        }
    }

    /// Call before each image. `is_unchanged` says that it has the regions of the last.
    pub(super) fn note_standing(&mut self, round: u64, is_unchanged: bool) {
        let Standing { last_image, restated_from, .. } = &mut self.standing;
        let follows_at_once = last_image.replace((self.safe_point, round)) == Some((self.safe_point - 1, round));
        let from = restated_from.unwrap_or(self.streams.length(RESULT_STREAM));
        *restated_from = (follows_at_once && is_unchanged).then_some(from);
    }

    /// What the image under way must add to the result.
    pub(super) fn take_unsaved_result(&mut self) -> Option<Vec<u8>> {
        let Publication::Held(Published { bytes, saved_bytes, .. }) = &mut self.publication else { return None };
        Some(bytes[std::mem::replace(saved_bytes, bytes.len())..].to_vec())
    }

    /// Empty if it has not been read back.
    pub(super) fn held_result(&self) -> &[u8] {
        if let Publication::Held(published) = &self.publication { &published.bytes } else { &[] }
    }

    /// What the result's stream consists of in that image.
    pub(super) fn result_piece<'a>(&self, unsaved: Option<&'a [u8]>) -> Piece<'a> {
        let unsaved = unsaved.unwrap_or_default();
        match &self.publication {
            Publication::Earlier => (0..self.streams.length(RESULT_STREAM), unsaved),
            Publication::Held(published) => (0..(published.saved_bytes - unsaved.len()) as u64, unsaved),
        }
    }
}

#[test]
fn only_whole_pieces_of_an_earlier_attempt_count_as_repeated() {
    let mut published = Published { bytes: b"10\n20\n30".into(), repeatable: 0..8, ..Published::default() };
    for (piece, may_repeat) in
        [("1", true), ("0", true), ("20", true), ("30", false), ("30", true), ("30\n", true), ("20", true)]
    {
        if !may_repeat || !published.skip_repeated(piece.as_bytes(), 0) {
            published.add(piece.as_bytes());
        }
    }
    assert_eq!(published.bytes, b"10\n20\n30\n1\n0\n30\n30\n20");
}
