//! Finds the one rank or machine that explains why an attempt has stalled or broken.
//!
//! Waiting is never evidence in itself. A culprit is dead, suspended, silent, absent, on a hung disk, or part of a
//! deadlock.

mod deadlock;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Config;
use super::layout::Layout;
use super::membership::Membership;
use super::message::{Ident, Report, Stage, Work};
use crate::bounds::SYMPTOM_GRACE;
use crate::{Culprit, Error, ErrorKind, Fault};

/// A program that finds no invitation runs as a job of one rank, so nothing but this tells the user.
pub const JOINING_ADVICE: &str = "a solver joins through the HASHFERRY_* variables in its environment, so a wrapper \
    such as env -i, sudo or a container must pass them on";

/// How the description of a failure begins if a file of the store is damaged or gone.
pub const FOLDER_FAILED: &str = "its machine's folder has failed";

/// Every rank has exited with 0.
pub fn nobody_joined() -> Error {
    Error::new(ErrorKind::Usage, format!("the program ended, and no rank had joined the job; {JOINING_ADVICE}"))
}

pub enum Finding {
    /// It may yet pass.
    Suspect(Culprit),
    /// The attempt has failed, and perhaps by the solver's own doing.
    Guilty(Culprit, bool),
}

/// An attempt, as its leader sees it now.
pub struct Scene<'a> {
    pub config: &'a Config,
    pub membership: &'a Membership,
    pub members: &'a [Ident],
    pub works: &'a [(&'a Report, &'a Work)],
    pub layout: &'a Layout,
    pub round: u64,
    /// How long a machine may be silent if the others can do without it.
    pub patience: Duration,
    pub reserves: usize,
    pub now: Duration,
}

impl Config {
    pub(super) fn lost_machine(&self, layout: &Layout, machine: u16, round: u64, fault: Fault) -> Culprit {
        let detail = match fault {
            Fault::Dead => "its machine's agent has ended",
            Fault::Absent => "its machine has not joined the job, or has another secret",
            _ => "no other machine hears from its machine",
        };
        self.culprit(layout.first_rank(machine), machine, round, fault, detail)
    }

    /// Completes a [`Culprit`] at the other end of a broken link.
    pub(super) fn describe_cut(&self, partner: u16) -> String {
        format!("its machine and {} cannot reach each other, though both reach the rest", self.host(partner))
    }

    /// A leader in a minority is more likely to be the one that is cut off.
    pub(super) fn isolated(&self, layout: &Layout, heard: usize, round: u64) -> Culprit {
        let detail = format!("its machine reaches {} of the {} others", heard.saturating_sub(1), self.machines() - 1);
        self.culprit(layout.first_rank(self.machine), self.machine, round, Fault::CutOff, detail)
    }
}

/// The pairs among `reports` in which the first cannot hear the second, with how long that has lasted.
pub fn cuts(reports: &[&Report]) -> Vec<(u16, u16, Duration)> {
    let is_listed = |machine: u16| reports.binary_search_by_key(&machine, |report| report.from.machine).is_ok();
    let of_one = |report: &&Report| {
        let silences = report.unreachable.iter().filter(|(other, _)| is_listed(*other));
        silences.map(|&(other, silence)| (report.from.machine, other, silence)).collect::<Vec<_>>()
    };
    reports.iter().flat_map(of_one).collect()
}

/// Of the machines that have a part in a cut, the one that is most to blame, given with how many others it is cut from.
pub fn most_cut<K: Ord>(cuts: &[(u16, u16, Duration)], blame: impl Fn(u16, usize) -> K) -> Option<u16> {
    let partners = partners(cuts.iter().map(|&(one, other, _)| (one, other)));
    partners.into_iter().max_by_key(|(machine, partners)| blame(*machine, partners.len())).map(|(machine, _)| machine)
}

fn partners(pairs: impl Iterator<Item = (u16, u16)>) -> BTreeMap<u16, BTreeSet<u16>> {
    let mut partners = BTreeMap::<u16, BTreeSet<u16>>::new();
    for (one, other) in pairs {
        partners.entry(one).or_default().insert(other);
        partners.entry(other).or_default().insert(one);
    }
    partners
}

/// What the leader remembers between looks.
pub struct Diagnosis {
    /// When there last was a suspect. Ranks need time to move again after one, so only later waits count toward a deadlock.
    last_suspect: Duration,
    symptom_since: Option<Duration>,
    /// The last machine that was silent. Its links heal one by one, and meanwhile look like faults of their far ends.
    last_silent: Option<u16>,
    /// When this leader last heard only a minority.
    last_isolated: Option<Duration>,
    /// When the machines that it heard last could not have gone on by themselves.
    last_short_handed: Duration,
    /// The machine that looks cut off, and since when it has been that one.
    cut_off: Option<(u16, Duration)>,
    /// How many ranks had joined, and since when.
    joined: (u32, Duration),
    /// How many have finished before others, and since when.
    finished: (usize, Duration),
}

