//! Seeing that all that is listed stays as it is while the ranks run.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hashferry_control::Stamp;

use super::changes::mark_of_touch;
use super::reads::Reading;
use super::{Check, State};
use crate::identity::facts::Facts;
use crate::identity::hashing::{digest_while, is_unsettled, patiently, shows_absence, tick_of};
use crate::identity::inputs::{Input, Role};
use crate::identity::notes::mark;
use crate::identity::place::Place;
use crate::identity::way::{has_moved, way_to};
use crate::identity::{Digest, lock};
use crate::system::container::real_path;
use crate::{Error, system};

/// A file or an input folder. A write shows in a rank's mappings and open files at once.
#[derive(Clone)]
pub struct Watched {
    /// Where the agent finds it.
    path: PathBuf,
    /// A process that sees it there, if the agent does not.
    container: Option<u32>,
    /// `None` if it must stay away.
    stamp: Option<Stamp>,
    links: u64,
    /// `None` for a folder.
    digest: Option<Digest>,
    /// The launch names it.
    is_named: bool,
    doubt: Option<Doubt>,
}

/// Why a write may leave a file's stamp as it is.
#[derive(Clone, Copy)]
enum Doubt {
    /// The tick of its last write lasts until then.
    Until(Instant),
    /// It is in memory, where a write through a map may set no time.
    Always,
}

impl Watched {
    pub fn place(&self) -> Place {
        Place { path: self.path.clone().into(), is_in_container: self.container.is_some(), searched: None }
    }
}

impl State {
    pub(super) fn is_input(&self, path: &Path) -> bool {
        self.watched.contains_key(path) || self.inherited_paths.contains(path)
    }

    pub(super) fn is_named(&self, path: &Path) -> bool {
        self.watched.get(path).is_some_and(|file| file.is_named)
    }
}

impl Check {
    /// Fails unless all that the ranks have read so far is what the list says. Call before each vote.
    pub fn check_inputs(&self) -> Result<(), Error> {
        let paths: Vec<_> = {
            let state = &mut *self.state();
            self.catch_up(state)?;
            self.check_own_files(state, false)?;
            state.watched.keys().cloned().collect()
        };
        for path in paths {
            let mut file = self.state().watched[&path].clone();
            self.check_file(&path, &mut file)?;
            self.state().watched.insert(path, file);
        }
        for folder in &self.inputs.written_folders {
            let gain = || lock(&self.memory.events).gain_of(folder, &self.inputs);
            if let Some(file) = self.look(folder.path.as_ref(), gain)? {
                return Err(self.refuse().edited(file.as_ref()));
            }
        }
        self.check_ways()
    }

    fn check_ways(&self) -> Result<(), Error> {
        let renamed = lock(&self.memory.events).renamed();
        for (step, stamp) in &self.inputs.way {
            if renamed.contains(step) || self.look(step.as_ref(), || has_moved(step.as_ref(), *stamp))? {
                let files: Vec<_> = self.state().watched.values().map(|file| file.path.clone()).collect();
                if let Some(file) = files.iter().find(|file| way_to(file).contains(Path::new(step))) {
                    let way = format!("the way to {}, at {},", file.display(), step.display());
                    return Err(self.refuse().edited(way.as_ref()));
                }
            }
        }
        Ok(())
    }

    pub(super) fn watch_input(&self, state: &mut State, file: &Input, digest: Option<Digest>) {
        let path = PathBuf::from(&file.path);
        let is_in_memory = file.role != Role::Command && self.folder.counted(|| system::is_in_memory(&path));
        let (links, doubt) = (self.links_of(&path), digest.and(is_in_memory.then_some(Doubt::Always)));
        let watched =
            Watched { path: path.clone(), container: None, stamp: file.stamp, links, digest, is_named: true, doubt };
        state.watched.insert(self.shorten(path.strip_prefix(".").unwrap_or(&path)).into(), watched);
    }

