//! What the launcher orders in a dialogue, and what the ranks report. Any order may be carried out twice, or reach
//! ranks that have gone back to a commit, or to the start.

use serde::{Deserialize, Serialize};

use super::renaming::Renaming;
use crate::answer::{Capping, Errors, Estimate, Reading};
use crate::job::ErrorFields;
use crate::pauli::operator::OperatorName;

/// The most bytes of notes in one order or report.
pub const NOTES_AT_ONCE: usize = 32 << 10;

/// Names all of some notes. Two runs of one job, or a folder and its backup, may have different notes of one length.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct NotesName {
    pub bytes: u64,
    digest: [u8; 16],
}

impl NotesName {
    pub fn of(notes: &blake3::Hasher) -> Self {
        Self { bytes: notes.count(), digest: *notes.finalize().as_bytes().first_chunk().expect("it has 32 bytes") }
    }
}

/// All that a job with no gradient gives at one point. Commits hold it, so a new field takes a new kind of record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Found {
    /// The observable's expectation.
    pub value: f64,
    /// The root of what truncation took from the sum of the coefficients' squares.
    pub dropped: f64,
    /// One for each of the job's cuts.
    pub values: Vec<f64>,
    /// One for each candidate of its pool.
    pub slopes: Vec<f64>,
    /// Those that end above `min_coefficient`.
    pub terms: u64,
    /// Over all gates.
    pub pairs: u64,
    /// What the operator's files are stamped with, if the job writes them.
    pub operator: Option<OperatorName>,
    /// Unless the job leaves them out.
    pub errors: Option<Errors>,
    /// An earlier release has found it, under other rules of truncation than today's.
    pub earlier_rules: bool,
    /// See [`Fresh::readings`](crate::answer::Fresh::readings).
    pub readings: Vec<Reading>,
    /// If the job has `max_terms`.
    pub capping: Option<Capping>,
    /// That of the value, if the job asks for it.
    pub estimate: Option<Estimate>,
}

impl Found {
    /// Whether no number has overflowed.
    pub fn is_finite(&self) -> bool {
        [self.value, self.dropped].iter().chain(&self.values).chain(&self.slopes).all(|number| number.is_finite())
            && self.readings.iter().all(Reading::is_finite)
    }
}

/// Some gates, as the library's circuit.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    pub name: u64,
    pub after: After,
    /// It comes before the gates.
    pub renaming: Option<Renaming>,
    pub circuit: Vec<u8>,
    pub whole: Whole,
    /// How many of the series' values come before this part, and the numbers of its gates at which it has more.
    pub stops: (usize, Vec<usize>),
}

/// What holds for all gates of a circuit, and so for each of its parts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Whole {
    pub gain: f64,
    /// See [`Strings`](crate::pauli::strings::Strings).
    pub all_zeros_ask: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum After {
    /// The job's own gates.
    Own,
    /// The part has an observable of its own.
    Nothing,
    Part(u64),
}

/// Recaps store some of these, so a new one goes last.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Report some of the notes.
    Recall { start: u64 },
    /// Pass a part, or the job's own gates, at the request's point. Then read the terms, if those gates are the last.
    Pass { part: Option<Part>, is_last: bool },
    /// Replace the end of the notes, if they were the `judged` ones when the terms were read. With the last bytes, commit
    /// what was read and put its operator in place.
    Keep { judged: NotesName, start: u64, bytes: Vec<u8>, is_last: bool },
    /// Say whether these files are in place.
    FindOperator(OperatorName),
    /// Commit without the notes from `start` on, if they end at `end`, and with `tail`. Others are another launcher's.
    Forget { start: u64, end: u64, tail: Vec<u8> },
    /// In a recap: replace the end of the notes.
    Restore { start: u64, bytes: Vec<u8> },
    /// Propagate this circuit in place of the job's, at the request's point, and keep nothing of it.
    Other { circuit: Vec<u8>, all_zeros_ask: bool },
    /// In a recap: note that the answers which were stored without a mark follow earlier rules.
    RestoreEarlierRules,
    /// End with these terms and pairs. It gets no answer, so ranks that restart without their notes are given it again.
    Finish([u64; 2]),
}

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "there is one at a time")]
pub enum Report {
    Done,
    Notes {
        bytes: Vec<u8>,
        whole: NotesName,
        /// The job's own settings, which a client's job file need not share.
        errors: ErrorFields,
        has_lost_steps: bool,
        /// Whether the answers that were stored without a mark follow earlier rules.
        earlier_rules: bool,
    },
    /// Nothing of it is committed yet.
    Read {
        found: Found,
        notes: NotesName,
    },
    /// The terms have not passed what the part follows. They are in this part, if any.
    Elsewhere(Option<u64>),
    /// There is no such operator, or nothing has been read since the last restart, or not beside those notes.
    Missing,
    /// From the launcher itself: the order has outgrown the budget, and the ranks are back at their last commit.
    TooLarge(String),
    /// The order does not decode.
    Malformed,
}
