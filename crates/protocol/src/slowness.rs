//! Adds up what each machine has cost the job, to say when it is worth naming and when it is worth a move. It may cost
//! time by being slow, or by bringing the job to a standstill.
//!
//! Nobody knows how long a slowness will last. To move once waiting has cost what moving would is never much dearer than
//! the better of the two.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::bounds::{
    DISK_ALLOWANCE_LIFE, GRAVE_DELAY, LEAST_MOVE_COST, MOST_PRICES_TO_WAIT, MOST_UNPAID_MOVES, MOVE_TRIAL,
    NEGLIGIBLE_DELAY, NOTABLE_DELAY, PAYBACK, SLOW_DEVICE_RATIO, SPELL_MEMORY, SPELLS_TO_OUTLAST, STRAIN_SPAN,
};
use crate::holdups::{Hitch, Holdup};
use crate::message::{Ident, Report};
use crate::standstills::{Look, Standstills};
use crate::strain::{Cause, Delay, Gauged, Typical};

/// Times are in seconds.
#[derive(Default)]
pub struct Account {
    /// What is wrong now.
    pub delay: Option<Delay>,
    /// What the job has lately lost to it. It stops at `NOTABLE_DELAY`, so that a machine that is well is soon cleared.
    lost: f32,
    /// What a move would have saved by now.
    regret: f32,
    /// The part of that which is beyond the noise of the measurements.
    sure_regret: f32,
    /// The most regret since it became notable, until it is clear again.
    spell: f32,
    /// The time by which its disk may yet lag, since it has more to store than others.
    disk_allowance: f32,
    /// Moves that were begun and could not be made. Each doubles the wait for the next.
    pub futile_moves: u8,
    pub standstills: Standstills,
    /// The agent that all this is about.
    life: u64,
}

impl Account {
    pub fn is_notable(&self) -> bool {
        self.lost >= NOTABLE_DELAY.as_secs_f32()
    }

    /// What is wrong, unless it is one silence or one suspended rank. The job says of those that it waits for them.
    pub fn complaint(&self) -> Option<Delay> {
        let is_awaited = matches!(self.delay?.cause, Cause::Standstill(hitch) if hitch != Hitch::Disk);
        self.delay.filter(|_| self.is_notable() && (!is_awaited || self.standstills.has_relapsed))
    }

    fn add_loss(&mut self, seconds: f32) {
        self.lost = (self.lost + seconds).clamp(0.0, NOTABLE_DELAY.as_secs_f32());
    }

    pub fn is_clear(&self) -> bool {
        self.lost == 0.0
    }

    /// `saved` is the share of this span that a move would have saved, which may be less than none.
    pub fn note_saving(&mut self, saved: f32, span: Duration, payoff: &Payoff) {
        let doubted = |share: f32| share.min(share / f32::from(payoff.unpaid_moves).exp2());
        let [all, sure] =
            if saved >= GRAVE_DELAY { [saved; 2] } else { [saved, saved - NEGLIGIBLE_DELAY].map(doubted) };
        self.add_regret(all * span.as_secs_f32(), sure * span.as_secs_f32());
    }

    /// Savings that are all within the noise do not pile up.
    fn add_regret(&mut self, seconds: f32, sure_seconds: f32) {
        self.sure_regret = (self.sure_regret + sure_seconds).max(0.0);
        self.regret = if self.sure_regret > 0.0 { (self.regret + seconds).max(0.0) } else { 0.0 };
    }

    pub fn is_worth_a_move(&self, price: Duration) -> bool {
        self.has_cost(price, LEAST_MOVE_COST)
    }

    /// Two machines that leave together share the price.
    pub fn is_worth_joining_a_move(&self, price: Duration) -> bool {
        self.has_cost(price / 2, NOTABLE_DELAY / 2)
    }

    fn has_cost(&self, in_all: Duration, surely: Duration) -> bool {
        let times = f32::from(self.futile_moves).exp2();
        self.regret >= times * in_all.as_secs_f32() && self.sure_regret >= times * surely.as_secs_f32()
    }

    /// Returns what the wait has cost.
    pub fn begin_move(&mut self) -> Duration {
        (self.sure_regret, self.spell) = (0.0, 0.0);
        Duration::from_secs_f32(std::mem::take(&mut self.regret))
    }
}

