//! One agent's place among the others: whom it follows, and what it passes on.

mod clients;
mod hosts;
mod storage;
mod watching;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Done, Epoch, Inventory, Recap, Standing};

use super::catch_up::{PassEnd, Stocker};
use super::health::Sickness;
use super::layout::{Layout, neighbours};
use super::leader::Leader;
use super::member::Member;
use super::message::{CrewView, Directive, Gossip, Ident, Phase, Report, Setback, Surveyed};
use super::news::News;
use super::{Action, Config};
use crate::recovery::lone_host;
use crate::{Application, Culprit, Error, Event, Fault, HostList};

/// The whole protocol of one agent. Tell it what has happened, then call [`Node::step`]. Times count from any start.
pub struct Node {
    config: Arc<Config>,
    list: Arc<HostList>,
    /// The edition that `config` is of, and how many of its candidates that counts. It follows the directive.
    configured: (u64, u16),
    /// By name, each with when it was last made.
    /// What others have shown of that list, by their directives or along with it.
    heard_use: Option<crate::LastUse>,
    applications: BTreeMap<String, (Application, Duration)>,
    me: Ident,
    member: Member,
    stocker: Stocker,
    news: News,
    /// While no better leader is heard.
    leader: Option<Leader>,
    /// Until then it leads in silence, since a lower machine should speak up.
    defers_until: Duration,
    directive: Arc<Directive>,
    /// The neighbour that brought the directive first, and when. Reports go that way, so the tree mends itself.
    parent: (u16, Duration),
    report: Arc<Report>,
    serial: u64,
    newest_directives: BTreeMap<Ident, u64>,
    newest_reports: BTreeMap<Ident, u64>,
    /// The agents that look dead to some machines, with those machines, and when the last of them said so.
    rumours: BTreeMap<Ident, (BTreeSet<u16>, Duration)>,
    /// The agents that are taken to have ended, and since when.
    gone: BTreeMap<Ident, Duration>,
    links: BTreeSet<u16>,
    /// Those that have lasted since before this agent last slept, if it has. The others may lead to a later launch.
    links_from_before_sleep: Option<BTreeSet<u16>>,
    /// When each linked machine was last heard.
    heard: BTreeMap<u16, Duration>,
    is_leader_late: bool,
    /// The leader, for as long as it is late, if this machine has named it for that.
    awaited_leader: Option<Culprit>,
    /// When it last missed the leader, and half of its other neighbours too.
    last_isolated: Duration,
    /// When it last missed the leader alone.
    last_without_leader: Duration,
    /// Since when no attempt has been under way, once it wants to start afresh.
    gathering_since: Option<Duration>,
    last_step: Duration,
    next_beat: Duration,
    last_left_out: Duration,
    watched_until: Duration,
    actions: Vec<Action>,
}

impl Node {
    /// `setback` is a failure that only whoever started this agent knows of.
    pub fn new(config: Arc<Config>, life: u64, standing: Standing, setback: Option<Setback>, now: Duration) -> Self {
        let (me, list) = (Ident { machine: config.machine, life }, Arc::new(config.host_list()));
        let wait = lone_host::why_wait(&config, &standing).map(|why| Event::LocalNotice(format!("waiting: {why}")));
        Self {
            configured: (list.edition(), 0),
            heard_use: None,
            applications: BTreeMap::new(),
            member: Member::new(config.clone(), me, standing, setback),
            stocker: Stocker::default(),
            news: News::new(now),
            leader: Some(Leader::new(config.clone(), list.clone(), me, now)),
            defers_until: now,
            directive: Arc::default(),
            parent: (me.machine, now),
            report: Arc::default(),
            serial: 0,
            newest_directives: BTreeMap::new(),
            newest_reports: BTreeMap::new(),
            rumours: BTreeMap::new(),
            gone: BTreeMap::new(),
            links: BTreeSet::new(),
            links_from_before_sleep: None,
            heard: BTreeMap::new(),
            is_leader_late: false,
            awaited_leader: None,
            last_isolated: now,
            last_without_leader: now,
            gathering_since: None,
            last_step: now,
            next_beat: now,
            last_left_out: now,
            watched_until: now,
            actions: wait.map(Action::Tell).into_iter().collect(),
            config,
            list,
            me,
        }
    }

    pub fn directive(&self) -> &Arc<Directive> {
        &self.directive
    }

