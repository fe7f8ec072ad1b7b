//! Runs puppets as a job, and keeps what it says.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use hashferry_agent::{Culprit, Error, ErrorKind, Event, Launch, Outcome, Pace, Placement};
use hashferry_control::wire;

use crate::puppet::{Script, Trick};

pub struct Job {
    pub launch: Launch,
    pub script: Script,
    pub requests: Option<Receiver<Vec<u8>>>,
    pub events: Vec<Event>,
    scratch: tempfile::TempDir,
}

impl Job {
    /// With 0 machines, the agent runs in this process.
    pub fn new(processes: u32, machines: u16) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let mut launch =
            Launch::new(vec![std::env::current_exe().unwrap().into(), "rank".into(), "1".into()], processes, [7; 32]);
        (launch.dir, launch.pace) = (Some(scratch.path().join("state")), Pace::EveryRounds(2));
        let script = Script { rounds: 20, value_bytes: 1000, ..Script::default() };
        Self { launch, script, requests: None, events: Vec::new(), scratch }.on(machines)
    }

    pub fn on(mut self, count: u16) -> Self {
        let agent_command = vec![std::env::current_exe().unwrap().into(), "agent".into()];
        self.launch.placement =
            if count == 0 { Placement::OneMachine } else { Placement::Machines { count, agent_command } };
        self
    }

    pub fn always(mut self, rank: u32, round: u64, trick: Trick) -> Self {
        self.script.cue = Some((rank, round, trick));
        self
    }

    pub fn once(mut self, rank: u32, round: u64, trick: Trick) -> Self {
        self.script.once = Some(self.scratch.path().join("played"));
        self.always(rank, round, trick)
    }

    /// For faults that only a timeout ends.
    pub fn impatient(mut self) -> Self {
        (self.launch.timeout, self.launch.max_restarts) = (Duration::from_secs(2), 0);
        self
    }

    pub fn dir(&self) -> PathBuf {
        self.scratch.path().join("state")
    }

    pub fn run(&mut self) -> Result<Outcome, Error> {
        self.events.clear();
        let launch = Launch { payload: wire::encode(&self.script), ..self.launch.clone() };
        hashferry_agent::run(launch, self.requests.take(), |event| self.events.push(event)).map(|(outcome, _)| outcome)
    }

    pub fn fails(&mut self, kind: ErrorKind, words: &[&str]) {
        let error = self.run().unwrap_err();
        assert!(error.kind == kind && words.iter().all(|word| error.message.contains(word)), "{error:?}");
    }

    /// Runs a job that is refused with half of its folders, and then again with the token.
    pub fn run_on_half(&mut self) -> Outcome {
        let refusal = self.run().unwrap_err().message;
        let token = refusal.split_once("--take-over=").expect(&refusal).1.split(' ').next();
        (self.launch.take_over, self.launch.token) = (true, token.map(Into::into));
        self.run().unwrap()
    }

    pub fn culprits(&self) -> Vec<&Culprit> {
        self.events
            .iter()
            .filter_map(|event| if let Event::Restarting { culprit, .. } = event { Some(culprit) } else { None })
            .collect()
    }

    pub fn output(&self) -> Vec<(u32, String)> {
        let line = |event: &Event| {
            if let Event::Output { rank, line, .. } = event {
                Some((*rank, String::from_utf8_lossy(line).into()))
            } else {
                None
            }
        };
        let mut lines: Vec<_> = self.events.iter().filter_map(line).collect();
        lines.sort();
        lines
    }
}

/// Every file below a folder, by its path within it.
pub fn files(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut found = BTreeMap::new();
    for entry in fs::read_dir(dir).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        match entry.path().is_dir() {
            true => found.extend(files(&entry.path()).into_iter().map(|(path, bytes)| (name.join(path), bytes))),
            false => drop(found.insert(name, fs::read(entry.path()).unwrap())),
        }
    }
    found
}
