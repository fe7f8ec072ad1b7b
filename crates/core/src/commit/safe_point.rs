//! Passes a safe point: obeys the agents' orders there, and decides whether a cut is made.

use super::rehearsal::DescribePlace;
use super::{Commits, Save};
use crate::Result;
use crate::admission::Admission;
use crate::agent::Agent;
use crate::bounds::RESIDENT_CHECK;
use crate::layers::Layers;
use crate::link::{Label, Supervisor};
use crate::round::Rounds;
use hashferry_control::{BoardEntry, Level, Order};
use std::time::{Duration, Instant};

/// The kinds of safe point. Images at one kind are alike in size.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    Ordinary,
    Cheap,
    Awaited,
}

/// Who compares what the ranks must have alike at a cut.
pub(crate) enum Comparison {
    /// They wait for each other there anyway, and can name what differs.
    ByRanks,
    ByAgents {
        safe_point: u64,
    },
}

/// What a rank does after a safe point.
pub(crate) enum Onward {
    GoOn,
    /// A rehearsal stops here.
    Exit,
}

/// One safe point as a rank passes it, with all that a cut there is made from.
pub(crate) struct SafePoint<'w> {
    pub commits: &'w mut Commits,
    pub rounds: &'w mut Rounds,
    pub layers: &'w Layers,
    pub admission: &'w mut Admission,
    pub occasion: Occasion,
    /// Refuses state that no image may hold.
    pub check: &'w dyn Fn(&mut Rounds, Comparison) -> Result<()>,
    /// When the rank came to it.
    pub now: Instant,
}

impl SafePoint<'_> {
    /// `save` names the solver's regions, and runs only if they are needed.
    pub fn pass<'a>(&mut self, place: DescribePlace<'_>, save: impl FnOnce(&Layers, &mut Save<'a>)) -> Result<Onward> {
        let Some(is_due) = self.need_for_regions()? else { return Ok(Onward::GoOn) };
        let (began, save) = (Instant::now(), Save::of(|regions| save(self.layers, regions)));
        self.pass_with(save, place, began, is_due)
    }

    /// `began` is when the solver was asked for its regions.
    pub(super) fn pass_with(
        &mut self,
        save: Save<'_>,
        place: DescribePlace<'_>,
        began: Instant,
        is_due: bool,
    ) -> Result<Onward> {
        // The save now lives no longer than the layers.
        let mut save = save;
        save.shelves.extend(Some(self.layers.arena.shelf()?).filter(|_| !save.omits_layers));
        self.commits.leave_out_lost_regions(&mut save);
        self.commits.note_kept(&save)?;
        if self.admission.is_on_trial() {
            self.admission.note_image(save.given_bytes() as u64 + save.shelved_bytes());
        }
        if self.wants_forecast() {
            self.commits.forecast(&save, self.occasion, began);
        }
        let is_due = is_due && !self.declines_order(&save)?;
        let stops = self.commits.rehearse(self.rounds, &save, place)?;
        if is_due || stops {
            let names_its_regions = self.commits.owner.is_none() && !self.commits.has_steps;
            save.check_values_can_be_read(if names_its_regions { &self.commits.readers } else { &[] })?;
            let comparison = match stops || self.commits.every_rounds.is_some() {
                true => Comparison::ByRanks,
                false => Comparison::ByAgents { safe_point: self.commits.safe_point },
            };
            (self.check)(self.rounds, comparison)?;
            self.cut_image(save, stops || self.occasion == Occasion::Awaited)?;
        }
        if stops { self.commits.stop_rehearsal().map(|()| Onward::Exit) } else { Ok(Onward::GoOn) }
    }

    /// One step can make the state many times as large as the forecast by which its cut was ordered.
    pub(super) fn declines_order(&mut self, save: &Save<'_>) -> Result<bool> {
        let most_bytes = self.commits.most_cut_bytes.take().filter(|_| self.occasion != Occasion::Awaited);
        let Some(most_bytes) = most_bytes else { return Ok(false) };
        let mut sums = [self.commits.forecast(save, self.occasion, Instant::now()), most_bytes];
        self.rounds.all_reduce(&mut sums, u64::saturating_add)?;
        let is_too_large = sums[0] > sums[1];
        if is_too_large {
            self.commits.agent().board_entry.show_declined(self.commits.obeyed_order);
        }
        Ok(is_too_large)
    }

    /// Passes a safe point. If its regions must be looked at, returns whether they must be stored too.
    pub(super) fn need_for_regions(&mut self) -> Result<Option<bool>> {
        if self.occasion == Occasion::Awaited {
            // A wait for a partner can be named if it never ends, and a wait for the agent cannot.
            return self.reach_safe_point()?.map(|_| meet_for_commit(self.rounds).map(|()| true)).transpose();
        }
        let (is_due, commits) = (self.image_is_due()?, &self.commits);
        let is_watched = commits.rehearsal.is_some() || commits.regions.0.iter().any(|(_, stored)| stored.is_settled);
        Ok((is_due || is_watched || self.admission.is_on_trial() || self.wants_forecast()).then_some(is_due))
    }

    /// Only the default pace goes by cost.
    pub(super) fn wants_forecast(&self) -> bool {
        self.commits.enabled
            && self.commits.every_rounds.is_none()
            && self.commits.forecasts.is_due(self.occasion, self.now)
    }

    /// Returns whether the agents order a cut here, or `None` if none can be made.
    pub(super) fn reach_safe_point(&mut self) -> Result<Option<bool>> {
        self.rounds.links.check_no_round_is_unfinished()?;
        let is_first = !self.commits.needs_old_ranks && !std::mem::replace(&mut self.commits.is_under_way, true);
        if is_first {
            self.commits.check_no_shelf_is_lost(self.rounds)?;
            self.commits.check_values_were_found()?;
            self.commits.check_old_state_was_read(self.rounds)?;
            self.commits.report_what_was_read()?;
        }
        let is_near_budget = self.admission.is_near_budget();
        let commits = &mut *self.commits;
        let Some(agent) = &commits.agent else { return Ok(None) };
        agent.board_entry.show_near_budget(is_near_budget);
        commits.leash.wait_for_slack();
        // What a resumed rank does before its first safe point is mostly reading its state back.
        if is_first && commits.resumed_round.is_some() {
            commits.rest();
        }
        if commits.checked_time.is_none_or(|time| self.now - time > RESIDENT_CHECK) {
            commits.checked_time = Some(self.now);
            commits.budget.shed_code();
            commits.agent().check()?;
            commits.budget.check_resident_size()?;
        }
        // Rounds that a journal repeats are committed already.
        if !commits.enabled || self.rounds.round < commits.last_cut_round {
            return Ok(None);
        }
        let order = commits.reach(self.occasion, self.now)?;
        let from =
            if self.occasion == Occasion::Ordinary { order.any_from } else { order.cheap_from.min(order.any_from) };
        let is_ordered = order.number > commits.obeyed_order && commits.safe_point >= from;
        if is_ordered {
            (commits.obeyed_order, commits.most_cut_bytes) = (order.number, order.most_bytes);
        }
        commits.level = if is_ordered { order.level_at(commits.safe_point) } else { Level::Commit };
        Ok(Some(is_ordered))
    }
}

