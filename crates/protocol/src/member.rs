//! What every machine does: carries out the leader's directive, one step at a time, and reports how far it is.

mod parity;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::{Commit, Done, Epoch, Job, Point, Rebuild, Record, Resumed, Standing};

use super::catch_up::CatchUp;
use super::layout::Layout;
use super::message::{
    Commits, CrewStage, CrewView, Directive, Ending, Ident, Loan, MachineState, Phase, Report, Setback, Stage, Work,
};
use super::{Action, Config, CrewOrder};
use crate::parity::REBUILT;
use crate::{Error, ErrorKind, Fault, HostList};

pub struct Member {
    config: Arc<Config>,
    pub report: Report,
    /// Present exactly when `report.work` is.
    attempt: Option<Attempt>,
    /// An attempt is never entered twice.
    entered: Option<Epoch>,
    /// The members of that attempt.
    fellows: Vec<Ident>,
    /// The machines that this one depends on, each with when it was last heard or first needed.
    needed: BTreeMap<u16, Duration>,
    /// For how long its other connections have waited for each.
    pub stalls: BTreeMap<u16, Duration>,
    list: Arc<HostList>,
    /// It has had that stored since this attempt began.
    has_stored_list: bool,
    has_ended: bool,
}

/// What a member keeps to itself about an attempt.
struct Attempt {
    layout: Arc<Layout>,
    /// The ranks that it runs or copies.
    kept: Vec<u32>,
    /// A step of recovery is under way.
    is_busy: bool,
    surveying: Option<Commit>,
    /// The save that was surveyed with it.
    save: Option<Commit>,
    /// The ranks of the commit that are whole in its own folder.
    owned: BTreeSet<u32>,
    adopted: Option<Record>,
    /// The ranks still to be fetched, by source.
    fetches: BTreeMap<u16, Vec<u32>>,
    /// One for each chain of helpers that has yet to bring its ranks.
    rebuilds: Vec<Rebuild>,
    /// The number of the order for parity that it has taken up.
    cover: Option<u64>,
    /// Its folder has ranks that it no longer keeps, which are to go before its own start.
    must_shed: bool,
    /// Those of its ranks that it is to send to its buddy once they run.
    late_copies: Vec<u32>,
    has_unsynced_cuts: bool,
    is_syncing: bool,
    turn: u64,
    proposed: Option<Point>,
    /// The record of that cut waits until the ranks have mended it, which a sync follows.
    owes_record: bool,
    committed: Option<Point>,
    is_waived: bool,
    is_dear: bool,
    idle_time: Duration,
}

impl Member {
    pub fn new(config: Arc<Config>, from: Ident, standing: Standing, setback: Option<Setback>) -> Self {
        let (list, points_file, is_joining) = (config.host_list(), config.points_file, config.is_joiner);
        let state =
            MachineState { standing, setback, points_file, edition: list.edition(), is_joining, ..Default::default() };
        let job_dir = config.folder.clone().into();
        let report = Report { from, means: config.means, job_dir, state: state.into(), ..Report::default() };
        Self {
            config,
            report,
            attempt: None,
            entered: None,
            fellows: Vec::new(),
            needed: BTreeMap::new(),
            stalls: BTreeMap::new(),
            list: Arc::new(list),
            has_stored_list: false,
            has_ended: false,
        }
    }

    /// The directive that follows ends any attempt on another number of machines.
    pub fn configure(&mut self, config: Arc<Config>, list: Arc<HostList>) {
        (self.config, self.list, self.has_stored_list) = (config, list, false);
    }

    fn current(&mut self, epoch: Epoch) -> Option<(&mut Attempt, &mut Work)> {
        self.attempt.as_mut().zip(self.report.work.as_mut().filter(|work| work.epoch == epoch))
    }

    pub fn crew(&mut self, epoch: Epoch) -> Option<&mut CrewView> {
        self.current(epoch).map(|(_, work)| &mut work.crew)
    }

    /// That of the attempt that it is in.
    pub fn layout(&self) -> Option<&Layout> {
        self.shared_layout().map(Arc::as_ref)
    }

