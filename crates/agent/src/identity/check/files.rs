//! Listing the files and variables that a launch names.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use hashferry_control::{Stamp, wire};
use hashferry_protocol::Config;

use super::{Check, State};
use crate::Error;
use crate::identity::hashing::{is_newer, shorten};
use crate::identity::inputs::{HASH_SEED, Input, Role, hash_seed, unrepeatable};
use crate::identity::{ABSENT, Digest, Entry, GONE, Name, words};

/// Says that a launch has had this file as its output or log. The slash keeps it apart from a wrapper's words.
fn name_of_log(path: &OsStr) -> Name {
    Name::Written(Path::new(path).join("").into())
}

impl Check {
    /// For a host with no ranks, which may get some at any time. Returns what is new for the leader.
    pub fn list_without_ranks(&self) -> Result<Vec<Entry>, Error> {
        let state = &mut *self.state();
        self.list_inputs_once(state).map(|()| std::mem::take(&mut state.news))
    }

    pub(super) fn list_inputs_once(&self, state: &mut State) -> Result<(), Error> {
        let verdict = state.inputs_verdict.take().unwrap_or_else(|| self.list_inputs(state));
        state.inputs_verdict.insert(verdict).clone()
    }

    fn list_inputs(&self, state: &mut State) -> Result<(), Error> {
        for (name, digest) in self.committed() {
            match name {
                Name::Unloaded(..) => state.unloaded.entry(name.once_loaded()).or_default().push(*digest),
                Name::Namesake(kind, name, _) => {
                    state.namesakes.entry(Name::Code(*kind, name.clone())).or_default().push(*digest);
                }
                _ => {}
            }
        }
        let mut entries = Vec::new();
        self.inputs.logs.iter().for_each(|log| state.mark(name_of_log(log)));
        // Any bytes in an earlier log may be data that the user has put there.
        let is_empty = |file: &Input| file.role == Role::Input && file.stamp.is_some_and(|stamp| stamp.bytes == 0);
        for file in self.inputs.files.iter().filter(|file| !(is_empty(file) && self.is_log(&file.path))) {
            entries.extend(self.hash_input(state, file)?);
        }
        self.inputs.folders.iter().for_each(|folder| self.watch_input(state, folder, None));
        let (listing, Config { machine, processes, .. }) = (&self.inputs.listing, &*self.config);
        let variables =
            listing.env.iter().filter(|name| *name != HASH_SEED).map(|name| (name.clone(), std::env::var_os(name)));
        for (name, value) in variables.chain([(HASH_SEED.into(), Some(hash_seed().into()))]) {
            let digest = value.map_or(ABSENT, |value| shorten(blake3::hash(value.as_bytes())));
            entries.push(Entry { name: Name::Variable(name), digest });
        }
        let names: HashSet<_> = entries.iter().map(|entry| &entry.name).collect();
        let is_left_out = |(name, digest): &(&Name, &Digest)| match name {
            Name::Input(_) | Name::HostInput { .. } if **digest == GONE => false,
            Name::Input(_) if **digest == ABSENT => false,
            // Earlier releases listed the launch's output, which was still empty.
            Name::Input(path) if self.is_log(path) && **digest == shorten(blake3::hash(&[])) => false,
            Name::HostInput { machine: other, .. } if other != machine => false,
            Name::Command | Name::Input(_) | Name::HostInput { .. } | Name::Variable(_) => !names.contains(name),
            _ => false,
        };
        if let Some((name, _)) = self.committed().iter().find(is_left_out) {
            return Err(self.refuse().left_out(name));
        }
        let is_new = |name: &&&Name| self.is_resuming() && !self.committed().contains_key(name);
        if let Some(name) = names.iter().find(is_new) {
            return Err(self.refuse().added(name));
        }
        let gone = state.replaced.keys().filter(|name| matches!(name, Name::Input(_)) && !names.contains(name));
        let gone: Vec<_> = gone.map(|name| Entry { name: name.clone(), digest: GONE }).collect();
        entries.extend(gone.into_iter().chain([Entry { name: Name::Reports, digest: ABSENT }]));
        if !listing.host_inputs.is_empty() {
            let digest = shorten(blake3::hash(&wire::encode(&self.ranks)));
            entries.push(Entry { name: Name::Ranks { machine: *machine, processes: *processes }, digest });
        }
        entries.into_iter().try_for_each(|entry| self.list(state, entry, None))
    }

    /// Whether a file of an input folder is the output or the log of some launch, and the user has not named it too.
    fn is_log(&self, path: &OsStr) -> bool {
        (self.inputs.logs.iter().any(|log| log == path) || self.committed().contains_key(&name_of_log(path)))
            && !self.inputs.listing.inputs.iter().any(|input| input == path)
            && !words::mention(&self.inputs.arguments, path)
    }

    /// `None` for an argument that stays off the list.
    fn hash_input(&self, state: &mut State, file: &Input) -> Result<Option<Entry>, Error> {
        let (path, machine, machines) = (file.path.clone(), self.config.machine, self.config.machines());
        let name = match file.role {
            Role::Command => Name::Command,
            Role::Input | Role::Argument | Role::Pipe => Name::Input(path),
            Role::HostInput => Name::HostInput { path, machine, machines },
        };
        // The list that an accepted change replaces.
        let was_listed = self.committed().contains_key(&Name::Replaced(file.path.clone()));
        match (file.role, self.committed().get(&name), file.stamp) {
            (Role::Argument, Some(&ABSENT), _) => return Ok(None),
            // It named no file at the first launch either.
            (Role::Pipe, None, _) if self.committed().contains_key(&Name::Reports) && !was_listed => {
                return Ok(None);
            }
            (Role::Pipe, old, _) if old == Some(&ABSENT) || (old.is_none() && self.is_resuming()) => return Ok(None),
            (Role::Pipe, ..) => return Err(unrepeatable(file.path.as_ref())),
            (Role::Argument, old, None) if was_listed || old == Some(&GONE) => {
                self.watch_input(state, file, None);
                return Ok(Some(Entry { name, digest: GONE }));
            }
            (Role::Argument, _, None) if self.is_resuming() => return Ok(None),
            (.., None) => {
                (file.role == Role::HostInput).then(|| self.watch_input(state, file, None));
                return Ok(Some(Entry { name, digest: ABSENT }));
            }
            _ => {}
        }
        let (path, edited) = (Path::new(&file.path), || self.refuse().edited(file.path.as_ref()));
        let is_what_ranks_read = |now: &Stamp| match file.stamp.is_some_and(|old| old.has_times_of(now)) {
            // Ranks that another launcher has started ran before the launch's look.
            true => self.config.placed.is_none() || !is_newer(*now, self.began),
            // It may have got its old bytes again between two attempts, which the commit's digest will show.
            false => self.is_resuming() && !is_newer(*now, self.began),
        };
        let stamp = self.stamp_of(path)?.filter(is_what_ranks_read).ok_or_else(edited)?;
        let digest = self.digest(path, stamp)?.ok_or_else(edited)?;
        state.listed.insert(stamp);
        self.watch_input(state, &Input { stamp: Some(stamp), ..file.clone() }, Some(digest));
        Ok(Some(Entry { name, digest }))
    }
}
