//! A workload's answer.

use std::time::Instant;

use hashferry_workloads::Answer;
use hashferry_workloads::answer::{self, Capping, Outcome};
use serde::Serialize;

use super::ladder::Fitted;
use super::pauli::Pauli;
use super::{Count, Report, Table};
use crate::error::{Result, failed};

/// The most times that a table shows. It has every number of an answer, since the folder may go once it is printed.
const LISTED_TIMES: usize = 8;

#[derive(Serialize)]
pub struct Results {
    terms: u64,
    #[serde(flatten)]
    count: Interactions,
    evaluations: Vec<Evaluation>,
    #[serde(skip_serializing_if = "Option::is_none")]
    operator: Option<String>,
    #[serde(flatten)]
    fitted: Option<Fitted>,
    /// That of the first point, like the counts.
    #[serde(flatten)]
    capping: Option<Capping>,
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
    Pauli(Box<Pauli>),
}

impl From<Outcome> for Evaluation {
    fn from(outcome: Outcome) -> Self {
        Self::Pauli(Box::new(outcome.into()))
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
            answer::Results::Pauli { pairs, evaluations } => (
                Interactions::Pairs(*pairs),
                evaluations.iter().cloned().map(Outcome::Replayed).map(Into::into).collect(),
            ),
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
            None => Ok(Self {
                terms: answer.terms,
                count,
                capping: if let Some(Evaluation::Pauli(first)) = evaluations.first() { first.capping } else { None },
                evaluations,
                operator,
                fitted: answer.ladder.clone().map(Fitted::from),
            }),
        }
    }
}

impl Evaluation {
    pub fn is_finite(&self) -> bool {
        match self {
            Self::Exact { .. } => true,
            Self::Rounded { value, adjoint, scale } => [value, adjoint].into_iter().chain(scale).all(|x| x.is_finite()),
            Self::Pauli(answer) => answer.is_finite(),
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
        for (number, evaluation) in self.evaluations.iter().enumerate() {
            let text = match evaluation {
                Evaluation::Exact { value, adjoint } => format!("value {value}, adjoint {adjoint}"),
                Evaluation::Rounded { value, adjoint, .. } => format!("value {value:?}, adjoint {adjoint:?}"),
                Evaluation::Pauli(answer) => answer.to_string(),
            };
            table.row(format_args!("evaluation {number}"), text);
        }
        self.operator.iter().for_each(|name| table.row("operator", name));
        self.fitted.iter().for_each(|fitted| fitted.add_rows(table));
    }
}

#[derive(Serialize)]
pub struct Seconds {
    build: f64,
    evaluations: Vec<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    errors: Option<f64>,
    total: f64,
}

impl Seconds {
    /// The build is charged with `loading` too: reading the job, planning it and starting its processes.
    pub fn new(answer: Answer, loading: f64, launched: Instant) -> Self {
        let total = launched.elapsed().as_secs_f64();
        Self {
            build: loading + answer.build_seconds,
            evaluations: answer.evaluation_seconds,
            errors: answer.error_seconds,
            total,
        }
    }
}

impl Report for Seconds {
    fn add_rows(&self, table: &mut Table) {
        let more = self
            .evaluations
            .len()
            .checked_sub(LISTED_TIMES)
            .filter(|more| *more > 0)
            .map(|more| format!("and {more} more"));
        let times = self.evaluations.iter().take(LISTED_TIMES).map(|seconds| format!("{seconds:.3}"));
        let evaluations = times.chain(more).collect::<Vec<_>>().join(", ");
        let errors = self.errors.map(|seconds| format!(", errors {seconds:.3}")).unwrap_or_default();
        table.row(
            "seconds",
            format_args!("{:.3} in all: build {:.3}, evaluations [{evaluations}]{errors}", self.total, self.build),
        );
    }
}
