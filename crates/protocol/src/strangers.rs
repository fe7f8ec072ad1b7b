//! Finds folders whose commits cannot lie on one line of history: those of two runs of a job, or of a run that has
//! gone on in two places. Only the user knows which is meant, so neither may replace the other.

use hashferry_store::{Commit, Epoch, Lineage, Record, Seat};

use super::census::{self, Folder};
use super::message::Report;
use super::{Config, name_a_few};
use crate::mutation::Mutation;
use crate::{Error, ErrorKind};

/// Why two folders do not go together.
#[derive(Clone, Copy, PartialEq)]
enum Clash {
    Runs,
    /// The newer one has left out this reported commit of the older one.
    Lines(Commit),
    /// The same for a commit of an earlier release, which may or may not have been reported.
    MaybeLines(Commit),
    /// The newer one has been in an attempt that the older ones would know of.
    Attempts,
    /// The newer one has gone on from a copy, and the older one is no backup.
    Branches,
    /// The older one has no name, and the newer one's line does not go back to its commit.
    Nameless,
}

/// A folder that others are held against.
struct Yardstick<'a> {
    config: &'a Config,
    folder: Folder<'a>,
    line: Lineage,
}

fn line_of(seat: &Seat) -> Lineage {
    seat.line_to(seat.lineage.clone(), seat.commit())
}

/// The commit that a folder must not lose. An earlier release may have reported its commit without noting that.
fn maybe_reported(seat: &Seat) -> Option<Commit> {
    if seat.settled_run().is_none() { seat.commit() } else { seat.reported }
}

/// Why an older folder must not be caught up, though the newer one's line is not known to leave out a commit of it.
fn unproven_descent(newer: &Seat, line: &Lineage, older: &Seat) -> Option<Clash> {
    // With no name, only the line can tell it from a folder of another run, or of a run that a backup has overtaken.
    if older.commit().is_some_and(|commit| !line.reaches(commit)) && older.settled_run().is_none() {
        return Some(Clash::Nameless);
    }
    if !older.has_history() || !older.has_caught_up || older.is_copy {
        return None;
    }
    // Every member has stored a branch by the time of its first commit. Until then, some may be on its parent.
    let is_settled = newer.settled_branch() == newer.tenure.branch;
    let is_on_parent = [older.tenure.branch, older.settled_branch()].contains(&newer.tenure.parent_branch);
    (newer.tenure.branch != older.tenure.branch && (is_settled || !is_on_parent)).then_some(Clash::Branches)
}

impl<'a> Yardstick<'a> {
    fn new(config: &'a Config, folder: Folder<'a>, reports: &[&Report]) -> Self {
        Self {
            config,
            folder,
            line: folder.seat.line_to(census::whole_line(folder.seat, reports), folder.seat.commit()),
        }
    }

    fn clash(&self, other: &Seat) -> Option<Clash> {
        let own = self.folder.seat;
        // It has nothing to lose, and cannot win.
        if !other.has_history() || Mutation::TrustStranger.is_active() {
            return None;
        }
        // A folder that lacks the name has been away since before the run got it.
        let is_outside = |named: &Seat, seat: &Seat| {
            let is_later = |counter| seat.record.is_some_and(|record| record.epoch.counter >= counter);
            named.settled_run().is_some_and(|run| {
                seat.tenure.run != Some(run) && (seat.settled_run().is_some() || is_later(run.counter))
            })
        };
        let is_new_job = own.is_warm && !own.has_history() && own.tenure.run != other.tenure.run;
        if is_outside(own, other) || is_outside(other, own) || is_new_job {
            return Some(Clash::Runs);
        }
        let (newer, line, older) = match other.record > own.record {
            true => (other, &line_of(other), own),
            false => (own, &self.line, other),
        };
        // An earlier release began the line anew when it built again.
        let known_from = if line.has_commit_before(newer.tenure.rebuilt) { 0 } else { newer.tenure.rebuilt };
        let is_left_out = |reported: &Commit| line.bypasses(*reported) && reported.epoch.counter >= known_from;
        let Some(left_out) = maybe_reported(older).filter(is_left_out) else {
            return unproven_descent(newer, line, older);
        };
        // An attempt that went back may have been cut short before every machine had followed it. All had promised it.
        let has_gone_back = newer.commit() < Some(left_out)
            && newer.record.is_some_and(|record| record.epoch.counter <= older.promised);
        // That has spent its token, which the user still gives.
        if (self.config.accept_loss || self.config.token.is_some()) && has_gone_back {
            return unproven_descent(newer, line, older);
        }
        let reported = older.reported.filter(|reported| line.bypasses(*reported));
        Some(reported.map_or(Clash::MaybeLines(left_out), Clash::Lines))
    }

    fn strangers<'b>(&self, reports: &[&'b Report]) -> Vec<(Folder<'b>, Clash)> {
        census::folders(reports).filter_map(|folder| Some((folder, self.clash(folder.seat)?))).collect()
    }
}

fn name(config: &Config, folder: Folder<'_>) -> String {
    match folder.seat.tenure.history(folder.seat.record) {
        Some((_, None)) => format!("{} (building again)", folder.name(config)),
        _ => format!("{} (round {})", folder.name(config), folder.seat.commit().map_or(0, |commit| commit.round)),
    }
}

