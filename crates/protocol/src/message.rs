//! What agents tell each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use hashferry_control::{Forecast, Level, Order};
use hashferry_store::{
    Adoption, Commit, Epoch, Findings, FoundRecap, Lineage, Point, Rebuild, Recap, Results, Stake, Standing,
};
use serde::{Deserialize, Serialize};

use super::health::{Sentence, Sickness};
use super::price::{Price, Prices};
use super::{Config, Layout, Means};
use crate::agreement::{ListTail, Offer};
use crate::alike::CutDigests;
use crate::catch_up::{CatchUp, Lag};
use crate::host_list::{Application, HostList};
use crate::mutation::Mutation;
use crate::parity::Parity;
use crate::{Common, Culprit, Error, Mending, OfRank, OnlyCopy, Outcome, Progress, RankList, RollCall, Strain, Totals};

/// One life of one machine's agent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ident {
    pub machine: u16,
    /// Random. An agent that starts again may have lost its disk, so nothing that it said before holds for it.
    pub life: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Gossip {
    /// Only shows that the link works.
    Beat,
    /// Flooded.
    Directive(Arc<Directive>),
    /// Passed toward the leader.
    Report(Arc<Report>),
    /// Flooded: to this machine, it looks as if that agent's process had ended.
    Gone(Ident, u16),
    /// Flooded: this agent ends, for a reason that completes a [`Culprit`].
    Parting(Ident, String),
    /// The last word on a link that has brought damaged bytes. Its sender calls again.
    Garbled,
    /// A long message is on its way, from the sender or to it. It passes down the leader's tree.
    Coming,
    /// The sender's host will not join, since the job does not fit there.
    Refusal(Error),
    /// Asks for an echo, to time the link. It has the sender's time.
    Ping(Duration),
    /// That time, plus the time for which the ping lay on the host that answers.
    Echo(Duration),
    /// A directive without its phase, which is that of the last one on the same link. See [`LastPhase`](crate::LastPhase).
    Abridged(Arc<Directive>),
    /// Flooded when it changes, and sent to an agent that speaks under another.
    Hosts(Arc<HostList>),
}

/// How a launch ends.
pub type Verdict = Result<Box<Outcome>, Error>;

/// A verdict, and whether it is that of at least half of the machines.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    pub verdict: Verdict,
    pub has_quorum: bool,
}

/// Lets a machine go that has asked to leave, or says why it must stay.
pub type Farewell = Result<(), String>;

/// The last attempt that failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setback {
    /// How many have, in this launch.
    pub count: u32,
    pub culprit: Culprit,
    /// The solver ended itself, so giving up is an error and not a pause.
    pub is_crash: bool,
}

/// What a launch has learnt. Reports echo it, so that it outlives a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Experience {
    /// How many attempts had failed when the job last made progress.
    pub forgiven: u32,
    /// The machines that have been blamed since then, by their numbers modulo 128.
    pub blamed: u128,
    /// How long a machine may be silent if the others can do without it. `None` stands for the timeout.
    pub patience: Option<Duration>,
    /// How soon after a failure the first cut should come. Zero if nothing is known.
    pub respite: Duration,
    /// The safe points that recent attempts have committed in their first seconds.
    pub gain: u64,
    pub prices: Prices,
    /// The running time that only saves without parity hold, and that a take-over would lose.
    pub locally_saved_time: Duration,
    /// The user has been told what they mean.
    pub has_saved_locally: bool,
    /// Saves have stood in for the commits of a build.
    pub has_saved_build: bool,
    /// The job has run with this much memory for each rank. If it fails with less, it waits for better machines.
    pub proven_budget_bytes: u64,
    pub has_committed: bool,
    /// The ranks have begun at round 0 in this launch.
    pub has_seen_start: bool,
    /// The request that has outgrown the budget since the last commit, which may hold a part of what it built.
    pub refused: Option<u64>,
    /// The need on which the ranks were last admitted.
    pub admitted_bytes: Option<u64>,
    /// The first host's [`Report::points_file`], once that host has been heard.
    pub first_points_file: Option<Option<u64>>,
}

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
    /// The agents that a move has left out at a save. They hand their ranks over to the next attempt that runs.
    pub movers: Vec<Ident>,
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
    /// Every member has sealed its store, and has read all that it took on trust.
    pub is_checked: bool,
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
    /// The record has yet to count the hosts that have joined, so even an idle job is to commit.
    pub is_owed: bool,
    pub parity: Parity,
    pub roll_call: RollCall,
    pub mending: Mending,
}