    /// Fails if it has been read with other bytes before, as when a folder on its way has been swapped.
    pub(super) fn watch_file(
        &self,
        state: &mut State,
        &Reading { path, stamp, seen }: &Reading<'_>,
        (found_at, container): (&Path, Option<u32>),
        digest: Digest,
    ) -> Result<(), Error> {
        let watched = state.watched.entry(path.into()).or_insert_with(|| {
            let is_unsettled = seen.map_or_else(|| is_unsettled(stamp), |seen| seen.is_unsettled);
            Watched {
                path: found_at.into(),
                container,
                stamp: Some(stamp),
                links: seen.map_or_else(|| self.links_of(&self.reach(container, found_at)), |seen| seen.links),
                digest: Some(digest),
                is_named: false,
                doubt: is_unsettled.then(|| Doubt::Until(Instant::now() + tick_of(stamp))),
            }
        });
        if watched.digest == Some(digest) { Ok(()) } else { Err(self.refuse().edited(path)) }
    }

    fn links_of(&self, path: &Path) -> u64 {
        self.folder.counted(|| Facts::at(path)).map_or(1, |file| file.links)
    }

    fn check_file(&self, name: &Path, file: &mut Watched) -> Result<(), Error> {
        let (path, began, edited) =
            (self.reach(file.container, &file.path), Instant::now(), || self.refuse().edited(name));
        // Opening it brings a file server's cache up to date. A look into that cache will do for what only ranks have
        // named, since no process here can have seen anything newer.
        if file.is_named && self.stamp_of(&path)?.is_none() {
            return file.stamp.map_or(Ok(()), |_| Err(edited()));
        }
        let now = self.folder.counted(|| patiently(|| Facts::at(&path)));
        if file.container.is_some_and(|pid| Path::new(&format!("/proc/{pid}/root")).read_link().is_err()) {
            return Ok(());
        }
        let (links, stamp) = match now {
            Ok(now) => (now.links, now.stamp),
            // A wrapper may tidy up after its solver.
            Err(error) if shows_absence(&error) && self.state().has_ended => return Ok(()),
            Err(error) if shows_absence(&error) && error.kind() != std::io::ErrorKind::PermissionDenied => {
                return Err(edited());
            }
            Err(error) => return Err(self.refuse().unreadable(name, &error)),
        };
        let old = file.stamp.as_mut().ok_or_else(edited)?;
        if stamp == *old && file.doubt.is_none() {
            return Ok(());
        }
        // Installers such as conda and uv link one file into each new environment, which sets its `ctime`.
        if std::mem::replace(&mut file.links, links) != links && file.digest.is_some() {
            old.changed = stamp.changed;
        }
        file.doubt.take_if(|doubt| matches!(doubt, Doubt::Until(time) if *time < began));
        // An automounter gives a disk another number at each mount.
        let earlier = std::mem::replace(old, stamp);
        let is_touched = || Ok(file.digest.is_some() && stamp.is_of_same_file(&earlier) && self.is_touched(&path)?);
        let has_bytes = |digest| Ok(self.bytes_now(name, &path)? == digest);
        // Bytes that differ are quicker to find than another host's touch.
        let is_same = (stamp.has_times_of(&earlier) || stamp.is_of_same_file(&earlier))
            && file.digest.map_or(Ok(true), has_bytes)?
            && (stamp.has_times_of(&earlier) || is_touched()?);
        if is_same { Ok(()) } else { Err(edited()) }
    }

    /// The digest of a file whose times may change as it is read.
    fn bytes_now(&self, name: &Path, path: &Path) -> Result<Digest, Error> {
        patiently(|| digest_while(path, &self.folder, |_| true))
            .map(Option::unwrap_or_default)
            .map_err(|error| self.refuse().unreadable(name, &error))
    }

    /// Whether the job itself has set its times, on any host.
    fn is_touched(&self, path: &Path) -> Result<bool, Error> {
        let real = self.look(path, || patiently(|| real_path(path)))?;
        let (state, touch) = (&mut *self.state(), mark_of_touch(mark(self.shorten(&real))));
        self.catch_up(state)?;
        if !self.is_marked(state, touch) {
            self.with_ranks(state, |state, ranks| self.ask(state, ranks, [touch].into(), Duration::ZERO))?;
        }
        Ok(self.is_marked(state, touch))
    }
}
