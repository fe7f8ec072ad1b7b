//! The files that are not on the list: those that the job has written, and those that it has only looked for.
//!
//! A file that the job writes before it has read it is its own, on every host. Once it has been read, it must keep those
//! bytes until the job writes it again. Each host has its own notes of that, since they come and go.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hashferry_control::Stamp;

use super::left::mark_of_writer;
use super::ranks::Rank;
use super::{Check, State};
use crate::Error;
use crate::identity::hashing::{Digests, digest_of_size, is_newer, patiently, unix_time};
use crate::identity::notes::{Fact, Mark, Note, Write, mark};
use crate::identity::opens::{HASHED_BYTES, Named, Seen, Use, is_code};
use crate::identity::stored::{self, Item};
use crate::identity::{ABSENT, Digest, Entry, Name, former, lock};

/// All hosts together tell each other of so many files that they have written. A host knows more of its own.
const MOST_SHARED_WRITES: usize = 1 << 14;
const MOST_KEPT_WRITES: usize = 1 << 16;
/// A host notes no more looks than this.
const MOST_NOTES: usize = 1 << 12;

/// Word of another host's write takes a look at its logs and two hops, each of which may wait for a beat.
const BEATS_FOR_WORD: u32 = 4;
const TIME_FOR_WORD: Duration = Duration::from_millis(500);

/// How a note binds in this attempt.
#[derive(Clone, Copy, PartialEq)]
pub enum Bond {
    /// It is the commit's, and the job has not touched the file since.
    Inherited,
    /// The job has read it with this stamp, and any write of its own would be in a log.
    Firm(Stamp),
    /// Another host may write it, or a rank that has had it open since before it was read.
    Loose(Stamp),
    Looked,
}

impl State {
    pub(super) fn forget_note(&mut self, path: &Path) {
        if self.notes.remove(path).is_some() {
            self.unsaved_notes.insert(path.into());
        }
    }

    pub(super) fn fact(&self, path: &Path) -> Option<&Fact> {
        self.notes.get(path).map(|(note, _)| &note.fact)
    }

    fn inherited_facts(&self) -> impl Iterator<Item = (&PathBuf, &Fact)> {
        self.notes.iter().filter(|(_, (_, bond))| *bond == Bond::Inherited).map(|(path, (note, _))| (path, &note.fact))
    }

    pub(super) fn may_note(&self, path: &Path) -> bool {
        self.notes.len() < MOST_NOTES && !self.notes.contains_key(path) && !self.signals.contains(&mark(path))
    }

    pub(super) fn note_signal(&mut self, path: &Path) {
        self.forget_note(path);
        self.signals.insert(mark(path));
    }

    pub(super) fn add_note(&mut self, path: &Path, fact: Fact, bond: Bond) {
        let is_news = self.fact(path) != Some(&fact) || matches!(fact, Fact::Held { .. });
        self.notes.insert(path.into(), (Note { time: unix_time(), fact }, bond));
        if is_news {
            self.unsaved_notes.insert(path.into());
        }
    }

    /// Call before a cut takes the list.
    pub(super) fn save_notes(&mut self) {
        for path in std::mem::take(&mut self.unsaved_notes) {
            let note = match self.notes.get(&path) {
                Some((note, _)) => {
                    self.saved_notes.insert(mark(&path));
                    Some(note.clone())
                }
                None => self.saved_notes.remove(&mark(&path)).then(|| Note { time: unix_time(), fact: Fact::Free }),
            };
            self.items.extend(note.map(|note| Item::Note(path.into(), note)));
        }
    }

    fn note_time_of_write(&mut self, mark: Mark) {
        self.writes.insert(mark, Write { time: unix_time(), left: None });
        self.has_new_writes = true;
    }

    /// Whether a wrapper has written it in this attempt, and no solver since.
    pub(super) fn is_wrappers(&self, path: &Path) -> bool {
        self.made.get(&mark(path)) == Some(&true)
    }
}

