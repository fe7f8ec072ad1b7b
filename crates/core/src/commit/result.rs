//! The job's result. Later commits hold it, since the attempt that ends the job may start after its publication.
//!
//! With steps, the library knows which calls a commit holds, and an engine's program makes all of them again. Nothing tells
//! that of a solver with its own safe points. So a commit holds only its lines with keys, which a repeated call replaces.

use std::collections::BTreeMap;
use std::ops::Range;

use hashferry_control::{ToAgent, wire};
use xxhash_rust::xxh3::xxh3_128;

use super::blocks::Piece;
use super::{Commits, ORIGIN_REGION, RESULT_STREAM, region_stream};
use crate::Result;
use crate::error::require;

/// It travels in one message, beside the figures of all ranks.
const MAX_RESULT_BYTES: usize = wire::MAX_MESSAGE_BYTES - (24 << 20);

/// Where in the result each line with a key lies, by the key's digest. Such a line ends with a newline.
pub(super) type KeyedLines = BTreeMap<u128, Range<usize>>;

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
    /// So many of the first are as the last image has them.
    saved_bytes: usize,
    /// Those that earlier attempts had published.
    earlier_bytes: usize,
    handed: Handed,
    /// In this attempt.
    has_had_call: bool,
    has_had_call_without_key: bool,
    has_had_call_with_key: bool,
    /// Those of its calls before the first safe point at a new P, in their order.
    first_keys: Vec<u128>,
}

/// What the agent has got of the result in this attempt.
#[derive(Default, PartialEq)]
enum Handed {
    #[default]
    Nothing,
    Outdated,
    All,
}

impl Published {
    fn earlier(bytes: Vec<u8>, saved_bytes: usize) -> Self {
        Self { earlier_bytes: bytes.len(), bytes, saved_bytes, ..Self::default() }
    }

    fn splice(&mut self, old: Range<usize>, new: &[u8]) -> Result<()> {
        if self.bytes[old.clone()] == *new {
            return Ok(());
        }
        let bytes = self.bytes.len() - old.len() + new.len();
        require!(
            bytes <= MAX_RESULT_BYTES,
            "a result of {bytes} bytes is over the limit of {} MiB; put it in a file with `write`",
            MAX_RESULT_BYTES >> 20
        );
        self.saved_bytes = self.saved_bytes.min(old.start);
        self.bytes.splice(old, new.iter().copied());
        if self.handed == Handed::All {
            self.handed = Handed::Outdated;
        }
        Ok(())
    }

    /// Returns where the piece lies.
    fn add(&mut self, piece: &[u8]) -> Result<Range<usize>> {
        let end = self.bytes.len();
        if self.bytes.last().is_some_and(|last| *last != b'\n') {
            self.splice(end..end, b"\n")?;
        }
        let start = self.bytes.len();
        self.splice(start..start, piece).map(|()| start..self.bytes.len())
    }

    /// Replaces the line of this key, or adds one.
    fn put(&mut self, lines: &mut KeyedLines, key: u128, piece: &[u8]) -> Result<()> {
        let line = [piece.strip_suffix(b"\n").unwrap_or(piece), b"\n"].concat();
        let Some(old) = lines.get(&key).cloned() else {
            return self.add(&line).map(|place| _ = lines.insert(key, place));
        };
        self.splice(old.clone(), &line)?;
        if line.len() != old.len() {
            let moved = |place: usize| if place >= old.end { place - old.len() + line.len() } else { place };
            lines.values_mut().for_each(|place| *place = moved(place.start)..moved(place.end));
        }
        Ok(())
    }
}

impl Commits {
    /// Adds to the result. With `may_be_stored`, a release that kept only one piece may have stored this very one.
    pub(crate) fn publish(&mut self, piece: &[u8], may_be_stored: bool) -> Result<()> {
        self.change_result(|published, _| {
            published.has_had_call_without_key = true;
            let is_stored = may_be_stored && !published.has_had_call && published.bytes == piece;
            if is_stored { Ok(()) } else { published.add(piece).map(drop) }
        })
    }

    pub(crate) fn publish_as(&mut self, key: &str, piece: &[u8]) -> Result<()> {
        let (key, is_first) = (xxh3_128(key.as_bytes()), self.inherited.is_some() && !self.is_under_way);
        self.change_result(|published, lines| {
            published.has_had_call_with_key = true;
            published.first_keys.extend(is_first.then_some(key));
            published.put(lines, key, piece)
        })
    }

    /// For a solver with its own safe points that starts again at a new P. Call at the first of them.
    pub(super) fn drop_inherited_lines(&mut self) -> Result<()> {
        let (published, lines) = self.published()?;
        let (old_bytes, old_lines) = (published.bytes.clone(), std::mem::take(lines));
        published.splice(0..old_bytes.len(), &[])?;
        published.earlier_bytes = 0;
        let keys = std::mem::take(&mut published.first_keys);
        keys.into_iter().try_for_each(|key| published.put(lines, key, &old_bytes[old_lines[&key].clone()]))
    }

    fn change_result(&mut self, change: impl FnOnce(&mut Published, &mut KeyedLines) -> Result<()>) -> Result<()> {
        if !self.published()?.0.has_had_call {
            self.judge_earlier_result()?;
        }
        let (published, lines) = self.published()?;
        change(published, lines)?;
        published.has_had_call = true;
        // The rest goes at the end, or each piece would cost as much as all before it.
        if published.handed == Handed::Nothing { self.tell_result() } else { Ok(()) }
    }

