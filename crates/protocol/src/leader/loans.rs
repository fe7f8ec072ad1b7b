//! How an attempt gets ranks that only a machine which is left out still holds.
//!
//! Such a *lender* only reads its folder. It promises nothing and has no vote: the members choose the commit, and a rank
//! that is whole at that commit has the same bytes wherever it lies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hashferry_store::Commit;

use super::attempt::Works;
use super::{Attempt, Leader, Turn, covers, survey};
use crate::membership::Membership;
use crate::message::{Directive, Ident, Loan, Phase, Report, Setback, Surveyed, Work};
use crate::{Culprit, Fault, blame, recovery};

/// The lenders' machines, with the ranks that each has found whole.
pub type Loans = [(u16, Arc<Vec<u32>>)];

impl Leader {
    /// Call it while gathering. Machines that have proved too few may be enough with a new lender.
    pub(super) fn note_lenders(&mut self, now: Duration) {
        let able = self.membership.fresh(now, self.config.lull()).filter(|it| self.membership.may_lend(it, now));
        let lenders: Vec<_> = able.map(|report| report.from).collect();
        if self.too_few.is_empty() || lenders.iter().any(|lender| !self.lenders.contains(lender)) {
            self.too_few.clear();
            self.lenders = lenders;
        }
    }

    /// Those that may hand over ranks to these members. Machines that are left out for a cut are the last resort, since
    /// the cut's other end then stands idle too.
    pub(super) fn lenders_to(&self, members: &[Ident], now: Duration) -> Vec<Ident> {
        let lull = self.config.lull();
        let heard = self.membership.fresh(now, lull).map(|report| report.from);
        let cut_off = heard.filter(|agent| self.asks_cut_off && self.cut_since.contains_key(&agent.machine));
        let lenders: BTreeSet<_> = cut_off.chain(self.lenders.iter().copied()).collect();
        lenders.into_iter().filter(|lender| !members.contains(lender)).collect()
    }

    /// Call it when an attempt has proved too few. It may have missed one of them for the points, too.
    pub(super) fn forget_silent_lenders(&mut self, now: Duration) {
        self.lenders.retain(|lender| self.membership.silence(lender.machine, now) <= self.config.lull());
    }
}

impl Attempt {
    /// `None` until all that were asked have answered. One whose disk hangs has nothing to give.
    pub(super) fn loans(&self, asked: &[Ident], commits: Surveyed, membership: &Membership) -> Option<Box<Loans>> {
        let loan = |lender: &Ident| {
            let report = &membership.entries.get(&lender.machine)?.report;
            let ranks = report.loan.as_ref().filter(|loan| loan.survey == (self.epoch, commits))?.ranks.clone();
            Some((lender.machine, ranks.or_else(|| (report.disk_silence >= self.config.timeout).then(Arc::default))?))
        };
        asked.iter().map(loan).collect()
    }

