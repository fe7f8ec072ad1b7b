//! The names that a solver has seen in a folder, which a finished step may have counted or gone through.
//!
//! They may not differ between two launches, but for those that the job makes or removes, or has seen come or go.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use super::changes::{Doer, mark_of_name};
use super::links::link_of;
use super::looks::{Difference, as_given};
use super::own::Bond;
use super::{Check, State};
use crate::identity::facts::Facts;
use crate::identity::hashing::{patiently, shows_absence};
use crate::identity::names::{PASSED_THROUGH, is_schedulers_log, names_in};
use crate::identity::notes::{Fact, Mark, mark};
use crate::system::container::real_path;
use crate::{DiskWatch, Error};

/// A listing's folder, and the steps of its pattern. There are several only if the first is `*` or `**`.
fn split(path: &Path) -> (PathBuf, Vec<&OsStr>) {
    let mut steps = Vec::from_iter(path);
    let first = steps.iter().position(|step| *step == "*" || *step == "**");
    let pattern = steps.split_off(first.unwrap_or(steps.len().saturating_sub(1)));
    (PathBuf::from_iter(steps), pattern)
}

/// Without a folder's slash, which the marks of the job's own names do not have.
fn within(folder: &Path, name: &OsStr) -> PathBuf {
    folder.join(Path::new(name).components().as_path())
}

/// The marks of the names that a listing has, each with that of its real path, and how a message calls it.
pub type Names = Vec<((Mark, Mark), PathBuf)>;

impl Check {
    /// `path` is a folder's, and ends in a pattern. A name that comes or goes while the job looks on is a signal to it.
    /// Here and below, `seen` has the names that the tracer has found at the call. Otherwise they are listed now.
    pub(super) fn note_listing(
        &self,
        state: &mut State,
        doer: Doer,
        path: &Path,
        seen: Option<&[OsString]>,
    ) -> Result<(), Error> {
        match state.fact(path) {
            Some(Fact::Names { marks, .. }) if state.has_started => {
                let excuses =
                    Vec::from_iter(self.compare_names(state, path, marks, seen)?.into_iter().map(|one| one.excuses));
                for marks in excuses {
                    if !marks.iter().any(|mark| self.is_marked(state, *mark)) {
                        self.claim(state, marks[0], doer);
                    }
                }
            }
            Some(_) => {}
            None => self
                .names_fact(state, path, seen)?
                .into_iter()
                .for_each(|fact| state.add_note(path, fact, Bond::Looked)),
        }
        Ok(())
    }

    pub(super) fn names_fact(
        &self,
        state: &State,
        path: &Path,
        seen: Option<&[OsString]>,
    ) -> Result<Option<Fact>, Error> {
        Ok(self.names_at(state, path, seen)?.map(|names| {
            let marks = names.into_iter().map(|(marks, _)| marks).collect();
            Fact::Names { marks, machine: self.config.machine }
        }))
    }

    /// One difference for each name that has come or gone. Its first excuse is the mark of its name.
    pub(super) fn compare_names(
        &self,
        state: &State,
        path: &Path,
        old: &[(Mark, Mark)],
        seen: Option<&[OsString]>,
    ) -> Result<Vec<Difference>, Error> {
        let (given, link) = (as_given(path), link_of(path));
        let is_there = self.has_folder(state, &link.map_or_else(|| split(path).0.join("*"), Into::into));
        let Some(now) = self.names_at(state, path, seen)?.filter(|_| is_there) else { return Ok(Vec::new()) };
        let gains = now.iter().filter(|((name, _), _)| old.binary_search_by_key(name, |old| old.0).is_err());
        let outputs = self.inputs.listing.outputs.iter().map(|output| self.working_folder.join(output));
        let outputs = Vec::from_iter(outputs.map(|output| mark(PathBuf::from_iter(self.shorten(&output)))));
        let is_lost = |(name, real): &&(Mark, Mark)| {
            now.binary_search_by_key(name, |(now, _)| now.0).is_err() && !outputs.contains(real)
        };
        let difference = |(real, gain): (Mark, Option<&Path>)| Difference {
            refusal: match link {
                Some(link) => self.refuse().link(&as_given(link), gain),
                None => self.refuse().listed(&given, gain),
            },
            excuses: vec![mark_of_name(real), real],
            is_of_name: true,
            is_log: link.is_none() && path.ends_with("*") && gain.is_some_and(is_schedulers_log),
        };
        let losses = old.iter().filter(is_lost).map(|(_, real)| (*real, None));
        Ok(gains.map(|((_, real), name)| (*real, Some(&**name))).chain(losses).map(difference).collect())
    }

