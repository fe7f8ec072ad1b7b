//! Seeking the code that only skipped steps have loaded, and keeping it on the list through an accepted change.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use hashferry_control::{Code, CodeKind};

use super::{Check, State};
use crate::identity::place::{Place, is_installed};
use crate::identity::stored::Item;
use crate::identity::{Digest, Entry, GONE, Name, imports};
use crate::{Error, ErrorKind};

impl Check {
    /// Call once all ranks of this host have joined.
    pub(super) fn check_unloaded_code(&self, state: &mut State) -> Result<(), Error> {
        if state.accepted.is_some() {
            self.accept_unloaded_code(state)?;
            self.accept_other_files(state)?;
            return self.list_named_code(state);
        }
        if !state.has_accepted_for_its_ranks {
            self.adopt_accepted_code(state)?;
        }
        for item in &state.items {
            let Item::Entry(Entry { name, digest }, place) = item else { continue };
            if let Name::Excused(path) = name
                && self.is_no_longer_excused(path.as_ref())?
            {
                return Err(self.refuse().changed(format_args!("{name} is no longer named as an output")));
            }
            match place {
                _ if !self.is_unloaded(state, name) => {}
                Some(place) if *digest == GONE || self.inputs.is_output(place.path.as_ref()) => {
                    self.find_unchanged(state, *digest, place)?;
                }
                None if *digest == GONE => {}
                Some(place) => _ = self.find_unchanged(state, *digest, place)?.ok_or_else(|| self.gone(place))?,
                None => state.earlier_code.get(&name.once_loaded()).map_or(Ok(()), |old| Err(self.gone(old)))?,
            }
        }
        Ok(())
    }

    /// Lists the commit's code as it is now.
    fn accept_unloaded_code(&self, state: &mut State) -> Result<(), Error> {
        let earlier = std::mem::take(&mut state.replaced_code);
        let names: HashSet<_> = earlier.iter().map(|(entry, _)| &entry.name).collect();
        for (old, place) in &earlier {
            let name = old.name.once_loaded();
            let has_been_loaded = state.loaded.contains_key(&name) || (name != old.name && names.contains(&name));
            if let (Name::Code(kind @ (CodeKind::Library | CodeKind::Module | CodeKind::Script), name), false) =
                (name, has_been_loaded)
            {
                self.list_unloaded(state, kind, name, old.digest, place)?;
            }
        }
        Ok(())
    }

    fn list_unloaded(
        &self,
        state: &mut State,
        kind: CodeKind,
        name: String,
        old: Digest,
        place: &Place,
    ) -> Result<(), Error> {
        let found = if self.inputs.is_output(place.path.as_ref()) { None } else { self.find(state, old, place)? };
        let (place, digest) = found.unwrap_or((place.clone(), Some(GONE)));
        let digest = digest.ok_or_else(|| self.refuse().edited(place.path.as_ref()))?;
        self.list(state, Entry { name: Name::Unloaded(kind, name, digest), digest }, Some(place))
    }

