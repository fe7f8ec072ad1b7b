//! Learning whether another host has written a file.
//!
//! A host tells of its first writes unasked, and of any other once it is asked. That nobody has written a file is known
//! only when all hosts have called the roll. No clock ends a wait for that, and no count of files or hosts does.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::time::{Duration, Instant};

use super::ranks::{LOG_CHECK, Rank};
use super::{Check, State};
use crate::bounds::FILE_CLOCK_LEAD;
use crate::identity::hashing::is_newer;
use crate::identity::notes::{Mark, mark};
use crate::identity::opens::{Change, Log, Seen, What, is_installed};
use crate::identity::{ABSENT, Entry, Name, lock};
use crate::{Error, ErrorKind};

/// All hosts together tell of so many writes unasked. Every agent and every commit holds those.
pub const TOLD_UNASKED: usize = 1 << 14;

/// A host tells of this mark once it has kept a write to itself.
pub const UNTOLD: Mark = 0;

/// A roll adds two entries for each host to the list, so word of a new file gets this long to come without one.
const TIME_FOR_WORD: Duration = Duration::from_millis(500);

/// Says that this machine has written the file with that mark.
pub fn mark_of_writer(mark: Mark, machine: u16) -> Mark {
    mark ^ (u64::from(machine) + 1)
}

/// A host answers turn `n + 1` only once all have answered turn `n`, and only after it has read its ranks' logs. So two
/// turns after its own last one, a host knows that all others have read theirs since, and have heard its questions.
#[derive(Default)]
pub struct Roll {
    /// How many hosts run ranks.
    hosts: usize,
    heard: HashMap<u16, u32>,
    answered: u32,
    /// The turn that this host waits for.
    needed: u32,
    questions: Vec<Mark>,
    is_over: bool,
}

impl Roll {
    pub fn among(hosts: usize) -> Self {
        Self { hosts, ..Self::default() }
    }

    fn hear(&mut self, machine: u16, turn: u32) {
        self.heard.entry(machine).and_modify(|old| *old = turn.max(*old)).or_insert(turn);
    }

    /// The last turn that all have answered.
    fn whole(&self) -> u32 {
        self.heard.values().copied().min().filter(|_| self.heard.len() == self.hosts).unwrap_or(0)
    }

    /// Returns the turn to wait for.
    fn call(&mut self) -> u32 {
        self.needed = self.answered + 2;
        self.needed
    }

    /// The turn that this host must now answer, if any.
    fn due_turn(&self) -> Option<u32> {
        let is_wanted = self.heard.values().chain([&self.needed]).any(|turn| *turn > self.answered);
        (is_wanted && self.whole() == self.answered).then_some(self.answered + 1)
    }

    /// False if it has been answered meanwhile, as when the reading of the logs has had to call the roll itself.
    fn answer(&mut self, turn: u32) -> bool {
        let is_open = self.answered < turn;
        self.answered = turn.max(self.answered);
        is_open
    }
}

impl Check {
    /// Takes the entries that the leader has sent. It waits for no disk.
    pub fn hear(&self, entries: &[Entry]) {
        let (mut roll, mut is_for_me) = (lock(&self.roll), false);
        for entry in entries {
            match entry.name {
                Name::Made(mark) => _ = lock(&self.memory.heard_writes).insert(mark),
                Name::Asked(mark) => roll.questions.push(mark),
                Name::Roll { machine, turn } => roll.hear(machine, turn),
                _ => {}
            }
            is_for_me |= matches!(entry.name, Name::Asked(_) | Name::Roll { .. });
        }
        self.has_heard.notify_all();
        lock(&self.follower).iter().filter(|_| is_for_me).for_each(|follower| _ = follower.send(()));
    }

    /// Ends all waits for other hosts.
    pub(super) fn end_roll(&self) {
        lock(&self.roll).is_over = true;
        self.has_heard.notify_all();
    }

