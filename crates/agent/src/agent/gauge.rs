//! Measures this machine's [`Strain`], by which the leader finds a slow one.

use std::collections::{BTreeMap, VecDeque};
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hashferry_protocol::{Config, Layout, STRAIN_SPAN, Strain, neighbours};

use crate::bounds::{
    GAUGE_INTERVAL, LEAST_GAUGED_PAUSE, LONGEST_GAUGED_PAUSE_BEATS, MAX_GAUGED_RANKS, PROBED_PARTNERS, TIMED_SUM_STEPS,
};
use crate::net::{Endpoint, Mesh, Pinger, RoundTrip};
use crate::ranks::Crew;
use crate::system::{self, CpuTime};

/// What the kernel had counted at one beat.
struct Counts {
    time: Duration,
    /// Of an even sample of the ranks.
    ranks: Vec<Option<CpuTime>>,
    /// Of this process, routers included.
    threads: BTreeMap<u32, CpuTime>,
    worked_and_stolen_ticks: [u64; 2],
    /// On each network, to each partner.
    sent_and_resent: Vec<Vec<[u32; 2]>>,
    sum_time: Duration,
}

/// What was going on at one moment.
struct Glimpse {
    time: Duration,
    is_waiting: bool,
    is_disk_busy: bool,
    /// The glimpses that have fallen due since the last one, and those of them that found the agent suspended.
    due: u32,
    missed: u32,
}

/// The one that the hosts' names are on, or that of a chosen interface.
#[derive(Default)]
struct Network {
    /// The first has none, since the agents' own links serve.
    pingers: Vec<Pinger>,
    /// With the times at which they ended.
    round_trips: VecDeque<(Duration, RoundTrip)>,
}

impl Network {
    fn round_trip(&mut self, now: Duration) -> Duration {
        self.round_trips.extend(self.pingers.iter().flat_map(Pinger::take_round_trips).map(|trip| (now, trip)));
        self.round_trips.retain(|(time, _)| now - *time <= STRAIN_SPAN);
        own_round_trip(self.round_trips.iter().map(|(_, trip)| *trip).collect())
    }
}

/// The slower half of the partners is left out, since their own links may be to blame. Of the other trips it is the upper
/// quartile, since even a slow link's queue is often empty.
fn own_round_trip(mut trips: Vec<RoundTrip>) -> Duration {
    trips.sort_unstable_by_key(|trip| trip.partner);
    let mut partners: Vec<_> = trips.chunk_by(|one, next| one.partner == next.partner).collect();
    partners.sort_unstable_by_key(|trips| trips.iter().map(|trip| trip.took).sum::<Duration>() / trips.len() as u32);
    let mut trips = partners[..partners.len().div_ceil(2)].concat();
    trips.sort_unstable_by_key(|trip| trip.took);
    trips.get(trips.len().saturating_sub(1) * 3 / 4).map_or(Duration::ZERO, |trip| trip.took)
}

/// That of one attempt. Its queues hold the last [`STRAIN_SPAN`].
pub struct Gauge {
    /// The members that this agent has links to.
    partners: Vec<u16>,
    /// How often it has timed one of them.
    pings: usize,
    counts: VecDeque<Counts>,
    glimpses: VecDeque<Glimpse>,
    networks: Vec<Network>,
    /// The attempt's idle time, when it last grew, and whether it then grew by all of the time that had passed.
    idle: (Duration, Duration, bool),
    /// For how long the agent's loop had run or queued for a core, at the last glimpse.
    runnable: Option<Duration>,
    /// Longer pauses are silences, which the leader times itself.
    longest_pause: Duration,
    /// `None` while the ranks have nothing to do.
    pub next_glimpse: Option<Duration>,
}

impl Gauge {
    pub fn new(config: &Config, layout: &Layout) -> Self {
        let mut partners = neighbours(config.machine, config.machines());
        partners.retain(|machine| layout.members.binary_search(machine).is_ok());
        // Those that follow it come first, or all would probe the same few.
        let earlier = partners.partition_point(|machine| *machine < config.machine);
        partners.rotate_left(earlier);
        let (pings, counts, glimpses, idle, runnable, next_glimpse) = Default::default();
        let (networks, longest_pause) = (vec![Network::default()], LONGEST_GAUGED_PAUSE_BEATS * config.beat());
        Self { partners, pings, counts, glimpses, networks, idle, runnable, longest_pause, next_glimpse }
    }

