//! Decides when the ranks cut, so that they seldom have to wait for a commit. The bound itself is theirs to keep.

mod at_risk;

use std::time::Duration;

use hashferry_control::{Forecast, Level, MAX_EXPOSURE, Order, deposit_allowance};

pub use self::at_risk::LossWarnings;
use self::at_risk::Unsaved;
use super::credit::Credit;
use super::message::{Commits, CrewView, Experience};
use super::price::{Price, Prices};
use super::steps::Steps;
use super::strides::Strides;
use super::waiver::Waiver;
use crate::bounds::{
    ASSUMED_BYTES_PER_SECOND, CUTS_PER_FAILURE, DOUBTFUL_COST, FIRST_CUT_AFTER_FAILURE, FIRST_WAIT,
    LEAST_EARLY_INTERVAL, LOCAL_SAVE_PARTS, LONG_STEP, LONGEST_UNCOPIED, LOSS_TARGET, PROGRESS_SETTLING,
    RUN_PER_EARLY_STALL, RUN_PER_LOCAL_STALL, RUN_PER_STALL, RUN_PER_TRIFLING_STALL, SAMPLE_CUT_BYTES, SHORT_LIFE,
    STALE_WAIT, STATE_GROWTH, STEP_GROWTH, WAIVER_DUE, beat,
};
use crate::mutation::Mutation;
use crate::{Pace, Progress};

/// What is wanted now, whatever it costs.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    /// A save will do, if second copies are dear.
    Cut,
    Commit,
}

pub struct Pacer {
    pace: Pace,
    /// When the state was that a crash would go back to.
    safe_since: Duration,
    /// The same, but later by the time that the ranks have had to wait since.
    running_since: Duration,
    unsaved: Unsaved,
    /// When the oldest cut that is not yet committed began.
    cutting_since: Option<Duration>,
    /// What the last commit took from its cut to its record, and how long it held the ranks up.
    latency: Duration,
    stall: Duration,
    stall_so_far: Duration,
    /// What the fullest machine's cuts had come to by then.
    cut_bytes_so_far: u64,
    copies_so_far: (u64, Price),
    pub prices: Prices,
    /// Of a commit at an ordinary safe point, as things stand.
    price: Price,
    hoped_cost: Duration,
    /// Of a local save there, if one is to stand in for that commit.
    local_price: Option<Price>,
    pub may_save_locally: bool,
    /// The running time from the last commit to the last local save since.
    locally_saved_time: Duration,
    credit: Credit,
    /// What it has paid for deposits. Any beyond their allowance were made for lack of memory, and are no cost of saving.
    deposit_time: Duration,
    steps: Steps,
    last_look: Duration,
    /// The memory of the fullest machine's ranks at the last commit.
    saved_bytes: u64,
    /// The safe point of the last commit or local save, and which that was.
    committed: u64,
    level: Level,
    /// The solver has waited for that commit.
    was_awaited: bool,
    /// The last commit could not wait for a cheap safe point.
    was_forced: bool,
    /// What the last such commit took. Cheap ones since say nothing of the next.
    forced_latency: Duration,
    /// The solver's first word of its progress in this attempt, and its newest, each with when it came.
    progress: Option<[(Progress, Duration); 2]>,
    need: Option<Need>,
    /// The first safe point after that arose.
    urgent_from: Option<u64>,
    held: Stopwatch,
    /// Since when a rank has waited with no cut under way.
    stranded_since: Option<Duration>,
    idle: Stopwatch,
    /// The holds of the boards since the last commit.
    ordering: Stopwatch,
    /// A rank or a machine has been at fault since then, or the leader suspended, so the next one says nothing of prices.
    was_at_fault: bool,
    is_at_fault: bool,
    /// The part of the ranks' waiting that was for a rank or a machine, and says nothing of what commits cost.
    excused: Stopwatch,
    began: Duration,
    /// When the ranks were first seen at a safe point, and so had restored their state.
    restored: Option<Duration>,
    /// After a failure, how soon the first cut is due.
    first_interval: Option<Duration>,
    fruitless: u32,
    minds_cost: bool,
    strides: Option<Strides>,
    /// The ranks are to wait for the next commit because the job is hit often, which says nothing of the bound's cost.
    is_awaiting: bool,
    /// The safe point that the attempt has resumed from, and how many more it has committed in its first seconds.
    resumed_from: u64,
    gain: u64,
    earlier_gain: u64,
    /// A cut has been ordered that was forecast to be large enough for a price. It may have written far less.
    has_sampled: bool,
    waiver: Waiver,
    /// Since the last commit, a cut that was due has had to wait for credit, or for room on a disk.
    was_put_off: bool,
    /// The bound has been waived until the next commit, on the word of the prices.
    has_foreseen_waiver: bool,
}

