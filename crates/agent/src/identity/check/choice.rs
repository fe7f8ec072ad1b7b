//! Telling a solver's own choice of code, as by a cache that it has made, from a change around it.
//!
//! Each rank's cuts hold what it started from. It may start with other code if it had that file then too, and if its
//! arguments and the variables that its code names are the same. That holds only within a launch. Between two, the user
//! may have changed any file or variable, and nothing shows which of them a solver has looked at.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hashferry_control::Stamp;

use super::{Check, RankCode, State};
use crate::Error;
use crate::identity::hashing::{is_newer, patiently};
use crate::identity::outset::{Outset, Variables, mentions};
use crate::identity::place::is_installed;
use crate::identity::sight::{Mark, Sight, Surroundings, mark};
use crate::identity::way::has_turned;
use crate::system::{self, Invocation};

/// How a rank's code differs from the commit's. Paths are as the rank gave them.
pub enum Surprise {
    /// It starts with a file that the commit lacks.
    Added(PathBuf, Stamp),
    /// It finds a module that was missed. That is explained if a step has added its folder or has loaded it before.
    Found { path: PathBuf, stamp: Stamp, is_explained: bool },
    /// It starts without a library.
    Dropped,
}

/// A rank that has joined.
pub struct Start {
    pid: u32,
    outset: Arc<Outset>,
    around: Arc<Surroundings>,
    committed: Option<Arc<Outset>>,
}

impl Check {
    pub(super) fn note_start(&self, state: &mut State, pid: u32, rank: u32, code: &mut RankCode) {
        let Invocation { arguments, folder, .. } = Invocation::of(pid);
        let folder = folder.unwrap_or_else(|| self.working_folder.clone());
        let searched = code.search_path.0.iter().map(|folder| self.working_folder.join(folder));
        let bases: Vec<_> = [folder.clone()].into_iter().chain(searched).collect();
        let reach = |path: &Path| self.reach(Some(pid), path);
        let (mut folders, mut packages) = (Vec::new(), Vec::new());
        for folder in bases.iter().chain(&std::mem::take(&mut code.folders)) {
            if is_installed(&folder.join("")) {
                let changed = self.folder.counted(|| reach(folder).metadata()).map(|file| Stamp::from(file).changed);
                packages.push(format!("{} {}", folder.display(), changed.unwrap_or_default().as_nanos()));
            } else if !folders.contains(folder) && !self.folder.counted(|| reach(folder).join("os.py").exists()) {
                folders.push(folder.clone());
            }
        }
        let around = Arc::new(Surroundings { bases, folders });
        let sight = state.sights.entry(around);
        let around = sight.key().clone();
        let sight = sight.or_insert_with(|| self.folder.counted(|| Sight::take(&around, self.began, reach)).into());
        let outset = Arc::new(Outset {
            launch: self.inputs.found_at.min(self.began),
            machine: self.config.machine,
            host: mark(folder.join(&*rustix::system::uname().nodename().to_string_lossy())),
            packages: mark(packages.join("\0")),
            arguments: mark(arguments.join(OsStr::new("\0"))),
            variables: Variables::new(system::variables_of(pid)),
            sight: sight.clone(),
        });
        // A rank that a resize has added goes by another.
        let committed = state.committed_outsets.get(&rank).or(state.committed_outsets.values().next_back()).cloned();
        state.outsets.insert(rank, outset.clone());
        code.start = Some(Start { pid, outset, around, committed });
    }

    /// Refuses what is not the solver's own choice. Before the join, that cannot be told yet.
    pub(super) fn judge_surprises(&self, state: &mut State, code: &mut RankCode) -> Result<(), Error> {
        let Some(start) = &code.start else { return Ok(()) };
        for (surprise, refusal) in std::mem::take(&mut code.surprises) {
            if !self.is_own_choice(state, start, &surprise)? {
                return Err(refusal);
            }
        }
        Ok(())
    }

    fn is_own_choice(&self, state: &mut State, start: &Start, surprise: &Surprise) -> Result<bool, Error> {
        let Start { pid, outset: new, around, committed: Some(old) } = start else { return Ok(false) };
        // Nobody but the job can then have given the rank other words.
        let is_restart = (old.launch, old.machine) == (new.launch, new.machine);
        let has_same_loaders = is_restart || old.variables.of_loaders == new.variables.of_loaders;
        let was_here = |path: &Path, stamp: &Stamp| -> Result<bool, Error> {
            Ok((is_restart || (old.host == new.host && has_same_loaders))
                && old.packages == new.packages
                && !is_newer(*stamp, old.launch)
                && !old.sight.lacked(path)
                && !self.look(path, || has_turned(path, old.launch, |step| self.reach(Some(*pid), step)))?)
        };
        let was_possible = match surprise {
            Surprise::Added(..) | Surprise::Dropped if !(is_restart || state.is_own_commit) => false,
            Surprise::Added(path, stamp) => {
                // A source goes by its end on the search path, wherever that is now.
                let is_reached = has_same_loaders || path.extension().is_some_and(|end| end == "py");
                (is_reached && old.sight.had(around, path)) || was_here(path, stamp)?
            }
            Surprise::Found { path, stamp, is_explained } => (is_restart || *is_explained) && was_here(path, stamp)?,
            Surprise::Dropped => has_same_loaders,
        };
        if !was_possible || is_restart {
            return Ok(was_possible);
        }
        Ok(old.arguments == new.arguments && !self.may_read(state, new.variables.changed_since(&old.variables))?)
    }

    /// Whether the user's program or sources name one of these variables.
    fn may_read(&self, state: &mut State, names: BTreeSet<Mark>) -> Result<bool, Error> {
        if names.is_empty() {
            return Ok(false);
        }
        let searched = state.searched_sources.entry(names.clone()).or_default();
        for path in &state.sources[*searched..] {
            if self.look(path, || patiently(|| mentions(BufReader::new(File::open(path)?), &names)))? {
                return Ok(true);
            }
            *searched += 1;
        }
        Ok(false)
    }
}