impl Diagnosis {
    pub fn new(now: Duration) -> Self {
        Self {
            last_suspect: now,
            symptom_since: None,
            last_silent: None,
            last_isolated: None,
            last_short_handed: now,
            cut_off: None,
            joined: (0, now),
            finished: (0, now),
        }
    }

    pub fn look(&mut self, scene: &Scene<'_>, is_beat: bool) -> Option<Finding> {
        if let Some(finding) = scene.death() {
            return Some(finding);
        }
        if let Some(finished) = is_beat.then(|| scene.finished().count()).filter(|count| *count != self.finished.0) {
            self.finished = (finished, scene.now);
        }
        let silent = self.silent_machine(scene);
        if let Some((culprit, silence)) = &silent {
            // As a cut heals, most machines may be heard a moment before the rest.
            if !scene.can_do_without_the_silent() {
                self.last_short_handed = scene.now;
            } else if *silence >= scene.patience && scene.now - self.last_short_handed > scene.config.lull() {
                return Some(Finding::Guilty(culprit.clone(), false));
            }
        }
        let suspects =
            [silent, scene.held_rank(Fault::Stopped), scene.cut_pair(self.last_silent), self.absent_rank(scene)];
        if let Some((culprit, age)) = suspects.into_iter().flatten().reduce(|first, next| {
            if first.1 < scene.config.timeout && next.1 >= scene.config.timeout { next } else { first }
        }) {
            self.last_suspect = scene.now;
            if age >= scene.config.timeout {
                return Some(Finding::Guilty(culprit, false));
            }
            let is_notable = culprit.fault != Fault::CutOff || age > scene.config.notable_silence(scene.patience);
            return (self.has_settled(&culprit, scene) && is_notable).then_some(Finding::Suspect(culprit));
        }
        self.cut_off = None;
        if let Some(culprit) = scene.symptom() {
            // The grace must outlast the time that a silent machine takes to become a suspect.
            let grace = SYMPTOM_GRACE.max(scene.config.lull() + scene.config.beat());
            let is_unexplained = scene.now - *self.symptom_since.get_or_insert(scene.now) >= grace;
            return is_unexplained.then(|| Finding::Guilty(culprit.clone(), false));
        }
        // After its own pause, a leader holds reports from before it beside reports from after it.
        let calm_since = self.last_suspect.max(scene.membership.woke.unwrap_or_default());
        let is_calm = is_beat && scene.now - calm_since >= scene.config.timeout + SYMPTOM_GRACE;
        if is_calm && let Some(culprit) = scene.deadlock(self.finished.1) {
            return Some(Finding::Guilty(culprit, true));
        }
        // A long sync on a slow disk looks the same, and a restart would only queue behind it, so this ends no attempt.
        scene.hung_disk().or_else(|| Some(scene.held_rank(Fault::Stalled)?.0)).map(Finding::Suspect)
    }

    /// A machine's links fall silent one by one, and until all have, the first of them points to its far end.
    fn has_settled(&mut self, suspect: &Culprit, scene: &Scene<'_>) -> bool {
        if suspect.fault != Fault::CutOff {
            return true;
        }
        let since =
            self.cut_off.filter(|(machine, _)| *machine == suspect.machine).map_or(scene.now, |(_, since)| since);
        self.cut_off = Some((suspect.machine, since));
        scene.now - since >= scene.config.beat() * 3 / 2
    }

    fn silent_machine(&mut self, scene: &Scene<'_>) -> Option<(Culprit, Duration)> {
        let Scene { config, membership, now, .. } = *scene;
        let silences =
            scene.members.iter().rev().map(|member| (member.machine, membership.silence(member.machine, now)));
        let (machine, silence) =
            silences.max_by_key(|(_, silence)| *silence).filter(|(_, silence)| *silence > config.lull())?;
        let heard = membership.fresh(now, config.lull()).count();
        if 2 * heard < config.hosts.len() {
            self.last_isolated = Some(now);
        }
        let culprit = match self.last_isolated.is_some_and(|then| now - then <= config.lull()) {
            true => config.isolated(scene.layout, heard, scene.round),
            false => scene.lost(machine, Fault::CutOff),
        };
        self.last_silent = Some(culprit.machine);
        Some((culprit, silence))
    }

    /// A program may work for long before it joins, so the clock runs only from the last rank that did. Ranks
    /// that have started their own agents are joining already.
    fn absent_rank(&mut self, scene: &Scene<'_>) -> Option<(Culprit, Duration)> {
        let joined = scene.works.iter().map(|(_, work)| work.crew.joined).sum();
        if (joined == 0 && scene.config.placed.is_none()) || joined != self.joined.0 {
            self.joined = (joined, scene.now);
        }
        let age = scene.now - self.joined.1;
        let (report, rank) = scene.works.iter().find_map(|(report, work)| Some((report, work.crew.missing?)))?;
        let detail = format!("it has not joined the job, though {joined} other ranks have");
        (age > scene.config.lull())
            .then(|| (scene.config.culprit(rank, report.from.machine, scene.round, Fault::Absent, detail), age))
    }
}

