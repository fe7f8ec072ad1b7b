//! From the bytes of a file to a valid job, or to an error that gives the place and the cause.

mod blocks;
mod converted;
mod node;
mod other;
mod pauli;
mod readout;
mod sums;
mod synthetic;
#[cfg(test)]
mod tests;

use std::fmt;

use node::Node;

use super::{Job, PauliJob, PauliString, Query, Rebuild, Step, limits};

const BYTE_ORDER_MARK: char = '\u{feff}';
const NO_ROOM: &str = "this host has too little free memory to read the job's strings";
const LINE_ENDS: [char; 2] = ['\n', '\r'];

/// What is wrong with a job, and where.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub struct JobError {
    /// From 1.
    pub line: usize,
    /// In characters, from 1.
    pub column: usize,
    /// Such as `gates[3].pauli`. Empty at the top level, and where the file is not JSON.
    pub path: String,
    /// What is wrong there.
    pub cause: String,
}

impl fmt::Display for JobError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}, column {}", self.line, self.column)?;
        if !self.path.is_empty() {
            write!(f, ", at {}", self.path)?;
        }
        write!(f, ": {}", self.cause)
    }
}

impl JobError {
    /// The job may be sound, but there was no room to read it.
    pub fn is_for_memory(&self) -> bool {
        self.cause == NO_ROOM
    }

    /// An error at the first character after `before`.
    fn after(before: &str, path: String, cause: String) -> Self {
        let last_line = before.rsplit(LINE_ENDS).next().unwrap_or_default();
        let line = before.matches(LINE_ENDS).count() - before.matches("\r\n").count() + 1;
        Self { line, column: last_line.chars().count() + 1, path, cause }
    }

    fn syntax(document: &str, error: &serde_json::Error) -> Self {
        // The parser counts only line feeds, and columns in bytes.
        let line_start: usize = document.split_inclusive('\n').take(error.line().saturating_sub(1)).map(str::len).sum();
        let offset = (line_start + error.column().saturating_sub(1)).min(document.len());
        let start = (0..=offset).rfind(|&start| document.is_char_boundary(start)).unwrap_or(0);
        let (before, rest) = document.split_at(start);
        let rest = rest.split(LINE_ENDS).next().unwrap_or_default();
        let message = error.to_string();
        let message = message.split(" at line ").next().unwrap_or_default();
        let cause = if document.trim().is_empty() {
            "the text is empty".into()
        } else if error.is_eof() {
            format!("the JSON stops short ({message})")
        } else {
            format!("not valid JSON: {message}, found {:?}{}", node::shorten(rest.trim_end()), syntax_hint(rest))
        };
        Self::after(before, String::new(), cause)
    }
}

/// The habits of other languages that most often get into a typed file.
fn syntax_hint(rest: &str) -> &'static str {
    match rest.chars().next() {
        Some('/' | '#') => " (JSON has no comments)",
        Some('\'' | '\u{201c}' | '\u{201d}') => " (JSON strings take plain double quotes)",
        Some('}' | ']') => " (is there a comma too many before it?)",
        _ if rest.starts_with("NaN") || rest.starts_with("Infinity") => " (numbers must be finite)",
        _ => "",
    }
}

fn text(bytes: &[u8]) -> Result<&str, JobError> {
    if bytes.len() as u64 > limits::FILE_BYTES {
        let cause = format!("the text is longer than the limit of {} MiB", limits::FILE_BYTES >> 20);
        return Err(JobError::after("", String::new(), cause));
    }
    let text = str::from_utf8(bytes).map_err(|error| {
        let before = String::from_utf8_lossy(&bytes[..error.valid_up_to()]);
        JobError::after(&before, String::new(), "the text is not UTF-8; save it in that encoding".into())
    })?;
    Ok(text.trim_start_matches(BYTE_ORDER_MARK))
}

/// Reads a list of terms as an observable's is read, and gives the string of each.
pub fn parse_strings(bytes: &[u8], qubits: u32) -> Result<Vec<PauliString>, JobError> {
    let mut strings = pauli::Strings::new(qubits);
    Node::root(text(bytes)?)?.list(limits::OBSERVABLE_ENTRIES, |node| Ok(strings.read(node, &node.object()?)?.string))
}

impl Job {
    /// Reads and checks the contents of a job file.
    pub fn parse(bytes: &[u8]) -> Result<Self, JobError> {
        Self::parse_while(bytes, || true)
    }

    /// The same, but it gives up once `has_room` says no. A short file can spell out very long strings.
    pub fn parse_while(bytes: &[u8], has_room: fn() -> bool) -> Result<Self, JobError> {
        let root = Node::root(text(bytes)?)?;
        let object = root.object()?;
        let is_pauli = object.required("kind")?.choice(&[("synthetic", false), ("pauli", true)])?;
        if !is_pauli {
            return synthetic::job(object);
        }
        let mut job = pauli::job(object, has_room)?;
        converted::read(&root.object()?, &mut job)?;
        Ok(Self::Pauli(job))
    }

    /// What is wrong with a job that is well formed, but would not mean what the author of its converted circuit meant.
    pub fn conflict_in(bytes: &[u8]) -> Option<JobError> {
        let root = text(bytes).and_then(Node::root).ok()?;
        let mut job = pauli::job(root.object().ok()?, || true).ok()?;
        converted::read(&root.object().ok()?, &mut job).err()
    }
}

impl PauliJob {
    /// Whether it has the field `grow`.
    pub fn is_step(bytes: &[u8]) -> bool {
        text(bytes)
            .and_then(Node::root)
            .is_ok_and(|root| root.object().is_ok_and(|line| line.optional("grow").is_some()))
    }

    /// Reads `{"grow": [...]}`, and checks those gates against the job's own.
    pub fn parse_step(&self, bytes: &[u8]) -> Result<Step, JobError> {
        readout::step(self, Node::root(text(bytes)?)?)
    }

    /// Reads `{"steps": N}`. It is `None` if the text has no such field.
    pub fn parse_step_count(bytes: &[u8]) -> Result<Option<u64>, JobError> {
        let root = Node::root(text(bytes)?)?;
        let object = root.object()?;
        let Some(count) = object.optional("steps") else { return Ok(None) };
        object.only(&["steps"])?;
        count.whole(0..=u64::MAX).map(Some)
    }

    /// Reads `{"build": [...]}`, with or without a `slope_floor` and `gates`. It is `None` if the text is no such object.
    pub fn parse_rebuild(&self, bytes: &[u8]) -> Result<Option<Rebuild>, JobError> {
        let text = text(bytes)?;
        if text.trim_ascii_start().starts_with('{') { pauli::rebuild(self, Node::root(text)?) } else { Ok(None) }
    }

    /// Reads a point, by itself or as `{"evaluate": [...]}`.
    pub fn parse_query(&self, bytes: &[u8]) -> Result<Query, JobError> {
        let text = text(bytes)?;
        let root = text.trim_ascii_start().starts_with('{').then(|| Node::root(text)).transpose()?;
        match root.filter(|root| root.object().is_ok_and(|object| object.optional("evaluate").is_some())) {
            Some(root) => pauli::query(self, root),
            None => Ok(Query { point: self.parse_point(bytes)?, wants_errors: self.additions.errors.are_wanted }),
        }
    }

    /// Reads a JSON list of parameters, and checks it as if it were in `evaluate_at`.
    pub fn parse_point(&self, bytes: &[u8]) -> Result<Vec<f64>, JobError> {
        pauli::point(Node::root(text(bytes)?)?, &pauli::largest_scales(&self.gates, self.parameters.len()))
    }
}