impl Commits {
    /// Whether a cut gets no record.
    pub fn is_save(&self, point: Point) -> bool {
        point.level == Level::LocalSave || point.safe_point <= self.provisional_until
    }
}

/// Everything that one machine has done and seen. The leader keeps the last of each machine, so only what differs
/// between them belongs here. The fields of `state` read as its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub from: Ident,
    pub serial: u64,
    /// The leader that it follows, and the serial of the newest directive that it has acted on.
    pub heard: (Ident, u64),
    pub means: Means,
    /// What it has for ranks now, while the leader asks. Its means are those of the launch.
    pub present_room_bytes: Option<u64>,
    /// Machines that it needs and cannot hear directly, with how long that has lasted.
    pub unreachable: Vec<(u16, Duration)>,
    /// For how long it has missed its leader while it heard other machines. It stays for about a beat after that.
    pub leader_silence: Duration,
    /// How often its agent has been paused for long enough to seem silent.
    pub pauses: u32,
    /// For how long its disk has left a call unanswered, once that is over a lull.
    pub disk_silence: Duration,
    pub work: Option<Work>,
    pub vitals: Option<Box<crate::Vitals>>,
    /// Its `--dir`.
    pub job_dir: Common<String>,
    pub state: Common<MachineState>,
}

impl Deref for Report {
    type Target = MachineState;

    fn deref(&self) -> &MachineState {
        &self.state
    }
}

impl DerefMut for Report {
    fn deref_mut(&mut self) -> &mut MachineState {
        &mut self.state
    }
}

/// The part of a [`Report`] that machines have in common while all is well.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineState {
    pub standing: Standing,
    /// That of its list of hosts.
    pub edition: u64,
    /// Those of the hosts that have lately called it for a place.
    pub applications: Vec<Application>,
    /// It has just been given its own place, and has yet to run ranks.
    pub is_joining: bool,
    pub setback: Option<Setback>,
    /// As of its last attempt.
    pub experience: Experience,
    /// How many attempts had failed when its launcher last answered a line.
    pub failures_before_reply: u32,
    /// See [`Config::points_file`].
    pub points_file: Option<u64>,
    /// The counter of the last epoch that it entered.
    pub last_epoch: u64,
    /// The same for the last in which it got as far as starting its ranks.
    pub last_run: u64,
    pub lag: Option<Lag>,
    /// As the last leader has judged, so that this outlives it.
    pub is_behind: bool,
    /// A signal has asked for a commit and a stop.
    pub wants_stop: bool,
    /// The user has asked that the job go on without this machine.
    pub wants_to_leave: bool,
    /// As of the last attempt that it has heard of, so that they outlive a leader.
    pub drained: BTreeSet<Ident>,
    /// Its own, so that they outlive a leader.
    pub probations: BTreeMap<Sickness, Sentence>,
    /// The job cannot go on.
    pub fatal: Option<Error>,
    /// Its disk has failed or is full, so the job must do without it or stop.
    pub disk_failure: Option<Error>,
    /// That disk has passed its last look, so the agent starts afresh if the job waits for machines.
    pub disk_works_again: bool,
    /// That disk works again, and its agent waits for a moment between two attempts to start afresh.
    pub wants_fresh_start: bool,
    /// Machines whose last word to it was a refusal.
    pub refusals: BTreeMap<u16, Error>,
    /// Its launcher's, while the job lacks ranks.
    pub recap: Option<Recap>,
    /// While the leader asks for it.
    pub whole_line: Option<Lineage>,
    pub loan: Option<Box<Loan>>,
}

impl Report {
    /// Where its machine keeps its state. Each host may have its own `--dir`.
    pub fn folder(&self) -> String {
        crate::census::folders(&[self]).next().map_or("its folder".into(), |own| own.path())
    }
}

/// What a machine that is left out can hand over to the members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loan {
    /// Their attempt, and what it goes on from.
    pub survey: (Epoch, Surveyed),
    /// Those that it has found whole, once it has looked.
    pub ranks: Option<Arc<Vec<u32>>>,
}

