//! Listing the files that a wrapper gives a rank, in its arguments or as its standard input.
//!
//! These become known only at the join. One that is older than the launch is an input, and one that is newer than its
//! solver is the job's own. In between lies what the wrapper has made, such as a deck from a template. That is left to
//! `decks`.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::hash::BuildHasher;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use hashferry_control::{Stamp, path_from};

use super::{Check, State};
use crate::Error;
use crate::identity::hashing::{is_newer, may_be_newer, stamp_of};
use crate::identity::inputs::{Input, Role};
use crate::identity::{ABSENT, Entry, Name, words};
use crate::system::{self, Invocation};

impl State {
    /// Marks the files of this launch that have changed again. Call before a cut takes the list.
    pub(super) fn note_written_files(&mut self) {
        let is_written =
            |file: &mut Input| stamp_of(file.path.as_ref()).is_ok_and(|now| now.is_some() && now != file.stamp);
        let written: Vec<_> = self.staged.extract_if(.., is_written).collect();
        written.into_iter().for_each(|file| self.mark(Name::Written(file.path)));
    }
}

impl Check {
    pub(super) fn list_passed_files(
        &self,
        state: &mut State,
        pid: u32,
        rank: u32,
        started: Option<Duration>,
    ) -> Result<(), Error> {
        let invocation = Invocation::of(pid);
        if !state.invocations.insert(state.invocations.hasher().hash_one((&invocation, rank == 0))) {
            return Ok(());
        }
        let paths_in = |arguments: &[OsString]| {
            let mut paths = self.folder.counted(|| self.paths_in(pid, arguments, &invocation));
            paths.extend(self.stdin_of(&invocation));
            paths
        };
        // Only rank 0's words are on record. A file in one that named none at first is the job's own.
        let is_known =
            |word: &&OsString| self.committed().contains_key(&Name::Written(self.path_of(word, &invocation).into()));
        let other_words: Vec<_> = invocation.arguments.iter().filter(|word| !is_known(word)).cloned().collect();
        let has_words = rank == 0 && self.committed().contains_key(&Name::Reports);
        let no_outputs = if has_words { paths_in(&other_words) } else { BTreeSet::new() };
        let mut files = Vec::new();
        for path in paths_in(&invocation.arguments) {
            let Some(stamp) = self.stamp_of(&path)?.filter(|_| !self.folder.counted(|| path.is_dir())) else {
                continue;
            };
            files.push((path.clone(), stamp));
            let is_listed = self.committed().contains_key(&Name::Passed(path.clone().into()));
            let is_solvers = || {
                let birth = self.folder.counted(|| path.metadata()?.created());
                let is_new = birth.ok().is_none_or(|birth| birth >= UNIX_EPOCH + self.inputs.found_at.min(self.began));
                (is_new && started.is_some_and(|time| is_newer(stamp, time)))
                    || self.folder.counted(|| system::is_writing(pid, &path))
            };
            if self.inputs.is_output(&path) {
                (rank == 0).then(|| state.mark(Name::Excused(path.into())));
            } else if self.is_settled(state, &path, stamp) {
                continue;
            } else if !is_listed && is_solvers() {
                (rank == 0).then(|| state.mark(Name::Written(path.into())));
            } else if is_listed
                || (!self.has_reports() && (!has_words || no_outputs.contains(&path) || self.was_listed(&path)))
            {
                self.list_passed(state, &path, stamp, rank)?;
            } else if no_outputs.contains(&path) && !self.is_staged(stamp) {
                self.check_is_copy(state, &path, stamp)?;
                self.list_passed(state, &path, stamp, rank)?;
            }
        }
        if rank == 0 {
            self.mark_future_outputs(state, &invocation)?;
        }
        if rank == 0 { self.check_is_still_passed(state, files) } else { Ok(()) }
    }

    fn path_of(&self, word: &OsStr, Invocation { folder, .. }: &Invocation) -> PathBuf {
        let folder = folder.as_ref().map(|folder| path_from(&self.working_folder, folder));
        self.shorten(&folder.unwrap_or_default().join(word)).into()
    }

    /// From the launch's working folder. A program may have left the folder in which it was started.
    pub(super) fn paths_in(&self, pid: u32, arguments: &[OsString], invocation: &Invocation) -> BTreeSet<PathBuf> {
        let Invocation { folder, first_folder, .. } = invocation;
        // A variable that no shell has set anew says nothing of this rank.
        let is_inherited = self.config.placed.is_none() && *first_folder == std::env::var_os("PWD").map(Into::into);
        let folders = folder.iter().chain(first_folder.iter().filter(|_| !is_inherited));
        let in_folder = |folder: &PathBuf| {
            let folder = path_from(&self.working_folder, &folder.canonicalize().unwrap_or_else(|_| folder.clone()));
            words::parts(arguments, &folder).into_iter().map(move |part| folder.join(part))
        };
        let behind = |path: PathBuf| match words::is_descriptor(&path) {
            true => Path::new(&format!("/proc/{pid}/fd")).join(path.file_name()?).read_link().ok(),
            false => Some(path),
        };
        let paths = folders.flat_map(in_folder).filter_map(behind);
        paths.filter(|path| !words::is_made_by_kernel(path)).map(|path| self.shorten(&path).into()).collect()
    }