    /// Call before this attempt first publishes.
    fn judge_earlier_result(&mut self) -> Result<()> {
        let origin = region_stream(ORIGIN_REGION);
        let mut old_streams =
            self.inherited.iter().flat_map(|(_, shares)| shares).flat_map(|(_, share)| &share.streams);
        // Such a program makes all of its calls again.
        if self.owner.is_some() || self.streams.length(&origin) > 0 || old_streams.any(|(name, _)| *name == origin) {
            (self.publication, self.keyed_lines) = (Publication::Held(Published::default()), KeyedLines::new());
        } else if !self.has_steps && self.keyed_lines.is_empty() && self.has_earlier_result() {
            self.notify(
                "the result has lines that an earlier release stored without keys. They stay, so any that the solver \
                 publishes again is printed twice",
            )?;
        }
        Ok(())
    }

    /// Call at each of the solver's own safe points.
    pub(crate) fn check_all_lines_have_keys(&self) -> Result<()> {
        require!(
            !matches!(&self.publication, Publication::Held(published) if published.has_had_call_without_key),
            "a safe point of the solver's own follows a `publish` without a key, so nothing would tell whether a resumed \
             job makes that call again; publish under a key with `publish_as`, or after the last safe point"
        );
        Ok(())
    }

    /// Whether this attempt has published under a key.
    pub(crate) fn has_used_keys(&self) -> bool {
        matches!(&self.publication, Publication::Held(published) if published.has_had_call_with_key)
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
            Publication::Held(published) => published.earlier_bytes > 0,
        }
    }

    /// Drops what they have published from this byte on.
    pub(crate) fn withdraw_result(&mut self, from: u64) -> Result<()> {
        if self.result_bytes() <= from {
            return Ok(());
        }
        let (published, _) = self.published()?;
        if published.earlier_bytes == published.bytes.len() {
            published.splice(from as usize..published.earlier_bytes, &[])?;
            published.earlier_bytes = from as usize;
        }
        self.tell_result()
    }

    /// Replaces the result.
    pub(crate) fn hand_over(&mut self, bytes: Vec<u8>) -> Result<()> {
        (self.publication, self.keyed_lines) = (Publication::Held(Published::earlier(bytes, 0)), KeyedLines::new());
        self.tell_result()
    }

    /// Call at the end. The agent may be another than the one that was given the result.
    pub(crate) fn publish_earlier_result(&mut self) -> Result<()> {
        let (Published { bytes, handed, .. }, _) = self.published()?;
        let is_due = *handed == Handed::Outdated || *handed == Handed::Nothing && !bytes.is_empty();
        if is_due { self.tell_result() } else { Ok(()) }
    }

    /// Call at the start, since the old ranks' state goes with the first cut.
    pub(super) fn publish_inherited_result(&mut self) -> Result<()> {
        let first = self.inherited.iter().flat_map(|(_, shares)| shares).find(|(rank, _)| *rank == 0);
        let stream = first.and_then(|(_, share)| share.streams.iter().find(|(name, _)| name == RESULT_STREAM));
        let result = self.read_result(Some(0), stream.map_or(0, |(_, bytes)| *bytes))?;
        if result.is_empty() {
            return Ok(());
        }
        self.hand_over(result)?;
        self.keyed_lines = self.inherited(0)?.world_image()?.keyed_lines;
        Ok(())
    }

    fn published(&mut self) -> Result<(&mut Published, &mut KeyedLines)> {
        if let Publication::Earlier = self.publication {
            let saved_bytes = self.streams.length(RESULT_STREAM);
            let bytes = self.read_result(None, saved_bytes)?;
            self.publication = Publication::Held(Published::earlier(bytes, saved_bytes as usize));
        }
        let Publication::Held(published) = &mut self.publication else { unreachable!("it has just been read") };
        Ok((published, &mut self.keyed_lines))
    }

    fn read_result(&self, old_rank: Option<u32>, bytes: u64) -> Result<Vec<u8>> {
        let mut result = vec![0; bytes as usize];
        self.agent.iter().try_for_each(|agent| agent.read(old_rank, RESULT_STREAM, 0, &mut result)).map(|()| result)
    }

    fn tell_result(&mut self) -> Result<()> {
        let (Some(agent), Publication::Held(published)) = (&self.agent, &mut self.publication) else { return Ok(()) };
        published.handed = Handed::All;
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

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(8),
        ..Default::default()
    })]

    #[test]
    fn each_key_has_its_last_line_at_the_place_of_its_first(
        calls in proptest::collection::vec(("[a-d]", "[xy\n]{0,3}", proptest::bool::ANY), 0..20),
    ) {
        let (mut published, mut lines) = (Published::earlier(b"old".into(), 0), KeyedLines::new());
        let (mut model, mut stored) = (Vec::<(String, String)>::new(), Vec::new());
        for (key, piece, is_cut) in calls {
            published.put(&mut lines, xxh3_128(key.as_bytes()), piece.as_bytes()).unwrap();
            let line = format!("{}\n", piece.strip_suffix('\n').unwrap_or(&piece));
            match model.iter_mut().find(|(other, _)| *other == key) {
                Some((_, old)) => *old = line,
                None => model.push((key, line)),
            }
            let right = model.iter().fold("old\n".to_owned(), |all, (_, line)| all + line);
            assert_eq!(published.bytes, right.as_bytes());
            assert_eq!(published.bytes[..published.saved_bytes], stored[..published.saved_bytes]);
            if is_cut {
                (stored, published.saved_bytes) = (published.bytes.clone(), published.bytes.len());
            }
        }
    }
}
