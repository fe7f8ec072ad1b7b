//! One process's place in a job.

use std::any::type_name;
use std::fs::File;

use hashferry_control::{Stats, ToAgent, ToRank, Welcome};
use xxhash_rust::xxh3::xxh3_64;

use crate::admission::Admission;
use crate::commit::Commits;
use crate::error::require;
use crate::layer::{Arena, ReplayScratch};
use crate::limits::{AUTOMATIC_RADIX, MAX_RADIX};
use crate::link::Links;
use crate::memory::Budget;
use crate::round::{BuildScratch, DirectShifts, Mover};
use crate::state::State;
use crate::wave::UnsentWaves;
use crate::{Error, Result};

/// This process's rank, its links, its layers and its budget.
///
/// It starts no thread and may move between threads, and a process may have several. Under a launcher, joining also acts
/// on the whole process: it keeps unused code out of the resident size, and [`join`](Self::join) catches SIGTERM and
/// SIGXCPU unless they have handlers.
pub struct World {
    pub(crate) links: Links,
    pub(crate) budget: Budget,
    pub(crate) round: u64,
    pub(crate) radix: u32,
    pub(crate) direct_shifts: DirectShifts,
    pub(crate) arena: Arena,
    pub(crate) commits: Commits,
    pub(crate) build: BuildScratch,
    pub(crate) mover: Mover,
    pub(crate) replay: ReplayScratch,
    pub(crate) state: State,
    pub(crate) unsent_waves: UnsentWaves,
    payload: File,
    pub(crate) admission: Admission,
    is_finished: bool,
}

impl World {
    pub(crate) fn new(links: Links, budget: Budget, welcome: Option<&Welcome>, payload: File) -> Self {
        Self {
            round: 0,
            radix: AUTOMATIC_RADIX,
            direct_shifts: DirectShifts::default(),
            arena: Arena::new(&budget),
            build: BuildScratch::new(&budget),
            mover: Mover::new(&budget),
            replay: ReplayScratch::new(links.rank, &budget),
            state: State::default(),
            unsent_waves: UnsentWaves::default(),
            admission: Admission::new(links.size, &budget, welcome),
            links,
            budget,
            commits: Commits::new(welcome),
            payload,
            is_finished: false,
        }
    }

    /// This process's number, from 0.
    pub fn rank(&self) -> u32 {
        self.links.rank
    }

    /// The number of processes, P.
    pub fn size(&self) -> u32 {
        self.links.size
    }

    /// The rank that owns a hash.
    pub fn owner(&self, hash: u32) -> u32 {
        crate::owner(hash, self.size())
    }

    /// The rounds since the job began or was last resized. Replays count; reductions and broadcasts do not.
    ///
    /// A solver with steps may ask only where it may run a round.
    pub fn rounds(&self) -> u64 {
        self.state.note_look();
        self.round
    }

    /// Raises the round counter, so that it can follow a solver's own numbering. All ranks must call it.
    pub fn skip_to_round(&mut self, round: u64) {
        self.round = self.round.max(round);
    }

    /// Counts a round, which is unfinished until the links [leave](Links::leave_round) it.
    pub(crate) fn next_round(&mut self) -> Result<u64> {
        // A program whose engine owns the safe points runs from its top, so a round of its own need not be the journal's next.
        if std::mem::take(&mut self.commits.journal_awaits_engine) {
            self.discard_journal();
        }
        self.links.enter_round(self.round + 1)?;
        self.warn_if_undeclared();
        self.round += 1;
        if let Some(agent) = &self.links.agent {
            agent.post.show_round(self.round);
        }
        Ok(self.round)
    }

    /// This process's memory account.
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// Makes open rounds cross a grid of ranks, with at most so many ways out of a hop, from 2 to 32. All ranks must call it.
    ///
    /// Without it the library chooses, which is faster beyond 64 processes. It changes the order in which contributions arrive, so a
    /// commit keeps it.
    pub fn set_radix(&mut self, radix: u32) -> Result<()> {
        require!((2..=MAX_RADIX).contains(&radix), "the radix is {radix}, but must be from 2 to {MAX_RADIX}");
        // The commit has the radix of the last call, which may lie in a step that is skipped.
        if !self.is_resumed() || !(self.is_repeating_code_between_steps() || self.has_yet_to_read_its_commit()?) {
            self.use_radix(radix);
        }
        Ok(())
    }

