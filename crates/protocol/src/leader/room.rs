//! What a leader does when memory is short: it shares out the ranks by room, and only then waits or refuses.

use std::collections::BTreeMap;
use std::time::Duration;

use super::seating::Seating;
use super::{Leader, Turn};
use crate::bounds::{FEW_BYSTANDERS, PROBATION_TIMEOUTS};
use crate::health::Sickness;
use crate::message::{Ident, Report};
use crate::placement::{Sharing, less_noise, need_bytes, tightest_bytes};
use crate::{Error, ErrorKind, Layout, Means, blame};

impl Leader {
    pub(super) fn means_of(&self, members: &[Ident]) -> BTreeMap<u16, Means> {
        members.iter().map(|member| (member.machine, self.membership.entries[&member.machine].report.means)).collect()
    }

    /// While a machine asks to leave, the rest count with no more room than they have now.
    fn lower_for_a_drain(&self, mut all: BTreeMap<u16, Means>) -> BTreeMap<u16, Means> {
        for (machine, means) in all.iter_mut().filter(|_| self.directive.asks_for_room) {
            let present_bytes = self.membership.entries[machine].report.present_room_bytes;
            means.room_bytes = means.room_bytes.min(present_bytes.unwrap_or(u64::MAX));
        }
        all
    }

    /// The same, with the slow ones marked that the job cannot leave out.
    pub(super) fn means_to_use(&self, members: &[Ident], now: Duration) -> BTreeMap<u16, Means> {
        let mut all = self.means_of(members);
        for (machine, means) in &mut all {
            means.is_slow = self.membership.slowness_of(*machine, now) == Some(Sickness::SlowButNeeded);
        }
        all
    }

    /// Fails if all machines together are known to be too small. If some are away, it is for the ranks to find out,
    /// since a job that is built may need less than its peak.
    pub(super) fn lay_out(&mut self, members: &[Ident], now: Duration) -> Result<Layout, Error> {
        let mut means = self.means_to_use(members, now);
        // A drain goes by the job's peak, which no attempt need show in time.
        let is_drain = self.directive.asks_for_room
            && members.iter().all(|member| !self.membership.entries[&member.machine].report.wants_to_leave)
            && members.len() < self.config.hosts.len();
        let mut peak_bytes = 0;
        if is_drain {
            (means, peak_bytes) = (self.lower_for_a_drain(means), self.directive.stake.need_bytes);
        }
        let need_bytes = need_bytes(&means);
        let mut layout = self.seating.place(&self.config, &means, self.sharing(means.len()));
        if tightest_bytes(&layout, &means) < need_bytes.max(peak_bytes) {
            layout = self.by_room(&means);
        }
        if tightest_bytes(&layout, &means) < need_bytes && self.call_on_spares(&means) {
            layout = self.by_room(&means);
        }
        let budget_bytes = tightest_bytes(&layout, &means);
        let is_first_verdict = members.len() == self.config.hosts.len()
            && self.seating.bystanders.is_empty()
            && !self.directive.experience.has_committed;
        if is_first_verdict && budget_bytes < need_bytes {
            let (need, budget) = (need_bytes.div_ceil(1 << 10), budget_bytes >> 10);
            let has = match means.values().any(|means| means.holds_folder) {
                true => "with a state folder held in memory the shares are equal, so the smallest host has",
                false if self.config.arrangement.spares > 0 => "without their spares, the hosts together have",
                false => "the hosts together have",
            };
            let message =
                format!("the job does not fit in memory: a process needs {need} KiB, and {has} {budget} for each");
            return Err(Error::new(ErrorKind::Budget, message));
        }
        let is_unforeseen = |home: Layout| layout.machine_of != home.machine_of || layout.buddies != home.buddies;
        if is_first_verdict && is_unforeseen(Layout::home(&self.config)) {
            self.check_disks(&layout, &means)?;
        }
        Ok(layout)
    }

    pub(super) fn sharing(&self, members: usize) -> Sharing {
        if members <= self.most_crowded { Sharing::ByRoom } else { Sharing::ByCores }
    }

    pub(super) fn by_room(&self, means: &BTreeMap<u16, Means>) -> Layout {
        self.seating.place(&self.config, means, Sharing::ByRoom)
    }

    fn is_accepted(&self) -> bool {
        let mut seats = self.membership.entries.values().flat_map(|entry| &entry.report.standing.seats);
        seats.any(|it| it.has_history() && (it.tenure.stake.is_admitted || !it.tenure.stake.covers_build))
    }

