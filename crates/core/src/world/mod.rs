//! One process's place in a job. The world holds the core's parts, and hands each of a solver's calls to the right one.

mod admission;
mod binding;
mod collectives;
mod commits;
mod layers;
pub(crate) mod packed_layers;
mod resize;
mod rounds;
mod shelves;

use std::fs::File;
use std::sync::Arc;

use hashferry_control::{Stats, ToAgent, ToRank, Welcome};

use crate::admission::Admission;
use crate::agent::Agent;
use crate::commit::Commits;
use crate::layer::{Layer, Replays};
use crate::layers::{Arena, Layers};
use crate::link::{self, Links, Supervisor};
use crate::memory::Budget;
use crate::round::Rounds;
use crate::shelf::Shelf;
use crate::state::{State, finish_steps};
use crate::timelines::gather_timelines;
use crate::{Error, Result};

/// This process's rank, its links, its layers and its budget.
///
/// It starts no thread and may move between threads, and a process may have several. Under a launcher, joining also acts
/// on the whole process: it keeps unused code out of the resident size, and [`join`](Self::join) catches SIGTERM and
/// SIGXCPU unless they have handlers.
pub struct World {
    pub(crate) rounds: Rounds,
    pub(crate) layers: Layers,
    pub(crate) admission: Admission,
    pub(crate) commits: Commits,
    pub(crate) state: State,
    pub(crate) agent: Option<Arc<Agent>>,
    payload: File,
    is_finished: bool,
}

impl World {
    pub(crate) fn new(links: Links, budget: &Budget, launch: Option<(Arc<Agent>, &Welcome)>, payload: File) -> Self {
        let (agent, welcome) = launch.unzip();
        let admission = Admission::new(links.size, budget, agent.clone(), welcome);
        let commits = Commits::new((links.rank, links.size), budget, agent.clone(), welcome);
        let mut rounds = Rounds::new(links, budget, admission.reminder());
        // Hosts compare a solver's code, and may each build the command.
        rounds.has_one_build = welcome.is_none_or(|welcome| welcome.lists_code);
        let shelf = Shelf::for_layers(budget, admission.shelf_disk.clone(), commits.new_shelf_stream());
        let (layers, state) = (Layers::new(&rounds, Arena::new(shelf)), State::default());
        Self { rounds, layers, admission, commits, state, agent, payload, is_finished: false }
    }

    /// Charges for the process itself, and goes to the commit that this attempt starts from.
    pub(crate) fn start(&mut self) -> Result<()> {
        self.admission.charge_floor()?;
        self.commits.resume(&mut self.rounds, &mut self.layers, &self.admission)?;
        self.state.mark_between_steps(&self.rounds, &self.layers);
        Ok(())
    }

    /// This process's number, from 0.
    #[inline]
    pub fn rank(&self) -> u32 {
        self.rounds.links.rank
    }

    /// The number of processes, P.
    #[inline]
    pub fn size(&self) -> u32 {
        self.rounds.links.size
    }

    /// The rank that owns a hash.
    #[inline]
    pub fn owner(&self, hash: u32) -> u32 {
        crate::owner(hash, self.size())
    }

    /// This process's memory account.
    #[inline]
    pub fn budget(&self) -> &Budget {
        &self.rounds.budget
    }

    /// The bytes that the launcher hands to every rank. All ranks share its offset, so use `read_at`.
    pub fn payload(&self) -> &File {
        &self.payload
    }

    /// Tells the progress display how many keys this rank holds, and how far the job has come.
    ///
    /// A job that is on course to end within seconds of its start makes no commit but its last.
    pub fn show_progress(&self, keys: u64, work_done: u64, work_total: u64) {
        if let Some(agent) = &self.agent {
            agent.board_entry.show_progress(keys, work_done, work_total, None);
        }
    }