    pub fn shared_layout(&self) -> Option<&Arc<Layout>> {
        self.attempt.as_ref().map(|attempt| &attempt.layout)
    }

    /// Whether a directive is known to be of this agent's own launch.
    pub fn is_addressed(&self, directive: &Directive) -> bool {
        directive.leader == self.report.from
            || (directive.epoch.is_some() && directive.epoch == self.entered)
            || self.fellows.binary_search(&directive.leader).is_ok()
            || directive.audience.agents.contains(&self.report.from)
            || (directive.audience.is_open && self.entered.is_none())
            || matches!(&directive.phase, Phase::Muster(members, _) if members.contains(&self.report.from))
    }

    fn end(&mut self, ending: Ending, actions: &mut Vec<Action>) {
        if !std::mem::replace(&mut self.has_ended, true) {
            actions.push(Action::End(ending));
        }
    }

    /// Leaves the job to the other machines.
    pub fn quit(&mut self, error: Error, actions: &mut Vec<Action>) {
        self.end(Ending { verdict: Err(error), has_quorum: false }, actions);
    }

    pub fn renumber(&mut self, list: Arc<HostList>, place: u16, actions: &mut Vec<Action>) {
        if !std::mem::replace(&mut self.has_ended, true) {
            actions.push(Action::Renumber(list, place));
        }
    }

    pub fn obey(&mut self, directive: &Directive, actions: &mut Vec<Action>) {
        if let Some((_, why)) = directive.turned_away.iter().find(|(agent, _)| *agent == self.report.from) {
            return self.quit(Error::new(ErrorKind::Usage, why), actions);
        }
        if let Some(farewell) = directive.farewells.get(&self.report.from)
            && std::mem::take(&mut self.report.wants_to_leave)
        {
            actions.push(Action::Farewell(farewell.clone()));
            if farewell.is_ok() {
                let error = Error::new(ErrorKind::Drained, "this host has been drained, and the others carry on");
                return self.quit(error, actions);
            }
        }
        let is_teller = directive.line_teller == Some(self.config.machine);
        self.report.whole_line = is_teller.then(|| self.report.standing.whole_line.clone());
        self.report.recap.take_if(|_| !directive.lacks_ranks);
        self.report.present_room_bytes.take_if(|_| !directive.asks_for_room);
        let count = |setback: &Option<Setback>| setback.as_ref().map(|setback| setback.count);
        let goes_on_without_us = directive.epoch.is_some() && directive.epoch != self.entered;
        if count(&directive.setback) >= count(&self.report.setback) || goes_on_without_us {
            self.report.setback.clone_from(&directive.setback);
        }
        if let Phase::End(verdict) = &directive.phase {
            // The commit that ends a launch is reported like any other.
            let processes = self.config.processes;
            if let Some((attempt, work)) = directive.epoch.and_then(|epoch| self.current(epoch)) {
                attempt.settle(work.epoch, processes, &directive.commits, actions);
            }
            return self.end(Ending { verdict: (**verdict).clone(), has_quorum: directive.has_quorum }, actions);
        }
        if self.report.work.as_ref().is_some_and(|work| Some(work.epoch) != directive.epoch) {
            self.leave("the attempt is over".into(), actions);
        }
        self.lend(directive, actions);
        // Only a leader that has heard this agent knows of its earlier probations.
        let is_known = self.attempt.is_some() || directive.audience.agents.contains(&self.report.from);
        if is_known || directive.is_slow(self.config.machine) {
            let own = directive.probations.iter().filter(|((agent, _), _)| *agent == self.report.from);
            self.report.probations = own.map(|((_, sickness), sentence)| (*sickness, *sentence)).collect();
        }
        let Some(epoch) = directive.epoch else { return };
        self.report.drained.clone_from(&directive.drained);
        if let Phase::Muster(members, layout) = &directive.phase
            && self.entered != Some(epoch)
            && members.contains(&self.report.from)
        {
            self.enter(epoch, members, layout.clone(), actions);
        }
        if self.attempt.is_some() {
            self.report.experience = directive.experience;
        } else {
            // It has taken the count of failures, which means nothing without this.
            self.report.experience.forgiven = directive.experience.forgiven;
        }
        // By then the folder has proved to be of this job and run.
        if self.report.work.as_ref().is_some_and(|work| work.stage >= Stage::Adopted)
            && !std::mem::replace(&mut self.has_stored_list, true)
        {
            actions.push(Action::StoreHosts(self.list.clone()));
        }
        let config = self.config.clone();
        if let Some((attempt, work)) = self.current(epoch) {
            attempt.recover(&config, work, directive, actions);
            attempt.commit(&config, work, directive, actions);
            if work.stage >= Stage::Started {
                (self.report.last_run, self.report.is_joining) = (epoch.counter, false);
            }
        }
    }