impl Check {
    /// Takes the entries that the leader has sent. It waits for no disk.
    pub fn hear(&self, entries: &[Entry]) {
        let marks =
            entries.iter().filter_map(|entry| if let Name::Made(mark) = entry.name { Some(mark) } else { None });
        lock(&self.memory.heard_writes).extend(marks);
        self.memory.has_heard.notify_all();
    }

    pub(super) fn is_own(&self, state: &State, path: &Path) -> bool {
        self.is_marked(state, mark(path)) || state.formerly_made.contains(&former::mark(path))
    }

    pub(super) fn is_marked(&self, state: &State, mark: Mark) -> bool {
        state.made.contains_key(&mark)
            || state.writes.contains_key(&mark)
            || self.committed().contains_key(&Name::Made(mark))
            || lock(&self.memory.heard_writes).contains(&mark)
    }

    /// Whether it has changed since the launch, as far as clocks show. No change is ever excused by this alone.
    pub(super) fn is_fresh(&self, stamp: Stamp) -> bool {
        is_newer(stamp, self.inputs.found_at.min(self.began))
    }

    /// Another host may have written it so lately that word of that is still on its way.
    pub(super) fn is_own_by_now(&self, state: &mut State, path: &Path, seen: &Seen) -> bool {
        let is_own = self.is_own(state, path);
        if is_own || self.config.machines() == 1 || !self.is_fresh(seen.stamp) {
            return is_own;
        }
        let patience = (TIME_FOR_WORD + BEATS_FOR_WORD * self.config.beat()).min(self.config.timeout / 2);
        // One wait serves all files that were read before it began.
        let began = *state.waiting_since.get_or_insert_with(Instant::now);
        let heard = lock(&self.memory.heard_writes);
        let patience = patience.saturating_sub(began.elapsed());
        let waited = self.memory.has_heard.wait_timeout_while(heard, patience, |heard| !heard.contains(&mark(path)));
        waited.is_ok_and(|(heard, _)| heard.contains(&mark(path)))
    }

    /// `kept` is the digest of a script that the write leaves as it is, or adds to.
    pub(super) fn note_write(
        &self,
        state: &mut State,
        rank: &mut Rank,
        program: u32,
        path: &Path,
        kept: Option<Digest>,
    ) -> Result<(), Error> {
        // The next vote finds an input that has been written.
        if state.is_input(path) || self.is_launchs_own(&self.working_folder.join(path)) {
            return Ok(());
        }
        // A script that keeps the user's bytes is an input all the same, once it is read.
        if kept.is_some() && !self.is_own(state, path) {
            return Ok(());
        }
        kept.map_or(Ok(()), |digest| self.check_held(state, path, digest, None))?;
        let (mark, is_wrappers) = (mark(path), rank.is_wrapper(program));
        if !is_wrappers && !rank.is_done {
            rank.drop_deck(path);
        }
        if state.notes.contains_key(path) {
            state.note_time_of_write(mark);
        }
        state.look_at_the_end(path);
        self.claim(state, mark, !rank.is_done);
        state.made.insert(mark, is_wrappers);
        state.forget_note(path);
        Ok(())
    }

    /// Keeps the mark of the job's work for later attempts, and may tell other hosts of it.
    pub(super) fn claim(&self, state: &mut State, mark: Mark, is_told: bool) {
        if state.made.insert(mark, false).is_some() {
            return;
        }
        if state.writes.len() < MOST_KEPT_WRITES || state.writes.contains_key(&mark) {
            state.note_time_of_write(mark);
        }
        if is_told && state.made.len() <= MOST_SHARED_WRITES / self.config.hosts.len() {
            let entries = Vec::from_iter(self.word_of_write(mark));
            // Another host may be waiting for it, so it goes ahead of this host's list.
            (self.tell_leader)(entries.clone());
            entries.into_iter().for_each(|entry| state.add(entry, None));
        }
    }

    fn word_of_write(&self, mark: Mark) -> impl Iterator<Item = Entry> {
        let writer = (self.config.hosts.len() > 1).then(|| mark_of_writer(mark, self.config.machine));
        [mark].into_iter().chain(writer).map(|mark| Entry { name: Name::Made(mark), digest: ABSENT })
    }

