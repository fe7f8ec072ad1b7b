//! What a machine measures of its own speed, and which machines that shows to be holding up the rest.
//!
//! A machine is slow if the same work takes it much longer than the typical one. So more work, as the owner of a hot key
//! has, is no slowness, and nor is noise that hits all alike. It costs the job only the time for which all others wait.
//! So among machines of many speeds, the slowest costs little.

use serde::{Deserialize, Serialize};

use crate::Config;
use crate::bounds::{
    HARMLESS_DISK_SHARE, HARMLESS_LOSS, HARMLESS_PAUSED_SHARE, HARMLESS_ROUND_TRIP, HARMLESS_STOLEN_SHARE,
    MOST_BUSY_PER_THREAD, OUTSTANDING_BUSY_RATIO, SLOW_CLOCK_RATIO, SLOW_CPU_RATIO, SLOW_DEVICE_RATIO,
};
use crate::holdups::Hitch;

/// One machine's last few seconds. Times are shares of that span, unless they name a unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Strain {
    /// None of its ranks was computing.
    pub waiting: f32,
    /// The longest that one rank, or one thread of the agent, ran or queued for a core.
    pub longest_runnable: f32,
    /// The longest that one of them ran.
    pub longest_run: f32,
    /// The same two, summed over all of them.
    pub total_runnable: f32,
    pub total_run: f32,
    /// A call on the state folder was under way.
    pub disk_busy: f32,
    /// To the other agents, from kernel to kernel. Neither a wait for a core nor one slow partner raises it.
    pub round_trip_seconds: f32,
    /// Of the time in which its cores had work, the share for which a hypervisor kept them from it.
    pub stolen: f32,
    /// The share of its packets that it had to send again, likewise.
    pub resent: f32,
    /// Its agent was suspended, in pauses that are too short to show as silences.
    pub paused: f32,
    /// The least that one fixed sum took on its cores, or 0 if that is unknown.
    pub sum_seconds: f32,
}

/// A member of an attempt.
pub struct Gauged {
    pub machine: u16,
    pub strain: Strain,
    pub cores: u64,
    pub written_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    Cpu,
    Clock,
    Pauses,
    Loss,
    Link,
    Disk,
    /// The job stands still for it.
    Standstill(Hitch),
}

/// What is wrong with a machine.
#[derive(Clone, Copy, Debug)]
pub struct Delay {
    pub cause: Cause,
    /// Its figure for that cause, and the typical machine's.
    own: f32,
    typical: f32,
    /// The share of the job's time that is lost to it.
    pub share: f32,
    /// What that would be if the job did nothing but wait for this cause.
    most_share: f32,
}

impl Delay {
    /// The most that a figure could cost, if it matters for the share `in_use` of the time.
    fn of(cause: Cause, own: f32, typical: f32, in_use: f32) -> Option<Self> {
        let (harmless, least_ratio) = match cause {
            Cause::Cpu | Cause::Clock | Cause::Standstill(_) => (0.0, SLOW_CPU_RATIO),
            Cause::Pauses => (HARMLESS_PAUSED_SHARE, SLOW_DEVICE_RATIO),
            Cause::Disk => (HARMLESS_DISK_SHARE, SLOW_DEVICE_RATIO),
            Cause::Loss => (HARMLESS_LOSS, SLOW_DEVICE_RATIO),
            Cause::Link => (HARMLESS_ROUND_TRIP.as_secs_f32(), SLOW_DEVICE_RATIO),
        };
        let ratio = (own + harmless) / (typical + harmless);
        let most_share = 1.0 - 1.0 / ratio;
        (ratio >= least_ratio).then(|| Self { cause, own, typical, share: in_use.min(1.0) * most_share, most_share })
    }

    /// For as long as it lasts, it costs all of the job's time.
    pub fn standstill(hitch: Hitch) -> Self {
        Self { cause: Cause::Standstill(hitch), own: 1.0, typical: 0.0, share: 1.0, most_share: 1.0 }
    }

    fn at_most(self, share: f32) -> Self {
        Self { share: self.share.min(share).max(0.0), ..self }
    }

    /// As it would be if a worse machine, which leaves the job only this share of its time, were gone.
    pub fn uncovered(self, time_left: f32) -> Self {
        Self { share: (self.share / time_left).min(self.most_share), ..self }
    }

    /// Completes "its machine".
    pub fn describe(&self, config: &Config) -> String {
        let Self { own, typical, .. } = *self;
        let cause = match self.cause {
            Cause::Standstill(Hitch::Silent) => return "keeps falling silent".into(),
            Cause::Standstill(Hitch::CutFrom(other)) => {
                return format!("keeps losing touch with {}", config.host(other));
            }
            Cause::Standstill(Hitch::Stopped) => return "has ranks that keep being suspended".into(),
            Cause::Standstill(Hitch::Disk) => return "has a disk that does not answer".into(),
            Cause::Clock => {
                format!("has slow cores, and takes {:.1} times as long as others for the same work", own / typical)
            }
            Cause::Pauses => format!("is suspended {:.0}% of the time", 100.0 * own),
            Cause::Cpu => {
                format!("is short of CPU, and takes {:.1} times as long as others for the same work", own / typical)
            }
            Cause::Loss => format!("has packet loss, and sends {:.0}% of its packets again", 100.0 * own),
            Cause::Link => {
                format!("has a slow link, with round trips of {:.1} ms against {:.1}", 1e3 * own, 1e3 * typical)
            }
            Cause::Disk => format!(
                "has a slow disk, which is busy {:.0}% of the time against {:.0}%",
                100.0 * own,
                100.0 * typical
            ),
        };
        format!("{cause}. That costs the job about {:.0}% of its time", 100.0 * self.share)
    }
}