    /// Keeps its folder open to an attempt of other machines, from when they ask for that until they have fetched.
    fn lend(&mut self, directive: &Directive, actions: &mut Vec<Action>) {
        let present = self.report.loan.as_ref().map(|loan| loan.survey);
        let wanted = match &directive.phase {
            Phase::Survey { commit, save, lenders, .. } if lenders.contains(&self.report.from) => {
                directive.epoch.map(|epoch| (epoch, (*commit, *save)))
            }
            Phase::Survey { .. } | Phase::Adopt(_) | Phase::Prepare(_) => {
                present.filter(|(epoch, _)| Some(*epoch) == directive.epoch)
            }
            _ => None,
        };
        if wanted != present {
            self.report.loan =
                wanted.map(|survey| Box::new(Loan { survey, ranks: None, covers: Vec::new(), unread_save: None }));
            actions.push(wanted.map_or(Action::EndLoan, |(epoch, commits)| Action::Lend(epoch, commits)));
        }
    }

    #[inline(never)]
    fn enter(&mut self, epoch: Epoch, members: &[Ident], layout: Arc<Layout>, actions: &mut Vec<Action>) {
        let kept = layout.kept_by(self.config.machine);
        let is_new = |agent: &&Ident| **agent != self.report.from && self.fellows.binary_search(agent).is_err();
        actions.push(Action::LookUp(members.iter().filter(is_new).map(|agent| agent.machine).collect()));
        (self.fellows, self.has_stored_list) = (members.to_vec(), false);
        (self.entered, self.report.last_epoch) = (Some(epoch), epoch.counter);
        self.report.work = Some(Work { epoch, vote: (!kept.is_empty()).then(Vec::new), ..Work::default() });
        actions.push(Action::Crew(CrewOrder::Spawn(epoch, layout.clone())));
        self.attempt = Some(Attempt {
            layout,
            kept,
            is_busy: false,
            surveying: None,
            save: None,
            owned: BTreeSet::new(),
            adopted: None,
            fetches: BTreeMap::new(),
            rebuilds: Vec::new(),
            cover: None,
            must_shed: false,
            late_copies: Vec::new(),
            has_unsynced_cuts: false,
            is_syncing: false,
            turn: 0,
            proposed: None,
            owes_record: false,
            committed: None,
            is_waived: false,
            is_dear: false,
            idle_time: Duration::ZERO,
        });
    }

    fn leave(&mut self, reason: String, actions: &mut Vec<Action>) {
        if self.attempt.take().zip(self.report.work.take()).is_some() {
            // A busy agent hears of an attempt's start and end at once. Nobody would be left to judge its ranks' failure.
            actions.retain(|action| !matches!(action, Action::Crew(CrewOrder::Spawn(..))));
            actions.push(Action::Crew(CrewOrder::Dismiss(reason)));
        }
    }

    /// Gives up the attempt of a leader that is no longer heard, and keeps the cause for the next one to announce.
    pub fn blame_leader(&mut self, directive: &Directive, fault: Fault, actions: &mut Vec<Action>) {
        let Some(attempt) = &self.attempt else { return };
        if directive.has_leader_left() {
            return self.leave("the leader has left".into(), actions);
        }
        let (machine, round) = (directive.leader.machine, directive.progress.round);
        let culprit = self.config.lost_machine(&attempt.layout, machine, round, fault);
        let count = directive.setback.as_ref().map_or(0, |setback| setback.count) + 1;
        self.leave(culprit.to_string(), actions);
        self.report.setback = Some(Setback { count, culprit, is_crash: false });
    }

