//! The memory that follows from a job's size: from its count, or from a bound that needs no build.

use hashferry::{Prediction, Sizes, Table, Traffic};

use super::circuit::Header;
use super::count::Count;
use super::found::cohorts;
use super::limits::{ANSWER_COPIES, ARRAYS, LANES, WINDOW_GATES};
use super::sweeps::Adjoint;
use super::window::Cell;
use crate::job::PauliJob;

const RESULTS: &str = "results";

/// The most that one rank has of each thing that memory grows with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Share {
    pub terms: f64,
    /// The ends of pairs, over all layers.
    pub ends: f64,
    /// In one layer of the build.
    pub asks: f64,
    /// Listed as able to ask, at one time.
    pub listed: f64,
    /// After pruning.
    pub kept_terms: f64,
    pub kept_ends: f64,
    /// In one layer.
    pub kept_pairs: f64,
}

impl Share {
    /// That of the fullest of so many ranks.
    pub fn of_count(count: &Count, processes: u32) -> Self {
        let [[terms, ends], [kept_terms, kept_ends]] =
            [&count.built, &count.kept].map(|spread| spread.fullest(processes).map(|load| load as f64));
        // A rank with more than its share of all ends is taken to have as much more of each layer.
        let part = |ends: f64, all: u64| (ends / all as f64).max(1.0 / f64::from(processes));
        let (built, kept) = (part(ends, count.built.total()[1]), part(kept_ends, count.kept.total()[1]));
        Self {
            terms,
            ends,
            asks: built * count.most_asks as f64,
            listed: built * count.most_listed as f64,
            kept_terms,
            kept_ends,
            kept_pairs: kept * count.most_kept_pairs as f64,
        }
    }

    /// A bound on the whole job, which no rank can pass however the keys fall.
    ///
    /// It is the lesser of two. One is every string that the gates could make, paired in every layer. The other holds
    /// because the sum of the squared coefficients never grows, which limits the terms that can pass the threshold.
    pub fn bound(job: &PauliJob, header: &Header) -> Self {
        let (entries, layers) = (job.observable.len() as f64, header.layers as f64);
        let strings = 4f64.powf(job.qubits.into()).min(entries * 2f64.powf(layers));
        let least = header.min_coefficient.unwrap_or(0.0);
        // Without a threshold this is not finite, and `min` then gives the other bound.
        let squares: f64 = job.observable.iter().map(|term| (term.coefficient / least).powi(2)).sum();
        let (pairs, most_asks) = (squares * header.squared_sines, strings.min(squares));
        let (terms, ends) = (strings.min(entries + pairs), (strings * layers).min(2.0 * pairs));
        let (asks, listed) = (most_asks.min(terms), terms.min(most_asks * (1 + WINDOW_GATES) as f64));
        Self { terms, ends, asks, listed, kept_terms: terms, kept_ends: ends, kept_pairs: asks }
    }

    /// The need at P processes, in whichever phase it is largest.
    pub fn need(&self, header: &Header, processes: u32) -> Prediction {
        let phases = self.phases(header, processes);
        let most = |field: fn(&Prediction) -> u64| phases.iter().map(field).max().unwrap_or(0);
        let (disk_bytes, journal_bytes) = (most(|phase| phase.disk_bytes), most(|phase| phase.journal_bytes));
        Prediction {
            disk_bytes,
            journal_bytes,
            ..phases.into_iter().max_by_key(Prediction::peak_bytes).unwrap_or_default()
        }
    }

    /// What evaluations take as they go, beyond what a rank holds before the first.
    pub fn later_bytes(&self, header: &Header, processes: u32) -> u64 {
        let [.., replay] = self.phases(header, processes);
        replay.part_bytes(Prediction::ROUNDS) + replay.part_bytes(RESULTS)
    }

    /// The build, the pruning, packing the pruned keys, and a replay.
    fn phases(&self, header: &Header, processes: u32) -> [Prediction; 4] {
        let (size, key_bytes) = (f64::from(processes), 8.0 * header.words as f64);
        // The library adds a margin for chance itself, so counts go in as if every rank were the fullest.
        let sizes = |terms: f64, ends: f64, pairs: f64, record_bytes: f64| Sizes {
            keys: (size * terms) as u64,
            layers: header.layers as u64,
            entries: (size * ends / 2.0) as u64,
            tag_bits: 2,
            largest_round: (size * pairs) as u64,
            record_bytes: record_bytes as u64,
            value_bytes: 2 * 8,
            traffic: Traffic::Shifts { distinct: header.distinct_gates as u64 },
            fixed_bytes: header.table_bytes(processes) + Prediction::page_ends_bytes(ARRAYS),
            ..Sizes::default()
        };
        let phase = |sizes: Sizes, rewritten_bytes: f64, parts: &[(&str, f64)]| {
            let mut prediction = sizes.predict(processes);
            prediction.parts.extend(parts.iter().map(|&(name, bytes)| (name.to_owned(), with_huge_pages(bytes))));
            prediction.parts.retain(|&(_, bytes)| bytes > 0);
            let own_bytes: f64 = parts.iter().map(|(_, bytes)| bytes * size).sum();
            prediction.disk_bytes = prediction.disk_bytes.saturating_add(own_bytes as u64);
            // The journal holds up to half of what an image rewrites: the values, a point and a gradient.
            prediction.journal_bytes = (rewritten_bytes / 2.0 + 8.0 * header.parameters as f64) as u64;
            prediction
        };
        let Self { terms, ends, asks, kept_ends, kept_pairs, .. } = *self;
        let kept_terms = self.kept_terms + (LANES * (1 + cohorts(terms.min(u32::MAX.into()) as usize))) as f64;
        let listed = Prediction::fullest_share((size * self.listed) as u64, processes) as f64;
        let index_bytes = Table::bytes_per_key(header.words) as f64 - key_bytes;
        let results_bytes = 8.0 * header.points as f64 * header.result_row() as f64;
        let pruned_keys = ("pruned keys", kept_terms * key_bytes);
        let build_values = terms * (size_of::<Cell>() as f64 + 0.125) + listed * 12.0;
        let replay_values = kept_terms * size_of::<Adjoint>() as f64;
        [
            phase(
                sizes(terms, ends, asks, key_bytes + 8.0),
                build_values,
                &[("keys", terms * key_bytes), ("index", terms * index_bytes), ("values", build_values)],
            ),
            phase(
                sizes(terms, ends + kept_ends, asks, 0.0),
                0.0,
                &[("keys", terms * key_bytes), ("renumbering", terms * 4.125 + kept_terms * 4.0)],
            ),
            phase(
                sizes(kept_terms, kept_ends, 0.0, 0.0),
                0.0,
                &[("keys", terms * key_bytes + kept_terms * 4.125), pruned_keys],
            ),
            phase(
                sizes(kept_terms, kept_ends, kept_pairs, 0.0),
                replay_values,
                &[
                    pruned_keys,
                    ("values", replay_values),
                    ("saved values", kept_ends * 8.0),
                    (RESULTS, results_bytes * (1 + ANSWER_COPIES) as f64),
                ],
            ),
        ]
    }
}

/// An array that has grown large may hold one huge page more than it uses.
fn with_huge_pages(bytes: f64) -> u64 {
    (bytes + (bytes / 8.0).min((2 << 20) as f64)) as u64
}
