//! The replies that are due. The thread that reads points adds to them, and the job's events settle them.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::mpsc::Sender;

use hashferry_workloads::job::JobError;
use hashferry_workloads::pauli::Rejection;
use serde::Serialize;

use super::afresh;
use super::kept::{KeptAnswers, Outcome};
use super::lines::Ticket;
use super::stand_in::Spool;
use crate::display::{Evaluation, json, print, say};
use crate::error::{Error, ErrorKind, Result, budget, failed, usage};

#[derive(Serialize)]
#[serde(untagged)]
pub enum Reply {
    Ready {
        ready: bool,
        terms: u64,
        pairs: u64,
        parameters: Vec<f64>,
        #[serde(flatten)]
        growth: Option<afresh::Growth>,
    },
    Built {
        built: bool,
        terms: u64,
        pairs: u64,
    },
    Answer {
        #[serde(flatten)]
        evaluation: Evaluation,
        #[serde(skip)]
        error_seconds: f64,
    },
    Afresh(afresh::Reply),
    /// The line is bad.
    Refusal {
        error: String,
    },
    /// The line is good, and has no answer all the same.
    Failure {
        error: String,
    },
    /// The same, and more memory would help.
    TooLarge {
        error: String,
        out_of_memory: bool,
    },
    /// The same, since it is for a build that the job no longer has.
    Replaced {
        error: String,
        replaced: bool,
    },
}

/// The ranks' answer, or else what ran out.
pub type OwnedOutcome = std::result::Result<Vec<u8>, String>;

/// Turns what the ranks say into a reply.
pub type Reader = fn(&[u8]) -> postcard::Result<Reply>;

impl Reply {
    pub fn read(reader: Reader, line: usize, outcome: Outcome<'_>) -> Self {
        let unreadable = |error| Self::Failure { error: format!("rank 0 gave no readable answer: {error}") };
        match outcome.map(|answer| (answer, Rejection::of(answer))) {
            Ok((answer, None)) => reader(answer).unwrap_or_else(unreadable),
            Ok((_, Some(why @ Rejection::Replaced))) => Self::Replaced { error: why.to_string(), replaced: true },
            Ok((_, Some(why))) => Self::Failure { error: why.to_string() },
            Err(cause) => Self::too_large(line, cause),
        }
    }

    pub fn ready([terms, pairs]: [u64; 2], parameters: Vec<f64>, growth: Option<afresh::Growth>) -> Self {
        Self::Ready { ready: true, terms, pairs, parameters, growth }
    }

    pub fn overflow() -> Self {
        Self::Failure { error: "the answer overflowed: it does not fit in a 64-bit float".into() }
    }

    pub fn too_large(line: usize, cause: &str) -> Self {
        // The rest is advice for a job that has stopped.
        let cause = cause.split("; ").next().unwrap_or(cause);
        Self::TooLarge { error: format!("line {line}: it does not fit in memory: {cause}"), out_of_memory: true }
    }
}

/// A line's place among the replies.
pub enum Place {
    /// The ranks have yet to answer, and this will read what they say.
    Open(Reader),
    Settled(Reply),
}

#[derive(Default)]
pub struct Replies {
    /// The job's own point, until the line that says the build is ready has given it.
    pub unannounced: Option<Vec<f64>>,
    pub queue: VecDeque<(Place, Ticket)>,
    /// Takes the ranks' answers while the thread that reads waits for each, as it does in a job with no gradient.
    pub dialogue: Option<Sender<OwnedOutcome>>,
    /// The answers to the points of a regular file.
    pub kept: Option<KeptAnswers>,
    /// Where replies go for now, if this host stands in for the first.
    pub spool: Option<Spool>,
    /// The last line that the ranks were asked has made a build.
    pub has_built: bool,
    /// How many lines have outgrown the budget, and the first one's error.
    pub too_large: Option<(u64, String)>,
    /// The input has ended without going on from a step that did not fit.
    pub lacks_step: bool,
    /// This launch has reported a committed round.
    pub has_committed: bool,
    /// What ranks without commits must be told once all lines are answered.
    pub last_request: Option<Vec<u8>>,
    /// Why no more points are taken, if that is not the end of the input.
    pub broken: Option<Error>,
    /// Why a reply could not be printed. No later one is, and the job stops.
    pub loss: Option<Error>,
    /// Another host reads the points.
    pub is_relieved: bool,
    /// The input may hold more points.
    pub is_reading: bool,
    /// It is a regular file, which the same command would read again.
    pub is_file: bool,
    /// The state folder.
    pub dir: Option<PathBuf>,
    /// Until the first step, if that is a default folder.
    pub barrier_key: Option<[u8; 32]>,
    /// From then on.
    pub barrier: Option<hashferry_agent::Barrier>,
    /// The lines read, but for blank ones, and those of them that got an error.
    pub lines: u64,
    pub bad_lines: u64,
    /// The first of those errors, as it ends a job that has no other replies.
    pub first_mistake: Option<Error>,
    /// The line and the steps that the last reply was for.
    pub last_line: usize,
    pub steps: usize,
    /// What the errors of the printed answers took, unless the job leaves them out.
    pub error_seconds: Option<f64>,
}

