//! Handing over again, while the rank still stands at a cut, the streams that the job's only copy has lost.

use std::time::{Duration, Instant};

use hashferry_control::{Edit, ToAgent, ToRank};

use super::cut::write_exactly;
use super::save::{Producer, Region};
use super::{Commits, Save};
use crate::Result;
use crate::agent::{Agent, Writer};
use crate::round::Rounds;
use crate::shelf::Shelf;

/// A check costs the rank a wait for its agent. So cuts that nobody has ordered get one only this often.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The library's own streams in an image, whole.
pub(super) type OwnStreams<'a> = [(&'a str, &'a [u8])];

/// For a job with one copy: the order and the time of the last cut that was checked.
#[derive(Default)]
pub(super) struct Checks(Option<(u64, Instant)>);

impl Checks {
    /// Call before an image that is not awaited. Returns whether the agent will answer it.
    pub fn ask(&mut self, agent: &Agent, obeyed: u64) -> Result<bool> {
        if self.0.is_some_and(|(order, time)| order == obeyed && time.elapsed() < CHECK_INTERVAL) {
            return Ok(false);
        }
        self.0 = Some((obeyed, Instant::now()));
        agent.tell(&ToAgent::CheckNextCut, &[]).map(|()| true)
    }
}

impl Commits {
    /// Whether the ranks may be asked for what the disk loses.
    pub fn has_one_copy(&self) -> bool {
        self.checks.is_some()
    }

    /// Has the next cut replace the commit of another P: no cut can mend that, or it has nothing that the next would lack.
    pub fn stop_sparing_old_commit(&mut self) {
        self.has_old_commit &= self.needs_old_ranks;
    }

    /// Whether the commit of the old P is still there, and whole. An only copy is looked at. All ranks must call it.
    pub(crate) fn check_old_commit(&mut self, rounds: &mut Rounds) -> Result<bool> {
        if self.has_old_commit && self.has_one_copy() {
            self.agent().tell(&ToAgent::CheckCommit, &[])?;
            let answer = |message| if let ToRank::IsWhole(is_whole) = message { Some(is_whole) } else { None };
            let mut is_whole = [u8::from(self.agent().answer(answer)?)];
            rounds.all_reduce(&mut is_whole, u8::min)?;
            if is_whole == [0] {
                self.stop_sparing_old_commit();
            }
        }
        Ok(self.has_old_commit)
    }
}

enum Source<'a> {
    Memory(&'a [u8]),
    Streamed(usize, &'a Producer<'a>),
    Shelf(&'a Shelf),
}

impl Source<'_> {
    fn bytes(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::Streamed(len, _) => *len as u64,
            Self::Shelf(shelf) => shelf.saved_bytes(),
        }
    }

    fn copy(&self, write: Writer<'_>) -> Result<()> {
        match self {
            Self::Memory(bytes) => write(bytes),
            Self::Streamed(len, produce) => write_exactly(*len, produce, write),
            Self::Shelf(shelf) => shelf.copy_from(0, write),
        }
    }
}

/// `None` if some of the stream was only on the disk.
fn source_of<'a>(stream: &str, save: &'a Save<'a>, own: &OwnStreams<'a>) -> Option<Source<'a>> {
    let is_partly_read = |len| save.lazy.iter().any(|(lazy, _)| lazy == stream) && save.seal_of(stream).1 != (0..len);
    match save.regions.iter().find(|(name, _)| name == stream) {
        Some((_, Region::Given(_, bytes))) if !is_partly_read(bytes.len()) => Some(Source::Memory(bytes)),
        Some((_, Region::Streamed(len, produce))) => Some(Source::Streamed(*len, produce)),
        Some(_) => None,
        None => match own.iter().find(|(name, _)| *name == stream) {
            Some((_, bytes)) => (!bytes.is_empty()).then_some(Source::Memory(bytes)),
            None => save.shelves.iter().copied().find(|shelf| shelf.has_in_memory(stream)).map(Source::Shelf),
        },
    }
}

/// Waits until the cut that has just been sent is whole, or committed if the rank awaits that.
pub(super) fn see_through(agent: &Agent, save: &Save<'_>, own: &OwnStreams<'_>) -> Result<()> {
    loop {
        let lost = agent.answer(|message| match message {
            ToRank::Lost(streams) => Some(streams),
            ToRank::Committed => Some(Vec::new()),
            _ => None,
        })?;
        if lost.is_empty() {
            return Ok(());
        }
        let with_source = |stream: String| {
            let source = source_of(&stream, save, own)?;
            Some((Edit { stream, keep: 0..0, append_bytes: source.bytes() }, source))
        };
        let (edits, sources): (Vec<_>, Vec<_>) = lost.into_iter().filter_map(with_source).unzip();
        agent.tell_at_length(&ToAgent::Mend(edits), &[], &mut |write| {
            sources.iter().try_for_each(|one| one.copy(write))
        })?;
    }
}
