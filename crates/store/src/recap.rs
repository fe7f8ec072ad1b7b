//! What a job keeps when it builds again: the little that does not follow from its job file.
//!
//! Every folder whose record starts the job anew has it in a file, until a commit holds it.

use std::io;
use std::sync::Arc;

use super::disk::Folder;
use super::error::proves_damage;
use super::inventory::Unread;

pub const RECAP: &str = "recap";

/// Requests that rank 0 gets before any other. The ranks carry them out without passing a safe point.
pub type Recap = Arc<Vec<Vec<u8>>>;

/// What a folder that builds again has: its recap, or `None` if that is missing or damaged, or why it could not be read.
pub type FoundRecap = Result<Option<Recap>, Box<Unread>>;

pub fn read(folder: &Folder) -> FoundRecap {
    let read = folder.read_frame(RECAP);
    read.or_else(|error| if proves_damage(&error) { Ok(None) } else { Err(Box::new(Unread::from(&error))) })
}

pub fn write(folder: &Folder, recap: &Recap) -> io::Result<()> {
    folder.write_frame(RECAP, recap)
}
