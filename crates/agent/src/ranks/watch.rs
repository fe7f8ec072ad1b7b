//! Looks at the board at every beat, to see which ranks move, wait or are suspended.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashferry_control::{Forecast, Reading, Wait};
use hashferry_protocol::{Busyness, HeldBack, Stuck, Unserved};

use super::crew::Crew;
use super::shared::Shared;
use crate::Progress;
use crate::bounds::{BUSY_SHARE_LOOKS, LOOKS_PER_FREEZER_CHECK, MAX_GAUGED_RANKS, MAX_PROCESS_CHECKS, RSS_SAMPLES};
use crate::system::{self, Activity};

#[derive(Clone, Default)]
struct Seen {
    reading: Option<Reading>,
    still_since: Duration,
    suspended_since: Option<Duration>,
    /// The share of the last looks at which it was not waiting for others.
    busy: f32,
}

pub struct Watch {
    seen: Vec<Seen>,
    looks: usize,
    rss_bytes: u64,
    socket_bytes: u64,
}

/// What one look has found.
#[derive(Default)]
pub struct Sighting {
    pub progress: Option<Progress>,
    /// Of all the ranks, going by a sample.
    pub private_bytes: u64,
    /// Its bytes are for each thread that drains the ranks.
    pub forecast: Forecast,
    /// Ranks that have made no step since the last look.
    pub stuck: Vec<Stuck>,
    pub held_back: Vec<HeldBack>,
    pub unserved: Vec<Unserved>,
    pub rearmost: Option<(u64, u32)>,
    /// The local rank that has been suspended longest, and for how long.
    pub suspended: Option<(usize, Duration)>,
    /// A local rank whose solver has ended. Its wrapper may live on, and its children may hold its socket.
    pub ended: Option<usize>,
}

impl Watch {
    pub fn new(local_ranks: usize) -> Self {
        Self { seen: vec![Seen::default(); local_ranks], looks: 0, rss_bytes: 0, socket_bytes: 0 }
    }

    /// The most that the routers' sockets were seen to take. The first local rank's end makes for one more look.
    pub fn socket_bytes(&mut self, shared: &Shared, local_rank: usize) -> u64 {
        if local_rank == 0 || self.socket_bytes == 0 {
            self.socket_bytes = self.socket_bytes.max(shared.routers.socket_bytes());
        }
        self.socket_bytes
    }

    pub fn busyness(&self, ranks: &[u32]) -> Option<Busyness> {
        Busyness::of_all(ranks.iter().zip(&self.seen).map(|(rank, seen)| Busyness::of_rank(*rank, seen.busy)))
    }

