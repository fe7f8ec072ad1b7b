//! Holding each rank to the files that it is handed.
//!
//! A resumed rank skips the step that has read its deck, so no log shows which file it would read now. Its arguments do.
//! They must name the same bytes again, in the same order. A file that a wrapper has made may have a new name at each
//! start, and counts once the solver has used it.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use hashferry_control::{Stamp, path_from};
use hashferry_protocol::CodeKind;

use super::ranks::Rank;
use super::reads::{Reading, by_path};
use super::{Check, State};
use crate::Error;
use crate::identity::hashing::digest_of_size;
use crate::identity::inputs::{Input, Role};
use crate::identity::notes::{Deck, Handed, Need, mark};
use crate::identity::{ABSENT, Digest, Name, former, words};
use crate::system::Invocation;

impl Rank {
    /// The solver has written it, so it is a log or a result.
    pub(super) fn drop_deck(&mut self, path: &Path) {
        let decks = self.handed.decks.extract_if(.., |deck| deck.path == path && deck.need != Need::Input);
        self.is_saved &= decks.count() == 0;
    }

    pub(super) fn note_deck_size(&mut self, path: &Path) {
        if self.is_starting() {
            self.sized.push(path.into());
        }
        for deck in self.handed.decks.iter_mut().filter(|deck| deck.path == path && deck.need == Need::Nothing) {
            (deck.need, self.is_saved) = (Need::Size, false);
        }
    }
}

/// A file that a rank's arguments name.
struct Offered {
    path: PathBuf,
    /// With no link on the way.
    real: PathBuf,
    stamp: Stamp,
    /// `None` for its standard input.
    word: Option<OsString>,
}

impl Check {
    /// A solver has read what a wrapper has made, or has made a link to.
    pub(super) fn note_deck_read(
        &self,
        state: &State,
        rank: &mut Rank,
        path: &Path,
        (stamp, digest): (Stamp, Option<Digest>),
    ) -> Result<(), Error> {
        let (bytes, digest) =
            (stamp.bytes, digest.map_or_else(|| self.digest(path, stamp), |digest| Ok(Some(digest)))?);
        let digest = digest.unwrap_or(digest_of_size(bytes));
        match rank.handed.decks.iter_mut().find(|deck| deck.path == path) {
            Some(deck) if deck.need >= Need::Bytes && deck.digest != digest && state.has_started => {
                return Err(self.refuse().edited(path));
            }
            Some(deck) if deck.need >= Need::Bytes => return Ok(()),
            Some(deck) => (deck.digest, deck.bytes, deck.need) = (digest, bytes, Need::Bytes),
            None => {
                rank.handed.decks.push(Deck { path: path.into(), digest, bytes, need: Need::Bytes, is_named: false })
            }
        }
        rank.is_saved = false;
        Ok(())
    }

    /// Call once the logs have been read up to the join.
    pub(super) fn check_decks(&self, state: &mut State, rank: &mut Rank) -> Result<(), Error> {
        let invocation = Invocation::of(rank.pid);
        // At another P, the ranks get other shares.
        let old = state.committed_decks.get(&rank.number).cloned();
        let old = old.filter(|old| rank.number == 0 || old.processes == self.config.processes);
        let (mut read, offered) = (std::mem::take(&mut rank.handed.decks), self.offered(rank, &invocation)?);
        let mut decks = Vec::new();
        for file in &offered {
            decks.extend(self.deck_of(state, rank, file, old.as_ref(), &mut read)?);
        }
        // Those that the solver finds by itself go by their paths.
        let old_decks = old.iter().flat_map(|old| &old.decks);
        for deck in old_decks.filter(|deck| !deck.is_named && !self.inputs.is_output(deck.path.as_ref())) {
            let path = Path::new(&deck.path);
            let has_link = || self.folder.counted(|| path.ancestors().any(Path::is_symlink));
            let now = match (read.iter().find(|now| now.path == deck.path), self.stamp_of(path)?) {
                (Some(now), _) => now.digest,
                (None, Some(stamp)) if state.is_wrappers(path) || has_link() => {
                    let digest = self.digest(path, stamp)?.unwrap_or(ABSENT);
                    read.push(Deck { digest, bytes: stamp.bytes, ..deck.clone() });
                    digest
                }
                _ => continue,
            };
            if now != deck.digest && state.accepted.is_none() {
                return Err(self.unless_moved(state, rank.number, self.refuse().changed_by_wrapper(path)));
            }
        }
        let words = invocation.arguments.iter().map(mark).collect();
        let (processes, machine) = (self.config.processes, Some(self.config.machine));
        rank.handed = Handed { processes, machine, words, decks, roots: Some(self.roots_of(rank, &invocation)) };
        match old {
            Some(old) if state.accepted.is_some() => rank.handed.inherit_needs(&old),
            Some(old) => {
                let compared = self.compare_decks(state, rank, &old, &offered).and_then(|()| {
                    let roots = old.roots.as_ref().zip(rank.handed.roots.as_ref());
                    roots.map_or(Ok(()), |(old, new)| self.compare_roots(state, old, new))
                });
                compared.map_err(|refusal| self.unless_moved(state, rank.number, refusal))?;
            }
            // A finished step may have read any of them.
            None if state.committed_processes > 0 && rank.number == 0 => {
                rank.handed.decks.iter_mut().for_each(|deck| deck.need = deck.need.max(Need::Bytes));
            }
            None => {}
        }
        rank.handed.decks.extend(read);
        (rank.is_saved, rank.sized) = (false, Vec::new());
        Ok(())
    }