    /// `read` takes in the logs, and returns the marks of writes that it has not yet claimed.
    pub(super) fn answer(&self, state: &mut State, read: impl FnOnce(&mut State) -> Vec<Mark>) {
        let (turn, questions) = {
            let mut roll = lock(&self.roll);
            (roll.due_turn(), std::mem::take(&mut roll.questions))
        };
        let (written, open): (Vec<_>, Vec<_>) = questions.into_iter().partition(|mark| state.writes.contains_key(mark));
        state.questions.extend(open);
        let ahead = read(state);
        let ahead = Vec::from_iter(ahead.into_iter().filter(|mark| state.questions.remove(mark)));
        written.into_iter().chain(ahead).for_each(|mark| self.tell_of_write(state, mark));
        let name = turn
            .filter(|turn| lock(&self.roll).answer(*turn))
            .map(|turn| Name::Roll { machine: self.config.machine, turn });
        name.into_iter().for_each(|name| (self.tell_leader)(vec![Entry { name, digest: ABSENT }]));
    }

    /// Another host may be waiting for that, so it goes ahead of this host's list.
    pub(super) fn tell_of_write(&self, state: &mut State, mark: Mark) {
        let entries = Vec::from_iter(self.word_of_write(mark));
        (self.tell_leader)(entries.clone());
        entries.into_iter().for_each(|entry| state.add(entry, None));
    }

    pub(super) fn word_of_write(&self, mark: Mark) -> impl Iterator<Item = Entry> + use<> {
        let writer = (self.config.hosts.len() > 1).then(|| mark_of_writer(mark, self.config.machine));
        [mark].into_iter().chain(writer).map(|mark| Entry { name: Name::Made(mark), digest: ABSENT })
    }

    /// The marks of the other machines that are known to have written a file.
    pub(super) fn other_writers(&self, state: &State, mark: Mark) -> impl Iterator<Item = Mark> {
        // An earlier launch had no more machines than ranks, but for its spares.
        let machines = self.config.hosts.len().max(state.committed_processes as usize);
        let others = (0..=u16::MAX).take(machines).filter(|machine| *machine != self.config.machine);
        others.map(move |machine| mark_of_writer(mark, machine)).filter(|writer| self.is_marked(state, *writer))
    }

    /// A preview cannot ask, and the check that follows it will.
    pub(super) fn has_others(&self) -> bool {
        !self.is_preview && lock(&self.roll).hosts > 1
    }

    /// Call before the records up to this time are judged.
    pub(super) fn learn_writers(&self, state: &mut State, ranks: &Ranks, now: Duration) -> Result<(), Error> {
        let (mut doubts, mut written, mut is_likely) = (HashSet::new(), HashSet::new(), true);
        let may_be_untold = self.is_marked(state, UNTOLD) && state.committed_processes > 0;
        let mut is_in_doubt = |seen: &Seen, real: &Path| {
            let (is_fresh, launch) = (self.is_fresh(seen.stamp), self.inputs.found_at.min(self.began));
            // A file server's clock may be behind, so a file that seems a little older than the launch may be newer.
            let is_near = state.has_started && is_newer(seen.stamp, launch.saturating_sub(FILE_CLOCK_LEAD));
            let is_unknown = || !state.is_input(&self.path_of(state, &seen.file)) && !self.is_launchs_own(&seen.file);
            let may_be_others = match self.is_own(state, real) {
                true => may_be_untold && !is_fresh && !self.is_as_left(state, real, seen),
                false => (is_fresh || ((is_near || may_be_untold) && !is_installed(real))) && is_unknown(),
            };
            is_likely &= is_fresh || !may_be_others;
            may_be_others
        };
        for rank in ranks.values().filter(|rank| rank.has_news() && !rank.is_done) {
            for (record, _) in rank.log.iter().flat_map(Log::records).take_while(|(record, _)| record.time <= now) {
                self.look_ahead(state, &record.what, &mut written);
                if let What::Read(seen) = &record.what
                    && let real = self.shorten(seen.file.real.as_ref())
                    && !written.contains(&mark(real))
                    && is_in_doubt(seen, real)
                {
                    doubts.insert(mark(real));
                }
            }
        }
        doubts.retain(|mark| !written.contains(mark));
        self.ask(state, ranks, doubts, if is_likely { TIME_FOR_WORD } else { Duration::ZERO })
    }

