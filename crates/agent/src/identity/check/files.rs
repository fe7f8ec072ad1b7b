//! Listing the files and variables that a launch names, and seeing that the files stay as they are.

use std::collections::HashSet;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use hashferry_control::{Stamp, wire};
use hashferry_protocol::Config;

use super::{Check, State};
use crate::identity::hashing::{Digests, is_newer, shorten};
use crate::identity::inputs::{HASH_SEED, Input, Role, hash_seed};
use crate::identity::way::{has_moved, way_to};
use crate::identity::{ABSENT, Digest, Entry, Name, lock};
use crate::{Error, system};

impl Check {
    /// Fails unless all that the ranks have read so far is what the list says. Call before each vote.
    pub fn check_inputs(&self) -> Result<(), Error> {
        let watched = self.state().watched.clone();
        for file in &watched {
            let path = Path::new(&file.path);
            if self.stamp_of(path)? != file.stamp {
                return Err(self.refuse().edited(path));
            }
            let unstamped = file.stamp.and_then(|stamp| Some((stamp, *self.state().unstamped.get(&stamp)?)));
            if let Some((stamp, digest)) = unstamped
                && Digests::default()
                    .of(path, stamp, &self.folder)
                    .map_err(|error| self.refuse().unreadable(path, &error))?
                    != Some(digest)
            {
                return Err(self.refuse().edited(path));
            }
        }
        let mut gains = self.inputs.gains();
        while let Some((folder, gain)) = self.folder.counted(|| gains.next()) {
            if let Some(file) = gain.map_err(|error| self.refuse().unreadable(folder, &error))? {
                return Err(self.refuse().edited(file.as_ref()));
            }
        }
        let renamed = lock(&self.memory.renames).so_far();
        for (step, stamp) in &self.inputs.way {
            if (renamed.contains(step) || self.look(step.as_ref(), || has_moved(step.as_ref(), *stamp))?)
                && let Some(file) = watched.iter().find(|file| way_to(file.path.as_ref()).contains(Path::new(step)))
            {
                return Err(self
                    .refuse()
                    .edited(format!("the way to {}, at {},", file.path.display(), step.display()).as_ref()));
            }
        }
        Ok(())
    }

    pub(super) fn list_inputs_once(&self, state: &mut State) -> Result<(), Error> {
        let verdict = state.inputs_verdict.take().unwrap_or_else(|| self.list_inputs(state));
        state.inputs_verdict.insert(verdict).clone()
    }

    fn list_inputs(&self, state: &mut State) -> Result<(), Error> {
        for (name, digest) in self.committed().iter().filter(|(name, _)| matches!(name, Name::Unloaded(..))) {
            state.unloaded.entry(name.once_loaded()).or_default().push(*digest);
        }
        let mut entries = Vec::new();
        for file in &self.inputs.files {
            entries.extend(self.hash_input(state, file)?);
        }
        state.watched.extend(self.inputs.folders.iter().cloned());
        let (listing, Config { machine, processes, .. }) = (&self.inputs.listing, &*self.config);
        let variables =
            listing.env.iter().filter(|name| *name != HASH_SEED).map(|name| (name.clone(), std::env::var_os(name)));
        for (name, value) in variables.chain([(HASH_SEED.into(), Some(hash_seed().into()))]) {
            let digest = value.map_or(ABSENT, |value| shorten(blake3::hash(value.as_bytes())));
            entries.push(Entry { name: Name::Variable(name), digest });
        }
        let names: HashSet<_> = entries.iter().map(|entry| &entry.name).collect();
        let is_left_out = |(name, digest): &(&Name, &Digest)| match name {
            Name::Code(..) | Name::Unloaded(..) | Name::Place(_) | Name::Ranks { .. } => false,
            Name::Input(_) if **digest == ABSENT => false,
            Name::HostInput { machine: other, .. } if other != machine => false,
            _ => !names.contains(name),
        };
        if let Some((name, _)) = self.committed().iter().find(is_left_out) {
            return Err(self.refuse().changed(format_args!("{name} is gone, or is no longer named")));
        }
        if let Some(name) = names.iter().find(|name| self.is_resuming() && !self.committed().contains_key(name)) {
            return Err(self.refuse().changed(format_args!("{name} is new to the job")));
        }
        if !listing.host_inputs.is_empty() {
            let digest = shorten(blake3::hash(&wire::encode(&self.ranks)));
            entries.push(Entry { name: Name::Ranks { machine: *machine, processes: *processes }, digest });
        }
        entries.into_iter().try_for_each(|entry| self.list(state, entry, None))
    }

    /// `None` for an argument that stays off the list.
    fn hash_input(&self, state: &mut State, file: &Input) -> Result<Option<Entry>, Error> {
        let (path, machine, machines) = (file.path.clone(), self.config.machine, self.config.machines());
        let name = match file.role {
            Role::Command => Name::Command,
            Role::Input | Role::Argument => Name::Input(path),
            Role::HostInput => Name::HostInput { path, machine, machines },
        };
        match (file.role, self.committed().get(&name), file.stamp) {
            (Role::Argument, Some(&ABSENT), _) => return Ok(None),
            (Role::Argument, _, None) if self.is_resuming() => return Ok(None),
            (.., None) => {
                state.watched.extend((file.role == Role::HostInput).then(|| file.clone()));
                return Ok(Some(Entry { name, digest: ABSENT }));
            }
            _ => {}
        }
        let (path, edited) = (Path::new(&file.path), || self.refuse().edited(file.path.as_ref()));
        let is_what_ranks_read = |now: &Stamp| match file.stamp == Some(*now) {
            // Ranks that another launcher has started ran before the launch's look.
            true => self.config.placed.is_none() || !is_newer(*now, self.began),
            // It may have got its old bytes again between two attempts, which the commit's digest will show.
            false => self.is_resuming() && !is_newer(*now, self.began),
        };
        let stamp = self.stamp_of(path)?.filter(is_what_ranks_read).ok_or_else(edited)?;
        let digest = self.digest(path, stamp)?.ok_or_else(edited)?;
        state.listed.insert(stamp);
        if file.role != Role::Command && self.folder.counted(|| system::is_in_memory(path)) {
            state.unstamped.insert(stamp, digest);
        }
        state.watched.push(Input { stamp: Some(stamp), ..file.clone() });
        Ok(Some(Entry { name, digest }))
    }
}