    /// Keeps the files that no rank has now, and lists those that were outputs as they are.
    fn accept_other_files(&self, state: &mut State) -> Result<(), Error> {
        let names = state.replaced.keys().filter(|name| state.digest(name).is_none());
        for name in names.cloned().collect::<Vec<_>>() {
            match &name {
                Name::Excused(path) if !self.is_no_longer_excused(path.as_ref())? => state.mark(name),
                Name::Passed(path) if self.committed().contains_key(&Name::Written(path.clone())) => {}
                Name::Excused(path) | Name::Passed(path) => {
                    let place = Place { path: path.clone(), is_in_container: false, searched: None };
                    let by_path = Path::new(".").join(path).display().to_string();
                    self.list_unloaded(state, CodeKind::Script, by_path, GONE, &place)?;
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn is_no_longer_excused(&self, path: &Path) -> Result<bool, Error> {
        Ok(!self.inputs.is_output(path) && self.stamp_of(path)?.is_some())
    }

    /// A changed source may have its finished steps load other files, and nothing will run those. So all that it names
    /// is listed, and all that those name in turn, up to the first file of an installed package.
    fn list_named_code(&self, state: &mut State) -> Result<(), Error> {
        let changed = state.items.iter().filter_map(|item| match item {
            Item::Entry(Entry { name, digest }, place) if state.replaced.get(&name.once_loaded()) != Some(digest) => {
                place.clone().filter(|_| *digest != GONE)
            }
            _ => None,
        });
        let mut sources: Vec<_> = changed.collect();
        let mut seen: HashSet<_> = state.items.iter().filter_map(Item::path).map(PathBuf::from).collect();
        let pid = state.search_paths.values().next().copied();
        while let Some(Place { path, is_in_container, searched }) = sources.pop() {
            let path = Path::new(&path);
            if path.extension().is_none_or(|end| end != "py") || is_installed(path) {
                continue;
            }
            let source = self.look(path, || std::fs::read(self.reach(pid.filter(|_| is_in_container), path)))?;
            let package = searched.as_ref().and_then(|end| Path::new(end).parent()).unwrap_or("".as_ref());
            for end in imports::named_in(&String::from_utf8_lossy(&source), package) {
                let sought = Place { path: end.clone().into(), is_in_container, searched: Some(end.clone().into()) };
                let Some((place, _)) = self.find(state, GONE, &sought)? else { continue };
                if !self.inputs.is_output(place.path.as_ref())
                    && !end.starts_with("hashferry")
                    && seen.insert(place.path.clone().into())
                {
                    let (kind, name) = name_of(&end);
                    self.list_unloaded(state, kind, name, GONE, &place)?;
                    sources.push(place);
                }
            }
        }
        Ok(())
    }

    /// This host may have taken ranks from any other, so it answers for all of their code that it finds.
    fn adopt_accepted_code(&self, state: &mut State) -> Result<(), Error> {
        for (entry, place) in self.committed().keys().filter_map(Place::shared_by) {
            if self.is_unloaded(state, &entry.name)
                && let Some(found) = self.find_unchanged(state, entry.digest, &place)?
                && !matches!(state.item(&entry.name), Some(Item::Entry(_, Some(_))))
            {
                state.add(entry, Some(found));
            }
        }
        Ok(())
    }

    /// What was accepted unloaded gives way to any file of its name that a rank has loaded since.
    fn is_unloaded(&self, state: &State, name: &Name) -> bool {
        let loaded = name.once_loaded();
        !state.loaded.contains_key(&loaded) && (*name == loaded || !self.committed().contains_key(&loaded))
    }

    fn find_unchanged(&self, state: &State, digest: Digest, place: &Place) -> Result<Option<Place>, Error> {
        match self.find(state, digest, place)? {
            Some((Place { path, .. }, now)) if now != Some(digest) && !self.inputs.is_output(path.as_ref()) => {
                Err(self.refuse().changed(format_args!("{} has changed", path.display())))
            }
            found => Ok(found.map(|(place, _)| place)),
        }
    }

    /// Looks where the ranks would load it from now, or else where it was. If they differ, a file with this digest
    /// comes first. One that changes as it is read has none.
    fn find(&self, state: &State, digest: Digest, place: &Place) -> Result<Option<(Place, Option<Digest>)>, Error> {
        let (old, mut other) = (Path::new(&place.path), None);
        for (search_path, pid) in &state.search_paths {
            let reach = |path: &Path| self.reach(place.is_in_container.then_some(*pid), path);
            let searched = place.searched.as_ref().map(|end| self.look(old, || search_path.find(end.as_ref(), reach)));
            let found = match searched.transpose()?.flatten() {
                None => self.stamp_of(&reach(old))?.map(|stamp| (old.into(), stamp)),
                found => found,
            };
            let Some((path, stamp)) = found else { continue };
            let now = self.digest(&reach(&path), stamp)?;
            let found = Some((Place { path: path.into(), ..place.clone() }, now));
            if now == Some(digest) {
                return Ok(found);
            }
            other = other.or(found);
        }
        Ok(other)
    }

    pub(super) fn gone(&self, Place { path, .. }: &Place) -> Error {
        if self.is_takeover {
            // This kind makes the others wait for the host that is away.
            return Error::new(ErrorKind::Limit, format!("a host lacks {}", path.display()));
        }
        self.refuse().changed(format_args!("{}, which an earlier step loaded, is gone", path.display()))
    }
}

/// What a rank would call the file with this end.
fn name_of(end: &Path) -> (CodeKind, String) {
    let text = end.to_string_lossy();
    match text.strip_suffix("/__init__.py").or(text.strip_suffix(".py")) {
        Some(module) => (CodeKind::Module, module.replace('/', ".")),
        None => (CodeKind::Library, Code::library_name(end)),
    }
}