    /// Call it before each reading.
    pub fn start_pingers(&mut self, endpoint: &Arc<Endpoint>, timeout: Duration) {
        for interface in self.networks.len() - 1..endpoint.fabric.interfaces() {
            let start = |partner: &u16| Pinger::start(endpoint.clone(), *partner, interface as u16, timeout).ok();
            let pingers = self.partners.iter().take(PROBED_PARTNERS).filter_map(start).collect();
            self.networks.push(Network { pingers, ..Network::default() });
        }
    }

    /// Call it at `next_glimpse`.
    pub fn glimpse(&mut self, crew: &Crew, mesh: &mut Mesh, is_disk_busy: bool, now: Duration) {
        let (was_due, runnable) = (self.next_glimpse.unwrap_or(now), system::own_runnable_time());
        let (lateness, before) = (now - was_due, std::mem::replace(&mut self.runnable, runnable));
        let pause = runnable.zip(before).map(|(after, before)| lateness.saturating_sub(after.saturating_sub(before)));
        let pause = pause.filter(|pause| (LEAST_GAUGED_PAUSE..self.longest_pause).contains(pause));
        // Glimpses keep to a grid, so that as many of them fall into pauses as those take of the time, whatever their period.
        let falling_within = |time: Duration| 1 + time.div_duration_f64(GAUGE_INTERVAL) as u32;
        let (due, missed) = (falling_within(lateness), pause.map_or(0, falling_within));
        self.next_glimpse = Some(was_due + due * GAUGE_INTERVAL);
        let is_waiting = !crew.is_computing();
        self.glimpses.push_back(Glimpse { time: now, is_waiting, is_disk_busy, due, missed });
        // It queues behind whatever the ranks are waiting for.
        if is_waiting {
            self.pings += 1;
            in_turn(&self.partners, self.pings).inspect(|partner| mesh.ping(**partner));
            self.networks.iter().filter_map(|network| in_turn(&network.pingers, self.pings)).for_each(Pinger::ping);
        }
    }

    pub fn note_round_trip(&mut self, trip: RoundTrip, now: Duration) {
        self.networks[0].round_trips.push_back((now, trip));
    }

    /// Call it at each beat at which the ranks run, with the time for which the attempt has waited for requests.
    pub fn read(&mut self, crew: &Crew, mesh: &Mesh, idle_time: Duration, beat: Duration, now: Duration) -> Strain {
        if self.is_idle(idle_time, beat, now) {
            self.next_glimpse = None;
            return Strain::default();
        }
        self.next_glimpse.get_or_insert(now);
        self.counts.retain(|counts| now - counts.time <= STRAIN_SPAN);
        self.glimpses.retain(|glimpse| now - glimpse.time <= STRAIN_SPAN);
        let local_ranks = crew.ranks().len();
        let by_name = self.partners.iter().map(|partner| mesh.sent_and_resent(*partner, now)).collect();
        let probed =
            self.networks[1..].iter().map(|network| network.pingers.iter().map(Pinger::sent_and_resent).collect());
        self.counts.push_back(Counts {
            time: now,
            ranks: (0..local_ranks)
                .step_by(local_ranks.div_ceil(MAX_GAUGED_RANKS).max(1))
                .map(|local_rank| crew.cpu_time(local_rank))
                .collect(),
            threads: system::own_cpu_times().collect(),
            worked_and_stolen_ticks: system::worked_and_stolen_ticks(),
            sent_and_resent: [by_name].into_iter().chain(probed).collect(),
            sum_time: time_a_sum(),
        });
        let (first, last) = (&self.counts[0], &self.counts[self.counts.len() - 1]);
        let share = |holds: fn(&&Glimpse) -> bool| {
            self.glimpses.iter().filter(holds).count() as f32 / self.glimpses.len().max(1) as f32
        };
        let round_trip = self.networks.iter_mut().map(|network| network.round_trip(now)).max().unwrap_or_default();
        let packets = first.sent_and_resent.iter().zip(&last.sent_and_resent);
        let count = |of: fn(&Glimpse) -> u32| self.glimpses.iter().map(of).sum::<u32>() as f32;
        Strain {
            paused: count(|glimpse| glimpse.missed) / count(|glimpse| glimpse.due).max(1.0),
            sum_seconds: self.counts.iter().map(|counts| counts.sum_time).min().unwrap_or_default().as_secs_f32(),
            waiting: share(|glimpse| glimpse.is_waiting),
            disk_busy: share(|glimpse| glimpse.is_disk_busy),
            round_trip_seconds: round_trip.as_secs_f32(),
            resent: packets.map(|(first, last)| resent(first, last)).fold(0.0, f32::max),
            ..cpu_strain(first, last, local_ranks)
        }
    }

