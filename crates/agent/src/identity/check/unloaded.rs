//! Seeking the files that only skipped steps have read, and keeping it on the list through an accepted change.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use hashferry_protocol::CodeKind;

use super::reads::Reading;
use super::{Check, State};
use crate::identity::opens::{is_installed, is_of_python_or_hashferry, library_name};
use crate::identity::place::Place;
use crate::identity::stored::Item;
use crate::identity::{ABSENT, Digest, Entry, GONE, Name, facts, imports};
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
        let mut found = Vec::new();
        for item in &state.items {
            let Item::Entry(Entry { name, digest }, place) = item else { continue };
            if let Name::Excused(path) = name
                && self.is_no_longer_excused(path.as_ref())?
            {
                return Err(self.refuse().changed(format_args!("{name} is no longer named as an output")));
            }
            if let (Name::Origin(CodeKind::Module, module), &ABSENT) = (name, digest)
                && self.has_appeared(state, module)
            {
                return Err(self.refuse().changed(format_args!("{name} has changed")));
            }
            match place {
                _ if !self.is_unloaded(state, name) => {}
                Some(place) if *digest == GONE || self.inputs.is_output(place.path.as_ref()) => {
                    self.find_unchanged(state, *digest, place)?;
                }
                None if *digest == GONE => {}
                Some(place) => {
                    // A wrapper may keep its files elsewhere in each launch, and then has read them at this start.
                    let moved = || state.newcomers.get(digest).cloned();
                    let now = self.find_unchanged(state, *digest, place)?.or_else(moved);
                    found.push((
                        Entry { name: name.clone(), digest: *digest },
                        now.ok_or_else(|| self.gone(place.path.as_ref()))?,
                    ));
                }
                None => state
                    .earlier_code
                    .get(&name.once_loaded())
                    .map_or(Ok(()), |old| Err(self.gone(old.path.as_ref())))?,
            }
        }
        found.into_iter().try_for_each(|(entry, place)| self.watch_unloaded(state, entry, place))
    }

    /// Whether ranks would now find a module of the user's that only a finished step has missed.
    fn has_appeared(&self, state: &State, module: &str) -> bool {
        if state.ranks.values().any(|rank| !rank.is_watched() || rank.names.has_sought(CodeKind::Module, module))
            || self.is_known(state, &Name::Code(CodeKind::Module, module.into()))
        {
            return false;
        }
        let stem = PathBuf::from(module.replace('.', "/"));
        let ends = [stem.join("__init__.py"), stem.with_extension("py")];
        for (search_path, pid) in &state.search_paths {
            let has = |path: PathBuf| self.folder.counted(|| facts::is_file(&self.reach(Some(*pid), &path)));
            let mut paths = search_path.folders.iter().flat_map(|folder| ends.iter().map(|end| folder.join(end)));
            if let Some(path) = paths.find(|path| has(path.clone()))
                && !is_of_python_or_hashferry(&path, has)
                && !self.is_own(state, &path)
                && !self.inputs.is_output(&path)
            {
                return true;
            }
        }
        false
    }

    /// A later step may read it again, perhaps under another name.
    fn watch_unloaded(&self, state: &mut State, entry: Entry, place: Place) -> Result<(), Error> {
        let container = state.ranks.values().next().map(|rank| rank.pid).filter(|_| place.is_in_container);
        let path = Path::new(&place.path);
        if let Some(stamp) = self.stamp_of(&self.reach(container, path))? {
            self.watch_file(state, &Reading { path, stamp, seen: None }, (path, container), entry.digest)?;
        }
        state.add(entry, Some(place));
        Ok(())
    }

    /// Lists the commit's code as it is now.
    fn accept_unloaded_code(&self, state: &mut State) -> Result<(), Error> {
        let earlier = std::mem::take(&mut state.replaced_code);
        let names: HashSet<_> = earlier.iter().map(|(entry, _)| &entry.name).collect();
        for (old, place) in &earlier {
            let name = old.name.once_loaded();
            let has_been_loaded = state.loaded.contains_key(&name) || (name != old.name && names.contains(&name));
            if let (Name::Code(kind, name), false) = (name, has_been_loaded)
                && kind != CodeKind::Program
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
                Name::Excused(path) => {
                    let place = Place { path: path.clone(), is_in_container: false, searched: None };
                    let by_path = Path::new(".").join(path).display().to_string();
                    self.list_unloaded(state, CodeKind::File, by_path, GONE, &place)?;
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
        let pid = state.ranks.values().next().map(|rank| rank.pid);
        while let Some(Place { path, is_in_container, searched }) = sources.pop() {
            let path = Path::new(&path);
            if path.extension().is_none_or(|end| end != "py") || is_installed(path) {
                continue;
            }
            let source = self.look(path, || facts::read(&self.reach(pid.filter(|_| is_in_container), path)))?;
            let package = searched.as_ref().and_then(|end| Path::new(end).parent()).unwrap_or("".as_ref());
            for end in imports::named_in(&String::from_utf8_lossy(&source), package) {
                let sought = Place { path: end.clone().into(), is_in_container, searched: Some(end.clone().into()) };
                let Some((place, _)) = self.find(state, GONE, &sought)? else { continue };
                // A package hides a module of its name, and is found by its own end too.
                let found = Path::new(&place.path);
                if (found.ends_with(&end) || found.extension().is_none_or(|end| end != "py"))
                    && !self.inputs.is_output(found)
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

    pub(super) fn gone(&self, path: &Path) -> Error {
        if self.is_takeover {
            // This kind makes the others wait for the host that is away.
            return Error::new(ErrorKind::Limit, format!("a host lacks {}", path.display()));
        }
        self.refuse().changed(format_args!("{}, which the job has read, is gone", path.display()))
    }
}

/// What a rank would call the file with this end.
fn name_of(end: &Path) -> (CodeKind, String) {
    let text = end.to_string_lossy();
    match text.strip_suffix("/__init__.py").or(text.strip_suffix(".py")) {
        Some(module) => (CodeKind::Module, module.replace('/', ".")),
        None => (CodeKind::Library, library_name(end).unwrap_or(text.into())),
    }
}
