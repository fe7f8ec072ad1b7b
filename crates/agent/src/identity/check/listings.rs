//! The names that a solver has seen in a folder, which a finished step may have counted or gone through.
//!
//! They may not differ between two launches, unless names come and go there anyway.

use std::ffi::{OsStr, OsString};
use std::fs::{self, DirEntry};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::links::link_of;
use super::own::Bond;
use super::ranks::Rank;
use super::{Check, State};
use crate::identity::hashing::{patiently, shows_absence};
use crate::identity::notes::{Fact, Mark, mark};
use crate::identity::opens::DRAFTS_END;
use crate::{DiskWatch, Error};

/// A longer listing is not noted. Each name takes 16 bytes of the agent's memory.
const MOST_NAMES: usize = 1 << 15;

/// A listing's folder, and the steps of its pattern. There are several only if the first is `*` or `**`.
fn split(path: &Path) -> (PathBuf, Vec<&OsStr>) {
    let mut steps = Vec::from_iter(path);
    let first = steps.iter().position(|step| *step == "*" || *step == "**");
    let pattern = steps.split_off(first.unwrap_or(steps.len().saturating_sub(1)));
    (PathBuf::from_iter(steps), pattern)
}

/// Whether a name starts and ends as the shell's pattern does.
fn may_match(pattern: &OsStr, name: &OsStr) -> bool {
    let (mut parts, name) = (pattern.as_bytes().split(|byte| b"*?[]".contains(byte)), name.as_bytes());
    let start = parts.next().unwrap_or_default();
    // Editors, NFS and Python leave their own files wherever they work.
    let is_passing = (name.starts_with(b".") && !start.starts_with(b"."))
        || name == b"__pycache__"
        || name.ends_with(DRAFTS_END.as_bytes());
    parts.next_back().map_or(name == start, |end| name.starts_with(start) && name.ends_with(end)) && !is_passing
}

/// A folder's name ends in a slash, since a listing shows which names are folders, with no look at them.
fn name_of(entry: &DirEntry) -> io::Result<OsString> {
    let (mut name, kind) = (entry.file_name(), entry.file_type()?);
    if kind.is_dir() || (kind.is_symlink() && entry.path().is_dir()) {
        name.push("/");
    }
    Ok(name)
}

/// Without a folder's slash, which the marks of the job's own names do not have.
fn within(folder: &Path, name: &OsStr) -> PathBuf {
    folder.join(Path::new(name).components().as_path())
}

impl Check {
    /// `path` is a folder's, and ends in a pattern. Names that change while the job runs are signals to it.
    pub(super) fn note_listing(&self, state: &mut State, path: &Path) -> Result<(), Error> {
        let old = state.fact(path).cloned();
        if (old.is_some() && !state.has_started) || (old.is_none() && !state.may_note(path)) {
            return Ok(());
        }
        match (old, self.names_fact(state, path)?) {
            (None, Some(fact)) => state.add_note(path, fact, Bond::Looked),
            (Some(old), Some(now)) if old == now => {}
            _ => state.note_signal(path),
        }
        Ok(())
    }

    pub(super) fn names_fact(&self, state: &State, path: &Path) -> Result<Option<Fact>, Error> {
        let marks = match link_of(path) {
            Some(link) => self.marks_of_link(state, link)?,
            None => self
                .names_at(state, path)?
                .map(|(real, names)| Vec::from_iter(names.iter().map(|name| (mark(name), mark(within(&real, name)))))),
        };
        Ok(marks.map(|mut marks| {
            marks.sort_unstable();
            Fact::Names { marks, machine: self.config.machine }
        }))
    }

    pub(super) fn check_listing(&self, state: &State, path: &Path, old: &[(Mark, Mark)]) -> Result<(), Error> {
        if let Some(link) = link_of(path) {
            return self.check_link(state, link, old);
        }
        let (folder, _) = split(path);
        let names = self.names_at(state, path)?.filter(|_| self.has_folder(&folder.join("*")));
        let Some((_, names)) = names else { return Ok(()) };
        let gain = names.iter().find(|name| old.binary_search_by_key(&mark(name), |(name, _)| *name).is_err());
        let is_jobs = |(_, real): &(Mark, Mark)| self.is_marked(state, *real) || self.is_renamed(state, *real);
        if (gain.is_none() && names.len() == old.len()) || old.iter().any(is_jobs) {
            return Ok(());
        }
        Err(self.refuse().listed(path, gain.map(|name| folder.join(name)).as_deref()))
    }

