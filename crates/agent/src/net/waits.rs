//! Gives each connection that waits for another machine a clock, which runs from its last byte, whatever ranks and
//! heartbeats do. A wait that lasts is reported as a cut, so the protocol names it, ends the attempt after the timeout,
//! and keeps the two machines apart while it goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use super::trial::Trial;
use crate::bounds::HARMLESS_CUT;

/// A silence of so many beats calls for a [`Trial`]. The protocol heeds it from the next.
const BEATS_BEFORE_A_TRIAL: u32 = 3;

/// A connection that is still silent so many beats after a long cut has healed is waiting for TCP to resend.
const BEATS_TO_RECOVER: f32 = 1.5;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// A connection between members.
    Link,
    /// One that is being opened, and is tried anew at each beat.
    Call,
}

/// One connection's waiting. Only one thread may begin and end it. If it is dropped during a silence, its clock runs
/// on until a call gets through, so that the next attempt does not run into the same cut.
pub struct Wait {
    machine: u16,
    /// Counts the beginnings and the ends, so it is odd during a wait.
    turns: AtomicU64,
    what: Mutex<String>,
}

impl Wait {
    /// Something is due from the other machine. If it already was, the clock runs on.
    pub fn begin(&self) {
        self.turns.fetch_or(1, Relaxed);
    }

    /// Something has come.
    pub fn end(&self) {
        self.turns.store((self.turns.load(Relaxed) | 1) + 1, Relaxed);
    }

    pub fn describe(&self, what: String) {
        *locked(&self.what) = what;
    }
}

struct Clock {
    wait: Arc<Wait>,
    kind: Kind,
    turns: u64,
    silence: Duration,
    /// The healings that the machine's trial had seen when the wait began. The next starts the clock anew, since TCP
    /// needs a while to recover. It is `None` after that, so a dead connection is named though the network flaps.
    healings: Option<u32>,
    /// For how long it had been silent at that healing.
    healed_silence: Duration,
}

impl Clock {
    /// Returns whether the wait has lasted since the last look.
    fn advance(&mut self, time: Duration, healings: u32) -> bool {
        let turns = self.wait.turns.load(Relaxed);
        let has_lasted = std::mem::replace(&mut self.turns, turns) == turns && turns % 2 == 1;
        if !has_lasted {
            (self.silence, self.healed_silence, self.healings) = (Duration::ZERO, Duration::ZERO, Some(healings));
        } else if self.healings.take_if(|seen| healings > std::mem::replace(seen, healings)).is_some() {
            self.healed_silence = std::mem::take(&mut self.silence);
        } else {
            self.silence += time;
        }
        has_lasted
    }
}

#[derive(Default)]
struct Clocks {
    all: Vec<Clock>,
    trials: BTreeMap<u16, Trial>,
    last_look: Duration,
    beat: Duration,
}

/// The waits of one life of an agent.
#[derive(Default)]
pub struct Waits {
    clocks: Mutex<Clocks>,
    is_closed: AtomicBool,
}

pub(super) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics with it locked")
}

impl Waits {
    /// `what` completes "it waits for", in messages.
    pub fn watch(&self, machine: u16, what: &str) -> Arc<Wait> {
        self.add(machine, Kind::Link, what, 0, Duration::ZERO)
    }

    /// The same for a connection that is yet to be opened.
    pub fn watch_call(&self, machine: u16) -> Arc<Wait> {
        self.add(machine, Kind::Call, "a new connection", 0, Duration::ZERO)
    }

    /// The same for a wait that has already lasted so many beats.
    pub fn watch_begun(&self, machine: u16, what: &str, beats: u32) -> Arc<Wait> {
        let beat = locked(&self.clocks).beat;
        self.add(machine, Kind::Link, what, 1, beats * beat)
    }

    fn add(&self, machine: u16, kind: Kind, what: &str, turns: u64, silence: Duration) -> Arc<Wait> {
        let wait = Arc::new(Wait { machine, turns: turns.into(), what: Mutex::new(what.into()) });
        let (healings, healed_silence) = (Some(u32::MAX), Duration::ZERO);
        locked(&self.clocks).all.push(Clock { wait: wait.clone(), kind, turns, silence, healings, healed_silence });
        wait
    }

