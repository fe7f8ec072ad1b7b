//! A workload's answer.

use std::time::Instant;

use hashferry_workloads::Answer;
use hashferry_workloads::answer::{self, Expectation, Fresh, Outcome};
use serde::Serialize;

use super::{Count, Report, Table};
use crate::error::{Result, failed};

/// The most gradient entries, and the most times, that a table shows. JSON has them all.
const LISTED: usize = 8;

#[derive(Serialize)]
pub struct Results {
    terms: u64,
    #[serde(flatten)]
    count: Interactions,
    evaluations: Vec<Evaluation>,
    #[serde(skip_serializing_if = "Option::is_none")]
    operator: Option<String>,
}

/// As its files are stamped.
pub fn operator_name(name: u64) -> String {
    format!("{name:016x}")
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
enum Interactions {
    Contributions(u64),
    Pairs(u64),
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Evaluation {
    /// As text, since many JSON readers round whole numbers above 2^53.
    Exact {
        value: String,
        adjoint: String,
    },
    Rounded {
        value: f64,
        adjoint: f64,
        #[serde(skip_serializing_if = "Option::is_none")]
        scale: Option<f64>,
    },
    Pauli(Expectation),
    Checked {
        #[serde(flatten)]
        replayed: Expectation,
        fresh_value: f64,
        dropped: f64,
    },
    Afresh {
        value: f64,
        dropped: f64,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        values: Vec<f64>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        slopes: Vec<f64>,
    },
}

impl From<Outcome> for Evaluation {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Replayed(expectation) => Self::Pauli(expectation),
            Outcome::Fresh(Fresh { value, dropped, replayed: Some(replayed), .. }) => {
                Self::Checked { replayed, fresh_value: value, dropped }
            }
            Outcome::Fresh(Fresh { value, dropped, values, slopes, .. }) => {
                Self::Afresh { value, dropped, values, slopes }
            }
        }
    }
}

impl Results {
    /// `scales` are the reference's, and may be left empty. An answer that overflowed is an error.
    pub fn new(answer: &Answer, scales: &[f64]) -> Result<Self> {
        let (count, evaluations): (_, Vec<_>) = match &answer.results {
            answer::Results::SyntheticU64 { contributions, evaluations } => {
                let evaluations = evaluations
                    .iter()
                    .map(|sums| Evaluation::Exact { value: sums.value.to_string(), adjoint: sums.adjoint.to_string() });
                (Interactions::Contributions(*contributions), evaluations.collect())
            }
            answer::Results::SyntheticF64 { contributions, evaluations } => {
                let evaluations = evaluations.iter().enumerate().map(|(number, sums)| Evaluation::Rounded {
                    value: sums.value,
                    adjoint: sums.adjoint,
                    scale: scales.get(number).copied(),
                });
                (Interactions::Contributions(*contributions), evaluations.collect())
            }
            answer::Results::Pauli { pairs, evaluations } => {
                (Interactions::Pairs(*pairs), evaluations.iter().cloned().map(Evaluation::Pauli).collect())
            }
            answer::Results::Fresh { pairs, evaluations } | answer::Results::Written { pairs, evaluations, .. } => {
                (Interactions::Pairs(*pairs), evaluations.iter().cloned().map(Outcome::Fresh).map(Into::into).collect())
            }
        };
        let operator = match answer.results {
            answer::Results::Written { operator, .. } => Some(operator_name(operator)),
            _ => None,
        };
        match evaluations.iter().position(|evaluation| !evaluation.is_finite()) {
            Some(number) => Err(failed(format!("evaluation {number} overflowed: it does not fit in a 64-bit float"))),
            None => Ok(Self { terms: answer.terms, count, evaluations, operator }),
        }
    }
}

impl Evaluation {
    pub fn is_finite(&self) -> bool {
        match self {
            Self::Exact { .. } => true,
            Self::Rounded { value, adjoint, scale } => [value, adjoint].into_iter().chain(scale).all(|x| x.is_finite()),
            Self::Pauli(expectation) => expectation.is_finite(),
            Self::Checked { replayed, fresh_value, dropped } => {
                replayed.is_finite() && fresh_value.is_finite() && dropped.is_finite()
            }
            Self::Afresh { value, dropped, values, slopes } => {
                [value, dropped].into_iter().chain(values).chain(slopes).all(|x| x.is_finite())
            }
        }
    }
}

impl Report for Results {
    fn add_rows(&self, table: &mut Table) {
        table.row("terms", Count(self.terms));
        match self.count {
            Interactions::Contributions(count) => table.row("contributions", Count(count)),
            Interactions::Pairs(count) => table.row("pairs", Count(count)),
        }
        let exact = |numbers: &[f64]| list(numbers, |number| format!("{number:?}"));
        for (number, evaluation) in self.evaluations.iter().enumerate() {
            let text = match evaluation {
                Evaluation::Exact { value, adjoint } => format!("value {value}, adjoint {adjoint}"),
                Evaluation::Rounded { value, adjoint, .. } => format!("value {value:?}, adjoint {adjoint:?}"),
                Evaluation::Pauli(Expectation { value, gradient }) => {
                    format!("value {value:?}, gradient [{}]", exact(gradient))
                }
                Evaluation::Checked { replayed: Expectation { value, gradient }, fresh_value, dropped } => {
                    format!(
                        "value {value:?} (fresh {fresh_value:?}, dropped {dropped:.2e}), gradient [{}]",
                        exact(gradient)
                    )
                }
                Evaluation::Afresh { value, dropped, values, slopes } => {
                    let lists =
                        [("values", values), ("slopes", slopes)].into_iter().filter(|named| !named.1.is_empty());
                    let lists: String = lists.map(|(name, numbers)| format!(", {name} [{}]", exact(numbers))).collect();
                    format!("value {value:?} (dropped {dropped:.2e}){lists}")
                }
            };
            table.row(format_args!("evaluation {number}"), text);
        }
        self.operator.iter().for_each(|name| table.row("operator", name));
    }
}

#[derive(Serialize)]
pub struct Seconds {
    build: f64,
    evaluations: Vec<f64>,
    total: f64,
}

impl Seconds {
    /// The build is charged with `loading` too: reading the job, planning it and starting its processes.
    pub fn new(answer: Answer, loading: f64, launched: Instant) -> Self {
        let total = launched.elapsed().as_secs_f64();
        Self { build: loading + answer.build_seconds, evaluations: answer.evaluation_seconds, total }
    }
}

impl Report for Seconds {
    fn add_rows(&self, table: &mut Table) {
        let evaluations = list(&self.evaluations, |seconds| format!("{seconds:.3}"));
        table.row(
            "seconds",
            format_args!("{:.3} in all: build {:.3}, evaluations [{evaluations}]", self.total, self.build),
        );
    }
}

fn list(numbers: &[f64], format: impl Fn(&f64) -> String) -> String {
    let more = (numbers.len() > LISTED).then(|| format!("and {} more in --json", numbers.len() - LISTED));
    numbers.iter().take(LISTED).map(format).chain(more).collect::<Vec<_>>().join(", ")
}
