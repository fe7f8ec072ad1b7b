//! Finds out how fast a disk takes the blocks of a cut, before any rank has had to wait for one.

use std::io;
use std::time::Instant;

use crate::bounds::{TIMED_WRITE_BYTES, TIMED_WRITES};
use crate::disk::Folder;

/// It loses its name before it is written.
pub const SCRATCH: &str = "write-speed";

/// In bytes a second. It goes by the median write, so that a wait for a core does not pass for a slow disk.
pub fn measure_write_speed(folder: &Folder) -> io::Result<u64> {
    let (file, block) = (folder.create(SCRATCH)?, vec![1; TIMED_WRITE_BYTES]);
    folder.remove(SCRATCH)?;
    let time = |number| {
        let began = Instant::now();
        file.write_at(&block, (number * TIMED_WRITE_BYTES) as u64).map(|()| began.elapsed())
    };
    let mut times = (0..TIMED_WRITES).map(time).collect::<io::Result<Vec<_>>>()?;
    times.sort_unstable();
    Ok((TIMED_WRITE_BYTES as f64 / times[TIMED_WRITES / 2].as_secs_f64()) as u64)
}
