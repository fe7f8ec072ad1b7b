//! Listing the files that ranks read, and that the job has not written.
//!
//! Data goes by its path. A solver's code goes by its name, since each host and each launch may keep it elsewhere.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, Hash};
use std::path::{Path, PathBuf};

use hashferry_control::{Stamp, path_from};
use hashferry_protocol::CodeKind;

use super::ranks::Rank;
use super::{Check, State};
use crate::identity::hashing::is_newer;
use crate::identity::inputs::Role;
use crate::identity::opens::{Seen, Use, is_code, is_installed, library_name};
use crate::identity::place::Place;
use crate::identity::{ABSENT, Digest, Entry, Name, PRESENT};
use crate::{Error, system};

/// What one rank has loaded. A host may have hundreds of ranks with thousands of modules each, so most of it is hashed.
#[derive(Default)]
pub struct Names {
    /// The path that each name of code has been given to.
    paths: HashMap<u64, u64>,
    /// The paths that it has read, and the names that it has sought. Only the first outcome of each counts.
    met: HashSet<u64>,
    /// The names that have led to no code of the user's since its last cut, and have not led to any since.
    misses: Vec<(CodeKind, String)>,
    /// The libraries that it has started with.
    linked: Vec<(String, PathBuf)>,
}

impl Names {
    pub fn miss(&mut self, kind: CodeKind, name: String) {
        self.misses.push((kind, name));
    }

    fn is_first(&mut self, what: impl Hash) -> bool {
        self.met.insert(self.paths.hasher().hash_one(what))
    }

    pub fn has_sought(&self, kind: CodeKind, name: &str) -> bool {
        self.met.contains(&self.paths.hasher().hash_one((kind, name)))
    }

    /// Whether the name has been given to another path. If it is free, this path takes it.
    fn is_taken(&mut self, name: &Name, path: &Path) -> bool {
        let (name, path) = (self.paths.hasher().hash_one(name), self.paths.hasher().hash_one(path));
        *self.paths.entry(name).or_insert(path) != path
    }
}

/// The name of a file that has no other.
pub fn by_path(kind: CodeKind, path: &Path) -> Name {
    Name::Code(kind, Path::new(".").join(path).display().to_string())
}

/// A file that is to be listed.
pub struct Reading<'a> {
    pub path: &'a Path,
    pub stamp: Stamp,
    /// What the tracer has seen, unless the agent has only just looked.
    pub seen: Option<&'a Seen>,
}

impl Check {
    pub(super) fn note_executable(&self, state: &mut State, rank: &mut Rank) -> Result<(), Error> {
        let Some((path, stamp)) = rank.programs.first().cloned() else { return Ok(()) };
        let (path, name) = (self.shorten(&path), path.file_name().unwrap_or_default().to_string_lossy());
        if self.inputs.is_output(path) {
            state.mark(Name::Excused(path.into()));
            return Ok(());
        }
        let name = Name::Code(CodeKind::Program, name.into());
        self.list_file(state, rank, name, Reading { path, stamp, seen: None }, false).map(drop)
    }

