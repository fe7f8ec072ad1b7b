//! A path in a thread's call, and how the tracer gets to the same file.

use std::ffi::c_int;
use std::io;
use std::path::{Component, Path, PathBuf};

use super::log::Named;
use crate::identity::facts::Facts;
use crate::identity::hashing::{patiently, shows_absence};
use crate::system::container::{self, real_path};

#[derive(Clone)]
pub struct Target {
    /// From the thread's root, with its links as they were given.
    pub path: PathBuf,
    pub is_relative: bool,
    thread: u32,
    /// A link in `/proc`, and the rest of the way. That works in a container, and below a folder that is closed.
    start: PathBuf,
    rest: PathBuf,
}

impl Target {
    pub fn new(thread: u32, folder: c_int, given: &Path) -> io::Result<Self> {
        let process = PathBuf::from(format!("/proc/{thread}"));
        let (start, rest) = match link_in_proc(&process, given) {
            Some((start, rest)) if start == process.join("root") => return Self::new(thread, folder, &rest),
            Some((start, rest)) => (start, rest.iter().skip(1).collect()),
            None if given.is_absolute() => {
                let path = PathBuf::from_iter(given.components());
                return Ok(Self { rest: path.clone(), path, is_relative: false, thread, start: process });
            }
            None if folder == libc::AT_FDCWD => (process.join("cwd"), given.to_owned()),
            None => (process.join(format!("fd/{folder}")), given.to_owned()),
        };
        let mut path = start.read_link()?;
        // No link lies on the way to that folder, so the first steps up can be taken here.
        let mut steps = rest.components().filter(|step| *step != Component::CurDir).peekable();
        while steps.next_if_eq(&Component::ParentDir).is_some() {
            path.pop();
        }
        path.extend(steps);
        let is_relative = start.ends_with("cwd") || rest.iter().next().is_some();
        Ok(Self { path, is_relative, thread, start, rest })
    }

    /// The file that a link of the thread's in `/proc` stands for, such as `exe`.
    pub fn behind(thread: u32, link: &str) -> io::Result<Self> {
        let start = PathBuf::from(format!("/proc/{thread}/{link}"));
        Ok(Self { path: start.read_link()?, is_relative: false, thread, start, rest: PathBuf::new() })
    }

    /// The file that the kernel has opened for this path, wherever that leads by now.
    pub fn opened_as(&self, descriptor: i64) -> Self {
        Self { start: format!("/proc/{}/fd/{descriptor}", self.thread).into(), rest: PathBuf::new(), ..self.clone() }
    }

    /// The same path for a later call, since the thread may have left its folder or closed a descriptor.
    pub fn anew(&self, thread: u32) -> io::Result<Self> {
        Ok(Self { is_relative: self.is_relative, ..Self::new(thread, libc::AT_FDCWD, &self.path)? })
    }

    /// Another file, which lies in the folder above this one's.
    pub fn one_up(&self, path: PathBuf) -> Option<Self> {
        let rest = self.rest.parent().filter(|folder| folder.file_name().is_some())?.with_file_name(path.file_name()?);
        Some(Self { path, rest, ..self.clone() })
    }

    /// Leads the tracer to the file.
    pub fn reach(&self) -> PathBuf {
        container::follow(self.thread, &self.start, &self.rest)
    }

    /// Leads it to the last name, which may be a link.
    pub fn reach_name(&self) -> PathBuf {
        match self.rest.parent().zip(self.rest.file_name()) {
            Some((folder, name)) => container::follow(self.thread, &self.start, folder).join(name),
            None => self.reach(),
        }
    }

    /// `None` if there is none. A look that fails, as on a sick file server, does not show that.
    pub fn file(&self) -> io::Result<Option<Facts>> {
        if_there(|| Facts::at(&self.reach()))
    }

    /// The same, with a link in place of what it leads to.
    pub fn name(&self) -> io::Result<Option<Facts>> {
        if_there(|| Facts::of_name(&self.reach_name()))
    }

    /// Whether the thread holds it, so that it must be there.
    pub fn is_open(&self) -> bool {
        self.rest.as_os_str().is_empty()
    }

    /// With no link on the way.
    pub fn real_path(&self) -> io::Result<PathBuf> {
        match self.is_open() {
            true => self.start.read_link(),
            false => patiently(|| real_path(&self.reach())).map(|real| self.as_inside(real)),
        }
    }

    /// The same for a name that may be a link, or not be there.
    pub fn real_name(&self) -> io::Result<PathBuf> {
        let reach = self.reach_name();
        match reach.parent().zip(self.rest.file_name()) {
            Some((folder, name)) => Ok(self.as_inside(patiently(|| real_path(folder))?.join(name))),
            None => self.real_path(),
        }
    }

    /// The way into a closed container goes round it, so the real path that it gives is the host's.
    fn as_inside(&self, real: PathBuf) -> PathBuf {
        if self.rest.is_absolute() && real != self.path && container::is_closed(self.thread) {
            self.path.clone()
        } else {
            real
        }
    }

    pub fn named(&self, real: PathBuf) -> Named {
        Named { path: self.path.clone().into(), is_relative: self.is_relative, real: real.into(), is_inside: false }
    }

    /// Also tells whether the path, as far as it exists, leads to something else outside the thread's container.
    pub fn placed(&self, real: PathBuf) -> Named {
        let differs = |path: &Path| {
            let inside = Facts::at(&container::follow(self.thread, &self.start, path)).ok()?;
            Some(!is_outside_too(path, inside))
        };
        let is_inside = container::is_contained(self.thread) && self.path.ancestors().find_map(differs) == Some(true);
        Named { is_inside, ..self.named(real) }
    }
}

/// Whether the path leads the tracer itself to that file.
pub fn is_outside_too(path: &Path, file: Facts) -> bool {
    Facts::at(path).is_ok_and(|outside| outside.stamp.has_inode_of(&file.stamp))
}

/// The link to a process's root, working folder or descriptor with which a path begins, and the rest as an absolute path.
fn link_in_proc(process: &Path, given: &Path) -> Option<(PathBuf, PathBuf)> {
    if !given.starts_with("/proc") && !given.starts_with("/dev") {
        return None;
    }
    let steps = Vec::from_iter(given.iter().skip(1));
    let (owner, from) = match Vec::from_iter(steps.iter().map_while(|step| step.to_str()))[..] {
        ["dev", "stdin"] => return Some((process.join("fd/0"), "/".into())),
        ["dev", "fd", ..] => (process.to_owned(), 1),
        ["proc", "self" | "thread-self", "task", _, ..] => (process.to_owned(), 4),
        ["proc", "self" | "thread-self", ..] => (process.to_owned(), 2),
        // A container may number its processes in its own way.
        ["proc", pid, "task", _, ..] => (process.join("root/proc").join(pid), 4),
        ["proc", pid, ..] => (process.join("root/proc").join(pid), 2),
        _ => return None,
    };
    let count = match steps.get(from)?.to_str()? {
        "cwd" | "root" => 1,
        "fd" => 2,
        _ => return None,
    };
    let (link, rest) = steps[from..].split_at_checked(count)?;
    Some((owner.join(PathBuf::from_iter(link)), Path::new("/").join(PathBuf::from_iter(rest))))
}

fn if_there(look: impl FnMut() -> io::Result<Facts>) -> io::Result<Option<Facts>> {
    match patiently(look) {
        Err(error) if shows_absence(&error) => Ok(None),
        file => file.map(Some),
    }
}
