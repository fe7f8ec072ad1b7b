//! A shelf's stream in the agent's store. It is both the shelf's disk and its part of every commit, so each byte is
//! written once.

use std::fs::File;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use hashferry_control::{BLOCK_BYTES, Caching, Edit, ToAgent, ToRank, deposit_allowance};
use rustix::fs::Advice;

use super::plot::Plot;
use super::shortcut::Shortcut;
use crate::agent::Agent;
use crate::bounds::{PLOTTED_STREAM_BYTES, STREAM_PER_PLOT};
use crate::link::Supervisor;
use crate::{Error, Result};

/// The names of shelves' streams start so.
pub(crate) const STREAM_PREFIX: &str = "shelf ";

/// Hands out a rank's streams, and knows which of them shelves still use.
pub(crate) struct Depot {
    agent: Arc<Agent>,
    /// No stream of the last commit was named after that commit's own safe point.
    resumed_from: u64,
    folder_is_kept: bool,
    names: Mutex<Names>,
    opened: Instant,
    /// A forked child shares the socket, and must not speak for the rank.
    process: u32,
}

#[derive(Default)]
struct Names {
    made: u64,
    in_use: Vec<String>,
    restored: Vec<String>,
}

impl Depot {
    pub fn new(agent: Arc<Agent>, resumed_from: u64, folder_is_kept: bool) -> Self {
        Self {
            agent,
            resumed_from,
            folder_is_kept,
            names: Mutex::default(),
            opened: Instant::now(),
            process: std::process::id(),
        }
    }

    fn names(&self) -> MutexGuard<'_, Names> {
        self.names.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Such a stream must outlast a cut that leaves its shelf out.
    pub fn is_in_use(&self, stream: &str) -> bool {
        self.names().in_use.iter().any(|name| name == stream)
    }

    pub fn new_stream(self: &Arc<Self>) -> Stream {
        self.names().made += 1;
        let name = format!("{STREAM_PREFIX}{}.{}", self.resumed_from, self.names().made);
        self.stream(name, 0)
    }

    /// One that has so many bytes in the last commit. It is handed out once, since its shelf empties it when it goes.
    pub fn restored_stream(self: &Arc<Self>, name: String, bytes: u64) -> Option<Stream> {
        if self.names().restored.contains(&name) {
            return None;
        }
        self.names().restored.push(name.clone());
        Some(self.stream(name, bytes))
    }

    fn stream(self: &Arc<Self>, name: String, bytes: u64) -> Stream {
        self.names().in_use.push(name.clone());
        Stream { depot: self.clone(), name, bytes, shortcut: Some(Shortcut::default()), plot: None, may_plot: true }
    }
}

pub(crate) struct Stream {
    depot: Arc<Depot>,
    pub name: String,
    /// It has so many of the shelf's first bytes.
    pub bytes: u64,
    shortcut: Option<Shortcut>,
    plot: Option<Plot>,
    /// No plot has failed.
    may_plot: bool,
}

impl Stream {
    /// A new one of the same rank.
    pub fn successor(&self) -> Self {
        self.depot.new_stream()
    }

    pub fn edit(&self, append_bytes: u64) -> Edit {
        Edit { stream: self.name.clone(), keep: 0..self.bytes, append_bytes }
    }

    /// Whether the disk is so slow that it should get only what there is no room for.
    pub fn is_slow(&self) -> bool {
        self.depot.agent.board_entry.deposit_time() > deposit_allowance(self.depot.opened.elapsed())
    }

    /// Whether the job is one that lasts long enough to be cut.
    pub fn has_seen_cut(&self) -> bool {
        self.depot.resumed_from > 0 || self.depot.agent.board_entry.committed() > 0
    }

    pub fn folder_is_kept(&self) -> bool {
        self.depot.folder_is_kept
    }

