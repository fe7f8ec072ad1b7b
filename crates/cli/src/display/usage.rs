//! What a finished job used.

use bytesize::ByteSize;
use hashferry_agent::Outcome;
use hashferry_control::Stats;
use serde::Serialize;

use super::{Count, Report, Table};

#[derive(Serialize)]
pub struct Usage {
    processes: u32,
    machines: u32,
    peak_rss_bytes: Spread,
    exact_peak_rss_bytes: Spread,
    routing_bytes: Spread,
    local_bytes: Spread,
    traffic_bytes: Spread,
    messages: Spread,
    links: Spread,
    machine_bytes_per_rank: MachineShare,
    agent_peak_rss_bytes: u64,
    disk_bytes_written: u64,
    rounds: u64,
    resumed_from_round: u64,
    restarts: u32,
}

/// Over the ranks.
#[derive(Serialize)]
struct Spread {
    max: u64,
    median: u64,
}

/// What the machines hold for the job, divided by P.
#[derive(Serialize)]
struct MachineShare {
    private: u64,
    shared: u64,
    sockets: u64,
    agent: u64,
    total: u64,
}

impl Usage {
    pub fn new(outcome: &Outcome, processes: u32) -> Self {
        let machines = u32::from(outcome.machines);
        let spread = |field: fn(&Stats) -> u64| Spread { max: field(&outcome.max), median: field(&outcome.median) };
        let sum = &outcome.sum;
        let agents = outcome.agent_peak_rss_bytes * u64::from(machines);
        let [private, shared, sockets, agent] =
            [sum.private_bytes, sum.shared_bytes, sum.socket_bytes, agents].map(|bytes| bytes / u64::from(processes));
        Self {
            processes,
            machines,
            peak_rss_bytes: spread(|stats| stats.peak_rss_bytes),
            exact_peak_rss_bytes: spread(|stats| stats.exact_peak_rss_bytes),
            routing_bytes: spread(|stats| stats.routing_bytes),
            local_bytes: spread(|stats| stats.local_bytes),
            traffic_bytes: spread(|stats| stats.traffic_bytes),
            messages: spread(|stats| stats.messages),
            links: spread(|stats| stats.links),
            machine_bytes_per_rank: MachineShare {
                private,
                shared,
                sockets,
                agent,
                total: private + shared + sockets + agent,
            },
            agent_peak_rss_bytes: outcome.agent_peak_rss_bytes,
            disk_bytes_written: outcome.disk_bytes,
            rounds: outcome.max.rounds,
            resumed_from_round: outcome.resumed_from_round,
            restarts: outcome.restarts,
        }
    }
}

impl Report for Usage {
    fn add_rows(&self, table: &mut Table) {
        let Self { processes, machines, restarts, resumed_from_round, .. } = *self;
        table.row("processes", format_args!("{processes} on {}", super::counted(machines, "machine")));
        let (max, median) = (ByteSize(self.exact_peak_rss_bytes.max), ByteSize(self.exact_peak_rss_bytes.median));
        table.row("peak memory", format_args!("{max} in the worst process, {median} in the median one"));
        let (routing, traffic) = (ByteSize(self.routing_bytes.max), ByteSize(self.traffic_bytes.max));
        table.row("routing", format_args!("at most {routing} a process, for {traffic} of traffic"));
        let (messages, links) = (Count(self.messages.max), Count(self.links.max));
        table.row("messages", format_args!("at most {messages} a process, over {links} links"));
        table.row(
            "rounds",
            format_args!("{}, with {} written to disk", Count(self.rounds), ByteSize(self.disk_bytes_written)),
        );
        if restarts > 0 || resumed_from_round > 0 {
            table.row("restarts", format_args!("{restarts}; last resumed from round {resumed_from_round}"));
        }
    }
}