    pub fn look(&mut self, crew: &Crew, now: Duration) -> Sighting {
        let (shared, mut sighting) = (&*crew.shared, Sighting::default());
        let local_ranks = self.seen.len();
        self.looks += 1;
        self.socket_bytes(shared, 0);
        let has_turn = |local_rank: usize, per_look: usize| {
            (local_rank + self.looks).is_multiple_of(local_ranks.div_ceil(per_look))
        };
        let asks_freezer =
            (self.looks / local_ranks.div_ceil(MAX_PROCESS_CHECKS).max(1)).is_multiple_of(LOOKS_PER_FREEZER_CHECK);
        for (local_rank, seen) in self.seen.iter_mut().enumerate() {
            let (reading, pid) = (read(shared, local_rank), shared.pids[local_rank].load(Relaxed));
            // In the first moments of its start, a process still shows the agent's memory.
            if has_turn(local_rank, RSS_SAMPLES) && shared.has_joined[local_rank].load(Relaxed) {
                self.rss_bytes = self.rss_bytes.max(system::peak_rss_bytes(pid));
                sighting.private_bytes += system::private_bytes(pid) * local_ranks.div_ceil(RSS_SAMPLES) as u64;
            }
            let has_moved = seen.reading.replace(reading) != Some(reading);
            let is_checked = !has_moved && (seen.suspended_since.is_some() || has_turn(local_rank, MAX_PROCESS_CHECKS));
            let activity = is_checked.then(|| system::activity(pid, reading.thread));
            let has_ended = activity == Some(Activity::Ended);
            if has_ended && shared.has_joined[local_rank].load(Relaxed) && shared.pids[local_rank].load(Relaxed) == pid
            {
                sighting.ended = Some(local_rank);
            }
            // The job's end waits for the wrapper, and for whatever that runs next.
            let wrapper = crew.spawner.as_ref().filter(|_| has_ended).and_then(|spawner| spawner.unreaped(local_rank));
            let may_be_frozen = seen.suspended_since.is_some() || (is_checked && asks_freezer);
            let is_suspended = activity == Some(Activity::Suspended)
                || wrapper.is_some_and(system::is_any_suspended)
                || (may_be_frozen && system::is_frozen(pid));
            seen.suspended_since = is_suspended.then(|| seen.suspended_since.unwrap_or(now));
            if let Some(since) = seen.suspended_since {
                sighting.suspended =
                    sighting.suspended.filter(|(_, age)| *age >= now - since).or(Some((local_rank, now - since)));
            }
            // A rank that is starved of a core shows an old wait, and must not be taken for deadlocked.
            if has_moved || matches!(activity, Some(Activity::Working | Activity::Suspended)) {
                seen.still_since = now;
            }
            let is_busy = reading.wait == Wait::Busy || is_suspended || activity == Some(Activity::Working);
            seen.busy += (f32::from(u8::from(is_busy)) - seen.busy) / BUSY_SHARE_LOOKS;
            let (rank, safe_point, age) = (shared.ranks[local_rank], reading.safe_point, now - seen.still_since);
            if !has_moved
                && !is_suspended
                && let Wait::Receive(on) | Wait::Send(on) = reading.wait
            {
                sighting.stuck.push(Stuck { rank, on, age });
            }
            if reading.wait == Wait::Commit && reading.steps == shared.board.committed() {
                sighting.held_back.push(HeldBack { rank, safe_point, age });
            }
            if let (Wait::Agent, cut @ 1..) = (reading.wait, shared.awaited_cuts[local_rank].load(Relaxed)) {
                sighting.unserved.extend((!has_moved).then_some(Unserved { rank, cut, age }));
            }
            sighting.rearmost = sighting.rearmost.into_iter().chain([(safe_point, rank)]).min();
            sighting.forecast = sighting.forecast.merge(reading.forecast, u64::saturating_add);
            let Reading { round, terms, work_done, work_total, step, .. } = reading;
            let own =
                Progress { round, committed_round: 0, terms, work_done, work_total, rss_bytes: self.rss_bytes, step };
            sighting.progress = Some(sighting.progress.map_or(own, |progress| progress.merge(own)));
        }
        let Forecast { any_cut_bytes, cheap_cut_bytes, .. } = &mut sighting.forecast;
        any_cut_bytes.iter_mut().chain(cheap_cut_bytes).for_each(|bytes| *bytes /= shared.io_threads);
        sighting
    }
}

impl Crew {
    /// Whether any rank is at its own work.
    pub fn is_computing(&self) -> bool {
        (0..self.ranks().len()).any(|local_rank| self.shared.board.read(local_rank as u32).wait == Wait::Busy)
    }

    /// The memory of all ranks, going by an even sample.
    pub fn held_bytes(&self) -> u64 {
        let local_ranks = self.ranks().len();
        let sample = (0..local_ranks).step_by(local_ranks.div_ceil(MAX_GAUGED_RANKS).max(1));
        let bytes: u64 =
            sample.clone().map(|local_rank| system::held_bytes(self.shared.pids[local_rank].load(Relaxed))).sum();
        bytes * local_ranks as u64 / sample.len().max(1) as u64
    }

    pub fn cpu_time(&self, local_rank: usize) -> Option<system::CpuTime> {
        system::cpu_time(self.shared.pids[local_rank].load(Relaxed), self.shared.board.read(local_rank as u32).thread)
    }
}

/// What a rank shows, and what its router knows of that wait: whether bytes still move, and whom a spread awaits.
fn read(shared: &Shared, local_rank: usize) -> Reading {
    let reading = shared.board.read(local_rank as u32);
    let steps = reading.steps.wrapping_add(shared.routers.steps());
    match reading.wait {
        Wait::Everyone => Reading { steps, wait: Wait::Receive(shared.routers.awaited(local_rank)), ..reading },
        Wait::Receive(_) | Wait::Send(_) => Reading { steps, ..reading },
        _ => reading,
    }
}
