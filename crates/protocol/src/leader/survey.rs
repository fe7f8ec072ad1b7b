//! What follows from the members' surveys of a commit.

use hashferry_store::{Commit, Rebuild, Standing, Unread, number_beside};

use super::covers::{self, Covers};
use super::{Loans, disks};
use crate::layout::Layout;
use crate::message::{Report, Surveyed, Work};
use crate::mutation::Mutation;
use crate::parity::REBUILT;
use crate::{Config, Error, ErrorKind, recovery};

/// How many damaged files a message names.
const MOST_NAMED: usize = 8;

/// A data file that cannot be read may hold ranks of the old commit too, so it must stay.
const GIVE_UP: &str = "give that work up by removing the file `provisional` from each machine's folder";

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
    /// The same without that leave.
    Lost(String),
    End(Error),
}

/// The same for a save.
pub enum Beside {
    /// Each rank is whole on the machine given for it, or is among those to be rebuilt.
    Whole(Vec<u16>, Vec<Rebuild>),
    Wait(String),
    /// Some ranks of a local save are not at hand. `next` is the newest before it that is known.
    Lacking {
        next: Option<Commit>,
    },
    /// It is of no use, has been dropped, or is proven lost.
    Gone {
        next: Option<Commit>,
    },
    End(Error),
}

/// A call that has failed, with its host.
fn first_unread(
    config: &Config,
    works: &[(&Report, &Work)],
    pick: for<'a> fn(&'a Report, &'a Work) -> Option<&'a Unread>,
) -> Option<Unread> {
    works.iter().find_map(|(report, work)| Some(on_host(config, report.from.machine, pick(report, work)?)))
}

pub fn on_host(config: &Config, machine: u16, Unread { what, is_limit }: &Unread) -> Unread {
    Unread { what: format!("on {}, {what}", config.host(machine)), is_limit: *is_limit }
}

pub fn why_wait(ranks: &str, unread: Option<Unread>) -> String {
    let doubt = unread.map_or(String::new(), |unread| format!(", as far as can be read: {}", unread.what));
    format!("no other machine holds {ranks}{doubt}")
}

pub fn unreadable(ranks: &str, Unread { what, is_limit }: Unread, way_out: &str) -> Error {
    let (kind, remedy) = match is_limit {
        true => (ErrorKind::Limit, "Raise that limit, and launch again".into()),
        false => (ErrorKind::Resumable, format!("Launch again once it can be read, or {way_out}")),
    };
    Error::new(kind, format!("{ranks} could not be read, and may well be whole: {what}. {remedy}"))
}

pub fn judge(config: &Config, layout: &Layout, commit: Commit, works: &[(&Report, &Work)], loans: &Loans) -> Judgement {
    let findings = || works.iter().map(|(report, work)| (config.host(report.from.machine), &work.findings));
    let damage = findings().flat_map(|(host, found)| found.damage.iter().map(move |what| format!("on {host}, {what}")));
    let damage = damage.take(MOST_NAMED);
    let unread = first_unread(config, works, |_, work| work.findings.unread.as_ref());
    let missing = match recovery::sources(commit, works, loans) {
        Ok(sources) => {
            let troubles = damage.chain(unread.map(|unread| unread.what));
            let notices = troubles.map(|what| format!("{what}; every rank has a whole copy elsewhere")).collect();
            return Judgement::Whole { sources, notices };
        }
        Err(missing) => missing,
    };
    let ranks = format!("{} at round {}", recovery::name_ranks(&missing), commit.round);
    // Unreachable is not gone.
    if layout.members.len() < config.hosts.len() {
        return Judgement::Wait(why_wait(&ranks, unread));
    }
    // Nor is unreadable.
    if let Some(unread) = unread {
        return Judgement::End(unreadable(&ranks, unread, "remove it if it is beyond repair"));
    }
    let places = places_to_look(config, commit, works);
    let what = [format!("no machine has a whole copy of {ranks} (look in {})", places.join(" and "))];
    let may_lack_mount = config.shared_storage && works.iter().any(|(report, _)| report.standing.record.is_none());
    let hint = may_lack_mount.then(|| "check first that the shared storage is mounted on every host".into());
    let what = what.into_iter().chain(damage).chain(hint).collect::<Vec<_>>().join("; ");
    if !config.accept_loss {
        return Judgement::Lost(what);
    }
    Judgement::GoBack { what, older: next_to_try(commit, &missing, works) }
}

