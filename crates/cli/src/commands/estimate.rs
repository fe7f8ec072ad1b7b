//! `hashferry plan --estimate`.

use bytesize::ByteSize;
use hashferry_workloads::Job;
use serde::Serialize;

use crate::args::Options;
use crate::cluster::Cluster;
use crate::display::{Table, json, print};
use crate::error::Result;
use crate::fit::{Extrapolation, PackedJob, Setting, extrapolate};

#[derive(Clone, Copy, Serialize)]
struct Figures {
    terms: Option<u64>,
    peak_rss_bytes: u64,
    ample_budget_bytes: u64,
    disk_bytes: u64,
}

#[derive(Serialize)]
struct Estimated {
    processes: u32,
    fits: Option<bool>,
    basis: &'static str,
    counted_min_coefficient: f64,
    budget_bytes: u64,
    #[serde(flatten)]
    likely: Figures,
    low: Figures,
    high: Figures,
}

pub fn estimate(job: &Job, options: &Options, cluster: &Cluster<'_>) -> Result<()> {
    let (setting, processes) = (Setting::new(&PackedJob::new(job.clone()), options, cluster), options.processes);
    let Extrapolation { guesses, budget_bytes, counted_cut_off } = extrapolate(job, &setting, options)?;
    let all @ [low, likely, high] = guesses.map(|guess| Figures {
        terms: guess.terms,
        peak_rss_bytes: guess.need.peak_bytes(),
        ample_budget_bytes: guess.need.ample_budget_bytes(),
        disk_bytes: guess.disk_bytes,
    });
    if options.json {
        let (basis, counted_min_coefficient) = ("extrapolation", counted_cut_off);
        return print(json(&Estimated {
            processes,
            fits: None,
            basis,
            counted_min_coefficient,
            budget_bytes,
            likely,
            low,
            high,
        }));
    }
    let (mut table, bytes) =
        (Table::default(), |of: fn(Figures) -> u64| range(all.map(|one| ByteSize(of(one)).to_string())));
    table.row("processes", processes);
    if likely.terms.is_some() {
        table.row("terms", range(all.map(|one| format!("{:.1e}", one.terms.unwrap_or(0)))));
    }
    table.row("worst process", bytes(|one| one.peak_rss_bytes));
    table.row("  to read no disk", bytes(|one| one.ample_budget_bytes));
    table.row("budget", ByteSize(budget_bytes));
    table.row("disk of a host", bytes(|one| one.disk_bytes));
    table.row(
        "fits",
        format_args!("not known: this is an estimate, from counts down to min_coefficient {counted_cut_off:.2e}"),
    );
    print(table)
}

fn range([low, likely, high]: [String; 3]) -> String {
    if low == high { format!("about {likely}") } else { format!("about {likely}, probably {low} to {high}") }
}
