//! A job's identity: one list of names and digests, which its commits hold.
//!
//! A launch finds its `inputs`. In each attempt a host's `check` hashes those and the code that its ranks report, and
//! adds them to the ranks' cuts in their `stored` form. The leader holds the hosts' lists against each other, and lets
//! nothing start, commit or finish without their `agreement`. Rank 0's `stdin` is a stream, and has rules of its own.

mod agreement;
mod check;
mod hashing;
mod inputs;
mod place;
mod refusals;
mod stdin;
mod stored;
mod way;

use std::ffi::OsString;
use std::fmt;
use std::sync::{Mutex, MutexGuard};

pub use agreement::{Agreement, ListCopy, ListTail, Offer};
pub use check::{Check, Memory, RankCode};
use hashferry_control::CodeKind;
pub use inputs::{HASH_SEED, Inputs, hash_seed};
use serde::{Deserialize, Serialize};
pub use stdin::{adopt_stdin, keep_stdin, stdin_files};

/// The start of a BLAKE3 hash.
pub type Digest = [u8; 16];

/// Stands for no file, or for a variable that is not set.
const ABSENT: Digest = [0; 16];

/// What an entry is called on every host.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Name {
    /// The first word of the command.
    Command,
    /// By its path as the user gave it.
    Input(OsString),
    Variable(OsString),
    Code(CodeKind, String),
    /// That of one machine in a list of so many.
    HostInput {
        path: OsString,
        machine: u16,
        machines: u16,
    },
    /// Which ranks read a machine's own inputs, at this P.
    Ranks {
        machine: u16,
        processes: u32,
    },
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Command => write!(out, "the program"),
            Self::Input(path) => write!(out, "{}", path.display()),
            Self::Variable(name) => write!(out, "the variable {}", name.display()),
            Self::Code(CodeKind::Program, name) => write!(out, "the program {name}"),
            Self::Code(CodeKind::Library, name) => write!(out, "the library {name}"),
            Self::Code(_, name) => write!(out, "the module {name}"),
            Self::HostInput { path, machine, machines } => {
                write!(out, "{} (of machine {machine} of {machines})", path.display())
            }
            Self::Ranks { machine, .. } => write!(out, "the set of ranks that read the inputs of machine {machine}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    name: Name,
    digest: Digest,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nobody panics with it locked")
}