    /// Call it once a beat. Returns the longest wait for each machine.
    pub fn look(&self, now: Duration, beat: Duration) -> BTreeMap<u16, Duration> {
        let Clocks { all, trials, last_look, beat: known_beat } = &mut *locked(&self.clocks);
        *known_beat = beat;
        // This agent's own pause says nothing of the others.
        let time = Some(now - std::mem::replace(last_look, now)).filter(|time| *time <= 2 * beat).unwrap_or(beat);
        let (mut longest, mut silent) = (BTreeMap::new(), BTreeSet::new());
        all.retain_mut(|clock| {
            // Its owner may end a wait and then drop it, so this is read first.
            let is_dropped = Arc::get_mut(&mut clock.wait).is_some();
            let trial = trials.get(&clock.wait.machine);
            let has_lasted = clock.advance(time, trial.map_or(0, |trial| trial.healings));
            let is_kept = !is_dropped || (has_lasted && trial.is_some_and(|trial| !trial.is_through()));
            if is_kept && has_lasted && clock.silence >= BEATS_BEFORE_A_TRIAL * beat {
                silent.insert(clock.wait.machine);
            }
            if is_kept && has_lasted {
                let longest = longest.entry(clock.wait.machine).or_default();
                *longest = clock.silence.max(*longest);
            }
            is_kept
        });
        *trials = silent.into_iter().map(|machine| (machine, trials.remove(&machine).unwrap_or_default())).collect();
        longest
    }

    /// A machine that can be reached again, though a connection to it has stayed silent since a long cut.
    pub fn backed_off(&self) -> Option<u16> {
        let Clocks { all, beat, .. } = &*locked(&self.clocks);
        let has_backed_off = |clock: &&Clock| {
            clock.kind != Kind::Call
                && clock.healed_silence >= HARMLESS_CUT
                && clock.silence >= beat.mul_f32(BEATS_TO_RECOVER)
        };
        all.iter().find(has_backed_off).map(|clock| clock.wait.machine)
    }

    /// The machines that are to be called, ascending, each with whether its last calls have failed.
    pub fn on_trial(&self) -> Vec<(u16, bool)> {
        locked(&self.clocks).trials.iter().map(|(machine, trial)| (*machine, trial.has_failed())).collect()
    }

    pub fn update_trial(&self, machine: u16, update: impl FnOnce(&mut Trial)) {
        locked(&self.clocks).trials.get_mut(&machine).map(update);
    }

    /// What has been awaited from a machine for longer than `least`.
    pub fn overdue(&self, machine: u16, least: Duration) -> Option<String> {
        let clocks = locked(&self.clocks);
        let late = clocks.all.iter().filter(|clock| clock.wait.machine == machine && clock.silence > least);
        // Of a link's two waits, that for an acknowledgement says more, and sorts first.
        late.map(|clock| locked(&clock.wait.what).clone()).min()
    }

    /// What has become of the padded calls to a machine, unless they get through.
    pub fn failed_calls(&self, machine: u16) -> Option<String> {
        let clocks = locked(&self.clocks);
        let trial = clocks.trials.get(&machine)?;
        Some(trial.failed_calls.to_string()).filter(|_| trial.has_failed())
    }

    /// The agent has ended, so nobody needs to call any more.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::fabric::Way;

    const BEAT: Duration = Duration::from_secs(1);

    /// An agent that waits for machine 3.
    #[derive(Default)]
    struct Agent {
        waits: Waits,
        now: Duration,
    }

    impl Agent {
        /// With a wait that has lasted so many beats.
        fn waiting(beats: u32) -> (Self, Arc<Wait>) {
            let mut agent = Self::default();
            agent.beat(true);
            let wait = agent.waits.watch_begun(3, "a test", beats);
            (agent, wait)
        }

