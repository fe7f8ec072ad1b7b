//! The propagator's bounds. None depends on the budget or the machines, since they all shape the order of arithmetic.

use hashferry_circuit::Circuit;
pub use hashferry_circuit::limits::{BLOCK_TERMS, STAGE_GATES, WHOLE_PARAMETERS, fewer_if_wide};
pub use hashferry_packed::batch::BATCH;
pub use hashferry_replay::limits::{ZONE_RANKS, is_deep_and_narrow};

/// A stage is cut short once a class holds more than one in so many of all terms, and more than the least below.
const CLASS_SHARE: u64 = 1 << 15;
const LEAST_CLASS_LIMIT: u64 = 5120;

/// Or more than one in so many of a rank's terms. A term takes about eight times as much in a block as it does at rest.
const CLASS_SHARE_OF_A_RANK: u64 = 64;

/// A stage is cut short before its terms are sent, if a sample shows a class of so many times that limit.
pub const FLOOD_CLASSES: f64 = 4.0;

/// Terms that are 0 are filed from the first stage at which they are one row in so many. Until then they cost less as rows
/// than the questions about every new term would.
pub const FILED_ONE_IN: u64 = 8;

/// The rows of wider keys leave out their empty words. That saves 9 of 30 bytes on a chain of 400 qubits.
pub const MOST_PLAIN_WORDS: usize = 8;

/// A sweep looks at keys by planes only if they have at most so many words, and if the rank has rows enough to pay for the
/// tables. Either way gives the same bits.
pub const MOST_PLANED_WORDS: usize = MOST_PLAIN_WORDS;
pub const LEAST_PLANED_ROWS: usize = 8192;

/// The same for matrices, which a processor with Galois-field instructions uses in their place.
pub const MOST_MATRIX_WORDS: usize = 32;
pub const LEAST_MATRIX_ROWS: usize = 512;

/// Every so many stages, a rank frees the scratch that they have not used. Freeing it after each would cost a fifth of a
/// build's time in page faults.
pub const AGING_STAGES: usize = 4;

/// On many ranks, each frees its scratch after every step of a stage. That saves an eighth of its peak for a tenth more
/// computing, and such a job mostly waits for the network.
pub fn is_lean(processes: u32) -> bool {
    processes > 64
}

/// What a rank sends in a pass of a build with so many terms. It holds that about three times over. On many ranks a pass
/// takes long, and its memory is freed before the blocks run, so nearly every stage gets by with one.
pub fn pass_bytes(terms: u64, processes: u32) -> usize {
    let own_terms = terms / u64::from(processes);
    if is_lean(processes) {
        (12 * own_terms).clamp(256 << 10, own_terms.clamp(1 << 20, 16 << 20)) as usize
    } else {
        (4 * own_terms).min((own_terms / 2).max(256 << 10)).clamp(128 << 10, 1 << 20) as usize
    }
}

/// What a rank sends in a pass of a resize. It holds that up to four times over, and none of a stage's scratch.
pub fn resize_pass_bytes(terms: u64, processes: u32) -> usize {
    (2 * terms / u64::from(processes)).clamp(64 << 10, if is_lean(processes) { 8 << 20 } else { 1 << 20 }) as usize
}

/// What the rows of a stage's pass may take, on a rank with so many terms. Notices land in the memory that they have left, but rows
/// are held twice more meanwhile.
pub fn pass_row_bytes(own_terms: usize, processes: u32) -> usize {
    if is_lean(processes) { (4 * own_terms).max(128 << 10) } else { usize::MAX }
}

/// A lane of up to this size never waits for its owner to have room, which takes two more exchanges. On many ranks, the rows
/// of one class are far over an even share. The survey has shown that no rank is flooded.
pub fn prompt_lane_bytes(processes: u32) -> usize {
    if is_lean(processes) { 32 << 10 } else { 0 }
}

/// The terms that a block should come to, if the algebra asks for so many, on a rank with so many of its own.
pub fn block_terms(asked: usize, own_terms: u64, words: usize) -> usize {
    fewer_if_wide(asked.max((own_terms as usize / 256).min(4 * BLOCK_TERMS)), words)
}

