//! The system calls that take a path or list a folder, and what each does.

use std::ffi::{c_int, c_long};
use std::io;

use libc::{O_ACCMODE, O_CREAT, O_RDONLY, O_TRUNC};

use super::target::Target;
use crate::system::ptrace::{self, Trap};

/// The places of a call's arguments: the descriptor of a folder, if it takes one, and a path from there.
pub type At = (Option<usize>, usize);

#[derive(Clone, Copy)]
pub enum Form {
    /// Its flags follow its path.
    Open(At),
    /// A pointer to its flags does.
    OpenHow(At),
    #[cfg_attr(not(any(target_arch = "x86_64", target_arch = "powerpc64")), expect(dead_code))]
    Create(At),
    Run(At),
    /// With the place of its flags, if they can make it a look at a descriptor.
    Look(At, Option<usize>),
    ReadLink(At),
    /// It reads names from the folder that its first argument is open on.
    List,
    /// The new length follows its path.
    Truncate(At),
    /// With the place of its flags.
    Move(At, At, Option<usize>),
    HardLink(At, At),
    Link(At),
    /// It makes a folder, or a file that is no plain one.
    Make(At),
    Remove(At),
    /// It sets a file's times or its mode.
    Touch(At),
}

const AT: At = (Some(0), 1);
const SECOND_AT: At = (Some(2), 3);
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
    (libc::SYS_readlinkat, Form::ReadLink(AT)),
    (libc::SYS_getdents64, Form::List),
    (libc::SYS_truncate, Form::Truncate(FIRST)),
    (libc::SYS_renameat2, Form::Move(AT, SECOND_AT, Some(4))),
    (libc::SYS_linkat, Form::HardLink(AT, SECOND_AT)),
    (libc::SYS_symlinkat, Form::Link((Some(1), 2))),
    (libc::SYS_mkdirat, Form::Make(AT)),
    (libc::SYS_mknodat, Form::Make(AT)),
    (libc::SYS_unlinkat, Form::Remove(AT)),
    (libc::SYS_utimensat, Form::Touch(AT)),
    (libc::SYS_fchmodat, Form::Touch(AT)),
];

/// Those that newer processors never had.
#[cfg(any(target_arch = "x86_64", target_arch = "powerpc64"))]
const OLDER_CALLS: &[(c_long, Form)] = &[
    (libc::SYS_open, Form::Open(FIRST)),
    (libc::SYS_creat, Form::Create(FIRST)),
    (libc::SYS_stat, Form::Look(FIRST, None)),
    (libc::SYS_lstat, Form::Look(FIRST, None)),
    (libc::SYS_access, Form::Look(FIRST, None)),
    (libc::SYS_readlink, Form::ReadLink(FIRST)),
    (libc::SYS_getdents, Form::List),
    (libc::SYS_rename, Form::Move(FIRST, (None, 1), None)),
    (libc::SYS_renameat, Form::Move(AT, SECOND_AT, None)),
    (libc::SYS_link, Form::HardLink(FIRST, (None, 1))),
    (libc::SYS_symlink, Form::Link((None, 1))),
    (libc::SYS_mkdir, Form::Make(FIRST)),
    (libc::SYS_mknod, Form::Make(FIRST)),
    (libc::SYS_rmdir, Form::Remove(FIRST)),
    (libc::SYS_unlink, Form::Remove(FIRST)),
    (libc::SYS_chmod, Form::Touch(FIRST)),
];
/// This is `renameat`, which the `libc` crate names only for some C libraries.
#[cfg(target_arch = "aarch64")]
const OLDER_CALLS: &[(c_long, Form)] = &[(38, Form::Move(AT, SECOND_AT, None))];
#[cfg(not(any(target_arch = "x86_64", target_arch = "powerpc64", target_arch = "aarch64")))]
const OLDER_CALLS: &[(c_long, Form)] = &[];

pub fn traps() -> impl Iterator<Item = Trap> {
    let flags = |form| if let Form::Look(_, flags) = form { flags } else { None };
    CALLS.iter().chain(OLDER_CALLS).map(move |&(number, form)| Trap { number, flags: flags(form) })
}

/// Whether an open with these flags leaves its file as it is.
pub fn only_reads(flags: c_int) -> bool {
    flags & (O_ACCMODE | O_CREAT | O_TRUNC) == O_RDONLY || flags & (libc::O_PATH | libc::O_DIRECTORY) != 0
}

/// One that a thread has stopped at.
#[derive(Clone, Copy)]
pub struct Call {
    pub thread: u32,
    pub form: Form,
    pub arguments: [u64; 6],
}

impl Call {
    /// `None` if some other filter has picked it.
    pub fn of(thread: u32, (number, arguments): (c_long, [u64; 6])) -> Option<Self> {
        let &(_, form) = CALLS.iter().chain(OLDER_CALLS).find(|call| call.0 == number)?;
        Some(Self { thread, form, arguments })
    }

    /// Whether nothing need be done until the kernel has answered.
    pub fn is_only_a_question(&self) -> bool {
        match self.form {
            Form::Open((_, path)) => only_reads(self.arguments[path + 1] as c_int),
            form => matches!(form, Form::Look(..)),
        }
    }

    pub fn target(&self, (folder, path): At) -> io::Result<Target> {
        let folder = folder.map_or(libc::AT_FDCWD, |place| self.arguments[place] as c_int);
        if self.arguments[path] == 0 && matches!(self.form, Form::Touch(_)) {
            return Target::behind(self.thread, &format!("fd/{folder}"));
        }
        Target::new(self.thread, folder, ptrace::text_at(self.thread, self.arguments[path])?.as_ref())
    }

    /// The file and the flags, if it is an open.
    pub fn opening(&self) -> io::Result<Option<(Target, c_int)>> {
        let (at, flags) = match self.form {
            Form::Open(at) => (at, self.arguments[at.1 + 1] as c_int),
            Form::OpenHow(at) => {
                let mut flags = [0; 8];
                ptrace::read_memory(self.thread, self.arguments[at.1 + 1], &mut flags)?;
                (at, u64::from_ne_bytes(flags) as c_int)
            }
            Form::Create(at) => (at, libc::O_WRONLY | O_CREAT | O_TRUNC),
            _ => return Ok(None),
        };
        Ok(Some((self.target(at)?, flags)))
    }
}
