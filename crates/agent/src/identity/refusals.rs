//! What a user is told when a list does not hold.

use std::ffi::OsStr;
use std::fmt::Display;
use std::io;
use std::path::Path;

use hashferry_control::env;
use hashferry_protocol::Config;

use super::Name;
use super::inputs::failed_look;
use super::stdin::BadStdin;
use crate::{Error, ErrorKind};

/// Those of one host.
pub struct Refusals<'a>(pub &'a Config);

impl Refusals<'_> {
    /// `what` tells how this host differs from the commit.
    pub fn changed(&self, what: impl Display) -> Error {
        let (folder, host, accept) = (&self.0.folder, self.0.host(self.0.machine), self.accept());
        let message = format!(
            "{folder} holds commits of another program or input: on {host}, {what}. Undo that, start afresh in another \
             folder, or carry on anyway with {accept}"
        );
        Error::new(ErrorKind::Usage, message)
    }

    pub fn added(&self, name: &Name) -> Error {
        self.changed(format_args!("{name} is new to the job"))
    }

    /// `what` tells how the files at a rank's start differ.
    pub fn other_start(&self, what: impl Display) -> Error {
        let output = self.0.name_list("output");
        self.changed(format_args!("{what} (if the solver chooses that by itself, name the file with {output})"))
    }

    pub fn own_file(&self, path: &Path) -> Error {
        self.here(format_args!(
            "{} has changed since the job wrote it. If the job itself did that, name it with {}. Otherwise undo \
             that and launch again, or carry on anyway with {}",
            path.display(),
            self.0.name_list("output"),
            self.accept()
        ))
    }

    pub fn unlisted_script(&self, path: &Path) -> Error {
        self.here(format_args!(
            "{} is newer than the commits in {}, whose release kept no hash of it. If it is as the finished steps had \
             it, carry on with {}. Otherwise start afresh in another folder",
            path.display(),
            self.0.folder,
            self.accept()
        ))
    }

    /// This one refuses nothing.
    pub fn variable(&self, name: &OsStr) -> String {
        format!(
            "warning: the variable {} has changed since the commits in {}, and the solver may read it. If the answer \
             depends on it, it now mixes two calculations: start afresh, and name the variable with {}",
            name.display(),
            self.0.folder,
            if self.0.placed.is_some() { "the setting env" } else { "--env" }
        )
    }

    pub fn left_out(&self, name: &Name) -> Error {
        self.changed(format_args!("{name} is gone, or is no longer named"))
    }

    pub fn changed_by_wrapper(&self, path: &Path) -> Error {
        let output = self.0.name_list("output");
        self.changed(format_args!("{} has changed (if the job writes it, name it with {output})", path.display()))
    }

    pub fn no_copy(&self, rank: u32, path: &Path) -> Error {
        self.changed(format_args!("rank {rank} no longer gets what {} held, or not in that place", path.display()))
    }

    /// This kind makes the others wait for the host that is away.
    pub fn files_of_other_host(&self, rank: u32) -> Error {
        let output = self.0.name_list("output");
        let message = format!(
            "rank {rank} gets other files on another host (if they do not affect the answer, name them with {output})"
        );
        Error::new(ErrorKind::Limit, message)
    }

    pub fn edited(&self, path: &Path) -> Error {
        self.here(format_args!(
            "{} has changed while the job ran, so nothing since then counts. If the job writes that file, name it with \
             {}. Otherwise undo that and launch again, or carry on anyway with {}",
            path.display(),
            self.0.name_list("output"),
            self.accept()
        ))
    }

    pub fn differs_from_before(&self, what: impl Display) -> Error {
        self.here(format_args!("{what} is not what this launch began with. Give every host the same, and launch again"))
    }

    pub fn ranks_differ(&self, name: &Name) -> Error {
        let [input, output] = ["input", "output"].map(|list| self.0.name_list(list));
        if matches!(name, Name::Origin(..)) {
            return self.here(format_args!("{name} differs between ranks. If that is meant, name yours with {output}"));
        }
        self.here(format_args!("ranks have loaded different files as {name}. If that is meant, name each with {input}"))
    }

    /// With the sizes that it had and has, where it is there.
    pub fn looked_at(&self, path: &Path, sizes: [Option<u64>; 2]) -> Error {
        let output = self.0.name_list("output");
        let what = match sizes {
            [None, _] => "has appeared",
            [_, None] => "is gone",
            _ => "has changed its size",
        };
        self.changed(format_args!(
            "{}, which the job has looked for, {what} (if the answer does not depend on it, name it with {output})",
            path.display()
        ))
    }

    /// `pattern` has its folder in front.
    pub fn listed(&self, pattern: &Path, gain: Option<&Path>) -> Error {
        let output = self.0.name_list("output");
        let what = gain.map_or("lost a name".into(), |file| format!("gained {}", file.display()));
        self.changed(format_args!(
            "{}, which the job has listed, has {what} (if the answer does not depend on it, name that file or its folder \
             with {output})",
            pattern.display()
        ))
    }

    /// With its text, if it is still a link.
    pub fn link(&self, link: &Path, text: Option<&Path>) -> Error {
        let output = self.0.name_list("output");
        let what = text.map_or("is gone".into(), |text| format!("now leads to {}", text.display()));
        self.changed(format_args!(
            "the link {}, which the job has read, {what} (if the answer does not depend on it, name it with {output})",
            link.display()
        ))
    }

    /// `why` is the number of the tracer's error.
    pub fn unwatched(&self, why: i32) -> Error {
        let input = self.0.name_list("input");
        let (start, option) = match self.0.placed {
            Some(_) => ("Start each rank as `hashferry watch PROGRAM`. ", format!("{}=1", env::INPUTS_NAMED)),
            None => ("", "--inputs-named".into()),
        };
        let how = match why {
            libc::ENOEXEC => "It runs a 32-bit program, so".into(),
            libc::EDEADLK => "The solver has /dev/fuse open, so".into(),
            _ => format!("{start}If a debugger, the kernel or a container bars that,"),
        };
        self.here(format_args!(
            "the files that a rank opens cannot be seen, so a change to them would go unnoticed. {how} name all \
             the job's inputs and code with {input}, and say so with {option}"
        ))
    }

    pub fn earlier_release(&self) -> Error {
        self.here(format_args!(
            "the commits in {} are of an earlier release, and have no list of the job's files. If the saved state holds \
             for this program and input, carry on with {}, and name the files that the job writes with {}",
            self.0.folder,
            self.accept(),
            self.0.name_list("output")
        ))
    }

    pub fn unreadable(&self, path: &Path, error: &io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::PermissionDenied => self.here(format_args!(
                "{}. Leave it unchecked with {}",
                failed_look(path, error),
                self.0.name_list("output")
            )),
            _ => Error::new(ErrorKind::Resumable, failed_look(path, error)),
        }
    }

    pub fn stdin(&self, why: BadStdin) -> Error {
        match why {
            BadStdin::Changed => self.changed("standard input has changed"),
            BadStdin::Longer(bytes) => self.here(format_args!(
                "standard input has changed: it goes on after the {bytes} bytes that the commits in {} were made from, \
                 so its producer may have been killed then. Start afresh in another folder, or give just those bytes",
                self.0.folder
            )),
            BadStdin::Withheld(why) => {
                self.here(format_args!("rank 0 reads standard input, but {why}, or have the solver open a file"))
            }
            BadStdin::Terminal => self.here(
                "rank 0 reads standard input, which is a terminal and could not be given again after a restart. \
                 Redirect it from a file, a pipe or /dev/null",
            ),
            BadStdin::Silent => self.here(
                "the job has read standard input, which has now paused for longer than --timeout. Give it the same \
                 again, or /dev/null if it had none",
            ),
            BadStdin::Late => {
                Error::new(ErrorKind::Resumable, "its standard input has proved empty only after it had started")
            }
            // This kind makes the others wait for the host that is away.
            BadStdin::Elsewhere => Error::new(ErrorKind::Limit, "only rank 0's own host has its standard input"),
            BadStdin::Failed(error) => {
                Error::new(ErrorKind::Resumable, format!("standard input cannot be read: {error}"))
            }
        }
    }

    fn here(&self, what: impl Display) -> Error {
        Error::new(ErrorKind::Usage, format!("on {}, {what}", self.0.host(self.0.machine)))
    }

    /// Ranks that another launcher has started have settings in place of a command line.
    fn accept(&self) -> &str {
        if self.0.placed.is_some() { "the setting accept_changes" } else { "--accept-changes" }
    }
}
