//! Listing the code that ranks report.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::io;
use std::path::{Path, PathBuf};

use hashferry_control::{Code, CodeKind, path_from};

use super::Check;
use crate::identity::hashing::is_newer;
use crate::identity::inputs::Role;
use crate::identity::place::{Place, SearchPath};
use crate::identity::way::has_turned;
use crate::identity::{Entry, Name};
use crate::{Error, system};

/// What one rank has reported.
#[derive(Default)]
pub struct RankCode {
    /// The names under which it has loaded code, each with its path. A host may have hundreds of ranks with thousands
    /// of modules each, so both are hashed.
    paths: HashMap<u64, u64>,
    pub(super) search_path: SearchPath,
}

impl RankCode {
    /// Whether the name has been given to another path. If it is free, this path takes it.
    fn is_taken(&mut self, name: &Name, path: &Path) -> bool {
        let (name, path) = (self.paths.hasher().hash_one(name), self.paths.hasher().hash_one(path.as_os_str()));
        *self.paths.entry(name).or_insert(path) != path
    }
}

impl Check {
    /// Takes a rank's report. `names` has the files of its earlier ones. Returns what is new for the leader.
    pub fn note_code(&self, pid: u32, names: &mut RankCode, code: Vec<Code>) -> Result<Vec<Entry>, Error> {
        let (started, state) = (system::start_time(pid).unwrap_or(self.began), &mut *self.state());
        self.list_inputs_once(state)?;
        for Code { kind, name, path, stamp } in code {
            let whole_path = Path::new(&path);
            let path = whole_path.strip_prefix(&self.working_folder).unwrap_or(whole_path);
            if kind == CodeKind::SearchFolder {
                names.search_path.0.push(path.into());
                continue;
            }
            if self.inputs.is_output(path) {
                continue;
            }
            if whole_path.is_relative() && self.stamp_of(path)? != stamp.ok() {
                return Err(self.refuse().relative_code(path));
            }
            let stamp = stamp.map_err(|number| match io::Error::from_raw_os_error(number) {
                error if error.kind() == io::ErrorKind::NotFound => self.refuse().unknown_code(path),
                error => self.refuse().unreadable(path, &error),
            })?;
            if state.listed.contains(&stamp) {
                // A rank does not read its code again, so an edit matters only to the next attempt.
                state
                    .watched
                    .retain(|file| file.stamp != Some(stamp) || matches!(file.role, Role::Input | Role::HostInput));
                continue;
            }
            // One rank may load two files of one name. The second goes by its path from then on.
            let (name, by_path) =
                (Name::Code(kind, name), Name::Code(kind, Path::new(".").join(path).display().to_string()));
            let is_known = self.committed().contains_key(&by_path) || state.unloaded.contains_key(&by_path);
            let name = if is_known || names.is_taken(&name, path) { by_path } else { name };
            if state.loaded.insert(name.clone(), stamp) == Some(stamp) && !is_newer(stamp, started) {
                continue;
            }
            // The working folder may lie below one that the user cannot search.
            let from_here = path_from(&self.working_folder, whole_path);
            let path =
                if self.stamp_of(path)?.is_none() && self.stamp_of(&from_here)?.is_some() { &from_here } else { path };
            // In a container, the same path may lead to another file.
            let is_in_container = self.stamp_of(path)? != Some(stamp);
            let reach = |path: &Path| self.reach(is_in_container.then_some(pid), path);
            let is_as_loaded = !self.look(path, || has_turned(whole_path, started, reach))?;
            let digest = self.digest(&reach(path), stamp)?.filter(|_| is_as_loaded && !is_newer(stamp, started));
            let digest = digest.ok_or_else(|| self.refuse().unknown_code(path))?;
            let searched = self.look(path, || names.search_path.end_of(path, reach))?;
            self.list(state, Entry { name, digest }, Some(Place { path: path.into(), is_in_container, searched }))?;
        }
        Ok(self.news(state))
    }

    /// The agent's path for a rank's, if that is in the container of this process.
    pub(super) fn reach(&self, container: Option<u32>, path: &Path) -> PathBuf {
        let Some(pid) = container else { return path.into() };
        Path::new(&format!("/proc/{pid}/root")).iter().chain(self.working_folder.join(path).iter().skip(1)).collect()
    }
}
