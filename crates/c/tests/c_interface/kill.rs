//! Killing a rank of a job that is running.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use hashferry_testing::Leash;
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
    let [output, log] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    let leash = Leash::put_on(job);
    let mut job = job.stdout(output.reopen().unwrap()).stderr(log.reopen().unwrap()).spawn().unwrap();
    let read_log = || String::from_utf8_lossy(&fs::read(&log).unwrap()).into_owned();
    while !read_log().contains(cue) {
        assert!(job.try_wait().unwrap().is_none(), "it ended before {cue:?}:\n{}", read_log());
        leash.give_slack();
        std::thread::sleep(Duration::from_millis(1));
    }
    let pid = fs::read_to_string(folder.join("pid-1")).unwrap();
    kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    drop(leash);
    let (status, log) = (job.wait().unwrap(), read_log());
    assert!(status.success() && log.contains("restart 1: rank 1"), "{log}");
    fs::read_to_string(output).unwrap()
}