impl Commits {
    pub(super) fn agent(&self) -> &Agent {
        self.agent.as_ref().expect("commits are on")
    }

    /// Arrives at the next safe point, and returns the order in force once the rank may go on.
    pub(super) fn reach(&mut self, occasion: Occasion, now: Instant) -> Result<Order> {
        self.safe_point += 1;
        self.exposure.run_until(self.clock(now));
        let agent = self.agent.as_ref().expect("commits are on");
        let is_bounded = self.every_rounds.is_none() && occasion != Occasion::Awaited;
        let mut must_wait = |board_entry: &BoardEntry, order| {
            is_bounded
                && self.exposure.must_wait(board_entry.committed(), order, self.obeyed_order)
                && !board_entry.has_waiver()
        };
        match agent.board_entry.reach(self.safe_point) {
            Some(order) if !must_wait(&agent.board_entry, order) => Ok(order),
            _ => agent.wait_at(self.safe_point, &mut must_wait).inspect(|_| self.rest()),
        }
    }

    /// It stands still while the job waits for a request.
    pub(super) fn clock(&self, now: Instant) -> Duration {
        (now - self.join_time).saturating_sub(self.agent().board_entry.idle_time())
    }

    /// The time since the last safe point was no work that a crash could lose.
    pub(super) fn rest(&mut self) {
        self.exposure.rest_until(self.clock(Instant::now()));
    }
}

/// A barrier that cannot pair with one of the solver's.
pub(crate) fn meet_for_commit(rounds: &mut Rounds) -> Result<()> {
    rounds.all_reduce::<[u8; Label::COMMIT_WIDTH]>(&mut [], |mine, _| mine)
}
