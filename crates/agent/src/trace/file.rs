//! Timelines in the Chrome trace format. Each machine is a process there, and the job as a whole is process 0.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::path::Path;

use hashferry_control::Task;
use hashferry_control::trace::{ExchangeId, LegKind};
use serde_json::{Value, json};

use super::Timeline;

const START: &str = "{\"traceEvents\":[";

const JOB: u32 = 0;
const RANKS_TRACK: u32 = 1;
const ROUTER_TRACK: u32 = 2;

/// An exchange over all machines so far. Times are the file's.
struct Whole {
    name: String,
    task: Option<Task>,
    /// On the machine that showed it first. The others' clocks are set by these.
    first_end: i64,
    last_end: i64,
    /// When the last rank had its frames ready, with its machine and rank.
    last_begin: (i64, u16, u32),
    ranks: u32,
    sent_bytes: u64,
}

pub struct TraceFile {
    /// Holds the first error.
    out: io::Result<BufWriter<File>>,
    exchanges: BTreeMap<ExchangeId, Whole>,
}

/// Makes sure that a trace can be written here, and would replace nothing but another.
pub fn check_trace_file(path: &Path) -> io::Result<()> {
    let mut start = Vec::new();
    if File::options().append(true).create(true).open(path)?.metadata()?.is_file() {
        File::open(path)?.take(START.len() as u64).read_to_end(&mut start)?;
    }
    if START.as_bytes().starts_with(&start) { Ok(()) } else { Err(io::Error::other("it holds something else")) }
}

impl TraceFile {
    pub fn new(path: &Path) -> Self {
        let mut file = Self { out: File::create(path).map(BufWriter::new), exchanges: BTreeMap::new() };
        file.put(|out| write!(out, "{START}\n{}", name_event("process_name", (JOB, 0), "job")));
        file
    }

    fn put(&mut self, write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) {
        if let Ok(Err(error)) = self.out.as_mut().map(write) {
            self.out = Err(error);
        }
    }

    fn event(&mut self, event: Value) {
        self.put(|out| write!(out, ",\n{event}"));
    }

    /// Adds a slice from `cursor` to `end`, unless that is empty, and moves the cursor there.
    fn slice(&mut self, (pid, tid): (u32, u32), name: &str, cursor: &mut i64, end: i64, args: Value) {
        if end > *cursor {
            let (ts, dur) = (*cursor, end - std::mem::replace(cursor, end));
            self.event(json!({"ph": "X", "pid": pid, "tid": tid, "name": name, "ts": ts, "dur": dur, "args": args}));
        }
    }

    /// What to add to a machine's times. Exchanges end at about the same time everywhere, so the median of those
    /// differences tells more than the machines' calendars would.
    fn clock_offset(&self, timeline: &Timeline) -> i64 {
        let difference =
            |(id, span): (_, &super::Span)| Some(self.exchanges.get(id)?.first_end - span.first_end_micros as i64);
        let mut differences: Vec<i64> = timeline.spans.iter().filter_map(difference).collect();
        differences.sort_unstable();
        let start = timeline.spans.values().map(|span| span.last_begin.0.min(span.first_end_micros)).min();
        differences.get(differences.len() / 2).copied().unwrap_or(-(start.unwrap_or(0) as i64))
    }

    pub fn add(&mut self, timeline: io::Result<Timeline>) {
        let timeline = match timeline {
            Ok(timeline) => timeline,
            Err(error) => return self.put(|_| Err(error)),
        };
        let (offset, Timeline { machine, host, spans, legs }) = (self.clock_offset(&timeline), timeline);
        let (at, pid) = (|micros: u64| micros as i64 + offset, u32::from(machine) + 1);
        let (ranks, router) = ((pid, RANKS_TRACK), (pid, ROUTER_TRACK));
        self.event(name_event("process_name", (pid, 0), &format!("machine {machine} ({host})")));
        // With this, whatever else was noted by the machine's monotonic clock can be laid beside the trace.
        self.event(json!({"ph": "M", "pid": pid, "tid": 0, "name": "clock", "args": {"ts_less_monotonic": offset}}));
        self.event(name_event("thread_name", ranks, "ranks"));
        self.event(name_event("thread_name", router, "router"));

        let start = spans.values().next().map_or(0, |span| at(span.last_begin.0));
        let mut cursor = start;
        for (id, span) in spans {
            let (last_begin, end) = ((at(span.last_begin.0), machine, span.last_begin.1), at(span.first_end_micros));
            let round = id.round;
            self.slice(
                ranks,
                "computing",
                &mut cursor,
                last_begin.0,
                json!({"round": round, "last_rank": last_begin.2}),
            );
            let args = json!({"round": round, "bytes": span.sent_bytes});
            self.slice(ranks, "posting", &mut cursor, at(span.last_posted_micros), args);
            self.slice(ranks, "waiting", &mut cursor, end, json!({"round": round, "for": span.name}));
            let (name, task) = (span.name, span.task);
            let whole = Whole { name, task, first_end: end, last_end: end, last_begin, ranks: 0, sent_bytes: 0 };
            let whole = self.exchanges.entry(id).or_insert(whole);
            (whole.last_end, whole.last_begin) = (whole.last_end.max(end), whole.last_begin.max(last_begin));
            (whole.ranks, whole.sent_bytes) = (whole.ranks + span.ranks, whole.sent_bytes + span.sent_bytes);
        }
        for leg in legs.into_iter().filter(|leg| at(leg.begin_micros) >= start) {
            let (name, args) = match leg.kind {
                LegKind::Hop { number, last_rank } => (format!("hop {number}"), json!({"last_rank": last_rank})),
                LegKind::Sorting => ("sorting".to_owned(), json!({})),
            };
            self.slice(router, &name, &mut at(leg.begin_micros), at(leg.end_micros), args);
        }
    }

    /// Adds the job's track, on which each exchange lasts from the end of the one before it.
    pub fn finish(mut self) -> io::Result<()> {
        let exchanges = std::mem::take(&mut self.exchanges);
        let mut cursor = exchanges.values().next().map_or(0, |whole| whole.last_begin.0.min(whole.last_end - 1));
        for (id, Whole { name, task, last_end, last_begin: (begin, machine, rank), ranks, sent_bytes, .. }) in exchanges
        {
            let args = json!({
                "round": id.round,
                "task": task,
                "ranks": ranks,
                "bytes": sent_bytes,
                "last_machine": machine,
                "last_rank": rank,
                "us_after_last": (last_end - begin).max(0),
            });
            let end = last_end.max(cursor + 1);
            self.slice((JOB, RANKS_TRACK), &name, &mut cursor, end, args);
        }
        self.put(|out| writeln!(out, "\n]}}").and_then(|()| out.flush()));
        self.out.map(drop)
    }
}

fn name_event(kind: &str, (pid, tid): (u32, u32), name: &str) -> Value {
    json!({"ph": "M", "pid": pid, "tid": tid, "name": kind, "args": {"name": name}})
}
