//! Keeps track of the time that has passed, and of what each cut has cost.

use super::{Pacer, cheap_bytes, forecast, fullest_bytes, is_declined};
use crate::bounds::{FIRST_WAIT, LOSS_TARGET, RUN_PER_STALL, SHORT_LIFE};
use crate::message::{Commits, CrewView};
use crate::price::Price;
use crate::{Pace, Progress};
use hashferry_control::{Level, MAX_EXPOSURE, deposit_allowance};
use std::time::Duration;

impl Pacer {
    /// Accounts for the time since the last look.
    pub(super) fn keep_time(&mut self, crews: &[&CrewView], now: Duration) {
        let (held_before, idle_before) = (self.held.total, self.idle.total);
        self.held.look(crews.iter().any(|crew| !crew.held_back.is_empty()), now);
        self.idle.look(crews.iter().any(|crew| crew.is_idle), now);
        let (held, idle) = (self.held.total - held_before, self.idle.total - idle_before);
        let gap = now - std::mem::replace(&mut self.last_look, now);
        let running = gap.saturating_sub(held + idle);
        self.was_at_fault |= gap > LOSS_TARGET;
        self.unsaved.run(if self.is_at_fault || gap > LOSS_TARGET { Duration::ZERO } else { running });
        // A crash loses nothing of a wait for requests.
        self.safe_since = now.min(self.safe_since + idle);
        self.running_since = now.min(self.running_since + idle);
        self.credit.earn(running, self.price.cost);
        let deposit_time = crews.iter().map(|crew| crew.deposit_time).max().unwrap_or_default();
        let owed = deposit_time.min(deposit_allowance(now - self.began)).saturating_sub(self.deposit_time);
        self.credit.pay_for_deposits(owed);
        self.deposit_time += owed;
        self.credit.pay_for_wait(if self.was_at_fault || self.is_awaiting { Duration::ZERO } else { held });
        let rearmost = crews.iter().filter_map(|crew| crew.rearmost).min().map(|(safe_point, _)| safe_point);
        let last_cut = crews.iter().map(|crew| crew.last_cut).max().unwrap_or(0);
        if rearmost > Some(0) || last_cut > 0 {
            self.restored.get_or_insert(now);
        }
        self.steps.look(rearmost, last_cut, if self.was_at_fault { Duration::ZERO } else { running });
    }

    pub(super) fn note_commit(&mut self, commits: &mut Commits, crews: &[&CrewView], now: Duration) {
        commits.held_time = self.held.total;
        if self.is_awaiting || (self.pace == Pace::Timed && now - self.began < SHORT_LIFE) {
            self.gain = self.committed.saturating_sub(self.resumed_from);
        }
        let earlier = std::mem::replace(&mut self.safe_since, self.cutting_since.take().unwrap_or(now));
        self.level = commits.committed.map_or(Level::Commit, |point| point.level);
        self.was_awaited = commits.committed.is_some_and(|point| point.is_awaited);
        match self.level {
            Level::Commit => self.saved_work = Default::default(),
            Level::LocalSave => self.saved_work.time += self.safe_since.saturating_sub(earlier),
        }
        let ran_until = (self.running_since + MAX_EXPOSURE).clamp(self.safe_since, now);
        self.running_since = self.safe_since + if commits.is_waived { Duration::ZERO } else { now - ran_until };
        (self.latency, self.saved_bytes) = (now - self.safe_since, fullest_bytes(crews));
        if (self.is_awaiting && !commits.is_waived) || self.was_awaited {
            // The ranks have done little since the cut.
            (self.safe_since, self.running_since) = (now, now);
        }
        self.covering.note_save(self.committed, commits.order);
        self.was_forced = self.committed >= commits.order.any_from;
        if self.was_forced {
            self.forced_latency = self.latency;
        }
        let stall_so_far = crews.iter().map(|crew| crew.stall).max().unwrap_or_default();
        self.stall = stall_so_far.saturating_sub(std::mem::replace(&mut self.stall_so_far, stall_so_far));
        let bytes_so_far = crews.iter().map(|crew| crew.cut_bytes).max().unwrap_or(0);
        let bytes = bytes_so_far.saturating_sub(std::mem::replace(&mut self.cut_bytes_so_far, bytes_so_far));
        // A small cut holds the ranks up for less than its order does.
        let price = Price { cost: self.stall.max(std::mem::take(&mut self.ordering.total)), latency: self.latency };
        let is_telling = !std::mem::take(&mut self.was_at_fault);
        let all_copies = crews.iter().map(|crew| crew.copies).max_by_key(|(_, price)| (price.cost, price.latency));
        let earlier = std::mem::replace(&mut self.copies_so_far, all_copies.unwrap_or_default());
        if is_telling {
            let (copied_bytes, copies) =
                (self.copies_so_far.0.saturating_sub(earlier.0), self.copies_so_far.1.less(earlier.1));
            // Parity is made between two saves, and holds neither up.
            let latency = if self.level == Level::Commit { copies.latency } else { Duration::ZERO };
            self.prices.note(bytes, price.less(Price { latency, ..copies }));
            self.prices.note_copies(copied_bytes, copies);
        }
        self.credit.pay_for_cut(self.level, if is_telling { price.cost } else { Duration::ZERO });
        (self.was_put_off, self.has_foreseen_waiver) = (false, false);
        self.unsaved.note_commit(self.stall);
        self.steps.note_commit(self.stall);
        self.waiver.note_commit(self.latency, self.stall);
    }

