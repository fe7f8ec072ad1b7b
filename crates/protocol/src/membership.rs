//! The machines as the leader knows them: the last that it has heard from each, and when.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Epoch, Findings};

use super::common::Pool;
use super::health::{Health, Sickness};
use super::layout::Layout;
use super::leader::NOT_SHOWN;
use super::message::{CrewState, Ident, MachineState, Report, Surveyed, Work};
use super::mutation::Mutation;
use super::patience::is_notable;

pub struct Entry {
    pub report: Arc<Report>,
    pub heard: Duration,
    /// Its agent's process has ended.
    pub is_gone: bool,
}

pub struct Membership {
    /// With those of candidates.
    pub entries: BTreeMap<u16, Entry>,
    /// How many count. The rest are candidates.
    pub machines: u16,
    /// Why agents have ended, if they have said so.
    pub last_words: BTreeMap<Ident, String>,
    /// A machine that has never been heard has been silent since then.
    since: Duration,
    /// When this leader itself last woke from a pause.
    pub woke: Option<Duration>,
    /// The leader before this one, and when it was last heard.
    pub predecessor: Option<(Ident, Duration)>,
    /// When a machine was last heard for the first time.
    pub last_arrival: Duration,
    /// Since when it has heard a majority, if it does.
    majority_since: Option<Duration>,
    /// Before that, it had lost the majority with which the job ran.
    has_had_outage: bool,
    /// The silences that have ended since this was last cleared, with their machines.
    pub lapses: Vec<(u16, Duration)>,
    /// A machine has missed this leader, which may have only a moment to act on that.
    pub was_missed: bool,
    pub health: Health,
    /// The agents outside the last attempt that keep falling silent.
    pub unsteady: Vec<Ident>,
    /// The first of the largest group that has shown one shared storage, which is the job's.
    pub storage: Option<crate::Witness>,
    /// When each machine last entered an attempt with a folder that had no vote.
    pub enrolled: BTreeMap<u16, Duration>,
    /// The leader has found the job idle and well, and nothing has changed since.
    pub is_quiet: bool,
    pools: Pools,
}

/// For each part of a report that machines may have in common.
#[derive(Default)]
struct Pools {
    job_dirs: Pool<String>,
    machines: Pool<MachineState>,
    surveys: Pool<Surveyed>,
    findings: Pool<Findings>,
    crews: Pool<CrewState>,
}

impl Pools {
    fn share(&mut self, report: &mut Report) {
        self.job_dirs.share(&mut report.job_dir);
        self.machines.share(&mut report.state);
        if let Some(work) = &mut report.work {
            work.found.iter_mut().for_each(|(surveyed, _)| self.surveys.share(surveyed));
            self.findings.share(&mut work.findings);
            self.crews.share(&mut work.crew.state);
        }
    }
}

impl Membership {
    pub fn new(now: Duration) -> Self {
        Self {
            entries: BTreeMap::new(),
            machines: u16::MAX,
            last_words: BTreeMap::new(),
            since: now,
            woke: None,
            predecessor: None,
            last_arrival: now,
            majority_since: None,
            has_had_outage: false,
            lapses: Vec::new(),
            was_missed: false,
            health: Health::default(),
            unsteady: Vec::new(),
            storage: None,
            enrolled: BTreeMap::new(),
            is_quiet: false,
            pools: Pools::default(),
        }
    }

    pub fn hear(&mut self, mut report: Arc<Report>, now: Duration) {
        if !Mutation::ShareNothing.is_active() {
            self.pools.share(Arc::make_mut(&mut report));
        }
        let agent = report.from;
        self.was_missed |= !report.leader_silence.is_zero();
        let last = self.entries.get_mut(&agent.machine).filter(|_| self.is_quiet);
        self.is_quiet = last.is_some_and(|last| has_only_drifted(Arc::make_mut(&mut last.report), &report));
        if self.entries.get(&agent.machine).is_none_or(|entry| entry.report.from != agent) {
            for (sickness, sentence) in &report.probations {
                self.health.inherit((agent, *sickness), *sentence, now);
            }
        }
        let before = self.entries.insert(agent.machine, Entry { report, heard: now, is_gone: false });
        if before.is_none() {
            self.last_arrival = now;
        }
        let before = before.map(|entry| (entry.report.from, entry.heard)).or(self.predecessor);
        if let Some((_, heard)) = before.filter(|(earlier, heard)| *earlier == agent && is_notable(now - *heard)) {
            self.lapses.push((agent.machine, now - heard));
        }
    }

    pub fn mourn(&mut self, agent: Ident) {
        self.is_quiet = false;
        if let Some(entry) = self.entries.get_mut(&agent.machine) {
            entry.is_gone |= entry.report.from == agent;
        }
    }

    /// Whether a host has just been given this place, and has yet to run ranks.
    pub fn is_joining(&self, place: u16) -> bool {
        self.entries.get(&place).is_some_and(|entry| entry.report.is_joining)
    }

    /// Another host has this place from now on.
    pub fn forget(&mut self, place: u16) {
        self.entries.remove(&place);
        self.enrolled.remove(&place);
        self.predecessor.take_if(|(agent, _)| agent.machine == place);
    }

    /// The silence before the pause still counts.
    pub fn forgive_pause(&mut self, pause: Duration, now: Duration) {
        (self.since, self.woke, self.is_quiet) = (now.min(self.since + pause), Some(now), false);
        self.entries.values_mut().for_each(|entry| entry.heard = now.min(entry.heard + pause));
    }

