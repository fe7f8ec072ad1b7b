//! The rules that decide whether some machines may carry on a job, and from which record.

use std::collections::BTreeSet;

use super::message::{Report, Work};
use super::{Config, Layout, name_a_few};
use crate::store::{Commit, Lineage, Record};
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
    let Census { sound, copies, blank } = Census::take(config, record, reports);
    let machines = usize::from(record.machines);
    if !are_all_here {
        let has_majority = record.machines == config.machines() && 2 * sound > machines;
        return if has_majority && config.placed.is_none() { Ruling::Resume(record) } else { Ruling::Wait };
    }
    // Every reported commit is on a majority, so half of the disks are enough to find it.
    if 2 * sound >= machines || config.accept_loss || config.pace == Pace::Never {
        return Ruling::Resume(record);
    }
    // Nobody is left to ask, and folders may have been moved in good faith. The user is told of the doubt.
    if blank.is_empty() || (sound == 0 && 2 * copies.len() >= machines) {
        return Ruling::Resume(record);
    }
    let mut what = name_lost_folders(config, record, &blank);
    if !copies.is_empty() {
        what += &format!(", and {}", name_copies(config, &copies));
    }
    Ruling::Lost(what)
}

/// The state of the folders of a record's machines. Only the word of a sound one counts: a blank folder has forgotten
/// its promises and records, and a copy may have.
struct Census {
    sound: usize,
    copies: Vec<u16>,
    blank: Vec<u16>,
}

impl Census {
    fn take(config: &Config, record: Record, reports: &[&Report]) -> Self {
        let vouched: BTreeSet<_> = reports.iter().flat_map(|report| &report.standing.vouches_for).collect();
        let copied: BTreeSet<_> = reports.iter().flat_map(|report| &report.standing.copies).collect();
        let unsound = (0..record.machines).filter(|machine| !vouched.contains(machine));
        let (copies, blank): (Vec<_>, Vec<_>) = unsound.partition(|machine| copied.contains(machine));
        // A list that has grown may give a folder one of the new numbers.
        Self { sound: vouched.range::<&u16, _>(..&record.machines.max(config.machines())).count(), copies, blank }
    }
}

fn name_copies(config: &Config, copies: &[u16]) -> String {
    // The folder of a machine that this launch does not have is read by its heir.
    let place =
        |machine| format!("{}/machine-{machine} on {}", config.folder, config.host(machine % config.machines()));
    let verb = if copies.len() == 1 { "was" } else { "were" };
    format!("{} {verb} copied or put back from a backup", name_a_few(copies, place))
}

/// Why machines that would be a majority are none, if that is for copies among their folders.
pub fn uncounted_copies(config: &Config, reports: &[&Report]) -> Option<String> {
    let copies = Census::take(config, newest_record(reports)?, reports).copies;
    (!copies.is_empty())
        .then(|| format!("{}, so the machines away may hold a newer commit", name_copies(config, &copies)))
}

/// What to tell the user if the newest record rests on the word of copies.
pub fn doubt(config: &Config, reports: &[&Report]) -> Option<String> {
    let record = newest_record(reports)?;
    let (Census { sound, copies, .. }, round) =
        (Census::take(config, record, reports), record.commit.map_or(0, |commit| commit.round));
    (!copies.is_empty() && 2 * sound < usize::from(record.machines)).then(|| {
        format!("{}; if the job had committed beyond round {round}, that is undone", name_copies(config, &copies))
    })
}

pub fn newest_lineage(reports: &[&Report]) -> Lineage {
    let newest = reports.iter().map(|report| &report.standing).max_by_key(|standing| standing.record);
    newest.map(|standing| standing.lineage.clone()).unwrap_or_default()
}

/// What to tell the user if one of these machines knows of a reported commit that the line has left out.
pub fn undone<'a>(config: &Config, lineage: &Lineage, reports: impl Iterator<Item = &'a Report>) -> Option<String> {
    let known = reports.filter_map(|report| Some((report.standing.reported?, report.from.machine)));
    let (commit, machine) = known.filter(|(commit, _)| lineage.bypasses(*commit)).max()?;
    Some(format!(
        "the commit of round {}, which {} knows to have been reported, is undone: the job has carried on from an \
         earlier one, as when other machines' disks are put back from a snapshot",
        commit.round,
        config.host(machine)
    ))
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
