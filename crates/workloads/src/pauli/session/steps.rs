//! The steps that a job has grown by and the answers that it has given, and the notes in which commits hold them.
//!
//! The notes are a run of records. Each is a [`Question`] and an [`Entry`] in postcard, and then the terms and the pairs of
//! the job's latest circuit as little-endian `u64`s, which the ranks read from the last.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::orders::{Found, NotesName};
use crate::answer::{Capping, Errors, Reading};
use crate::job::{Side, Step};
use crate::pauli::operator::OperatorName;

pub const COUNTS_BYTES: usize = 16;

/// A point is recorded while those since the last step take less than this, which is about a thousand plain values. So
/// an input that is run again need not take the terms elsewhere, and a long scan does not fill the ranks.
const POINT_BYTES_PER_STEP: usize = 64 << 10;

/// The terms and the pairs, from the end of the notes.
pub fn last_counts(bytes: [u8; COUNTS_BYTES]) -> [u64; 2] {
    let counts = u128::from_le_bytes(bytes);
    [counts as u64, (counts >> 64) as u64]
}

/// What an answer is to.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    pub steps: usize,
    /// The digest of a point that is not the job's `parameters`.
    pub point: Option<u64>,
}

pub struct Record {
    pub question: Question,
    /// The step that this is the first answer for, and the mark of the input that made it.
    pub step: Option<(Step, u64)>,
    pub found: Found,
}

/// The rest of a [`Record`], as it is stored. Only earlier versions wrote the first six.
#[derive(Serialize, Deserialize)]
enum Entry {
    BareAnswer(BareFound),
    BareStep(Step, u64, BareFound),
    PlainAnswer(PlainFound),
    PlainStep(Step, Option<Side>, u64, PlainFound),
    ReadAnswer(ReadFound),
    ReadStep(Step, Option<Side>, Vec<Range<usize>>, u64, ReadFound),
    Answer(Found),
    Step(Step, Option<Side>, Vec<Range<usize>>, u64, Found),
}

/// A [`Found`] with no errors.
#[derive(Serialize, Deserialize)]
struct BareFound(f64, f64, Vec<f64>, Vec<f64>, u64, u64, Option<OperatorName>);

/// One with its errors and its mark of earlier rules, and no readings.
#[derive(Serialize, Deserialize)]
struct PlainFound(BareFound, Option<Errors>, bool);

/// One with its readings and its capping too, and no estimate.
#[derive(Serialize, Deserialize)]
struct ReadFound(PlainFound, Vec<Reading>, Option<Capping>);

impl Record {
    fn of(question: Question, entry: Entry, earlier_rules: bool) -> Self {
        let complete = |BareFound(value, dropped, values, slopes, terms, pairs, operator)| Found {
            value,
            dropped,
            values,
            slopes,
            terms,
            pairs,
            operator,
            earlier_rules,
            ..Found::default()
        };
        let plain = |PlainFound(bare, errors, earlier_rules)| Found { errors, earlier_rules, ..complete(bare) };
        let read = |ReadFound(found, readings, capping)| Found { readings, capping, ..plain(found) };
        let (step, found) = match entry {
            Entry::BareAnswer(found) => (None, complete(found)),
            Entry::BareStep(step, mark, found) => (Some((step, mark)), complete(found)),
            Entry::PlainAnswer(found) => (None, plain(found)),
            Entry::PlainStep(step, at, mark, found) => (Some((Step { at, ..step }, mark)), plain(found)),
            Entry::ReadAnswer(found) => (None, read(found)),
            Entry::ReadStep(step, at, blocks, mark, found) => (Some((Step { at, blocks, ..step }, mark)), read(found)),
            Entry::Answer(found) => (None, found),
            Entry::Step(step, at, blocks, mark, found) => (Some((Step { at, blocks, ..step }, mark)), found),
        };
        Self { question, step, found }
    }

    fn entry(&self) -> Entry {
        match (&self.step, self.found.clone()) {
            (None, found) => Entry::Answer(found),
            (Some((step, mark)), found) => Entry::Step(step.clone(), step.at, step.blocks.clone(), *mark, found),
        }
    }
}

/// The launcher's copy of the notes. They are sent again if a restart has lost them.
#[derive(Default)]
pub struct Notes {
    pub bytes: Vec<u8>,
    hasher: blake3::Hasher,
    /// The mark of the answers that were stored without one.
    pub earlier_rules: bool,
    answers: HashMap<Question, Found>,
    pub steps: usize,
    /// The terms and the pairs of the latest circuit.
    pub counts: [u64; 2],
    point_bytes: usize,
}

impl Notes {
    /// Takes in more bytes, and returns their steps. `None` unless they are whole records.
    pub fn extend(&mut self, mut bytes: &[u8]) -> Option<Vec<(Step, u64)>> {
        let mut steps = Vec::new();
        self.bytes.extend_from_slice(bytes);
        self.hasher.update(bytes);
        while !bytes.is_empty() {
            let ((question, entry), rest) = postcard::take_from_bytes(bytes).ok()?;
            let Record { step, found, .. } = Record::of(question, entry, self.earlier_rules);
            let (counts, rest) = rest.split_first_chunk()?;
            self.point_bytes = if step.is_some() { 0 } else { self.point_bytes + bytes.len() - rest.len() };
            (self.counts, bytes) = (last_counts(*counts), rest);
            self.steps = self.steps.max(question.steps);
            self.answers.insert(question, found);
            steps.extend(step);
        }
        Some(steps)
    }

    /// Whether the named notes are these with `more` after them, or a beginning of that.
    pub fn continue_from(&self, theirs: NotesName, more: &[u8]) -> bool {
        let (mut hasher, rest) = match (theirs.bytes as usize).checked_sub(self.bytes.len()) {
            Some(further) => (self.hasher.clone(), more.get(..further)),
            None => (blake3::Hasher::new(), self.bytes.get(..theirs.bytes as usize)),
        };
        rest.is_some_and(|rest| NotesName::of(hasher.update(rest)) == theirs)
    }

    pub fn answer(&self, question: Question) -> Option<&Found> {
        self.answers.get(&question)
    }

    /// The bytes that would add a record. There are none if it is known, or is of a point that has no room.
    pub fn encode(&self, record: &Record) -> Vec<u8> {
        let (Record { question, found, .. }, is_full) = (record, self.point_bytes >= POINT_BYTES_PER_STEP);
        if self.answers.contains_key(question) || (question.point.is_some() && is_full) {
            return Vec::new();
        }
        let is_latest = question.point.is_none() && question.steps >= self.steps;
        let counts = if is_latest { [found.terms, found.pairs] } else { self.counts };
        let mut bytes = postcard::to_stdvec(&(question, record.entry())).expect("plain data serialises");
        bytes.extend(counts.into_iter().flat_map(u64::to_le_bytes));
        bytes
    }
}
