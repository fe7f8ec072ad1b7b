//! Adds up the time for which the job has stood still for one machine, across attempts and whatever the cause.

use std::time::Duration;

use crate::bounds::{HABIT_MEMORY, LEAST_SYNC_BYTES_PER_SECOND, LONGEST_SPELL, PAYBACK, STRAIN_SPAN};
use crate::holdups::{Hitch, Holdup};
use crate::message::{Report, Stage};
use crate::mutation::Mutation;

/// Times are in seconds.
#[derive(Default)]
pub struct Standstills {
    /// What they have cost, less what the machine has made up for since.
    total: f32,
    /// The part of that in which it was out of reach, and not merely paused.
    unreached: f32,
    /// One of them began before the earlier ones were made up for.
    pub has_relapsed: bool,
    /// The same, of those in which it was out of reach.
    pub is_flapping: bool,
    /// The share of the recent past in which it has held the job up, whether or not that was put down to it.
    pub habit: f32,
    /// When it last did, and when it last did by silence.
    last: Option<Duration>,
    last_silent: Option<Duration>,
    spell: Spell,
    /// The leader has been blind since, so the next holdup may be only the rest of that one.
    is_out_of_sight: bool,
    /// When it last ended an attempt by being out of reach.
    pub given_up: Option<Duration>,
    /// How often its agent has been paused, and when the leader last heard of a new pause.
    pauses: (u32, Option<Duration>),
    /// The step that its disk last finished, and what it had written by then.
    synced: (Option<(Stage, u64)>, u64),
}

/// The latest holdup.
#[derive(Clone, Copy, Default)]
struct Spell {
    began: Duration,
    counted: Duration,
    /// The end of the one before.
    floor: Duration,
    /// It may be only the rest of that one.
    is_healing: bool,
}

impl Spell {
    fn end(&self) -> Duration {
        self.began + self.counted
    }
}

/// One look of the leader's at all machines.
pub struct Look<'a> {
    /// Those of the last attempt that has begun.
    pub members: &'a [u16],
    pub leader: u16,
    /// It has just been paused or cut off itself.
    pub is_blind: bool,
    pub now: Duration,
    /// Since the last one.
    pub span: Duration,
    pub lull: Duration,
    /// How long a machine may be out of reach.
    pub allowance: Duration,
}

impl Standstills {
    pub fn after_silence(silence: Duration, now: Duration) -> Self {
        let spell = Spell { began: now - silence, counted: silence, ..Spell::default() };
        let (total, habit) = (silence.min(LONGEST_SPELL).as_secs_f32(), silence.div_duration_f32(HABIT_MEMORY));
        Self { total, habit, last: Some(now), spell, ..Self::default() }
    }

    /// Call it at each look, with the machine's last report. Returns what is left of a holdup that its work explains.
    pub fn excuse(&mut self, report: &Report, holdup: Option<Holdup>, now: Duration) -> Option<Holdup> {
        if std::mem::replace(&mut self.pauses.0, report.pauses) < report.pauses {
            (self.unreached, self.is_flapping, self.pauses.1) = (0.0, false, Some(now));
        }
        let written_bytes = report.work.as_ref().map_or(0, |work| work.crew.disk_bytes);
        let step = report.work.as_ref().map(|work| (work.stage, work.recorded));
        if step.is_some_and(|(stage, _)| stage > Stage::Entered)
            && step != self.synced.0
            && report.disk_silence.is_zero()
        {
            self.synced = (step, written_bytes);
        }
        let holdup = holdup?;
        // One sync of a large cut looks like a hung disk.
        let unsynced_bytes = if holdup.hitch == Hitch::Disk { written_bytes.saturating_sub(self.synced.1) } else { 0 };
        let sync_time = Duration::from_secs_f64(unsynced_bytes as f64 / LEAST_SYNC_BYTES_PER_SECOND);
        Some(Holdup { age: holdup.age.checked_sub(sync_time)?, ..holdup })
    }

