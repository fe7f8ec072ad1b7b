//! The files that a rank's steps have written to its host's own disk. They go with that host, and the steps are not repeated.
//! So commits name some of them, and a job that ends without that disk says what is missing.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use hashferry_control::{ToAgent, Welcome, WrittenFile, is_local};

use super::Commits;
use crate::Result;

#[derive(Default)]
pub(super) struct Written {
    pub files: Vec<WrittenFile>,
    own_disk: u64,
    is_loss_accepted: bool,
}

impl Written {
    pub fn new(welcome: &Welcome) -> Self {
        Self { files: Vec::new(), own_disk: welcome.disk, is_loss_accepted: welcome.accepts_loss }
    }
}

impl Commits {
    /// For a file that has been put in place.
    pub(crate) fn note_written(&mut self, path: &Path) {
        if self.enabled && rustix::fs::statfs(path).is_ok_and(is_local) {
            let file = WrittenFile { disk: self.written.own_disk, path: path.as_os_str().as_bytes().into() };
            file.add_to(&mut self.written.files);
        }
    }

    /// Call at the start, since the old ranks' state goes with the first cut.
    pub(super) fn inherit_written(&mut self) -> Result<()> {
        for old_rank in self.inherited_ranks() {
            let files = self.inherited(old_rank)?.world_image()?.written;
            files.into_iter().for_each(|file| file.add_to(&mut self.written.files));
        }
        Ok(())
    }

    /// Call at the end. What is missing from this host's own disk, the user has taken away.
    pub(crate) fn report_lacking_files(&mut self) -> Result<()> {
        let Written { files, own_disk, is_loss_accepted } = &self.written;
        let is_lacking =
            |file: &&WrittenFile| file.disk != *own_disk && !Path::new(OsStr::from_bytes(&file.path)).exists();
        let lacking = Vec::from_iter(files.iter().filter(is_lacking).cloned());
        if lacking.is_empty() || *is_loss_accepted {
            Ok(())
        } else {
            self.agent().tell(&ToAgent::LacksFiles(lacking), &[])
        }
    }
}
