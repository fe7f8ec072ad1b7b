//! Every bound of the library, with its reason.
//!
//! The first group shapes routes and the order of arithmetic. Changing one of those changes the bits of results.

use std::time::Duration;

/// In place of a radix, until a solver sets one: the library chooses how each round travels.
pub const AUTOMATIC_RADIX: u32 = 0;

/// Up to this many processes, open rounds cross a grid of ranks, whose frames need no router within a machine.
pub const MAX_GRID_PROCESSES: u32 = 64;

/// The radix of that grid in a round that combines, and the consecutive ranks that combine or reduce among themselves first.
pub const GROUP_RANKS: u32 = 16;

/// The radix of the later hops of a round that combines. The owner of a hot key keeps a record from each way in.
pub const COMBINING_RADIX: u32 = 8;

/// The radix of the grid that shifts cross when they have no direct link. They take one message a hop, or a few, so
/// fewer hops are better, as far as their links are cheap.
pub fn shift_radix(processes: u32) -> u32 {
    if processes <= 256 { 16 } else { 8 }
}

/// The largest radix, which that grid has in other rounds. It leaves room in [`MAX_LANES`] for the lane of merged entries.
pub const MAX_RADIX: u32 = 32;

/// The ways out of one hop. Their cursors sit in an array on the stack.
pub const MAX_LANES: usize = 64;

/// The units that one rank puts into one pass of an open round. A pass's buffers then stay in the second-level cache.
pub const PASS_UNITS: usize = 1 << 16;

/// A record counts as one unit for each so many bytes.
pub const UNIT_BYTES: usize = 32;

/// The units of a record.
pub fn units(record_bytes: usize) -> usize {
    record_bytes.div_ceil(UNIT_BYTES).max(1)
}

/// What one rank may send to one other at once in a pass: a little over twice an even share.
pub fn quota_units(processes: u32) -> usize {
    16 + 2 * PASS_UNITS / processes as usize
}

/// What a rank admits at a time of the lanes that exceed the quota. An even pass of wide records fits.
pub const WINDOW_UNITS: usize = PASS_UNITS + PASS_UNITS / 4;

/// Values follow a pass as a spread only if every rank has so many entries that cross, for each such pass of the route.
/// The bytes that a rank keeps for a spread are then within the bound on routing bytes.
pub const ENTRIES_PER_SPREAD: usize = 2;

/// Up to this many processes, the lanes of a post travel as frames of their own. Beyond it, routers merge them.
pub const MAX_DIRECT_POST_PROCESSES: u32 = 32;

/// The largest post of one rank. The offsets of its lanes then fit 32 bits.
pub const MAX_POST_BYTES: usize = 1 << 31;

/// The most sums and maxima of a post. Each router sends them to each of its neighbours.
pub const MAX_RIDERS: usize = 256;

/// A smaller post is given the room of one of this size, so that small traffic takes one exchange however uneven it is.
const LEAST_POST_BYTES: usize = 256 << 10;

/// What one rank may send to one other at once in a post: a little over twice an even share.
pub fn post_quota_bytes(post_bytes: usize, processes: u32) -> usize {
    512 + 2 * post_bytes.max(LEAST_POST_BYTES) / processes as usize
}

/// What a rank admits at a time of the lanes that exceed that quota, given the largest post of any rank.
pub fn post_window_bytes(post_bytes: usize) -> usize {
    post_bytes.max(LEAST_POST_BYTES) / 4 * 5
}

/// A spread's records are handed to the solver once so many bytes have come together, while they are in the cache.
pub const ARRIVING_BYTES: usize = 32 << 10;

/// Up to this size, the table that finds equal records has four buckets for each, which makes second tries rare.
pub const SPARSE_COMBINING_BUCKETS: usize = 1 << 14;

/// Under a radix that the solver has set, the different shifts that go straight to their partners. It covers the 271
/// generators of a 127-qubit heavy-hexagon lattice.
pub const DIRECT_SHIFTS: usize = 320;

/// Entries are packed, and handed to the solver, in blocks of this many.
pub const BLOCK: usize = 256;

/// An array up to this size stays in the second-level cache, so fetching ahead would only cost time.
pub const CACHED_BYTES: usize = 256 << 10;

/// How far ahead of its cursor a lane is fetched. A hop has more lanes than the hardware follows.
pub const LANE_AHEAD_BYTES: usize = 192;

/// The copies of a rank's frame in a spread that its router holds if the rank has no boxes. Otherwise it holds none.
pub const ROUTER_COPIES: usize = 2;

/// What a rank holds for each frame of an exchange, besides its payload.
pub const FRAME_STATE_BYTES: usize = 144;

/// A reduction of up to this size takes a whole group's values at once. A larger one is cut into slices of this size.
pub const SMALL_COLLECTIVE_BYTES: usize = 4 << 10;