    /// Deposits what it lacks of the bytes that end at `end`. It must have all before them.
    pub fn extend_to(&mut self, end: u64, bytes: &[u8], caching: Caching) -> Result<()> {
        while self.bytes < end {
            let lacking = &bytes[bytes.len() - (end - self.bytes) as usize..];
            match self.write_to_plot(lacking, caching) {
                Some(written) => self.bytes += written,
                None => {
                    self.depot.agent.tell(&ToAgent::Deposit(self.edit(end - self.bytes), caching), &[lacking])?;
                    self.bytes = end;
                }
            }
        }
        Ok(())
    }

    fn write_to_plot(&mut self, bytes: &[u8], caching: Caching) -> Option<u64> {
        if !self.may_plot || self.bytes < PLOTTED_STREAM_BYTES {
            return None;
        }
        let (agent, len) = (&self.depot.agent, bytes.len() as u64);
        let wanted_bytes = len.max(self.bytes / STREAM_PER_PLOT).next_multiple_of(BLOCK_BYTES as u64);
        let known = self.plot.take().filter(|plot| plot.has_room_for(caching));
        let mut plot = known.or_else(|| Plot::ask(agent, self.edit(wanted_bytes), caching));
        let written = plot.as_mut().and_then(|plot| plot.write(agent, self.edit(len), bytes));
        (self.plot, self.may_plot) = (written.and(plot), written.is_some());
        written
    }

    pub fn read(&mut self, from: u64, into: &mut [u8], caching: Caching) -> Result<()> {
        let advice = (caching == Caching::Avoided).then_some(Advice::DontNeed);
        match self.by_shortcut(from + into.len() as u64, |shortcut| shortcut.read(from, into, advice)) {
            Some(()) => Ok(()),
            None => self.read_verified(from, into),
        }
    }

    /// If the disk has damaged them, the agent starts the attempt again.
    pub fn read_verified(&self, from: u64, into: &mut [u8]) -> Result<()> {
        let question = ToAgent::ReadDeposited(self.name.clone(), from..from + into.len() as u64, Caching::Avoided);
        self.depot.agent.fetch(&question, into)
    }

    /// Shows where some bytes lie, as far as that is known. It starts again if the store has moved them.
    pub fn each_piece(&mut self, range: Range<u64>, visit: &mut dyn FnMut(&File, Range<u64>)) {
        self.by_shortcut(range.end, |shortcut| {
            shortcut.each_piece(range.clone(), |file, piece| {
                visit(file, piece);
                Some(())
            })
        });
    }

    /// If the places that it knows will not do, it asks for new ones. If those fail too, as for a rank that cannot see the
    /// folder, it asks no more.
    fn by_shortcut(&mut self, end: u64, mut read: impl FnMut(&mut Shortcut) -> Option<()>) -> Option<()> {
        let known = self.shortcut.as_mut()?;
        if end <= known.bytes() && read(known).is_some() {
            return Some(());
        }
        self.shortcut = None;
        self.depot.agent.tell(&ToAgent::Locate(self.name.clone(), self.bytes), &[]).ok()?;
        let places = self.depot.agent.answer(|answer| if let ToRank::Places(all) = answer { Some(all) } else { None });
        let mut shortcut = Shortcut::new(places.ok()?);
        read(&mut shortcut).map(|()| self.shortcut = Some(shortcut))
    }

    pub fn truncate(&mut self, bytes: u64) {
        if bytes < self.bytes && std::process::id() == self.depot.process {
            (self.bytes, self.plot) = (bytes, None);
            if self.has_seen_cut() {
                // A commit keeps their files for now, and their pages can serve whatever is written next.
                self.shortcut.iter_mut().for_each(|shortcut| shortcut.uncache_from(bytes));
            }
            self.shortcut.iter_mut().for_each(|shortcut| shortcut.truncate(bytes));
            self.depot.agent.mention(&ToAgent::Deposit(self.edit(0), Caching::WriteThrough));
        }
    }

    /// Ends the attempt.
    pub fn fail(&self, error: Error) -> Error {
        self.depot.agent.fail(error)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.truncate(0);
        self.depot.names().in_use.retain(|name| *name != self.name);
    }
}