    /// Returns once it is known of each mark whether another host has it. The roll is called after that delay.
    pub(super) fn ask(
        &self,
        state: &mut State,
        ranks: &Ranks,
        marks: HashSet<Mark>,
        delay: Duration,
    ) -> Result<(), Error> {
        if marks.is_empty() || !self.has_others() {
            return Ok(());
        }
        (self.tell_leader)(marks.iter().map(|mark| Entry { name: Name::Asked(*mark), digest: ABSENT }).collect());
        let (mut marks, began, mut needed, mut written) = (marks, Instant::now(), None, HashSet::new());
        let mut logs = Vec::from_iter(ranks.values().flat_map(|rank| rank.log.clone()));
        loop {
            marks.retain(|mark| match state.writes.contains_key(mark) {
                true => self.other_writers(state, *mark).next().is_none(),
                false => !self.is_marked(state, *mark),
            });
            if marks.is_empty() {
                return Ok(());
            }
            needed = needed.or_else(|| (began.elapsed() >= delay).then(|| lock(&self.roll).call()));
            // Others may be waiting too, for writes in the records that this host has yet to judge.
            self.answer(state, |state| {
                for log in &mut logs {
                    for (record, end) in log.records() {
                        self.look_ahead(state, &record.what, &mut written);
                        log.skip_to(end);
                    }
                }
                let filled = state.kept.iter().filter(|(real, kept)| self.size_differs(real, kept.bytes));
                written.iter().copied().chain(filled.map(|(real, _)| mark(real))).collect()
            });
            let roll = lock(&self.roll);
            if roll.is_over {
                return Err(Error::new(ErrorKind::Resumable, "the attempt has ended"));
            } else if needed.is_some_and(|turn| roll.whole() >= turn) {
                return Ok(());
            } else if needed.is_none() || roll.whole() < roll.answered {
                drop(self.has_heard.wait_timeout(roll, LOG_CHECK));
            }
        }
    }

    /// Adds the marks of the files that this record will make the job's own.
    fn look_ahead(&self, state: &State, what: &What, written: &mut HashSet<Mark>) {
        let short = |path: &std::ffi::OsString| mark(self.shorten(path.as_ref()));
        let changes = match what {
            What::Did(_, changes) => changes,
            What::Tries { name, old, changes, .. } if self.differs_from(name.as_ref(), *old) => changes,
            What::Blank(file) if self.size_differs(file.real.as_ref(), 0) => {
                return written.extend([short(&file.real)]);
            }
            _ => return,
        };
        for change in changes {
            let path = match change {
                Change::Wrote(path) => path,
                Change::Kept(path, old, _) if self.size_differs(path.as_ref(), old.bytes) => path,
                Change::Moved(from, to) if written.contains(&short(from)) || self.is_marked(state, short(from)) => to,
                _ => continue,
            };
            written.insert(short(path));
        }
    }
}

pub type Ranks = BTreeMap<u32, Rank>;

/// Hosts take turns at random, and hear the leader's list late. None may end a roll before all have read their logs
/// since it was called. With one turn in place of two, some do.
#[test]
fn a_roll_ends_only_once_all_hosts_have_answered_since_it_was_called() {
    let is_sound = |seed, turns_short: u32| {
        let mut random = fastrand::Rng::with_seed(seed);
        let hosts = random.usize(2..6);
        let mut rolls = Vec::from_iter((0..hosts).map(|_| (Roll::among(hosts), 0, None::<(u32, usize)>)));
        // Each entry has its host, its turn, and the time at which that host read its logs.
        let mut list: Vec<(usize, u32, usize)> = Vec::new();
        for time in 0..2000 {
            let host = random.usize(..hosts);
            let (roll, heard, wait) = &mut rolls[host];
            let news = &list[*heard..random.usize(*heard..=list.len())];
            news.iter().for_each(|&(other, turn, _)| roll.hear(other as u16, turn));
            *heard += news.len();
            if let Some((_, called)) = wait.take_if(|(turn, _)| roll.whole() + turns_short >= *turn) {
                let has_answered = |other| list[..*heard].iter().any(|entry| entry.0 == other && entry.2 >= called);
                if !(0..hosts).all(has_answered) {
                    return false;
                }
            } else if wait.is_none() && time < 1500 && random.u8(..8) == 0 {
                *wait = Some((roll.call(), time));
            }
            list.extend(roll.due_turn().filter(|turn| roll.answer(*turn)).map(|turn| (host, turn, time)));
        }
        rolls.iter().all(|(.., wait)| wait.is_none())
    };
    assert!((0..50).all(|seed| is_sound(seed, 0)));
    assert!(!(0..50).all(|seed| is_sound(seed, 1)));
}
