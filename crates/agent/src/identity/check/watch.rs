//! Seeing that all that is listed stays as it is while the ranks run.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Instant;

use hashferry_control::Stamp;

use super::{Check, State};
use crate::identity::hashing::{COARSE_TICK, Digests, is_recent, patiently, shows_absence, tick_of};
use crate::identity::inputs::{Input, Role};
use crate::identity::way::{has_moved, way_to};
use crate::identity::{Digest, lock};
use crate::{Error, system};

/// A file that a rank has loaded. A write shows in its mappings at once, and a rank's child may load it anew.
#[derive(Clone)]
pub struct WatchedCode {
    path: Box<Path>,
    /// A process that sees it there, if the agent does not.
    container: Option<u32>,
    stamp: Stamp,
    links: u64,
    digest: Digest,
    /// Until then a write may leave its stamp as it is.
    unstamped_until: Option<Instant>,
}

impl Check {
    /// Fails unless all that the ranks have read so far is what the list says. Call before each vote.
    pub fn check_inputs(&self) -> Result<(), Error> {
        let loaded: Vec<_> = self.state().code.keys().copied().collect();
        for first_stamp in loaded {
            let mut code = self.state().code[&first_stamp].clone();
            self.check_code(&mut code)?;
            self.state().code.insert(first_stamp, code);
        }
        let watched = self.state().watched.clone();
        for file in &watched {
            let path = Path::new(&file.path);
            let stamp = file.stamp.map(|first| self.state().code.get(&first).map_or(first, |code| code.stamp));
            let unstamped = stamp.and_then(|stamp| Some((stamp, *self.state().unstamped.get(&stamp)?)));
            if self.stamp_of(path)? != stamp
                || !unstamped.map_or(Ok(true), |(stamp, digest)| self.still_holds(path, stamp, digest))?
            {
                return Err(self.refuse().edited(path));
            }
        }
        self.check_folders(&watched)
    }

    pub(super) fn watch_input(&self, state: &mut State, file: Input, digest: Digest) {
        if file.role != Role::Command && self.folder.counted(|| system::is_in_memory(file.path.as_ref())) {
            state.unstamped.extend(file.stamp.map(|stamp| (stamp, digest)));
        }
        state.watched.push(file);
    }

    pub(super) fn watch_code(
        &self,
        state: &mut State,
        path: &Path,
        container: Option<u32>,
        stamp: Stamp,
        digest: Digest,
    ) {
        state.code.entry(stamp).or_insert_with(|| WatchedCode {
            path: path.into(),
            links: self.folder.counted(|| self.reach(container, path).metadata()).map_or(1, |file| file.nlink()),
            unstamped_until: (is_recent(stamp) && tick_of(stamp) == COARSE_TICK).then(|| Instant::now() + COARSE_TICK),
            container,
            stamp,
            digest,
        });
    }

    /// A look into this host's cache will do, since no process here can have seen anything newer.
    fn check_code(&self, code: &mut WatchedCode) -> Result<(), Error> {
        let (path, began) = (self.reach(code.container, &code.path), Instant::now());
        let now = self.folder.counted(|| patiently(|| path.metadata()));
        if code.container.is_some_and(|pid| Path::new(&format!("/proc/{pid}/root")).read_link().is_err()) {
            return Ok(());
        }
        let (links, stamp) = match now {
            Ok(file) => (file.nlink(), Stamp::from(file)),
            // A wrapper may remove its copy of the solver.
            Err(error) if shows_absence(&error) && self.state().done_ranks == self.ranks.len() => return Ok(()),
            Err(error) if shows_absence(&error) => return Err(self.refuse().edited(&code.path)),
            Err(error) => return Err(self.refuse().unreadable(&code.path, &error)),
        };
        if stamp == code.stamp && code.unstamped_until.is_none() {
            return Ok(());
        }
        // Installers such as conda and uv link one file into each new environment, which sets its `ctime`.
        if std::mem::replace(&mut code.links, links) != links {
            code.stamp.changed = stamp.changed;
        }
        code.unstamped_until.take_if(|until| *until < began);
        let is_same = stamp == code.stamp && self.still_holds(&path, stamp, code.digest)?;
        if is_same { Ok(()) } else { Err(self.refuse().edited(&code.path)) }
    }

    fn still_holds(&self, path: &Path, stamp: Stamp, digest: Digest) -> Result<bool, Error> {
        let now = Digests::default().of(path, stamp, &self.folder);
        Ok(now.map_err(|error| self.refuse().unreadable(path, &error))? == Some(digest))
    }

    fn check_folders(&self, watched: &[Input]) -> Result<(), Error> {
        for folder in &self.inputs.written_folders {
            let gain = || lock(&self.memory.events).gain_of(folder, &self.inputs);
            if let Some(file) = self.look(folder.path.as_ref(), gain)? {
                return Err(self.refuse().edited(file.as_ref()));
            }
        }
        let renamed = lock(&self.memory.events).renamed();
        for (step, stamp) in &self.inputs.way {
            if (renamed.contains(step) || self.look(step.as_ref(), || has_moved(step.as_ref(), *stamp))?)
                && let Some(file) = watched.iter().find(|file| way_to(file.path.as_ref()).contains(Path::new(step)))
            {
                return Err(self
                    .refuse()
                    .edited(format!("the way to {}, at {},", file.path.display(), step.display()).as_ref()));
            }
        }
        Ok(())
    }
}