/// Adds up the time for which something has been so.
#[derive(Default)]
struct Stopwatch {
    total: Duration,
    /// The last look, if it was so then.
    since: Option<Duration>,
}

impl Stopwatch {
    fn look(&mut self, is_so: bool, now: Duration) {
        self.total += self.since.map_or(Duration::ZERO, |since| now - since);
        self.since = is_so.then_some(now);
    }
}

impl Pacer {
    pub fn new(pace: Pace, now: Duration) -> Self {
        let (latency, stall) = (Duration::from_secs(1), Duration::ZERO);
        Self {
            pace,
            safe_since: now,
            running_since: now,
            unsaved: Unsaved::default(),
            cutting_since: None,
            latency,
            stall,
            stall_so_far: stall,
            cut_bytes_so_far: 0,
            copies_so_far: Default::default(),
            prices: Prices::default(),
            price: Price::default(),
            hoped_cost: Duration::ZERO,
            local_price: None,
            may_save_locally: false,
            locally_saved_time: Duration::ZERO,
            credit: Credit::new(),
            deposit_time: Duration::ZERO,
            steps: Steps::default(),
            last_look: now,
            saved_bytes: 0,
            committed: 0,
            level: Level::Commit,
            was_awaited: false,
            was_forced: false,
            forced_latency: Duration::ZERO,
            progress: None,
            need: None,
            urgent_from: None,
            held: Stopwatch::default(),
            stranded_since: None,
            idle: Stopwatch::default(),
            ordering: Stopwatch::default(),
            was_at_fault: false,
            is_at_fault: false,
            excused: Stopwatch::default(),
            began: now,
            restored: None,
            first_interval: None,
            fruitless: 0,
            minds_cost: false,
            strides: None,
            is_awaiting: false,
            resumed_from: 0,
            gain: 0,
            earlier_gain: 0,
            has_sampled: false,
            waiver: Waiver::default(),
            was_put_off: false,
            has_foreseen_waiver: false,
        }
    }

    /// A job that has been hit may be hit again, so it commits soon, whatever that costs, and then at intervals that
    /// double. `fruitless` attempts in a row have made no progress, the last one included.
    pub fn hurry(&mut self, fruitless: u32, respite: Duration) {
        let respite = if respite.is_zero() { FIRST_CUT_AFTER_FAILURE } else { respite };
        let interval = respite / 2_u32.saturating_pow(fruitless.saturating_sub(1));
        // The leader may not look again for a beat.
        self.first_interval = Some(if 2 * interval < beat(Duration::MAX) { Duration::ZERO } else { interval });
        self.fruitless = fruitless;
    }

    /// The last attempt has made progress, so nothing shows that this one needs cuts which cost more than the credit.
    pub fn mind_the_cost(&mut self) {
        self.minds_cost = true;
    }

    /// Makes the cuts go by [`Strides`], if the job has failed more than once and its attempts are short or in vain.
    pub fn brace(&mut self, experience: &Experience, [failures, fruitless]: [u32; 2], resumed_from: u64) {
        let is_short_lived = experience.respite < FIRST_CUT_AFTER_FAILURE;
        (self.resumed_from, self.earlier_gain) = (resumed_from, experience.gain);
        if self.pace == Pace::Timed && (fruitless > 1 || (failures > 1 && fruitless > 0 && is_short_lived)) {
            self.strides = Some(Strides::new(experience.gain, fruitless));
            // Steps may have grown, so the clock still orders a cut once the attempt has outlived the last.
            self.first_interval =
                Some((CUTS_PER_FAILURE * experience.respite).clamp(FIRST_CUT_AFTER_FAILURE, SHORT_LIFE));
        }
    }

