//! What a leader does about a slow machine: it names it, and takes its ranks and copies away once that pays.

use std::collections::BTreeMap;
use std::time::Duration;

use super::returns::Change;
use super::{Attempt, Leader, Turn};
use crate::bounds::{MAX_SLOW_MACHINES, MOVE_COMMIT_PATIENCE, PROBATION_TIMEOUTS};
use crate::health::Sickness;
use crate::membership::Membership;
use crate::message::{Ident, Report, Work};
use crate::placement::{most_ranks_a_core, place};
use crate::strain::{Cause, Delay, Gauged};
use crate::{Config, Culprit, Fault, Layout, Pace};

/// What is known of slow machines within one attempt.
#[derive(Default)]
pub struct Relief {
    /// The attempt's, when the accounts were last brought up to date.
    idle_time: Option<Duration>,
    remedies: BTreeMap<u16, Option<Remedy>>,
    /// The best that second copies have reached. The latest may have waited for the machine that a move leaves out.
    copy_speed: Option<u64>,
    /// The attempt has begun by moving ranks, and what that took is yet to be noted.
    has_moved_ranks: bool,
    /// That of a move, as last reckoned.
    price: Duration,
    /// The agents that were on probation for being slow as the attempt began, and when that was.
    left_out: (Vec<Ident>, Duration),
    /// The members that run only the ranks that cannot leave them.
    pub lightened: Vec<u16>,
    /// The machines whose ranks are to move at the next commit, and when to move them without one.
    moving: Option<(Vec<u16>, Duration)>,
}

struct Remedy {
    sickness: Sickness,
    /// The share of its ranks that the machine would keep.
    kept: f32,
    /// How many times as long the job would take as it does when all are well.
    crowding: f32,
    /// The machines that would get more ranks, and how many times as long each would then be busy.
    heirs: BTreeMap<u16, f32>,
}

impl Remedy {
    /// The share of the job's time that it would save. `staying` has the share for which each sound machine is busy.
    fn saving(&self, delay: Delay, staying: &BTreeMap<u16, f32>) -> f32 {
        let busiest = staying.values().copied().fold(f32::MIN_POSITIVE, f32::max);
        let heirs = self.heirs.iter().filter_map(|(heir, growth)| Some(growth * staying.get(heir)? / busiest));
        let crowding = heirs.fold(self.crowding, f32::max);
        // Every member's disk takes part in every commit, and one lost packet holds up a round.
        let is_in_vain = self.sickness == Sickness::SlowButNeeded && matches!(delay.cause, Cause::Disk | Cause::Loss);
        1.0 - ((1.0 - delay.share) * crowding).max(if is_in_vain { 1.0 } else { self.kept })
    }
}

impl Leader {
    /// Call it at least once a beat. Returns what is to end the attempt at once, if anything.
    pub(super) fn judge_members(&mut self, now: Duration) -> Option<Turn> {
        let span = now - std::mem::replace(&mut self.last_look, now);
        self.count_reserves(now);
        let holdups = self.note_holdups(span, now);
        let Some(mut attempt) = self.attempt.take() else {
            self.give_up_awaited(&holdups, span, now);
            return None;
        };
        let members = if self.directive.is_running() { self.note_strains(&mut attempt, span, now) } else { Vec::new() };
        self.name_the_slow(&attempt, now);
        self.note_savings(&mut attempt, &members, span, now);
        // No commit is to be waited for before the ranks run.
        let must_regroup = self.weigh_moves(&mut attempt, span, now) && !self.directive.is_running();
        let setback = self.give_up_unreachable(&attempt, &holdups, now);
        self.attempt = Some(attempt);
        setback.map(Turn::Fail).or(must_regroup.then_some(Turn::Regroup))
    }

