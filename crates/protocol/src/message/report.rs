//! What each agent tells the leader.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use hashferry_control::Forecast;
use hashferry_store::{
    Commit, CoverName, Epoch, Findings, FoundRecap, Lineage, Point, Recap, Results, Standing, Unread,
};
use serde::{Deserialize, Serialize};

use super::{Experience, Ident, Setback};
use crate::agreement::Offer;
use crate::alike::CutDigests;
use crate::catch_up::Lag;
use crate::health::{Sentence, Sickness};
use crate::host_list::Application;
use crate::price::Price;
use crate::{Common, Culprit, Error, Means, OfRank, OnlyCopy, Progress, RankList, RollCall, Strain, Totals};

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
    /// Only on shared storage.
    pub sight: Option<crate::Sight>,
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
    /// The last client that has given up its turn here.
    pub finished_client: Option<u64>,
    /// As its directive has them.
    pub taken_seats: crate::SeatCount,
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
    /// As in a member's [`Findings`].
    pub covers: Vec<CoverName>,
    pub unread_save: Option<Unread>,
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
    /// It has taken some of its copies on trust, and has yet to read them. Until then no rank starts.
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
    /// Its ranks have yet to reach a safe point, and so to say whether they are building.
    pub is_restoring: bool,
    pub is_building: bool,
    pub is_pruning: bool,
    /// Rank 0 waits for a request, and there is none.
    pub is_idle: bool,
    /// The last safe point that it had passed when it asked.
    pub asked_after: u64,
    /// It runs here, and the reader is not heard.
    pub lacks_reader: bool,
    pub desk: crate::DeskView,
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
    /// Some of the files that its ranks have written on other hosts, and that this one lacks.
    pub lacking_files: Vec<hashferry_control::WrittenFile>,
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