    /// The open of an empty file does not show whether it is to be read or written. It is a look until the file grows.
    pub(super) fn note_blank(
        &self,
        state: &mut State,
        rank: &mut Rank,
        program: u32,
        file: &Named,
    ) -> Result<(), Error> {
        let real = self.shorten(file.real.as_ref());
        if rank.is_wrapper(program) || rank.is_done || self.is_own(state, real) || state.blanks.len() >= MOST_NOTES {
            return self.note_write(state, rank, program, real, None);
        }
        self.note_look(state, rank, program, file, Some(0), true);
        state.blanks.insert(real.into(), self.path_of(state, file));
        Ok(())
    }

    pub(super) fn claim_filled_blanks(&self, state: &mut State, is_told: bool) {
        let is_filled = |real: &PathBuf, _: &mut PathBuf| self.size_of(real).is_ok_and(|bytes| bytes > Some(0));
        for (real, path) in Vec::from_iter(state.blanks.extract_if(is_filled)) {
            if !state.is_input(&real) {
                self.claim(state, mark(&real), is_told);
                state.forget_note(&path);
                state.look_at_the_end(&real);
            }
        }
    }

    /// A commit cannot tell of what the job has written after it, so a file beside the commits does.
    pub(super) fn keep_writes(&self, state: &mut State) {
        state.waiting_since = None;
        if std::mem::take(&mut state.has_new_writes) && !self.is_preview {
            let mut writes = lock(&self.memory.writes);
            writes.extend(&state.writes);
            // Without the file, the next launch may only refuse a sound job.
            let _ = self.folder.counted(|| self.commits.then(|| stored::write_writes(&self.folder, &writes)));
        }
    }

    /// Tells other hosts of those, which their ranks may have looked for, or may now start from.
    pub(super) fn earlier_writes(&self) -> Vec<Entry> {
        let mut writes = Vec::from_iter(self.folder.counted(|| stored::read_writes(&self.folder)));
        writes.sort_unstable_by_key(|(_, write)| std::cmp::Reverse(write.time));
        let latest = writes.into_iter().take(MOST_SHARED_WRITES / self.config.hosts.len());
        latest.flat_map(|(mark, _)| self.word_of_write(mark)).collect()
    }

    /// A rank has read a file of the job's own. Returns its digest.
    pub(super) fn hold(
        &self,
        state: &mut State,
        rank: &mut Rank,
        program: u32,
        path: &Path,
        seen: &Seen,
    ) -> Result<Digest, Error> {
        let digest = seen.digest.unwrap_or(digest_of_size(seen.stamp.bytes));
        self.check_held(state, path, digest, Some(seen.stamp))?;
        self.check_left(state, rank, path, seen)?;
        let is_deck = program >= rank.solver && state.is_wrappers(path);
        if is_deck {
            self.note_deck_read(state, rank, path, seen)?;
        }
        let is_written_here = state.made.contains_key(&mark(path));
        let is_firm = match is_written_here {
            true => is_deck || is_code(path) || seen.how == Use::Run,
            false => self.config.machines() == 1,
        };
        if seen.how == Use::Update && is_deck {
            state.forget_note(path);
        } else if seen.how == Use::Update {
            self.note_write(state, rank, program, path, None)?;
        } else {
            let bond = if is_firm { Bond::Firm(seen.stamp) } else { Bond::Loose(seen.stamp) };
            state.add_note(path, Fact::Held { digest, machine: self.config.machine }, bond);
        }
        Ok(digest)
    }

    fn check_held(&self, state: &State, path: &Path, now: Digest, stamp: Option<Stamp>) -> Result<(), Error> {
        let Some(&(Note { fact: Fact::Held { digest, .. }, .. }, bond)) = state.notes.get(path) else { return Ok(()) };
        let may_be_others = match bond {
            Bond::Inherited => self.config.machines() > 1 && stamp.is_some_and(|stamp| self.is_fresh(stamp)),
            bond => !matches!(bond, Bond::Firm(_)),
        };
        let is_sound = digest == now || may_be_others || self.inputs.is_output(path);
        if is_sound { Ok(()) } else { Err(self.refuse().own_file(path)) }
    }