    /// Returns the members that have been compared.
    fn note_strains(&mut self, attempt: &mut Attempt, span: Duration, now: Duration) -> Vec<Gauged> {
        let idle_time = self.directive.commits.idle_time;
        let idle_before = attempt.relief.idle_time.replace(idle_time);
        // The figures of a leader that has slept for longer say nothing of that time.
        let Some(idle_before) = idle_before.filter(|_| !span.is_zero() && span <= 2 * self.config.lull()) else {
            return Vec::new();
        };
        let (members, idle_time) = (self.gauged(attempt, now), idle_time.saturating_sub(idle_before));
        self.slowness.note(&members, span, idle_time, now);
        if attempt.relief.moving.is_none() {
            self.slowness.payoff.note(&members, span.saturating_sub(idle_time));
        }
        self.slowness.price = self.price_of_a_move(attempt);
        attempt.relief.price = self.slowness.price;
        members
    }

    /// A silent member's figures are of a time when the others still had work, so they cannot be compared.
    fn gauged(&self, attempt: &Attempt, now: Duration) -> Vec<Gauged> {
        let gauged = |(report, work): (&Report, &Work)| Gauged {
            machine: report.from.machine,
            strain: work.crew.strain,
            cores: report.means.cores,
            written_bytes: work.crew.disk_bytes,
        };
        let is_heard = |member: &Gauged| self.membership.silence(member.machine, now) <= self.config.lull();
        self.membership.works(&attempt.members, attempt.epoch).map(gauged).filter(is_heard).collect()
    }

    /// A machine keeps its first description, or every beat would bring news. It stays named during its probation,
    /// unless a member needs its place.
    fn name_the_slow(&mut self, attempt: &Attempt, now: Duration) {
        let (accounts, named) = (&self.slowness.accounts, &mut self.directive.slow);
        named.retain(|culprit| {
            accounts.get(&culprit.machine).is_some_and(|account| !account.is_clear())
                || self.membership.slowness_of(culprit.machine, now).is_some()
        });
        for (&machine, account) in accounts.iter() {
            let Some(delay) = account.complaint().filter(|_| named.iter().all(|it| it.machine != machine)) else {
                continue;
            };
            if named.len() == MAX_SLOW_MACHINES
                && let Some(oldest) =
                    named.iter().position(|it| attempt.layout.members.binary_search(&it.machine).is_err())
            {
                named.remove(oldest);
            }
            if named.len() < MAX_SLOW_MACHINES {
                let detail = format!("its machine {}", delay.describe(&self.config));
                let (rank, round) = (attempt.layout.first_rank(machine), self.directive.progress.round);
                named.push(self.config.culprit(rank, machine, round, Fault::Slow, detail));
            }
        }
    }

    fn note_savings(&mut self, attempt: &mut Attempt, members: &[Gauged], span: Duration, now: Duration) {
        let accounts = self.slowness.accounts.iter();
        let mut delays: Vec<_> = accounts.filter_map(|(machine, account)| Some((*machine, account.delay?))).collect();
        delays.sort_by(|(_, one), (_, other)| other.share.total_cmp(&one.share));
        let mut staying: BTreeMap<_, _> = members.iter().map(|it| (it.machine, it.strain.longest_runnable)).collect();
        delays.iter().for_each(|(machine, _)| _ = staying.remove(machine));
        for (machine, delay) in delays.into_iter().take(MAX_SLOW_MACHINES) {
            if !attempt.relief.remedies.contains_key(&machine) {
                let remedy = self.remedy(attempt, machine, now);
                attempt.relief.remedies.insert(machine, remedy);
            }
            let remedy = &attempt.relief.remedies[&machine];
            let (Some(remedy), Some(account)) = (remedy, self.slowness.accounts.get_mut(&machine)) else { continue };
            // A standstill has been charged in full.
            if !matches!(delay.cause, Cause::Standstill(_)) {
                account.note_saving(remedy.saving(delay, &staying), span, &self.slowness.payoff);
            }
        }
    }

