//! Where to find a file that a resumed rank does not read, because it skips the steps that did.

use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};

use hashferry_control::{Stamp, wire};
use serde::{Deserialize, Serialize};

use super::hashing::stamp_of;
use super::opens::is_installed;
use super::{ABSENT, Entry, Name};

/// Where a rank has loaded a file from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// From the working folder if it lies in that, so that a copy of the project has its own file.
    pub path: OsString,
    pub is_in_container: bool,
    /// The end of that path, if the rank's search path leads to the file by it.
    pub searched: Option<OsString>,
}

impl Place {
    /// An entry that tells other hosts where this one has the file of another. One that is searched for goes by its end
    /// alone, so that the list does not grow with hosts that each have their own folder of modules.
    pub fn share(&self, entry: &Entry) -> Entry {
        let place = Self { path: self.searched.as_ref().unwrap_or(&self.path).clone(), ..self.clone() };
        Entry { name: Name::Place(wire::encode(&(entry, place))), digest: ABSENT }
    }

    pub fn shared_by(name: &Name) -> Option<(Entry, Self)> {
        let Name::Place(bytes) = name else { return None };
        wire::receive(&bytes[..]).ok()
    }
}

/// The folders in which a rank's interpreter looks for modules when it joins.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct SearchPath {
    pub folders: Vec<PathBuf>,
    /// The ends of the names of its compiled modules.
    pub suffixes: Vec<String>,
}

impl SearchPath {
    /// The first file with this end, or that hides a module with it. `reach` turns a rank's path into the agent's.
    pub fn find(&self, end: &Path, reach: impl Fn(&Path) -> PathBuf) -> io::Result<Option<(PathBuf, Stamp)>> {
        let look = |path: PathBuf| Ok(stamp_of(&reach(&path))?.map(|stamp| (path, stamp)));
        let forms = self.forms_of(end);
        // An installer leaves one form of each module, and there are thousands.
        let forms_in = |folder: &Path| if is_installed(&folder.join("")) { vec![end.into()] } else { forms.clone() };
        let mut paths = self.folders.iter().flat_map(|folder| forms_in(folder).into_iter().map(|end| folder.join(end)));
        paths.find_map(|path| look(path).transpose()).transpose()
    }

    /// Within one folder, Python takes a package first, then a compiled module, and then a source.
    fn forms_of(&self, end: &Path) -> Vec<PathBuf> {
        let suffixes = || self.suffixes.iter().map(String::as_str).chain([".py"]);
        let Some(stem) = suffixes().find_map(|suffix| end.to_str()?.strip_suffix(suffix)) else {
            return vec![end.into()];
        };
        let stem = stem.strip_suffix("/__init__").unwrap_or(stem);
        let stems = [format!("{stem}/__init__"), stem.into()];
        stems.iter().flat_map(|stem| suffixes().map(move |suffix| format!("{stem}{suffix}").into())).collect()
    }

    pub fn shortest_end<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        let ends =
            self.folders.iter().filter_map(|folder| path.strip_prefix(folder).ok()).filter(|end| end.is_relative());
        ends.min_by_key(|end| end.as_os_str().len())
    }

    /// The shortest end of a file's path by which it is found.
    pub fn end_of(&self, path: &Path, reach: impl Fn(&Path) -> PathBuf) -> io::Result<Option<OsString>> {
        let Some(end) = self.shortest_end(path) else { return Ok(None) };
        Ok(self.find(end, reach)?.filter(|(first, _)| first == path).map(|_| end.into()))
    }
}
