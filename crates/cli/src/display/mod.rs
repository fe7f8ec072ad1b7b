//! What the user sees. Results go to standard output, and everything else to standard error.

mod answer;
mod monitor;
mod time_left;
mod usage;

use std::fmt::Display;
use std::io::{self, Write};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::Serialize;

pub use answer::{Evaluation, Results, Seconds, operator_name};
pub use indicatif::HumanCount as Count;
pub use monitor::Monitor;
pub use usage::Usage;

use crate::error::{Result, failed};

/// A line on standard error, in one write so that lines from several hosts stay whole.
pub fn say(line: impl Display) {
    // With nowhere to report to, the job is still worth finishing.
    let _ = io::stderr().write_all(format!("hashferry: {line}\n").as_bytes());
}

/// Whether standard output and standard error are both pipes that have lost their readers.
pub fn is_unread() -> bool {
    let (output, errors) = (io::stdout(), io::stderr());
    let mut pipes = [PollFd::new(&output, PollFlags::empty()), PollFd::new(&errors, PollFlags::empty())];
    poll(&mut pipes, Some(&Timespec::default())).is_ok() && pipes.iter().all(|pipe| pipe.revents() == PollFlags::ERR)
}

/// Writes to standard output at once.
pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    let mut output = io::stdout().lock();
    output.write_all(bytes).and_then(|()| output.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => failed(""),
        _ => failed(format!("cannot write to standard output: {error}")),
    })
}

pub fn print(text: impl Display) -> Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

pub fn json(report: &impl Serialize) -> String {
    serde_json::to_string(report).expect("reports have only text keys")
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
