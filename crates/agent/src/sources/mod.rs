//! The files that a job's commits come from: its program, the `code` that this loads, and the files that its arguments
//! name.
//!
//! A launch looks at those of its command, and each attempt at those of its ranks. Each machine's `guard` holds them
//! against the `record` in its folder, and leaves out the files whose `usage` shows that the job writes them itself.
//! The leader checks the machines' `agreement`. What a rank has used is also `carried` in its cuts, for its next machine.

mod agreement;
mod candidates;
mod carried;
mod code;
mod content;
mod details;
mod failure;
mod guard;
mod libraries;
mod moved;
mod named;
mod names;
mod record;
mod usage;
mod watch;

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

pub use agreement::{Digests, disagreement};
pub use carried::Roster;
use content::Content;
pub use details::Comparison;
pub use guard::{Guard, GuardSettings, SharedGuard};
use serde::{Deserialize, Serialize};
pub use watch::Watch;

use crate::bounds::MAX_HASHED_BYTES;

/// A solver's program and the files that its arguments name, as a launch finds them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sources {
    files: Vec<Source>,
    /// Of a look at one of them, which may therefore be missing.
    failure: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Source {
    /// As the command gives it. `None` is the program, whose path may differ between launches.
    name: Option<OsString>,
    /// Where it is. A `PathBuf` would not serialise unless it is UTF-8.
    path: OsString,
    content: Content,
    /// The job has written it already.
    is_output: bool,
    /// Its time of access shows that nobody had read it since it was written.
    was_unread: bool,
}

impl Sources {
    /// Reads the files of a command that is about to be run.
    pub fn of_command(command: &[OsString]) -> Self {
        let Some((program, arguments)) = command.split_first() else { return Self::default() };
        Self::read(names::find_program(program), arguments)
    }

    /// The same for a process that runs already.
    pub(crate) fn of_process(pid: u32) -> Self {
        let mut sources = Self::read(Some(format!("/proc/{pid}/exe").into()), &names::arguments_of(pid));
        // Nobody has watched it so far, so what has been written since it started is taken for its own work.
        let started = names::start_of(pid).unwrap_or_else(SystemTime::now);
        sources.files.iter_mut().for_each(|source| source.is_output = source.content.stamp.is_after(started));
        sources
    }

    fn read(program: Option<PathBuf>, arguments: &[OsString]) -> Self {
        let named = names::paths_in(arguments, Path::new("")).into_iter().map(|name| (Some(name.clone()), name));
        let mut allowance_bytes = MAX_HASHED_BYTES;
        let read = |(name, path)| Source::read(name, path, &mut allowance_bytes);
        let files = program.map(|path| (None, path.into())).into_iter().chain(named).filter_map(read).collect();
        Self { files, failure: failure::take() }
    }
}

/// How the user says that a change is meant. Ranks that another launcher has started have no command line of ours.
pub fn accepting_flag(is_adopted: bool) -> &'static str {
    if is_adopted { "the setting accept_changes" } else { "--accept-changes" }
}

impl Source {
    fn read(name: Option<OsString>, path: OsString, allowance_bytes: &mut u64) -> Option<Self> {
        let (content, was_unread) =
            content::is_first_reading(path.as_ref(), || Content::read(path.as_ref(), allowance_bytes));
        content.map(|content| Self { name, path, content, is_output: false, was_unread })
    }

    /// What messages call it.
    fn title(&self) -> String {
        let path = Path::new(&self.path);
        // The path of a running program is a link in /proc.
        let target = path.read_link().ok().filter(|_| path.starts_with("/proc"));
        let role = if self.name.is_none() { "the program " } else { "" };
        format!("{role}{}", target.as_deref().unwrap_or(path).display())
    }

    /// No job writes its own code.
    fn is_code(&self) -> bool {
        self.name.as_deref().is_none_or(names::is_script)
    }
}
