//! `hashferry status`.

use bytesize::ByteSize;
use hashferry_agent::{Absence, AwayHost, Fault, State};
use serde::Serialize;

use super::points::kept_bytes;
use crate::args::Status;
use crate::display::{Count, Report, Table, print, step_text};
use crate::error::Result;
use crate::{cluster, limits};

#[derive(Serialize)]
struct Seen {
    state: &'static str,
    processes: u32,
    machines: u16,
    away: Vec<Away>,
    round: u64,
    committed_round: u64,
    saved: u64,
    is_count: bool,
    terms: u64,
    work_done: u64,
    work_total: u64,
    step: Option<String>,
    rss_bytes: u64,
    disk_bytes: u64,
    epoch: u64,
    restarts: u32,
    waits: Vec<Wait>,
    culprit: Option<Culprit>,
    stopped_because: Option<String>,
}

#[derive(Serialize)]
struct Away {
    machine: u16,
    host: String,
    state: &'static str,
    message: String,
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
struct Wait {
    rank: u32,
    waits_for: u32,
}

#[derive(Serialize)]
struct Culprit {
    rank: u32,
    machine: u16,
    host: String,
    round: u64,
    fault: &'static str,
    message: String,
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
        table.row("attempts", format_args!("{}, with {} restarts in the last launch", self.epoch, self.restarts));
        if let Some(culprit) = &self.culprit {
            table.row(if self.state == "waiting" { "waiting for" } else { "last fault" }, &culprit.message);
        }
        if let Some(reason) = &self.stopped_because {
            table.row("stopped because", reason);
        }
        for Wait { rank, waits_for } in &self.waits {
            table.row(format_args!("rank {rank}"), format_args!("waits for rank {waits_for}"));
        }
    }
}

pub fn status(arguments: &Status) -> Result<()> {
    let mut status = match &arguments.dir {
        Some(dir) => hashferry_agent::status(dir)?,
        None => {
            let (hosts, port, secret) = cluster::way_to_job(&arguments.call, limits::STATUS_PATIENCE)?;
            hashferry_agent::status_from(hosts, port, secret, limits::STATUS_PATIENCE)?
        }
    };
    // The ranks are seen only now and then, so the last sight of them may be older than the last commit.
    status.progress.round = status.progress.round.max(status.progress.committed_round);
    if status.state == State::Finished {
        (status.progress.work_done, status.progress.step) = (status.progress.work_total, None);
    }
    let seen = Seen {
        state: match status.state {
            State::Running => "running",
            State::Waiting => "waiting",
            State::Stopped => "stopped",
            State::Finished => "finished",
        },
        processes: status.processes,
        machines: status.machines,
        away: status.away.into_iter().map(Away::from).collect(),
        round: status.progress.round,
        committed_round: status.progress.committed_round,
        saved: status.safe_point + arguments.dir.as_deref().map_or(0, kept_bytes),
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
    };
    print(seen.text(arguments.json))
}