    /// What the next attempt should know as [`Experience::gain`]. One poor attempt only halves it.
    pub fn gain(&self) -> u64 {
        if self.gain == 0 { self.earlier_gain } else { self.gain.max(self.earlier_gain / 2) }
    }

    /// The respite of the next attempt, if this one failed now. Dear cuts are worth hurrying only if faults come often.
    pub fn respite(&self, now: Duration) -> Duration {
        let worthwhile = (RUN_PER_STALL * self.forced_latency).clamp(FIRST_CUT_AFTER_FAILURE, LOSS_TARGET);
        let respite = worthwhile.min((now - self.began) / CUTS_PER_FAILURE);
        // Each change floods every link.
        match respite.as_secs() {
            0 => Duration::from_millis((respite.as_millis() as u64 + 1).next_multiple_of(100)),
            seconds => Duration::from_secs(seconds),
        }
    }

    /// The attempt goes on from a local save that lies so far beyond the last commit.
    pub fn inherit_local_saves(&mut self, time: Duration) {
        self.locally_saved_time = time;
    }

    /// What a lost machine would cost, besides what a crash would.
    pub fn locally_saved_time(&self) -> Duration {
        self.locally_saved_time
    }

    /// That of the cut which would be made at an ordinary safe point.
    fn next_price(&self) -> Price {
        self.local_price.unwrap_or(self.price)
    }

    /// How long the job has waited for requests.
    pub fn idle_time(&self) -> Duration {
        self.idle.total
    }

    /// Tells it whether the job waits for a rank or a machine that is at fault.
    pub fn note_fault(&mut self, is_at_fault: bool, now: Duration) {
        (self.is_at_fault, self.was_at_fault) = (is_at_fault, self.was_at_fault || is_at_fault);
        self.excused.look((is_at_fault || self.is_awaiting) && self.held.since.is_some(), now);
    }

    /// What a crash may lose without the bound, going by the last commit and by the one that is under way.
    pub fn unbounded_loss(&self, now: Duration) -> Duration {
        let price = self.next_price();
        let latency = self.latency.max(price.latency).max(now - self.cutting_since.unwrap_or(now));
        let run_per_stall = if self.local_price.is_some() { RUN_PER_LOCAL_STALL } else { RUN_PER_STALL };
        let interval = latency.max(run_per_stall * price.cost) + STEP_GROWTH * self.steps.longest();
        (latency + interval).max(self.at_risk(now)).max(MAX_EXPOSURE)
    }

    /// What a crash would lose now.
    pub fn at_risk(&self, now: Duration) -> Duration {
        now - self.running_since
    }

    /// Whether a cut is on its way to a commit.
    pub fn is_cutting(&self) -> bool {
        self.cutting_since.is_some()
    }

    /// Whether saves stand in for commits.
    pub fn are_copies_dear(&self) -> bool {
        self.local_price.is_some()
    }

    /// Whether all that was done before the need arose is as safe as that asks.
    pub fn has_caught_up(&self) -> bool {
        (self.level == Level::Commit || self.need == Some(Need::Cut))
            && self.urgent_from.is_some_and(|safe_point| self.committed >= safe_point)
    }