    /// A project may be staged in another folder at each launch, so the names that go with their folder do not count.
    pub(super) fn has_folder(&self, path: &Path) -> bool {
        self.folder.counted(|| Path::new(".").join(path).parent().is_some_and(Path::is_dir))
    }

    /// Takes the mark of a real path. Another is kept, since a file that comes where the job has removed one is not its own.
    pub(super) fn is_renamed(&self, state: &State, real: Mark) -> bool {
        self.is_marked(state, !real)
    }

    /// The job has made or removed this name.
    pub(super) fn note_name(&self, state: &mut State, rank: &Rank, real: &Path) {
        // Most are those of its temporary files, which would use up the marks that hosts share.
        if !self.is_own(state, real) {
            self.claim(state, !mark(real), !rank.is_done);
        }
    }

    /// The paths from a real folder that fit a pattern, up to one more than `MOST_NAMES`.
    fn search(&self, folder: &Path, pattern: &[&OsStr]) -> io::Result<Vec<OsString>> {
        let (mut names, mut searches) = (Vec::new(), vec![(PathBuf::new(), pattern)]);
        while let Some((inner, steps)) = searches.pop().filter(|_| names.len() <= MOST_NAMES) {
            let [step, rest @ ..] = steps else { continue };
            let is_deep = *step == "**" && !rest.is_empty();
            searches.extend(is_deep.then(|| (inner.clone(), rest)));
            DiskWatch::note_life();
            let entries = match fs::read_dir(folder.join(&inner)) {
                Err(error) if shows_absence(&error) => continue,
                entries => entries?,
            };
            for entry in entries.filter(|entry| entry.as_ref().map_or(true, |own| may_match(step, &own.file_name()))) {
                // A name may go while it is listed.
                let (name, entry) = match entry.and_then(|entry| Ok((name_of(&entry)?, entry))) {
                    Err(error) if shows_absence(&error) => continue,
                    found => found?,
                };
                // `**` follows no link, since one may lead in a circle.
                let is_searched = name.as_bytes().ends_with(b"/") && (!is_deep || entry.file_type()?.is_dir());
                if rest.is_empty() {
                    names.push(inner.join(name).into());
                } else if is_searched && !self.is_launchs_own(&entry.path()) {
                    searches.push((inner.join(name), if is_deep { steps } else { rest }));
                }
                if names.len() > MOST_NAMES {
                    break;
                }
            }
        }
        // A pattern with two `**` can find a name twice.
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// With their folder's real path. `None` if they are not held: if one is the job's or the launch's work, or if the folder is everybody's.
    fn names_at(&self, state: &State, path: &Path) -> Result<Option<(PathBuf, Vec<OsString>)>, Error> {
        let (folder, pattern) = split(path);
        let folder = Path::new(".").join(folder);
        let list = || {
            let real = folder.canonicalize()?;
            let is_shared = self.working_folder.starts_with(&real) || real.metadata()?.mode() & libc::S_ISVTX != 0;
            self.search(&real, &pattern).map(|names| (real, is_shared, names))
        };
        let (real, is_shared, names) = self.look(&folder, || match patiently(list) {
            Err(error) if shows_absence(&error) => Ok((PathBuf::new(), false, Vec::new())),
            listed => listed,
        })?;
        let is_jobs = |name: &OsString| {
            let real = within(&real, name);
            let short = self.shorten(&real);
            self.is_own(state, short)
                || self.is_renamed(state, mark(short))
                || self.is_launchs_own(&real)
                || self.is_launchs_own(&real.join("machine-0"))
                || self.inputs.is_output(&within(&folder, name))
        };
        let is_free = (is_shared && pattern == ["*"]) || self.inputs.is_output(&folder) || names.iter().any(is_jobs);
        let is_held = !is_free && names.len() <= MOST_NAMES;
        Ok(is_held.then(|| (self.shorten(&real).into(), names)))
    }
}

#[test]
fn a_pattern_goes_by_its_start_and_its_end() {
    let matches = |pattern: &str, names: &str| {
        Vec::from_iter(names.split(' ').map(|name| may_match(pattern.as_ref(), name.as_ref())))
    };
    assert_eq!(matches("a[0-9]*.dat", "a1.dat b1.dat a1.out"), [true, false, false]);
    assert_eq!(matches("deck", "deck deck.png"), [true, false]);
    assert_eq!(matches("*", "deck .deck.swp __pycache__"), [true, false, false]);
}