    pub fn disk_done(&mut self, epoch: Epoch, done: &Done, standing: Standing, actions: &mut Vec<Action>) {
        self.report.standing = standing;
        let machine = self.config.machine;
        let Some((attempt, work)) = self.current(epoch) else { return };
        let mut reach = |stage| (work.stage, attempt.is_busy) = (stage, false);
        match done {
            Done::Refused => self.leave("a newer attempt has begun".into(), actions),
            Done::Promised(recaps) => {
                reach(Stage::Promised);
                work.recaps.clone_from(recaps);
            }
            Done::Adopted => reach(Stage::Adopted),
            Done::Sealed { is_checked } => {
                reach(Stage::Prepared);
                work.is_unchecked = !is_checked;
                actions.extend(work.is_unchecked.then_some(Action::Check(epoch)));
            }
            Done::Enrolled => reach(Stage::Enrolled),
            Done::Shed => (attempt.must_shed, attempt.is_busy) = (false, false),
            Done::Surveyed(inventory) => {
                attempt.is_busy = false;
                attempt.owned = inventory
                    .parts
                    .keys()
                    .copied()
                    .filter(|rank| inventory.borrowed.binary_search(rank).is_err())
                    .collect();
                let ranks = Arc::new(inventory.parts.keys().copied().collect());
                work.found = attempt.surveying.map(|commit| ((commit, attempt.save).into(), ranks));
                (work.findings, work.is_unchecked) = (inventory.findings.clone().into(), inventory.is_unchecked);
            }
            Done::Opened(_) => {
                actions.extend(attempt.fetches.iter().map(|(&from, ranks)| Action::Fetch {
                    epoch,
                    from,
                    ranks: ranks.clone(),
                }));
                actions.extend(attempt.rebuilds.iter().map(|rebuild| Action::Rebuild(epoch, rebuild.clone())));
                attempt.seal_if_whole(epoch, actions);
            }
            Done::CoverBegun(number, exchange) => {
                actions.extend(attempt.exchange(machine, work, *number, exchange.clone()))
            }
            Done::CoverSealed(number, is_stored) => work.cover = Some((*number, *is_stored)),
            Done::CoverEnded => {}
            Done::Synced(points) => {
                (work.vote, attempt.is_syncing) = (Some(points.clone()), false);
                attempt.proposed.take_if(|_| std::mem::take(&mut attempt.owes_record));
            }
            Done::Recorded(safe_point) => (work.recorded, work.is_record_damaged) = (*safe_point, false),
            Done::RecordedDamaged(safe_point) => (work.recorded, work.is_record_damaged) = (*safe_point, true),
            Done::Withheld => attempt.owes_record = true,
            Done::Settled(safe_point) => actions.push(Action::Crew(CrewOrder::Committed(*safe_point))),
        }
    }

    pub fn fetched(&mut self, epoch: Epoch, from: u16, actions: &mut Vec<Action>) {
        if let Some((attempt, _)) = self.current(epoch)
            && attempt.fetches.remove(&from).is_some()
        {
            attempt.seal_if_whole(epoch, actions);
        }
    }

    pub fn checked(&mut self, epoch: Epoch, is_whole: bool, actions: &mut Vec<Action>) {
        match self.current(epoch) {
            Some((_, work)) if is_whole => work.is_unchecked = false,
            Some(_) => self.leave("a copy of the last commit is damaged".into(), actions),
            None => {}
        }
    }

    pub fn cuts_are_ready(&mut self, epoch: Epoch) {
        if let Some((attempt, _)) = self.current(epoch) {
            attempt.has_unsynced_cuts = true;
        }
    }

    pub fn needed(&self) -> impl Iterator<Item = u16> {
        self.needed.keys().copied()
    }

    pub fn heard_from(&mut self, machine: u16, now: Duration) {
        self.needed.entry(machine).and_modify(|heard| *heard = now);
    }

    pub fn forgive_pause(&mut self, pause: Duration, now: Duration) {
        self.needed.values_mut().for_each(|heard| *heard = now.min(*heard + pause));
    }

