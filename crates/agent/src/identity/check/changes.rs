//! Whose a file is. It is the job's own, on every host, if the job has changed its bytes before it has read any.
//!
//! A call that has failed changes nothing, and nor does an open that no write follows.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::Path;

use hashferry_control::Stamp;

use super::ranks::Rank;
use super::writers::{TOLD_UNASKED, UNTOLD, mark_of_writer};
use super::{Check, State};
use crate::Error;
use crate::identity::facts::Facts;
use crate::identity::hashing::{is_newer, unix_time};
use crate::identity::notes::{Left, Mark, Write, mark};
use crate::identity::opens::{Change, Named, Seen, is_code};
use crate::identity::{ABSENT, Digest, Entry, Name, former, lock, stored};

/// Who has made a change.
#[derive(Clone, Copy, Default)]
pub struct Doer {
    is_wrapper: bool,
    /// Its rank has left the job, so no other host need be told.
    is_done: bool,
}

/// A call that has not been answered. It counts once what is at its name has changed.
pub struct Try {
    pub doer: Doer,
    pub name: OsString,
    pub old: Option<Stamp>,
    pub changes: Vec<Change>,
}

/// A file that is not the job's own, and that it may write without another call.
pub struct Kept {
    doer: Doer,
    pub bytes: u64,
    digest: Option<Digest>,
    /// It still had that digest with this stamp.
    stamp: Option<Stamp>,
    /// Its stamp at the open, unless the job has set its times since. A write shows there, whatever bytes it leaves.
    opened: Option<Stamp>,
}

impl Kept {
    fn differs(&self, bytes: u64, digest: Option<Digest>) -> bool {
        bytes != self.bytes || digest.zip(self.digest).is_some_and(|(now, old)| now != old)
    }
}

/// Says that the job has made or removed the name with this mark, or has seen it come or go.
pub fn mark_of_name(real: Mark) -> Mark {
    !real
}

/// Says that the job has moved or linked somebody else's bytes to the name with this mark.
pub fn mark_of_arrival(real: Mark) -> Mark {
    real.rotate_left(16)
}

/// Says that the job has set the times of the file with this mark, so that only its bytes can show an edit.
pub fn mark_of_touch(real: Mark) -> Mark {
    real.rotate_left(32)
}

impl Rank {
    pub(super) fn doer(&self, program: u32) -> Doer {
        Doer { is_wrapper: self.is_wrapper(program), is_done: self.is_done }
    }
}

impl State {
    pub(super) fn note_left(&mut self, mark: Mark, left: Left) {
        self.writes.insert(mark, Write { time: unix_time(), left });
        self.unsaved_writes.insert(mark);
    }

    /// Whether a wrapper has written it in this attempt, and no solver since.
    pub(super) fn is_wrappers(&self, path: &Path) -> bool {
        self.made.get(&mark(path)) == Some(&true)
    }
}

impl Check {
    pub(super) fn is_own(&self, state: &State, path: &Path) -> bool {
        self.is_marked(state, mark(path)) || state.formerly_made.contains(&former::mark(path))
    }

    pub(super) fn is_marked(&self, state: &State, mark: Mark) -> bool {
        state.writes.contains_key(&mark)
            || self.committed().contains_key(&Name::Made(mark))
            || lock(&self.memory.heard_writes).contains(&mark)
    }

    /// Whether it has changed since the launch, as far as clocks show. No change is ever excused by this alone.
    pub(super) fn is_fresh(&self, stamp: Stamp) -> bool {
        is_newer(stamp, self.inputs.found_at.min(self.began))
    }

    /// The kernel has answered a thread's call.
    pub(super) fn note_changes(
        &self,
        state: &mut State,
        rank: &mut Rank,
        doer: Doer,
        changes: Vec<Change>,
    ) -> Result<(), Error> {
        for change in changes.iter().filter(|_| !doer.is_wrapper && !doer.is_done) {
            use Change::{Kept, Linked, Moved, Wrote};
            if let Wrote(path) | Kept(path, ..) | Moved(_, path) | Linked(path) = change {
                rank.drop_deck(self.shorten(path.as_ref()));
            }
        }
        changes.into_iter().map(|change| self.apply(state, doer, change)).fold(Ok(()), Result::and)
    }

