//! Every bound of the store, with its reason.

use std::time::Duration;

pub use hashferry_control::BLOCK_BYTES;

/// Bytes pass through an agent in pieces of this size at least. Its buffers of a whole block each were a tenth of it.
pub const LEAST_PIECE_BYTES: usize = BLOCK_BYTES / 4;

/// The size of those pieces for so many bytes. Large cuts take whole blocks, and so the fewest system calls.
pub fn piece_bytes(all_bytes: u64) -> usize {
    1 << (all_bytes / 32).clamp(LEAST_PIECE_BYTES as u64, BLOCK_BYTES as u64).ilog2()
}

/// The index is written once so much has gathered. That names some 700 blocks.
pub const INDEX_WRITE_BYTES: usize = 12 << 10;

/// A cut that adds or removes streams packs its rank's list, if that has at most so many for each edit.
pub const PACKED_STREAMS_PER_EDIT: usize = 16;

/// Unsynced data past this is flushed before its cut is whole, so that the disk works while ranks still send.
pub const EARLY_FLUSH_BYTES: u64 = 16 << 20;

/// Syncing or freeing a gigabyte takes a core over a tenth of a second, and the rank on that core holds up the rest. So from this
/// size on, each file gets a thread.
pub const HEAVY_FILE_WORK_BYTES: u64 = 64 << 20;

/// Less garbage or index growth than this is not worth the syncs of a tidy-up.
pub const TIDY_SLACK_BYTES: u64 = 256 << 10;

/// Dead blocks become holes once they are one part in so many of the streams, and this much. That takes a new index.
pub const HOLE_SLACK_PARTS: u64 = 64;
pub const HOLE_SLACK_BYTES: u64 = 1 << 20;

/// A shorter hole would cost the file system about as much to keep as it frees.
pub const LEAST_HOLE_BYTES: u64 = 32 << 10;

/// Files that were in use are looked at so many more times, and then wait until more has died.
pub const HOLE_RETRIES: u32 = 8;

/// A disk with room for so many times the store can take the next cuts beside any garbage, even if the state grows.
pub const ROOMY_DISK_STATES: u64 = 4;

/// On any other, garbage goes at once when it passes one part in so many of the streams.
pub const TIGHT_SLACK_PARTS: u64 = 16;

/// Extents under this size are merged, so that the index follows the bytes stored and not the number of cuts.
pub const SMALL_EXTENT_BYTES: u32 = 16 << 10;

/// The same for extents written since the last tidy-up, most of which are a journal's and die before the next.
pub const TINY_EXTENT_BYTES: u32 = 512;

/// Shorter runs of small extents are left alone, or a stream's tail would be copied at every tidy-up.
pub const MIN_MERGE_EXTENTS: usize = 8;

/// Threads that drain ranks. A rank that hands over a cut leaves its core idle, so each core gets one. The memory bus
/// has no room for more than these.
pub const MAX_IO_THREADS: usize = 16;

/// Threads that verify a commit. They outrun any disk.
pub const MAX_VERIFIERS: usize = 4;

/// How many attempts of its line a ledger holds. They must fit in a copy of it.
pub const MAX_LINEAGE: usize = 32;

/// The ranks' edits go to one more file for each so many bytes that they have. Less is not worth another sync.
pub const STRIPE_BYTES: u64 = 256 << 10;

/// Edits from this size on lie at multiples of a block, which the page cache takes at twice the speed. The holes
/// before smaller ones would be too large a share of the file.
pub const ALIGNED_EDIT_BYTES: u64 = 4 << 20;

/// A file of a stock takes blocks until it has one part in so many of all, and this much at least. So 5 GB take 30 files, and what
/// a job keeps rewriting soon fills files of its own.
pub const STOCK_FILE_PARTS: u64 = 4;
pub const LEAST_STOCK_FILE_BYTES: u64 = 1 << 20;

/// How many other machines' folders a machine looks into as it starts. On shared storage, all would be quadratic.
pub const SIBLINGS_READ: usize = 4;

/// A read that fails is tried again after each of these. A file server's hiccup is over by then.
pub const READ_RETRY_PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(450)];

/// So many writes show a disk's speed, and take the page cache under a millisecond. A cut often comes in pieces of this size.
pub const TIMED_WRITES: usize = 7;
pub const TIMED_WRITE_BYTES: usize = 64 << 10;

/// A scrub reads so much at a time, in so many blocks at most. Commits wait behind it.
pub const SCRUB_BYTES: u64 = 1 << 20;
pub const SCRUB_EXTENTS: usize = 256;