    pub(super) fn note_read(&self, state: &mut State, rank: &mut Rank, program: u32, seen: Seen) -> Result<(), Error> {
        self.settle_for(state, &seen)?;
        let (path, real) = (self.path_of(state, &seen.file), self.shorten(seen.file.real.as_ref()));
        let is_program = |(_, stamp): &(PathBuf, Stamp)| *stamp == seen.stamp;
        if self.is_launchs_own(&seen.file) || rank.programs.first().is_some_and(is_program) {
            return Ok(());
        }
        let code = match (&seen.module, library_name(seen.file.path.as_ref())) {
            _ if program != rank.solver => None,
            _ if rank.programs.iter().any(is_program) => {
                Some((CodeKind::Program, path.file_name().unwrap_or_default().to_string_lossy().into()))
            }
            (Some(module), _) => Some((CodeKind::Module, module.clone())),
            (None, library) => library.map(|name| (CodeKind::Library, name)),
        };
        let is_found_first = code.as_ref().is_some_and(|code| rank.names.is_first(code));
        let is_output = self.inputs.is_output(&path);
        if !state.is_input(&path) && self.is_own(state, real) && !self.is_filled_by_user(state, real, &seen) {
            if is_output {
                return Ok(());
            }
            let digest = self.hold(state, rank, program, real, &seen)?;
            let Some((kind, name)) = code.filter(|_| state.is_wrappers(real)) else { return Ok(()) };
            // A wrapper may make it under another path at each start, so only the search path can lead to it again.
            let searched = self.look(&path, || rank.search_path.end_of(&path, Path::to_owned))?;
            let place = Place { path: path.into(), is_in_container: false, searched };
            let is_sought = place.searched.is_some() && seen.digest.is_some();
            return self.list(state, Entry { name: Name::Code(kind, name), digest }, is_sought.then_some(place));
        } else if is_output {
            state.mark(Name::Excused(path.into()));
            return Ok(());
        }
        let given = Path::new(&seen.file.path);
        // A wrapper that makes a link chooses the file, as one does that makes a copy.
        if program >= rank.solver
            && !is_installed(given)
            && given.ancestors().any(|step| state.links.get(step) == Some(&true))
        {
            self.note_deck_read(state, rank, self.shorten(given), (seen.stamp, seen.digest))?;
        }
        self.end_looks(state, &seen.file, seen.stamp.bytes)?;
        let reading = Reading { path: &path, stamp: seen.stamp, seen: Some(&seen) };
        if !rank.names.is_first((&path, program >= rank.solver)) {
            return self.watch_read(state, rank.pid, &reading).map(drop);
        }
        let mut is_at_start = rank.is_starting() && !is_installed(&path);
        let name = match code {
            Some((kind, name)) => {
                // What a package loads of its own parts is up to the package.
                if is_found_first && kind != CodeKind::Program && !(is_installed(&path) && name.contains('.')) {
                    self.list_origin(state, kind, &name, true)?;
                }
                is_at_start &= !(kind == CodeKind::Library && self.may_be_mpis(rank.pid, &name));
                rank.names
                    .linked
                    .extend((is_at_start && kind == CodeKind::Library).then(|| (name.clone(), path.clone())));
                self.name_of_code(state, rank, kind, name, &path)
            }
            None if program >= rank.solver && (seen.how == Use::Import || path.extension() == Some("py".as_ref())) => {
                self.name_of_script(state, rank, &path)
            }
            None => by_path(CodeKind::File, &path),
        };
        self.list_file(state, rank, name, reading, is_at_start).map(drop)
    }

    /// One rank may load two files of one name. The second goes by its path from then on.
    fn name_of_code(&self, state: &State, rank: &mut Rank, kind: CodeKind, name: String, path: &Path) -> Name {
        let (name, by_path) = (Name::Code(kind, name), by_path(kind, path));
        if self.is_known(state, &by_path) || rank.names.is_taken(&name, path) { by_path } else { name }
    }

    /// Others may share its file's name. But the files that a solver starts from may lie elsewhere on each host.
    fn name_of_script(&self, state: &State, rank: &mut Rank, path: &Path) -> Name {
        let far = path.file_name().filter(|_| path.is_absolute() && rank.is_starting());
        match rank.search_path.shortest_end(path).map(Path::as_os_str).or(far) {
            Some(name) => self.name_of_code(state, rank, CodeKind::Script, name.to_string_lossy().into(), path),
            None => by_path(CodeKind::Script, path),
        }
    }