impl Scene<'_> {
    fn lost(&self, machine: u16, fault: Fault) -> Culprit {
        let seen = self.works.iter().find(|(report, _)| report.from.machine == machine);
        let round = seen.and_then(|(_, work)| work.crew.progress).map_or(0, |progress| progress.round);
        self.config.lost_machine(self.layout, machine, round.max(self.round), fault)
    }

    /// A resumed rank shows round 0 until it begins one.
    fn dated(&self, culprit: Culprit) -> Culprit {
        Culprit { round: if culprit.round == 0 { self.round } else { culprit.round }, ..culprit }
    }

    fn can_do_without_the_silent(&self) -> bool {
        self.config.can_do_without(
            self.layout,
            &self.membership.silent(self.layout, self.now, self.config.lull()),
            self.reserves,
        )
    }

    fn death(&self) -> Option<Finding> {
        let has_ended = |member: &&Ident| {
            self.membership
                .entries
                .get(&member.machine)
                .is_some_and(|entry| entry.is_gone || entry.report.from != **member)
        };
        if let Some(member) = self.members.iter().find(has_ended) {
            let mut culprit = self.lost(member.machine, Fault::Dead);
            culprit.detail = self.membership.last_words.get(member).cloned().unwrap_or(culprit.detail);
            return Some(Finding::Guilty(culprit, false));
        }
        if let Some((culprit, is_crash)) = self.works.iter().find_map(|(_, work)| work.crew.dead.clone()) {
            return Some(Finding::Guilty(self.dated(culprit), is_crash));
        }
        self.works.iter().find(|(_, work)| work.crew.joined > 0)?;
        let (report, work) = self.works.iter().find(|(_, work)| work.crew.bystanders > 0)?;
        let detail = format!("it exited without joining the job, which other ranks have; {JOINING_ADVICE}");
        let culprit = self.config.culprit(work.crew.missing?, report.from.machine, self.round, Fault::Absent, detail);
        Some(Finding::Guilty(culprit, true))
    }

    /// The rank that has been held up in this way for longest.
    fn held_rank(&self, fault: Fault) -> Option<(Culprit, Duration)> {
        let stopped = self.works.iter().filter_map(|(_, work)| work.crew.stopped.as_ref());
        stopped
            .filter(|(culprit, _)| culprit.fault == fault)
            .max_by_key(|(_, age)| *age)
            .filter(|(_, age)| *age >= self.config.beat())
            .map(|(culprit, age)| (self.dated(culprit.clone()), *age))
    }

    fn hung_disk(&self) -> Option<Culprit> {
        let (report, _) = self.works.iter().find(|(report, _)| report.disk_silence >= self.config.timeout)?;
        let detail =
            format!("its machine's disk has not answered for {:?}, in {}", self.config.timeout, report.folder());
        Some(Culprit { detail, ..self.lost(report.from.machine, Fault::Stalled) })
    }

    fn cut_pair(&self, last_silent: Option<u16>) -> Option<(Culprit, Duration)> {
        // Until then, only the leader is needed.
        if self.works.len() < self.members.len() || self.works.iter().any(|(_, work)| work.stage < Stage::Adopted) {
            return None;
        }
        let is_heard = |report: &&Report| self.membership.silence(report.from.machine, self.now) <= self.config.lull();
        let cuts = cuts(&self.works.iter().map(|(report, _)| *report).filter(is_heard).collect::<Vec<_>>());
        // Lost packets can silence a link for seconds. Positive floats are in the order of their bits.
        let resent = |machine| {
            self.membership.entries[&machine].report.work.as_ref().map(|work| work.crew.strain.resent.to_bits())
        };
        let machine = most_cut(&cuts, |machine, partners| (partners, Some(machine) == last_silent, resent(machine)))?;
        let &(one, other, silence) =
            cuts.iter().filter(|cut| cut.0 == machine || cut.1 == machine).max_by_key(|cut| cut.2)?;
        let detail = self.config.describe_cut(if one == machine { other } else { one });
        Some((Culprit { detail, ..self.lost(machine, Fault::CutOff) }, silence))
    }

    /// Each end of a broken link blames the other, so the one that is believed blames the machine that has most.
    fn symptom(&self) -> Option<&Culprit> {
        let symptoms = || self.works.iter().filter_map(|(report, work)| Some((report, work.crew.symptom.as_ref()?)));
        let partners = partners(symptoms().map(|(report, culprit)| (report.from.machine, culprit.machine)));
        symptoms().map(|(_, culprit)| culprit).min_by_key(|culprit| Reverse(partners[&culprit.machine].len()))
    }
}
