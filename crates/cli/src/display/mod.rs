//! What the user sees. Results go to standard output, and everything else to standard error.

mod answer;
mod ladder;
mod live;
mod metrics;
mod monitor;
mod outlook;
mod pauli;
mod readings;
mod series;
mod status;
mod step;
mod streams;
mod time_left;
mod usage;

use std::fmt::Display;

use serde::Serialize;

pub use answer::{Evaluation, Results, Seconds, operator_name};
pub use indicatif::HumanCount as Count;
use live::Live;
pub use metrics::open_metrics;
pub use monitor::Monitor;
pub use series::Series;
pub use status::Seen;
pub use step::step_text;
pub use streams::{finish_printing, is_unread, print, print_bytes, print_json, say};
pub use usage::Usage;

pub fn json(report: &impl Serialize) -> String {
    serde_json::to_string(report).expect("reports have only text keys")
}

/// A count with its noun, such as "1 rank" or "2 ranks".
fn counted(count: impl Into<u64>, noun: &str) -> String {
    let count = count.into();
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Labelled lines, with their texts aligned.
#[derive(Default)]
pub struct Table(Vec<(String, String)>);

impl Table {
    pub fn row(&mut self, label: impl Display, text: impl Display) {
        self.0.push((label.to_string(), text.to_string()));
    }
}

impl Display for Table {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let width = self.0.iter().map(|(label, _)| label.len()).max().unwrap_or(0);
        let lines: Vec<_> = self.0.iter().map(|(label, text)| format!("{label:width$}  {text}")).collect();
        f.write_str(&lines.join("\n"))
    }
}

/// Something that is shown either as one JSON object or as a table.
pub trait Report: Serialize {
    fn add_rows(&self, table: &mut Table);

    fn text(&self, as_json: bool) -> String
    where
        Self: Sized,
    {
        if as_json {
            return json(self);
        }
        let mut table = Table::default();
        self.add_rows(&mut table);
        table.to_string()
    }
}
