//! Runs the real binary in a scratch folder, and finds, pauses and kills the processes of that run alone.

mod answers;
mod cgroup;
mod port;
mod processes;
mod rehearsal;
mod running;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

pub use answers::{assert_close, result_bits, without_errors};
pub use cgroup::Cgroup;
pub use port::Port;
pub use processes::Process;
pub use rehearsal::rehearse;
pub use running::{Finished, Running, committed_round};

pub const BINARY: &str = env!("CARGO_BIN_EXE_hashferry");

/// The files in `examples/jobs`. Every scratch folder starts with a copy of each.
pub const EXAMPLES: [&str; 5] =
    ["three-qubits.json", "ising-ring.json", "shifts.json", "scatter.json", "hot-keys.json"];

/// Only a hung test waits this long, however slow the machine.
const PATIENCE: Duration = Duration::from_secs(180);

pub fn folder_in_memory() -> Option<TempDir> {
    let folder = TempDir::new_in("/dev/shm").ok();
    if folder.is_none() {
        hashferry_testing::skip("what needs /dev/shm");
    }
    folder
}

/// The working directory of one test, and the parent of the folders that its runs make for themselves.
pub struct Scratch(TempDir);

impl Scratch {
    pub fn new() -> Self {
        let scratch = Self(TempDir::new().unwrap());
        let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/jobs");
        for name in EXAMPLES {
            fs::copy(examples.join(name), scratch.path(name)).unwrap();
        }
        scratch
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(name), contents).unwrap();
    }

    pub fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.path(name)).unwrap()).unwrap()
    }

    /// Saves a copy of a job with some fields replaced.
    pub fn vary(&self, job: &str, name: &str, changes: Value) {
        let mut job = self.read_json(job);
        job.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        self.write(name, job.to_string());
    }

    /// Every file and folder below `name`, and that folder itself.
    pub fn tree(&self, name: &str) -> Vec<PathBuf> {
        let (mut paths, mut visited) = (vec![self.path(name)], 0);
        while let Some(path) = paths.get(visited) {
            paths.extend(fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path()));
            visited += 1;
        }
        paths.sort();
        paths
    }

    /// The binary with these arguments, which are split at spaces. It inherits no batch system's variables.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = self.program(BINARY);
        command.args(arguments.split_whitespace());
        command
    }

    /// The same after a line of shell, such as `ulimit -n 20`.
    pub fn command_after(&self, shell: &str, arguments: &str) -> Command {
        let mut command = self.program("sh");
        command.args(["-c", &format!("{shell}; exec \"$@\""), "sh", BINARY]).args(arguments.split_whitespace());
        command
    }

    pub fn program(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.0).env_clear().env("TMPDIR", self.0.path());
        command.env("PATH", std::env::var_os("PATH").unwrap());
        command
    }

    pub fn start(&self, arguments: &str) -> Running {
        Running::start(&mut self.command(arguments))
    }

    /// See [`Running::start_on_leash`].
    pub fn start_on_leash(&self, arguments: &str) -> Running {
        Running::start_on_leash(&mut self.command(arguments))
    }

    pub fn run(&self, arguments: &str) -> Finished {
        self.start(arguments).finish()
    }

    /// The option that lets a launch go on, if only half of its folders have a vote.
    #[track_caller]
    pub fn vouch_for_half(&self, arguments: &str) -> String {
        self.run(arguments).expect(1, &["only half"]).asked_option()
    }

    /// Adds `--json`, and insists on success.
    pub fn json(&self, arguments: &str) -> Value {
        self.run(&format!("{arguments} --json")).json()
    }
}

pub fn is_linux_from(version: [u32; 2]) -> bool {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    release.split(['.', '-']).take(2).map(|number| number.parse().unwrap_or(0)).ge(version)
}

/// Polls until there is something to return.
#[track_caller]
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}