/// The CPU time that the job has used in a time in which it had work. Rounds differ too much to serve as its speed.
#[derive(Clone, Copy, Default)]
struct Output {
    cpu_seconds: f32,
    seconds: f32,
}

/// Finds out whether moves make the job faster.
#[derive(Default)]
pub struct Payoff {
    /// In this attempt, with most weight on the latest.
    output: Output,
    /// For how long the attempt has had work.
    age: Duration,
    before_move: Option<Output>,
    /// Less those that have paid since.
    unpaid_moves: u8,
}

impl Payoff {
    pub fn begin_move(&mut self) {
        self.before_move = Some(self.output);
    }

    pub fn begin_attempt(&mut self) {
        (self.output, self.age) = Default::default();
    }

    /// Call it unless a move is under way, with the time for which the job has had work since the last call.
    pub fn note(&mut self, members: &[Gauged], span: Duration) {
        let (fading, seconds) = ((-2.0 * span.div_duration_f32(MOVE_TRIAL)).exp(), span.as_secs_f32());
        let cpu_seconds = seconds * members.iter().map(|member| member.strain.total_run).sum::<f32>();
        let output = Output {
            cpu_seconds: fading * self.output.cpu_seconds + cpu_seconds,
            seconds: fading * self.output.seconds + seconds,
        };
        (self.output, self.age) = (output, self.age + span);
        if let Some(before) = self.before_move.take_if(|_| self.age >= MOVE_TRIAL) {
            let [before, after] = [before, output].map(|output| output.cpu_seconds / output.seconds);
            let change = if before < (1.0 - NEGLIGIBLE_DELAY) * after { -1 } else { 1 };
            self.unpaid_moves = self.unpaid_moves.saturating_add_signed(change).min(MOST_UNPAID_MOVES);
        }
    }
}

#[derive(Default)]
pub struct Slowness {
    /// Boxed, since a map that is filled in order leaves half of its room unused.
    pub accounts: BTreeMap<u16, Box<Account>>,
    pub payoff: Payoff,
    /// What the fullest machine held when ranks last moved, for any reason, and how long that took.
    pub last_move: Option<(u64, Duration)>,
    /// That of a move, as last reckoned while the ranks ran.
    pub price: Duration,
    /// The sum of the members' habits, and their number.
    habits: (f32, usize),
    /// The most regret of a spell that has lately ended by itself.
    worst_spell: f32,
    /// The share of the last few seconds in which the job had nothing to do.
    idle: f32,
}

impl Slowness {
    /// What waiting must have cost before a move of this price. Where machines are slow by turns, a spell is likely to end
    /// as the others did, until it has far outlasted them. Call it once for each span.
    pub fn hurdle(&mut self, price: Duration, span: Duration) -> Duration {
        self.worst_spell *= (-span.div_duration_f32(SPELL_MEMORY)).exp();
        for account in self.accounts.values_mut() {
            if account.is_notable() {
                account.spell = account.spell.max(account.regret);
            } else if account.is_clear() {
                self.worst_spell = self.worst_spell.max(std::mem::take(&mut account.spell));
            }
        }
        Duration::from_secs_f32(SPELLS_TO_OUTLAST * self.worst_spell).clamp(price, MOST_PRICES_TO_WAIT * price)
    }