    pub(super) fn measure(&mut self, commits: &mut Commits, crews: &[&CrewView], now: Duration) {
        self.keep_time(crews, now);
        let committed = commits.committed.map_or(0, |point| point.safe_point);
        if committed > std::mem::replace(&mut self.committed, committed) {
            self.note_commit(commits, crews, now);
        }
        self.choose_parity(crews);
        self.prices.write_speed = crews.iter().filter_map(|crew| crew.write_speed).min();
        // A cut that has been ordered is paid for, however the state grows meanwhile.
        let is_ordered = commits.order.any_from != u64::MAX && commits.order.any_from > committed;
        let is_ordered = is_ordered && !is_declined(commits.order, crews);
        if !is_ordered && !self.is_cutting() {
            let bytes = forecast(crews).any_cut_bytes.unwrap_or(0);
            let [price, hoped] = [self.prices, self.prices.hoped()]
                .map(|prices| prices.at(Level::Commit, bytes, self.unsent_bytes(crews)));
            (self.price, self.hoped_cost) = (price, price.cost.min(hoped.cost));
            self.local_price =
                self.local_price(bytes, price).filter(|_| !self.credit.covers_need(price.cost, self.hoped_cost));
            self.local_price = self.local_price.or(self.local_price_beside_slow_copies(bytes, price));
            if self.uses_parity() && !self.may_cover(commits, crews) {
                self.local_price = Some(self.prices.at(Level::LocalSave, bytes, 0));
            }
        }
        let cost = self.stall_so_far + self.deposit_time + self.held.total.saturating_sub(self.excused.total);
        self.waiver.weigh(cost, now - self.began, self.held.since.is_some() && self.excused.since.is_none());
        let is_held_up = self.is_paid_for(crews, now).is_some_and(|is_paid| !is_paid || self.lacks_disk(crews));
        self.was_put_off |= is_held_up && !self.is_cutting() && now - self.safe_since >= LOSS_TARGET / 4;
        self.has_foreseen_waiver |= self.foresees_waiver(is_ordered && !commits.order.is_far_off, now);
        let tenth = (now - self.began) / RUN_PER_STALL;
        let left = tenth.saturating_sub(cost.saturating_sub(FIRST_WAIT)).max(LOSS_TARGET / RUN_PER_STALL);
        let uncopied_bytes = crews.iter().map(|crew| crew.uncopied_bytes).max().unwrap_or(0);
        commits.is_dear = self.prices.at(Level::Commit, cheap_bytes(crews), uncopied_bytes).cost > left;
        commits.is_waived = self.waiver.is_given || self.has_foreseen_waiver || matches!(self.pace, Pace::Interval(_));
        if let Some(new) = crews.iter().filter_map(|crew| crew.progress).reduce(Progress::merge) {
            self.progress = match self.progress.filter(|[first, _]| first.0.work_total == new.work_total) {
                Some([first, last]) => Some([first, if new.work_done > last.0.work_done { (new, now) } else { last }]),
                None => Some([(new, now); 2]),
            };
        }
        if crews.iter().any(|crew| crew.last_cut > committed) {
            self.cutting_since.get_or_insert(now);
            self.unsaved.note_cut();
        }
        self.stranded_since =
            (self.held.since.is_some() && !self.is_cutting()).then(|| self.stranded_since.unwrap_or(now));
    }
}