    /// What this rank has sent and what it holds. It reads every retained layer.
    pub fn stats(&self) -> Result<Stats> {
        let (traffic_bytes, routing_bytes, local_bytes) = self.layers.measure(&self.rounds)?;
        let (resident, peak) = (self.rounds.budget.resident()?, self.commits.peak()?);
        Ok(Stats {
            peak_rss_bytes: peak.resident_bytes,
            exact_peak_rss_bytes: peak.exact_bytes,
            private_bytes: peak.private_bytes,
            shared_bytes: resident.shared_bytes,
            routing_bytes,
            local_bytes,
            traffic_bytes,
            messages: self.rounds.links.messages,
            links: self.rounds.links.count() as u64,
            socket_bytes: 0,
            rounds: self.rounds.round,
        })
    }

    /// Whether the world is still of use. It is after a call whose arguments were refused before anything changed, and is
    /// not after a step or a collective call that failed halfway.
    pub fn can_go_on(&self) -> bool {
        self.rounds.links.check_no_round_is_unfinished().is_ok()
    }

    /// Runs `work`, which must succeed for the world to go on. Check arguments before it.
    pub(crate) fn all_or_fail<T>(
        &mut self,
        what: &'static str,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        link::all_or_fail(self, |world| &mut world.rounds.links, what, work)
    }

    /// Leaves the job in good order, once every rank has finished.
    pub fn finish(mut self) -> Result<()> {
        let checked = finish_steps(&mut self)
            .and_then(|()| {
                if self.commits.is_under_way { Ok(()) } else { self.commits.check_no_shelf_is_lost(&mut self.rounds) }
            })
            .and_then(|()| self.commits.check_mixes_no_old_and_new_state());
        match checked.and_then(|()| self.commits.report_what_was_read()) {
            Ok(()) => self.leave()?,
            Err(error) => return Err(self.fail(error)),
        }
        // Inside MPI, the agent prints the result as it ends, and only a rank's status reaches the user.
        let has_agent_failed = self.agent.as_ref().and_then(|agent| agent.has_process_failed.get().cloned());
        drop(self);
        match has_agent_failed.is_some_and(|has_failed| has_failed.load(std::sync::atomic::Ordering::Relaxed)) {
            true => Err(Error::Aborted(
                "this machine's agent has failed as it ended, so the result may not have been printed".into(),
            )),
            false => Ok(()),
        }
    }

    pub(crate) fn leave(&mut self) -> Result<()> {
        self.rounds.links.check_no_round_is_unfinished()?;
        self.release_scratch();
        self.commits.publish_earlier_result()?;
        self.commits.report_lacking_files()?;
        self.agent.iter().try_for_each(|agent| gather_timelines(&mut self.rounds, agent))?;
        let stats = self.stats()?;
        self.is_finished = true;
        match &self.agent {
            Some(agent) => agent.tell(&ToAgent::Done(stats), &[]).and_then(|()| agent.expect(&ToRank::Release)),
            None => self.barrier(),
        }
    }

    /// Ends the job with an error, which the launcher shows once. It may kill this process before the call returns.
    pub fn fail(mut self, error: Error) -> Error {
        self.report_failure(error)
    }
}

impl hashferry_rounds::Rank for World {
    fn as_rounds(&self) -> &Rounds {
        &self.rounds
    }

    fn as_parts(&mut self) -> (&mut Rounds, &mut Replays) {
        (&mut self.rounds, &mut self.layers.replays)
    }

    fn as_parts_at(&mut self, layer: Layer) -> Result<(&mut Rounds, &mut Replays, &[u8])> {
        Ok((&mut self.rounds, &mut self.layers.replays, self.layers.arena.record(layer)?))
    }
}

impl Drop for World {
    /// A solver that gives up after a refusal ends the job with exit status 3, not as a crash to be restarted.
    /// A panic is a crash, whatever was refused before it.
    fn drop(&mut self) {
        if let (false, Some(agent), Some(refusal)) = (self.is_finished, &self.agent, self.rounds.budget.first_refusal())
            && !agent.has_ended()
            && !std::thread::panicking()
        {
            agent.fail(Error::Budget(refusal.clone()));
        }
    }
}