    pub(super) fn list_file(
        &self,
        state: &mut State,
        rank: &Rank,
        name: Name,
        reading: Reading<'_>,
        is_at_start: bool,
    ) -> Result<Digest, Error> {
        let Name::Code(kind, _) = name else { unreachable!("each file has such a name") };
        let is_named = state.listed.contains(&reading.stamp) || state.is_named(reading.path);
        let (digest, mut place) = self.watch_read(state, rank.pid, &reading)?;
        if state.loaded.insert(name.clone(), digest) == Some(digest) || (is_named && kind == CodeKind::File) {
            return Ok(digest);
        }
        let reach = |path: &Path| self.reach(place.is_in_container.then_some(rank.pid), path);
        if kind != CodeKind::File || is_installed(reading.path) {
            place.searched = self.look(reading.path, || rank.search_path.end_of(reading.path, reach))?;
        }
        if !is_named && !self.is_known(state, &name) && !state.inherited_paths.contains(reading.path) {
            state.newcomers.extend((!state.has_started).then(|| (digest, place.clone())));
            if kind == CodeKind::Program && self.is_resuming() {
                return Err(self.refuse().added(&name));
            } else if kind == CodeKind::Script && self.may_be_edited_unlisted(state, reading.path, reading.stamp) {
                return Err(self.refuse().unlisted_script(reading.path));
            } else if is_at_start && state.surprise.is_none() {
                state.surprise = self.judge_newcomer(state, rank, &name, reading.stamp, digest);
            }
        }
        let entry = Entry { name, digest };
        match is_named && self.has_namesake(reading.path, reading.stamp) {
            true => self.list_namesake(state, entry, reading.path),
            false => self.list(state, entry, Some(place)),
        }
        .map(|()| digest)
    }

    /// Holds the file to the bytes that it had at its first reading. Returns their digest, and where the agent finds it.
    fn watch_read(&self, state: &mut State, pid: u32, reading: &Reading<'_>) -> Result<(Digest, Place), Error> {
        let (path, stamp) = (reading.path, reading.stamp);
        let place = match state.watched.get(path) {
            Some(watched) => watched.place(),
            None => self.place_of(pid, path, stamp)?,
        };
        let container = place.is_in_container.then_some(pid);
        let digest = match reading.seen.and_then(|seen| seen.digest) {
            Some(digest) => Some(digest),
            None => {
                let path = self.reach(container, place.path.as_ref());
                // The job may have touched it or linked to it since. The next vote sees to it that nothing else has changed.
                let now = self.stamp_of(&path)?.filter(|now| reading.seen.is_some() && now.is_of_same_file(&stamp));
                self.digest(&path, now.unwrap_or(stamp))?
            }
        };
        let digest = digest.ok_or_else(|| self.refuse().edited(path))?;
        self.watch_file(state, reading, (place.path.as_ref(), container), digest)?;
        Ok((digest, place))
    }

    /// A file that is at neither place has changed, which the next vote finds.
    fn place_of(&self, pid: u32, path: &Path, stamp: Stamp) -> Result<Place, Error> {
        // The working folder may lie below one that the user cannot search, as after `sudo -u`.
        let from_here = path_from(&self.working_folder, &self.working_folder.join(path));
        for (path, is_in_container) in [(path, false), (&from_here, false), (path, true)] {
            if self.stamp_of(&self.reach(is_in_container.then_some(pid), path))? == Some(stamp) {
                return Ok(Place { path: path.into(), is_in_container, searched: None });
            }
        }
        Ok(Place { path: path.into(), is_in_container: false, searched: None })
    }

    /// No step can have read a file that a rank starts with, so the commit's ranks would have read it too.
    fn judge_newcomer(&self, state: &State, rank: &Rank, name: &Name, stamp: Stamp, digest: Digest) -> Option<Error> {
        let is_copy = || self.committed().values().any(|old| *old == digest);
        let is_data = matches!(name, Name::Code(CodeKind::File, _));
        let would_be_known = match self.committed().contains_key(&Name::Opens) {
            // At another P, the ranks read other shares.
            true => !is_data || (state.committed_processes == self.config.processes && !is_copy()),
            // Earlier releases listed only the solver's own code, and some of it under other names.
            false => {
                self.has_reports() && matches!(name, Name::Code(CodeKind::Module | CodeKind::Library, _)) && !is_copy()
            }
        };
        if !self.is_resuming() || !would_be_known || (self.is_restart_of(state, rank) && !self.is_fresh(stamp)) {
            return None;
        }
        let refusal = self.refuse().other_start(format_args!("{name} is new to the job"));
        Some(if is_data { self.unless_moved(state, rank.number, refusal) } else { refusal })
    }

    /// Only the job itself can then have given the rank a reason to start in another way, such as a cache.
    fn is_restart_of(&self, state: &State, rank: &Rank) -> bool {
        let old = state.committed_decks.get(&rank.number);
        state.is_own_commit && !rank.has_other_cues && old.is_some_and(|old| old.machine == Some(self.config.machine))
    }