    /// Two machines can be cut apart while both reach the leader, so each watches those that it depends on.
    pub fn look_for_silence(&mut self, now: Duration) {
        let mut wanted = BTreeSet::new();
        // Until then only the leader is needed, and a job may need every machine to get that far.
        let has_adopted = self.report.work.as_ref().is_some_and(|work| work.stage >= Stage::Adopted);
        if let Some(attempt) = self.attempt.as_ref().filter(|_| has_adopted) {
            wanted.extend(attempt.fetches.keys().copied().chain(attempt.layout.buddy(self.config.machine)));
            wanted.remove(&self.config.machine);
        }
        // One that has fallen silent stays on the list, so that the next attempt does not run into the same cut.
        let lull = self.config.lull();
        self.needed.retain(|machine, heard| wanted.contains(machine) || now - *heard > lull);
        wanted.into_iter().for_each(|machine| _ = self.needed.entry(machine).or_insert(now));
        let silences = self.needed.iter().map(|(machine, heard)| (*machine, now - *heard));
        let silences = silences.chain(self.stalls.clone());
        self.report.unreachable = silences.filter(|(_, silence)| *silence > lull).collect();
    }
}

fn commit_at(Point { safe_point, round, .. }: Point, epoch: Epoch, processes: u32) -> Commit {
    Commit { epoch, safe_point, round, processes }
}

/// Whether a record's commit was made at this launch's P, and on a list as long.
fn is_unchanged(config: &Config, record: Record) -> bool {
    record.machines == config.machines() && record.commit.is_some_and(|at| at.processes == config.processes)
}

impl Attempt {
    /// Takes the next step toward running, if the leader has asked for it.
    fn recover(&mut self, config: &Config, work: &mut Work, directive: &Directive, actions: &mut Vec<Action>) {
        let phase = &directive.phase;
        if self.is_busy {
            return;
        }
        if matches!((phase, work.stage), (Phase::Welcome { .. }, Stage::Prepared | Stage::Enrolled)) {
            // With room to spare, a running job keeps its surplus until the next commit, so that the ranks need not wait.
            self.must_shed &=
                !(work.crew.is_disk_roomy && directive.experience.has_committed) || self.is_room_short(config);
            actions.push(Action::Crew(CrewOrder::EndFetches));
        }
        let job = match (phase, work.stage) {
            (Phase::Promise { founding, newest }, Stage::Entered) if work.crew.stage >= CrewStage::Joined => {
                Job::Promise { founding: *founding, newest: *newest }
            }
            (Phase::Survey { commit, save, absent, wants_recap, .. }, Stage::Promised)
                if (self.surveying, self.save) != (Some(*commit), *save) =>
            {
                (self.surveying, self.save) = (Some(*commit), *save);
                let members = &self.layout.members;
                let is_ours = |machine: &u16| members[usize::from(*machine) % members.len()] == config.machine;
                let absent = absent.iter().copied().filter(is_ours).collect();
                Job::Survey {
                    commit: *commit,
                    save: *save,
                    absent,
                    looks_back: config.accept_loss,
                    wants_recap: *wants_recap,
                }
            }
            (Phase::Adopt(adoption), Stage::Promised) => {
                (self.adopted, work.recaps) = (Some(adoption.record), Vec::new());
                actions.extend(adoption.recap.clone().map(|recap| Action::Crew(CrewOrder::Recap(recap))));
                Job::Adopt(adoption.clone())
            }
            (Phase::Enrol, Stage::Prepared) => Job::Enrol { machines: config.machines() },
            (Phase::Prepare(sources), Stage::Adopted) => {
                (work.found, work.findings) = Default::default();
                self.plan_rebuilds(config, &directive.rebuilds);
                self.prepare(config, sources, directive)
            }
            (Phase::Welcome { .. }, Stage::Prepared | Stage::Enrolled) if self.must_shed => {
                Job::Shed { is_room_short: self.is_room_short(config) }
            }
            _ => {
                let (stage, order) = match (phase, work.stage) {
                    (&Phase::Welcome { has_committed }, Stage::Prepared | Stage::Enrolled) => {
                        let late_copies = std::mem::take(&mut self.late_copies);
                        let refused =
                            directive.refused_request.as_ref().map(|(id, _)| *id).or(directive.experience.refused);
                        (
                            Stage::Welcomed,
                            CrewOrder::Welcome {
                                has_committed,
                                late_copies,
                                refused,
                                origin: directive.origin,
                                admitted_bytes: directive.experience.admitted_bytes,
                            },
                        )
                    }
                    (Phase::Start(router_places), Stage::Welcomed) => {
                        (Stage::Started, CrewOrder::Start(router_places.clone()))
                    }
                    (Phase::Finish, Stage::Started) => (Stage::Finishing, CrewOrder::Finish),
                    _ => return,
                };
                work.stage = stage;
                // Only the start needs them, and every later report would carry them.
                work.crew.router_places = Arc::default();
                return actions.push(Action::Crew(order));
            }
        };
        self.is_busy = true;
        actions.push(Action::Disk(work.epoch, job));
    }

