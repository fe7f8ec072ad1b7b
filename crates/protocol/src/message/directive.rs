//! What the leader tells all agents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hashferry_control::Order;
use hashferry_store::{Adoption, Commit, Epoch, Point, Rebuild, SavedWork, Stake};
use serde::{Deserialize, Serialize};

use super::{Experience, Farewell, Ident, Setback, Verdict};
use crate::agreement::ListTail;
use crate::catch_up::CatchUp;
use crate::health::{Sentence, Sickness};
use crate::mutation::Mutation;
use crate::parity::Parity;
use crate::{Config, Culprit, Error, Layout, Mending, Progress, RollCall};

/// The agents that a directive speaks to, besides those that have been in an attempt with its leader. A machine that
/// wakes passes on what it was sent long ago, and the agents of a later launch must not take that for their own news.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Audience {
    /// Those that the leader has heard from.
    pub agents: Vec<Ident>,
    /// The launch ends before any attempt, which also holds for agents that come too late to be heard.
    pub is_open: bool,
}

/// Everything that the leader wants and knows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    pub leader: Ident,
    pub serial: u64,
    /// The serial with which this gathering or attempt began. Only reports that have heard it say anything of it.
    pub first_serial: u64,
    /// The counter of the last epoch that this leader established. The highest leads, then the lowest machine.
    pub authority: u64,
    /// That of its list of hosts.
    pub edition: u64,
    /// How many of that list's candidates this gathering or attempt counts.
    pub on_trial: u16,
    /// Why hosts that have applied get no place.
    pub hindrances: BTreeMap<String, String>,
    /// It hears from at least half of the machines.
    pub has_quorum: bool,
    /// How many machines outside the attempt could vote in the next.
    pub reserves: usize,
    /// The run that the leader has taken part in. The agents of another do not follow it.
    pub run: Option<Epoch>,
    /// Only on shared storage.
    pub witness: Option<crate::Witness>,
    pub audience: Audience,
    /// Agents whose folders hold another history, each with the reason.
    pub turned_away: Vec<(Ident, String)>,
    /// A refusal stands until its agent has stopped asking.
    pub farewells: BTreeMap<Ident, Farewell>,
    /// An agent asks to leave, so each machine is to say what room it has now.
    pub asks_for_room: bool,
    /// The agents that any leader has let go, unless their machines have been heard again.
    pub drained: BTreeSet<Ident>,
    pub probations: BTreeMap<(Ident, Sickness), Sentence>,
    /// The attempt under way.
    pub epoch: Option<Epoch>,
    pub phase: Phase,
    /// Of that attempt, or else of the last.
    pub roles: crate::Roles,
    /// Its two lowest members among those that share a log.
    pub speakers: Vec<u16>,
    /// What hosts with no history of their own tell clients.
    pub served_run: Option<crate::Run>,
    /// As the desk has reported them.
    pub taken_seats: crate::SeatCount,
    pub approval: crate::Approval,
    pub commits: Commits,
    /// The end of the job's list of files, until every member has it.
    pub list: ListTail,
    pub setback: Option<Setback>,
    /// The request that has ended the last attempt by outgrowing the budget, and how.
    pub refused_request: Option<(u64, String)>,
    pub experience: Experience,
    pub waiting: Option<Culprit>,
    /// The refusal for lack of memory that is put off while hosts may join.
    pub shortage: Option<Error>,
    /// Some ranks of the last commit are on no machine that is here, and the job may build again.
    pub lacks_ranks: bool,
    /// The ranks of that commit which are here keep its recap.
    pub has_stored_recap: bool,
    /// The counter of the attempt that made the commit which the latest one has chosen, or else began to build again.
    pub origin: u64,
    /// The machine that is to report its whole line of history.
    pub line_teller: Option<u16>,
    /// What building again would take. Each record is stored with it.
    pub stake: Stake,
    /// The machines that slow the job down, or are on probation for that.
    pub slow: Vec<Culprit>,
    /// The leader is one of those, and another is to take its place.
    pub has_resigned: bool,
    /// How the ranks of the save are made again that no machine has, until the members have them.
    pub rebuilds: Arc<Vec<Rebuild>>,
    /// The ranks whose buddies get them only once they run, until the members have fetched all else. In order.
    pub late_ranks: Arc<Vec<u32>>,
    /// A save whose parity has given wrong bytes.
    pub spoilt_save: Option<Commit>,
    pub catch_up: Option<Arc<CatchUp>>,
    /// The agents that have yet to catch up, and are members only if the job needs them.
    pub behind: BTreeSet<Ident>,
    /// How often each has held up an attempt by its fetching.
    pub false_starts: BTreeMap<Ident, u32>,
    /// Why the latest attempt does without machines that are there.
    pub excuses: BTreeMap<u16, String>,
    /// As of the last beat.
    pub absences: Vec<(u16, crate::Absence)>,
    /// Of this attempt.
    pub notices: Vec<String>,
    pub progress: Progress,
    pub waits: Vec<(u32, u32)>,
    /// Somebody has lately asked about the job, so each machine is to report its vitals.
    pub is_watched: bool,
}

