//! Overlaps, OTOCs, product states and weights: sums over a rank's own terms, at each stop and at the end.
//!
//! What they ask about stays in the payload. A rank takes its terms past one piece of that at a time.

mod overlaps;
mod paulis;
mod squares;
mod states;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use hashferry::{Budget, Buffer, OwnTerms, Reservation, Result, Stop, World};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use self::paulis::Paulis;
use super::strings::{Basis, WORD_QUBITS};
use crate::answer::{Passed, Reading};
use crate::job::{Factor, PauliJob};

/// What a rank holds of each sum at each stop, and of the stop itself: in the propagation, its result, and the answer.
pub const SUM_BYTES: u64 = 64;
pub const STOP_BYTES: u64 = 512;

/// How the readouts lie in the payload. Its rows are the overlaps' strings, then the OTOCs', and then the states.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contents {
    /// See [`Readouts::counts`](crate::job::Readouts::counts).
    counts: [usize; 4],
    /// Those of all overlaps.
    strings: usize,
    /// For each overlap, the root of the sum of its coefficients' squares.
    lengths: Vec<f64>,
    /// Those that keys have room for.
    qubits: usize,
    basis: Basis,
}

impl Contents {
    /// With the rows. Keys have room for these qubits, and no term has a factor on another.
    pub fn new(job: &PauliJob, qubits: &[u32], basis: Basis) -> (Self, Vec<u64>) {
        let (wanted, mut rows) = (&job.additions.readouts, Vec::new());
        let lengths =
            wanted.overlaps.iter().map(|terms| terms.iter().map(|term| term.coefficient).fold(0.0, libm::hypot));
        let (counts, lengths) = (wanted.counts(job.qubits), lengths.collect());
        let mut contents = Self { counts, strings: 0, lengths, qubits: qubits.len(), basis };
        let (words, place) = (contents.words(), |factor: &Factor| qubits.binary_search(&factor.qubit).ok());
        let key = |string: &[Factor]| paulis::key(words, string.iter().filter_map(|own| Some((place(own)?, own.axis))));
        for (number, terms) in wanted.overlaps.iter().enumerate() {
            for term in terms.iter().filter(|term| term.pauli.iter().all(|factor| place(factor).is_some())) {
                overlaps::push_row(&mut rows, number, term.coefficient, &key(&term.pauli));
                contents.strings += 1;
            }
        }
        rows.extend(wanted.otocs.iter().flat_map(|string| key(string)));
        for state in &wanted.states {
            rows.extend(qubits.iter().flat_map(|&qubit| state[qubit as usize].map(f64::to_bits)));
        }
        (contents, rows)
    }

    fn words(&self) -> usize {
        self.qubits.div_ceil(WORD_QUBITS as usize).max(1)
    }
}

/// Rows of one length, in the payload.
struct Rows<'a> {
    of: &'a Readouts,
    start: u64,
    count: usize,
    words: usize,
}

impl Rows<'_> {
    /// Those that come next.
    fn followed_by(&self, count: usize, words: usize) -> Self {
        Self { of: self.of, start: self.start + (8 * self.count * self.words) as u64, count, words }
    }

    /// Visits them back to back, at most so many at a time, with their count.
    fn each_piece(&self, most: usize, visit: &mut dyn FnMut(&[u64], usize) -> Result<()>) -> Result<()> {
        let mut piece = Buffer::<u64>::zeroed(&self.of.budget, most.min(self.count) * self.words)?;
        for first in (0..self.count).step_by(most) {
            let count = most.min(self.count - first);
            let piece = &mut piece[..count * self.words];
            self.of.file.read_exact_at(piece.as_mut_bytes(), self.start + (8 * first * self.words) as u64)?;
            visit(piece, count)?;
        }
        Ok(())
    }
}

pub struct Readouts {
    contents: Contents,
    /// Where the rows lie.
    file: Arc<File>,
    start: u64,
    budget: Budget,
    /// Which of the job's points is being propagated.
    point: AtomicUsize,
    _memory: Reservation,
}

impl Readouts {
    /// `None` for a job with neither readouts nor stops.
    pub fn new(
        world: &World,
        contents: Contents,
        stops: usize,
        (file, start): (Arc<File>, u64),
    ) -> Result<Option<Self>> {
        let (sums, budget) = (contents.counts.iter().sum::<usize>() as u64, world.budget().clone());
        if sums == 0 && stops == 0 {
            return Ok(None);
        }
        let _memory = budget.reserve((stops as u64 + 1) * (sums * SUM_BYTES + sums.min(1) * STOP_BYTES))?;
        Ok(Some(Self { contents, file, start, budget, point: 0.into(), _memory }))
    }

    pub fn begin_point(&self, number: usize) {
        self.point.store(number, Relaxed);
    }

    /// Sorts the sums into their lists, and gives them their errors.
    pub fn complete(&self, hashferry::Reading { sums, distance }: &hashferry::Reading) -> Reading {
        let mut rest = &sums[..];
        let numbers = self.contents.counts.map(|count| rest.split_off(..count).expect("all were read").to_vec());
        let [overlaps, otocs, states, weights] = &numbers;
        let of_squares = |sum: f64| distance.of_squares(sum) + squares::ROUNDING * sum;
        // No gate changes the constant.
        let of_weight = |(weight, &sum)| if weight == 0 { squares::ROUNDING * sum } else { of_squares(sum) };
        let mut errors: [Vec<f64>; 4] = [
            overlaps.iter().zip(&self.contents.lengths).map(|(&sum, &own)| distance.of_overlap(sum, own)).collect(),
            otocs.iter().map(|sum| 4.0 * of_squares(sum / 4.0)).collect(),
            states.iter().map(|&sum| distance.of_expectation(sum, self.contents.qubits)).collect(),
            weights.iter().enumerate().map(of_weight).collect(),
        ];
        errors.iter_mut().flatten().for_each(|error| *error = error.min(f64::MAX));
        Reading { numbers, errors }
    }
}

impl hashferry::Readout for Readouts {
    fn has_sums(&self) -> bool {
        self.contents.counts != [0; 4]
    }

    fn sums(&self, terms: OwnTerms<'_>) -> Result<Vec<f64>> {
        let Contents { counts: [overlaps, otocs, states, weights], strings, qubits, basis, .. } = self.contents;
        let terms = Paulis { terms, basis, words: self.contents.words() };
        let strings = Rows { of: self, start: self.start, count: strings, words: overlaps::HEAD_WORDS + terms.words };
        let otocs = strings.followed_by(otocs, terms.words);
        let mut sums = overlaps::sums(overlaps, &strings, terms)?;
        sums.extend(squares::otocs(&otocs, terms)?);
        sums.extend(states::sums(&otocs.followed_by(states, 3 * qubits), terms)?);
        sums.extend(squares::weights(weights, terms)?);
        Ok(sums)
    }

    fn passed(&self, world: &mut World, Stop { number, value, error, reading }: Stop<'_>) -> Result<()> {
        if world.rank() > 0 {
            return Ok(());
        }
        let (point, reading) = (self.point.load(Relaxed), reading.map(|reading| self.complete(reading)));
        let value_error = error.unwrap_or(f64::MAX);
        let passed = Passed { point, cut: number, value, value_error, reading };
        hashferry::engine::report_interim(world, postcard::to_stdvec(&passed).expect("plain numbers serialise"))
    }
}
