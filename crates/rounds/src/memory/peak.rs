//! The most that this process has had resident.
//!
//! The kernel's `VmHWM` is no exact figure. It is taken, whenever pages are unmapped, from a counter to which each core
//! reports only in batches of 32 pages or more. For a process that has run on many cores, that can be a megabyte too
//! low, or nearly as much too high. The present size is exact, but shows no peak.
//!
//! So the library looks at that counter before it unmaps anything, and reads the exact size if the counter is at a new
//! high. `VmHWM` then only adds the peaks of memory that others have freed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rustix::param::page_size;

use super::process::{self, Resident};

/// The largest exact readings: of all that is resident, and of the private part.
static READ_BYTES: AtomicU64 = AtomicU64::new(0);
static PRIVATE_BYTES: AtomicU64 = AtomicU64::new(0);
/// The most that the kernel's counter has shown at an exact reading.
static COUNTED_BYTES: AtomicU64 = AtomicU64::new(0);
/// Whether an array has grown since the counter was last looked at.
static HAS_GROWN: AtomicBool = AtomicBool::new(false);
/// `VmHWM` at the first reading. Most of that was code.
static STARTING_BYTES: OnceLock<u64> = OnceLock::new();

/// What the process holds, with the peaks of its whole size and of its private part.
pub(super) fn read() -> io::Result<Resident> {
    let now = process::resident()?;
    let raise = |most: &AtomicU64, bytes: u64| most.fetch_max(bytes, Relaxed).max(bytes);
    let read_bytes = raise(&READ_BYTES, now.now_bytes);
    let known_bytes = read_bytes.max(*STARTING_BYTES.get_or_init(|| now.peak_bytes));
    let overstated_bytes = raise(&COUNTED_BYTES, counted_bytes().unwrap_or(0)).saturating_sub(read_bytes);
    // A peak that came and went between two readings was the solver's own memory.
    let unread_bytes = now.peak_bytes.saturating_sub(overstated_bytes + known_bytes);
    Ok(Resident {
        peak_bytes: known_bytes + unread_bytes,
        private_bytes: raise(&PRIVATE_BYTES, now.private_bytes) + unread_bytes,
        ..now
    })
}

/// Notes a size that the process is known to have had.
pub(super) fn note(bytes: u64) {
    READ_BYTES.fetch_max(bytes, Relaxed);
}

pub(super) fn note_growth() {
    HAS_GROWN.store(true, Relaxed);
}

/// Must come just before pages are unmapped. A look takes 5 µs, so of several arrays in a row only the first has one.
pub(super) fn before_unmapping() {
    if HAS_GROWN.swap(false, Relaxed) && counted_bytes() > Some(COUNTED_BYTES.load(Relaxed)) {
        // A reading that fails here fails again, and is reported, when the statistics are taken.
        let _ = read();
    }
}

/// The counter from which the kernel takes `VmHWM`.
fn counted_bytes() -> Option<u64> {
    /// The place of `rss` among the fields that follow the program's name.
    const FIELD: usize = 21;
    static STAT: OnceLock<Option<File>> = OnceLock::new();
    let mut line = [0; 512];
    let length = STAT.get_or_init(|| File::open("/proc/self/stat").ok()).as_ref()?.read_at(&mut line, 0).ok()?;
    let fields = line[..length].rsplit(|&byte| byte == b')').next()?;
    let pages: u64 = str::from_utf8(fields).ok()?.split_ascii_whitespace().nth(FIELD)?.parse().ok()?;
    Some(pages * page_size() as u64)
}
