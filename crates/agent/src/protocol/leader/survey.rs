//! What follows from the members' surveys of a commit.

use crate::protocol::Config;
use crate::protocol::layout::Layout;
use crate::protocol::message::{Report, Work};
use crate::protocol::recovery;
use crate::store::{Commit, number_beside};
use crate::{Error, ErrorKind};

/// How many damaged files a message names.
const MOST_NAMED: usize = 8;

pub enum Judgement {
    /// Each rank is whole on the machine given for it. The notices tell of copies that were passed over.
    Whole {
        sources: Vec<u16>,
        notices: Vec<String>,
    },
    /// A machine that is away may hold what is missing.
    Wait(String),
    /// The commit is proven lost, and the user has allowed an older one, or else the start.
    GoBack {
        what: String,
        older: Option<Commit>,
    },
    End(Error),
}

pub fn judge(config: &Config, layout: &Layout, commit: Commit, works: &[(&Report, &Work)]) -> Judgement {
    let findings = || works.iter().map(|(report, work)| (config.host(report.from.machine), &work.findings));
    let damage = findings().flat_map(|(host, found)| found.damage.iter().map(move |what| format!("on {host}, {what}")));
    let damage = damage.take(MOST_NAMED);
    let unread = findings().find_map(|(host, found)| {
        found.unread.as_ref().map(|unread| (format!("on {host}, {}", unread.what), unread.is_limit))
    });
    let missing = match recovery::sources(commit, works) {
        Ok(sources) => {
            let troubles = damage.chain(unread.map(|(what, _)| what));
            let notices = troubles.map(|what| format!("{what}; every rank has a whole copy elsewhere")).collect();
            return Judgement::Whole { sources, notices };
        }
        Err(missing) => missing,
    };
    let ranks = format!("{} at round {}", recovery::name_ranks(&missing), commit.round);
    // Unreachable is not gone.
    if layout.members.len() < config.hosts.len() {
        let doubt = unread.map_or(String::new(), |(what, _)| format!(", as far as can be read: {what}"));
        return Judgement::Wait(format!("no other machine holds {ranks}{doubt}"));
    }
    // Nor is unreadable.
    if let Some((what, is_limit)) = unread {
        let (kind, remedy) = match is_limit {
            true => (ErrorKind::Limit, "Raise that limit, and launch again"),
            false => (ErrorKind::Resumable, "Launch again once it can be read, or remove it if it is beyond repair"),
        };
        let message = format!("{ranks} could not be read, and may well be whole: {what}. {remedy}");
        return Judgement::End(Error::new(kind, message));
    }
    let home = layout.machine_of[(missing[0] % config.processes) as usize];
    let usual: Vec<_> = [home].into_iter().chain(layout.buddy(home)).collect();
    // A commit of a take-over lay elsewhere, and no record says where.
    let blank =
        works.iter().filter(|(report, _)| report.standing.record.is_none()).map(|(report, _)| report.from.machine);
    let places = usual.iter().copied().chain(blank.filter(|machine| !usual.contains(machine))).take(MOST_NAMED);
    let report_of = |place| works.iter().map(|(report, _)| *report).find(|report| report.from.machine == place);
    let places: Vec<_> = places.filter_map(report_of).map(|report| config.name_folder(report)).collect();
    let what = [format!("no machine has a whole copy of {ranks} (look in {})", places.join(" and "))];
    let what = what.into_iter().chain(damage).collect::<Vec<_>>().join("; ");
    if !config.accept_loss {
        return Judgement::End(recovery::loss(&what));
    }
    Judgement::GoBack { what, older: next_to_try(commit, &missing, works) }
}

/// The newest provisional commit at this launch's P that any member knows to stand beside `old`.
pub fn newest_provisional(config: &Config, old: Commit, works: &[(&Report, &Work)]) -> Option<Commit> {
    let known = works.iter().filter_map(|(report, _)| report.standing.provisional);
    known.filter(|one| one.old == old && one.new.processes == config.processes).map(|one| one.new).max()
}

/// A machine that holds it for each rank of a provisional commit, if all are whole.
pub fn provisional_sources(old: Commit, provisional: Commit, works: &[(&Report, &Work)]) -> Option<Vec<u16>> {
    let both = Commit { processes: number_beside(old, provisional.processes), ..old };
    Some(recovery::sources(both, works).ok()?.split_off(old.processes as usize))
}

/// Why to wait, if the members hold only some ranks of a provisional commit and a machine that is away may hold the rest.
/// To go on from `old` would drop them. If they hold none, it has been given up, and only its name is left.
pub fn provisional_wait(
    config: &Config,
    layout: &Layout,
    old: Commit,
    provisional: Commit,
    works: &[(&Report, &Work)],
) -> Option<String> {
    let both = Commit { processes: number_beside(old, provisional.processes), ..old };
    let missing = recovery::sources(both, works).err()?;
    let missing: Vec<_> = missing.iter().filter_map(|number| number.checked_sub(old.processes)).collect();
    let may_be_whole = layout.members.len() < config.hosts.len() && missing.len() < provisional.processes as usize;
    may_be_whole
        .then(|| format!("no other machine holds {} at round {}", recovery::name_ranks(&missing), provisional.round))
}

/// The newest earlier commit that could be whole: one at which some machine has a missing rank, or one of another P,
/// or a machine's last.
fn next_to_try(commit: Commit, missing: &[u32], works: &[(&Report, &Work)]) -> Option<Commit> {
    let found = works.iter().flat_map(|(_, work)| &work.findings.older);
    let helpful = found.filter(|(rank, at)| missing.binary_search(rank).is_ok() || at.processes != commit.processes);
    let recorded = works.iter().filter_map(|(report, _)| report.standing.record?.commit);
    helpful.map(|(_, at)| *at).chain(recorded).filter(|older| *older < commit).max()
}