/// The sources of a commit's ranks, and what to say of them, if the ranks could go on from it or from a save beside it.
///
/// Two buddies may be of different sets. Parity then outlasts the commit, which is missed only if the save is lost too.
pub fn beneath_a_save(
    config: &Config,
    (commit, save): Surveyed,
    judgement: &Judgement,
    works: &[(&Report, &Work)],
    loans: &Loans,
) -> Option<(Vec<u16>, Vec<String>)> {
    if let Judgement::Whole { sources, notices } = judgement {
        return Some((sources.clone(), notices.clone()));
    }
    // What could not be read may be the commit's last copy, and the attempt would drop it.
    let is_all_read = works.iter().all(|(_, work)| work.findings.unread.is_none());
    save.filter(|_| commit.processes == config.processes && is_all_read)?;
    let holders = recovery::holders(commit, works, loans);
    let missing = Vec::from_iter((0..).zip(&holders).filter(|(_, it)| it.is_none()).map(|(rank, _)| rank));
    let ranks = recovery::name_ranks(&missing);
    let notice =
        format!("warning: the last commit lacks {ranks}, so until the next one the job rests on its saves alone");
    Some((holders.into_iter().map(|holder| holder.unwrap_or(REBUILT)).collect(), vec![notice]))
}

/// No record says where a commit's ranks lay. But a folder that has the commit and is undamaged has lost none of them,
/// and one that is merely older is likely to have been away.
fn places_to_look(config: &Config, commit: Commit, works: &[(&Report, &Work)]) -> Vec<String> {
    let doubt = |(report, work): &(&Report, &Work)| match report.standing.record {
        None => 2,
        Some(record) if record.commit >= Some(commit) => 2 * u8::from(!work.findings.damage.is_empty()),
        Some(_) => 1 + u8::from(report.standing.seats.iter().any(|seat| seat.is_copy)),
    };
    let most = works.iter().map(doubt).max();
    let doubtful = works.iter().filter(|work| Some(doubt(work)) == most);
    doubtful.take(MOST_NAMED).map(|(report, _)| config.name_folder(report)).collect()
}

fn all_beside(old: Commit, works: &[(&Report, &Work)]) -> impl Iterator<Item = Commit> {
    let known =
        works.iter().flat_map(|(report, _)| report.standing.save.iter().chain(&report.standing.inherited_saves));
    known.filter(move |one| one.old == old).map(|one| one.new)
}

/// Whether a launch at `processes` is to go on from what an earlier resize has saved at a third P.
///
/// Only more processes can take a build over. So the commit may have a half-done one that the earlier resize could not
/// use and this one can, if the earlier was to fewer. The one that has run for more rounds is then taken.
fn follows_resize(old: Commit, save: Commit, processes: u32) -> bool {
    let may_commit_be_ahead = save.processes < old.processes && old.processes < processes && save.round < old.round;
    save.processes < processes
        && old.processes != processes
        && !may_commit_be_ahead
        && !Mutation::DropEarlierResize.is_active()
}

/// The saves that members know to stand beside `old`, and that this launch may go on from.
pub fn named_beside(config: &Config, old: Commit, works: &[(&Report, &Work)]) -> impl Iterator<Item = Commit> {
    all_beside(old, works).filter(move |save| {
        [old.processes, config.processes].contains(&save.processes) || follows_resize(old, *save, config.processes)
    })
}

/// What to do if there may be saved work whose name is unknown. Every member notes a save before it is reported, so
/// those that have noted one of the newest attempt can speak for as many others. Any other may have been away.
pub fn judge_names(config: &Config, layout: &Layout, old: Commit, works: &[(&Report, &Work)]) -> Option<Beside> {
    let unread = first_unread(config, works, |report, _| report.standing.unread_name.as_deref())?;
    let standings = || works.iter().map(|(report, _)| &report.standing);
    let newest = standings().filter_map(|standing| standing.record).max()?.epoch;
    let is_away = layout.members.len() < config.hosts.len();
    if old.processes == config.processes {
        const WHAT: &str = "the name of a local save";
        let is_witness = |it: &&Standing| {
            it.record.is_some_and(|it| it.epoch == newest) && (it.unread_name.is_none() || it.save.is_some())
        };
        let may_have_saves = config.machines() > 1 && !config.shared_storage;
        return (may_have_saves && !standings().any(|it| is_witness(&it))).then(|| match is_away {
            true => Beside::Wait(why_wait(WHAT, Some(unread))),
            false => Beside::End(unreadable(WHAT, unread, "remove it if it is beyond repair")),
        });
    }
    let witnesses = standings().filter(|standing| {
        // An attempt writes its record before the name that it goes on from, so the record alone does not serve.
        let is_member = standing.record.is_some_and(|record| record.epoch == newest);
        let start = standing.seats.first().and_then(|seat| seat.tenure.provisional).filter(|_| is_member);
        let has_nothing_to_miss = is_member && newest == old.epoch;
        let has_newest_name = standing.save.is_some_and(|it| it.new.epoch == newest || Some(it.new) == start);
        standing.unread_name.is_none() && (has_newest_name || has_nothing_to_miss)
    });
    let in_doubt = standings().filter(|standing| standing.record.is_some() && standing.unread_name.is_some());
    if witnesses.count() >= in_doubt.count() {
        return None;
    }
    const WHAT: &str = "the name of the resize's work";
    Some(match is_away {
        true => Beside::Wait(why_wait(WHAT, Some(unread))),
        false => Beside::End(unreadable(WHAT, unread, GIVE_UP)),
    })
}