fn explain(config: &Config, strangers: &[Folder<'_>], others: &[Folder<'_>], clash: Clash) -> String {
    let [strangers, others] = [strangers, others].map(|folders| name_a_few(folders, |folder| name(config, folder)));
    match clash {
        Clash::Runs => format!("two runs of this job have met: one in {strangers}, and one in {others}"),
        Clash::Attempts => format!("two histories of this job have met: one in {strangers}, and one in {others}"),
        Clash::Branches => format!(
            "two histories of this job have met: one in {strangers}, and one in {others}. One of them has gone on from \
             a copy of the other's folders"
        ),
        Clash::Nameless => format!(
            "two histories of this job may have met: one in {strangers}, and one in {others}. An earlier release wrote \
             the older, and nothing shows that the newer has gone on from it"
        ),
        Clash::Lines(Commit { round, .. }) => format!(
            "two histories of this job have met: one in {strangers}, and one in {others}. In one of them, the \
             reported commit of round {round} is undone or was never made"
        ),
        Clash::MaybeLines(Commit { round, .. }) => format!(
            "two histories of this job have met: one in {strangers}, and one in {others}. One of them lacks the commit \
             of round {round}, and an earlier release did not note whether that was reported. If no folder is from a \
             backup, a snapshot or another run, it was not, and the folders that hold it are not needed"
        ),
    }
}

/// The machines that a running job does without, because their folders are not its own, each with the reason.
/// `mustering` is the attempt whose members are starting their ranks, if one is.
#[inline(never)]
pub fn intruders(config: &Config, reports: &[&Report], mustering: Option<Epoch>) -> Vec<(u16, String)> {
    let warm = || census::folders(reports).filter(|folder| folder.seat.is_warm);
    let Some(newest) = warm().max_by_key(|folder| folder.seat.record) else { return Vec::new() };
    let mut yardstick = Yardstick::new(config, newest, reports);
    let mut strangers = yardstick.strangers(reports);
    let hosts = strangers.chunk_by(|(one, _), (other, _)| one.reader == other.reader).count();
    // Then the warm one is left over from an earlier launch.
    if config.is_majority(hosts)
        && let Some((newest, _)) = strangers.iter().max_by_key(|(folder, _)| folder.seat.record)
    {
        yardstick = Yardstick::new(config, *newest, reports);
        strangers = yardstick.strangers(reports);
    }
    // A copy of the job that has run on by itself may have all of the job's commits. An old report would be unaware
    // of any later attempt, so this goes by what members have said since all of them were first heard.
    let is_member = |report: &&Report| report.work.as_ref().is_some_and(|work| Some(work.epoch) == mustering);
    let members: Vec<_> = reports.iter().copied().filter(is_member).collect();
    let counter = |seat: &Seat| seat.record.map(|record| record.epoch.counter);
    let is_ahead = |Folder { seat, .. }: &Folder<'_>| {
        let is_newer = !seat.is_warm && seat.has_history() && counter(seat) >= counter(yardstick.folder.seat);
        is_newer && !unaware_of(seat, &members, |seat| seat.is_warm).is_empty()
    };
    strangers.extend(census::folders(&members).filter(is_ahead).map(|folder| (folder, Clash::Attempts)));
    strangers.sort_by_key(|(folder, _)| folder.reader);
    strangers.dedup_by_key(|(folder, _)| folder.reader);
    let reason = |(folder, clash): (Folder<'_>, Clash)| {
        let what = explain(config, &[folder], &[yardstick.folder], clash);
        let host = config.host(folder.reader);
        let remedy = "Give that host the job's --dir, or move the folder away";
        (folder.reader, format!("{what}. The job does without {host}, whose folder is left as it is. {remedy}"))
    };
    strangers.into_iter().map(reason).collect()
}

/// Refuses folders that are not all of one history.
pub fn check(config: &Config, reports: &[&Report]) -> Result<(), Error> {
    let Some(newest) = census::newest(reports) else { return Ok(()) };
    let mut strangers = Yardstick::new(config, newest, reports).strangers(reports);
    if strangers.is_empty() {
        // Folders that have only gone back look the same, so this is left for when neither name nor line can tell.
        let line = line_of(newest.seat);
        let is_untold =
            |seat: &Seat| newest.seat.tenure.run.is_none() || seat.commit().is_some_and(|commit| !line.reaches(commit));
        strangers =
            unaware_of(newest.seat, reports, is_untold).into_iter().map(|folder| (folder, Clash::Attempts)).collect();
    }
    let Some(&(_, clash)) = strangers.first() else { return Ok(()) };
    let strangers: Vec<_> = strangers.into_iter().map(|(folder, _)| folder).collect();
    let is_other = |folder: &Folder<'_>| {
        folder.seat.has_history() && strangers.iter().all(|stranger| stranger.machine() != folder.machine())
    };
    let others: Vec<_> = census::folders(reports).filter(is_other).collect();
    let remedy =
        "Each still holds what it did. Move away those that are not meant, or give their hosts the right --dir";
    Err(Error::new(ErrorKind::Usage, format!("{}. {remedy}", explain(config, &strangers, &others, clash))))
}

/// A majority promises each epoch. So a record is of another history if half of the machines have never heard of its
/// epoch, and have not forgotten it. Returns their folders, of those that are `trusted` not to have.
fn unaware_of<'a>(seat: &Seat, reports: &[&'a Report], trusted: impl Fn(&Seat) -> bool) -> Vec<Folder<'a>> {
    let Some(Record { epoch, machines, .. }) = seat.record else { return Vec::new() };
    let is_unaware = |Folder { seat, .. }: &Folder<'_>| {
        let Some(own) = seat.record.filter(|own| seat.has_history() && own.machines == machines) else {
            return false;
        };
        let has_rival = own.epoch.counter == epoch.counter && own.epoch != epoch;
        // Folders that were added since the last commit are not among those machines.
        let is_voter = seat.has_caught_up && !seat.is_copy && seat.tenure.added_to <= machines;
        is_voter && (seat.promised < epoch.counter || has_rival) && trusted(seat)
    };
    let unaware: Vec<_> = census::folders(reports).filter(is_unaware).collect();
    if 2 * unaware.len() >= usize::from(machines) { unaware } else { Vec::new() }
}