    pub(crate) fn use_radix(&mut self, radix: u32) {
        self.links.note_choice(radix.into());
        self.radix = radix;
    }

    /// Notes something that all ranks must have alike in the call that follows, such as a type that only a binding knows.
    /// A rank that differs is refused by its next partner.
    #[doc(hidden)]
    pub fn expect_alike(&mut self, description: &[u8]) {
        self.links.note_choice(xxh3_64(description));
    }

    /// Makes the next cut an image. A binding calls it before it sends bytes that need not repeat, such as padding.
    #[doc(hidden)]
    pub fn skip_journal(&mut self) {
        if !self.links.journal.is_replaying() {
            self.links.journal.abandon();
        }
    }

    /// Sizes alone cannot tell an integer from a float.
    pub(crate) fn expect_same_type<T>(&mut self) {
        self.expect_alike(type_name::<T>().as_bytes());
    }

    /// Frees the buffers that rounds and replays reuse, which stay as large as the largest so far.
    pub fn release_scratch(&mut self) {
        // This makes a suspended replay fail, in place of finding its values gone.
        self.links.exchanges += 1;
        self.links.release_router_share();
        self.build = BuildScratch::new(&self.budget);
        self.mover = Mover::new(&self.budget);
    }

    /// The bytes that the launcher hands to every rank. All ranks share its offset, so use `read_at`.
    pub fn payload(&self) -> &File {
        &self.payload
    }

    /// Tells the progress display how many keys this rank holds, and how far the job has come.
    ///
    /// A job that is on course to end within seconds of its start makes no commit but its last.
    pub fn show_progress(&self, keys: u64, work_done: u64, work_total: u64) {
        if let Some(agent) = &self.links.agent {
            agent.post.show_progress(keys, work_done, work_total);
        }
    }

    /// What this rank has sent and what it holds. It reads every retained layer.
    pub fn stats(&self) -> Result<Stats> {
        let (crossing_entries, routing_bytes, local_bytes) = self.measure_layers()?;
        let (resident, peak) = (self.budget.resident()?, self.peak()?);
        Ok(Stats {
            peak_rss_bytes: peak.resident_bytes,
            exact_peak_rss_bytes: peak.exact_bytes,
            private_bytes: peak.private_bytes,
            shared_bytes: resident.shared_bytes,
            routing_bytes,
            local_bytes,
            traffic_bytes: crossing_entries * self.replay.least_value_bytes.unwrap_or(0).max(8) as u64,
            messages: self.links.messages,
            links: self.links.count() as u64,
            socket_bytes: 0,
            rounds: self.round,
        })
    }

    /// Leaves the job in good order, once every rank has finished.
    pub fn finish(mut self) -> Result<()> {
        match self.finish_steps().and_then(|()| self.report_what_was_read()) {
            Ok(()) => self.leave(),
            Err(error) => Err(self.fail(error)),
        }
    }

    pub(crate) fn leave(&mut self) -> Result<()> {
        self.links.check_no_round_is_unfinished()?;
        self.release_scratch();
        self.publish_earlier_result()?;
        self.gather_timelines()?;
        let stats = self.stats()?;
        self.is_finished = true;
        match &mut self.links.agent {
            Some(agent) => agent.tell(&ToAgent::Done(stats), &[]).and_then(|()| agent.expect(&ToRank::Release)),
            None => self.barrier(),
        }
    }

    /// Ends the job with an error, which the launcher shows once. It may kill this process before the call returns.
    pub fn fail(mut self, error: Error) -> Error {
        self.report_failure(error)
    }

    /// For a binding: [`fail`](Self::fail) from within a step, which has only borrowed the world.
    #[doc(hidden)]
    pub fn report_failure(&mut self, error: Error) -> Error {
        self.is_finished = true;
        self.links.fail(error)
    }
}

impl Drop for World {
    /// A solver that gives up after a refusal ends the job with exit status 3, not as a crash to be restarted.
    /// A panic is a crash, whatever was refused before it.
    fn drop(&mut self) {
        if let (false, Some(agent), Some(refusal)) =
            (self.is_finished, &mut self.links.agent, self.budget.first_refusal())
            && !agent.has_ended()
            && !std::thread::panicking()
        {
            agent.fail(Error::Budget(refusal.clone()));
        }
    }
}