/// The commit, with the ranks of a save numbered after its own.
pub fn to_fetch(old: Commit, save: Option<Commit>) -> Commit {
    Commit { processes: number_beside(old, save.map_or(0, |new| new.processes)), ..old }
}

/// What a resize that goes on from `resumed` has to say of the saves at other P.
pub fn note_inherited(config: &Config, (old, resumed): (Commit, Commit), works: &[(&Report, &Work)]) -> Option<String> {
    let Commit { processes, round, .. } =
        all_beside(old, works).filter(|save| save.processes != config.processes && *save > resumed).max()?;
    Some(match processes == old.processes {
        true => format!("the resize cannot go on from the local save of round {round}"),
        false => format!("the resize cannot go on from round {round} of the one to {processes} processes"),
    })
}

/// To go on from anything else drops a save's ranks. For a resize's work, that takes proof that it is gone. Any other save
/// is [waited for](super::holders).
pub fn judge_beside(
    config: &Config,
    layout: &Layout,
    (old, save): (Commit, Commit),
    (covers, may_rebuild): (&Covers<'_>, bool),
    works: &[(&Report, &Work)],
    loans: &Loans,
) -> Beside {
    let known = named_beside(config, old, works).chain(covers.iter().map(|(_, cover)| cover.save.new));
    let next = known.filter(|other| *other < save).max();
    let gone = Beside::Gone { next };
    let is_resize = save.processes != old.processes;
    let is_inherited = save.processes != config.processes;
    let missing: Vec<_> = match recovery::sources(to_fetch(old, Some(save)), works, loans) {
        // Any other solver's cuts at the new P may need the old ranks beside them, and the save does not stay for that.
        _ if is_inherited && !works.iter().any(|(_, work)| work.findings.is_save_of_engine) => return gone,
        _ if is_inherited && !is_resize && config.accept_loss && !disks::have_room(layout, old, works) => return gone,
        Ok(mut sources) => return Beside::Whole(sources.split_off(old.processes as usize), Vec::new()),
        Err(missing) => missing.iter().filter_map(|number| number.checked_sub(old.processes)).collect(),
    };
    if !is_resize {
        let Some(rebuilds) = covers::plan_rebuilds(save, missing, covers).filter(|_| may_rebuild) else {
            return Beside::Lacking { next };
        };
        let holders = recovery::holders(to_fetch(old, Some(save)), works, loans).split_off(old.processes as usize);
        return Beside::Whole(holders.into_iter().map(|holder| holder.unwrap_or(REBUILT)).collect(), rebuilds);
    }
    // An attempt that inherits from the save has ranks that go on from something else, and has not dropped it.
    if !is_inherited && works.iter().filter_map(|(_, work)| work.findings.later_attempt).any(|it| !it.has_kept_save) {
        return gone;
    }
    let ranks = format!("{} at round {}", recovery::name_ranks(&missing), save.round);
    let unread = first_unread(config, works, |_, work| work.findings.unread_save.as_ref());
    let is_some_away = layout.members.len() < config.hosts.len();
    // If the members hold none of its ranks, only its name is left.
    if is_some_away && (unread.is_some() || missing.len() < save.processes as usize) {
        return Beside::Wait(why_wait(&ranks, unread));
    }
    unread.map_or(gone, |unread| Beside::End(unreadable(&format!("the resize's work of {ranks}"), unread, GIVE_UP)))
}

/// The newest earlier commit that could be whole: one at which some machine has a missing rank, or one of another P,
/// or a folder's last.
fn next_to_try(commit: Commit, missing: &[u32], works: &[(&Report, &Work)]) -> Option<Commit> {
    let found = works.iter().flat_map(|(_, work)| &work.findings.older);
    let helpful = found.filter(|(rank, at)| missing.binary_search(rank).is_ok() || at.processes != commit.processes);
    let recorded = works.iter().flat_map(|(report, _)| &report.standing.seats).filter_map(|seat| seat.commit());
    helpful.map(|(_, at)| *at).chain(recorded).filter(|older| *older < commit).max()
}