    /// The leader tells the idle time at its own beats, which drift against this agent's.
    fn is_idle(&mut self, idle_time: Duration, beat: Duration, now: Duration) -> bool {
        if idle_time != self.idle.0 {
            self.idle = (idle_time, now, idle_time.saturating_sub(self.idle.0) >= beat);
        }
        self.idle.2 && now - self.idle.1 < 2 * beat
    }
}

/// Each step needs the last one's result, so the time goes with the core's clock, and not with what shares the core.
fn time_a_sum() -> Duration {
    let began = Instant::now();
    black_box((0..TIMED_SUM_STEPS).fold(black_box(1), |sum: u64, step| (sum ^ (sum >> 29)).wrapping_mul(step | 1)));
    began.elapsed()
}

fn in_turn<T>(things: &[T], turn: usize) -> Option<&T> {
    things.get(turn.checked_rem(things.len())?)
}

fn cpu_strain(first: &Counts, last: &Counts, local_ranks: usize) -> Strain {
    let span = (last.time - first.time).max(GAUGE_INTERVAL);
    let share = |first: Duration, last: Duration| last.saturating_sub(first).div_duration_f32(span);
    let [worked, stolen] =
        [0, 1].map(|kind| last.worked_and_stolen_ticks[kind].saturating_sub(first.worked_and_stolen_ticks[kind]));
    let stretch = 1.0 + stolen as f32 / worked.max(1) as f32;
    let weight = local_ranks as f32 / last.ranks.len().max(1) as f32;
    let ranks = first.ranks.iter().zip(&last.ranks).filter_map(|(first, last)| Some(((*first)?, (*last)?, weight)));
    let threads = last.threads.iter().filter_map(|(thread, last)| Some((*first.threads.get(thread)?, *last, 1.0)));
    let mut strain = Strain { stolen: 1.0 - 1.0 / stretch, ..Strain::default() };
    for (first, last, weight) in ranks.chain(threads) {
        let run = share(first.run, last.run);
        let runnable = run * stretch + share(first.queued, last.queued);
        (strain.longest_run, strain.longest_runnable) =
            (strain.longest_run.max(run), strain.longest_runnable.max(runnable));
        strain.total_run += weight * run;
        strain.total_runnable += weight * runnable;
    }
    strain
}

/// The worst link is left out, since its far end may be to blame.
fn resent(first: &[[u32; 2]], last: &[[u32; 2]]) -> f32 {
    let links = first.iter().zip(last);
    let mut links: Vec<_> =
        links.map(|(first, last)| [0, 1].map(|kind| last[kind].saturating_sub(first[kind]))).collect();
    links.sort_unstable_by_key(|[_, resent]| *resent);
    links.pop();
    let [sent, resent] = [0, 1].map(|kind| links.iter().map(|link| link[kind] as f32).sum::<f32>());
    resent / sent.max(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_is_full_half_of_the_time_shows_and_slow_partners_do_not() {
        let millis = |is_long: fn(u16, u16) -> bool| {
            let trip =
                |partner, turn| RoundTrip { partner, took: Duration::from_millis(is_long(partner, turn).into()) };
            own_round_trip((0..36).map(|count| trip(count % 6, count / 6)).collect()).as_millis()
        };
        assert_eq!(
            [millis(|_, turn| turn < 3), millis(|partner, _| partner < 3), millis(|_, turn| turn == 0)],
            [1, 0, 0]
        );
    }
}
