//! A host that reads its own copy of the points while the first is away.
//!
//! What the first has printed may be lost with it, so this one begins at the first line. And the first may come back and go
//! on, perhaps into the same log, so this one prints nothing until it has the last reply.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;
use std::time::Duration;

use hashferry_agent::{DiskWatch, ErrorKind, blame};

use crate::display::print_bytes;
use crate::error::Result;
use crate::input;

/// Names the bytes of a regular file. Standard input may be shared with another task, and does not count.
#[inline(never)] // Its 64 KiB of stack would stay in the frame of a whole launch.
pub fn digest_of(path: &Path, timeout: Duration) -> Option<u64> {
    let _watch = input::is_named_file(path, timeout).then(|| input::watch(path, timeout))?;
    let hash = blake3::Hasher::new().update_reader(DiskWatch::noting_life(File::open(path).ok()?)).ok()?.finalize();
    hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
}

/// The replies so far, in a file with no name.
pub struct Spool(File);

fn failure(error: io::Error) -> crate::error::Error {
    blame("cannot keep the replies until the last has come", &error, ErrorKind::Resumable)
}

impl Spool {
    pub fn new(dir: &Path) -> Result<Self> {
        tempfile::tempfile_in(dir).map(Self).map_err(failure)
    }

    pub fn add(&mut self, line: String) -> Result<()> {
        self.0.write_all((line + "\n").as_bytes()).map_err(failure)
    }

    pub fn print(mut self) -> Result<()> {
        self.0.rewind().map_err(failure)?;
        let mut buffer = vec![0; 64 << 10];
        loop {
            match self.0.read(&mut buffer).map_err(failure)? {
                0 => return Ok(()),
                count => print_bytes(&buffer[..count])?,
            }
        }
    }
}