    /// Call before each commit. At the job's end, files that only finished steps have read count too.
    pub(super) fn check_own_files(&self, state: &mut State, is_end: bool) -> Result<(), Error> {
        let bonds = state.notes.iter().filter(|(_, (note, _))| matches!(note.fact, Fact::Held { .. }));
        let bonds: Vec<(PathBuf, Bond)> = bonds.map(|(path, (_, bond))| (path.clone(), *bond)).collect();
        for (path, bond) in bonds.into_iter().filter(|(_, bond)| is_end || *bond != Bond::Inherited) {
            let stamp = self.stamp_of(&path)?;
            if stamp.is_some_and(|stamp| bond == Bond::Firm(stamp) || bond == Bond::Loose(stamp)) {
                continue;
            }
            let digest = self.own_digest(&path, stamp)?;
            // The job may have written it just now.
            self.catch_up(state)?;
            if state.notes.get(&path).is_some_and(|(_, now)| *now == bond) {
                digest.map_or(Ok(()), |digest| self.check_held(state, &path, digest, stamp))?;
                let is_held = |(note, _): &(Note, Bond)| matches!(note.fact, Fact::Held { digest: old, .. } if Some(old) == digest);
                if !state.notes.get(&path).is_some_and(is_held) {
                    state.forget_note(&path);
                }
            }
        }
        Ok(())
    }

    /// `None` if it is gone, or changes as it is read. A large one goes by its size, since it may be written in each step.
    pub(super) fn own_digest(&self, path: &Path, stamp: Option<Stamp>) -> Result<Option<Digest>, Error> {
        match stamp {
            Some(stamp) if stamp.bytes > HASHED_BYTES => Ok(Some(digest_of_size(stamp.bytes))),
            Some(stamp) => match patiently(|| Digests::default().of(path, stamp, &self.folder)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                digest => digest.map_err(|error| self.refuse().unreadable(path, &error)),
            },
            None => Ok(None),
        }
    }

    /// Takes over the commit's notes, but for those of files that the job has written since.
    pub(super) fn review_notes(&self, state: &mut State) -> Result<(), Error> {
        state.writes = self.folder.counted(|| stored::read_writes(&self.folder));
        state.writes.extend(lock(&self.memory.writes).iter());
        for (path, Note { time, mut fact }) in std::mem::take(&mut state.committed_notes) {
            let is_written = state.writes.get(&mark(&path)).is_some_and(|write| write.time > time);
            match &mut fact {
                Fact::Free => continue,
                _ if is_written => continue,
                // Each host may have a file of its own there.
                Fact::Held { machine, .. } | Fact::Names { machine, .. }
                    if self.is_takeover && *machine != self.config.machine =>
                {
                    continue;
                }
                Fact::Held { digest, .. } => {
                    // Earlier releases had another digest, and no times.
                    let is_former = || time.is_zero() && former::digest_of(&path).is_ok_and(|now| now == *digest);
                    if state.accepted.is_some() || self.folder.counted(is_former) {
                        *digest = self.own_digest(&path, self.stamp_of(&path)?)?.unwrap_or(*digest);
                    }
                }
                Fact::Size { bytes, .. } if state.accepted.is_some() => *bytes = self.size_of(&path)?,
                Fact::Names { .. } if state.accepted.is_some() => match self.names_fact(state, &path)? {
                    Some(now) => fact = now,
                    None => continue,
                },
                Fact::Size { .. } | Fact::Names { .. } => {}
            }
            state.unsaved_notes.insert(path.clone());
            state.notes.insert(path, (Note { time, fact }, Bond::Inherited));
        }
        Ok(())
    }