    /// Returns whether a machine is to move that was not before.
    fn weigh_moves(&mut self, attempt: &mut Attempt, span: Duration, now: Duration) -> bool {
        let (hurdle, mut has_begun) = (self.slowness.hurdle(self.slowness.price, span), false);
        let at_risk = attempt.at_risk(now);
        let remedies = attempt.relief.remedies.iter();
        let cases: Vec<_> = remedies.filter_map(|(machine, it)| Some((*machine, it.as_ref()?.sickness))).collect();
        for (machine, sickness) in cases {
            let Some(account) = self.slowness.accounts.get_mut(&machine) else { continue };
            let may_join = attempt.relief.moving.as_ref().is_some_and(|(movers, _)| !movers.contains(&machine))
                && self.directive.slow.iter().any(|it| it.machine == machine);
            if account.is_worth_a_move(hurdle) || (may_join && account.is_worth_joining_a_move(hurdle)) {
                // The commit needs the slow machine too. It is awaited for as long as its work would take to do again.
                let patience = at_risk.saturating_sub(account.begin_move()).max(MOVE_COMMIT_PATIENCE);
                attempt.relief.moving.get_or_insert((Vec::new(), now + patience)).0.push(machine);
                attempt.relief.remedies.insert(machine, None);
                self.slowness.payoff.begin_move();
                self.put_on_probation(machine, sickness, now);
                has_begun = true;
            }
        }
        has_begun
    }

    pub(super) fn put_on_probation(&mut self, machine: u16, sickness: Sickness, now: Duration) {
        let case = (self.membership.entries[&machine].report.from, sickness);
        // Its return is another move, which must take only a small share of the time until then.
        let whole_seconds = Duration::from_secs(self.slowness.price.as_secs());
        self.membership.health.put_on_probation(case, self.config.timeout.max(whole_seconds), now);
    }

    /// Whether an attempt without this member could be laid out.
    pub(super) fn may_leave_out(&self, attempt: &Attempt, machine: u16, now: Duration) -> bool {
        self.remedy(attempt, machine, now).is_some_and(|remedy| remedy.sickness == Sickness::Slow)
    }

    /// For how long a move would stop the job. The buddy of a machine that leaves sends that one's ranks to the heirs, and
    /// its own to a new buddy. Second copies share their cores with the ranks, so an earlier move may show a better speed.
    fn price_of_a_move(&mut self, attempt: &mut Attempt) -> Duration {
        let crews = self.membership.works(&attempt.members, attempt.epoch).map(|(_, work)| &work.crew);
        // Where a save will do, nothing is copied first.
        let commits = u64::from(!attempt.makes_saves());
        let bytes = crews.map(|crew| crew.stored_bytes + commits * crew.uncopied_bytes).max().unwrap_or(0);
        let (restart, relief) = (attempt.restart_cost().unwrap_or_default(), &mut attempt.relief);
        if bytes > 0 && std::mem::take(&mut relief.has_moved_ranks) {
            self.slowness.last_move = Some((bytes, restart));
        }
        relief.copy_speed = relief.copy_speed.max(self.directive.experience.prices.copy_speed());
        let copying = relief.copy_speed.map_or(0.0, |speed| bytes as f64 / speed.max(1) as f64);
        let like_the_last = self
            .slowness
            .last_move
            .map_or(f64::INFINITY, |(earlier_bytes, took)| took.as_secs_f64() * bytes as f64 / earlier_bytes as f64);
        Duration::from_secs_f64(like_the_last.min(restart.as_secs_f64() + copying)).max(restart)
    }

    /// A machine is left out if the others can do without it. Otherwise it keeps its vote and its copies.
    fn remedy(&self, attempt: &Attempt, machine: u16, now: Duration) -> Option<Remedy> {
        let (config, layout) = (&*self.config, &*attempt.layout);
        if !config.may_move_ranks() {
            return None;
        }
        let all = self.means_of(&attempt.members);
        let mut rest = self.means_to_use(&attempt.members, now);
        let sickness = if config.can_do_without(layout, &[machine], self.sound_reserves) {
            rest.remove(&machine);
            Sickness::Slow
        } else {
            rest.get_mut(&machine)?.is_slow = true;
            Sickness::SlowButNeeded
        };
        let relieved = place(config, &rest, self.sharing(rest.len()));
        let kept = relieved.ranks_of(machine).len() as f32 / layout.ranks_of(machine).len().max(1) as f32;
        let crowding = most_ranks_a_core(&relieved, &all) / most_ranks_a_core(layout, &all);
        let loads = layout.loads();
        let growth = |(heir, load): (u16, u32)| {
            let ranks_a_core = |load: u32| (load as f32 / all[&heir].cores as f32).max(1.0);
            loads.get(&heir).filter(|old| **old < load).map(|old| (heir, ranks_a_core(load) / ranks_a_core(*old)))
        };
        let heirs = relieved.loads().into_iter().filter_map(growth).collect();
        (relieved != *layout).then_some(Remedy { sickness, kept, crowding: crowding.max(1.0), heirs })
    }

