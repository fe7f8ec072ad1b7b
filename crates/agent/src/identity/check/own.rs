//! The notes of files that are not on the list, and those of the job's own in particular.
//!
//! Once such a file has been read, it must keep those bytes until the job writes it again. Each host has its own notes
//! of that, since they come and go.

use std::io;
use std::path::{Path, PathBuf};

use hashferry_control::Stamp;

use super::left::RUNNING;
use super::ranks::Rank;
use super::{Check, State};
use crate::Error;
use crate::identity::hashing::{Digests, digest_of_size, patiently, unix_time};
use crate::identity::notes::{Fact, Left, Note, mark};
use crate::identity::opens::{Change, HASHED_BYTES, Seen, Use, is_code};
use crate::identity::stored::Item;
use crate::identity::{Digest, former};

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
}

impl Check {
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
            self.note_deck_read(state, rank, path, (seen.stamp, seen.digest))?;
        }
        let is_written_here = state.made.contains_key(&mark(path));
        let is_firm = match is_written_here {
            true => is_deck || is_code(path) || seen.how == Use::Run,
            false => self.config.machines() == 1,
        };
        if seen.how == Use::Update && is_deck {
            state.forget_note(path);
        } else if seen.how == Use::Update {
            self.note_changes(state, rank, rank.doer(program), vec![Change::Wrote(seen.file.real.clone())])?;
        } else {
            let bond = if is_firm { Bond::Firm(seen.stamp) } else { Bond::Loose(seen.stamp) };
            state.add_note(path, Fact::Held { digest, machine: self.config.machine }, bond);
        }
        Ok(digest)
    }

    pub(super) fn check_held(
        &self,
        state: &State,
        path: &Path,
        now: Digest,
        stamp: Option<Stamp>,
    ) -> Result<(), Error> {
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
        state.writes = self.earlier_writes(state.committed_processes > 0);
        let has_ended = state.writes.get(&RUNNING).is_some_and(|write| matches!(write.left, Left::Gone));
        state.knows_all_names = has_ended && self.config.hosts.len() == 1;
        state.note_left(RUNNING, Left::Unknown);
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
                Fact::Size { bytes, .. } if state.accepted.is_some() => *bytes = self.size_of(state, &path)?,
                Fact::Names { .. } if state.accepted.is_some() => match self.names_fact(state, &path, None)? {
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
}
