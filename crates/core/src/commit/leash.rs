//! Lets a test hold a job back. Otherwise a short job could end while the test that is to disturb it waits for a core.

use std::fs::File;
use std::io::Read;

use hashferry_control::env as names;
use rustix::fs::{Mode, OFlags, fcntl_setfl, open};

/// The reading end of the pipe that [`LEASH`](names::LEASH) names, for as long as that has a writer.
pub(super) struct Leash(Option<File>);

impl Leash {
    /// The other ranks cannot get far without rank 0.
    #[cold]
    pub fn of_rank(rank: u32) -> Self {
        let path = std::env::var_os(names::LEASH).filter(|_| rank == 0);
        // A plain open would wait for a writer, who may have let go already.
        let pipe = path.and_then(|path| open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty()).ok());
        Self(pipe.filter(|pipe| fcntl_setfl(pipe, OFlags::empty()).is_ok()).map(File::from))
    }

    pub fn wait_for_slack(&mut self) {
        self.0.take_if(|pipe| pipe.read_exact(&mut [0]).is_err());
    }
}
