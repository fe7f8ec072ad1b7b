//! The bounds of commits, state and requests, each with its reason. Those of rounds are in `hashferry-rounds`.

use std::time::Duration;

/// How often a safe point compares the resident size with the budget, to catch memory that nobody reserved.
pub const RESIDENT_CHECK: Duration = Duration::from_millis(250);

/// The work that a journal may hold. Recovery repeats it, so after this long the next commit is an image.
pub const JOURNAL_TIME: Duration = Duration::from_secs(5);

/// A journal grows to this many times the last image before the next is written. That keeps images to a small share of
/// the bytes written, and the folder within a few times the state.
pub const JOURNAL_PER_IMAGE: u64 = 4;

/// While a rank hands over an image of this size, it and the agent's threads wake each other and trade cores.
pub const UNSETTLING_IMAGE_BYTES: u64 = 4 << 20;

/// A safe point forecasts its cut about as often as the agent looks, and spends at most one part in so many on that.
pub const FORECAST_INTERVAL: Duration = Duration::from_millis(250);
pub const RUN_PER_FORECAST: u32 = 200;

/// One step can triple a solver's memory, so a peak of a third of the budget is near it.
pub const BUDGET_PER_NEAR_PEAK: u64 = 3;

/// Taking the checksums of so many bytes costs about as much as storing one.
pub const CHECKED_PER_WRITTEN: usize = 16;

/// After a resize, a rank moves one part in so many of a new rank's keys in a round, which then takes less memory than
/// their index will. It fixes the order of the new slots.
pub const MOVED_ONE_IN: u64 = 32;

/// The range of those keys' bytes. Fewer would take too many rounds, and more would not be faster.
pub const MOVED_BYTES: std::ops::RangeInclusive<u64> = 8 << 10..=512 << 10;

/// How far one program's resident size differs between processes, whose libraries lie at other addresses. The budget
/// that a refusal recommends has this much to spare, so that every rank of the next launch accepts it.
pub const PROCESS_SPREAD_BYTES: u64 = 768 << 10;

/// A request, an answer or a result travels in parts of this size.
pub const PART_BYTES: usize = 16 << 10;

/// The requests after the first take one part in so many of the budget that a job leaves spare, since decoding and
/// broadcasting them makes several copies.
pub const REQUEST_ROOM_PARTS: u64 = 8;

/// What a shelf may have on its way to the disk or from it: one part in so many of the rank's room, which a machine keeps
/// back for its kernel, and no more than a disk needs to stay busy.
pub const ROOM_PER_SHELF_WINDOW: u64 = 64;
pub const SHELF_WINDOW_BYTES: u64 = 16 << 20;

/// From this size on, a plan's window is the rank's own memory. A smaller rank reads too little to pay for a queue in the kernel.
pub const DIRECT_WINDOW_BYTES: u64 = 512 << 10;

/// The kernel takes tens of milliseconds to close that queue. So a reader that the next append ends opens one only after this.
pub const WINDOWED_SWEEP_BYTES: u64 = 16 << 20;

/// A stream of this length writes to the store's files by itself. A shorter one's volumes fit in the socket.
pub const PLOTTED_STREAM_BYTES: u64 = 1 << 20;

/// It asks for room for one part in so many of its length at a time. What it leaves of the last is a hole in the file.
pub const STREAM_PER_PLOT: u64 = 16;

/// Layers that were dropped from the middle stay until they take one byte for so many of the others.
pub const LIVE_PER_DROPPED_LAYER_BYTES: u64 = 32;