    /// A new job must fit without its spares, but one that has been accepted does not stop while they could help.
    fn call_on_spares(&mut self, means: &BTreeMap<u16, Means>) -> bool {
        if self.seating.uses_spares || !self.is_accepted() {
            return false;
        }
        let without_bytes = tightest_bytes(&self.by_room(means), means);
        self.seating.uses_spares = true;
        self.seating.uses_spares = tightest_bytes(&self.by_room(means), means) > without_bytes;
        self.seating.uses_spares
    }

    /// Whether these machines are known to lack the memory that the job has needed. An attempt would show that too late
    /// to keep a machine that asks to leave, since ranks can start and wait with far less.
    pub(super) fn are_too_small(&self, reports: &[&Report]) -> bool {
        let means = self.lower_for_a_drain(self.means_of(&Vec::from_iter(reports.iter().map(|report| report.from))));
        let need_bytes =
            self.directive.stake.need_bytes.min(self.possible_budget_bytes(self.seating.uses_spares)).max(1);
        means.values().map(|means| means.room_bytes / need_bytes).sum::<u64>() < self.config.processes.into()
    }

    /// Whether each rank can have as much on these machines as on all.
    pub(super) fn keep_the_budget(&self, members: &[Ident]) -> bool {
        let means = self.lower_for_a_drain(self.means_of(members));
        let possible_bytes = less_noise(self.possible_budget_bytes(self.seating.uses_spares));
        !means.is_empty() && tightest_bytes(&self.by_room(&means), &means) >= possible_bytes
    }

    /// Each launcher has checked its disk for equal shares only.
    pub(super) fn check_disks(&self, layout: &Layout, means: &BTreeMap<u16, Means>) -> Result<(), Error> {
        for (&machine, means) in means {
            let (host, kept) = (self.config.host(machine), layout.kept_by(machine).len() as u64);
            if let Some(most) = means.most_ranks_kept.filter(|most| kept > *most) {
                let message = format!(
                    "too little disk: with the ranks shared out by free memory and their copies kept apart, {host} keeps \
                     the commits of {kept}, and has room for {most}; choose another --dir"
                );
                return Err(Error::new(ErrorKind::Limit, message));
            }
        }
        Ok(())
    }

    /// The most that the tightest rank could have with every machine there. One that was never heard may be of any size.
    fn possible_budget_bytes(&self, uses_spares: bool) -> u64 {
        let entries = &self.membership.entries;
        let allowed_bytes = entries.values().filter_map(|entry| entry.report.means.allowed_bytes).min();
        let unheard = Means { room_bytes: u64::MAX, allowed_bytes, ..Means::default() };
        let means_of = |machine| (machine, entries.get(&machine).map_or(unheard, |entry| entry.report.means));
        let all = (0..self.config.machines()).map(means_of).collect();
        let mut seating = Seating::default();
        seating.uses_spares = uses_spares;
        tightest_bytes(&seating.place(&self.config, &all, Sharing::ByRoom), &all)
    }

