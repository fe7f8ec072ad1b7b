//! `--trace`: a timeline of each machine's exchanges.
//!
//! An agent merges what its ranks note, so a timeline does not grow with their number. When the solver has finished, the
//! ranks carry every machine's to rank 0, whose agent writes the file. If the job stops before then, the agents carry them.

mod file;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hashferry_control::trace::{Exchange, ExchangeId, Leg};
use hashferry_control::{Task, wire};
use hashferry_router::Legs;
use serde::{Deserialize, Serialize};

use self::file::TraceFile;
pub use self::file::check_trace_file;
use crate::bounds::{LEGS_PER_EXCHANGE, traced_exchanges};
use crate::site::Site;

/// The part of all of a machine's ranks in an exchange.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Span {
    name: String,
    task: Option<Task>,
    ranks: u32,
    sent_bytes: u64,
    /// When the last rank had its frames ready, and which that was.
    last_begin: (u64, u32),
    last_posted_micros: u64,
    first_end_micros: u64,
}

#[derive(Serialize, Deserialize)]
struct Timeline {
    machine: u16,
    host: String,
    spans: BTreeMap<ExchangeId, Span>,
    legs: Vec<Leg>,
}

/// One machine's share of tracing an attempt.
pub struct Trace {
    pub legs: Arc<Legs>,
    timeline: Timeline,
    /// The timeline, once all ranks have finished.
    encoded: Vec<u8>,
    most_spans: usize,
    unfinished_ranks: usize,
    path: PathBuf,
    file: Option<TraceFile>,
}

impl Trace {
    /// `None` unless the launch asks for one.
    pub fn new(site: &Site, ranks: usize) -> Option<Self> {
        let (most_spans, host) = (traced_exchanges(site.hosts.len()), site.hosts[usize::from(site.machine)].clone());
        Some(Self {
            path: site.launch.trace.clone()?,
            legs: Arc::new(Legs::new(LEGS_PER_EXCHANGE * most_spans)),
            timeline: Timeline { machine: site.machine, host, spans: BTreeMap::new(), legs: Vec::new() },
            encoded: Vec::new(),
            most_spans,
            unfinished_ranks: ranks,
            file: None,
        })
    }

    pub fn note(&mut self, rank: u32, exchanges: Vec<Exchange>) {
        let spans = &mut self.timeline.spans;
        for Exchange { id, name, task, begin_micros, posted_micros, end_micros, sent_bytes } in exchanges {
            let span = spans.entry(id).or_insert(Span {
                name,
                task,
                ranks: 0,
                sent_bytes: 0,
                last_begin: (0, rank),
                last_posted_micros: 0,
                first_end_micros: u64::MAX,
            });
            (span.ranks, span.sent_bytes) = (span.ranks + 1, span.sent_bytes.saturating_add(sent_bytes));
            span.last_begin = span.last_begin.max((begin_micros, rank));
            span.last_posted_micros = span.last_posted_micros.max(posted_micros);
            span.first_end_micros = span.first_end_micros.min(end_micros);
            if spans.len() > self.most_spans {
                spans.pop_first();
            }
        }
    }

    /// A rank has noted all that it will. The last such rank gets the timeline's length, and the others 0.
    pub fn take(&mut self) -> u64 {
        self.unfinished_ranks = self.unfinished_ranks.saturating_sub(1);
        if self.unfinished_ranks > 0 {
            return 0;
        }
        self.encoded = self.encode();
        self.encoded.len() as u64
    }

    fn encode(&mut self) -> Vec<u8> {
        self.timeline.legs.extend(self.legs.take());
        wire::encode(&self.timeline)
    }

    /// The timeline of ranks that will not finish, unless it is empty.
    pub fn so_far(&mut self) -> Option<Vec<u8>> {
        (!self.timeline.spans.is_empty()).then(|| self.encode())
    }

    pub fn part(&self, range: Range<u64>) -> Option<Vec<u8>> {
        self.encoded.get(range.start as usize..range.end as usize).map(<[u8]>::to_vec)
    }

    /// Adds some machine's timeline to the file. An error is reported with the last.
    pub fn write(&mut self, timeline: &[u8], is_last: bool) -> Result<(), String> {
        let file = self.file.get_or_insert_with(|| TraceFile::new(&self.path));
        file.add(wire::receive(timeline));
        let ended: io::Result<()> = self.file.take_if(|_| is_last).map_or(Ok(()), TraceFile::finish);
        ended.map_err(|error| cannot_write(&self.path, &error))
    }
}

/// Makes the file from these machines' timelines.
pub fn write_all(path: &Path, timelines: impl Iterator<Item = Vec<u8>>) -> Result<(), String> {
    let mut file = TraceFile::new(path);
    timelines.for_each(|timeline| file.add(wire::receive(&timeline[..])));
    file.finish().map_err(|error| cannot_write(path, &error))
}

fn cannot_write(path: &Path, error: &io::Error) -> String {
    format!("cannot write the trace to {}: {error}", path.display())
}
