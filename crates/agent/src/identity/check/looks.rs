//! The files that the job has only looked for. They may not come, go or change their size between two launches.
//!
//! An empty one may be a signal to the job. It counts only if the job has looked once, and not again by its end.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::changes::{Doer, mark_of_arrival, mark_of_name};
use super::own::Bond;
use super::ranks::Rank;
use super::{Check, State};
use crate::Error;
use crate::identity::facts::{is_file, is_folder};
use crate::identity::notes::{Fact, Mark, Note, mark};
use crate::identity::opens::Named;
use crate::system::container;

/// The path of a note starts so if it must be followed in the ranks' container.
const INSIDE: &str = "/proc/self/root";

/// The path of a note as a rank would give it.
pub fn as_given(path: &Path) -> PathBuf {
    path.strip_prefix(INSIDE).map_or_else(|_| path.into(), |rest| Path::new("/").join(rest))
}

/// A difference from a note. It stands unless some host has one of these marks.
pub struct Difference {
    pub refusal: Error,
    pub excuses: Vec<Mark>,
    pub is_of_name: bool,
    pub is_log: bool,
}

impl Check {
    pub(super) fn path_of_note(&self, state: &State, file: &Named) -> PathBuf {
        match file.is_inside {
            true => Path::new(INSIDE).iter().chain(Path::new(&file.path).iter().skip(1)).collect(),
            false => self.path_of(state, file),
        }
    }

    /// Leads the agent to what the path of a note leads a rank to.
    pub(super) fn reach_of_note(&self, state: &State, path: &Path) -> PathBuf {
        match path.strip_prefix(INSIDE).ok().zip(state.search_paths.values().next()) {
            Some((rest, &pid)) => container::follow(pid, &container::root_of(pid), rest),
            None => Path::new(".").join(path),
        }
    }

    /// A file that comes, goes or grows while the job looks on is a signal to it, unless the job reads it.
    pub(super) fn note_look(
        &self,
        state: &mut State,
        rank: &mut Rank,
        program: u32,
        file: &Named,
        bytes: Option<u64>,
        is_again: bool,
    ) {
        let (path, real) = (self.path_of_note(state, file), self.shorten(file.real.as_ref()));
        if program >= rank.solver && state.is_wrappers(real) {
            rank.note_deck_size(real);
        }
        if self.is_own(state, real) || state.is_input(&self.path_of(state, file)) || self.is_launchs_own(file) {
            return;
        }
        let once_by = (!is_again && !rank.is_starting()).then_some(rank.number);
        // A start may wait for a file, or for the mount that holds it.
        if !state.has_started && bytes.is_some() {
            for path in self.paths_of_notes(state, file) {
                if matches!(
                    state.notes.get(&path),
                    Some((Note { fact: Fact::Size { bytes: None, .. }, .. }, Bond::Looked))
                ) {
                    state.forget_note(&path);
                }
            }
        }
        match state.notes.get(&path) {
            Some((Note { fact: Fact::Size { bytes: old, .. }, .. }, _)) if *old != bytes && state.has_started => {
                state.forget_note(&path);
                state.signals.insert(mark(path));
            }
            Some(&(Note { fact: Fact::Size { bytes: old, real: old_real, once_by: first }, .. }, bond)) => {
                if old != bytes && bond == Bond::Inherited && !self.is_marked(state, mark_of_name(mark(real))) {
                    rank.has_other_cues |= !self.inputs.is_output(&as_given(&path));
                }
                if first.is_some() && (once_by.is_none() || bond == Bond::Inherited) {
                    state.add_note(&path, Fact::Size { bytes: old, real: old_real, once_by: None }, bond);
                }
            }
            None if !state.signals.contains(&mark(&path)) => {
                state.add_note(&path, Fact::Size { bytes, real: mark(real), once_by }, Bond::Looked);
            }
            _ => {}
        }
    }

    /// Outside a container, and inside.
    fn paths_of_notes(&self, state: &State, file: &Named) -> [PathBuf; 2] {
        [false, true].map(|is_inside| self.path_of_note(state, &Named { is_inside, ..file.clone() }))
    }

    /// A rank reads an input. An earlier step may have gone another way, if it found no such file, or another.
    pub(super) fn end_looks(&self, state: &mut State, file: &Named, bytes: u64) -> Result<(), Error> {
        let paths = self.paths_of_notes(state, file);
        let has_changed = |path: &PathBuf| {
            matches!(state.fact(path), Some(Fact::Size { bytes: old, .. }) if old.unwrap_or(0) != bytes)
                || state.signals.contains(&mark(path))
        };
        let is_edited = paths.iter().any(has_changed) && bytes > 0 && state.has_started;
        paths.iter().for_each(|path| state.forget_note(path));
        if is_edited { Err(self.refuse().edited(&paths[0])) } else { Ok(()) }
    }

