//! An entry of the list that says which job this is.

use std::ffi::OsString;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The start of a BLAKE3 hash.
pub type Digest = [u8; 16];

/// How a rank has come by a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CodeKind {
    /// It is the process's executable, or its interpreter's main script.
    Program,
    /// A shared library.
    Library,
    /// A module of its interpreter.
    Module,
    /// Any other that it or a wrapper has read, by its path.
    File,
    /// A source that its interpreter has read and not imported, or that a child's has.
    Script,
}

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
    /// Code that none of a host's ranks had loaded when a change was accepted. It has its digest in its name, since
    /// another host may have left that file for a different one.
    Unloaded(CodeKind, String, Digest),
    /// Where a host has accepted a file of code, in the agent's encoding.
    Place(Vec<u8>),
    /// Marks a list that can have the names below, and the parts of arguments. One without it takes those as they come.
    Reports,
    /// Whether a name leads to code of the user's, and not to the system's or to none.
    Origin(CodeKind, String),
    /// One of several inputs that ranks load under one name.
    Namesake(CodeKind, String, Digest),
    /// A library that rank 0 has when it joins, with its path.
    Linked(String, OsString),
    /// A file that a wrapper gives to a rank. Only earlier releases list these three.
    Passed(OsString),
    /// The same again, if that is rank 0.
    PassedToFirst(OsString),
    /// One that a wrapper gives for the job to write.
    Written(OsString),
    /// One that would be listed, had it not been named as an output.
    Excused(OsString),
    /// An input of the list that an accepted change replaces. Hosts tell each other these, and store none.
    Replaced(OsString),
    /// Marks a list that has all that its ranks have opened.
    Opens,
    /// The job has written the file whose path has this hash.
    Made(u64),
    /// A host asks whether any has that entry.
    Asked(u64),
    /// This machine has answered all that was asked before the last turn.
    Roll {
        machine: u16,
        turn: u32,
    },
    /// Its digest is what the writer with this hash has left in a file.
    Left(u64),
}

impl Name {
    /// False for those that hosts only tell each other.
    pub fn is_stored(&self) -> bool {
        !matches!(self, Self::Replaced(_) | Self::Asked(_) | Self::Roll { .. } | Self::Left(_))
    }

    /// What it is called if a rank loads it.
    pub fn once_loaded(&self) -> Self {
        match self {
            Self::Unloaded(kind, name, _) => Self::Code(*kind, name.clone()),
            name => name.clone(),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Command => write!(out, "the program"),
            Self::Input(path)
            | Self::Linked(_, path)
            | Self::Passed(path)
            | Self::PassedToFirst(path)
            | Self::Written(path)
            | Self::Excused(path)
            | Self::Replaced(path) => write!(out, "{}", path.display()),
            Self::Variable(name) => write!(out, "the variable {}", name.display()),
            Self::Code(CodeKind::Program, name) => write!(out, "the program {name}"),
            Self::Code(CodeKind::Library, name) => write!(out, "the library {name}"),
            Self::Code(CodeKind::Script, name) => write!(out, "the script {name}"),
            Self::Code(CodeKind::File, path) => write!(out, "{}", path.strip_prefix("./").unwrap_or(path)),
            Self::Code(_, name) => write!(out, "the module {name}"),
            Self::HostInput { path, machine, machines } => {
                write!(out, "{} (of machine {machine} of {machines})", path.display())
            }
            Self::Ranks { machine, .. } => write!(out, "the set of ranks that read the inputs of machine {machine}"),
            Self::Unloaded(..) => self.once_loaded().fmt(out),
            Self::Namesake(kind, name, _) => Self::Code(*kind, name.clone()).fmt(out),
            Self::Origin(kind, name) => {
                write!(out, "the origin of {} (yours, or else the system's or none)", Self::Code(*kind, name.clone()))
            }
            Self::Reports | Self::Opens => write!(out, "the kind of list"),
            Self::Made(_) | Self::Asked(_) | Self::Roll { .. } | Self::Left(_) => {
                write!(out, "a file of the job's own")
            }
            Self::Place(_) => write!(out, "the place of a file"),
        }
    }
}

/// A file or a variable on which the job depends, with the hash of what it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub name: Name,
    pub digest: Digest,
}