    /// Charges the members for their holdups, and returns those. It comes first at each look. A move would have saved that
    /// time only if the job `can_do_without` all of them. The other machines cost nothing, and are only watched.
    pub fn note_holdups<'a>(
        &mut self,
        reports: impl Iterator<Item = &'a Report>,
        mut holdups: BTreeMap<u16, Holdup>,
        can_do_without: impl Fn(&[u16]) -> bool,
        look: &Look<'_>,
    ) -> BTreeMap<u16, Holdup> {
        let mut charges = Vec::new();
        for report in reports {
            let Ident { machine, life } = report.from;
            let account = self.accounts.entry(machine).or_default();
            let is_member = look.members.binary_search(&machine).is_ok();
            if std::mem::replace(&mut account.life, life) != life {
                **account = Account { life, ..Account::default() };
            } else if !is_member {
                // The attempt without it may yet prove too small.
                let (standstills, futile_moves) = (std::mem::take(&mut account.standstills), account.futile_moves);
                **account = Account { life, standstills, futile_moves, ..Account::default() };
            }
            let holdup = account.standstills.excuse(report, holdups.remove(&machine), look.now);
            let seconds = account.standstills.measure(machine, holdup, look);
            charges.extend(holdup.filter(|_| is_member).map(|holdup| (machine, holdup, seconds)));
            account.delay = None;
        }
        let would_help = can_do_without(&Vec::from_iter(charges.iter().map(|(machine, ..)| *machine)));
        let habits = look.members.iter().filter_map(|machine| Some(self.accounts.get(machine)?.standstills.habit));
        self.habits = (habits.sum(), look.members.len());
        for (machine, holdup, seconds) in charges {
            let fault = self.own_fault(machine, true);
            let Some(account) = self.accounts.get_mut(&machine).filter(|_| fault > 0.0) else { continue };
            account.delay = Some(Delay::standstill(holdup.hitch));
            account.add_loss(fault * seconds);
            if would_help {
                account.standstills.charge(holdup, seconds, look);
                account.add_regret(fault * seconds, fault * seconds);
                holdups.insert(machine, holdup);
            }
        }
        holdups
    }

    /// The share of a machine's holdups that is far beyond the other members'. Where all hold the job up by turns, as on a
    /// busy cluster, none is to blame.
    fn own_fault(&self, machine: u16, is_member: bool) -> f32 {
        let (own, (sum, members)) = (self.accounts[&machine].standstills.habit, self.habits);
        let (sum, others) = if is_member { (sum - own, members - 1) } else { (sum, members) };
        1.0 - SLOW_DEVICE_RATIO * sum.max(0.0) / others.max(1) as f32 / own.max(f32::MIN_POSITIVE)
    }

    /// A new leader knows only this of its predecessor.
    pub fn note_silent_leader(&mut self, Ident { machine, life }: Ident, silence: Duration, now: Duration) {
        let standstills = Standstills::after_silence(silence, now);
        self.accounts.insert(machine, Box::new(Account { life, standstills, ..Account::default() }));
    }

    /// Whether a machine outside the attempt has lately been silent more than once, and far more than the members.
    pub fn is_unsteady(&self, machine: u16) -> bool {
        self.accounts
            .get(&machine)
            .is_some_and(|it| it.standstills.has_relapsed && self.own_fault(machine, false) > 0.0)
    }

    /// Accounts for a span in which the ranks ran, in `idle_time` of which the job had nothing to do.
    pub fn note(&mut self, members: &[Gauged], span: Duration, idle_time: Duration, now: Duration) {
        let seconds = span.as_secs_f32();
        let idle = (idle_time.as_secs_f32() / seconds).min(1.0);
        self.idle += (idle - self.idle) * (2.0 * span.div_duration_f32(STRAIN_SPAN)).min(1.0);
        let typical = Typical::of(members);
        let delays = typical.delays(members, self.idle);
        // A job that is held up seldom commits, so a slow disk costs little beside a slow core or link.
        let others = delays.iter().flatten().filter(|delay| delay.cause != Cause::Disk);
        let time_left = 1.0 - others.map(|delay| delay.share).fold(0.0, f32::max);
        for (member, delay) in members.iter().zip(delays) {
            let mut delay =
                delay.map(|delay| if delay.cause == Cause::Disk { delay.uncovered(time_left) } else { delay });
            let account = self.accounts.entry(member.machine).or_default();
            let surplus = (member.written_bytes as f32 / typical.written_bytes.max(1.0) - 1.0).max(0.0);
            account.disk_allowance *= (-span.div_duration_f32(DISK_ALLOWANCE_LIFE)).exp();
            account.disk_allowance += seconds * typical.disk_busy * surplus;
            if let Some(excused) = delay.take_if(|delay| delay.cause == Cause::Disk && account.disk_allowance > seconds)
            {
                account.disk_allowance -= seconds * excused.share;
            }
            let delay = delay.filter(|delay| delay.share > NEGLIGIBLE_DELAY);
            if account.delay.is_some() || (delay.is_none() && account.standstills.is_recent(now)) {
                continue;
            }
            account.delay = delay;
            let share = delay.map_or(PAYBACK * (idle - time_left).min(0.0), |delay| delay.share);
            account.add_loss(share * seconds);
            if account.delay.is_none() {
                account.add_regret(share * seconds, share * seconds);
            }
        }
    }
}
