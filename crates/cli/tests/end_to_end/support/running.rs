//! One run of the binary, while it lasts and afterwards.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use hashferry_control::BoardEntry;
use hashferry_testing::Leash;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use super::eventually;
use super::processes::{MARK_VARIABLE, Process};

/// The round in a line of the log that reports a commit, of a count or of a job that is known to fit.
pub fn committed_round(line: &str) -> Option<u64> {
    line.split_once("] committed round ").or(line.split_once("] count saved at round "))?.1.parse().ok()
}

/// Dropping it kills whatever is left of the run.
pub struct Running {
    child: Child,
    /// Holds the run's output. Its path is the mark of the run's processes.
    logs: TempDir,
    lines_taken: usize,
    leash: Option<Leash>,
}

impl Running {
    /// For a job that must still be running when the test acts. It moves on only while [`wait_for`](Self::wait_for)
    /// looks in vain, a few safe points for each look, until it is let go.
    pub fn start_on_leash(command: &mut Command) -> Self {
        let leash = Leash::put_on(command);
        let mut run = Self::start(command);
        run.leash = Some(leash);
        run
    }

    /// [`finish`](Self::finish) does this too.
    pub fn let_go(&mut self) {
        self.leash = None;
    }

    pub fn start(command: &mut Command) -> Self {
        let logs = TempDir::new().unwrap();
        let log = |name| fs::File::create(logs.path().join(name)).unwrap();
        command.env(MARK_VARIABLE, logs.path()).stdin(Stdio::piped()).stdout(log("stdout")).stderr(log("stderr"));
        Self { child: command.spawn().unwrap(), logs, lines_taken: 0, leash: None }
    }

    /// The whole lines so far.
    fn log(&self, name: &str) -> String {
        let text = String::from_utf8_lossy(&fs::read(self.logs.path().join(name)).unwrap()).into_owned();
        text[..text.rfind('\n').map_or(0, |end| end + 1)].into()
    }

    pub fn stdout(&self) -> String {
        self.log("stdout")
    }