    /// Whether the job is set to end before it has more to lose than a crash may cost. Its last commit is then enough.
    fn is_short_job(&self, now: Duration) -> bool {
        let is_fresh = self.committed == 0 && self.first_interval.is_none();
        let Some([(first, since), (last, until)]) = self.progress.filter(|_| is_fresh) else { return false };
        let (done, left) = (last.work_done - first.work_done, last.work_total.saturating_sub(last.work_done));
        let left = Duration::try_from_secs_f64((until - since).as_secs_f64() * left as f64 / done as f64);
        let (age, may_end_soon) =
            (now - self.safe_since, left.is_ok_and(|left| until.saturating_add(left) < self.safe_since + LOSS_TARGET));
        let lead = if self.steps.longest() > LONG_STEP { self.lead() } else { Duration::ZERO };
        (may_end_soon || (last.work_total > 0 && age < PROGRESS_SETTLING)) && age + lead < LOSS_TARGET
    }

    /// How long an order may wait for a safe point.
    fn lead(&self) -> Duration {
        (STEP_GROWTH * self.steps.longest()).min(LOSS_TARGET)
    }

    /// How soon after the last cut the next must be ordered, to be committed within the bound if it waits `lead` for a
    /// safe point.
    fn interval(&self, lead: Duration, crews: &[&CrewView]) -> Duration {
        // What the ranks have gained since the last cut will be in the next, which takes that much longer.
        let grown_bytes = fullest_bytes(crews).saturating_sub(self.saved_bytes);
        let guess = Duration::from_secs_f64(grown_bytes as f64 / ASSUMED_BYTES_PER_SECOND);
        let latency = match (self.local_price, self.level) {
            (None, _) => self.price.latency.max(self.latency).max(self.forced_latency),
            (Some(price), Level::LocalSave) => price.latency.max(self.latency),
            (Some(price), Level::Commit) => price.latency,
        };
        LOSS_TARGET.saturating_sub(latency.max(guess)).max(LOSS_TARGET / 4).saturating_sub(lead)
    }

    /// If the bound calls for a cut at any safe point, whether there is credit for it.
    fn is_paid_for(&self, crews: &[&CrewView], now: Duration) -> Option<bool> {
        let is_due = |lead| now - self.safe_since >= self.interval(lead, crews);
        // The credit is short where local saves stand in, so it pays for no precaution.
        let lead = if self.local_price.is_some() { self.steps.longest() } else { self.lead() };
        is_due(lead).then(|| match (self.local_price, is_due(self.steps.longest())) {
            (Some(price), _) => self.is_local_save_paid_for(price, crews, now),
            (None, true) => self.credit.covers_need(self.price.cost, self.hoped_cost),
            (None, false) => self.credit.covers_precaution(self.price.cost),
        })
    }

    fn is_local_save_paid_for(&self, Price { cost, .. }: Price, crews: &[&CrewView], now: Duration) -> bool {
        let age = now - self.safe_since;
        let work = (now - self.began).saturating_sub(self.idle.total).max(self.locally_saved_time + age);
        // Such work, like an evaluation, ends in a cut that makes this one useless.
        let is_in_pieces = self.was_awaited || forecast(crews).cheap_cut_bytes.is_some();
        let is_lasting = !is_in_pieces || crews.iter().any(|crew| crew.is_building);
        let is_much = is_lasting && age >= LOSS_TARGET / 2 && LOCAL_SAVE_PARTS * age >= work;
        self.credit.covers(cost) && (is_much || age >= (RUN_PER_LOCAL_STALL * cost).max(LEAST_EARLY_INTERVAL))
    }

    fn are_copies_overdue(&self, now: Duration) -> bool {
        !self.locally_saved_time.is_zero() && self.locally_saved_time + (now - self.safe_since) >= LONGEST_UNCOPIED
    }

    /// Nothing shows that the job needs early cuts, and its credit is short.
    fn is_unhurried(&self) -> bool {
        self.minds_cost && self.local_price.is_some()
    }

    /// The price of a local save of so many bytes, if that spares most of what their commit would cost.
    fn local_price(&self, bytes: u64, commit: Price) -> Option<Price> {
        let price = self.prices.at(Level::LocalSave, bytes, 0);
        (self.pace == Pace::Timed && self.may_save_locally && 2 * price.cost < commit.cost).then_some(price)
    }