impl Replies {
    pub fn print_settled(&mut self) {
        while self.unannounced.is_none()
            && let Some((Place::Settled(reply), ticket)) = self.queue.front()
        {
            self.last_line = ticket.number;
            if let (Reply::Answer { error_seconds, .. }, Some(sum)) = (reply, &mut self.error_seconds) {
                *sum += error_seconds;
            }
            let printed = match &mut self.spool {
                Some(spool) => spool.add(json(reply)),
                None => print(json(reply)),
            };
            if let Err(error) = printed {
                self.loss.get_or_insert(error);
            }
            self.queue.pop_front();
        }
    }

    /// Gives a line its reply at once.
    pub fn settle(&mut self, reply: Reply, ticket: Ticket) {
        self.count_if_bad(&reply, ticket.number);
        self.queue.push_back((Place::Settled(reply), ticket));
        self.print_settled();
    }

    pub fn awaits_ranks(&self) -> bool {
        self.queue.iter().any(|(place, _)| matches!(place, Place::Open(_)))
    }

    /// Takes the ranks' answer to the oldest line that waits for one, or else what ran out.
    pub fn settle_oldest(&mut self, answer: Outcome<'_>) {
        let open = |(index, (place, ticket)): (usize, &(Place, Ticket))| match place {
            Place::Open(read) => Some((index, *read, ticket.number, ticket.request)),
            Place::Settled(_) => None,
        };
        let Some((index, read, number, request)) = self.queue.iter().enumerate().find_map(open) else { return };
        if let (Some(kept), Some(request)) = (&mut self.kept, request) {
            kept.keep(request, answer);
        }
        let reply = Reply::read(read, number, answer);
        self.has_built = matches!(reply, Reply::Built { .. });
        self.count_if_bad(&reply, number);
        self.queue[index].0 = Place::Settled(reply);
    }

    pub fn refuse(&mut self, ticket: Ticket, error: JobError) {
        self.settle(Reply::Refusal { error: JobError { line: ticket.number, ..error }.to_string() }, ticket);
    }

    fn count_if_bad(&mut self, reply: &Reply, number: usize) {
        let mistake = match reply {
            Reply::Refusal { error } => usage(error),
            Reply::Failure { error } | Reply::Replaced { error, .. } => failed(format!("line {number}: {error}")),
            Reply::TooLarge { error, .. } => {
                let (count, first) = self.too_large.get_or_insert_with(|| (0, error.clone()));
                *count += 1;
                if *count == 1 {
                    say(format_args!("a line is refused: {first}"));
                }
                return;
            }
            _ => return,
        };
        // Its reply waits for the build, which may be long.
        if self.first_mistake.is_none() {
            say(format_args!("a point is refused: {}", self.first_mistake.insert(mistake)));
        }
        self.bad_lines += 1;
    }

    /// Whether a job whose ranks have finished has done what was asked.
    pub fn verdict(&mut self) -> Result<()> {
        if let Some(error) = self.loss.take().or(self.broken.take()) {
            return Err(error);
        }
        if self.is_reading || self.unannounced.is_some() || !self.queue.is_empty() {
            let heir = if self.is_relieved { "; the host that stood in for it has printed them all" } else { "" };
            let message = format!("the ranks finished before this host had an answer to every point{heir}");
            return Err(Error { kind: ErrorKind::Resumable, message, dir: None });
        }
        // A driver has read its errors, and has done without those lines. A file cannot.
        if let Some((count, first)) = self.too_large.take().filter(|_| self.is_file || self.lacks_step) {
            let message = format!("{count} of {} lines need a larger --memory, the first at {first}", self.lines);
            // Status 3 says that nothing was committed.
            return Err(if self.has_committed { failed(message) } else { budget(message) });
        }
        let Some(mistake) = self.first_mistake.take() else { return Ok(()) };
        if self.bad_lines == self.lines {
            return Err(Error { message: format!("no line of the points could be used: {mistake}"), ..mistake });
        }
        say(format_args!("{} of {} points were refused, the first at {mistake}", self.bad_lines, self.lines));
        Ok(())
    }

    /// Adds what a stopped job needs besides the same command.
    pub fn explain(&self, mut error: Error) -> Error {
        if error.kind != ErrorKind::Resumable || error.message.is_empty() {
            return error;
        }
        let is_kept = self.kept.as_ref().is_some_and(KeptAnswers::is_complete);
        let Self { steps, last_line, .. } = self;
        if *steps > 0 && !self.is_file {
            error.message += &format!("; to grow on from the last reply, begin the input with {{\"steps\": {steps}}}");
        } else if *last_line > 0 && self.is_file && !is_kept {
            error.message += &format!(
                "; the points up to line {last_line} have their replies, and would be evaluated again, unlike those in \
                 \"evaluate_at\""
            );
        }
        error
    }
}
