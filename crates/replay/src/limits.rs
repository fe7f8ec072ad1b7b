//! The bounds of the pruning and the replay. None depends on the budget or the machines, since they all shape the order of
//! arithmetic.

pub use hashferry_circuit::limits::{STAGE_GATES, WHOLE_PARAMETERS, fewer_if_wide};
pub use hashferry_packed::batch::BATCH;
use hashferry_packed::ways::Fork;

/// A pair whose arithmetic is a solver's own has a tag of so many bits.
pub const TAG_BITS: u32 = 16;

/// The visits that a small rank's replay takes through a stage together, unless one group has more. They take 100 to 250 KiB.
pub const BLOCK_VISITS: usize = 2048;

/// The pairs that a block of several groups may have, if it may have so many visits. The fullest block sets the size of a replay's
/// scratch, so larger blocks get fewer for each visit.
pub fn block_pairs(visits: usize) -> usize {
    visits + 3 * visits.min(BLOCK_VISITS)
}

/// A string of a shelf ends with the block that takes it to this size. The next one is then in the cache when its checksum is
/// verified, since unpacking fetches that far ahead.
pub const STRING_BYTES: usize = 4 << 10;

/// The answers of one string, which take up to 48 KiB.
pub const ANSWERS_PER_RUN: usize = 8192;

/// The pairs that a replay unpacks at a time, of a block with counts that has so many. A class of a few qubits has ten for each
/// visit, and all of them unpacked would double what its rank holds.
pub fn stretch_pairs(pairs: usize) -> usize {
    if Fork::Stretches.take(pairs > 8 * BLOCK_VISITS) { BLOCK_VISITS } else { pairs }
}

/// On many ranks, flows of more bytes a point are much of a rank's peak. They are given up between evaluations, when errors
/// and results need memory.
pub const SWOLLEN_FLOW_BYTES: u64 = 256 << 10;

/// A circuit with no more distinct angles than this gets a plan with counts. Each angle takes a pass over the flows.
pub const MOST_DISTINCT_ANGLES: usize = 8;

/// A plan stores the sums of up to so many kinds of rates. Each kind adds up to 10 bytes for each end and each output.
pub const MOST_KINDS_OF_RATES: usize = 4;

/// The visits of a replay's block, on a rank with so many terms in the mean. Each block makes tables that grow with the words,
/// so it shrinks only for keys four times as wide.
pub fn block_visits(own_terms: u64, words: usize) -> usize {
    let doublings = (own_terms / TERMS_PER_BLOCK_VISIT / BLOCK_VISITS as u64).clamp(1, 4).ilog2();
    fewer_if_wide(BLOCK_VISITS << doublings, words.div_ceil(4))
}

/// Larger blocks have longer runs, which gains a tenth. Their scratch may take a byte for each of the rank's terms.
const TERMS_PER_BLOCK_VISIT: u64 = 128;

/// A block pays for each stage that any of its outputs waits through, as much as for a hundred outputs. If those are more than
/// this, it goes by the visits of its rank's record and plan, and its scratch may take half a byte for each.
pub const FAR_WAIT_STAGES: usize = 16;

pub fn far_block_visits(own_visits: u64, words: usize) -> usize {
    block_visits(own_visits / 2, words)
}

/// A replay rounds values and adjoints to 0 below this. It scales the observable and the worths to a largest entry of
/// about 1, and no double has a tangent above 1e19, so what a derivative loses is below 1e-41.
pub const NEGLIGIBLE_IN_REPLAY: f64 = 1e-60;

/// Nothing is rounded away at a point whose negative rates could enlarge it so many times.
pub const MOST_GAIN_OF_NEGLIGIBLE: f64 = 1e20;

/// A rank's room for the scalings that it [sets aside](crate::Losses), at a byte or two each. Deep circuits have few. Shallow ones
/// have one for every two inputs, but their plans are small beside the terms that their builds have just freed.
pub fn set_aside_bytes(inputs: usize, own_terms: u64) -> usize {
    let spare_bytes = ((32 << 10) + 2 * own_terms as usize).saturating_sub(inputs);
    1024 + inputs / 32 + spare_bytes.min(2 * inputs)
}

/// A stage with no more pairs and visits than this takes less time on one rank than a round does between machines.
pub const SMALL_STAGE: u64 = 1 << 14;

/// Nor may a part of it that moves as one be larger than this. Narrow keys never come to it.
pub const LARGEST_LOT_BYTES: u64 = 32 * SMALL_STAGE;

/// A rank holds a small stage about four times over as it arrives, and then keeps a third of it, or all if keys are wide.
pub const LEAST_TURN_BYTES: u64 = 256 << 10;

