//! A standard input for several launches in turn, though a pipe can be read only once.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::process::Stdio;

use super::source::{Source, keep_stdin};
use super::stdin::Feed;

/// This process's standard input from its start. As under a launcher, no more is taken from a pipe than is read.
pub fn repeated_stdin() -> io::Result<Stdio> {
    let kind = File::from(io::stdin().as_fd().try_clone_to_owned()?).metadata()?.file_type();
    if !kind.is_fifo() && !kind.is_socket() {
        return Ok(Stdio::inherit());
    }
    if Source::get().is_none() {
        keep_stdin()?;
    }
    Feed::start(false, None)?.map_or(Ok(Stdio::inherit()), |feed| Ok(feed.file.into()))
}