    /// Lists without reports have no scripts, so only its time can show that one is what the finished steps have run.
    /// Packages are installed anew for an upgrade.
    fn may_be_edited_unlisted(&self, state: &State, path: &Path, stamp: Stamp) -> bool {
        self.is_resuming()
            && !self.has_reports()
            && !is_installed(path)
            && is_code(path)
            && state.committed_at.is_some_and(|time| is_newer(stamp, time))
    }

    pub(super) fn is_known(&self, state: &State, name: &Name) -> bool {
        self.committed().contains_key(name) || state.unloaded.contains_key(name) || state.namesakes.contains_key(name)
    }

    pub(super) fn list_misses(&self, state: &mut State, rank: &mut Rank) -> Result<(), Error> {
        for miss in std::mem::take(&mut rank.names.misses) {
            if rank.names.is_first(&miss) {
                self.list_origin(state, miss.0, &miss.1, false)?;
            }
        }
        Ok(())
    }

    /// Lists whether a name has led to code of the user's.
    fn list_origin(&self, state: &mut State, kind: CodeKind, name: &str, is_users: bool) -> Result<(), Error> {
        let (has_code, name) = (self.is_known(state, &Name::Code(kind, name.into())), Name::Origin(kind, name.into()));
        match self.committed().get(&name) {
            // The job has missed it first, and found it later.
            Some(&ABSENT) if is_users && has_code && kind == CodeKind::Module => Ok(()),
            // An earlier list, or an accepted one, may have only the code itself.
            None if !is_users && has_code && self.is_resuming() => {
                Err(self.refuse().changed(format_args!("{name} has changed")))
            }
            _ => self.list(state, Entry { name, digest: if is_users { PRESENT } else { ABSENT } }, None),
        }
    }

    /// MPI loads other libraries on other hosts and networks. It preloads none.
    fn may_be_mpis(&self, pid: u32, name: &str) -> bool {
        self.config.placed.is_some()
            && !system::variable_of(pid, "LD_PRELOAD").is_some_and(|list| list.to_string_lossy().contains(name))
    }

    /// Whether the launch names several files that ranks could load under this one's name.
    fn has_namesake(&self, path: &Path, stamp: Stamp) -> bool {
        let names = if path.ends_with("__init__.py") { 2 } else { 1 };
        let is_namesake = |other: &Path| other.iter().rev().take(names).eq(path.iter().rev().take(names));
        self.inputs.files.iter().any(|file| match file.stamp == Some(stamp) {
            true => file.role == Role::HostInput,
            false => file.stamp.is_some() && is_namesake(file.path.as_ref()),
        })
    }

    /// Ranks may then differ, but each must load one that the commit has.
    fn list_namesake(&self, state: &mut State, Entry { name, digest }: Entry, path: &Path) -> Result<(), Error> {
        let old: Vec<_> = state.namesakes.get(&name).into_iter().flatten().chain(self.committed().get(&name)).collect();
        if !old.is_empty() && !old.contains(&&digest) {
            return Err(self.refuse().changed(format_args!("{name} is now {}", path.display())));
        }
        if let Name::Code(kind, name) = name {
            state.add(Entry { name: Name::Namesake(kind, name, digest), digest }, None);
        }
        Ok(())
    }

    /// Rank 0 must start with all the libraries that it started with before.
    pub(super) fn check_linked(&self, state: &mut State, rank: &mut Rank) -> Result<(), Error> {
        let linked = std::mem::take(&mut rank.names.linked);
        if rank.number > 0 || !rank.is_watched() {
            return Ok(());
        }
        let is_restart = self.is_restart_of(state, rank);
        for name in self.committed().keys().filter(|_| !is_restart) {
            if let Name::Linked(old, path) = name
                && !self.inputs.is_output(path.as_ref())
                && !rank.names.has_sought(CodeKind::Library, old)
            {
                return Err(match self.stamp_of(path.as_ref()) {
                    Ok(None) if self.is_takeover => self.gone(path.as_ref()),
                    _ => self.refuse().other_start(format_args!("{name} is no longer loaded at the start")),
                });
            }
        }
        linked.into_iter().for_each(|(name, path)| state.mark(Name::Linked(name, path.into())));
        Ok(())
    }
}
