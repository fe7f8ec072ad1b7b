//! The rules that decide whether some machines may carry on a job, and from which record.

use std::collections::BTreeSet;

use super::message::{Report, Work};
use super::{Config, Layout, name_a_few};
use crate::store::{Commit, Record};
use crate::{Error, ErrorKind, Pace};

/// What the disks of some machines allow.
pub enum Ruling {
    /// All machines are there, and the job is new.
    Found,
    /// No commit after this record's has been reported.
    Resume(Record),
    /// The absent machines may know better.
    Wait,
    /// Too many disks are gone to know the newest commit.
    Lost(String),
}

pub fn newest_record(reports: &[&Report]) -> Option<Record> {
    reports.iter().filter_map(|report| report.standing.record).max()
}

pub fn rule(config: &Config, reports: &[&Report]) -> Ruling {
    let are_all_here = reports.len() == config.hosts.len();
    let Some(record) = newest_record(reports) else {
        let history =
            reports.iter().find_map(|report| Some((report.from.machine, report.standing.lost_history.as_ref()?)));
        return match history {
            _ if !are_all_here => Ruling::Wait,
            Some((machine, sign)) if !config.accept_loss => {
                Ruling::Lost(format!("no machine has a commit record, yet on {}, {sign}", config.host(machine)))
            }
            _ => Ruling::Found,
        };
    };
    // A machine that has lost its disk has forgotten its promises and records, so its word does not count.
    let vouched: BTreeSet<_> = reports.iter().flat_map(|report| &report.standing.vouches_for).collect();
    let blank: Vec<_> = (0..record.machines).filter(|machine| !vouched.contains(machine)).collect();
    let (machines, sound) = (usize::from(record.machines), usize::from(record.machines) - blank.len());
    if !are_all_here {
        let has_majority = record.machines == config.machines() && 2 * sound > machines;
        return if has_majority && config.placed.is_none() { Ruling::Resume(record) } else { Ruling::Wait };
    }
    // Every reported commit is on a majority, so half of the disks are enough to find it.
    if 2 * sound >= machines || config.accept_loss || config.pace == Pace::Never {
        return Ruling::Resume(record);
    }
    Ruling::Lost(name_lost_folders(config, record, &blank))
}

fn name_lost_folders(config: &Config, record: Record, blank: &[u16]) -> String {
    let what = format!("{} of the job's {} machines have lost their folders", blank.len(), record.machines);
    let here: Vec<_> = blank.iter().copied().filter(|machine| *machine < config.machines()).collect();
    if here.is_empty() {
        return what;
    }
    // The ranks lay as they did when the record was made, which may have been with another P or on fewer hosts.
    let processes = record.commit.map_or(config.processes, |commit| commit.processes);
    let placed = config.placed.clone().filter(|_| processes == config.processes);
    let then = Config { processes, placed, hosts: vec![String::new(); record.machines.into()], ..config.clone() };
    let homes = (0..).zip(Layout::home(&then).machine_of);
    let ranks: Vec<_> = homes.filter(|(_, home)| blank.binary_search(home).is_ok()).map(|(rank, _)| rank).collect();
    let (hosts, places) = (config.name_hosts(&here), name_a_few(&here, |machine| config.name_folder(machine)));
    format!("{what} ({hosts}), which held {} (look in {places})", name_ranks(&ranks))
}

/// The error for a commit that is gone for good.
pub fn loss(what: &str) -> Error {
    let advice = "Restore the folders, or allow the job to go further back with --accept-loss";
    Error::new(ErrorKind::Failed, format!("the last commit cannot be recovered: {what}. {advice}"))
}

/// Refuses a launch that does not continue the record's job. The fingerprint is known once ranks have joined.
pub fn check_same_job(config: &Config, record: Record, fingerprint: Option<[u8; 32]>) -> Result<(), Error> {
    let refuse = |message: String| Err(Error::new(ErrorKind::Usage, format!("{} {message}", config.folder)));
    let Some(Commit { processes, .. }) = record.commit else { return Ok(()) };
    if processes != config.processes && !config.resize {
        let asked = config.processes;
        return refuse(format!("holds a job of {processes} processes, not {asked}; give another --dir, or --resize"));
    }
    if fingerprint.is_some_and(|fingerprint| fingerprint != record.fingerprint) {
        return refuse("holds a different job: the solver's fingerprint has changed; give another --dir".into());
    }
    Ok(())
}

/// A machine that holds it for each rank of a commit, or else the ranks that none does.
pub fn sources(commit: Commit, works: &[(&Report, &Work)]) -> Result<Vec<u16>, Vec<u32>> {
    let mut sources = vec![None; commit.processes as usize];
    for (report, work) in works {
        for &rank in work.found.iter().flat_map(|(_, ranks)| ranks.iter()) {
            sources.get_mut(rank as usize).map(|source| source.get_or_insert(report.from.machine));
        }
    }
    let missing = || (0..).zip(&sources).filter(|(_, source)| source.is_none()).map(|(rank, _)| rank).collect();
    sources.iter().copied().collect::<Option<_>>().ok_or_else(missing)
}

/// Says which ranks are missing, as in "rank 4 and 3 more".
pub fn name_ranks(ranks: &[u32]) -> String {
    match ranks {
        [] => "no rank".into(),
        [only] => format!("rank {only}"),
        [first, rest @ ..] => format!("rank {first} and {} more", rest.len()),
    }
}