/// A commit, and the save that a survey looks for beside it.
pub type Surveyed = (Commit, Option<Commit>);

/// A member's part in an attempt.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Work {
    pub epoch: Epoch,
    pub stage: Stage,
    /// What it last surveyed, and the ranks that it found whole.
    pub found: Option<(Common<Surveyed>, Arc<Vec<u32>>)>,
    pub findings: Common<Findings>,
    /// It has taken some of its copies on trust, and has yet to read them. Until then it does not vote.
    pub is_unchecked: bool,
    /// Those of its folders, from the promise until the adoption, each with the attempt that built again.
    pub recaps: Vec<(u64, FoundRecap)>,
    /// The uncommitted cuts that are durable for every rank that it runs or copies. `None` if it has no such ranks.
    pub vote: Option<Vec<Point>>,
    /// The safe point of the last record that it wrote in this attempt.
    pub recorded: u64,
    /// The only copy has lost bytes of that cut.
    pub is_record_damaged: bool,
    /// The last order for parity that it has ended, and whether with its cover stored.
    pub cover: Option<(u64, bool)>,
    /// Ranks that it has rebuilt have failed their checksums.
    pub has_bad_rebuild: bool,
    pub crew: CrewView,
}

/// The last [`Phase`] that a member has finished.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Entered,
    Promised,
    Adopted,
    Prepared,
    Enrolled,
    Welcomed,
    Started,
    Finishing,
}

/// How far all of a machine's ranks have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CrewStage {
    #[default]
    Spawned,
    Joined,
    Ready,
    Done,
    Exited,
}

/// A rank that waits for another, and has made no step for a while.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stuck {
    pub rank: u32,
    pub on: u32,
    pub age: Duration,
}

/// A rank that waits for a commit, because it has as much work at risk as a crash may lose.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldBack {
    pub rank: u32,
    pub safe_point: u64,
    /// How long it has been there.
    pub age: Duration,
}

/// A rank that its agent will not serve until a cut of its own has been committed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unserved {
    pub rank: u32,
    /// That cut's safe point.
    pub cut: u64,
    /// How long it has waited.
    pub age: Duration,
}

impl OfRank for Stuck {
    fn of_next(self) -> Self {
        Self { rank: self.rank.of_next(), ..self }
    }
}

impl OfRank for HeldBack {
    fn of_next(self) -> Self {
        Self { rank: self.rank.of_next(), ..self }
    }
}

impl OfRank for Unserved {
    fn of_next(self) -> Self {
        Self { rank: self.rank.of_next(), ..self }
    }
}

/// What an agent sees of its ranks. As in a `Report`, only figures that differ between machines belong here.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CrewView {
    /// A rank that has not joined.
    pub missing: Option<u32>,
    /// The turn of the last hold, and the furthest safe point that it found.
    pub held: (u64, u64),
    /// The furthest safe point at which a rank has begun to cut, as of the last sample.
    pub last_cut: u64,
    /// How long the mean rank has spent handing over cuts, or without a core because they were being copied.
    pub stall: Duration,
    /// What those cuts came to. Here and in the forecast, bytes are for each thread that drains the ranks.
    pub cut_bytes: u64,
    pub forecast: Forecast,
    /// The bytes of their second copies, and what those have taken. Their cost is part of the stall.
    pub copies: (u64, Price),
    /// What a commit would have to copy besides its own cut.
    pub uncopied_bytes: u64,
    /// The same for a save with parity.
    pub uncovered_bytes: u64,
    /// All that its folder holds for this attempt, with the second copies of others.
    pub stored_bytes: u64,
    /// It rises for as long as its oldest uncommitted cut is being stored, in either copy.
    pub commit_progress: u64,
    /// How long deposits have held up the ranks.
    pub deposit_time: Duration,
    /// The bytes a second that its disk takes from one thread. It is measured once [`Self::needs_write_speed`].
    pub write_speed: Option<u64>,
    /// The memory of all its ranks, going by the last sample.
    pub private_bytes: u64,
    /// The most memory that a rank was admitted on, or has charged for a request.
    pub need_bytes: u64,
    /// Once the ranks take requests, the longest that one has taken.
    pub longest_request: Option<Duration>,
    pub progress: Option<Progress>,
    pub stuck: RankList<Stuck>,
    pub held_back: RankList<HeldBack>,
    pub unserved: RankList<Unserved>,
    /// The earliest safe point that is a rank's last, and that rank.
    pub rearmost: Option<(u64, u32)>,
    /// Ranks that are done while others are not.
    pub early: RankList<u32>,
    /// For how long a rank has been in one call on the state folder.
    pub disk_wait: Option<Duration>,
    /// Once all are done.
    pub totals: Option<Box<Totals>>,
    pub disk_bytes: u64,
    pub agent_peak_rss_bytes: u64,
    pub strain: Strain,
    pub state: Common<CrewState>,
}