    /// The cut that would be made at a cheap safe point.
    fn cheap_cut(&self, crews: &[&CrewView]) -> (Level, Price) {
        let commit = self.cheap_commit_price(crews);
        let local = self.local_price(cheap_bytes(crews), commit);
        let local = local.filter(|_| self.local_price.is_some() && !self.credit.covers(commit.cost));
        local.map_or((Level::Commit, commit), |price| (Level::LocalSave, price))
    }

    fn cheap_commit_price(&self, crews: &[&CrewView]) -> Price {
        self.prices.at(Level::Commit, cheap_bytes(crews), uncopied_bytes(crews))
    }

    fn is_hurried(&self, now: Duration) -> bool {
        let saved_time = self.restored.map_or(Duration::ZERO, |restored| self.safe_since.saturating_sub(restored));
        !self.is_unhurried() && self.first_interval.is_some_and(|first| now - self.safe_since >= first.max(saved_time))
    }

    fn is_due_after_failure(&self, now: Duration) -> bool {
        let cost = self.next_price().cost;
        let is_too_dear = self.minds_cost && !self.credit.covers_need(cost, cost);
        self.is_hurried(now) && (self.fruitless > 0 || self.committed == 0) && !is_too_dear
    }

    /// The cost past which the ranks are to decline a cut that is ordered now.
    fn most_cost(&self, is_any_due: bool, crews: &[&CrewView], now: Duration) -> Duration {
        let slight_cost = self.cheap_cut(crews).1.cost.min((now - self.safe_since) / RUN_PER_EARLY_STALL);
        let accepted_cost = if is_any_due { self.next_price().cost } else { slight_cost };
        self.credit.most_for(accepted_cost)
    }

    /// Whether it is time for a cut at any safe point, and whether for one at a cheap safe point.
    ///
    /// The first cheap one gets the second half of the interval to come along, or three quarters if none came in the
    /// last. Once the solver has shown that it has them, they are taken as often as that costs little.
    fn due_cuts(&self, commits: &Commits, crews: &[&CrewView], now: Duration) -> (bool, bool) {
        let (forecast, age, interval) = (forecast(crews), now - self.safe_since, self.interval(self.lead(), crews));
        let is_short_job = self.is_short_job(now) && !forecast.is_near_budget;
        let awaits_price = crews.iter().any(|crew| crew.is_measuring_write_speed);
        if self.pace != Pace::Timed || self.is_cutting() || is_short_job || awaits_price {
            return (false, false);
        }
        // If the ranks will wait anyway, they first run all that they may.
        let is_stranded = self.stranded_since.is_some_and(|since| now - since >= STALE_WAIT);
        let has_run =
            is_stranded || commits.is_waived || self.latency < LOSS_TARGET || now - self.running_since >= LOSS_TARGET;
        let is_affordable = |price: Price| has_run && self.credit.covers(price.cost);
        let is_slight = |price: Price| has_run && age >= RUN_PER_EARLY_STALL * price.cost;

        let (price, is_paid) = (self.next_price(), self.is_paid_for(crews, now) == Some(true));
        let is_due = (is_paid && has_run) || (self.is_hurried(now) && is_affordable(price));
        // The first large cut has no price, so it is made while the state is still small.
        let is_sample = !self.prices.is_measured()
            && !self.has_sampled
            && would_sample(forecast)
            && (self.committed == 0 || age >= LEAST_EARLY_INTERVAL);
        let least_age = (RUN_PER_TRIFLING_STALL * price.cost).max(RUN_PER_STALL * self.forced_latency);
        let is_trifle = forecast.any_cut_bytes.is_some() && age >= least_age.max(LEAST_EARLY_INTERVAL);
        let is_due = is_due || (is_trifle && is_affordable(price) && !Mutation::SkipTrifles.is_active());
        let any =
            is_due || self.is_due_after_failure(now) || ((forecast.is_near_budget || is_sample) && is_slight(price));
        let any = any && !lacks_disk(crews);
        let (cheap_level, cheap_price) = self.cheap_cut(crews);
        if cheap_level == Level::LocalSave {
            return (any, any || self.is_local_save_paid_for(cheap_price, crews, now));
        }
        let is_near = age >= interval / if self.was_forced { 4 } else { 2 } && is_affordable(cheap_price);
        let is_early = forecast.cheap_cut_bytes.is_some() && age >= LEAST_EARLY_INTERVAL && is_slight(cheap_price);
        (any, any || is_near || is_early)
    }