    /// Asks again all that the ranks of an earlier launch have asked of names and sizes. Call at the start and the end.
    pub(super) fn check_looks(&self, state: &mut State, is_end: bool) -> Result<(), Error> {
        let (mut differences, mut unrecorded) = (Vec::new(), Vec::new());
        let stands = |state: &State, one: &Difference| !one.excuses.iter().any(|mark| self.is_marked(state, *mark));
        let is_due =
            if is_end { self.memory.first_commit.get().is_some_and(Option::is_some) } else { !state.is_own_commit };
        for (path, (note, _)) in state.notes.iter().filter(|(_, (_, bond))| *bond == Bond::Inherited) {
            match note.fact {
                Fact::Names { ref marks, .. } if !is_end && (is_due || !state.knows_all_names) => {
                    let names = self.compare_names(state, path, marks, None)?;
                    let is_jobs = |&(_, real): &(Mark, Mark)| {
                        self.is_marked(state, real) || self.is_marked(state, mark_of_name(real))
                    };
                    // Where the job makes names, any other may be one that a crash has kept it from recording.
                    if !state.knows_all_names
                        && (marks.iter().any(is_jobs) || names.iter().any(|one| !stands(state, one)))
                    {
                        unrecorded.extend(names.iter().filter(|one| stands(state, one)).map(|one| one.excuses[0]));
                    } else if is_due {
                        differences.extend(names);
                    }
                }
                _ if !is_due => {}
                Fact::Size { bytes, real, once_by } => {
                    let is_flag = bytes <= Some(0)
                        && once_by.and_then(|rank| state.ranks.get(&rank)).is_some_and(Rank::is_watched);
                    let counts = |now| is_end || bytes.max(now) > Some(0);
                    if is_flag || !is_end {
                        differences.extend(self.compare_size(state, path, (bytes, real), counts)?);
                    }
                }
                _ => {}
            }
        }
        unrecorded.extend(differences.iter().filter(|one| one.is_log).map(|one| one.excuses[0]));
        unrecorded.into_iter().for_each(|mark| self.claim(state, mark, Doer::default()));
        // A link that leads elsewhere says more than the size of what it leads to.
        differences.sort_by_key(|one| !one.is_of_name);
        differences.retain(|one| stands(state, one));
        let excuses = HashSet::from_iter(differences.iter().flat_map(|one| one.excuses.iter().copied()));
        self.with_ranks(state, |state, ranks| self.ask(state, ranks, excuses, Duration::ZERO))?;
        differences.into_iter().find(|one| stands(state, one)).map_or(Ok(()), |one| Err(one.refusal))
    }

    fn compare_size(
        &self,
        state: &State,
        path: &Path,
        (old, real): (Option<u64>, Mark),
        counts: impl FnOnce(Option<u64>) -> bool,
    ) -> Result<Option<Difference>, Error> {
        let (now, given) = (self.size_of(state, path)?, as_given(path));
        let is_free = || self.inputs.is_output(&given) || self.is_launchs_own_at(&self.working_folder.join(&given));
        if now == old || !counts(now) || !self.has_folder(state, path) || is_free() {
            return Ok(None);
        }
        // Bytes that come where the job has removed a file are not its work.
        let excuses =
            [real, mark_of_arrival(real)].into_iter().chain((now <= Some(0)).then_some(mark_of_name(real))).collect();
        Ok(Some(Difference {
            refusal: self.refuse().looked_at(&given, [old, now]),
            excuses,
            is_of_name: false,
            is_log: false,
        }))
    }

    /// A project may be staged in another folder at each launch, so the names that go with their folder do not count.
    pub(super) fn has_folder(&self, state: &State, path: &Path) -> bool {
        self.folder.counted(|| is_folder(&self.reach_of_note(state, path.parent().unwrap_or(path))))
    }

    pub(super) fn size_of(&self, state: &State, path: &Path) -> Result<Option<u64>, Error> {
        let reach = self.folder.counted(|| self.reach_of_note(state, path));
        Ok(self.stamp_of(&reach)?.filter(|_| self.folder.counted(|| is_file(&reach))).map(|stamp| stamp.bytes))
    }
}
