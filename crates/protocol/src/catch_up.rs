//! How a machine copies the ranks that the next attempt will give it, while this one runs.
//!
//! It fills its [stock](hashferry_store::Stock) in passes, each of which brings what has changed since the last. That is no
//! part of any commit, so nothing waits for it, and no rule of voting knows of it.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use hashferry_store::{Epoch, Standing, is_disk_error, is_full};
use serde::{Deserialize, Serialize};

use crate::bounds::{LEAST_COPY_BYTES_PER_SECOND, LOSS_TARGET, QUICK_PASS};
use crate::message::{Directive, Ident, Report};
use crate::{Action, Config};

/// Some ranks, by the machine to copy them from.
pub type Wants = BTreeMap<u16, Vec<u32>>;

/// The leader's order. It stands until the attempt that it prepares has started.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct CatchUp {
    /// The attempt to copy from, and a count of its orders.
    pub id: (Epoch, u32),
    /// The agents that are to become members.
    pub joiners: Vec<Ident>,
    /// The members that are being drained.
    pub leavers: Vec<Ident>,
    /// Members may need new copies too.
    pub wants: BTreeMap<Ident, Wants>,
}

impl CatchUp {
    /// The machine that each of the copied ranks comes from.
    pub fn sources(&self) -> BTreeMap<u32, u16> {
        let wants = self.wants.values().flatten();
        wants.flat_map(|(source, ranks)| ranks.iter().map(|rank| (*rank, *source))).collect()
    }
}

/// How far a machine is with an order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    pub order: (Epoch, u32),
    /// It has been through all of its ranks twice. For a member, it is enough to have tried.
    pub has_repeated: bool,
    /// Its last pass has shown that the rest would not hold up the job.
    pub is_small: bool,
}

/// What a pass has brought.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Brought {
    /// The new bytes.
    pub bytes: u64,
    /// The time from each call to the first byte of its answer. That follows the distance, and not what is left to copy.
    pub calling: Duration,
}

/// How a pass has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PassEnd {
    /// It has asked every source.
    Whole(Brought),
    /// The next goes on from there.
    Broken,
    /// The disk lacks the room, or has failed.
    Unstored,
    /// It lacks the room beside a save, which can go only once an attempt has taken the machine in.
    CrowdedOut,
}

impl PassEnd {
    pub fn by(error: &io::Error, standing: &Standing) -> Self {
        match is_disk_error(error) {
            true if is_full(error) && standing.save.is_some() => Self::CrowdedOut,
            true => Self::Unstored,
            false => Self::Broken,
        }
    }
}

/// One machine's part.
#[derive(Default)]
pub struct Stocker {
    order: Option<(Epoch, u32)>,
    /// When the pass under way began.
    began: Option<Duration>,
    last_pass_time: Duration,
    next_pass: Duration,
    /// It has lately been slow to copy what the job had changed.
    lags_until: Duration,
    /// It copies no more ahead. A member's own commits come first, and any other machine has no room.
    has_given_up: bool,
    /// It has begun a pass since it last opened a store.
    has_stock: bool,
    /// Names each pass, since word of one that was ended may still come.
    passes: u64,
}

impl Stocker {
    /// Call it at each step.
    pub fn follow(
        &mut self,
        config: &Config,
        directive: &Directive,
        report: &mut Report,
        now: Duration,
        actions: &mut Vec<Action>,
    ) {
        report.is_behind = directive.behind.contains(&report.from) || (report.is_behind && !directive.is_running());
        let order = directive.catch_up.as_deref().filter(|order| Some(order.id.0) == directive.epoch);
        let own = order.and_then(|order| Some((order.id, order.wants.get(&report.from)?)));
        if std::mem::replace(&mut self.order, own.map(|(id, _)| id)) != self.order {
            (report.lag, self.next_pass, self.has_given_up) = (None, now, false);
            self.end_pass(actions);
        }
        let work = report.work.as_ref().filter(|_| directive.is_running());
        self.has_given_up |= work.is_some_and(|work| work.crew.is_disk_tight || config.means.holds_folder);
        // Any other machine has no better use for its room, and may be asked again.
        if work.is_some() && (own.is_none() || self.has_given_up) && std::mem::take(&mut self.has_stock) {
            self.end_pass(actions);
            actions.push(Action::DropStock);
        }
        let Some((order, wants)) = own else { return };
        match self.began {
            _ if self.has_given_up => {
                report.lag = Some(Lag { order, has_repeated: true, is_small: report.work.is_none() })
            }
            None if now >= self.next_pass => {
                (self.began, self.has_stock, self.passes) = (Some(now), true, self.passes + 1);
                actions.push(Action::BeginPass { number: self.passes, epoch: order.0, wants: wants.clone() });
            }
            // What the last one has shown no longer holds.
            Some(began) if now - began > QUICK_PASS.max(2 * self.last_pass_time) => {
                report.lag.iter_mut().for_each(|lag| lag.is_small = false);
            }
            _ => {}
        }
    }

    fn end_pass(&mut self, actions: &mut Vec<Action>) {
        actions.extend(self.began.take().map(|_| Action::EndPass));
    }

    pub fn note_pass(&mut self, config: &Config, number: u64, end: PassEnd, report: &mut Report, now: Duration) {
        let Some((order, began)) = self.order.zip(self.began.take_if(|_| number == self.passes)) else { return };
        let (time, has_repeated) = (now - began, report.lag.is_some());
        (self.last_pass_time, self.next_pass) = (time, now + config.lull());
        match end {
            PassEnd::Whole(Brought { bytes, calling }) => {
                let time = time.saturating_sub(calling);
                // If the job rewrites much, passes stay long on any link. On a bad one, those between two cuts are quick.
                let is_quick = time <= QUICK_PASS;
                if has_repeated && !is_quick && is_crawling(bytes, time) {
                    self.lags_until = now + 2 * LOSS_TARGET;
                }
                let is_small = (is_quick || has_repeated) && now >= self.lags_until;
                report.lag = Some(Lag { order, has_repeated, is_small });
            }
            PassEnd::CrowdedOut => self.has_given_up = true,
            _ if report.work.is_some() && end == PassEnd::Unstored => self.has_given_up = true,
            _ if report.work.is_some() => report.lag = Some(Lag { order, has_repeated, is_small: false }),
            _ => report.lag.iter_mut().for_each(|lag| lag.is_small = false),
        }
    }
}

/// Whether copying at this speed is worse than doing without the machine.
pub fn is_crawling(bytes: u64, time: Duration) -> bool {
    (bytes as f64) < LEAST_COPY_BYTES_PER_SECOND * time.as_secs_f64()
}
