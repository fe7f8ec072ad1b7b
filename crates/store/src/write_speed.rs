//! Finds out how fast a disk takes the blocks of a cut, before any rank has had to wait for one.

use std::io;
use std::time::Instant;

use crate::bounds::{BLOCK_BYTES, TIMED_BLOCKS};
use crate::disk::Folder;

/// It loses its name before it is written.
pub const SCRATCH: &str = "write-speed";

/// In bytes a second. It goes by the median write, so that a wait for a core does not pass for a slow disk.
pub fn measure_write_speed(folder: &Folder) -> io::Result<u64> {
    let (file, block) = (folder.create(SCRATCH)?, vec![1; BLOCK_BYTES]);
    folder.remove(SCRATCH)?;
    let time = |number| {
        let began = Instant::now();
        file.write_at(&block, (number * BLOCK_BYTES) as u64).map(|()| began.elapsed())
    };
    let mut times = (0..TIMED_BLOCKS).map(time).collect::<io::Result<Vec<_>>>()?;
    times.sort_unstable();
    Ok((BLOCK_BYTES as f64 / times[TIMED_BLOCKS / 2].as_secs_f64()) as u64)
}
