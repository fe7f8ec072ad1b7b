//! Listing the files that a wrapper gives a rank, in its arguments or as its standard input.
//!
//! These become known only at the join. One that is older than the launch is an input. A newer one is the job's own
//! work, and is held against later launches only if it is rank 0's and the job leaves it alone, like a deck made from a
//! template.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::path::{Path, PathBuf};

use hashferry_control::{Stamp, path_from};

use super::{Check, State};
use crate::Error;
use crate::identity::hashing::{may_be_newer, stamp_of};
use crate::identity::inputs::{Input, Role};
use crate::identity::{ABSENT, Entry, Name, words};
use crate::system::{self, Invocation};

impl State {
    /// Marks the files of this launch that have changed again. Call before a cut takes the list.
    pub(super) fn note_written_files(&mut self) {
        let is_written = |file: &mut Input| stamp_of(file.path.as_ref()).is_ok_and(|now| now != file.stamp);
        let written: Vec<_> = self.staged.extract_if(.., is_written).collect();
        written.into_iter().for_each(|file| self.mark(Name::Written(file.path)));
    }
}

impl Check {
    pub(super) fn list_passed_files(&self, state: &mut State, pid: u32, rank: u32) -> Result<(), Error> {
        let invocation = Invocation::of(pid);
        if !state.invocations.insert(state.invocations.hasher().hash_one((&invocation, rank == 0))) {
            return Ok(());
        }
        let mut files = Vec::new();
        for path in self.folder.counted(|| self.paths_in(&invocation)) {
            let Some(stamp) = self.stamp_of(&path)?.filter(|_| !self.folder.counted(|| path.is_dir())) else {
                continue;
            };
            if self.inputs.is_output(&path) {
                if rank == 0 {
                    state.mark(Name::Excused(path.into()));
                }
                continue;
            }
            if !self.is_settled(state, &path, stamp) && !self.folder.counted(|| system::is_writing(pid, &path)) {
                self.list_passed(state, &path, stamp, rank)?;
            }
            files.push((path, stamp));
        }
        if rank == 0 && !self.is_resuming() {
            self.mark_future_outputs(state, &invocation)?;
        }
        if rank == 0 { self.check_is_still_passed(&files) } else { Ok(()) }
    }

    /// From the launch's working folder. A program may have left the folder in which it was started.
    fn paths_in(&self, Invocation { arguments, folder, first_folder, stdin }: &Invocation) -> BTreeSet<PathBuf> {
        // A variable that no shell has set anew says nothing of this rank.
        let is_inherited = self.config.placed.is_none() && *first_folder == std::env::var_os("PWD").map(Into::into);
        let folders = folder.iter().chain(first_folder.iter().filter(|_| !is_inherited));
        let in_folder = |folder: &PathBuf| {
            let folder = path_from(&self.working_folder, &folder.canonicalize().unwrap_or_else(|_| folder.clone()));
            words::parts(arguments, &folder).into_iter().map(move |part| folder.join(part))
        };
        let stdin = stdin.clone().filter(|path| path.is_absolute() && !words::is_made_by_kernel(path));
        let paths = folders.flat_map(in_folder).chain(stdin).filter(|path| !words::is_descriptor(path));
        paths.map(|path| self.shorten(&path).into()).collect()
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
        let (is_known, is_staged) =
            (self.committed().contains_key(&name), may_be_newer(stamp, self.inputs.found_at.min(self.began)));
        if !is_known && (self.has_reports() || (is_staged && rank != 0)) {
            return Ok(());
        }
        let digest = match self.digest(path, stamp)? {
            Some(digest) => digest,
            None if is_staged && !is_known => {
                state.mark(Name::Written(path.into()));
                return Ok(());
            }
            None => return Err(self.refuse().edited(path)),
        };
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
        let Some(folder) = &invocation.folder else { return Ok(()) };
        for word in invocation.arguments.iter().flat_map(|argument| words::whole_paths(argument)) {
            let path = self.shorten(&path_from(&self.working_folder, folder).join(word)).to_owned();
            if !words::mention(&self.inputs.arguments, path.as_ref())
                && !self.committed().contains_key(&Name::Replaced(path.clone().into()))
                && self.stamp_of(&path)?.is_none()
            {
                state.mark(Name::Written(path.into()));
            }
        }
        Ok(())
    }

    /// Rank 0 must get each file that it got before, or a copy of it.
    fn check_is_still_passed(&self, files: &[(PathBuf, Stamp)]) -> Result<(), Error> {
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
                return Err(self.refuse().left_out(name));
            }
        }
        Ok(())
    }
}