/// Beyond this many, slices grow. More would add messages, and their holders already lie on all machines of a block.
pub const MAX_SLICES: usize = 64;

/// Up to so many slices cost a machine's link no more than their message does, so fewer hops are worth more bytes.
pub const MAX_TRADED_SLICES: usize = 8;

/// The groups that trade small results in one step. A further step costs about as much as four messages.
pub const REDUCING_RADIX: u32 = 8;

/// On more processes, each group would send 15 copies of its result or more. So a result of over the size below goes up the tree and
/// down again, which takes one more hop and two copies.
pub const MAX_TRADING_PROCESSES: u32 = 1024;
/// See [`MAX_TRADING_PROCESSES`].
pub const MAX_TRADED_BYTES: usize = 512;

/// A pass whose frames are larger than this in the mean does not send them early. Their bytes cost more than their
/// packets, and over loopback they would only leave the cache while they wait.
pub const EARLY_FRAME_BYTES: usize = 24 << 10;

/// A solver that takes this long between the halves of a replay is at work. All passes then travel meanwhile, which
/// costs their values two more copies.
pub const LOCAL_WORK_TIME: Duration = Duration::from_millis(1);

/// How long a rank with its own core polls before it sleeps. Waking an idle core takes about 0.2 ms.
pub const POLL_TIME: Duration = Duration::from_millis(2);

/// How often a rank that shares a core lets the others run before it sleeps. A small exchange is over by then, and
/// nobody has had to wake anybody. Among few ranks a turn comes round sooner, so it takes more of them.
pub fn crowded_yields(machine_ranks: usize) -> u32 {
    if machine_ranks <= 16 { 64 } else { 8 }
}

/// How often a rank that sleeps checks that its agent is still there.
pub const HOLD_CHECK: Duration = Duration::from_millis(500);

/// The journal that a rank may buffer between two cuts however small its state is, and the size of one read of it.
pub const JOURNAL_CHUNK_BYTES: usize = 64 << 10;

/// Scratch that would free no more than this is left as it is, which spares a system call.
pub const UNTRIMMED_BYTES: usize = 8 << 10;

/// A process keeps this much of the small mappings that it has freed, with no charge. A round's records fill it at about a
/// thousand, and then take as long as mapping them does.
pub const SPARE_BYTES: usize = 16 << 10;

/// About so much of what a small rank charges at its peak is never touched. Idle pages stay this far under that peak.
pub const UNTOUCHED_BYTES: u64 = 128 << 10;

/// Idle pages are freed so many bytes at a time, which spares system calls.
pub const LEAST_FREED_IDLE_BYTES: usize = 32 << 10;

/// An array that starts at this size gets huge pages, which spare random access its page-table misses.
pub const HUGE_FROM_START_BYTES: usize = 4 << 20;

/// An array that grows gets them only from here on, since it may then hold a huge page that it hardly uses.
pub const HUGE_WHEN_GROWN_BYTES: usize = 16 << 20;

/// The least growth of a rank's charge after which it sheds unused code again.
pub const SHED_CODE_STEP_BYTES: u64 = 64 << 10;

/// Of what a process has mapped in blocks before `main`, at least this much does not come back page by page.
pub const STARTING_CODE_BYTES: u64 = 768 << 10;

/// Code that is not yet resident when a process joins, and is by the time that it finishes.
pub const LATER_CODE_BYTES: u64 = 512 << 10;

/// A list of this many entries stores its length in bits, so that a reader can skip it without walking it.
pub const MEASURED_LIST_ENTRIES: usize = 4 * BLOCK;

/// A traced rank tells its agent of this many exchanges at once, which takes about 6 KiB.
pub const TRACE_BATCH: usize = 64;

/// A rank may hold one part in so many of its room and this much more without a charge, in code and small allocations. So
/// shelves cannot borrow that.
pub const UNCHARGED_PARTS: u64 = 64;
/// See [`UNCHARGED_PARTS`].
pub const UNCHARGED_BYTES: u64 = 768 << 10;

/// Of the room that a rank has never needed, shelves leave one part in so many. If they took it all, then under a fixed
/// budget the peak would stay the same when P doubles.
pub const UNLENT_PARTS: u64 = 4;

/// A shelf's strings move in volumes of this size, if it has so many bytes. Its writer holds one, and so does each reader.
/// Smaller ones would waste over a sixteenth in their last pages, and larger ones leave the cache.
pub fn volume_bytes(shelf_bytes: u64) -> u64 {
    (shelf_bytes / 64).clamp(32 << 10, 512 << 10)
}

/// Retained layers share a string of their shelf until it has so many records. Its entries in the indices take 20 bytes.
pub const LAYER_STRING_RECORDS: usize = 64;

/// Or so many bytes. A replay that comes to it out of order reads all of it.
pub const LAYER_STRING_BYTES: usize = 16 << 10;