    pub fn stderr(&self) -> String {
        self.log("stderr")
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    /// Polls, and fails at once if the run ends first.
    #[track_caller]
    pub fn wait_for<T>(&mut self, what: &str, mut look: impl FnMut(&Self) -> Option<T>) -> T {
        eventually(what, || {
            let (ended, found) = (self.has_ended(), look(self));
            assert!(found.is_some() || !ended, "the run ended before {what}:\n{}", self.log("stderr"));
            if found.is_none() {
                self.leash.iter().for_each(Leash::give_slack);
            }
            found
        })
    }

    /// Waits until standard error has this text.
    #[track_caller]
    pub fn wait_for_log(&mut self, text: &str) {
        self.wait_for(text, |run| run.log("stderr").contains(text).then_some(()));
    }

    /// The newest commit that it has reported, or 0.
    pub fn committed_round(&self) -> u64 {
        self.log("stderr").lines().rev().find_map(committed_round).unwrap_or(0)
    }

    pub fn send_line(&mut self, line: &str) {
        writeln!(self.child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    /// The next line of standard output.
    #[track_caller]
    pub fn next_json(&mut self) -> Value {
        let line = self.wait_for("a line", |run| run.log("stdout").lines().nth(run.lines_taken).map(String::from));
        self.lines_taken += 1;
        serde_json::from_str(&line).unwrap()
    }

    pub fn launcher(&self) -> Process {
        Process { pid: self.child.id() as i32, rank: None }
    }

    /// The launcher, the agents and the ranks that are alive.
    pub fn processes(&self) -> Vec<Process> {
        Process::marked(self.logs.path().to_str().unwrap())
    }

    /// The same, found quickly, for as long as the launcher lives.
    pub fn family(&self) -> Vec<Process> {
        self.launcher().family(self.logs.path().to_str().unwrap())
    }

    /// Waits until the ranks exist. The launcher is held during each search, or a short job could outrun it.
    #[track_caller]
    pub fn ranks(&mut self, ranks: Range<u32>) -> Vec<Process> {
        // They start without any slack.
        let leash = self.leash.take();
        let found = self.wait_for("the ranks' start", |run| {
            run.launcher().signal(Signal::STOP);
            let found = run.family();
            run.launcher().signal(Signal::CONT);
            ranks.clone().map(|rank| found.iter().copied().find(|process| process.rank == Some(rank))).collect()
        });
        self.leash = leash;
        found
    }

    #[track_caller]
    pub fn rank(&mut self, rank: u32) -> Process {
        self.ranks(rank..rank + 1)[0]
    }

    /// Returns rank 1, suspended, just after a commit that covers a round.
    #[track_caller]
    pub fn hold_after_commit(&mut self, round: u64) -> Process {
        self.hold_until(|run| run.committed_round() >= round)
    }

    /// The same for a job on one machine that cuts every few rounds, and must not leave a phase.
    ///
    /// Such ranks do not wait for their commits, so while the disk is slow they would run far past the last report.
    #[track_caller]
    pub fn hold_within(&mut self, phase: &Range<u64>) -> Process {
        let rank = self.rank(1);
        rank.signal(Signal::STOP);
        let files = fs::read_dir(format!("/proc/{}/fd", self.child.id())).unwrap().flatten().map(|file| file.path());
        let is_board =
            |path: &PathBuf| fs::read_link(path).is_ok_and(|name| name.to_string_lossy().contains("hashferry-board"));
        let board = fs::File::options().read(true).write(true).open(files.into_iter().find(is_board).unwrap()).unwrap();
        let entry = BoardEntry::open(&board, 1).unwrap();
        let rank = self
            .hold_until(|run| run.committed_round() >= phase.start || entry.round() >= phase.start.midpoint(phase.end));
        self.wait_for("the commit", |run| (run.committed_round() >= phase.start).then_some(rank))
    }

    /// The same, just after the first commit of a job that is known to fit.
    #[track_caller]
    pub fn hold_once_admitted(&mut self) -> Process {
        self.hold_until(|run| run.stderr().contains("] committed round "))
    }

    #[track_caller]
    fn hold_until(&mut self, has_committed: impl Fn(&Self) -> bool) -> Process {
        let rank = self.rank(1);
        // A rank that runs only in short bursts holds the others back, so the job cannot race far past the round.
        self.wait_for("the commit", |run| {
            rank.signal(Signal::CONT);
            std::thread::sleep(std::time::Duration::from_micros(100));
            rank.signal(Signal::STOP);
            has_committed(run).then_some(rank)
        })
    }

    /// As a crash of the whole machine would, but for the page cache.
    #[track_caller]
    pub fn kill_all(self) {
        self.launcher().signal(Signal::KILL);
        self.processes().into_iter().for_each(|process| process.signal(Signal::KILL));
        assert_eq!(self.finish().status, None);
    }

    /// The same for a run that may still be starting processes, or may have ended.
    pub fn crash(&mut self) {
        let _ = self.child.kill();
        eventually("the run's processes to end", || {
            let left = self.processes();
            left.iter().for_each(|process| process.signal(Signal::KILL));
            (left.is_empty() && self.has_ended()).then_some(())
        });
    }

    /// Ends its input and waits for it. Fails if any of its processes stays behind.
    #[track_caller]
    pub fn finish(mut self) -> Finished {
        self.let_go();
        drop(self.child.stdin.take());
        let status = eventually("the run to end", || self.child.try_wait().unwrap()).code();
        eventually("the run's processes to end", || self.processes().is_empty().then_some(()));
        Finished { status, stdout: self.log("stdout"), stderr: self.log("stderr") }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("standard error of a run that was under way:\n{}", self.log("stderr"));
        }
        let _ = self.child.kill();
        self.processes().into_iter().for_each(|process| process.signal(Signal::KILL));
        let _ = self.child.wait();
    }
}

#[derive(Debug)]
pub struct Finished {
    /// `None` if a signal ended it.
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Finished {
    /// Insists on an exit status, and on each text being in standard error.
    #[track_caller]
    pub fn expect(self, status: i32, texts: &[&str]) -> Self {
        let Self { status: got, stderr, .. } = &self;
        assert!(*got == Some(status), "the exit status is {got:?}, not {status}:\n{stderr}");
        texts.iter().for_each(|text| assert!(stderr.contains(text), "{text:?} is not in:\n{stderr}"));
        self
    }

    /// Insists on a refusal, and returns the option and the token that it asks for.
    #[track_caller]
    pub fn asked_option(self) -> String {
        let log = self.expect(1, &[]).stderr;
        let is_asked = |word: &&str| word.starts_with("--take-over=") || word.starts_with("--accept-loss=");
        log.split_whitespace().find(is_asked).expect(&log).trim_end_matches('.').into()
    }

    /// Insists on success, and on standard output being one JSON value.
    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(&self.expect(0, &[]).stdout).unwrap()
    }
}
