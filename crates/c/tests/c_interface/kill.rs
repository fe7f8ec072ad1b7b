//! Killing a rank of a job that is running.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

/// Launches a program whose ranks leave their process ids in `folder`.
pub fn with_pid_files(words: &str, folder: &Path, program: &Path, arguments: &str) -> Command {
    let mut launch = launch(words, folder, Path::new("sh"));
    launch.args(["-c", r#"echo $$ > "pid-$HASHFERRY_RANK"; exec "$0" "$@""#]).arg(program).args(arguments.split(' '));
    launch
}

/// Kills rank 1 once the log has a line with `cue`, and returns the output of the job, which must resume and succeed.
pub fn kill_once(job: &mut Command, folder: &Path, cue: &str) -> String {
    // A pipe would fill while the log is read. For a user with many pipes open, that takes only 8 KiB.
    let output = tempfile::NamedTempFile::new().unwrap();
    let mut job = job.stdout(output.reopen().unwrap()).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(job.stderr.take().unwrap()).lines().map(Result::unwrap);
    log.find(|line| line.contains(cue)).expect("it gets that far");
    let pid = fs::read_to_string(folder.join("pid-1")).unwrap();
    kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    let (log, status) = (log.collect::<Vec<_>>().join("\n"), job.wait().unwrap());
    assert!(status.success() && log.contains("restart 1: rank 1"), "{log}");
    fs::read_to_string(output).unwrap()
}