    /// A file that comes, goes or grows while the job runs is a signal to it, unless the job reads it.
    pub(super) fn note_look(
        &self,
        state: &mut State,
        rank: &mut Rank,
        program: u32,
        file: &Named,
        bytes: Option<u64>,
        is_again: bool,
    ) {
        let (path, real) = (self.path_of(state, file), self.shorten(file.real.as_ref()));
        if program >= rank.solver && state.is_wrappers(real) {
            rank.note_deck_size(real);
        }
        if self.is_own(state, real) || state.is_input(&path) || self.is_launchs_own(file.real.as_ref()) {
            return;
        }
        let once_by = (!is_again && !rank.is_starting()).then_some(rank.number);
        let Some(&(Note { fact: Fact::Size { bytes: old, real: old_real, once_by: first }, .. }, bond)) =
            state.notes.get(&path)
        else {
            if state.may_note(&path) {
                state.add_note(&path, Fact::Size { bytes, real: mark(real), once_by }, Bond::Looked);
            }
            return;
        };
        if old != bytes && state.has_started {
            return state.note_signal(&path);
        }
        if old != bytes && bond == Bond::Inherited {
            rank.has_other_cues |= !self.is_renamed(state, mark(real)) && !self.inputs.is_output(&path);
        }
        if first.is_some() && (once_by.is_none() || bond == Bond::Inherited) {
            state.add_note(&path, Fact::Size { bytes: old, real: old_real, once_by: None }, bond);
        }
    }

    /// A rank reads an input. An earlier step may have gone another way, if it found no such file, or another.
    pub(super) fn end_looks(&self, state: &mut State, path: &Path, bytes: u64) -> Result<(), Error> {
        let had_other_size =
            |(note, _): &(Note, Bond)| matches!(note.fact, Fact::Size { bytes: old, .. } if old.unwrap_or(0) != bytes);
        let has_changed = state.notes.get(path).is_some_and(had_other_size) || state.signals.contains(&mark(path));
        state.forget_note(path);
        if has_changed && bytes > 0 && state.has_started { Err(self.refuse().edited(path)) } else { Ok(()) }
    }

    /// Between two launches, a file that the job has only looked at may not appear or change its size. An empty one may
    /// be a signal, which only the job's end shows.
    pub(super) fn check_sizes(&self, state: &State) -> Result<(), Error> {
        for (path, fact) in state.inherited_facts().filter(|_| !state.is_own_commit) {
            match *fact {
                Fact::Size { bytes, real, .. } if !self.is_marked(state, real) => {
                    self.check_look(path, bytes, |now| now > Some(0))?;
                }
                Fact::Names { ref marks, .. } => self.check_listing(state, path, marks)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Call at the job's end. An empty file that no rank has looked for again was a finished step's input, and no signal.
    pub(super) fn check_flags(&self, state: &State) -> Result<(), Error> {
        let is_later_launch = self.memory.first_commit.get().is_some_and(Option::is_some);
        for (path, fact) in state.inherited_facts().filter(|_| is_later_launch) {
            if let Fact::Size { bytes: bytes @ (None | Some(0)), real, once_by: Some(rank) } = *fact
                && state.ranks.get(&rank).is_some_and(Rank::is_watched)
                && !self.is_marked(state, real)
                && !self.is_renamed(state, real)
            {
                self.check_look(path, bytes, |_| self.has_folder(path))?;
            }
        }
        Ok(())
    }

    fn check_look(
        &self,
        path: &Path,
        bytes: Option<u64>,
        counts: impl FnOnce(Option<u64>) -> bool,
    ) -> Result<(), Error> {
        let now = self.size_of(path)?;
        let is_excused = || self.inputs.is_output(path) || self.is_launchs_own(&self.working_folder.join(path));
        if now == bytes || !counts(now) || is_excused() {
            Ok(())
        } else {
            Err(self.refuse().looked_at(path, [bytes, now]))
        }
    }

    fn size_of(&self, path: &Path) -> Result<Option<u64>, Error> {
        let is_file = self.folder.counted(|| path.is_file());
        Ok(self.stamp_of(path)?.filter(|_| is_file).map(|stamp| stamp.bytes))
    }
}