    pub fn silence(&self, machine: u16, now: Duration) -> Duration {
        let unheard =
            self.predecessor.filter(|(agent, _)| agent.machine == machine).map_or(self.since, |(_, heard)| heard);
        now - self.entries.get(&machine).map_or(unheard, |entry| entry.heard)
    }

    pub fn note_majority(&mut self, now: Duration) {
        self.majority_since.get_or_insert(now);
    }

    /// It is no outage while the machines are only coming to hear of this leader.
    pub fn note_minority(&mut self, is_outage: bool) {
        self.majority_since = None;
        self.has_had_outage |= is_outage;
    }

    /// When the majority came back, if it was lost and is there now.
    pub fn outage_end(&self) -> Option<Duration> {
        self.majority_since.filter(|_| self.has_had_outage)
    }

    /// For how long a majority has been there. Any silence before that may have been the network's, or this machine's.
    pub fn majority_time(&self, now: Duration) -> Duration {
        self.majority_since.map_or(Duration::ZERO, |since| now - since.max(self.woke.unwrap_or_default()))
    }

    /// The members that have not been heard for over `lull`.
    pub fn silent(&self, layout: &Layout, now: Duration, lull: Duration) -> Vec<u16> {
        layout.members.iter().copied().filter(|machine| self.silence(*machine, now) > lull).collect()
    }

    /// The reports that are no older than `lull`, from agents that live and count.
    pub fn fresh(&self, now: Duration, lull: Duration) -> impl Iterator<Item = &Report> {
        self.heard_within(now, lull).take_while(|report| report.from.machine < self.machines)
    }

    /// Those from the place `first` on, up to one that is missing or of no use. A list has no gaps.
    pub fn candidates(&self, first: u16, now: Duration, lull: Duration) -> Vec<&Report> {
        let behind =
            self.heard_within(now, lull).skip_while(|report| report.from.machine < first).zip(first..=u16::MAX);
        let able =
            behind.take_while(|(report, place)| report.from.machine == *place && self.excuse(report, now).is_none());
        able.map(|(report, _)| report).collect()
    }

    /// Like [`Self::fresh`], with the candidates.
    pub fn heard_within(&self, now: Duration, lull: Duration) -> impl Iterator<Item = &Report> {
        self.entries
            .values()
            .filter(move |entry| !entry.is_gone && now - entry.heard <= lull)
            .map(|entry| &*entry.report)
    }

    /// Why the job should do without a machine that is there.
    pub fn excuse(&self, report: &Report, now: Duration) -> Option<String> {
        let sickness = report.disk_failure.as_ref().map(ToString::to_string);
        let sickness = sickness.or_else(|| self.lacks_storage(report).then(|| NOT_SHOWN.into()));
        let sickness = sickness.or_else(|| self.health.excuse(report.from, now));
        let sickness =
            sickness.or_else(|| self.unsteady.contains(&report.from).then(|| "it keeps falling silent".into()));
        let is_still_hung = report.probations.contains_key(&Sickness::Slow) && !report.disk_silence.is_zero();
        let sickness = sickness.or_else(|| is_still_hung.then(|| "its disk still does not answer".into()));
        sickness.or_else(|| report.wants_to_leave.then(|| "it is being drained".into()))
    }

    /// Whether it has an excuse that is no reason to doubt its links, so that it can hand over ranks without being a member.
    pub fn may_lend(&self, report: &Report, now: Duration) -> bool {
        report.wants_to_leave || self.cannot_run_ranks(report, now)
    }

    pub fn cannot_run_ranks(&self, report: &Report, now: Duration) -> bool {
        report.disk_failure.is_some() || self.health.probation((report.from, Sickness::Deaths), now).is_some()
    }

    /// Whether it would keep the others waiting.
    pub fn is_slow(&self, report: &Report, now: Duration) -> bool {
        self.slowness_of(report.from.machine, now).is_some() || self.unsteady.contains(&report.from)
    }

    /// The kind of slowness for which a machine is on probation, if it is.
    pub fn slowness_of(&self, machine: u16, now: Duration) -> Option<Sickness> {
        let agent = self.entries.get(&machine).map(|entry| entry.report.from);
        let agent = agent.or(self.predecessor.map(|(agent, _)| agent).filter(|agent| agent.machine == machine))?;
        [Sickness::Slow, Sickness::SlowButNeeded]
            .into_iter()
            .find(|kind| self.health.probation((agent, *kind), now).is_some())
    }

    /// What those of an attempt's members say that have entered it.
    pub fn works<'a>(&'a self, members: &'a [Ident], epoch: Epoch) -> impl Iterator<Item = (&'a Report, &'a Work)> {
        members.iter().filter_map(move |member| {
            let report = &*self.entries.get(&member.machine)?.report;
            Some((report, report.work.as_ref().filter(|work| work.epoch == epoch && report.from == *member)?))
        })
    }
}

/// Updates the figures that drift in an idle job, and returns whether nothing else differs. No verdict comes of those
/// between beats.
fn has_only_drifted(last: &mut Report, new: &Report) -> bool {
    (last.serial, last.heard.1, last.experience) = (new.serial, new.heard.1, new.experience);
    last.vitals.clone_from(&new.vitals);
    if let Some((last, new)) = last.work.as_mut().zip(new.work.as_ref()) {
        (last.crew.stuck, last.crew.private_bytes) = (new.crew.stuck.clone(), new.crew.private_bytes);
    }
    last == new
}