    /// Every commit passes through the leader, so one that is left out for being slow must not go on leading.
    pub(super) fn should_resign(&self, members: &[u16], now: Duration) -> bool {
        let me = self.config.machine;
        !members.contains(&me) && self.membership.slowness_of(me, now) == Some(Sickness::Slow)
    }

    /// Call it as an attempt begins.
    pub(super) fn note_slow_members(&mut self, attempt: &mut Attempt, now: Duration) {
        self.slowness.payoff.begin_attempt();
        let agents = self.membership.entries.values().map(|entry| entry.report.from);
        let is_slow = |agent: &Ident| self.membership.slowness_of(agent.machine, now) == Some(Sickness::Slow);
        attempt.relief.left_out = (agents.filter(is_slow).collect(), now);
        for member in &attempt.members {
            let host = self.config.host(member.machine);
            match self.membership.slowness_of(member.machine, now) {
                Some(Sickness::SlowButNeeded) => {
                    attempt.relief.lightened.push(member.machine);
                    let ranks = attempt.layout.ranks_of(member.machine).len();
                    self.directive.notices.push(format!("warning: {host} keeps the others waiting, but the job needs it. It now runs {ranks} of the ranks"));
                }
                // It may be here only to hand over the last copy of some ranks, so one more try follows the first commit.
                Some(_) => {
                    let account = self.slowness.accounts.entry(member.machine).or_default();
                    account.futile_moves = account.futile_moves.saturating_add(1);
                    if account.futile_moves == 1 {
                        attempt
                            .relief
                            .moving
                            .get_or_insert((Vec::new(), now + self.config.timeout))
                            .0
                            .push(member.machine);
                    }
                }
                None => {}
            }
        }
    }
}

impl Config {
    pub(super) fn may_move_ranks(&self) -> bool {
        self.pace != Pace::Never && self.placed.is_none() && self.anchored_ranks < self.processes
    }
}

impl Relief {
    /// Call it once the members have said which ranks they hold. A few that are mended say nothing of a move.
    pub fn note_survey(&mut self, layout: &Layout, works: &[(&Report, &Work)]) {
        let in_place = |(report, work): &(&Report, &Work)| {
            let found = work.found.iter().flat_map(|(_, ranks)| ranks.iter());
            found.filter(|rank| layout.machine_of.get(**rank as usize) == Some(&report.from.machine)).count()
        };
        let moved = layout.machine_of.len().saturating_sub(works.iter().map(in_place).sum());
        self.has_moved_ranks = 2 * moved * layout.members.len() >= layout.machine_of.len();
    }

    /// Whether a machine that was slow should wait for a move that is made anyway. Where many are slow by turns, their
    /// returns would else take much of the job's time.
    pub fn puts_off_return(&self, agent: Ident, now: Duration) -> bool {
        let (agents, since) = &self.left_out;
        agents.contains(&agent) && now - *since < self.price.saturating_mul(PROBATION_TIMEOUTS)
    }

    /// Why the ranks should be laid out anew from the next cut on.
    pub fn why_regroup(&self, config: &Config, membership: &Membership, now: Duration) -> Option<Change> {
        if let Some((machines, _)) = &self.moving {
            return Some(Change::to(format!("move the ranks of {}", config.name_hosts(machines))));
        }
        let served = self.lightened.iter().find(|machine| membership.slowness_of(**machine, now).is_none())?;
        Some(Change::to(format!("try {} with its own ranks again", config.host(*served))))
    }

    /// Whether a move has waited long enough for a commit. If another machine holds that up, it is dealt with first.
    pub fn is_overdue(&self, awaited: Option<&Culprit>, now: Duration) -> bool {
        self.moving.as_ref().is_some_and(|(machines, deadline)| {
            now >= *deadline && awaited.is_none_or(|culprit| machines.contains(&culprit.machine))
        })
    }
}