    /// The same at an interval that the user has chosen. A solver that has cheap safe points gets a quarter of it more to
    /// reach one. Attempts that get nowhere halve it, or a job that fails more often than that would never end.
    fn due_cuts_at(&self, interval: Duration, crews: &[&CrewView], now: Duration) -> (bool, bool) {
        let interval = interval / 2_u32.saturating_pow(self.fruitless.saturating_sub(1));
        let grace = if forecast(crews).cheap_cut_bytes.is_some() { interval / 4 } else { Duration::ZERO };
        let is_due = |time| !self.is_cutting() && now - self.safe_since >= time;
        (is_due(interval + grace) && !lacks_disk(crews), is_due(interval))
    }

    /// Whether the bound is about to be passed, and is known to cost over a tenth of the run.
    fn foresees_waiver(&self, is_ordered: bool, now: Duration) -> bool {
        let Price { cost, latency } = self.next_price();
        // Ranks do not count their handing over. A longer stall may be that of copies, which they do count.
        let at_risk =
            self.at_risk(now).saturating_sub(if self.stall <= DOUBTFUL_COST { self.stall } else { Duration::ZERO });
        let under_way = now - self.cutting_since.unwrap_or(now);
        let at_commit = at_risk.saturating_sub(under_way) + latency.saturating_sub(cost.min(DOUBTFUL_COST));
        let wait = at_commit.saturating_sub(MAX_EXPOSURE).min(latency.saturating_sub(under_way));
        let is_in_time = self.is_cutting() || (is_ordered && at_risk < MAX_EXPOSURE);
        // One cut is under way at a time, so two commits must fit in the bound.
        let is_dear = self.was_put_off || 2 * latency > MAX_EXPOSURE;
        self.pace == Pace::Timed
            && at_risk >= WAIVER_DUE
            && is_dear
            && !(is_in_time && self.credit.covers_wait(wait, cost))
    }

