//! The system calls that take a path, and what each does with it.

use std::ffi::{c_int, c_long};
use std::io;
use std::path::{Component, Path, PathBuf};

use libc::{O_ACCMODE, O_CREAT, O_DIRECTORY, O_EXCL, O_NONBLOCK, O_PATH, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};

use crate::system::ptrace::{self, Trap};

/// The places of a call's arguments: the descriptor of a folder, if it takes one, and a path from there.
type At = (Option<usize>, usize);

#[derive(Clone, Copy)]
enum Form {
    /// Its flags follow its path.
    Open(At),
    /// A pointer to its flags does.
    OpenHow(At),
    Run(At),
    /// With the place of its flags, if they can make it a look at a descriptor.
    Look(At, Option<usize>),
    Write(At),
    /// A rename or a hard link.
    Move(At, At),
    Link(At),
    ReadLink(At),
    /// It makes a folder, or removes anything.
    Name(At),
}

const AT: At = (Some(0), 1);
const FIRST: At = (None, 0);

const CALLS: &[(c_long, Form)] = &[
    (libc::SYS_openat, Form::Open(AT)),
    (libc::SYS_openat2, Form::OpenHow(AT)),
    (libc::SYS_execve, Form::Run(FIRST)),
    (libc::SYS_execveat, Form::Run(AT)),
    (libc::SYS_newfstatat, Form::Look(AT, Some(3))),
    (libc::SYS_statx, Form::Look(AT, Some(2))),
    (libc::SYS_faccessat, Form::Look(AT, None)),
    (libc::SYS_faccessat2, Form::Look(AT, None)),
    (libc::SYS_truncate, Form::Write(FIRST)),
    (libc::SYS_renameat2, Form::Move(AT, (Some(2), 3))),
    (libc::SYS_linkat, Form::Move(AT, (Some(2), 3))),
    (libc::SYS_symlinkat, Form::Link((Some(1), 2))),
    (libc::SYS_readlinkat, Form::ReadLink(AT)),
    (libc::SYS_mkdirat, Form::Name(AT)),
    (libc::SYS_unlinkat, Form::Name(AT)),
];

/// Those that newer processors never had.
#[cfg(any(target_arch = "x86_64", target_arch = "powerpc64"))]
const OLDER_CALLS: &[(c_long, Form)] = &[
    (libc::SYS_open, Form::Open(FIRST)),
    (libc::SYS_stat, Form::Look(FIRST, None)),
    (libc::SYS_lstat, Form::Look(FIRST, None)),
    (libc::SYS_access, Form::Look(FIRST, None)),
    (libc::SYS_creat, Form::Write(FIRST)),
    (libc::SYS_rename, Form::Move(FIRST, (None, 1))),
    (libc::SYS_renameat, Form::Move(AT, (Some(2), 3))),
    (libc::SYS_link, Form::Move(FIRST, (None, 1))),
    (libc::SYS_symlink, Form::Link((None, 1))),
    (libc::SYS_readlink, Form::ReadLink(FIRST)),
    (libc::SYS_mkdir, Form::Name(FIRST)),
    (libc::SYS_rmdir, Form::Name(FIRST)),
    (libc::SYS_unlink, Form::Name(FIRST)),
];
/// This is `renameat`, which the `libc` crate names only for some C libraries.
#[cfg(target_arch = "aarch64")]
const OLDER_CALLS: &[(c_long, Form)] = &[(38, Form::Move(AT, (Some(2), 3)))];
#[cfg(not(any(target_arch = "x86_64", target_arch = "powerpc64", target_arch = "aarch64")))]
const OLDER_CALLS: &[(c_long, Form)] = &[];

pub fn traps() -> impl Iterator<Item = Trap> {
    let flags = |form| if let Form::Look(_, flags) = form { flags } else { None };
    CALLS.iter().chain(OLDER_CALLS).map(move |&(number, form)| Trap { number, flags: flags(form) })
}

/// A path in a thread's call.
#[derive(Clone)]
pub struct Target {
    /// From the thread's root, with its links as they were given.
    pub path: PathBuf,
    pub is_relative: bool,
    /// Leads the tracer to the same file, also in a container or below a folder that cannot be searched.
    pub reach: PathBuf,
}

