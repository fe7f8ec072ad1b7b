//! What only a running job can say of itself.

use std::time::Duration;

use bytesize::ByteSize;
use hashferry_agent::{Activity, Answers, Busyness, Fill, HostView, Overview};
use hashferry_control::{Step, Task};
use serde::Serialize;

use super::status::Away;
use super::{Count, Report, Table, counted, time_left};

pub const PHASES: [&str; 10] = [
    "gathering",
    "starting",
    "running",
    "build",
    "pruning",
    "evaluation",
    "errors",
    "propagation",
    "idle",
    "finishing",
];

pub const HOST_STATES: [&str; 5] = ["present", "silent", "drained", "left_out", "returning"];

#[derive(Serialize)]
pub struct Live {
    pub phase: &'static str,
    pub share_done: Option<f64>,
    /// The least and the most.
    pub seconds_left: Option<[f64; 2]>,
    pub commit_age_seconds: f64,
    pub save_age_seconds: f64,
    pub ranks_with_one_copy: Option<u32>,
    pub answers: u64,
    pub mean_answer_seconds: Option<f64>,
    pub slowest_rank: Option<SlowestRank>,
    pub hosts: Vec<Host>,
}

#[derive(Serialize)]
pub struct SlowestRank {
    pub rank: u32,
    pub host: String,
    /// The share of the last few seconds for which it was at work, and the typical rank's.
    pub busy: f32,
    pub typical_busy: f32,
    /// The others mostly wait for it.
    pub is_slow: bool,
}

#[derive(Serialize)]
pub struct Host {
    pub machine: u16,
    pub host: String,
    pub state: &'static str,
    pub ranks: u32,
    pub memory_bytes: Option<u64>,
    pub memory_limit_bytes: Option<u64>,
    pub disk_bytes: Option<u64>,
    pub disk_limit_bytes: Option<u64>,
    #[serde(skip)]
    pub answers: Option<Box<Answers>>,
}

fn phase(activity: Activity, step: Option<Step>) -> &'static str {
    match (activity, step.map(|step| step.task)) {
        (Activity::Gathering, _) => "gathering",
        (Activity::Starting, _) => "starting",
        (Activity::Running, None) => "running",
        (Activity::Running, Some(Task::Build)) => "build",
        (Activity::Running, Some(Task::Pruning)) => "pruning",
        (Activity::Running, Some(Task::Evaluation)) => "evaluation",
        (Activity::Running, Some(Task::Errors)) => "errors",
        (Activity::Running, Some(Task::Propagation)) => "propagation",
        (Activity::Idle, _) => "idle",
        (Activity::Finishing, _) => "finishing",
    }
}

fn slowest_rank(hosts: &[HostView]) -> Option<SlowestRank> {
    let of_hosts = || hosts.iter().filter_map(|host| Some((&host.name, host.vitals.as_ref()?.busyness?)));
    let all = Busyness::of_all(of_hosts().map(|(_, own)| own))?;
    let (host, _) = of_hosts().find(|(_, own)| own.busiest_rank == all.busiest_rank)?;
    let Busyness { busiest_rank: rank, busiest: busy, typical: typical_busy } = all;
    Some(SlowestRank { rank, host: host.clone(), busy, typical_busy, is_slow: all.stands_out() })
}

impl Host {
    fn new(machine: u16, HostView { name, ranks, vitals }: HostView, away: &[Away]) -> Self {
        let (memory, disk) = vitals.as_ref().map(|vitals| (vitals.memory, vitals.disk)).unzip();
        let limit = |fill: Fill| Some(fill.bytes.saturating_add(fill.free_bytes?));
        Self {
            machine,
            host: name,
            state: away.iter().find(|away| away.machine == machine).map_or("present", |away| away.state),
            ranks,
            memory_bytes: memory.map(|fill| fill.bytes),
            memory_limit_bytes: memory.and_then(limit),
            disk_bytes: disk.map(|fill| fill.bytes),
            disk_limit_bytes: disk.and_then(limit),
            answers: vitals.and_then(|vitals| vitals.answers),
        }
    }

    fn text(&self) -> String {
        let fill = |what: &str, bytes: Option<u64>, limit: Option<u64>| {
            let limit = limit.map(|bytes| format!(" of {}", ByteSize(bytes))).unwrap_or_default();
            bytes.map(|bytes| format!(", {what} {}{limit}", ByteSize(bytes))).unwrap_or_default()
        };
        let memory = fill("memory", self.memory_bytes, self.memory_limit_bytes);
        let disk = fill("disk", self.disk_bytes, self.disk_limit_bytes);
        format!("{}, {}{memory}{disk}", self.state.replace('_', " "), counted(self.ranks, "rank"))
    }
}

impl Live {
    pub fn new(overview: Overview, step: Option<Step>, away: &[Away]) -> Self {
        let slowest_rank = slowest_rank(&overview.hosts);
        let hosts = Vec::from_iter((0..).zip(overview.hosts).map(|(machine, view)| Host::new(machine, view, away)));
        let of_hosts = || hosts.iter().flat_map(|host| &host.answers);
        let answers = of_hosts().map(|answers| answers.count).fold(0, u64::saturating_add);
        let seconds: f64 = of_hosts().map(|answers| answers.time.as_secs_f64()).sum();
        Self {
            phase: phase(overview.activity, step),
            share_done: overview.outlook.map(|outlook| outlook.share_done),
            seconds_left: overview.outlook.and_then(|it| it.time_left).map(|range| range.map(|it| it.as_secs_f64())),
            commit_age_seconds: overview.commit_age.as_secs_f64(),
            save_age_seconds: overview.save_age.as_secs_f64(),
            ranks_with_one_copy: overview.ranks_with_one_copy,
            answers,
            mean_answer_seconds: (answers > 0).then(|| seconds / answers as f64),
            slowest_rank,
            hosts,
        }
    }
}

impl Report for Live {
    fn add_rows(&self, table: &mut Table) {
        if let Some(share) = self.share_done {
            let range = self.seconds_left.map(|range| range.map(|it| Duration::from_secs(it as u64)));
            let left = range.map(|[least, most]| format!(", {} left", time_left::text(&(least..=most))));
            table.row("done", format_args!("{:.0}%{}", 100.0 * share, left.unwrap_or_default()));
        }
        let (commit, save) = (self.commit_age_seconds, self.save_age_seconds);
        table.row("age", format_args!("{commit:.0} s since a commit, {save:.0} s since a commit or a save"));
        self.ranks_with_one_copy.iter().for_each(|ranks| table.row("one copy", counted(*ranks, "rank")));
        if let Some(seconds) = self.mean_answer_seconds {
            table.row("answers", format_args!("{}, in a mean of {seconds:.3} s", Count(self.answers)));
        }
        if let Some(SlowestRank { rank, host, busy, typical_busy, is_slow }) = &self.slowest_rank {
            let [busy, typical] = [busy, typical_busy].map(|share| 100.0 * share);
            let text =
                format_args!("rank {rank} on {host} works {busy:.0}% of the time, and a typical one {typical:.0}%");
            table.row(if *is_slow { "slow rank" } else { "busiest rank" }, text);
        }
        self.hosts.iter().for_each(|host| table.row(format_args!("host {}", host.host), host.text()));
    }
}
