//! `hashferry status`.

use bytesize::ByteSize;
use hashferry_agent::{Fault, State};
use serde::Serialize;

use super::points::kept_bytes;
use crate::args::Status;
use crate::display::{Count, Report, Table, print, step_text};
use crate::error::Result;

#[derive(Serialize)]
struct Seen {
    state: &'static str,
    processes: u32,
    machines: u16,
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
    let mut status = hashferry_agent::status(&arguments.dir)?;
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
        round: status.progress.round,
        committed_round: status.progress.committed_round,
        saved: status.safe_point + kept_bytes(&arguments.dir),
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
