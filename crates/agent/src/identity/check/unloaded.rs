//! Seeking the code that only skipped steps have loaded, and keeping it on the list through an accepted change.

use std::collections::HashSet;
use std::path::Path;

use hashferry_control::CodeKind;

use super::{Check, State};
use crate::identity::place::Place;
use crate::identity::stored::Item;
use crate::identity::{Digest, Entry, Name};
use crate::{Error, ErrorKind};

impl Check {
    /// Call once all ranks of this host have joined.
    pub(super) fn check_unloaded_code(&self, state: &mut State) -> Result<(), Error> {
        if state.accepted.is_some() {
            return self.accept_unloaded_code(state);
        }
        if !state.has_accepted_for_its_ranks {
            self.adopt_accepted_code(state)?;
        }
        for item in &state.items {
            let Item::Entry(Entry { name, digest }, place) = item else { continue };
            match place {
                _ if !self.is_unloaded(state, name) => {}
                Some(place) => _ = self.find_unchanged(state, *digest, place)?.ok_or_else(|| self.gone(place))?,
                None => state.earlier_code.get(&name.once_loaded()).map_or(Ok(()), |old| Err(self.gone(old)))?,
            }
        }
        Ok(())
    }

    /// Lists the commit's code as it is now. Only what is gone leaves the list.
    fn accept_unloaded_code(&self, state: &mut State) -> Result<(), Error> {
        let earlier = std::mem::take(&mut state.replaced_code);
        let names: HashSet<_> = earlier.iter().map(|(entry, _)| &entry.name).collect();
        for (old, place) in &earlier {
            let name = old.name.once_loaded();
            let has_been_loaded = state.loaded.contains_key(&name) || (name != old.name && names.contains(&name));
            if let (Name::Code(kind @ (CodeKind::Library | CodeKind::Module), name), false) = (name, has_been_loaded)
                && let Some((place, digest)) = self.find(state, old.digest, place)?
            {
                let digest = digest.ok_or_else(|| self.refuse().edited(place.path.as_ref()))?;
                self.list(state, Entry { name: Name::Unloaded(kind, name, digest), digest }, Some(place))?;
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

    fn gone(&self, Place { path, .. }: &Place) -> Error {
        if self.is_takeover {
            // This kind makes the others wait for the host that is away.
            return Error::new(ErrorKind::Limit, format!("a host lacks {}", path.display()));
        }
        self.refuse().changed(format_args!("{}, which an earlier step loaded, is gone", path.display()))
    }
}