impl Target {
    pub fn new(thread: u32, folder: c_int, given: &Path) -> io::Result<Self> {
        let process = PathBuf::from(format!("/proc/{thread}"));
        let descriptor = ["/dev/fd", "/proc/self/fd"].iter().find_map(|folder| given.strip_prefix(folder).ok());
        if let Some(number) = descriptor.or((given == Path::new("/dev/stdin")).then_some("0".as_ref())) {
            return Self::behind(process.join("fd").join(number));
        }
        if let Ok(rest) = given.strip_prefix("/proc/self/cwd") {
            return Self::new(thread, libc::AT_FDCWD, rest);
        }
        if let Ok(rest) = given.strip_prefix("/") {
            let reach = process.join("root").join(rest);
            return Ok(Self { path: given.components().collect(), is_relative: false, reach });
        }
        let base = process.join(if folder == libc::AT_FDCWD { "cwd".into() } else { format!("fd/{folder}") });
        let mut path = base.read_link()?;
        // No link lies on the way to that folder, so the first steps up can be taken here.
        let mut steps = given.components().filter(|step| *step != Component::CurDir).peekable();
        while steps.next_if_eq(&Component::ParentDir).is_some() {
            path.pop();
        }
        path.extend(steps);
        Ok(Self { path, is_relative: true, reach: base.join(given).components().collect() })
    }

    /// The file that a link in `/proc` stands for.
    pub fn behind(reach: PathBuf) -> io::Result<Self> {
        Ok(Self { path: reach.read_link()?, is_relative: false, reach })
    }
}

/// What a write does with a file that is there.
#[derive(Clone, Copy, PartialEq)]
pub enum OldBytes {
    Fails,
    Drops,
    Keeps,
}

pub enum Call {
    Read(Target),
    Run(Target),
    /// It is opened to read and to write, and is made if it is not there and the flag is set.
    Update(Target, bool),
    Look(Target),
    Write(Target, OldBytes),
    Move(Target, Target),
    Link(Target),
    ReadLink(Target),
    Name(Target),
    List(Target),
}

impl Call {
    /// Those that it makes or removes without writing a file.
    pub fn names(&self) -> Vec<Target> {
        match self {
            Self::Move(from, to) => vec![from.clone(), to.clone()],
            Self::Link(name) | Self::Name(name) => vec![name.clone()],
            _ => Vec::new(),
        }
    }

    /// That at which the thread has stopped. `None` if it concerns no file's bytes or name.
    pub fn of(thread: u32) -> io::Result<Option<Self>> {
        let (number, arguments) = ptrace::call_of(thread)?;
        let Some(&(_, form)) = CALLS.iter().chain(OLDER_CALLS).find(|call| call.0 == number) else { return Ok(None) };
        let target = |(folder, path): At| {
            let folder = folder.map_or(libc::AT_FDCWD, |place| arguments[place] as c_int);
            Target::new(thread, folder, ptrace::text_at(thread, arguments[path])?.as_ref())
        };
        let (at, flags) = match form {
            Form::Open(at) => (at, arguments[at.1 + 1] as c_int),
            Form::OpenHow(at) => {
                let mut flags = [0; 8];
                ptrace::read_memory(thread, arguments[at.1 + 1], &mut flags)?;
                (at, u64::from_ne_bytes(flags) as c_int)
            }
            Form::Run(at) => return Ok(Some(Self::Run(target(at)?))),
            Form::Look(at, _) => return Ok(Some(Self::Look(target(at)?))),
            Form::Write(at) => return Ok(Some(Self::Write(target(at)?, OldBytes::Drops))),
            Form::Move(from, to) => return Ok(Some(Self::Move(target(from)?, target(to)?))),
            Form::Link(at) => return Ok(Some(Self::Link(target(at)?))),
            Form::ReadLink(at) => return Ok(Some(Self::ReadLink(target(at)?))),
            Form::Name(at) => return Ok(Some(Self::Name(target(at)?))),
        };
        Ok(Some(match flags & O_ACCMODE {
            // Only `opendir` adds this flag. Others open a folder to sync it, or to go on from there.
            O_RDONLY if flags & (O_DIRECTORY | O_NONBLOCK) == O_DIRECTORY | O_NONBLOCK => Self::List(target(at)?),
            _ if flags & O_DIRECTORY != 0 => return Ok(None),
            _ if flags & O_PATH != 0 => Self::Look(target(at)?),
            _ if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => Self::Write(target(at)?, OldBytes::Fails),
            _ if flags & O_TRUNC != 0 => Self::Write(target(at)?, OldBytes::Drops),
            O_WRONLY => Self::Write(target(at)?, OldBytes::Keeps),
            O_RDWR => Self::Update(target(at)?, flags & O_CREAT != 0),
            O_RDONLY => Self::Read(target(at)?),
            _ => return Ok(None),
        }))
    }
}