    /// The one that has ended the launch, if any has.
    pub fn last_directive(&self) -> Option<Gossip> {
        matches!(self.directive.phase, Phase::End(_)).then(|| Gossip::Directive(self.directive.clone()))
    }

    /// The attempt that the user was last told of.
    #[cfg(test)]
    pub fn told_epoch(&self) -> Option<Epoch> {
        self.news.epoch
    }

    /// Those that it keeps as the leader.
    #[cfg(test)]
    pub fn reports(&self) -> impl Iterator<Item = &Report> {
        self.leader.iter().flat_map(|leader| leader.membership.entries.values()).map(|entry| &*entry.report)
    }

    /// Whether it leads, and lets reports with no news wait for its next beat.
    pub fn is_resting(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.membership.is_quiet)
    }

    /// Whether this agent speaks for the job.
    pub fn is_in_charge(&self) -> bool {
        self.leader.is_some() && self.directive.has_quorum
    }

    /// Whether the leader has fallen silent, which it cannot tell the user itself.
    pub fn is_leader_late(&self) -> bool {
        self.is_leader_late
    }

    pub fn awaited_leader(&self) -> Option<&Culprit> {
        self.awaited_leader.as_ref()
    }

    /// When `step` is due, if nothing happens before.
    pub fn next_beat(&self) -> Duration {
        self.next_beat
    }

    /// The machines that this one depends on, to which it wants links besides those to its neighbours.
    pub fn needed(&self) -> impl Iterator<Item = u16> {
        self.member.needed()
    }

    /// The view of this machine's ranks, to be kept up to date while `epoch` lasts.
    pub fn crew(&mut self, epoch: Epoch) -> Option<&mut CrewView> {
        self.member.crew(epoch)
    }

    pub fn disk_done(&mut self, epoch: Epoch, done: &Done, standing: Standing) {
        self.member.disk_done(epoch, done, standing, &mut self.actions);
    }

    /// For how long no call on the disk has returned, though one is under way.
    pub fn note_disk_silence(&mut self, silence: Duration) {
        self.member.report.disk_silence = if silence > self.config.lull() { silence } else { Duration::ZERO };
    }

    /// For how long other connections have waited for machines whose heartbeats pass.
    pub fn note_stalls(&mut self, stalls: BTreeMap<u16, Duration>) {
        self.member.stalls = stalls;
    }

    /// An [`Action::Fetch`] is complete.
    pub fn fetched(&mut self, epoch: Epoch, from: u16) {
        self.member.fetched(epoch, from, &mut self.actions);
    }

    /// `is_whole` if the ranks have passed their checksums.
    pub fn rebuilt(&mut self, epoch: Epoch, is_whole: bool) {
        self.member.rebuilt(epoch, is_whole, &mut self.actions);
    }

    /// `is_whole` if all of this machine's parity has come, and it has sent all of its chunks.
    pub fn exchanged(&mut self, epoch: Epoch, number: u64, is_whole: bool) {
        self.member.exchanged(epoch, number, is_whole, &mut self.actions);
    }

    /// The survey of an [`Action::Lend`] is complete. Returns whether it is still wanted.
    pub fn lent(&mut self, epoch: Epoch, commits: Surveyed, inventory: &Inventory) -> bool {
        let loan = self.member.report.loan.as_mut().filter(|loan| loan.survey == (epoch, commits));
        let Some(loan) = loan else { return false };
        loan.ranks = Some(Arc::new(inventory.parts.keys().copied().collect()));
        (loan.covers, loan.unread_save) = (inventory.findings.covers.clone(), inventory.findings.unread_save.clone());
        true
    }

    /// An [`Action::Check`] is complete, or a read has met damage before that.
    pub fn checked(&mut self, epoch: Epoch, is_whole: bool) {
        self.member.checked(epoch, is_whole, &mut self.actions);
    }

    /// The attempt that it is in, while that has copies which it has taken on trust.
    pub fn unchecked_attempt(&self) -> Option<Epoch> {
        self.member.report.work.as_ref().filter(|work| work.is_unchecked).map(|work| work.epoch)
    }

    /// The pass of an [`Action::BeginPass`] has ended.
    pub fn passed(&mut self, number: u64, end: PassEnd, now: Duration) {
        self.stocker.note_pass(&self.config, number, end, &mut self.member.report, now);
    }

    /// The store has more to vote for.
    pub fn cuts_are_ready(&mut self, epoch: Epoch) {
        self.member.cuts_are_ready(epoch);
    }

    /// So many of the launch's failures came before its last progress, as whoever started this agent knows.
    pub fn forgive(&mut self, failures: u32) {
        self.member.report.experience.forgiven = failures;
    }

    /// The same, as shown by a line of the input that has been answered since.
    pub fn note_reply(&mut self, failures: u32) {
        self.member.report.failures_before_reply = failures;
    }

    pub fn standing(&self) -> &Standing {
        &self.member.report.standing
    }

    /// Whether the job waits for [`Node::give_recap`].
    pub fn wants_recap(&self) -> bool {
        self.directive.lacks_ranks && self.member.report.recap.is_none()
    }

    pub fn give_recap(&mut self, recap: Recap) {
        self.member.report.recap = Some(recap);
    }

    /// Whether the job waits for [`Node::give_room`].
    pub fn wants_room(&self) -> bool {
        self.directive.asks_for_room && self.member.report.present_room_bytes.is_none()
    }

    /// What this machine's ranks hold, and what is free beside them.
    pub fn give_room(&mut self, bytes: u64) {
        self.member.report.present_room_bytes = Some(bytes);
    }

    /// Asks the whole job to commit and stop.
    pub fn stop(&mut self) {
        self.member.report.wants_stop = true;
    }

    /// Asks the job to commit and go on without this machine. An [`Action::Farewell`] follows.
    pub fn ask_to_leave(&mut self) {
        self.member.report.wants_to_leave = true;
    }

    /// Asks for a moment between two attempts, and returns whether that has come. Call it at each beat.
    pub fn may_start_afresh(&mut self, now: Duration) -> bool {
        self.member.report.wants_fresh_start = true;
        self.gathering_since = (self.directive.phase == Phase::Gather).then(|| self.gathering_since.unwrap_or(now));
        // By the next beat the others have heard of it too.
        self.gathering_since.is_some_and(|since| since < now)
    }

    /// What the last look at a disk that has [failed](Self::lose_disk) has found.
    pub fn note_look_at_disk(&mut self, works: bool) {
        self.member.report.disk_works_again = works;
    }

    /// Whether no attempt can begin with the machines that the leader has.
    pub fn is_short_of_machines(&self) -> bool {
        self.directive.phase == Phase::Gather && self.directive.waiting.is_some()
    }

    /// For how long the job has had no attempt that does without this machine. Call it at each beat.
    pub fn time_needed(&mut self, now: Duration) -> Duration {
        if self.directive.epoch.is_some() && self.member.report.work.as_ref().map(|it| it.epoch) != self.directive.epoch
        {
            self.last_left_out = now;
        }
        now - self.last_left_out
    }

    /// Ends the whole job.
    pub fn fail(&mut self, error: Error) {
        self.member.report.fatal.get_or_insert(error);
    }

    /// The same, unless the others can do without this machine.
    pub fn lose_disk(&mut self, error: Error) {
        if self.config.why_all_are_needed().is_some() {
            return self.fail(error);
        }
        self.member.report.disk_failure.get_or_insert(error);
    }

    pub fn link_up(&mut self, machine: u16, now: Duration) {
        self.notice_pause(now);
        self.link_down(machine);
        self.links.insert(machine);
        if self.directive.serial > 0 {
            self.send_directive(machine, self.directive.clone());
        }
        if self.leader.is_none() && machine == self.parent.0 {
            self.actions.push(Action::Send(machine, Gossip::Report(self.report.clone())));
        }
    }

    pub fn link_down(&mut self, machine: u16) {
        self.links.remove(&machine);
        self.links_from_before_sleep.iter_mut().for_each(|links| _ = links.remove(&machine));
    }

    /// An agent's port refuses this machine's calls, or another agent answers there.
    pub fn mourn(&mut self, agent: Ident, now: Duration) {
        self.hear_rumour(agent, self.me.machine, now);
    }

    /// A firewall refuses calls too. So one machine's word counts only if all the agent's neighbours say the same, or if
    /// it has also [fallen silent](Self::weigh_rumours).
    fn hear_rumour(&mut self, agent: Ident, witness: u16, now: Duration) {
        if agent == self.me || self.gone.contains_key(&agent) {
            return;
        }
        let (witnesses, heard) = self.rumours.entry(agent).or_default();
        if witnesses.insert(witness) {
            *heard = now;
            let is_sure = neighbours(agent.machine, self.config.places()).iter().all(|it| witnesses.contains(it));
            self.flood(&Gossip::Gone(agent, witness), None);
            if is_sure {
                self.bury(agent, now);
            }
        }
    }

    /// A leader hears every agent at each beat, by whatever way works, and they hear it.
    fn weigh_rumours(&mut self, now: Duration) {
        let silence = |agent: &Ident| match &self.leader {
            Some(leader) => leader
                .membership
                .entries
                .get(&agent.machine)
                .filter(|it| it.report.from == *agent)
                .map(|it| now - it.heard),
            None => (self.directive.leader == *agent).then(|| now - self.parent.1),
        };
        let is_silent = |agent: &Ident| silence(agent) > Some(2 * self.config.beat());
        Vec::from_iter(self.rumours.keys().copied().filter(is_silent)).into_iter().for_each(|it| self.bury(it, now));
        self.rumours.retain(|_, (_, heard)| now - *heard <= self.config.lull());
    }

    /// Tells the others why this agent is about to end.
    pub fn part(&mut self, why: String) -> Vec<Action> {
        self.links.iter().map(|&machine| Action::Send(machine, Gossip::Parting(self.me, why.clone()))).collect()
    }

    #[inline(never)]
    fn hear_parting(&mut self, agent: Ident, why: String, now: Duration) {
        if agent == self.me || self.gone.contains_key(&agent) {
            return;
        }
        self.flood(&Gossip::Parting(agent, why.clone()), None);
        self.leader.iter_mut().for_each(|leader| _ = leader.membership.last_words.insert(agent, why.clone()));
        let before = self.member.report.setback.clone();
        self.bury(agent, now);
        if let Some(setback) = self.member.report.setback.as_mut().filter(|setback| before.as_ref() != Some(setback)) {
            setback.culprit.detail = why;
        }
    }

    fn bury(&mut self, agent: Ident, now: Duration) {
        self.rumours.remove(&agent);
        self.gone.insert(agent, now);
        match &mut self.leader {
            Some(leader) => leader.membership.mourn(agent),
            None if self.directive.leader == agent => self.lose_leader(Fault::Dead, now),
            None => {}
        }
    }

    pub fn hear(&mut self, from: u16, gossip: Gossip, now: Duration) {
        self.notice_pause(now);
        if let Gossip::Refusal(error) = gossip {
            return drop(self.member.report.refusals.insert(from, error));
        }
        self.member.report.refusals.remove(&from);
        self.member.heard_from(from, now);
        self.heard.insert(from, now);
        let is_new = |newest: &mut BTreeMap<Ident, u64>, sender: Ident, serial: u64| {
            let newest = newest.entry(sender).or_default();
            serial > std::mem::replace(newest, serial.max(*newest))
        };
        // Last words can come after the news of a death. Words long after it show that the news was wrong.
        let is_mourned = |agent: Ident| self.gone.get(&agent).is_some_and(|since| now - *since <= self.config.lull());
        match gossip {
            Gossip::Beat
            | Gossip::Garbled
            | Gossip::Refusal(_)
            | Gossip::Ping(_)
            | Gossip::Echo(_)
            | Gossip::Abridged(_) => {}
            Gossip::Hosts(list, last_use) => {
                if self.hear_list(list, last_use, now) {
                    self.actions.push(Action::Send(from, Gossip::Hosts(self.list.clone(), self.last_use())));
                }
            }
            gossip if self.is_of_another_list(&gossip) => {
                self.actions.push(Action::Send(from, Gossip::Hosts(self.list.clone(), self.last_use())))
            }
            Gossip::Coming => self.await_long_message(from, now),
            Gossip::Directive(directive)
                if is_mourned(directive.leader) && !matches!(directive.phase, Phase::End(_)) => {}
            Gossip::Directive(directive) if self.is_foreign(&directive) => {}
            Gossip::Report(report) if is_mourned(report.from) => {}
            Gossip::Gone(agent, witness) => self.hear_rumour(agent, witness, now),
            Gossip::Parting(agent, why) => self.hear_parting(agent, why, now),
            Gossip::Directive(directive) => {
                let (new, old) = (directive.leader, self.directive.leader);
                if new.machine == self.me.machine || !is_new(&mut self.newest_directives, new, directive.serial) {
                    return;
                }
                if self.leader.is_none() && new.machine == old.machine && new != old {
                    self.lose_leader(Fault::Dead, now);
                }
                // Others notice the leader's loss up to a beat sooner, and their news of it should not be turned away.
                if new != old && directive.authority == 0 && self.has_missed_leader(2 * self.config.beat(), now) {
                    self.lose_leader(Fault::CutOff, now);
                }
                let claim = |authority: u64, leader: Ident| (authority, Reverse(leader.machine));
                let ours = self
                    .leader
                    .as_ref()
                    .map_or(claim(self.directive.authority, old), |leader| claim(leader.directive.authority, self.me));
                let gives_way = self.leader.is_some() && now < self.defers_until && self.is_slow();
                if (new == old && self.leader.is_none()) || gives_way || claim(directive.authority, new) > ours {
                    self.end_leaders_silence(new, now);
                    (self.leader, self.parent) = (None, (from, now));
                    self.follow(directive, Some(from));
                    if self.directive.has_leader_left() {
                        self.lose_leader(Fault::Dead, now);
                    }
                } else if self.directive.serial > 0 {
                    // It need not wait for a beat to learn of a better leader.
                    self.send_directive(from, self.directive.clone());
                }
            }
            Gossip::Report(report) => {
                if report.heard.0 == self.directive.leader
                    && is_new(&mut self.newest_reports, report.from, report.serial)
                {
                    self.pass_up(report, now);
                }
            }
        }
    }

    /// The reports that are to be passed on, which need not wait for a step.
    pub fn take_reports(&mut self) -> Vec<Action> {
        self.actions.extract_if(.., |action| matches!(action, Action::Send(_, Gossip::Report(_)))).collect()
    }

    /// A large result holds up the directives or the reports behind it, which is no silence.
    fn await_long_message(&mut self, from: u16, now: Duration) {
        if let Some(leader) = &mut self.leader {
            leader.membership.entries.entry(from).and_modify(|entry| entry.heard = now);
        } else if from == self.parent.0 && now - self.parent.1 >= self.config.beat() / 2 {
            self.parent.1 = now;
            self.flood(&Gossip::Coming, None);
        }
    }

    /// Whether a directive is of another run, or is the verdict of a launch that may not be this one.
    fn is_foreign(&self, directive: &Directive) -> bool {
        let runs = directive.run.zip(self.member.report.standing.running());
        runs.is_some_and(|(theirs, ours)| theirs != ours)
            || (matches!(directive.phase, Phase::End(_)) && !self.member.is_addressed(directive))
    }

    /// Acts on all that has happened since the last step.
    pub fn step(&mut self, now: Duration) -> Vec<Action> {
        self.notice_pause(now);
        self.weigh_rumours(now);
        self.report_applications(now);
        if self.leader.is_none()
            && now - self.parent.1 > self.config.lull()
            && 2 * self.audible(now).count() < neighbours(self.config.machine, self.config.places()).len()
        {
            self.last_isolated = now;
        }
        if self.has_missed_leader(Duration::ZERO, now) {
            self.lose_leader(Fault::CutOff, now);
        }
        self.watch_leader(now);
        let mut is_beat = now >= self.next_beat;
        if is_beat {
            self.next_beat = now + self.config.beat();
            self.member.look_for_silence(now);
            self.time_leaders_silence(now);
            if self.relays_late() {
                self.links.clone().into_iter().for_each(|machine| self.send_directive(machine, self.directive.clone()));
            }
            // Directives and reports show the same, if they are flowing.
            if (self.leader.is_none() || now < self.defers_until) && now - self.parent.1 > self.config.beat() {
                self.flood(&Gossip::Beat, None);
            }
        }
        // A leader's own member answers at once, which may let the leader move on again.
        loop {
            self.member.obey(&self.directive, &mut self.actions);
            self.repeat_taken_seats();
            self.stocker.follow(&self.config, &self.directive, &mut self.member.report, now, &mut self.actions);
            self.send_report(is_beat, now);
            let Some(leader) = self.leader.as_mut().filter(|_| now >= self.defers_until) else { break };
            leader.directive.is_watched = now < self.watched_until;
            leader.step(now, is_beat, self.serial + 1);
            if !std::mem::take(&mut is_beat) && leader.directive == *self.directive {
                break;
            }
            self.serial += 1;
            leader.directive.serial = self.serial;
            let (directive, list) = (Arc::new(leader.directive.clone()), leader.list.clone());
            if !Arc::ptr_eq(&list, &self.list) && list.supersedes(&self.list) && !self.take_list(list) {
                break;
            }
            self.follow(directive, None);
            if self.directive.has_resigned {
                self.lose_leader(Fault::Slow, now);
            }
        }
        std::mem::take(&mut self.actions)
    }

    fn follow(&mut self, directive: Arc<Directive>, from: Option<u16>) {
        if directive.edition == self.member.report.edition {
            self.configure(directive.on_trial);
            self.note_use(&directive);
        }
        let is_held = directive.is_running() && self.relays_late();
        for machine in self.links.clone().into_iter().filter(|machine| Some(*machine) != from && !is_held) {
            self.send_directive(machine, directive.clone());
        }
        if directive.epoch.is_none() || self.member.is_addressed(&directive) {
            self.news.read(&directive, &self.config, self.last_step, &mut self.actions);
        }
        self.member.obey(&directive, &mut self.actions);
        self.directive = directive;
    }

    fn send_directive(&mut self, machine: u16, mut directive: Arc<Directive>) {
        let may_be_later_launch = self.links_from_before_sleep.as_ref().is_some_and(|links| !links.contains(&machine));
        if directive.audience.is_open && may_be_later_launch {
            Arc::make_mut(&mut directive).audience.is_open = false;
        }
        self.actions.push(Action::Send(machine, Gossip::Directive(directive)));
    }

    fn send_report(&mut self, is_beat: bool, now: Duration) {
        let report = &mut self.member.report;
        // A new directive alone calls for an answer only if it begins a gathering or an attempt.
        let is_awaited =
            self.report.heard.0 != self.directive.leader || self.report.heard.1 < self.directive.first_serial;
        let heard = (self.directive.leader, self.directive.serial);
        (report.serial, report.heard) = (self.report.serial, if is_awaited { heard } else { self.report.heard });
        if is_beat || *report != *self.report {
            (report.serial, report.heard) = (report.serial + 1, heard);
            self.report = Arc::new(report.clone());
            self.pass_up(self.report.clone(), now);
        }
    }

    fn pass_up(&mut self, report: Arc<Report>, now: Duration) {
        match &mut self.leader {
            Some(leader) if report.heard.0 == self.me => leader.membership.hear(report, now),
            Some(_) => {}
            None => self.actions.push(Action::Send(self.parent.0, Gossip::Report(report))),
        }
    }

    fn flood(&mut self, gossip: &Gossip, but: Option<u16>) {
        let others = self.links.iter().filter(|machine| Some(**machine) != but);
        self.actions.extend(others.map(|&machine| Action::Send(machine, gossip.clone())));
    }

    /// Whether this machine is on probation for being slow, so that any other should lead.
    fn is_slow(&self) -> bool {
        self.member.report.probations.get(&Sickness::Slow).is_some_and(|sentence| !sentence.is_served())
    }

    /// Reports go back the way that directives come, so a slow onlooker passes those on only at its beats.
    fn relays_late(&self) -> bool {
        self.leader.is_none() && self.member.layout().is_none() && self.is_slow()
    }

    fn watch_leader(&mut self, now: Duration) {
        let config = &*self.config;
        // A machine that is cut off misses its leader too. By a beat past the lull, it has missed the others as well.
        let is_notable = now - self.parent.1 > config.notable_silence(self.directive.patience(config)) + config.beat();
        let is_late = self.leader.is_none() && self.directive.has_quorum && is_notable;
        let hears_half = || 2 * (self.audible(now).count() + 1) > neighbours(config.machine, config.places()).len();
        // Only the first look counts: as a cut heals, the others may be heard a moment before the leader.
        if is_late && !self.is_leader_late && hears_half() {
            let (machine, round) = (self.directive.leader.machine, self.directive.progress.round);
            let culprit = config.lost_machine(&Layout::home(config), machine, round, Fault::CutOff);
            self.actions.push(Action::Tell(Event::Waiting(self.awaited_leader.insert(culprit).clone())));
        }
        self.awaited_leader.take_if(|_| !is_late);
        self.is_leader_late = is_late;
    }

    /// The leader is judged like any member, by what the others tell it of its silences.
    fn time_leaders_silence(&mut self, now: Duration) {
        let silence = now - self.parent.1.max(self.last_isolated);
        if self.leader.is_none() && silence > self.config.lull() {
            (self.member.report.leader_silence, self.last_without_leader) = (silence, now);
        } else if now - self.last_without_leader > self.config.beat() / 2 {
            self.member.report.leader_silence = Duration::ZERO;
        }
    }

    /// Call it before following a directive. Its leader may have been given up just before.
    fn end_leaders_silence(&mut self, heard: Ident, now: Duration) {
        let predecessor = self.leader.as_ref().and_then(|leader| leader.membership.predecessor);
        if let Some((_, since)) = predecessor.filter(|(agent, _)| *agent == heard) {
            (self.member.report.leader_silence, self.last_without_leader) = (now - since.max(self.last_isolated), now);
        } else if heard == self.directive.leader {
            self.time_leaders_silence(now);
        } else {
            self.member.report.leader_silence = Duration::ZERO;
        }
    }

    /// The linked machines that have been heard lately.
    fn audible(&self, now: Duration) -> impl Iterator<Item = u16> {
        self.heard.iter().filter(move |(_, heard)| now - **heard <= self.config.lull()).map(|(machine, _)| *machine)
    }

    /// Whether the leader's silence is, or within `margin` will be, too long. It may be the whole timeout if this machine
    /// is the one that is cut off, or if the others could not go on.
    fn has_missed_leader(&self, margin: Duration, now: Duration) -> bool {
        let (config, silence) = (&*self.config, now - self.parent.1 + margin);
        let can_act = || {
            let lost = [self.directive.leader.machine];
            // As a cut heals, the others may be heard a moment before the leader.
            now - self.last_isolated > config.lull()
                && self
                    .member
                    .layout()
                    .is_none_or(|layout| config.can_do_without(layout, &lost, self.directive.reserves))
        };
        // One that is about to resign may fall silent before it can.
        let is_resigning = self.directive.epoch.is_none() && self.directive.is_slow(self.directive.leader.machine);
        let patience = self.directive.experience.patience.map(|limit| if is_resigning { config.lull() } else { limit });
        let is_past_patience = patience.is_some_and(|limit| silence >= limit && can_act());
        self.leader.is_none() && (silence >= config.timeout || is_past_patience)
    }

    fn lose_leader(&mut self, fault: Fault, now: Duration) {
        let away = self.member.layout().map_or_else(Vec::new, |layout| layout.away(self.config.machines()));
        let mut config = self.config.clone();
        if let Some(layout) = self.member.layout() {
            Arc::make_mut(&mut config).arrangement.racks.clone_from(&layout.whereabouts.racks);
        }
        self.member.blame_leader(&self.directive, fault, &mut self.actions);
        // If all claimed the lead at once, each claim would flood until it met a better one.
        let is_better = |machine: u16| {
            machine < self.me.machine && machine != self.directive.leader.machine && !self.directive.is_slow(machine)
        };
        self.defers_until = if self.audible(now).any(is_better) { now + self.config.lull() } else { now };
        if self.directive.is_slow(self.me.machine) {
            self.defers_until = now + 2 * self.config.lull();
        }
        self.configure(0);
        let config = Arc::new(config.on((*self.list).clone()));
        let leader = self.leader.insert(Leader::new(config, self.list.clone(), self.me, now));
        leader.succeed(&self.directive, self.parent.1, away);
        self.directive = Arc::default();
    }

    /// Time that this agent slept through says nothing about the others.
    fn notice_pause(&mut self, now: Duration) {
        let pause = now - std::mem::replace(&mut self.last_step, now);
        // With the wait for its next beat, that can be a silence.
        self.member.report.pauses += u32::from(pause > self.config.lull() - self.config.beat());
        if pause > self.config.lull() {
            self.leader.iter_mut().for_each(|leader| leader.membership.lapses.push((self.me.machine, pause)));
            self.links_from_before_sleep = Some(self.links.clone());
        }
        if pause > self.directive.patience(&self.config) / 2 {
            self.parent.1 = now.min(self.parent.1 + pause);
            self.member.forgive_pause(pause, now);
            self.leader.iter_mut().for_each(|leader| leader.membership.forgive_pause(pause, now));
        }
    }
}
