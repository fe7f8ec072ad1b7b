//! A job's `values_of_last` as they are passed: a line of the log for each, and a result if memory then runs out.

use hashferry_agent::Event;
use hashferry_workloads::Job;
use hashferry_workloads::answer::Passed;
use serde::Serialize;

use super::pauli::with_error;
use super::readings::Readings;
use super::{print, print_json, say};
use crate::args::Solve;
use crate::error::{Error, ErrorKind};

/// Where the values go if memory runs out.
#[derive(Clone, Copy, PartialEq)]
enum Outlet {
    Json,
    Text,
    /// Standard output has one line for each line of the input, and no other.
    Message,
}

pub struct Series {
    /// The job's `values_of_last`.
    gates: Vec<u64>,
    has_errors: bool,
    has_several_points: bool,
    outlet: Outlet,
    /// For each point. A job that serves has only that of the line at hand.
    passed: Vec<Vec<Passed>>,
    is_of_refused_line: bool,
}

#[derive(Serialize)]
struct Unfinished {
    out_of_memory: bool,
    evaluations: Vec<Evaluation>,
}

#[derive(Serialize)]
struct Evaluation {
    values: Vec<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    values_error: Vec<f64>,
    #[serde(flatten)]
    readings: Readings,
}

impl Series {
    pub fn new(job: &Job, arguments: &Solve) -> Option<Self> {
        let Job::Pauli(job) = job else { return None };
        if arguments.fit {
            return None;
        }
        let outlet = match (arguments.takes_lines(), arguments.options.json) {
            (true, _) => Outlet::Message,
            (false, true) => Outlet::Json,
            (false, false) => Outlet::Text,
        };
        Some(Self {
            gates: job.additions.values_of_last.clone(),
            has_errors: job.additions.errors.are_wanted,
            has_several_points: outlet != Outlet::Message && !job.evaluate_at.is_empty(),
            outlet,
            passed: Vec::new(),
            is_of_refused_line: false,
        })
    }

    pub fn observe(&mut self, event: &Event) {
        match event {
            Event::Interim(bytes) => postcard::from_bytes(bytes).into_iter().for_each(|new| self.add(new)),
            Event::Answer(_) => self.passed.clear(),
            Event::TooLarge { .. } => self.is_of_refused_line = true,
            _ => {}
        }
    }

    fn add(&mut self, new: Passed) {
        if std::mem::take(&mut self.is_of_refused_line) {
            self.passed.clear();
        }
        self.passed.resize_with(self.passed.len().max(new.point + 1), Vec::new);
        // Ranks that start again tell of each once more.
        if self.passed[new.point].get(new.cut) != Some(&new) {
            say(self.line(&new));
            let earlier = &mut self.passed[new.point];
            earlier.truncate(new.cut);
            earlier.push(new);
        }
    }

    fn line(&self, passed: &Passed) -> String {
        let point = if self.has_several_points { format!("evaluation {}, ", passed.point) } else { String::new() };
        let value = with_error(passed.value, self.has_errors.then_some(passed.value_error));
        let readings = self.readings(std::slice::from_ref(passed), 0);
        format!("{point}last {} gates: value {value}{readings}", self.gates[passed.cut])
    }

    fn readings(&self, passed: &[Passed], cuts: usize) -> Readings {
        let mut readings = Readings::new(passed.iter().filter_map(|passed| passed.reading.clone()).collect(), cuts);
        if !self.has_errors {
            readings.leave_out_errors();
        }
        readings
    }

    /// Gives the user what was passed, if the job has run out of memory.
    pub fn salvage(&self, mut error: Error) -> Error {
        if error.kind != ErrorKind::Budget || self.passed.is_empty() {
            return error;
        }
        let lines = || Vec::from_iter(self.passed.iter().flatten().map(|passed| self.line(passed))).join("\n");
        let evaluation = |passed: &Vec<Passed>| Evaluation {
            values: passed.iter().map(|passed| passed.value).collect(),
            values_error: passed.iter().filter(|_| self.has_errors).map(|passed| passed.value_error).collect(),
            readings: self.readings(passed, passed.len()),
        };
        // If they cannot be printed, the refusal is still what the user must hear of.
        match self.outlet {
            Outlet::Json => {
                let evaluations = self.passed.iter().map(evaluation).collect();
                _ = print_json(&Unfinished { out_of_memory: true, evaluations });
            }
            Outlet::Text => _ = print(lines()),
            Outlet::Message => {
                error.message += &format!("\nit had passed {}", super::json(&evaluation(&self.passed[0])))
            }
        }
        error
    }
}