    fn apply(&self, state: &mut State, doer: Doer, change: Change) -> Result<(), Error> {
        let short = |path: &OsString| self.shorten(path.as_ref()).to_owned();
        match change {
            Change::Wrote(path) => self.note_write(state, doer, &short(&path)),
            Change::Kept(path, old, digest) => return self.note_kept(state, doer, &short(&path), old, digest),
            Change::Moved(from, to) => {
                let (from, to) = (short(&from), short(&to));
                let is_filled = state.kept.remove(&from).is_some_and(|kept| self.size_differs(&to, kept.bytes));
                match is_filled || self.is_own(state, &from) {
                    true => self.note_write(state, doer, &to),
                    false => self.note_arrival(state, doer, &to),
                }
                self.note_removal(state, doer, &from);
            }
            Change::Touched(path) if !self.is_own(state, &short(&path)) => {
                state.kept.entry(short(&path)).and_modify(|kept| kept.opened = None);
                self.claim(state, mark_of_touch(mark(short(&path))), doer);
            }
            Change::Touched(_) => {}
            Change::Linked(path) => {
                self.note_arrival(state, doer, &short(&path));
                state.links.insert(path.into(), doer.is_wrapper);
            }
            Change::Named(path) => self.note_name(state, doer, &short(&path)),
            Change::Removed(path) => self.note_removal(state, doer, &short(&path)),
        }
        Ok(())
    }

    pub(super) fn note_write(&self, state: &mut State, doer: Doer, path: &Path) {
        // The next vote finds an input that has been written.
        if state.is_input(path) || self.is_launchs_own_at(&self.working_folder.join(path)) {
            return;
        }
        self.claim(state, mark(path), doer);
        if state.notes.contains_key(path) {
            state.note_left(mark(path), Left::Unknown);
        }
        state.expect_anything(path);
        state.left_paths.insert(path.into());
        state.made.insert(mark(path), doer.is_wrapper);
        state.kept.remove(path);
        state.spoiled.remove(path);
        state.forget_note(path);
    }

    /// It has been opened to be written, and had these bytes.
    fn note_kept(
        &self,
        state: &mut State,
        doer: Doer,
        path: &Path,
        old: Stamp,
        digest: Option<Digest>,
    ) -> Result<(), Error> {
        if self.is_own(state, path) && !state.is_input(path) {
            return self.note_addition(state, doer, path, old.bytes, digest);
        }
        // A script that keeps the user's bytes is an input all the same, once it is read.
        if !state.is_input(path) && !is_code(path) {
            state.kept.entry(path.into()).or_insert(Kept {
                doer,
                bytes: old.bytes,
                digest,
                stamp: None,
                opened: Some(old),
            });
        }
        Ok(())
    }

    /// The open of an empty file does not show whether it is to be read or written. It is a look until the file grows.
    pub(super) fn note_blank(
        &self,
        state: &mut State,
        rank: &mut Rank,
        program: u32,
        file: &Named,
    ) -> Result<(), Error> {
        let (real, doer) = (self.shorten(file.real.as_ref()), rank.doer(program));
        if doer.is_wrapper || doer.is_done || self.is_own(state, real) {
            return self.note_changes(state, rank, doer, vec![Change::Wrote(file.real.clone())]);
        }
        self.note_look(state, rank, program, file, Some(0), true);
        state.kept.entry(real.into()).or_insert(Kept { doer, bytes: 0, digest: None, stamp: None, opened: None });
        Ok(())
    }

    fn note_name(&self, state: &mut State, doer: Doer, real: &Path) {
        match self.is_own(state, real) {
            true => state.expect_anything(real),
            false => self.claim(state, mark_of_name(mark(real)), doer),
        }
    }

    fn note_arrival(&self, state: &mut State, doer: Doer, real: &Path) {
        self.note_name(state, doer, real);
        self.claim(state, mark_of_arrival(mark(real)), doer);
    }

    /// A file that comes where the job has removed one is not its own.
    fn note_removal(&self, state: &mut State, doer: Doer, real: &Path) {
        state.kept.remove(real);
        if self.is_own(state, real) {
            self.claim(state, mark(real), doer);
            state.removed.insert(mark(real));
            state.left_paths.remove(real);
        } else {
            self.claim(state, mark_of_name(mark(real)), doer);
        }
    }

    /// Keeps the mark of the job's work for later attempts, and may tell other hosts of it.
    pub(super) fn claim(&self, state: &mut State, mark: Mark, doer: Doer) {
        if state.made.contains_key(&mark) {
            return;
        }
        state.made.insert(mark, false);
        state.note_left(mark, Left::Unknown);
        let is_early = state.made.len() <= TOLD_UNASKED / self.config.hosts.len();
        if state.questions.remove(&mark) || (is_early && !doer.is_done) {
            self.tell_of_write(state, mark);
        } else if !is_early && state.digest(&Name::Made(UNTOLD)).is_none() {
            self.tell_of_write(state, UNTOLD);
        }
    }