/// The bytes of small stages that a rank takes before the next one does, after a build of so many terms. What it keeps of
/// them is less than its share of those terms took, which it has just freed.
pub fn turn_bytes(terms: u64, processes: u32) -> u64 {
    (64 * terms / u64::from(processes)).max(LEAST_TURN_BYTES)
}

/// So many ranks in a row are a *zone*, whatever the machines are. Of a lattice's values, 49% then leave a machine of 16
/// ranks, and 55% if outputs are counted by ranks alone.
pub const ZONE_RANKS: u32 = 16;

/// What a rank takes of a pass's groups, in units of the mean. With 1.1, 4% fewer values leave their machine.
pub const RANK_CAPACITY: f32 = 1.03;

/// What a rank packs for one pass of a stage's groups, after a build of so many terms. It holds that three times over.
pub fn move_bytes(terms: u64, processes: u32) -> usize {
    (2 * terms / u64::from(processes)).clamp(128 << 10, 1 << 20) as usize
}

/// A pass is not worth a post if a rank has fewer visits and pairs than this in the mean. Its groups stay where they are.
pub const LEAST_MOVED_WEIGHT: f32 = 16.0;

/// A group with more visits and pairs than this stays where the build has put it, on a rank that has so many in the pass. Such
/// groups are too few for a draw to keep the ranks even.
pub fn most_moved_weight(own_weight: u64) -> u32 {
    (own_weight / 32).max(BLOCK_VISITS as u64) as u32
}

/// Up to so many ranks, each stage adds up a table of the demand for all of them. It has 2 KiB at most.
pub const MOST_TABLED_RANKS: usize = 64;

/// On more, so many stages do after one that was worth it.
pub const TABLED_STAGES: u32 = 8;

/// Whether a stage has sent a rank so much more than the mean that a replay waits for it longer than a round takes. The groups
/// must also outweigh the table, so that its P squared bytes never grow past theirs.
pub fn is_worth_a_table(most_bytes: u64, mean_bytes: u64, processes: u64) -> bool {
    most_bytes > mean_bytes + mean_bytes / 2 + (48 << 10) && mean_bytes >= 8 * processes
}

/// The grades in which wishes for a rank are added up. Every rank holds those of all, so many ranks get fewer.
pub fn strengths(processes: u32) -> usize {
    (4096 / processes as usize).clamp(1, 8)
}

/// On more ranks than a zone, a replay runs from both ends at once, in half the rounds, if that takes no rank more than this:
/// under a fifth of what its inputs take. Ranks beyond the upper bound compute for longer than they wait for a round, and their two
/// layers might not fit one pass. See `journal/meeting-in-the-middle.md`.
pub fn most_meeting_bytes(inputs: usize) -> usize {
    (inputs + inputs / 2).clamp(256 << 10, 1 << 20)
}

/// With fewer rounds each way, it would gain nothing.
pub const LEAST_SHARED_ROUNDS: usize = 4;

/// A build is *deep and narrow* if its terms still fit the second cache after so many stages.
const LEAST_DEEP_STAGES: usize = 64;
const MOST_NARROW_TERMS: usize = 1 << 16;

pub fn is_deep_and_narrow(stages: usize, terms: u64, words: usize) -> bool {
    stages >= LEAST_DEEP_STAGES && terms <= fewer_if_wide(MOST_NARROW_TERMS, words) as u64
}

/// A rank whose record has fewer visits left than this frees its blocks' scratch after a stage whose plan has more bytes than
/// that. Beside a larger record the scratch does not count, and taking it again costs page faults. A deep and narrow build
/// keeps it too, since it would do that thousands of times: see `journal/bugs/the-kernels-peak-passes-the-budget.md`.
pub const FEW_VISITS: u64 = 1 << 18;
pub const LARGE_STAGE_BYTES: u64 = 4 << 10;

/// Such a rank frees each array of a block with more visits than this as soon as it is used up. All together, those of the
/// largest class take over 1 MiB.
pub fn large_block_visits(record_visits: u64) -> usize {
    if record_visits < FEW_VISITS { BLOCK_VISITS } else { usize::MAX }
}

/// What a replay may spend on windows that it need not read again, besides a quarter of its other memory.
pub const WINDOW_CACHE_BYTES: u64 = 256 << 10;

/// Or this much for each time that one of its stages needs a later one's window, if that is more. It takes about 200 stages
/// whose outputs all wait long, and reading their windows again and again would then take twenty times all other work.
pub const WINDOW_BYTES_PER_WAIT: u64 = 16;

/// The gates whose slopes a rank then sums at a time. Each such band takes a reduction for each band before it.
pub const BAND_GATES: usize = 4096;
