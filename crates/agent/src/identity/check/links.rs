//! The links that a solver has read, as `realpath` does. A finished step may then have opened a file by its other name.
//!
//! Such a link may not lead elsewhere at a later launch. Its note is that of a listing, whose one name is the link's text.

use std::path::Path;

use super::listings::Names;
use super::looks::as_given;
use super::ranks::Rank;
use super::{Check, State};
use crate::Error;
use crate::identity::hashing::{patiently, shows_absence};
use crate::identity::notes::mark;
use crate::identity::opens::Named;
use crate::system::container::real_path;

/// The path of a link's note has this in place of a pattern.
const LEADS: &str = "->";

/// The link that a listing's path stands for, if any.
pub fn link_of(path: &Path) -> Option<&Path> {
    path.parent().filter(|_| path.ends_with(LEADS))
}

impl Check {
    pub(super) fn note_link(
        &self,
        state: &mut State,
        rank: &mut Rank,
        program: u32,
        file: &Named,
    ) -> Result<(), Error> {
        let (link, name) = (self.path_of_note(state, file), self.shorten(file.real.as_ref()));
        // A wrapper that makes a link chooses the file, as one does that makes a copy.
        if state.links.get(Path::new(&file.real)) == Some(&true)
            && self.folder.counted(|| name.is_file())
            && let Some(stamp) = self.stamp_of(name)?
        {
            return self.note_deck_read(state, rank, name, (stamp, None));
        }
        let end = self.folder.counted(|| real_path(&self.reach_of_note(state, &link))).ok();
        let programs = rank.programs.iter().map(|(path, _)| path);
        let code = programs.chain(&rank.search_path.folders).map(|path| self.working_folder.join(path));
        // A project and its code may lie elsewhere at each launch.
        let leads_to_project = code
            .chain([self.working_folder.clone()])
            .any(|place| place.starts_with(&file.path) || end.as_ref().is_some_and(|end| place.starts_with(end)));
        if leads_to_project { Ok(()) } else { self.note_listing(state, rank.doer(program), &link.join(LEADS), None) }
    }

    /// As a listing, which is empty if no link is there. `None` if it is not held.
    pub(super) fn text_of_link(&self, state: &State, link: &Path) -> Result<Option<Names>, Error> {
        let (given, place) = (as_given(link), link.parent().zip(link.file_name()));
        let Some((folder, name)) = place.filter(|_| !self.inputs.is_output(&given)) else { return Ok(None) };
        let read = || {
            let folder = self.reach_of_note(state, folder);
            let (text, real) = (folder.join(name).read_link()?, real_path(&folder)?.join(name));
            Ok(vec![((mark(&text), mark(self.shorten(&real))), text)])
        };
        self.look(&given, || match patiently(read) {
            Err(error) if shows_absence(&error) => Ok(Some(Vec::new())),
            read => read.map(Some),
        })
    }
}