    /// Returns the seconds of the holdup that are new. They are not charged yet.
    pub fn measure(&mut self, machine: u16, holdup: Option<Holdup>, look: &Look<'_>) -> f32 {
        if look.is_blind && machine != look.leader {
            self.is_out_of_sight = true;
            return 0.0;
        }
        self.habit *= (-look.span.div_duration_f32(HABIT_MEMORY)).exp();
        let Some(Holdup { hitch, age }) = holdup else {
            self.pay_back(look);
            return 0.0;
        };
        self.last = Some(look.now);
        self.last_silent = if hitch == Hitch::Silent { self.last } else { self.last_silent };
        let began = look.now.saturating_sub(age);
        // One holdup can show in several ways, which reach the leader up to a lull apart.
        let is_new = began > self.spell.began + look.lull;
        // A link's clock starts anew as its cut heals, and TCP may then still take a while.
        let is_link = matches!(hitch, Hitch::CutFrom(_));
        let is_healing = is_link && began < self.spell.end() + look.lull / 2;
        let is_another = if self.spell.is_healing { is_new || !is_link } else { is_new && !is_healing };
        if is_another && !self.is_out_of_sight {
            self.has_relapsed |= self.total > 0.0;
            self.is_flapping |= self.unreached > 0.0;
        }
        if is_new {
            self.spell = Spell { began, counted: Duration::ZERO, floor: self.spell.end(), is_healing };
        }
        self.is_out_of_sight = false;
        let Spell { counted, floor, .. } = self.spell;
        let length = if hitch == Hitch::Disk { age } else { age.min(LONGEST_SPELL) };
        let length = length.min(look.now.saturating_sub(floor)).max(counted);
        self.spell = Spell { began: began.min(self.spell.began).max(floor), counted: length, ..self.spell };
        let seconds = (length - counted).as_secs_f32();
        self.habit += seconds / HABIT_MEMORY.as_secs_f32();
        self.total = (self.total + seconds).min(look.allowance.as_secs_f32());
        seconds
    }

    fn pay_back(&mut self, look: &Look<'_>) {
        let seconds = match () {
            _ if Mutation::ForgetHealedCuts.is_active() => f32::INFINITY,
            _ if self.is_recent(look.now) => 0.0,
            _ => PAYBACK * look.span.min(look.lull).as_secs_f32(),
        };
        (self.total, self.unreached) = ((self.total - seconds).max(0.0), (self.unreached - seconds).max(0.0));
        self.has_relapsed &= self.total > 0.0;
        self.is_flapping &= self.unreached > 0.0;
    }

    pub fn charge(&mut self, Holdup { hitch, age }: Holdup, seconds: f32, look: &Look<'_>) {
        // The links of a machine that wakes still look silent for a moment.
        if hitch.is_out_of_reach() && self.pauses.1.is_none_or(|woke| look.now - woke > 2 * look.lull) {
            self.unreached = (self.unreached + seconds).max(age.as_secs_f32()).min(look.allowance.as_secs_f32());
        }
    }

    /// Whether it has been out of reach for as long as a machine may.
    pub fn is_overdrawn(&self, allowance: Duration) -> bool {
        self.unreached >= allowance.as_secs_f32()
    }

    /// Orders the ends of a broken link. A machine's links heal after it is heard again, and meanwhile look broken.
    /// That comes first, or a slow machine would pay for every pause of another.
    pub fn suspicion(&self, report: &Report, is_slow: bool, lull: Duration, now: Duration) -> impl Ord + use<> {
        let is_just_back = self.last_silent.max(self.pauses.1).is_some_and(|then| now - then <= lull);
        // Positive floats are in the order of their bits.
        (is_just_back || report.pauses > self.pauses.0, is_slow, self.habit.to_bits())
    }

    pub fn has_been_out_of_reach(&self) -> bool {
        self.unreached > 0.0
    }

    /// A machine that is well only for moments makes up for nothing.
    pub fn is_recent(&self, now: Duration) -> bool {
        self.last.is_some_and(|last| now - last <= STRAIN_SPAN)
    }
}
