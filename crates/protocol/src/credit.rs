//! What saving may still cost. Ranks earn it with their running time, at a tenth.

use std::time::Duration;

use hashferry_control::Level;

use crate::bounds::{DOUBTFUL_COST, FIRST_WAIT, LOSS_TARGET, RUN_PER_STALL, UNFORESEEN_COST};

pub struct Credit {
    /// For any cut. One interval's worth is given in advance, since a cut also serves the interval after it.
    earned: Account,
    /// The same with all of [`FIRST_WAIT`] in advance, and less the waits for commits. On a busy machine, like cuts differ
    /// several times in cost, so this keeps the bound until they have proved too dear.
    margin: Account,
}

struct Account {
    balance: Duration,
    /// What was spent beyond that. It is taken from what later cuts leave over, and so puts none off.
    debt: Duration,
}

impl Account {
    fn new(balance: Duration) -> Self {
        Self { balance, debt: Duration::ZERO }
    }

    fn earn(&mut self, running: Duration, most: Duration) {
        self.balance = (self.balance + running / RUN_PER_STALL).min(most);
    }

    fn pay(&mut self, cost: Duration) {
        let owed = self.debt + cost;
        (self.balance, self.debt) =
            (self.balance.saturating_sub(owed), owed.saturating_sub(self.balance).min(FIRST_WAIT));
    }
}

impl Credit {
    pub fn new() -> Self {
        Self { earned: Account::new(LOSS_TARGET / RUN_PER_STALL), margin: Account::new(FIRST_WAIT) }
    }

    /// More than usual can be saved up for a cut of this `cost`.
    pub fn earn(&mut self, running: Duration, cost: Duration) {
        self.earned.earn(running, FIRST_WAIT.max(cost));
        self.margin.earn(running, FIRST_WAIT);
    }

    /// What was saved up for a dear commit goes with the work that a commit has made safe.
    pub fn pay_for_cut(&mut self, level: Level, cost: Duration) {
        self.earned.pay(cost);
        self.margin.pay(cost);
        if level == Level::Commit {
            self.earned.balance = self.earned.balance.min(FIRST_WAIT);
        }
    }

    pub fn pay_for_deposits(&mut self, time: Duration) {
        self.earned.balance = self.earned.balance.saturating_sub(time);
        self.pay_for_wait(time);
    }

    pub fn pay_for_wait(&mut self, time: Duration) {
        self.margin.balance = self.margin.balance.saturating_sub(time);
    }

    /// The most that a cut which was ordered at this cost may turn out to have.
    pub fn most_for(&self, cost: Duration) -> Duration {
        let foreseen = cost.max(self.earned.balance);
        let spare = self.margin.balance.saturating_sub(foreseen.min(DOUBTFUL_COST));
        foreseen + spare.clamp(*UNFORESEEN_COST.start(), *UNFORESEEN_COST.end())
    }

    pub fn covers(&self, cost: Duration) -> bool {
        self.earned.balance >= cost
    }

    /// For a cut that the bound needs only if steps grow. It must leave enough for the next.
    pub fn covers_precaution(&self, cost: Duration) -> bool {
        self.covers(cost) && self.margin.balance >= FIRST_WAIT.min(2 * cost)
    }

    /// For one that it needs if they stay as they are, and which may cost as little as `hoped_cost`.
    pub fn covers_need(&self, cost: Duration, hoped_cost: Duration) -> bool {
        self.covers(cost) || hoped_cost <= self.margin.balance.min(DOUBTFUL_COST)
    }

    /// Whether the ranks can wait so long for the commit of a cut of this cost.
    pub fn covers_wait(&self, time: Duration, cost: Duration) -> bool {
        time <= self.margin.balance.saturating_sub(cost)
    }
}