impl Deref for CrewView {
    type Target = CrewState;

    fn deref(&self) -> &CrewState {
        &self.state
    }
}

impl DerefMut for CrewView {
    fn deref_mut(&mut self) -> &mut CrewState {
        &mut self.state
    }
}

impl From<CrewState> for CrewView {
    fn from(state: CrewState) -> Self {
        Self { state: state.into(), ..Self::default() }
    }
}

/// The part of a [`CrewView`] that machines have in common while all is well.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CrewState {
    pub stage: CrewStage,
    pub joined: u32,
    /// Ranks that exited with success and never joined.
    pub bystanders: u32,
    pub fingerprint: Option<[u8; 32]>,
    /// What it has for the job's list of files.
    pub offer: Offer,
    /// In rank order, once all are ready.
    pub router_places: Arc<Vec<u16>>,
    pub is_measuring_write_speed: bool,
    /// One more cut would take the room on the disk that later commits need.
    pub is_disk_tight: bool,
    /// The disk could hold the store several times more.
    pub is_disk_roomy: bool,
    /// So it would, and the ranks are building, which can do without cuts.
    pub lacks_disk: bool,
    /// A cut might leave the build or the evaluation no room to finish, so a stop or a move does without one.
    pub bars_cuts: bool,
    /// Second copies of a build would take a notable part of the disk, or will once it has grown.
    pub is_disk_small: bool,
    /// The ranks are building or evaluating, and the disk could not take even a save.
    pub lacks_room_for_saves: bool,
    pub lacks_room_for_parity: bool,
    /// The last save and its parity hold much that the ranks have dropped, and the disk needs that room.
    pub is_save_in_the_way: bool,
    /// They hold much that the pruning has dropped, whatever room there is.
    pub is_save_stale: bool,
    pub is_building: bool,
    pub is_pruning: bool,
    /// Rank 0 waits for a request, and there is none.
    pub is_idle: bool,
    /// The last safe point that it had passed when it asked.
    pub asked_after: u64,
    /// It runs here, and the reader is not heard.
    pub lacks_reader: bool,
    /// Up to this safe point, the ranks are finding out whether the job fits.
    pub trial_until: u64,
    /// The need on which they were admitted then.
    pub admitted_bytes: Option<u64>,
    /// What they have last said of the results that building again would lose.
    pub results: Option<Results>,
    /// Up to this one, their cuts are to leave the commit of the old P in place.
    pub provisional_until: u64,
    /// The solver passes no safe point twice, so each commit is progress.
    pub has_steps: bool,
    pub cut_digests: CutDigests,
    /// A rank that has ended, and whether by its own doing.
    pub dead: Option<(Culprit, bool)>,
    /// A rank that is suspended, or else one that a disk holds up, and for how long.
    pub stopped: Option<(Culprit, Duration)>,
    /// A broken link or copy, which is the culprit only if nothing else explains it.
    pub symptom: Option<Culprit>,
    /// The machines whose bytes have arrived damaged.
    pub damaged_from: BTreeSet<u16>,
    pub failure: Option<Error>,
    /// The last cut of a rank that has run out of memory.
    pub failed_after: Option<u64>,
    /// The request that it was working on, and what ran out.
    pub refused_request: Option<(u64, String)>,
    pub result: Option<Arc<Vec<u8>>>,
    pub intake: Option<crate::Intake>,
    pub roll_call: RollCall,
    pub only_copy: Option<OnlyCopy>,
}
