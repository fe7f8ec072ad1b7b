//! What a job keeps when it builds again: the little that does not follow from its job file.
//!
//! Every folder whose record starts the job anew has it in a file, until a commit holds it.

use std::io;
use std::sync::Arc;

use super::disk::Folder;
use super::format::Chain;

pub const RECAP: &str = "recap";

/// Requests that rank 0 gets before any other. The ranks carry them out without passing a safe point.
pub type Recap = Arc<Vec<Vec<u8>>>;

/// `None` if this folder cannot give it.
pub fn read(folder: &Folder) -> Option<Recap> {
    let file = folder.open(RECAP, false).ok()?;
    let mut bytes = vec![0; file.bytes().ok()? as usize];
    file.read_at(&mut bytes, 0).ok()?;
    Chain::default().pop(&mut &bytes[..])
}

pub fn write(folder: &Folder, recap: &Recap) -> io::Result<()> {
    let mut bytes = Vec::new();
    Chain::default().push(&mut bytes, recap);
    folder.replace(RECAP, |file| file.write_at(&bytes, 0)).map(drop)
}
