//! The test's end of the pipe that [`LEASH`] names.

use std::fs::File;
use std::io::Write;
use std::process::Command;

use hashferry_control::env::LEASH;
use rustix::fs::{CWD, Mode, mkfifoat};
use tempfile::TempDir;

/// The most safe points that a job passes between two looks.
const SLACK: usize = 4;

/// Keeps a job from ending before its test has acted. Dropping it lets the job go.
pub struct Leash {
    pipe: File,
    _folder: TempDir,
}

impl Leash {
    /// The job that this command starts passes no safe point until it is given slack.
    pub fn put_on(command: &mut Command) -> Self {
        let folder = TempDir::new().unwrap();
        let path = folder.path().join("leash");
        mkfifoat(CWD, &path, Mode::RUSR | Mode::WUSR).unwrap();
        command.env(LEASH, &path);
        Self { pipe: File::options().read(true).write(true).open(path).unwrap(), _folder: folder }
    }

    /// Lets the job pass a few safe points from where it is now.
    pub fn give_slack(&self) {
        self.give(SLACK - self.left());
    }

    /// Lets it pass so many more.
    pub fn give(&self, safe_points: usize) {
        (&self.pipe).write_all(&vec![0; safe_points]).unwrap();
    }

    /// Whether it has passed all that it may.
    pub fn is_taut(&self) -> bool {
        self.left() == 0
    }

    fn left(&self) -> usize {
        rustix::io::ioctl_fionread(&self.pipe).unwrap() as usize
    }
}