    /// What a machine has found of a save for this attempt, once it has looked.
    pub(super) fn answer_of<'a>(&self, report: &'a Report, save: Commit) -> Option<&'a Loan> {
        let is_answer =
            |loan: &&Loan| (loan.survey.0, loan.survey.1.1) == (self.epoch, Some(save)) && loan.ranks.is_some();
        report.loan.as_deref().filter(is_answer)
    }

    /// Whether the members lack ranks that a machine may hold which has not been `asked`. A machine that is left out for being
    /// slow is not asked for what parity can rebuild.
    pub(super) fn must_ask_lenders(
        &mut self,
        ((commit, save), asked): (Surveyed, &[Ident]),
        (membership, works): (&Membership, &Works<'_>),
        directive: &Directive,
        now: Duration,
    ) -> bool {
        let Err(missing) = recovery::sources(survey::to_fetch(commit, save), works, &[]) else { return false };
        if let Some(save) = save.filter(|save| save.processes == commit.processes && asked.is_empty()) {
            let missing = missing.iter().filter_map(|number| number.checked_sub(commit.processes)).collect();
            if directive.spoilt_save == Some(save)
                || covers::plan_rebuilds(save, missing, &covers::of_members(works)).is_none()
            {
                self.ask_holders(save, membership, now);
            }
        }
        asked != self.lenders
    }

    /// Call it once the sources and the helpers are chosen. From then on, only the lenders among them matter.
    pub(super) fn take_up_loans(&mut self, sources: &[u16], Directive { notices, rebuilds, .. }: &mut Directive) {
        let used = BTreeSet::from_iter(sources.iter().chain(rebuilds.iter().flat_map(|rebuild| &rebuild.helpers)));
        self.used_lenders = self.lenders.iter().copied().filter(|lender| used.contains(&lender.machine)).collect();
        for &Ident { machine, .. } in &self.used_lenders {
            let ranks: Vec<_> = (0..).zip(sources).filter(|(_, it)| **it == machine).map(|(rank, _)| rank).collect();
            let host = self.config.host(machine);
            let ranks = if ranks.is_empty() { "a part of the parity".into() } else { recovery::name_ranks(&ranks) };
            notices.push(format!("{host} hands over {ranks}, which no other machine holds"));
        }
    }

    /// A member that would have to fetch from a lender which it is known not to reach.
    pub(super) fn find_cut_borrower(&self, sources: &[u16], membership: &Membership, now: Duration) -> Option<Turn> {
        let cuts = blame::cuts(&Vec::from_iter(membership.fresh(now, self.config.lull())));
        let mut ends = cuts.into_iter().flat_map(|(one, other, _)| [(one, other), (other, one)]);
        let (member, lender) = ends.find(|&(member, lender)| {
            let is_lent = |rank: u32| sources.get(rank as usize) == Some(&lender);
            !self.layout.members.contains(&lender) && self.layout.kept_by(member).into_iter().any(is_lent)
        })?;
        let why = format!("it cannot reach {}, which has the only copy of some ranks", self.config.host(lender));
        Some(Turn::StandAside(member, why))
    }

    /// Ends the attempt if it waits for a lender that is lost, or that a member cannot reach.
    pub(super) fn watch_lenders(
        &self,
        membership: &Membership,
        works: &[(&Report, &Work)],
        directive: &Directive,
        now: Duration,
    ) -> Option<Turn> {
        let awaited = match &directive.phase {
            Phase::Survey { lenders, .. } => lenders,
            Phase::Adopt(_) | Phase::Prepare(_) => &self.used_lenders,
            _ => return None,
        };
        let config = &*self.config;
        // One that has missed its leader for a while has ended its loan. A slow one is waited for, but no disk that hangs.
        let is_willing = |report: &Report| {
            let is_lending = report.loan.iter().any(|it| it.survey.0 == self.epoch);
            matches!(directive.phase, Phase::Survey { .. }) || (is_lending && report.disk_silence < config.timeout)
        };
        let stands_by = |lender: &Ident| {
            membership.fresh(now, config.timeout).any(|report| report.from == *lender && is_willing(report))
        };
        if !awaited.iter().all(stands_by) {
            return Some(Turn::Regroup);
        }
        // A silence may date from an earlier attempt, and each is to wait a timeout of its own.
        let is_cut = |&&(machine, silence): &&(u16, Duration)| {
            silence.min(now - self.began) >= config.timeout && awaited.iter().any(|lender| lender.machine == machine)
        };
        let (member, &(lender, _)) = works
            .iter()
            .find_map(|(report, _)| Some((report.from.machine, report.unreachable.iter().find(is_cut)?)))?;
        let detail =
            format!("its machine has the only copy of some ranks, and {} cannot reach it", config.host(member));
        let culprit =
            config.lost_machine(&crate::Layout::home(config), lender, directive.progress.round, Fault::CutOff);
        let count = directive.setback.as_ref().map_or(0, |setback| setback.count) + 1;
        Some(Turn::Fail(Setback { count, culprit: Culprit { detail, ..culprit }, is_crash: false }))
    }
}
