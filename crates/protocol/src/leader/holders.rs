//! When an attempt may start behind the newest save.
//!
//! Only if that save's bytes are proven gone, or its holders have been waited for as long as the lost work took. A launch has
//! not seen them fail, so it never gives them up unasked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hashferry_store::{Commit, Unread};

use super::attempt::Works;
use super::{Attempt, Leader, Turn, survey};
use crate::membership::Membership;
use crate::message::{Directive, Ident, Report};
use crate::mutation::Mutation;
use crate::{Config, Culprit, Error, ErrorKind, Fault, Layout, blame, name_a_few};

const WAY_OUT: &str = "If their folders are gone, give that work up with --accept-loss";

/// Where the missing ranks may still be, of the saves that an attempt has passed over.
#[derive(Default)]
pub struct Doubts {
    /// The machines that could not be asked.
    absent: BTreeSet<u16>,
    unread: BTreeMap<u16, Unread>,
    /// The hosts that are not in this launch's list.
    unlisted: BTreeSet<String>,
}

/// The saved work that the job would give up by going on without some machines.
#[derive(Clone, Copy)]
pub struct Loss {
    /// What it took.
    pub time: Duration,
    /// It reaches behind the last parity, and so is the whole build.
    pub passes_parity: bool,
}

impl Loss {
    /// How long those machines are waited for. That at most doubles what a real loss costs.
    pub fn wait(self, config: &Config) -> Duration {
        self.time.max(if self.passes_parity { config.timeout } else { Duration::ZERO })
    }
}

/// Why no attempt of the same members is to begin.
pub struct Wait {
    members: Vec<Ident>,
    absent: BTreeSet<u16>,
    culprit: u16,
    why: String,
    /// When they may go on without the save. `None` is never.
    until: Option<Duration>,
}

/// The machines outside a group that could hand over their part of a save now.
fn within_reach<'a>(config: &Config, members: &[Ident], membership: &'a Membership, now: Duration) -> Vec<&'a Report> {
    let mut heard = Vec::from_iter(membership.fresh(now, config.lull()));
    let is_member = |machine: u16| members.binary_search_by_key(&machine, |member| member.machine).is_ok();
    let ends = blame::cuts(&heard).into_iter().flat_map(|(one, other, _)| [(one, other), (other, one)]);
    let cut_off = BTreeSet::from_iter(ends.filter(|(_, other)| is_member(*other)).map(|(one, _)| one));
    heard.retain(|it| !is_member(it.from.machine) && !cut_off.contains(&it.from.machine) && it.disk_silence.is_zero());
    heard
}

/// A machine whose disk has failed may not have read its ledger.
fn may_hold(report: &Report, save: Commit) -> bool {
    report.standing.promised >= save.epoch.counter || report.disk_failure.is_some()
}

/// Whether an attempt has gone on from something earlier already. One that has only made later saves keeps the parity.
fn has_been_dropped(save: Commit, works: &Works<'_>) -> bool {
    let later = || works.iter().map(|(_, work)| &work.findings).filter(|found| found.later_attempt.is_some());
    later().filter_map(|found| found.later_attempt).max().is_some_and(|attempt| !attempt.has_kept_save)
        && later().flat_map(|found| &found.covers).all(|cover| cover.save.new != save)
}

fn is_launch(works: &Works<'_>) -> bool {
    works.iter().all(|(report, _)| report.last_run == 0)
}

