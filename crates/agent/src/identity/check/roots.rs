//! The folders from which a rank finds files by short names, and which its wrapper can change.
//!
//! A finished step is not run again, so no log shows where its names would lead now. The agent follows them itself.

use std::path::{Path, PathBuf};

use hashferry_control::path_from;
use hashferry_protocol::CodeKind;

use super::ranks::Rank;
use super::{Check, State};
use crate::identity::notes::Roots;
use crate::identity::stored::Item;
use crate::identity::{Entry, GONE, Name};
use crate::system::Invocation;
use crate::{Error, system};

/// Each lists the folders in which programs or libraries are sought.
const SEARCH_VARIABLES: [&str; 2] = ["PATH", "LD_LIBRARY_PATH"];

impl Check {
    pub(super) fn roots_of(&self, rank: &Rank, invocation: &Invocation) -> Roots {
        let folder = invocation.folder.as_ref().unwrap_or(&self.working_folder);
        let short = |path: PathBuf| self.shorten(&PathBuf::from_iter(path.components())).into();
        let searched = SEARCH_VARIABLES.map(|name| {
            let list = system::variable_of(rank.pid, name);
            list.iter().flat_map(std::env::split_paths).map(|path| short(folder.join(path))).collect()
        });
        Roots { folder: short(folder.clone()), searched: searched.into() }
    }

    /// Where the commit's files would be found from the new roots, none may have other bytes.
    pub(super) fn compare_roots(&self, state: &State, old: &Roots, new: &Roots) -> Result<(), Error> {
        let whole = |path: &Path| resolve_ups(&self.working_folder.join(path));
        for item in state.items.iter().filter(|_| old != new) {
            let Item::Entry(Entry { name, digest }, Some(place)) = item else { continue };
            let path = Path::new(&place.path);
            // Python's search path has a check of its own.
            let is_followed = !matches!(name.once_loaded(), Name::Code(CodeKind::Module, _))
                && !place.is_in_container
                && *digest != GONE;
            if !is_followed || state.loaded.contains_key(name) || self.inputs.is_output(path) {
                continue;
            }
            let mut searches = Vec::new();
            if old.folder != new.folder {
                let end = path_from(&whole(old.folder.as_ref()), &whole(path));
                searches.push(vec![Path::new(&new.folder).join(end)]);
            }
            for (old, new) in old.searched.iter().zip(&new.searched).filter(|(old, new)| old != new) {
                if let Some(end) = path.file_name()
                    && old.iter().any(|folder| whole(&Path::new(folder).join(end)) == whole(path))
                {
                    searches.push(new.iter().map(|folder| Path::new(folder).join(end)).collect());
                }
            }
            for paths in searches {
                let mut files = paths.iter().filter(|path| self.folder.counted(|| path.is_file()));
                if let Some(other) = files.next()
                    && let Some(stamp) = self.stamp_of(other)?
                    && !self.inputs.is_output(other)
                    && self.digest(other, stamp)? != Some(*digest)
                {
                    let (path, other) = (path.display(), other.display());
                    return Err(self.refuse().changed(format_args!("{other} would now be found in place of {path}")));
                }
            }
        }
        Ok(())
    }
}

/// Takes each `..` as a step up from the name before it.
fn resolve_ups(path: &Path) -> PathBuf {
    path.iter().fold(PathBuf::new(), |mut whole, step| {
        if step != ".." || !whole.pop() {
            whole.push(step);
        }
        whole
    })
}
