//! The links that a solver has read, as `realpath` does. A finished step may then have opened a file by its other name.
//!
//! Such a link may not lead elsewhere at a later launch. Its note is that of a listing, whose one name is the link's text.

use std::path::{Path, PathBuf};

use super::ranks::Rank;
use super::{Check, State};
use crate::Error;
use crate::identity::hashing::{patiently, shows_absence};
use crate::identity::notes::{Mark, mark};
use crate::identity::opens::Named;

/// The path of a link's note has this in place of a pattern.
const LEADS: &str = "->";

/// The link that a listing's path stands for, if any.
pub fn link_of(path: &Path) -> Option<&Path> {
    path.parent().filter(|_| path.ends_with(LEADS))
}

impl Check {
    pub(super) fn note_link(&self, state: &mut State, rank: &Rank, file: &Named) -> Result<(), Error> {
        let link = self.path_of(state, file);
        let end = self.folder.counted(|| link.canonicalize()).ok();
        let programs = rank.programs.iter().map(|(path, _)| path);
        let code = programs.chain(&rank.search_path.folders).map(|path| self.working_folder.join(path));
        // A project and its code may lie elsewhere at each launch.
        let leads_to_project = code
            .chain([self.working_folder.clone()])
            .any(|place| place.starts_with(&file.path) || end.as_ref().is_some_and(|end| place.starts_with(end)));
        if leads_to_project { Ok(()) } else { self.note_listing(state, &link.join(LEADS)) }
    }

    /// Those of its text and of its real path. `None` if it is gone, or is not held.
    pub(super) fn marks_of_link(&self, state: &State, link: &Path) -> Result<Option<Vec<(Mark, Mark)>>, Error> {
        let Some((text, real)) = self.read_link(link)? else { return Ok(None) };
        let real = mark(self.shorten(&real));
        Ok((!self.is_free_link(state, link, real)).then(|| vec![(mark(text), real)]))
    }

    pub(super) fn check_link(&self, state: &State, link: &Path, old: &[(Mark, Mark)]) -> Result<(), Error> {
        let text = self.read_link(link)?.map(|(text, _)| text);
        let is_sound = |&(old, real): &(Mark, Mark)| {
            text.as_ref().map(mark) == Some(old) || self.is_free_link(state, link, real) || !self.has_folder(link)
        };
        if old.iter().all(is_sound) { Ok(()) } else { Err(self.refuse().link(link, text.as_deref())) }
    }

    fn is_free_link(&self, state: &State, link: &Path, real: Mark) -> bool {
        self.is_renamed(state, real) || self.inputs.is_output(link)
    }

    /// Its text and its own real path. `None` if no link is there.
    fn read_link(&self, link: &Path) -> Result<Option<(PathBuf, PathBuf)>, Error> {
        let Some((folder, name)) = link.parent().zip(link.file_name()) else { return Ok(None) };
        let read = || Ok((link.read_link()?, Path::new(".").join(folder).canonicalize()?.join(name)));
        self.look(link, || match patiently(read) {
            Err(error) if shows_absence(&error) => Ok(None),
            read => read.map(Some),
        })
    }
}
