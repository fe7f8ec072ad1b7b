//! A job as `status` and `--metrics` show it.

use bytesize::ByteSize;
use hashferry_agent::{Absence, Activity, AwayHost, Fault, Overview, State, Status};
use serde::Serialize;

use super::{Count, Live, Report, Table, counted, step_text};

#[derive(Serialize)]
pub struct Seen {
    pub state: &'static str,
    pub processes: u32,
    pub machines: u16,
    pub away: Vec<Away>,
    pub round: u64,
    pub committed_round: u64,
    pub saved: u64,
    pub is_count: bool,
    pub terms: u64,
    pub work_done: u64,
    pub work_total: u64,
    pub step: Option<String>,
    pub rss_bytes: u64,
    pub disk_bytes: u64,
    pub epoch: u64,
    pub restarts: u32,
    pub waits: Vec<Wait>,
    pub culprit: Option<Culprit>,
    pub stopped_because: Option<String>,
    /// Of a job that has been asked.
    #[serde(flatten)]
    pub live: Option<Live>,
}

#[derive(Serialize)]
pub struct Away {
    pub machine: u16,
    pub host: String,
    pub state: &'static str,
    pub message: String,
}

impl From<AwayHost> for Away {
    fn from(AwayHost { machine, host, absence, why }: AwayHost) -> Self {
        let (state, message) = match (absence, why) {
            (Absence::Silent, _) => ("silent", format!("{host} is not heard")),
            (Absence::Drained, _) => ("drained", format!("{host} has been drained")),
            (Absence::LeftOut, Some(why)) => ("left_out", format!("{host} is left out: {why}")),
            (Absence::LeftOut, None) => ("returning", format!("{host} is heard, and has yet to get its ranks back")),
        };
        Self { machine, host, state, message }
    }
}

#[derive(Serialize)]
pub struct Wait {
    pub rank: u32,
    pub waits_for: u32,
}

#[derive(Serialize)]
pub struct Culprit {
    pub rank: u32,
    pub machine: u16,
    pub host: String,
    pub round: u64,
    pub fault: &'static str,
    pub message: String,
}

impl From<hashferry_agent::Culprit> for Culprit {
    fn from(culprit: hashferry_agent::Culprit) -> Self {
        let message = culprit.to_string();
        let fault = match culprit.fault {
            Fault::Dead => "dead",
            Fault::Stopped => "stopped",
            Fault::CutOff => "cut_off",
            Fault::Absent => "absent",
            Fault::Deadlocked => "deadlocked",
            Fault::Stalled => "stalled",
            Fault::Slow => "slow",
        };
        Self { rank: culprit.rank, machine: culprit.machine, host: culprit.host, round: culprit.round, fault, message }
    }
}

impl Report for Seen {
    fn add_rows(&self, table: &mut Table) {
        table.row("state", self.state);
        self.live.iter().for_each(|live| table.row("phase", live.phase));
        table.row("processes", self.processes);
        table.row("machines", self.machines);
        self.away.iter().for_each(|away| table.row("away", &away.message));
        // A propagator's gates differ too much for their count to be a share of its work.
        match (100 * u128::from(self.work_done)).checked_div(self.work_total.into()).filter(|_| self.step.is_none()) {
            Some(percent) => table.row("round", format_args!("{} ({percent}% done)", self.round)),
            None => table.row("round", self.round),
        }
        if let Some(step) = &self.step {
            table.row("step", step);
        }
        table.row(
            if self.is_count { "count saved" } else { "last commit" },
            format_args!("round {}", self.committed_round),
        );
        table.row("terms", Count(self.terms));
        table.row("memory", format_args!("{} in the largest process seen", ByteSize(self.rss_bytes)));
        table.row("disk", ByteSize(self.disk_bytes));
        table.row(
            "attempts",
            format_args!("{}, with {} in the last launch", self.epoch, counted(self.restarts, "restart")),
        );
        if let Some(culprit) = &self.culprit {
            table.row(if self.state == "waiting" { "waiting for" } else { "last fault" }, &culprit.message);
        }
        if let Some(reason) = &self.stopped_because {
            table.row("stopped because", reason);
        }
        for Wait { rank, waits_for } in &self.waits {
            table.row(format_args!("rank {rank}"), format_args!("waits for rank {waits_for}"));
        }
        self.live.iter().for_each(|live| live.add_rows(table));
    }
}

impl Seen {
    pub fn new(mut status: Status, overview: Option<Overview>) -> Self {
        // The ranks are seen only now and then, so the last sight of them may be older than the last commit.
        status.progress.round = status.progress.round.max(status.progress.committed_round);
        if status.state == State::Finished {
            (status.progress.work_done, status.progress.step) = (status.progress.work_total, None);
        }
        status.progress.step.take_if(|_| overview.as_ref().is_some_and(|it| it.activity == Activity::Idle));
        let away = Vec::from_iter(status.away.into_iter().map(Away::from));
        Self {
            live: overview.map(|overview| Live::new(overview, status.progress.step, &away)),
            state: match status.state {
                State::Running => "running",
                State::Waiting => "waiting",
                State::Stopped => "stopped",
                State::Finished => "finished",
            },
            processes: status.processes,
            machines: status.machines,
            away,
            round: status.progress.round,
            committed_round: status.progress.committed_round,
            saved: status.safe_point,
            is_count: status.is_count,
            terms: status.progress.terms,
            work_done: status.progress.work_done,
            work_total: status.progress.work_total,
            step: status.progress.step.map(step_text),
            rss_bytes: status.progress.rss_bytes,
            disk_bytes: status.disk_bytes,
            epoch: status.epoch,
            restarts: status.restarts,
            waits: status.waits.into_iter().map(|(rank, waits_for)| Wait { rank, waits_for }).collect(),
            culprit: status.culprit.map(Culprit::from),
            stopped_because: status.stopped_because,
        }
    }
}
