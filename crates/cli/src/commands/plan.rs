//! `hashferry plan`.

use bytesize::ByteSize;
use hashferry_workloads::Sizer;
use serde::Serialize;

use crate::args::Plan;
use crate::cluster::Cluster;
use crate::display::{Table, json, print};
use crate::error::Result;
use crate::fit::{Certainty, Fit, PackedJob, SavedCount, Setting, count_and_judge};
use crate::input;

#[derive(Serialize)]
struct Planned<'a> {
    processes: u32,
    fits: Option<bool>,
    peak_rss_bytes: u64,
    basis: Certainty,
    is_lower_bound: bool,
    parts: Vec<Part<'a>>,
    budget_bytes: u64,
    ample_budget_bytes: u64,
    has_disk: bool,
    smallest_processes: Option<u32>,
    disk_bytes: u64,
    disk_bytes_after_a_loss: Option<u64>,
    least_disk_bytes: u64,
    links: u64,
    agent_files: u64,
    losses_survived: Option<u32>,
}

#[derive(Serialize)]
struct Part<'a> {
    name: &'a str,
    bytes: u64,
}

pub fn plan(Plan { job, count, estimate, options }: &Plan) -> Result<()> {
    let job = input::job(job, None)?;
    let cluster = Cluster::new(options)?;
    if *estimate && Sizer::new(&job).wants_count() {
        return super::estimate::estimate(&job, options, &cluster);
    }
    let (saved, fingerprint) = (SavedCount::new(&job, count.as_deref(), options), job.fingerprint());
    let job = PackedJob::new(job);
    let evaluations = job.evaluations;
    let setting = Setting::new(&job, options, &cluster).beside_old_commit(options, false);
    let fit = count_and_judge((job, fingerprint), &setting, &saved, options)?;
    let prediction = &fit.prediction;
    if options.json {
        print(json(&Planned {
            processes: options.processes,
            fits: fit.fits(),
            peak_rss_bytes: prediction.peak_bytes(),
            basis: fit.certainty,
            is_lower_bound: fit.certainty == Certainty::LowerBound,
            parts: prediction.parts.iter().map(|(name, bytes)| Part { name, bytes: *bytes }).collect(),
            budget_bytes: fit.budget_bytes,
            ample_budget_bytes: prediction.ample_budget_bytes(),
            has_disk: setting.has_shelf_disk,
            smallest_processes: fit.smallest_processes,
            disk_bytes: fit.disk_bytes,
            disk_bytes_after_a_loss: fit.disk_bytes_after_a_loss,
            least_disk_bytes: fit.least_disk_bytes,
            links: prediction.links,
            agent_files: fit.agent_files,
            losses_survived: fit.losses_survived,
        }))?;
    } else {
        print(table(&fit, &setting, options.processes, cluster.machines(), evaluations))?;
    }
    fit.verdict()
}

fn table(fit: &Fit, setting: &Setting, processes: u32, machines: u32, evaluations: u64) -> Table {
    let (mut table, bound) = (Table::default(), fit.bound());
    table.row("processes", processes);
    table.row("peak memory", format_args!("{bound}{} in the worst process", ByteSize(fit.prediction.peak_bytes())));
    for (name, bytes) in &fit.prediction.parts {
        table.row(format_args!("  {name}"), ByteSize(*bytes));
    }
    if fit.certainty != Certainty::Formula && evaluations >= 4 {
        table.row("  if there is room", "up to 3/4 of the budget, for points that share a pass");
    }
    table.row("budget", ByteSize(fit.budget_bytes));
    if matches!(fit.certainty, Certainty::Count | Certainty::Estimate) {
        table.row("stages lie", where_stages_lie(fit, setting));
    } else if fit.prediction.shelves.is_some() && fit.certainty == Certainty::Formula {
        table.row("  to read no disk", ByteSize(fit.prediction.ample_budget_bytes()));
    }
    table.row("smallest P for it", fit.smallest_processes_text(""));
    if let Some(text) = fit.on_growing() {
        table.row("a larger P", text);
    }
    table.row("disk", format_args!("{bound}{} a host", ByteSize(fit.disk_bytes)));
    if let Some(bytes) = fit.disk_bytes_after_a_loss.filter(|bytes| *bytes > fit.disk_bytes) {
        table.row("  if one is lost", format_args!("{bound}{}", ByteSize(bytes)));
    }
    table.row("links", format_args!("at most {} a process", fit.prediction.links));
    table.row("open files", format_args!("at most {} an agent", fit.agent_files));
    if let Some(losses) = fit.losses_survived.filter(|_| machines > 1) {
        table.row("survives", format_args!("the loss of {bound}{losses} of its {machines} machines, one at a time"));
    }
    let is_likely = fit.certainty == Certainty::Estimate && fit.verdict().is_ok();
    let unsure = if is_likely { "probably, by an estimate from a count at another P" } else { "not known" };
    table.row("fits", fit.fits().map_or(unsure, |fits| if fits { "yes" } else { "no" }));
    table
}

fn where_stages_lie(fit: &Fit, setting: &Setting) -> String {
    let ample_bytes = fit.prediction.ample_budget_bytes();
    match fit.prediction.shelves {
        _ if !setting.has_shelf_disk => {
            "in memory, since the folder is on no disk; with one, less memory may do".into()
        }
        None => "in memory".into(),
        Some(_) if ample_bytes <= fit.budget_bytes => "on the disk in the build, and in memory for evaluations".into(),
        Some(_) => format!(
            "on the disk, which each evaluation reads; with {}--memory {}KiB, none would",
            fit.bound(),
            ample_bytes.div_ceil(1 << 10)
        ),
    }
}