/// Two slots of a block are read as one number.
const MOST_CLASS_LIMIT: u64 = 1 << 24;

/// The terms that a class may hold, in a build that has so many. One gate makes classes of two.
pub fn class_limit(terms: u64, processes: u32, words: usize) -> u64 {
    let share = CLASS_SHARE.max(CLASS_SHARE_OF_A_RANK * u64::from(processes));
    (terms / share).clamp(fewer_if_wide(LEAST_CLASS_LIMIT as usize, words).max(16) as u64, MOST_CLASS_LIMIT)
}

/// A class that outgrows that limit shortens the next stage, but its own is given up only past this size. Its block then
/// takes a few bytes for each of a rank's terms.
pub fn class_room(terms: u64, processes: u32, words: usize) -> u64 {
    (fewer_if_wide((terms / u64::from(processes) / 32) as usize, words) as u64)
        .max(class_limit(terms, processes, words))
}

/// The usual class would be several ranks' share of a deep and narrow build, and all others would wait for it. So it aims at
/// half of one share, but no lower than this. See `journal/deep-and-narrow.md`.
const LEAST_NARROW_CLASS: u64 = 512;

pub fn narrow_class_limit(terms: u64, processes: u32, words: usize) -> u64 {
    let usual = class_limit(terms, processes, words);
    // If all terms fit a usual class, no stage is cut short, and a smaller one would make several times as many.
    if terms <= usual { usual } else { (terms / u64::from(processes) / 2).max(LEAST_NARROW_CLASS).min(usual) }
}

/// The pairs of a block, for each term that it may have. A class of a few qubits has 32, and on many ranks those would be most of
/// what its rank holds. On a few, the longer stages are worth more.
pub fn pairs_per_term(processes: u32) -> usize {
    if is_lean(processes) { 8 } else { STAGE_GATES }
}

/// The build rounds a coefficient to 0 below this share of `min_coefficient`, which is four units in its last place.
/// The cosine of a Clifford angle takes a typical coefficient below it, and the term then need not travel.
pub const NEGLIGIBLE_IN_BUILD: f64 = 4.0 * f64::EPSILON;

/// Nothing is rounded so if negative rates could enlarge it by more than this, which would take it past the tolerance.
pub fn keeps_faint_terms(gain: f64) -> bool {
    gain > 1e3
}

/// A contribution must exceed `min_coefficient` by this share of it. Angles such as π/4 make many that equal a round
/// cut-off but for rounding, which depends on P. The margin is far over that rounding, and puts the edge at no round number.
pub const TIE_MARGIN: f64 = 1e-9;

/// Under `max_terms`, sizes up to this share of the observable's largest, 2^-44, are taken for 0. A sum that cancels leaves
/// less, and whether it leaves anything depends on P.
pub const DUST: f64 = 256.0 * f64::EPSILON;

/// Under `max_terms`, the rows past which a rank gives up a stage. A term that a quarter turn moves has two until the next
/// sweep, and a small share may come as a few large classes.
pub fn capped_rows(max_terms: u64, processes: u32, words: usize) -> u64 {
    let classes = 2 * FLOOD_CLASSES as u64 * class_limit(max_terms, processes, words);
    (2 * max_terms.div_ceil(processes.into()) + classes).min(2 * max_terms)
}

/// A recorded build shrinks larger coefficients to about this, 2^900, so that no sum of them overflows.
pub const LARGEST_UNIT_IN_BUILD: f64 = f64::from_bits((1023 + 900) << 52);

/// The points of one pass fill a vector.
pub const MOST_POINTS: usize = 8;

/// What the build and the pruning weigh in the progress display, against an evaluation.
pub const BUILD_WORK: f64 = 5.0;
pub const PRUNE_WORK: f64 = 2.0;

/// What a rank holds outside of its buffers: the circuit, a few windows, and the tables on its stack.
pub fn table_bytes(circuit: &Circuit, processes: u32) -> u64 {
    let words = circuit.words() as u64;
    circuit.memory_bytes() + (96 << 10) + (4 << 10) * words + 4 * u64::from(processes)
}