impl Directive {
    pub fn patience(&self, config: &Config) -> Duration {
        self.experience.patience.unwrap_or(config.timeout)
    }

    /// Whether a machine is to be left out for being slow.
    pub fn is_slow(&self, machine: u16) -> bool {
        let mut running = self.probations.iter().filter(|(_, sentence)| !sentence.is_served());
        running.any(|((agent, sickness), _)| (agent.machine, *sickness) == (machine, Sickness::Slow))
    }

    pub fn is_running(&self) -> bool {
        self.phase == Phase::Run
    }

    pub fn has_leader_left(&self) -> bool {
        self.has_resigned || self.farewells.get(&self.leader).is_some_and(Result::is_ok)
    }

    /// The job has made progress, or has none left to make.
    pub fn forgive(&mut self) {
        self.experience.forgiven = self.setback.as_ref().map_or(0, |setback| setback.count);
    }

    /// Call it for a failure that is yet to be counted. A restart can take long, and machines may fail meanwhile that have
    /// nothing to do with each other. So beyond the first failure, only a machine's second uses up a restart.
    pub fn excuse_first_fault(&mut self, Setback { count, culprit, is_crash }: &Setback) {
        let (Experience { forgiven, blamed, .. }, bit) = (&mut self.experience, 1 << (culprit.machine % 128));
        let is_first = count.saturating_sub(*forgiven) <= 1;
        if !(is_first || *is_crash || *blamed & bit != 0 || Mutation::CountEveryFault.is_active()) {
            *forgiven += 1;
        }
        *blamed = if is_first { bit } else { *blamed | bit };
    }

    /// At least so many attempts have failed since the job last made progress, the excused ones included.
    pub fn fruitless_failures(&self) -> u32 {
        match self.failures_in_a_row() {
            0 => 0,
            counted => counted.max(self.experience.blamed.count_ones()),
        }
    }

    /// How many attempts have failed since the job last made progress, and have used up a restart.
    pub fn failures_in_a_row(&self) -> u32 {
        self.setback.as_ref().map_or(0, |setback| setback.count.saturating_sub(self.experience.forgiven))
    }
}

/// The steps of an attempt, in order. The leader moves on only when every member has finished a step.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// Waiting for enough machines.
    #[default]
    Gather,
    /// These members start their ranks. It comes before any write, so a wrong job leaves the folder untouched.
    Muster(Vec<Ident>, Arc<Layout>),
    Promise {
        founding: bool,
        /// The commit that the attempt means to go on from, unless a save may take its place.
        newest: Option<Commit>,
    },
    Survey {
        commit: Commit,
        /// The job is to build again from that commit's recap.
        wants_recap: bool,
        /// A save beside it, at this launch's P. Each that a member names has its turn, until one is whole.
        save: Option<Commit>,
        /// Machines whose folders the members read for them, on shared storage.
        absent: Vec<u16>,
        /// Agents that are left out, and are asked for the ranks that the members have proved to lack.
        lenders: Vec<Ident>,
    },
    Adopt(Arc<Adoption>),
    /// Fetch what is missing. This gives a machine that has it for each rank of the commit, and then for each of the
    /// save, if that is whole.
    Prepare(#[serde(with = "crate::runs")] Arc<Vec<u16>>),
    /// Every member has stored the fence, so the folders that had no vote get one. It is left out if there are none.
    Enrol,
    Welcome {
        /// This launch has made a commit, so the ranks resume from one of its own.
        has_committed: bool,
    },
    /// Every rank's port.
    Start(#[serde(with = "crate::runs")] Arc<Vec<u16>>),
    Run,
    Finish,
    End(Arc<Verdict>),
}

/// The cycle of commits within an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Commits {
    /// Counts the holds and releases of the boards: odd during a hold.
    pub turn: u64,
    pub order: Order,
    /// Every member has voted for it, and is to write its record.
    pub proposed: Option<Point>,
    /// Every member has written its record. It may be a local save.
    pub committed: Option<Point>,
    /// No launch could resume that. It only lets the ranks go on, and is not reported.
    pub is_damaged: bool,
    /// Where the ranks have gone on from.
    pub resumed_round: u64,
    pub is_resumed: bool,
    /// What the proposed cut holds beyond the last commit, or else the one that the ranks go on from.
    pub work: SavedWork,
    /// The last commit was cut in a trial.
    pub is_count: bool,
    /// The cuts up to this safe point get no record, and leave the commit of the old P in place.
    pub provisional_until: u64,
    /// How long ranks have been held back in this attempt, as of that commit.
    pub held_time: Duration,
    /// Holding them back has become too dear.
    pub is_waived: bool,
    /// Even a cut at a cheap safe point would cost over a tenth of the attempt so far.
    pub is_dear: bool,
    /// How long the attempt has waited for requests, as of the last beat.
    pub idle_time: Duration,
    /// The record has yet to count some hosts, or a joiner waits for a leftover folder. So even an idle job is to commit.
    pub is_owed: bool,
    pub parity: Parity,
    pub roll_call: RollCall,
    pub mending: Mending,
}