    /// What to do in place of `turn`, if that comes of room which another layout or other machines would have.
    /// `None` is to try the same machines again, in another layout.
    pub(super) fn look_for_room(&mut self, turn: Turn, now: Duration) -> Option<Turn> {
        let Some(attempt) = &self.attempt else { return Some(turn) };
        let is_refusal = matches!(turn, Turn::End(Err(Error { kind: ErrorKind::Budget, .. })));
        let works = || self.membership.works(&attempt.members, attempt.epoch);
        let is_request_refused =
            matches!(turn, Turn::Regroup) && works().any(|(_, work)| work.crew.refused_request.is_some());
        let is_crowded = matches!(turn, Turn::Crowded(_));
        if !(is_refusal || is_request_refused || is_crowded) {
            return Some(turn);
        }
        let failures: Vec<_> =
            works().filter_map(|(report, work)| Some((report.from.machine, work.crew.failure.clone()?))).collect();
        self.unmet_request = works().find_map(|(_, work)| work.crew.refused_request.clone());
        let (means, layout) = (self.means_of(&attempt.members), attempt.layout.clone());
        let has_sick = !attempt.sick.is_empty();
        // A request is refused only if no machine could give it more.
        let refused_request = self.directive.refused_request.take_if(|_| is_request_refused);
        let by_room = self.by_room(&means);
        // An heir may also be short of disk or files, and any wider spread can mend that.
        let helps =
            tightest_bytes(&by_room, &means) > tightest_bytes(&layout, &means) || (is_crowded && by_room != *layout);
        if (self.sharing(means.len()) == Sharing::ByCores && helps)
            || (!is_request_refused && self.call_on_spares(&means))
        {
            self.most_crowded = self.most_crowded.max(means.len());
            return None;
        }
        // A machine that asks to leave may have the room, or the end of a cut that was left out.
        let here = Vec::from_iter(self.membership.fresh(now, self.config.lull()));
        let has_leaver = here.iter().any(|it| it.wants_to_leave && !means.contains_key(&it.from.machine));
        let has_cut = !blame::cuts(&here).is_empty();
        if has_sick && is_crowded && (has_leaver || (has_cut && !std::mem::replace(&mut self.has_swapped_ends, true))) {
            return Some(turn);
        }
        self.seating.needs_sick |= has_sick;
        if has_sick || (is_crowded && self.relieve_full_machines(&failures, now)) {
            return None;
        }
        // A machine that is away or left out may have the room, though no attempt has shown that yet.
        let possible_bytes = self.possible_budget_bytes(is_refusal && self.is_accepted());
        // Free memory is rough, but `--memory` is not, and a ladder needs all of it.
        let is_given = means.values().any(|means| means.allowed_bytes == Some(possible_bytes));
        let possible_bytes = if is_given { possible_bytes } else { less_noise(possible_bytes) }
            .max(self.directive.experience.proven_budget_bytes);
        let could_have_more =
            |machine: u16| means[&machine].budget_bytes(layout.ranks_of(machine).len() as u32) < possible_bytes;
        let may_wait = is_refusal || (is_request_refused && means.len() < self.config.hosts.len());
        if let Some((machine, _)) = failures.iter().find(|(machine, _)| may_wait && could_have_more(*machine)) {
            let host = self.config.host(*machine);
            return Some(Turn::TooFew(format!("{host} has too little memory, and the others have none to spare")));
        }
        let is_bound_by_room = |machine: &u16| {
            Some(means[machine].budget_bytes(layout.ranks_of(*machine).len() as u32)) != means[machine].allowed_bytes
        };
        let outgrown =
            failures.iter().find(|(machine, error)| error.kind == ErrorKind::Budget && is_bound_by_room(machine));
        if let Some(why) = outgrown.filter(|_| !is_crowded).and_then(|(_, error)| self.wait_for_hosts(error)) {
            return Some(Turn::TooFew(why));
        }
        refused_request.into_iter().for_each(|request| self.directive.refused_request = Some(request));
        Some(turn)
    }

    /// Puts off a refusal for lack of memory, if the user has asked for that. Returns why the job waits.
    pub(super) fn wait_for_hosts(&mut self, refusal: &Error) -> Option<String> {
        let time = self.config.wait_for_hosts.filter(|_| self.config.why_no_growth().is_none())?;
        self.directive.shortage = Some(refusal.clone());
        Some(format!("the job has outgrown the memory of its hosts, and waits {time:?} for more hosts to --join"))
    }

    /// One heir that lacks disk or files does not speak for the others. But no machine gives way to one that asks to leave.
    fn relieve_full_machines(&mut self, failures: &[(u16, Error)], now: Duration) -> bool {
        let is_voluntary = self.membership.entries.values().any(|entry| entry.report.wants_to_leave && !entry.is_gone)
            || !self.directive.slow.is_empty();
        let (seating, config) = (&mut self.seating, &*self.config);
        let is_too_long =
            now - *seating.search_began.get_or_insert(now) > config.timeout.saturating_mul(PROBATION_TIMEOUTS);
        if is_voluntary || (is_too_long && seating.bystanders.len() >= FEW_BYSTANDERS) {
            return false;
        }
        let full = failures.iter().filter(|(_, error)| error.kind == ErrorKind::Limit);
        full.filter(|(machine, error)| seating.stand_aside(config, *machine, error.message.clone())).count() > 0
    }

    /// Call it when an attempt first shows that it carries the job.
    pub(super) fn note_proven_layout(&mut self) {
        if let Some(attempt) = &self.attempt {
            let bytes = less_noise(tightest_bytes(&attempt.layout, &self.means_of(&attempt.members)));
            let proven_bytes = &mut self.directive.experience.proven_budget_bytes;
            *proven_bytes = bytes.max(*proven_bytes);
            for machine in attempt.away() {
                self.slowness.accounts.entry(machine).and_modify(|account| account.futile_moves = 0);
            }
            (self.proven_layout, self.seating.search_began) = (Some(attempt.layout.clone()), None);
        }
    }
}
