//! Which shared libraries are a job's own, and the names that they go by in its record.

use std::collections::HashSet;
use std::ffi::OsString;
use std::path::Path;

use super::code::{CodeFiles, LoadedPath};

/// These change with every update of the system, which no job should have to be told of.
const SYSTEM_FOLDERS: [&str; 4] = ["/lib", "/lib64", "/usr/lib", "/usr/lib64"];
const OTHERS: [&str; 3] = ["/libhashferry", "/hashferry/_native", "/lib-dynload/"];

/// It is not the system's, Python's or hashferry's.
pub fn is_users(path: &Path) -> bool {
    let text = path.to_string_lossy();
    !(OTHERS.iter().any(|part| text.contains(part)) || SYSTEM_FOLDERS.iter().any(|folder| path.starts_with(folder)))
}

/// A path within the working folder is kept as such, so that a copy of the project has its own file.
pub fn from_here(path: &Path) -> &Path {
    std::env::current_dir().ok().and_then(|own| path.strip_prefix(own).ok()).unwrap_or(path)
}

/// Those that are taken in an attempt.
#[derive(Default)]
pub struct LibraryNames(HashSet<OsString>);

impl LibraryNames {
    /// A library keeps the name that the record has for its path. Of others with one name, all but the first go by path.
    pub fn give(&mut self, paths: Vec<LoadedPath>, recorded: &CodeFiles) -> Vec<(OsString, LoadedPath)> {
        let old_name = |path: &Path| {
            let path = from_here(path);
            recorded.iter().find(|(_, file)| file.path == path).map(|(name, _)| name.clone())
        };
        let mut libraries: Vec<_> = paths.into_iter().map(|path| (old_name(&path), path)).collect();
        libraries.sort_by_cached_key(|(name, path)| (name.is_none(), path.to_path_buf()));
        let named = libraries.into_iter().map(|(name, path)| {
            let name = name.unwrap_or_else(|| short_name(&path));
            (if self.0.insert(name.clone()) { name } else { from_here(&path).into() }, path)
        });
        named.collect()
    }
}

/// Without its version, so that a new one is a change. One that is installed with a package has that folder too.
fn short_name(path: &Path) -> OsString {
    let text = path.to_string_lossy();
    let name = text.rsplit_once("-packages/").or(text.rsplit_once('/')).map_or(&*text, |(_, name)| name);
    name.rfind(".so").map_or(name, |start| &name[..start + ".so".len()]).into()
}
