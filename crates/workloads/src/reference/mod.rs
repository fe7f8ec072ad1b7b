//! Each job solved by its definition, in one process. Nothing here is shared with the workloads or the library.

mod blocks;
mod cap;
mod frame;
mod fresh;
#[cfg(test)]
pub(crate) mod losses;
mod pauli;
mod precise;
mod readouts;
mod synthetic;

use std::time::Instant;

use crate::answer::{Fresh, Results};
use crate::job::{Method, Values};
use crate::{Answer, Job};

/// An answer to check others against.
#[derive(Clone, Debug, PartialEq)]
pub struct Reference {
    /// The answer.
    pub answer: Answer,
    /// For each evaluation of an `f64` `synthetic` job: the larger of its two sums, over absolute values.
    /// Rounding errors are in proportion to it.
    pub scales: Vec<f64>,
}

/// The job does not fit in one process.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("the reference needs at least {need_bytes} bytes for this job")]
pub struct TooLarge {
    /// A lower bound.
    pub need_bytes: u64,
}

/// Solves a job, or gives up once it is clear that about `memory_bytes` will not do.
pub fn solve(job: &Job, memory_bytes: u64) -> Result<Reference, TooLarge> {
    let fits = |need_bytes| if need_bytes > memory_bytes { Err(TooLarge { need_bytes }) } else { Ok(()) };
    let mut clock = Clock { lap_started: Instant::now(), laps: Vec::new() };
    let mut scales = Vec::new();
    let (terms, results) = match job {
        Job::Synthetic(job) => {
            fits(synthetic::need_bytes(job))?;
            let layers = synthetic::Layers::new(job);
            let contributions = clock.lap(layers.contributions());
            let numbers = 0..job.evaluations;
            let results = match job.values {
                Values::U64 => {
                    let evaluations = numbers.map(|number| clock.lap(layers.evaluate(number).0)).collect();
                    Results::SyntheticU64 { contributions, evaluations }
                }
                Values::F64 => {
                    let evaluations;
                    (evaluations, scales) = numbers.map(|number| clock.lap(layers.evaluate(number))).unzip();
                    Results::SyntheticF64 { contributions, evaluations }
                }
            };
            (job.terms, results)
        }
        Job::Pauli(job) => {
            let (method, plain) = (job.additions.method, frame::without_cliffords(job));
            let circuit =
                clock.lap((method != Method::Afresh).then(|| pauli::Circuit::build(&plain, true, fits)).transpose()?);
            let mut counts = circuit.as_ref().map(|circuit| [circuit.terms(), circuit.pairs()]);
            let (mut replays, mut fresh) = (Vec::new(), Vec::new());
            for point in job.points() {
                let replayed = circuit.as_ref().map(|circuit| circuit.evaluate(point));
                if method == Method::Replayed {
                    replays.extend(replayed);
                } else {
                    let (found, own_counts) = fresh::propagate(job, point, fits)?;
                    fresh.push(Fresh { replayed, ..found });
                    counts.get_or_insert(own_counts);
                }
                clock.lap(());
            }
            let [terms, pairs] = counts.expect("a job has a point");
            match method {
                Method::Replayed => (terms, Results::Pauli { pairs, evaluations: replays }),
                _ => (terms, Results::Fresh { pairs, evaluations: fresh }),
            }
        }
    };
    let build_seconds = clock.laps.remove(0);
    Ok(Reference {
        answer: Answer {
            terms,
            results,
            build_seconds,
            evaluation_seconds: clock.laps,
            error_seconds: None,
            ladder: None,
        },
        scales,
    })
}

struct Clock {
    lap_started: Instant,
    laps: Vec<f64>,
}

impl Clock {
    /// Ends a lap, and hands on what it produced.
    fn lap<T>(&mut self, product: T) -> T {
        let started = std::mem::replace(&mut self.lap_started, Instant::now());
        self.laps.push((self.lap_started - started).as_secs_f64());
        product
    }
}

/// A sum that keeps what each addition rounded away, so its error does not grow with its length.
#[derive(Clone, Copy, Default)]
struct CarefulSum {
    sum: f64,
    lost: f64,
}

impl CarefulSum {
    fn of(summands: impl Iterator<Item = f64>) -> f64 {
        let mut sum = Self::default();
        summands.for_each(|summand| sum.add(summand));
        sum.total()
    }

    fn add(&mut self, summand: f64) {
        let sum = self.sum + summand;
        let taken = sum - self.sum;
        self.lost += (self.sum - (sum - taken)) + (summand - taken);
        self.sum = sum;
    }

    fn total(self) -> f64 {
        self.sum + self.lost
    }
}

#[cfg(test)]
mod tests;