    /// Plans the fetches, and returns the job that opens the store.
    #[inline(never)]
    fn prepare(&mut self, config: &Config, sources: &[u16], directive: &Directive) -> Job {
        // A late copy would send those again.
        let stocked = directive.catch_up.as_deref().map(CatchUp::sources).unwrap_or_default();
        let recorded = self.surveying.map_or(0, |commit| commit.processes);
        let save = self.save.filter(|_| sources.len() > recorded as usize).map(|at| {
            let has_copies = recorded != at.processes && at.processes == config.processes;
            let read = self.layout.ranks_read_by(config.machine, at.processes);
            let must_make_way = directive.commits.parity.must_make_way && self.owned.range(recorded..).next().is_none();
            let (note, whole_cover) = (self.save_note(config, &directive.commits), directive.commits.parity.whole);
            let uncommitted = self
                .kept
                .iter()
                .copied()
                .filter(|rank| !has_copies && sources.get(*rank as usize) == Some(&REBUILT) && *rank < recorded)
                .collect();
            Resumed {
                at,
                ranks: if has_copies { self.kept.clone() } else { read },
                uncommitted,
                note,
                whole_cover,
                must_make_way,
            }
        });
        let mut stands_in = false;
        for (rank, &source) in (0u32..).zip(sources) {
            let is_late =
                || directive.late_ranks.binary_search(&rank).is_ok() || self.may_copy_late(config, rank, source);
            if rank < recorded && !stocked.contains_key(&rank) && is_late() {
                stands_in |= source == config.machine;
                if self.layout.machine_of[rank as usize] != config.machine {
                    continue;
                }
                self.late_copies.push(rank);
            }
            let is_wanted = match save.as_ref().zip(rank.checked_sub(recorded)) {
                Some((save, rank)) => save.ranks.binary_search(&rank).is_ok(),
                // After a change of P, an old rank goes to the new one of the same remainder.
                None => self.kept.binary_search(&(rank % config.processes)).is_ok(),
            };
            if is_wanted && !self.owned.contains(&rank) && source != REBUILT {
                self.fetches.entry(source).or_default().push(rank);
            }
        }
        // Beneath a save, the commit's ranks stay where they are.
        self.must_shed = self.has_surplus(config) && !stands_in && save.is_none();
        Job::Open { processes: config.processes, save }
    }

    /// When a machine is lost, all wait for the one that has its ranks. So that sends each only to its heir, and itself
    /// keeps the second copy until the next commit. The heir's buddy gets the rank from the heir meanwhile. A source that has
    /// another machine's copies to take in needs the room, unless it has paired with the odd one of the list, for which
    /// every disk was sized.
    fn may_copy_late(&self, config: &Config, rank: u32, source: u16) -> bool {
        let (layout, is_plain) = (&*self.layout, self.adopted.is_some_and(|record| is_unchanged(config, record)));
        let lost = config.hosts.len() - layout.members.len();
        let has_room_for = |other: u16| lost == 1 && layout.buddy(source) == Some(other);
        is_plain && lost > 0 && layout.members.binary_search(&source).is_ok() && {
            let heir = layout.machine_of[rank as usize];
            layout.buddy(heir).is_some_and(|buddy| buddy != source)
                && layout.whereabouts.are_far_apart(heir, source)
                && layout.buddies.iter().all(|(other, buddy)| *buddy != source || has_room_for(*other))
        }
    }