    pub(super) fn stdin_of(&self, Invocation { stdin, .. }: &Invocation) -> Option<PathBuf> {
        stdin.as_ref().filter(|path| !words::is_made_by_kernel(path)).map(|path| self.shorten(path).into())
    }

    /// In the list that an accepted change replaces.
    pub(super) fn was_listed(&self, path: &Path) -> bool {
        self.committed().contains_key(&Name::Replaced(path.into()))
    }

    pub(super) fn is_staged(&self, stamp: Stamp) -> bool {
        may_be_newer(stamp, self.inputs.found_at.min(self.began))
    }

    /// A wrapper may pass each host's own files, which may be shards. Its ranks must then stay there, and nothing is wrong.
    pub(super) fn unless_moved(&self, state: &State, rank: u32, refusal: Error) -> Error {
        let has_moved = state.committed_outsets.get(&rank).is_some_and(|old| old.machine != self.config.machine);
        if self.is_takeover && has_moved { self.refuse().files_of_other_host(rank) } else { refusal }
    }

    /// A file that is new to rank 0 must be one that it had under another name.
    fn check_is_copy(&self, state: &State, path: &Path, stamp: Stamp) -> Result<(), Error> {
        let digest = self.digest(path, stamp)?;
        match self.committed().iter().any(|(name, old)| matches!(name, Name::PassedToFirst(_)) && Some(*old) == digest)
        {
            true => Ok(()),
            false => Err(self.unless_moved(state, 0, self.refuse().added(&Name::Passed(path.into())))),
        }
    }

    /// Whether the list has the file under another name, or has it as no input.
    fn is_settled(&self, state: &State, path: &Path, stamp: Stamp) -> bool {
        state.listed.contains(&stamp)
            || state.code.contains_key(&stamp)
            || words::mention(&self.inputs.arguments, path.as_ref())
            || state.digest(&Name::Input(path.into())) == Some(&ABSENT)
            || self.committed().get(&Name::Input(path.into())) == Some(&ABSENT)
            || self.committed().contains_key(&Name::Written(path.into()))
    }

    fn list_passed(&self, state: &mut State, path: &Path, stamp: Stamp, rank: u32) -> Result<(), Error> {
        let name = Name::Passed(path.into());
        let is_known = self.committed().contains_key(&name);
        if !is_known && self.is_staged(stamp) {
            (rank == 0).then(|| state.mark(Name::Written(path.into())));
            return Ok(());
        }
        // A list does not say which files the job has made for other ranks, and an earlier release's for none.
        let is_off_record = (self.is_resuming() || state.accepted.is_some())
            && !(is_known || self.was_listed(path) || (rank == 0 && self.committed().contains_key(&Name::Reports)));
        let is_staged = self.is_staged(stamp) || (is_off_record && self.may_be_output(stamp));
        let digest = match self.digest(path, stamp)? {
            Some(digest) => digest,
            None if is_staged && !is_known => {
                state.mark(Name::Written(path.into()));
                return Ok(());
            }
            None => return Err(self.refuse().edited(path)),
        };
        if is_staged && self.committed().get(&name).is_some_and(|old| *old != digest) {
            return Err(self.refuse().changed_by_wrapper(path));
        }
        self.list(state, Entry { name, digest }, None)?;
        if rank == 0 {
            state.add(Entry { name: Name::PassedToFirst(path.into()), digest }, None);
        }
        let file = Input { role: Role::Passed, path: path.into(), stamp: Some(stamp) };
        if is_staged {
            state.staged.push(file)
        } else {
            self.watch_input(state, file, digest)
        }
        Ok(())
    }

    /// An accepted change must not turn them into inputs.
    fn mark_future_outputs(&self, state: &mut State, invocation: &Invocation) -> Result<(), Error> {
        for word in invocation.arguments.iter().flat_map(|argument| words::whole_paths(argument)) {
            let path = self.path_of(&word, invocation);
            if !words::mention(&self.inputs.arguments, path.as_ref())
                && !self.was_listed(&path)
                && !self.committed().contains_key(&Name::Passed(path.clone().into()))
                && self.stamp_of(&path)?.is_none()
            {
                state.mark(Name::Written(path.into()));
            }
        }
        Ok(())
    }

    /// Rank 0 must get each file that it got before, or a copy of it. The parts of the command count among them.
    fn check_is_still_passed(&self, state: &mut State, mut files: Vec<(PathBuf, Stamp)>) -> Result<(), Error> {
        for Input { path, stamp, .. } in self.inputs.parts() {
            files.extend(stamp.map(|stamp| (path.into(), stamp)));
            if let Some(&digest) = state.digest(&Name::Input(path.clone())) {
                state.add(Entry { name: Name::PassedToFirst(path.clone()), digest }, None);
            }
        }
        for (name, digest) in self.committed() {
            let Name::PassedToFirst(old) = name else { continue };
            if files.iter().any(|(path, _)| path == Path::new(old))
                || self.inputs.is_output(old.as_ref())
                || self.committed().contains_key(&Name::Written(old.clone()))
            {
                continue;
            }
            let digests = files.iter().map(|(path, stamp)| self.digest(path, *stamp)).collect::<Result<Vec<_>, _>>()?;
            if !digests.contains(&Some(*digest)) {
                return Err(self.unless_moved(state, 0, self.refuse().left_out(name)));
            }
        }
        Ok(())
    }
}