/// Folders keep their worth under new names, and a host that joins has the user's word that the old one is gone.
fn unlisted_holders(config: &Config, save: Commit, works: &Works<'_>) -> BTreeSet<String> {
    let notes = || works.iter().filter_map(|(_, work)| work.findings.save_note.as_ref());
    let records = || works.iter().flat_map(|(report, _)| &report.standing.seats).filter_map(|seat| seat.record);
    // An earlier release has noted no holders, but its record has the length of its list.
    let (noted, machines) = (notes().map(|note| note.holders).max(), records().max().map(|record| record.machines));
    let holders = noted.or(machines).unwrap_or(0);
    let are_all_here = records().filter(|record| record.epoch >= save.epoch).count() >= holders.into();
    if are_all_here || !is_launch(works) || works.iter().any(|(report, _)| report.is_joining) {
        return BTreeSet::new();
    }
    let listed = BTreeSet::from_iter(config.hosts.iter());
    let mut unlisted =
        BTreeSet::from_iter(notes().flat_map(|note| &note.neighbours).filter(|it| !listed.contains(it)).cloned());
    if noted.is_none() && holders > config.machines() {
        unlisted.insert(format!("the rest of its {holders}"));
    }
    unlisted
}

/// All that hold a part of a save, if the notes name them as this list does, and no later attempt can have moved it.
fn noted_holders<'a>(config: &Config, save: Commit, works: &Works<'a>) -> Option<BTreeSet<&'a str>> {
    let noting = works.iter().filter(|(report, _)| report.standing.save.is_some_and(|it| it.new.epoch == save.epoch));
    let notes = Vec::from_iter(noting.filter_map(|(_, work)| work.findings.save_note.as_ref()));
    let names = BTreeSet::from_iter(notes.iter().flat_map(|note| &note.neighbours).map(String::as_str));
    let listed = config.hosts.iter().filter(|host| names.contains(host.as_str())).count();
    let is_exact = notes.iter().all(|note| [names.len(), listed] == [note.holders.into(); 2]);
    let is_unmoved = works.iter().all(|(_, work)| work.findings.later_attempt.is_none());
    (!notes.is_empty() && is_exact && is_unmoved).then_some(names)
}

impl Attempt {
    /// Makes lenders of the machines that are left out, and may hold a part of this save.
    pub(super) fn ask_holders(&mut self, save: Commit, membership: &Membership, now: Duration) {
        let holders = within_reach(&self.config, &self.members, membership, now);
        self.lenders.extend(holders.into_iter().filter(|report| may_hold(report, save)).map(|report| report.from));
        self.lenders.sort_unstable();
        self.lenders.dedup();
    }