    /// The paths from a folder that fit a pattern. `real` is its real path.
    fn search(&self, folder: &Path, real: &Path, pattern: &[&OsStr]) -> io::Result<Vec<OsString>> {
        let (mut names, mut searches) = (Vec::new(), vec![(PathBuf::new(), pattern)]);
        while let Some((inner, steps)) = searches.pop() {
            let [step, rest @ ..] = steps else { continue };
            let is_deep = *step == "**" && !rest.is_empty();
            searches.extend(is_deep.then(|| (inner.clone(), rest)));
            DiskWatch::note_life();
            for name in names_in(&folder.join(&inner), step)? {
                // `**` follows no link, since one may lead in a circle.
                let is_link = || within(&folder.join(&inner), &name).read_link().is_ok();
                let is_searched = name.as_bytes().ends_with(b"/") && !(is_deep && is_link());
                if rest.is_empty() {
                    names.push(inner.join(name).into());
                } else if is_searched && !self.is_launchs_own_at(&real.join(&inner).join(&name)) {
                    searches.push((inner.join(name), if is_deep { steps } else { rest }));
                }
            }
        }
        // A pattern with two `**` can find a name twice.
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// Sorted, and without the launch's own and its outputs. `None` if none is held, as in a folder that is everybody's.
    fn names_at(&self, state: &State, path: &Path, seen: Option<&[OsString]>) -> Result<Option<Names>, Error> {
        if let Some(link) = link_of(path) {
            return self.text_of_link(state, link);
        }
        let (folder, pattern) = split(path);
        let (given, reach) = (as_given(&folder), self.folder.counted(|| self.reach_of_note(state, &folder)));
        let list = || {
            let (real, is_sticky) = (real_path(&reach)?, Facts::at(&reach)?.mode & libc::S_ISVTX != 0);
            let is_shared = is_sticky || (pattern == [PASSED_THROUGH] && self.working_folder.starts_with(&real));
            let is_free = (is_shared || real.parent().is_none()) && (pattern == ["*"] || pattern == [PASSED_THROUGH]);
            let seen = seen.filter(|_| pattern.len() == 1).map(|names| Ok(names.to_vec()));
            let names = (!is_free).then(|| seen.unwrap_or_else(|| self.search(&reach, &real, &pattern)));
            Ok(names.transpose()?.map(|names| (real, names)))
        };
        let listed = self.look(&given, || match patiently(list) {
            Err(error) if shows_absence(&error) => Ok(Some(Default::default())),
            listed => listed,
        })?;
        let Some((real, mut names)) = listed.filter(|_| !self.inputs.is_output(&Path::new(".").join(&given))) else {
            return Ok(None);
        };
        let (count, real_of) = (names.len(), |name: &OsString| within(&real, name));
        names.retain(|name| {
            let is_launchs =
                [real_of(name).join("machine-0"), real_of(name)].iter().any(|real| self.is_launchs_own_at(real));
            !is_launchs && !self.inputs.is_output(&within(&given, name))
        });
        let marks = |name: &OsString| ((mark(name), mark(self.shorten(&real_of(name)))), given.join(name));
        let mut names = Vec::from_iter(names.iter().map(marks));
        names.sort_unstable();
        let is_jobs = |real| self.is_marked(state, real) || self.is_marked(state, mark_of_name(real));
        let has_work = || names.len() < count || names.iter().any(|((_, real), _)| is_jobs(*real));
        Ok((pattern != [PASSED_THROUGH] || !has_work()).then_some(names))
    }
}
