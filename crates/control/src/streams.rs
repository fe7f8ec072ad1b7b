//! Reads and writes inherited streams, which other programs may have left in any state.

use std::io::{self, Read};
use std::os::fd::AsFd;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fdatasync, fstat};
use rustix::io::{Errno, retry_on_intr, write};

/// Waits for the writer even if the stream does not block. That flag is shared with other programs, so it is left alone.
pub struct Blocking<R>(pub R);

impl<R: Read + AsFd> Read for Blocking<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => wait_for(&self.0, PollFlags::IN)?,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                outcome => return outcome,
            }
        }
    }
}

/// Writes all of the bytes, and waits for the reader even if the stream does not block. A reader that has gone, in
/// whatever way, gives [`io::ErrorKind::BrokenPipe`].
pub fn write_whole(stream: impl AsFd, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match retry_on_intr(|| write(&stream, bytes)) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(count) => bytes = &bytes[count..],
            Err(Errno::AGAIN) => wait_for(&stream, PollFlags::OUT)?,
            // A terminal that has hung up.
            Err(Errno::IO) if is_of_type(&stream, FileType::CharacterDevice) => return Err(Errno::PIPE.into()),
            Err(Errno::CONNRESET) if is_of_type(&stream, FileType::Socket) => return Err(Errno::PIPE.into()),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Makes sure of what was written to a file. A network disk tells of a full quota no sooner than this.
pub fn make_durable(stream: impl AsFd) -> io::Result<()> {
    match is_of_type(&stream, FileType::RegularFile).then(|| retry_on_intr(|| fdatasync(&stream))) {
        // The file system has no such call.
        None | Some(Ok(()) | Err(Errno::INVAL | Errno::NOSYS | Errno::NOTSUP)) => Ok(()),
        Some(Err(error)) => Err(error.into()),
    }
}

fn wait_for(stream: impl AsFd, readiness: PollFlags) -> io::Result<()> {
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(&stream, readiness)], None)).map(drop)?)
}

fn is_of_type(stream: impl AsFd, wanted: FileType) -> bool {
    fstat(stream).is_ok_and(|stat| FileType::from_raw_mode(stat.st_mode) == wanted)
}