    /// Holds and releases the boards.
    pub fn step(&mut self, commits: &mut Commits, crews: &[&CrewView], need: Option<Need>, now: Duration) {
        self.measure(commits, crews, now);
        let is_urgent = need.is_some();
        self.need = need;
        self.urgent_from = self.urgent_from.filter(|_| is_urgent && !commits.is_damaged);
        let (is_any_due, is_cheap_due) = match self.pace {
            Pace::Interval(interval) => self.due_cuts_at(interval, crews, now),
            _ => self.due_cuts(commits, crews, now),
        };
        // When some ranks have cut without being forced to, the others cannot know that the cut is near.
        let is_awaited = self.is_cutting() && crews.iter().any(|crew| !crew.held_back.is_empty());
        let is_overdue = self.are_copies_overdue(now) && !self.is_cutting() && !lacks_disk(crews);
        let wants_any = (is_urgent && !self.has_caught_up()) || is_overdue || is_awaited || is_any_due;
        let wants_cheap = wants_any || is_cheap_due;

        // With a second cut, the strides of later attempts grow however slow commits are.
        let is_young = commits.order.number < 2 || now - self.began < SHORT_LIFE;
        let strides = self.strides.as_ref().filter(|_| is_young && !self.is_cutting() && !lacks_disk(crews));
        let goal = strides.map(|strides| self.resumed_from + strides.goal(self.gain));

        let is_worth_any_cost = self.pace != Pace::Timed || (self.is_due_after_failure(now) && !self.minds_cost);
        let is_forced = is_urgent || is_overdue || is_awaited || goal.is_some() || is_worth_any_cost;
        let (prices, most_cost) = (self.prices, self.most_cost(is_any_due, crews, now));
        let needs_commit = need == Some(Need::Commit) || is_overdue;
        let any_level = if self.are_copies_dear() && !needs_commit { Level::LocalSave } else { Level::Commit };
        let (is_obeyed, cheap_level) = (is_order_done(commits, crews), self.cheap_cut(crews).0);
        let most_bytes = |order: Order| {
            let level = if order.any_from == u64::MAX { order.cheap_level } else { order.any_level };
            if is_forced { u64::MAX } else { prices.most_bytes(level, uncopied_bytes(crews), most_cost) }
        };

        let order = &mut commits.order;
        let can_order = (wants_cheap || goal.is_some()) && is_obeyed;
        let can_escalate = wants_any && (order.any_from == u64::MAX || (order.is_far_off && !is_obeyed));
        let can_allow_more = !is_obeyed && order.most_bytes.is_some_and(|bytes| bytes < most_bytes(*order) / 3 * 2);
        if commits.turn.is_multiple_of(2) {
            commits.turn += u64::from(can_order || can_escalate || (can_allow_more && !self.is_cutting()));
        } else if crews.iter().all(|crew| crew.held.0 == commits.turn) {
            let next = crews.iter().map(|crew| crew.held.1).max().unwrap_or(0) + 1;
            if can_order {
                let (number, from) = (order.number + 1, goal.map(|goal| goal.max(next)));
                *order = Order {
                    number,
                    cheap_from: from.unwrap_or(next),
                    any_from: from.unwrap_or(u64::MAX),
                    is_awaited: from.is_some(),
                    is_far_off: from > Some(next),
                    most_bytes: None,
                    cheap_level,
                    any_level,
                };
            }
            if wants_any {
                order.any_level = if order.any_from == u64::MAX { any_level } else { order.any_level };
                (order.cheap_from, order.any_from) = (order.cheap_from.min(next), order.any_from.min(next));
                order.is_far_off = false;
                self.has_sampled |= would_sample(forecast(crews));
            }
            order.most_bytes = match can_order {
                // Where no cut could be too dear, the ranks are spared their meeting.
                true => Some(most_bytes(*order)).filter(|bytes| bytes / STATE_GROWTH < fullest_bytes(crews)),
                false => order.most_bytes.map(|bytes| bytes.max(most_bytes(*order))),
            };
            self.urgent_from = self.urgent_from.or(is_urgent.then_some(next));
            commits.turn += 1;
        }
        self.is_awaiting = order.is_awaited && (can_order || !is_obeyed);
        self.ordering.look(!commits.turn.is_multiple_of(2), now);
    }

    /// Accounts for the time since the last look.
    fn keep_time(&mut self, crews: &[&CrewView], now: Duration) {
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

    fn note_commit(&mut self, commits: &mut Commits, crews: &[&CrewView], now: Duration) {
        commits.held_time = self.held.total;
        if self.is_awaiting || (self.pace == Pace::Timed && now - self.began < SHORT_LIFE) {
            self.gain = self.committed.saturating_sub(self.resumed_from);
        }
        let earlier = std::mem::replace(&mut self.safe_since, self.cutting_since.take().unwrap_or(now));
        self.level = commits.committed.map_or(Level::Commit, |point| point.level);
        self.was_awaited = commits.committed.is_some_and(|point| point.is_awaited);
        self.locally_saved_time = match self.level {
            Level::Commit => Duration::ZERO,
            Level::LocalSave => self.locally_saved_time + self.safe_since.saturating_sub(earlier),
        };
        let ran_until = (self.running_since + MAX_EXPOSURE).clamp(self.safe_since, now);
        self.running_since = self.safe_since + if commits.is_waived { Duration::ZERO } else { now - ran_until };
        (self.latency, self.saved_bytes) = (now - self.safe_since, fullest_bytes(crews));
        if (self.is_awaiting && !commits.is_waived) || self.was_awaited {
            // The ranks have done little since the cut.
            (self.safe_since, self.running_since) = (now, now);
        }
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
            self.prices.note(bytes, price.less(copies));
            self.prices.note_copies(copied_bytes, copies);
        }
        self.credit.pay_for_cut(self.level, if is_telling { price.cost } else { Duration::ZERO });
        (self.was_put_off, self.has_foreseen_waiver) = (false, false);
        self.unsaved.note_commit(self.stall);
        self.steps.note_commit(self.stall);
        self.waiver.note_commit(self.latency, self.stall);
    }