    /// Call it for each save that the members and the lenders cannot make whole.
    pub(super) fn note_doubts(
        &mut self,
        save: Commit,
        (membership, works): (&Membership, &Works<'_>),
        directive: &Directive,
        now: Duration,
    ) {
        if has_been_dropped(save, works) {
            return;
        }
        let heard = membership.fresh(now, self.config.lull());
        let heard = BTreeMap::from_iter(heard.map(|report| (report.from.machine, report)));
        let mut unread = Vec::from_iter(works.iter().map(|(it, work)| (it.from.machine, &work.findings.unread_save)));
        let holders = noted_holders(&self.config, save, works);
        for machine in self.away().into_iter().filter(|it| directive.drained.iter().all(|gone| gone.machine != *it)) {
            let report = heard.get(&machine);
            match report.and_then(|report| self.answer_of(report, save)) {
                Some(loan) => unread.push((machine, &loan.unread_save)),
                None if report.is_some_and(|report| !may_hold(report, save)) => {}
                None if holders.as_ref().is_some_and(|names| !names.contains(self.config.host(machine))) => {}
                None => _ = self.doubts.absent.insert(machine),
            }
        }
        self.doubts.unread.extend(unread.into_iter().filter_map(|(machine, why)| Some((machine, why.clone()?))));
        self.doubts.unlisted.extend(unlisted_holders(&self.config, save, works));
    }

    /// Call it once it is known what the attempt could go on from, and before it changes any folder.
    pub(super) fn may_give_up(
        &mut self,
        save: Commit,
        loss: Loss,
        (membership, works): (&Membership, &Works<'_>),
        now: Duration,
    ) -> Result<(), Turn> {
        let (config, is_launch) = (&*self.config, is_launch(works));
        let Doubts { mut absent, unread, mut unlisted } = std::mem::take(&mut self.doubts);
        if is_launch && config.accept_loss {
            (absent, unlisted) = Default::default();
        }
        let what = format!("the local save of round {}", save.round);
        if !unlisted.is_empty() {
            let hosts = name_a_few(&Vec::from_iter(&unlisted), String::clone);
            let message =
                format!("a part of {what} lies on hosts that are not listed: {hosts}. List them too. {WAY_OUT}");
            return Err(Turn::End(Err(Error::new(ErrorKind::Resumable, message))));
        }
        let holders = || absent.iter().chain(unread.keys());
        let waited = holders().map(|machine| self.time_without(*machine, membership, now)).min();
        let Some((waited, &culprit)) = waited.zip(holders().next()) else { return Ok(()) };
        // An error in reading is no silence, and may pass at any time.
        let may_time_out = !is_launch && (unread.is_empty() || !loss.passes_parity);
        let left = may_time_out.then(|| loss.wait(config).saturating_sub(waited));
        if left == Some(Duration::ZERO) || Mutation::GiveUpSaves.is_active() {
            return Ok(());
        }
        let unread = unread.first_key_value().map(|(machine, why)| survey::on_host(config, *machine, why));
        if let Some(unread) = unread.clone().filter(|_| absent.is_empty() && !may_time_out) {
            return Err(Turn::End(Err(survey::unreadable(&what, unread, "remove it if it is beyond repair"))));
        }
        let outlook = match left {
            Some(_) => format!(
                "The job waits {} s in all before it does that work again",
                loss.wait(config).as_secs_f64().ceil()
            ),
            None => format!("Start the hosts that are away. {WAY_OUT}"),
        };
        let why = format!("{}. {outlook}", survey::why_wait(&format!("all of {what}"), unread));
        let (members, until) = (self.members.clone(), left.map(|left| now + left));
        Err(Turn::AwaitHolders(Box::new(Wait { members, absent, culprit, why, until })))
    }

    /// For how long the job has had nothing of a machine's folder. An outage of most machines, or a pause of this one, does
    /// not count.
    fn time_without(&self, machine: u16, membership: &Membership, now: Duration) -> Duration {
        let disk_silence = membership.entries.get(&machine).map_or(Duration::ZERO, |entry| entry.report.disk_silence);
        let lacking =
            self.lacks_save_since.map_or(Duration::ZERO, |since| now - since.max(membership.woke.unwrap_or(since)));
        let time = membership.silence(machine, now).max(disk_silence).max(lacking);
        time.min(membership.outage_end().map_or(Duration::MAX, |end| now - end))
    }
}

impl Leader {
    /// What to do in place of an attempt of these members, if that would only find the save lacking again.
    pub(super) fn await_holders(
        &mut self,
        members: &[Ident],
        away: &[u16],
        is_beat: bool,
        now: Duration,
    ) -> Option<Turn> {
        let is_over = |wait: &mut Wait| {
            let is_awaited = |report: &&Report| wait.absent.contains(&report.from.machine);
            wait.members != members
                || wait.until.is_some_and(|until| now >= until)
                || within_reach(&self.config, members, &self.membership, now).iter().any(is_awaited)
        };
        self.wait_for_save.take_if(is_over);
        let Wait { absent, culprit, why, until, .. } = self.wait_for_save.as_ref()?;
        if !is_beat {
            return Some(Turn::Stay);
        }
        let culprit = match absent.is_empty() {
            false => self.first_away(&Vec::from_iter(away.iter().copied().filter(|it| absent.contains(it))), Some(why)),
            true => {
                let (home, round) = (Layout::home(&self.config), self.directive.progress.round);
                Culprit { detail: why.clone(), ..self.config.lost_machine(&home, *culprit, round, Fault::Stalled) }
            }
        };
        if until.is_none() {
            return Some(self.wait_for(culprit, None, now));
        }
        self.directive.waiting = Some(culprit);
        Some(Turn::Stay)
    }
}
