//! What the protocol knows of a launch.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::message::Report;
use crate::{Changes, Culprit, Fault, Means, bounds};

pub(crate) const NO_MAJORITY: &str = "the others are no majority that is sure to know the last commit";

/// What the protocol needs to know of a launch.
#[derive(Clone, Debug)]
pub struct Config {
    pub machine: u16,
    /// Those that count, which hosts that join can change between attempts.
    pub hosts: Arc<[String]>,
    pub changes: Arc<Changes>,
    /// This host has just been given its place in a running job.
    pub is_joiner: bool,
    /// The state folder, as messages call it.
    pub folder: String,
    pub processes: u32,
    pub timeout: Duration,
    pub max_restarts: u32,
    /// How long a job that has outgrown its machines' memory waits for more.
    pub wait_for_hosts: Option<Duration>,
    pub pace: Pace,
    pub shared_storage: bool,
    pub accept_loss: bool,
    /// The user vouches that no folder has gone back.
    pub take_over: bool,
    /// What a refusal has printed for those two. Without it, they count only beside most of the votes.
    pub token: Option<String>,
    /// If this host is the whole list, others may have joined it in an earlier launch.
    pub may_have_grown: bool,
    pub resize: bool,
    pub rebuild: Rebuild,
    pub arrangement: Arrangement,
    /// This machine's.
    pub means: Means,
    /// Each rank's machine, if another launcher has placed them.
    pub placed: Option<Vec<u16>>,
    /// So many ranks, from 0 on, may need what only their own machine has. They leave it only if it is away.
    pub anchored_ranks: u32,
    /// One host's launcher is the only client, and the job ends with its input. That host need not be a member.
    pub has_reader: bool,
    /// Clients share the job, and each finds what the earlier ones have ordered.
    pub has_clients: bool,
    /// A digest of this host's input, if that is a file that it could read in another's place.
    pub points_file: Option<u64>,
}

impl Config {
    pub fn machines(&self) -> u16 {
        self.hosts.len() as u16
    }

    pub fn beat(&self) -> Duration {
        bounds::beat(self.timeout)
    }

    /// A silence that makes a machine a suspect.
    pub(crate) fn lull(&self) -> Duration {
        3 * self.beat()
    }

    /// One that is worth mentioning, if one of `patience` may end the attempt.
    pub(crate) fn notable_silence(&self, patience: Duration) -> Duration {
        (self.timeout / 3).min(patience / 2).min(bounds::NOTABLE_SILENCE).max(self.lull())
    }

    pub(crate) fn is_majority(&self, count: usize) -> bool {
        2 * count > self.hosts.len()
    }

    /// Why no attempt can leave a machine out, even if its launcher stays.
    pub(crate) fn why_all_are_needed(&self) -> Option<&'static str> {
        let reasons = [
            (self.placed.is_some(), "another launcher has placed the ranks"),
            (self.pace == Pace::Never, "nothing is committed"),
            (self.machines() <= 2, NO_MAJORITY),
        ];
        reasons.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }

    /// Why the list cannot get longer.
    pub(crate) fn why_no_growth(&self) -> Option<&'static str> {
        let reasons = [
            (
                self.anchored_ranks > 1,
                "the job's ranks stay with their --host-input, so a host can only replace a lost one",
            ),
            (self.places() == u16::MAX, "the job has as many hosts as it can have"),
        ];
        reasons.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }

    /// The machines, and the candidates behind them.
    pub fn places(&self) -> u16 {
        self.machines() + self.changes.candidates.len() as u16
    }

    pub fn host(&self, machine: u16) -> &str {
        let candidate = || self.changes.candidates.get(usize::from(machine - self.machines())).map(|it| &it.name);
        self.hosts.get(usize::from(machine)).or_else(candidate).map_or("a host that has left", String::as_str)
    }

    /// A few of these machines by name.
    pub(crate) fn name_hosts(&self, machines: &[u16]) -> String {
        name_a_few(machines, |machine| self.host(machine).into())
    }

    /// An option that lists files. Ranks that another launcher has started have settings in place of a command line.
    pub fn name_list(&self, option: &str) -> String {
        if self.placed.is_some() { format!("the setting {}s", option.replace('-', "_")) } else { format!("--{option}") }
    }

    /// Where a machine keeps its state.
    pub(crate) fn name_folder(&self, report: &Report) -> String {
        format!("{} on {}", report.folder(), self.host(report.from.machine))
    }

    pub fn culprit(&self, rank: u32, machine: u16, round: u64, fault: Fault, detail: impl Into<String>) -> Culprit {
        Culprit { rank, machine, host: self.host(machine).into(), round, fault, detail: detail.into() }
    }
}

pub(crate) fn name_a_few<T: Copy>(things: &[T], name: impl Fn(T) -> String) -> String {
    let names: Vec<_> = things.iter().copied().take(8).map(name).collect();
    match things.len() - names.len() {
        0 => names.join(", "),
        more => format!("{} and {more} more", names.join(", ")),
    }
}

/// When to commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// So that a crash loses at most 10 s of work, unless that would cost over a tenth of the run.
    Timed,
    /// At the first safe point after every so many rounds.
    EveryRounds(u64),
    /// Store nothing.
    Never,
    /// Once the ranks have run for so long since the last cut. They wait for no such commit.
    Interval(Duration),
}

impl Pace {
    /// From the options, of which at most one is given.
    pub fn of_commits(rounds: Option<u64>, interval: Option<Duration>) -> Self {
        rounds.map(Self::EveryRounds).or(interval.map(Self::Interval)).unwrap_or(Self::Timed)
    }
}

/// Whether a job makes its state again when both copies of a rank are lost, or stay away for the timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rebuild {
    /// Its state may not follow from its input.
    Never,
    /// It would have to do all of its work again. So it first waits as long as that took, which this launch must have seen.
    IfQuick,
    /// Its answers have been given, so it only has to build. The commit's recap names the build that clients have ordered.
    Always,
    /// The same for a job that grows. The recap has its steps, and may also come from the reader's launcher.
    WithRecap,
}

/// What the user has said of the machines, besides their names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Arrangement {
    /// A number for each machine's rack. Empty if no two are known to differ.
    pub racks: Vec<u16>,
    /// So many machines, from the end of the list, run no ranks until others are lost.
    pub spares: u16,
}

impl Arrangement {
    pub(crate) fn rack(&self, machine: u16) -> Option<u16> {
        self.racks.get(usize::from(machine)).copied()
    }
}