    fn measure(&mut self, commits: &mut Commits, crews: &[&CrewView], now: Duration) {
        self.keep_time(crews, now);
        let committed = commits.committed.map_or(0, |point| point.safe_point);
        if committed > std::mem::replace(&mut self.committed, committed) {
            self.note_commit(commits, crews, now);
        }
        self.prices.write_speed = crews.iter().filter_map(|crew| crew.write_speed).min();
        // A cut that has been ordered is paid for, however the state grows meanwhile.
        let is_ordered = commits.order.any_from != u64::MAX && commits.order.any_from > committed;
        let is_ordered = is_ordered && !is_declined(commits.order, crews);
        if !is_ordered && !self.is_cutting() {
            let bytes = forecast(crews).any_cut_bytes.unwrap_or(0);
            let [price, hoped] =
                [self.prices, self.prices.hoped()].map(|prices| prices.at(Level::Commit, bytes, uncopied_bytes(crews)));
            (self.price, self.hoped_cost) = (price, price.cost.min(hoped.cost));
            self.local_price =
                self.local_price(bytes, price).filter(|_| !self.credit.covers_need(price.cost, self.hoped_cost));
        }
        let cost = self.stall_so_far + self.deposit_time + self.held.total.saturating_sub(self.excused.total);
        self.waiver.weigh(cost, now - self.began, self.held.since.is_some() && self.excused.since.is_none());
        let is_held_up = self.is_paid_for(crews, now).is_some_and(|is_paid| !is_paid || lacks_disk(crews));
        self.was_put_off |= is_held_up && !self.is_cutting() && now - self.safe_since >= LOSS_TARGET / 4;
        self.has_foreseen_waiver |= self.foresees_waiver(is_ordered && !commits.order.is_far_off, now);
        let tenth = (now - self.began) / RUN_PER_STALL;
        let left = tenth.saturating_sub(cost.saturating_sub(FIRST_WAIT)).max(LOSS_TARGET / RUN_PER_STALL);
        commits.is_dear = self.cheap_commit_price(crews).cost > left;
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

fn forecast(crews: &[&CrewView]) -> Forecast {
    crews.iter().fold(Forecast::default(), |all, crew| all.merge(crew.forecast, u64::max))
}

/// A cheap safe point that has not been seen yet is taken to have half the bytes of an ordinary one.
fn cheap_bytes(crews: &[&CrewView]) -> u64 {
    let Forecast { any_cut_bytes, cheap_cut_bytes, .. } = forecast(crews);
    let any_bytes = any_cut_bytes.or(cheap_cut_bytes).unwrap_or(0);
    cheap_cut_bytes.map_or(any_bytes / 2, |bytes| bytes.min(any_bytes))
}

fn uncopied_bytes(crews: &[&CrewView]) -> u64 {
    crews.iter().map(|crew| crew.uncopied_bytes).max().unwrap_or(0)
}

fn is_declined(order: Order, crews: &[&CrewView]) -> bool {
    forecast(crews).declined_order == Some(order.number)
}

/// Whether the last order has led to a commit, or never will.
fn is_order_done(commits: &Commits, crews: &[&CrewView]) -> bool {
    commits.committed.map_or(0, |point| point.obeyed) == commits.order.number || is_declined(commits.order, crews)
}

fn would_sample(forecast: Forecast) -> bool {
    forecast.any_cut_bytes >= Some(SAMPLE_CUT_BYTES)
}

fn lacks_disk(crews: &[&CrewView]) -> bool {
    crews.iter().any(|crew| crew.lacks_disk)
}

pub fn fullest_bytes(crews: &[&CrewView]) -> u64 {
    crews.iter().map(|crew| crew.private_bytes).max().unwrap_or(0)
}