    /// `None` unless the file is an input or a wrapper's work. `read` has those of a wrapper that the solver has read.
    fn deck_of(
        &self,
        state: &mut State,
        rank: &Rank,
        Offered { path, real, stamp, word }: &Offered,
        old: Option<&Handed>,
        read: &mut Vec<Deck>,
    ) -> Result<Option<Deck>, Error> {
        let deck =
            |path: &Path, digest, need| Deck { path: path.into(), digest, bytes: stamp.bytes, need, is_named: true };
        if let Some(place) = read.iter().position(|deck| deck.path == *real) {
            return Ok(Some(Deck { is_named: true, ..read.remove(place) }));
        }
        if state.is_wrappers(real) {
            let need = match word {
                None => Need::Bytes,
                Some(_) if rank.sized.contains(real) => Need::Size,
                Some(_) => Need::Nothing,
            };
            return Ok(self.digest(real, *stamp)?.map(|digest| deck(real, digest, need)));
        }
        let name = by_path(CodeKind::File, path);
        // A word that named no file before names what the job has written since, though no log may have shown that.
        let was_no_file = match (old, word) {
            _ if self.is_known(state, &name) || state.is_input(path) => false,
            _ if self.committed().contains_key(&Name::Replaced(path.into())) => false,
            _ if self.committed().contains_key(&Name::Written(path.into())) => true,
            (Some(old), _) if old.decks.iter().any(|deck| deck.path == *path) => false,
            (Some(old), Some(word)) if old.machine.is_some() => old.words.contains(&mark(word)),
            (Some(_), _) => rank.number > 0 || word.as_ref().is_some_and(|word| self.inputs.arguments.contains(word)),
            (None, _) => state.committed_processes > 0,
        };
        // Without a log, or from another host, a wrapper's work shows only in its time.
        let may_be_made = self.is_fresh(*stamp) && (!rank.is_watched() || self.config.machines() > 1);
        if !state.is_input(path)
            && (self.is_own(state, real) || state.kept.contains_key(real) || was_no_file || may_be_made)
        {
            let was_deck = || old.is_some_and(|old| old.decks.iter().any(|deck| deck.path == *real));
            let need = if rank.is_watched() { Need::Nothing } else { Need::Size };
            let digest = if may_be_made || was_deck() { self.digest(real, *stamp)? } else { None };
            return Ok(digest.map(|digest| deck(real, digest, need)));
        }
        let digest = self.list_file(state, rank, name, Reading { path, stamp: *stamp, seen: None }, false)?;
        Ok(Some(deck(path, digest, Need::Input)))
    }

