//! Logs the calls that write a file, or that make, move or remove a name.
//!
//! Only the kernel's answer shows that a call has done anything. But another rank may see its effect before that, and the
//! thread may be killed first. So the call is also logged ahead, with what a look at its name finds then.

use std::ffi::{OsString, c_int};
use std::path::{Path, PathBuf};
use std::{fs, io};

use libc::{O_ACCMODE, O_CREAT, O_EXCL, O_RDONLY, O_RDWR, O_TRUNC};

use super::calls::{Call, Form, only_reads};
use super::log::{Change, Use, What};
use super::recorder::{Caller, Unanswered, digest_of};
use super::target::Target;
use super::whose::{is_bytecode, is_code, is_draft};
use crate::identity::facts::Facts;

/// What a call will have done if it succeeds.
pub struct Plan {
    changes: Vec<Change>,
    is_logged: bool,
}

impl Caller<'_> {
    /// `None` if the call changes nothing of the user's.
    pub(super) fn plan(&self, call: &Call) -> Option<Plan> {
        let target = |at| self.decoded(call.target(at));
        let (plan, name) = match call.form {
            Form::Truncate(at) => {
                let (file, flags) = (target(at)?, if call.arguments[at.1 + 1] == 0 { O_TRUNC } else { 0 });
                (self.plan_writing(&file, libc::O_WRONLY | flags), file)
            }
            Form::Move(from, to, flags) => {
                let (from, to) = (target(from)?, target(to)?);
                let replaces = flags.is_none_or(|place| call.arguments[place] as u32 & libc::RENAME_NOREPLACE == 0);
                (self.plan_naming(&to, |old| old.is_none() || replaces, |new| self.moves(&from, new)), to)
            }
            Form::HardLink(from, to) => {
                let (from, to) = (target(from)?, target(to)?);
                (self.plan_naming(&to, |old| old.is_none(), |new| self.hard_link(&from, new)), to)
            }
            Form::Link(at) | Form::Make(at) | Form::Remove(at) => {
                let (name, is_removal) = (target(at)?, matches!(call.form, Form::Remove(_)));
                let change = match call.form {
                    Form::Link(_) => Change::Linked,
                    Form::Make(_) => Change::Named,
                    _ => Change::Removed,
                };
                (self.plan_naming(&name, |old| old.is_some() == is_removal, |real| Ok(vec![change(real)])), name)
            }
            Form::Touch(at) => {
                let file = target(at)?;
                (self.plan_touch(&file), file)
            }
            _ => {
                let (file, flags) = self.decoded(call.opening()).flatten().filter(|(_, flags)| !only_reads(*flags))?;
                (self.plan_writing(&file, flags), file)
            }
        };
        plan.unwrap_or_else(|error| {
            self.with(&name, Err(error));
            None
        })
    }

    /// Logs what the call has done, or that it has failed.
    pub(super) fn finish(&self, plan: Option<Plan>, has_succeeded: bool) -> Option<Unanswered> {
        let Plan { changes, is_logged } = plan?;
        let changes = if has_succeeded { changes } else { Vec::new() };
        if is_logged || !changes.is_empty() {
            self.log(What::Did(self.thread, changes));
        }
        None
    }

    /// The kernel has opened a file that may be written. Only now is it sure which file that is.
    pub(super) fn finish_opening(&self, file: &Target, flags: c_int, mut plan: Option<Plan>) -> Option<Unanswered> {
        let outcome = match plan.as_mut().and_then(|plan| plan.changes.first_mut()) {
            // One that has been removed at once has no path any more.
            Some(Change::Wrote(real)) => file.real_path().map(|now| {
                if !now.as_os_str().as_encoded_bytes().ends_with(b" (deleted)") {
                    *real = now.into();
                }
            }),
            Some(_) => Ok(()),
            None if flags & O_TRUNC == 0 && flags & O_ACCMODE == O_RDWR => self.update(file),
            None if flags & O_TRUNC == 0 && flags & O_ACCMODE == O_RDONLY => self.read(file, Use::Read),
            None => Ok(()),
        };
        self.with(file, outcome);
        self.finish(plan, true)
    }

    /// Fortran opens every file so. The open of an empty one does not show whether it is to be read or written.
    fn update(&self, file: &Target) -> io::Result<()> {
        let real = file.real_path()?;
        match file.file()? {
            Some(old) if old.stamp.bytes > 0 => return self.read(file, Use::Update),
            Some(old) if old.is_file() && self.counts_looks_at(&file.path) && self.owners().may_be_users(&real) => {
                self.log(What::Blank(file.placed(real)));
            }
            Some(old) if old.is_file() && self.counts_writes_to(&real) => {
                self.log(What::Did(self.thread, vec![Change::Wrote(real.into())]));
            }
            _ => {}
        }
        Ok(())
    }

    fn plan_writing(&self, file: &Target, flags: c_int) -> io::Result<Option<Plan>> {
        let wrote = |real| Ok(vec![Change::Wrote(real)]);
        let Some(old) = file.file()? else {
            return if flags & O_CREAT == 0 { Ok(None) } else { self.plan_naming(file, |old| old.is_none(), wrote) };
        };
        let Some(real) =
            old.is_file().then(|| file.real_path()).transpose()?.filter(|real| self.counts_writes_to(real))
        else {
            return Ok(None);
        };
        // Processes share memory by opening it for both, which is no input.
        let is_shared = flags & O_ACCMODE == O_RDWR && file.path.starts_with("/dev/shm");
        let is_exclusive = flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL;
        if flags & O_TRUNC != 0 || is_shared || is_exclusive {
            return Ok(Some(self.announce(real.clone().into(), Some(old), wrote(real.into())?, !is_exclusive)));
        } else if flags & O_ACCMODE != libc::O_WRONLY {
            return Ok(None);
        }
        // A log may be opened in every step, and is the job's own from the second on.
        let is_hashed = self.is_new(("keep", &real), ()).is_some() || is_code(&real);
        let digest = if is_hashed { digest_of(&file.reach(), old.stamp.bytes).ok().flatten() } else { None };
        Ok(Some(Plan { changes: vec![Change::Kept(real.into(), old.stamp, digest)], is_logged: false }))
    }

    fn plan_touch(&self, file: &Target) -> io::Result<Option<Plan>> {
        let (old, real) = (file.file()?.filter(Facts::is_file), file.real_path()?);
        let counts = old.is_some() && self.counts_writes_to(&real);
        Ok(counts.then(|| self.announce(real.clone().into(), old, vec![Change::Touched(real.into())], true)))
    }

    /// `may_succeed` takes what is there. `changes` takes the name's real path.
    fn plan_naming(
        &self,
        name: &Target,
        may_succeed: impl FnOnce(Option<&Facts>) -> bool,
        changes: impl FnOnce(OsString) -> io::Result<Vec<Change>>,
    ) -> io::Result<Option<Plan>> {
        let real = name.real_name()?;
        if !self.counts_writes_to(&real) {
            return Ok(None);
        }
        let (old, changes) = (name.name()?, changes(real.clone().into())?);
        let is_ahead = may_succeed(old.as_ref());
        Ok(Some(self.announce(real.into(), old, changes, is_ahead)))
    }

    fn announce(&self, name: OsString, old: Option<Facts>, changes: Vec<Change>, is_logged: bool) -> Plan {
        if is_logged {
            self.log(What::Tries {
                thread: self.thread,
                name,
                old: old.map(|old| old.stamp),
                changes: changes.clone(),
            });
        }
        Plan { changes, is_logged }
    }

    fn counts_writes_to(&self, real: &Path) -> bool {
        self.owners().may_be_script(real) && !is_bytecode(real)
    }

    /// Like a copy, the link is the job's own, and what it is made from has been read. That gets a new `ctime`.
    fn hard_link(&self, from: &Target, to: OsString) -> io::Result<Vec<Change>> {
        if from.file()?.is_some_and(|file| file.links == 0) || is_draft(&from.path) {
            return Ok(vec![Change::Wrote(to)]);
        }
        self.with(from, self.read(from, Use::Read));
        Ok(vec![Change::Wrote(to), Change::Touched(from.real_path()?.into())])
    }

    /// Those of one file, or of all in a folder.
    fn moves(&self, from: &Target, to: OsString) -> io::Result<Vec<Change>> {
        let (reach, old) = (from.reach_name(), from.real_name()?);
        let kind = Facts::of_name(&reach)?.kind();
        let ends = match kind {
            _ if kind.is_symlink() => Vec::new(),
            _ if kind.is_dir() => files_in(&reach),
            _ => vec![PathBuf::new()],
        };
        let join = |start: &Path, end: &PathBuf| OsString::from(PathBuf::from_iter(start.join(end).components()));
        let change = |end| match is_draft(&from.path) {
            true => Change::Wrote(join(to.as_ref(), end)),
            false => Change::Moved(join(&old, end), join(to.as_ref(), end)),
        };
        let mut changes = Vec::from_iter(ends.iter().map(change));
        changes.push(if kind.is_symlink() { Change::Linked(to) } else { Change::Named(to) });
        changes.extend(self.counts_writes_to(&old).then(|| Change::Removed(old.into())));
        Ok(changes)
    }
}

/// Their paths from that folder, and those of the folders within it.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let (mut files, mut folders) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(inner) = folders.pop() {
        for file in fs::read_dir(folder.join(&inner)).into_iter().flatten().flatten() {
            let is_folder = file.file_type().is_ok_and(|kind| kind.is_dir());
            folders.extend(is_folder.then(|| inner.join(file.file_name())));
            files.push(inner.join(file.file_name()));
        }
    }
    files
}
