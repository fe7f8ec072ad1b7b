//! The cut-off that `--fit` has found, and the rungs that led to it.

use hashferry_workloads::answer::{Ladder, LadderBound, Rung};
use serde::Serialize;

use super::pauli::{Estimated, with_error};
use super::{Count, Report, Table};

#[derive(Serialize)]
pub struct Fitted {
    min_coefficient: f64,
    limited_by: LadderBound,
    ladder: Vec<ShownRung>,
}

#[derive(Serialize)]
struct ShownRung {
    min_coefficient: f64,
    terms: u64,
    value: f64,
    value_error: Option<f64>,
    seconds: f64,
    kept: Option<f64>,
    #[serde(flatten)]
    estimated: Option<Estimated>,
}

impl From<Rung> for ShownRung {
    fn from(Rung { min_coefficient, terms, value, value_error, seconds, kept, estimate }: Rung) -> Self {
        let estimated = estimate.map(|estimate| Estimated::new(estimate, None));
        Self { min_coefficient, terms, value, value_error, seconds, kept, estimated }
    }
}

impl From<Ladder> for Fitted {
    fn from(Ladder { rungs, bound }: Ladder) -> Self {
        Self {
            min_coefficient: rungs.last().map_or(0.0, |rung| rung.min_coefficient),
            limited_by: bound,
            ladder: rungs.into_iter().map(Into::into).collect(),
        }
    }
}

impl Report for Fitted {
    fn add_rows(&self, table: &mut Table) {
        let why = match self.limited_by {
            LadderBound::CutOff => "the job allows",
            LadderBound::Memory => "fits in memory",
            LadderBound::Disk => "fits on the disk",
            LadderBound::Time => "there was time for",
            LadderBound::Tolerance => "the tolerance needs",
        };
        table.row("min_coefficient", format_args!("{:e}, the finest that {why}", self.min_coefficient));
        for rung in &self.ladder {
            let value = rung.estimated.as_ref().and_then(|estimated| estimated.of_value(rung.value, rung.value_error));
            let doubt =
                if rung.estimated.as_ref().is_some_and(Estimated::has_not_converged) { " (not converged)" } else { "" };
            let (value, terms) =
                (value.unwrap_or_else(|| with_error(rung.value, rung.value_error) + doubt), Count(rung.terms));
            table.row(
                format_args!("  {:.2e}", rung.min_coefficient),
                format_args!("value {value}, {terms} terms, {:.3} s", rung.seconds),
            );
        }
    }
}
