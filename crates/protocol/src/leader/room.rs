//! What a leader does when memory is short: it shares out the ranks by room, and only then waits or refuses.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Leader, Turn};
use crate::health::Sickness;
use crate::message::Ident;
use crate::placement::{Sharing, less_noise, need_bytes, place, tightest_bytes};
use crate::{Error, ErrorKind, Layout, Means};

impl Leader {
    pub(super) fn means_of(&self, members: &[Ident]) -> BTreeMap<u16, Means> {
        members.iter().map(|member| (member.machine, self.membership.entries[&member.machine].report.means)).collect()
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
    pub(super) fn lay_out(&self, members: &[Ident], now: Duration) -> Result<Layout, Error> {
        let means = self.means_to_use(members, now);
        let need_bytes = need_bytes(&means);
        let mut layout = place(&self.config, &means, self.sharing);
        if tightest_bytes(&layout, &means) < need_bytes {
            layout = place(&self.config, &means, Sharing::ByRoom);
        }
        let budget_bytes = tightest_bytes(&layout, &means);
        let is_first_verdict = members.len() == self.config.hosts.len() && !self.directive.experience.has_committed;
        if is_first_verdict && budget_bytes < need_bytes {
            let (need, budget) = (need_bytes.div_ceil(1 << 10), budget_bytes >> 10);
            let has = match means.values().any(|means| means.holds_folder) {
                true => "with a state folder held in memory the shares are equal, so the smallest host has",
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
    fn possible_budget_bytes(&self) -> u64 {
        let entries = &self.membership.entries;
        let allowed_bytes = entries.values().filter_map(|entry| entry.report.means.allowed_bytes).min();
        let unheard = Means { room_bytes: u64::MAX, allowed_bytes, ..Means::default() };
        let means_of = |machine| (machine, entries.get(&machine).map_or(unheard, |entry| entry.report.means));
        let all = (0..self.config.machines()).map(means_of).collect();
        tightest_bytes(&place(&self.config, &all, Sharing::ByRoom), &all)
    }

    /// What to do in place of `turn`, if that comes of memory which another layout or other machines would have.
    /// `None` is to try the same machines again, by room.
    pub(super) fn look_for_room(&mut self, turn: Turn) -> Option<Turn> {
        let Some(attempt) = &self.attempt else { return Some(turn) };
        let is_refusal = matches!(turn, Turn::End(Err(Error { kind: ErrorKind::Budget, .. })));
        let works = || self.membership.works(&attempt.members, attempt.epoch);
        let is_request_refused =
            matches!(turn, Turn::Regroup) && works().any(|(_, work)| work.crew.refused_request.is_some());
        let is_crowded = matches!(turn, Turn::Crowded(_));
        if !(is_refusal || is_request_refused || is_crowded) {
            return Some(turn);
        }
        let means = self.means_of(&attempt.members);
        let by_room = place(&self.config, &means, Sharing::ByRoom);
        // An heir may also be short of disk or files, and any wider spread can mend that.
        let helps = tightest_bytes(&by_room, &means) > tightest_bytes(&attempt.layout, &means)
            || (is_crowded && by_room != *attempt.layout);
        if self.sharing == Sharing::ByCores && helps {
            self.sharing = Sharing::ByRoom;
            self.directive.refused_request.take_if(|_| is_request_refused);
            return None;
        }
        // A machine that is away or left out may have the room, though no attempt has shown that yet.
        let possible_bytes = less_noise(self.possible_budget_bytes());
        let could_have_more = |machine: u16| {
            let ranks = attempt.layout.ranks_of(machine).len() as u32;
            means[&machine].budget_bytes(ranks) < possible_bytes.max(self.directive.experience.proven_budget_bytes)
        };
        match works().find(|(report, work)| work.crew.failure.is_some() && could_have_more(report.from.machine)) {
            Some((report, _)) if is_refusal => {
                let host = self.config.host(report.from.machine);
                Some(Turn::TooFew(format!("{host} has too little memory, and the others have none to spare")))
            }
            _ => Some(turn),
        }
    }

    /// Call it when an attempt first shows that it carries the job.
    pub(super) fn note_proven_budget(&mut self) {
        if let Some(attempt) = &self.attempt {
            let bytes = less_noise(tightest_bytes(&attempt.layout, &self.means_of(&attempt.members)));
            let proven_bytes = &mut self.directive.experience.proven_budget_bytes;
            *proven_bytes = bytes.max(*proven_bytes);
        }
    }
}
