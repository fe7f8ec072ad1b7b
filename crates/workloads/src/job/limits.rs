//! The largest jobs that are read. Whether one fits in memory is a separate question, for the budget.

/// A job file is read whole. This is room for some two million short gates.
pub const FILE_BYTES: u64 = 128 << 20;

/// Terms of a `synthetic` job. It is over 10^12, and a count of all its contributions still fits a word.
pub const TERMS: u64 = 1 << 40;

/// Terms of a `pauli` job. A build has no more visits, and it is far from overflow when multiplied by a size in bytes.
pub const PAULI_TERMS: u64 = 1 << 46;

/// Layers of a `synthetic` job, or gates of a `pauli` job. Every process visits every layer.
pub const LAYERS: u64 = 1 << 24;

/// The window of a layer is at most 2^32 wide, so a larger spread would only shift it away.
pub const SPREAD: u64 = 32;

/// Evaluations in one job file. The ranks hold their results between them until the end.
pub const EVALUATIONS: u64 = 1 << 20;

/// A key takes two bits a qubit, so this is 16 KiB a term.
pub const QUBITS: u64 = 1 << 16;

/// Every machine holds the points, and the launcher the gradients. Each takes 8 MiB at this size.
pub const PARAMETERS: u64 = 1 << 20;

/// Gradient entries over all points. The whole result travels in one control message.
pub const GRADIENT_ENTRIES: u64 = 1 << 24;

/// Entries of an observable. Every process reads them all, to find its own.
pub const OBSERVABLE_ENTRIES: u64 = 1 << 24;

/// Factors that are written while Clifford gates are absorbed and Majorana strings spelt out, either of which can turn
/// a short file into strings on every qubit. The launcher holds them, at 8 bytes each.
pub const FACTORS: u64 = 1 << 27;

/// A job that can grow has room in its keys for every qubit, reached or not. At this size that adds 32 bytes to a term.
pub const GROWING_QUBITS: u64 = 1 << 10;

/// A pool's strings times the job's qubits. Every process holds three keys for each string, or 48 MiB at this size.
pub const POOL_QUBITS: u64 = 1 << 26;

/// Overlaps, OTOCs, states and weights at one point, over all of its circuits. Every process holds 64 bytes for each.
pub const READINGS: u64 = 1 << 20;

/// The gates of a block, of which every two must be shown to commute. A sixfold excitation has 2,048.
pub const BLOCK_GATES: u64 = 1 << 12;

/// The strings that are read between two looks at the free memory.
pub const BYTES_BETWEEN_LOOKS: usize = 1 << 20;
