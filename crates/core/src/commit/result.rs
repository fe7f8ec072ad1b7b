//! The job's result. Later commits hold it, since the attempt that ends the job may start after its publication.

use std::ops::Range;

use hashferry_control::ToAgent;

use super::blocks::Piece;
use super::{Commits, ORIGIN_REGION, RESULT_STREAM, region_stream};
use crate::Result;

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
    /// In this attempt.
    has_had_call: bool,
}

impl Published {
    fn add(&mut self, piece: &[u8], may_repeat: bool) {
        let Self { bytes, repeatable, .. } = self;
        let is_edge = |place: usize| place == 0 || place >= repeatable.end || bytes[place - 1] == b'\n';
        let is_repeated = |start: &usize| {
            let end = start + piece.len();
            is_edge(*start) && bytes[*start..repeatable.end].starts_with(piece) && (is_edge(end) || bytes[end] == b'\n')
        };
        if may_repeat && let Some(start) = repeatable.clone().find(is_repeated) {
            repeatable.start = start + piece.len();
            return;
        }
        if bytes.last().is_some_and(|last| *last != b'\n') {
            bytes.push(b'\n');
        }
        bytes.extend(piece);
    }
}

impl Commits {
    /// Adds to the result. With `may_repeat`, the commit may hold this very call, and then nothing is added.
    pub(crate) fn publish(&mut self, piece: &[u8], may_repeat: bool) -> Result<()> {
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
        published.add(piece, may_repeat);
        // The rest goes at the end, or each piece would cost as much as all before it.
        if published.handed_bytes.is_none() { self.tell_result() } else { Ok(()) }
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
        if result.is_empty() { Ok(()) } else { self.hand_over(result) }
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

    /// What the image under way must add to the result.
    pub(super) fn take_unsaved_result(&mut self) -> Option<Vec<u8>> {
        let Publication::Held(Published { bytes, saved_bytes, .. }) = &mut self.publication else { return None };
        Some(bytes[std::mem::replace(saved_bytes, bytes.len())..].to_vec())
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
        published.add(piece.as_bytes(), may_repeat);
    }
    assert_eq!(published.bytes, b"10\n20\n30\n1\n0\n30\n30\n20");
}