    /// Finds the commit's decks again, in their order.
    fn compare_decks(&self, state: &State, rank: &mut Rank, old: &Handed, offered: &[Offered]) -> Result<(), Error> {
        let is_due = |deck: &&Deck| {
            let path = Path::new(&deck.path);
            // The solver may have written it since the commit. If it had read it, a note holds it to those bytes.
            let is_solvers = deck.need != Need::Input && self.is_own(state, path) && !state.is_wrappers(path);
            let is_offered = offered.iter().any(|file| file.real == path);
            deck.is_named && deck.need > Need::Nothing && !self.inputs.is_output(path) && !(is_solvers && is_offered)
        };
        let (mut due, mut added) = (old.decks.iter().filter(is_due).peekable(), Vec::new());
        for deck in rank.handed.decks.iter_mut().filter(|deck| old.machine.is_some() || deck.need != Need::Input) {
            match due.next_if(|old| old.digest == deck.digest || (old.need == Need::Size && old.bytes == deck.bytes)) {
                Some(old) if deck.need != Need::Input => deck.need = deck.need.max(old.need.min(Need::Bytes)),
                Some(_) => {}
                None => added.push(&*deck),
            }
        }
        if let Some(path) = due.next().map(|deck| Path::new(&deck.path)) {
            let now = added.iter().find(|deck| deck.path == path);
            return Err(match now.map(|deck| deck.need) {
                Some(Need::Input) => {
                    self.refuse().changed(format_args!("rank {} gets other files, or in another order", rank.number))
                }
                Some(_) => self.refuse().changed_by_wrapper(path),
                None if self.stamp_of(path)?.is_none() && !self.is_own(state, path) => {
                    self.refuse().left_out(&Name::Passed(path.into()))
                }
                None => self.refuse().no_copy(rank.number, path),
            });
        }
        let was_excused = |deck: &Deck| self.committed().contains_key(&Name::Excused(deck.path.clone()));
        let has_more_words = rank.handed.words.len() > old.words.len() && old.machine.is_some();
        // The same words may name a file that another rank has put on the list, as after a resize.
        let is_on_list = |deck: &Deck| self.is_known(state, &by_path(CodeKind::File, deck.path.as_ref()));
        let is_new = |deck: &&&Deck| {
            (deck.need == Need::Input || has_more_words)
                && !was_excused(deck)
                && !(rank.handed.words == old.words && is_on_list(deck))
                && old.decks.iter().all(|old| old.path != deck.path)
        };
        if let Some(deck) = added.iter().find(is_new) {
            return Err(self.refuse().added(&Name::Passed(deck.path.clone())));
        }
        match state.former_decks.get(&rank.number) {
            Some(listed) => {
                former::compare_inputs(listed, &rank.handed, &self.inputs.arguments).then_some(()).ok_or_else(|| {
                    self.refuse().changed(format_args!("rank {} gets other files, or in another order", rank.number))
                })
            }
            None => Ok(()),
        }
    }

    /// In order, but for outputs, for the rank's own programs, and for the launch's own arguments.
    fn offered(&self, rank: &Rank, invocation: &Invocation) -> Result<Vec<Offered>, Error> {
        let in_word = |word: &OsString| {
            let mut paths = Vec::from_iter(self.folder.counted(|| self.paths_in(rank.pid, word, invocation)));
            paths.sort_by_cached_key(|path| {
                let name = path.file_name()?.as_bytes();
                word.as_bytes().windows(name.len()).position(|part| part == name)
            });
            paths.into_iter().map(|path| (path, Some(word.clone()))).collect::<Vec<_>>()
        };
        let stdin = invocation.stdin.iter().filter(|path| !words::is_made_by_kernel(path));
        let stdin = stdin.map(|path| (self.shorten(path).to_owned(), None));
        let mut files = Vec::new();
        for (path, word) in invocation.arguments.iter().flat_map(in_word).chain(stdin) {
            let is_argument = |file: &Input| file.role == Role::Argument && file.path == path;
            if !self.inputs.files.iter().any(is_argument)
                && let Some(stamp) =
                    self.stamp_of(&path)?.filter(|stamp| rank.programs.iter().all(|own| own.1 != *stamp))
                && let Some(real) =
                    self.folder.counted(|| path.is_file().then(|| path.canonicalize().unwrap_or(path.clone())))
                && !self.is_launchs_own_at(&real)
                && !self.inputs.is_output(&path)
            {
                files.push(Offered { real: self.shorten(&real).into(), path, stamp, word });
            }
        }
        Ok(files)
    }

    /// From the launch's working folder. A program may have left the folder in which it was started.
    fn paths_in(&self, pid: u32, word: &OsString, invocation: &Invocation) -> BTreeSet<PathBuf> {
        let Invocation { folder, first_folder, .. } = invocation;
        // A variable that no shell has set anew says nothing of this rank.
        let is_inherited = self.config.placed.is_none() && *first_folder == std::env::var_os("PWD").map(Into::into);
        let folders = folder.iter().chain(first_folder.iter().filter(|_| !is_inherited));
        let in_folder = |folder: &PathBuf| {
            let folder = path_from(&self.working_folder, &folder.canonicalize().unwrap_or_else(|_| folder.clone()));
            words::parts(std::slice::from_ref(word), &folder).into_iter().map(move |part| folder.join(part))
        };
        let behind = |path: PathBuf| match words::is_descriptor(&path) {
            true => Path::new(&format!("/proc/{pid}/fd")).join(path.file_name()?).read_link().ok(),
            false => Some(path),
        };
        let paths = folders.flat_map(in_folder).filter_map(behind).filter(|path| !words::is_made_by_kernel(path));
        paths.map(|path| self.shorten(path.strip_prefix(".").unwrap_or(&path)).into()).collect()
    }

    /// A wrapper may pass each host's own files, which may be shards. Its ranks must then stay there, and nothing is wrong.
    pub(super) fn unless_moved(&self, state: &State, rank: u32, refusal: Error) -> Error {
        let machine = state.committed_decks.get(&rank).and_then(|old| old.machine);
        let has_moved = machine.is_none_or(|machine| machine != self.config.machine);
        if self.is_takeover && has_moved { self.refuse().files_of_other_host(rank) } else { refusal }
    }
}