/// The medians over the members that have something to show.
pub struct Typical {
    cores: f32,
    cpu_price: f32,
    pub disk_busy: f32,
    pub written_bytes: f32,
    round_trip_seconds: f32,
    resent: f32,
    paused: f32,
    sum_seconds: f32,
}

/// Of two, the lower.
fn median(figures: impl Iterator<Item = f32>) -> f32 {
    let mut figures: Vec<_> = figures.collect();
    let Some(last) = figures.len().checked_sub(1) else { return 0.0 };
    *figures.select_nth_unstable_by(last / 2, f32::total_cmp).1
}

/// How many times as long a machine's ranks take as they would with its cores to themselves, or else the typical number.
fn cpu_price(Gauged { strain, cores, .. }: &Gauged, typical_cores: f32) -> Option<f32> {
    let need = strain.longest_run.max(strain.total_run / typical_cores.max(*cores as f32));
    (strain.longest_run > 0.0).then(|| (strain.longest_runnable / need).max(1.0))
}

impl Typical {
    pub fn of(members: &[Gauged]) -> Self {
        let of = |figure: fn(&Gauged) -> f32| median(members.iter().map(figure));
        let cores = of(|member| member.cores as f32);
        Self {
            cores,
            cpu_price: median(members.iter().filter_map(|member| cpu_price(member, cores))).max(1.0),
            disk_busy: of(|member| member.strain.disk_busy),
            written_bytes: of(|member| member.written_bytes as f32),
            round_trip_seconds: of(|member| member.strain.round_trip_seconds),
            resent: of(|member| member.strain.resent),
            paused: of(|member| member.strain.paused),
            sum_seconds: median(members.iter().map(|member| member.strain.sum_seconds).filter(|time| *time > 0.0)),
        }
    }

    /// What a lack of CPU costs on each member, beyond what the busiest sound one would cost anyway. Those that stand out
    /// are judged as if all of them left, or two sick machines would hide each other.
    fn cpu_delays(&self, members: &[Gauged]) -> Vec<Option<Delay>> {
        let suspect = |member: &Gauged| {
            let in_use = member.strain.total_runnable.min(MOST_BUSY_PER_THREAD * member.strain.longest_runnable);
            // Slow cores make no thread queue. They only make it run for longer, as more work would.
            let clock = Some(member.strain.sum_seconds / self.sum_seconds).filter(|ratio| *ratio >= SLOW_CLOCK_RATIO);
            let (cause, price) = (clock.map_or(Cause::Cpu, |_| Cause::Clock), cpu_price(member, self.cores)?);
            Delay::of(cause, price * clock.unwrap_or(1.0), self.cpu_price, in_use)
        };
        let busiest = |delays: &[_]| sound(members, delays).map(|strain| strain.longest_runnable).fold(0.0, f32::max);
        let mut delays: Vec<_> = members.iter().map(suspect).collect();
        let outstanding = OUTSTANDING_BUSY_RATIO * busiest(&delays);
        for (member, delay) in members.iter().zip(&mut delays) {
            delay.take_if(|_| member.strain.longest_runnable < outstanding);
        }
        let next = busiest(&delays);
        let beyond_next = |(member, delay): (&Gauged, Option<Delay>)| {
            Some(delay?.at_most(1.0 - next / member.strain.longest_runnable))
        };
        members.iter().zip(delays).map(beyond_next).collect()
    }

    /// The cause that could cost most on a machine.
    fn suspect(&self, strain: Strain, cpu: Option<Delay>) -> Option<Delay> {
        let delays = [
            cpu,
            // A hypervisor that keeps it from its cores delays its timers too, and that is priced as a lack of CPU.
            Delay::of(Cause::Pauses, (strain.paused - strain.stolen).max(0.0), self.paused, strain.paused),
            Delay::of(Cause::Disk, strain.disk_busy, self.disk_busy, strain.disk_busy),
            Delay::of(Cause::Loss, strain.resent, self.resent, strain.waiting),
            Delay::of(Cause::Link, strain.round_trip_seconds, self.round_trip_seconds, strain.waiting)
                .filter(|_| strain.stolen < HARMLESS_STOLEN_SHARE),
        ];
        // A lack of CPU slows all else too, and lost packets slow the link. So a later cause must cost far more.
        delays.into_iter().flatten().reduce(|first, later| if later.share > 2.0 * first.share { later } else { first })
    }

    /// For each member. `idle` is the share of the time in which the job had no request to work on.
    pub fn delays(&self, members: &[Gauged], idle: f32) -> Vec<Option<Delay>> {
        let causes = members.iter().zip(self.cpu_delays(members));
        let delays: Vec<_> = causes.map(|(member, cpu)| self.suspect(member.strain, cpu)).collect();
        let others_wait = sound(members, &delays).map(|strain| strain.waiting).fold(1.0, f32::min) - idle;
        delays.into_iter().map(|delay| Some(delay?.at_most(others_wait))).collect()
    }
}

/// The strains of the members that have no delay.
fn sound(members: &[Gauged], delays: &[Option<Delay>]) -> impl Iterator<Item = Strain> {
    members.iter().zip(delays).filter(|(_, delay)| delay.is_none()).map(|(member, _)| member.strain)
}