    /// Call before a read is judged. What it has seen may show that a call under way has taken effect.
    pub(super) fn settle_for(&self, state: &mut State, seen: &Seen) -> Result<(), Error> {
        let real = Path::new(&seen.file.real);
        self.settle_tries(state, |one| real.starts_with(&one.name) && one.old != Some(seen.stamp))?;
        let real = self.shorten(real);
        let is_written = |kept: &Kept| {
            kept.differs(seen.stamp.bytes, seen.digest)
                || kept.opened.is_some_and(|old| !seen.stamp.may_be_copy_of(&old))
        };
        if let Some(kept) = state.kept.remove(real).filter(is_written) {
            self.note_write(state, kept.doer, real);
        }
        Ok(())
    }

    /// Call once the logs have been read.
    pub(super) fn settle_all(&self, state: &mut State) -> Result<(), Error> {
        for (real, mut kept) in std::mem::take(&mut state.kept) {
            let stamp = self.stamp_of(&real).ok().flatten().filter(|now| kept.stamp.replace(*now) != Some(*now));
            let digest = || kept.digest.and_then(|_| self.own_digest(&real, stamp).ok()?);
            match stamp.is_some_and(|now| now.bytes != kept.bytes || kept.differs(now.bytes, digest())) {
                true => self.note_write(state, kept.doer, &real),
                false => drop(state.kept.insert(real, kept)),
            }
        }
        self.settle_tries(state, |one| self.differs_from(one.name.as_ref(), one.old))
    }

    fn settle_tries(&self, state: &mut State, has_shown: impl Fn(&Try) -> bool) -> Result<(), Error> {
        for (_, Try { doer, changes, .. }) in Vec::from_iter(state.tries.extract_if(|_, one| has_shown(one))) {
            changes.into_iter().try_for_each(|change| self.apply(state, doer, change))?;
        }
        Ok(())
    }

    pub(super) fn differs_from(&self, name: &Path, old: Option<Stamp>) -> bool {
        self.folder.counted(|| Facts::of_name(name)).ok().map(|file| file.stamp) != old
    }

    pub(super) fn size_differs(&self, path: &Path, bytes: u64) -> bool {
        self.stamp_of(path).is_ok_and(|now| now.is_some_and(|now| now.bytes != bytes))
    }

    /// A commit cannot tell of what the job has written after it, so a file beside the commits does.
    pub(super) fn keep_writes(&self, state: &mut State) {
        let news = HashMap::from_iter(state.unsaved_writes.drain().map(|mark| (mark, state.writes[&mark].clone())));
        if news.is_empty() || self.is_preview {
            return;
        }
        // The file only grows, until it has more than two records for each name.
        let records = state.saved_writes.take().map(|records| records + news.len());
        let records = records.filter(|records| *records <= 2 * state.writes.len());
        state.saved_writes = self.folder.counted(|| match records {
            _ if !self.commits => None,
            Some(_) if stored::add_writes(&self.folder, &news).is_ok() => records,
            _ => stored::write_writes(&self.folder, &state.writes).ok().map(|()| state.writes.len()),
        });
        // Without the file, the next launch may only refuse a sound job. This launch's next attempt still knows.
        let mut unsaved = lock(&self.memory.unsaved_writes);
        if state.saved_writes.is_some() { *unsaved = HashMap::new() } else { unsaved.extend(news) }
    }

    /// Those of all earlier attempts. A launch that has left no commit has left only files, which anybody may have changed.
    pub(super) fn earlier_writes(&self, has_commit: bool) -> HashMap<Mark, Write> {
        let mut writes = self.folder.counted(|| stored::read_writes(&self.folder));
        writes.retain(|_, write| has_commit || write.time >= self.inputs.found_at);
        writes.extend(lock(&self.memory.unsaved_writes).clone());
        writes
    }

    /// Tells other hosts of the latest, which their ranks may have looked for, or may now start from.
    pub(super) fn word_of_writes(&self, writes: &HashMap<Mark, Write>) -> Vec<Entry> {
        let (mut writes, share) = (Vec::from_iter(writes), TOLD_UNASKED / self.config.hosts.len());
        writes.sort_unstable_by_key(|(_, write)| std::cmp::Reverse(write.time));
        let untold = (writes.len() > share).then_some(Entry { name: Name::Made(UNTOLD), digest: ABSENT });
        let word = |(&mark, write): (&Mark, &Write)| {
            let name = Name::Left(mark_of_writer(mark, self.config.machine));
            let left = write.left.digest().filter(|_| self.config.hosts.len() > 1);
            self.word_of_write(mark).chain(left.map(|digest| Entry { name, digest }))
        };
        writes.into_iter().take(share).flat_map(word).chain(untold).collect()
    }
}