    fn has_surplus(&self, config: &Config) -> bool {
        // A take-over is not held up by a folder that has not grown.
        let has_time = self.layout.members.len() == config.hosts.len() || !self.fetches.is_empty();
        let has_moved = |rank: &u32| self.kept.binary_search(rank).is_err();
        // Until a commit with a new P or a longer list, the user may go back to the old one.
        has_time && self.adopted.is_some_and(|record| is_unchanged(config, record)) && self.owned.iter().any(has_moved)
    }

    /// Whether a take-over has given it the copies of a machine that does not keep its own, as in a ring.
    fn is_room_short(&self, config: &Config) -> bool {
        let (layout, me) = (&*self.layout, config.machine);
        layout.members.len() < config.hosts.len()
            && layout.buddies.iter().any(|(other, buddy)| *buddy == me && layout.buddy(me) != Some(*other))
    }

    fn seal_if_whole(&self, epoch: Epoch, actions: &mut Vec<Action>) {
        if self.fetches.is_empty() && self.rebuilds.is_empty() {
            actions.push(Action::Disk(epoch, Job::Seal { ranks: self.kept.clone() }));
        }
    }

    fn settle(&mut self, epoch: Epoch, processes: u32, commits: &Commits, actions: &mut Vec<Action>) {
        if std::mem::replace(&mut self.committed, commits.committed) != commits.committed
            && let Some(point) = commits.committed
        {
            let job = if commits.kind_of(point).has_record() { Job::Settle } else { Job::SettleSave };
            actions.push(Action::Disk(epoch, job(commit_at(point, epoch, processes))));
        }
    }

    /// Takes part in the cycle of commits. One sync covers every cut that arrived during the last.
    fn commit(&mut self, config: &Config, work: &mut Work, directive: &Directive, actions: &mut Vec<Action>) {
        let Some(adopted) = self.adopted.filter(|_| work.stage >= Stage::Prepared) else { return };
        let (epoch, commits) = (work.epoch, directive.commits);
        let commit = |point| commit_at(point, epoch, config.processes);
        if std::mem::replace(&mut self.turn, commits.turn) != commits.turn {
            // A hold can overtake the release before it, whose order the ranks must not miss.
            actions.push(Action::Crew(CrewOrder::Release(commits.order)));
            if commits.turn % 2 == 1 {
                actions.push(Action::Crew(CrewOrder::Hold(commits.turn)));
            }
        }
        if std::mem::replace(&mut self.is_waived, commits.is_waived) != commits.is_waived {
            actions.push(Action::Crew(CrewOrder::Waive(commits.is_waived)));
        }
        if std::mem::replace(&mut self.is_dear, commits.is_dear) != commits.is_dear {
            actions.push(Action::Crew(CrewOrder::ShowDear(commits.is_dear)));
        }
        if std::mem::replace(&mut self.idle_time, commits.idle_time) != commits.idle_time {
            actions.push(Action::Crew(CrewOrder::Idled(commits.idle_time)));
        }
        self.settle(epoch, config.processes, &commits, actions);
        self.cover(config, work, commits.parity, actions);
        if std::mem::replace(&mut self.proposed, commits.proposed) != commits.proposed {
            let job = match commits.proposed.map(|point| (commits.kind_of(point).has_record(), commit(point))) {
                Some((false, save)) => Job::RecordSave(save, self.save_note(config, &commits)),
                cut => {
                    let record = Record { commit: cut.map(|(_, at)| at), machines: config.machines(), ..adopted };
                    Job::Record(record, directive.stake)
                }
            };
            actions.push(Action::Disk(epoch, job));
        }
        if self.has_unsynced_cuts && !self.is_syncing {
            (self.has_unsynced_cuts, self.is_syncing) = (false, true);
            actions.push(Action::Disk(epoch, Job::Sync));
        }
    }
}