        /// Looks after a beat in which any call has passed, or failed. Returns the seconds of silence.
        fn beat(&mut self, do_calls_pass: bool) -> u64 {
            self.waits.update_trial(3, |trial| trial.note(Way::ByName, do_calls_pass));
            self.now += BEAT;
            self.waits.look(self.now, BEAT).get(&3).map_or(0, Duration::as_secs)
        }

        fn beats<const COUNT: usize>(&mut self, do_calls_pass: bool) -> [u64; COUNT] {
            [(); COUNT].map(|()| self.beat(do_calls_pass))
        }
    }

    #[test]
    fn a_wait_counts_until_something_comes_whether_or_not_its_machine_answers() {
        for do_calls_pass in [false, true] {
            let mut agent = Agent::default();
            let wait = agent.waits.watch(3, "a test");
            assert_eq!(agent.beats(do_calls_pass), [0, 0]);
            wait.begin();
            assert_eq!(agent.beats(do_calls_pass), [0, 1, 2]);
            wait.begin();
            assert_eq!(agent.beats(do_calls_pass), [3, 4, 5]);
            wait.end();
            wait.begin();
            assert_eq!(agent.beats(do_calls_pass), [0, 1, 2]);
            assert_eq!(agent.waits.overdue(3, BEAT).as_deref(), Some("a test"));
            drop(wait);
            assert_eq!(agent.beat(do_calls_pass), 0);
        }
    }

    #[test]
    fn late_beats_count_in_full_and_a_pause_does_not() {
        let (mut agent, _wait) = Agent::waiting(2);
        let silences = [BEAT / 2, BEAT / 2, 60 * BEAT].map(|delay| {
            agent.now += delay;
            agent.beat(true)
        });
        assert_eq!(silences, [3, 5, 6]);
    }

    #[test]
    fn a_dead_connection_is_named_though_the_network_heals_again_and_again() {
        let (mut agent, _wait) = Agent::waiting(2);
        let silences: Vec<_> = (0..12).map(|beat| agent.beat(beat % 2 == 0)).collect();
        assert_eq!(silences, [3, 4, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
    }

    #[test]
    fn a_connection_has_backed_off_only_if_it_stays_silent_after_a_long_cut_has_healed() {
        for (kind, cut, recovers, is_named) in [
            (Kind::Link, 9, false, true),
            (Kind::Link, 9, true, false),
            (Kind::Call, 9, false, false),
            (Kind::Link, 0, false, false),
        ] {
            let mut agent = Agent::default();
            agent.beat(true);
            let wait = agent.waits.add(3, kind, "a test", 0, Duration::ZERO);
            wait.begin();
            for _ in 0..cut {
                agent.beat(false);
                assert!(agent.waits.backed_off().is_none());
            }
            agent.beats::<2>(true);
            assert_eq!(agent.waits.backed_off(), None);
            recovers.then(|| wait.end());
            agent.beat(true);
            assert_eq!(agent.waits.backed_off(), is_named.then_some(3));
        }
    }

    /// A cut lasts so many beats, and its link is silent for up to as many again. The attempt may end at any time.
    #[test]
    fn a_silence_lasts_as_long_as_its_cut_whatever_tcp_and_the_attempt_do() {
        for seed in 0..500 {
            let (mut rng, (mut agent, wait)) = (fastrand::Rng::with_seed(seed), Agent::waiting(0));
            let cut = rng.u64(4..60);
            let (resent, attempt) = (rng.u64(cut + 1..=2 * cut), rng.u64(4..4 * cut));
            let mut wait = Some(wait);
            for beat in 1..=2 * cut {
                wait.iter().filter(|_| beat == resent).for_each(|wait| wait.end());
                wait.take_if(|_| beat == attempt);
                let since_healing = if wait.is_some() && beat < resent { beat.saturating_sub(cut + 1) } else { 0 };
                assert_eq!(agent.beat(beat > cut), if beat <= cut { beat } else { since_healing }, "seed {seed}");
            }
            assert!(locked(&agent.waits.clocks).trials.is_empty(), "seed {seed}");
        }
    }
}
