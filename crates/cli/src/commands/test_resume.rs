//! `hashferry test-resume`: runs a solver straight through, and again with a restart at its safe points.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use hashferry::engine::REHEARSAL_FILES;
use hashferry_control::{REHEARSAL_STOP, env};
use indicatif::ProgressBar;

use crate::args::{FileOptions, TestResume};
use crate::display::{print, say};
use crate::error::{Result, failed};
use crate::launch::own_command;

/// A safe point's place, and each region's name and digest there.
type SafePoint = (String, Vec<(String, String)>);

const NO_DIFFERENCE: &str = "all that is saved is the same";

struct Run {
    /// What was published, or else the last line that rank 0 printed.
    result: Option<String>,
    /// By rank.
    safe_points: Vec<Vec<SafePoint>>,
    /// The path of each file that `write` has made, and the digest of its last form.
    files: BTreeMap<String, String>,
    restarts: u64,
}

pub fn test_resume(arguments: &TestResume) -> Result<()> {
    let (parent, private) =
        (hashferry_agent::default_parent_dir(), std::os::unix::fs::PermissionsExt::from_mode(0o700));
    let scratch = tempfile::Builder::new().prefix("hashferry-test-").permissions(private).tempdir_in(parent);
    let scratch = scratch.map_err(|error| failed(format!("cannot make a folder for the test: {error}")))?;
    let mut outputs = absent_paths(&arguments.command);
    let straight = run(arguments, &[], &scratch.path().join("straight"), 0, 0)?;
    // The second run would take what the first has made for inputs.
    outputs.retain(|path| path.exists());
    let safe_points = straight.safe_points[0].len() as u64;
    if safe_points < arguments.every {
        return Err(failed(format!("the solver passes {safe_points} safe points, so it would never be restarted")));
    }
    say(format_args!("the solver passes {safe_points} safe points; running it again with restarts"));
    let resumed =
        run(arguments, &outputs, &scratch.path().join("resumed"), arguments.every, safe_points / arguments.every)?;

    let difference = first_difference(&straight, &resumed);
    let ends_alike = straight.safe_points.iter().zip(&resumed.safe_points).all(|(a, b)| a.last() == b.last());
    if straight.result != resumed.result || (straight.result.is_none() && !ends_alike) {
        let [straight, resumed] = [straight, resumed].map(|run| run.result.unwrap_or_default());
        let difference = difference.as_deref().unwrap_or(NO_DIFFERENCE);
        return Err(failed(format!(
            "the solver goes on from something that it does not save: {difference}\n  \
             straight through: {straight}\n  with restarts:    {resumed}"
        )));
    }
    let mut paths = straight.files.keys().chain(resumed.files.keys());
    if let Some(path) = paths.find(|&path| straight.files.get(path) != resumed.files.get(path)) {
        return Err(failed(format!(
            "{path} is written differently with restarts, and is left as that run wrote it. Unless it holds a time, the \
             solver goes on from something that it does not save: {}",
            difference.as_deref().unwrap_or(NO_DIFFERENCE)
        )));
    }
    if let Some(difference) = difference.filter(|_| !ends_alike) {
        say(format_args!("{difference}; that is a fault, unless it holds a time"));
    }
    print(format_args!("the result is the same after {} restarts", resumed.restarts))
}

/// The words of a command, and the values of those like `--out=FILE`, that name nothing yet.
fn absent_paths(command: &[impl AsRef<OsStr>]) -> Vec<&Path> {
    let words = command.iter().map(|word| word.as_ref().as_bytes());
    let values = words.clone().filter_map(|word| word.splitn(2, |&byte| byte == b'=').nth(1));
    words.chain(values).map(|bytes| Path::new(OsStr::from_bytes(bytes))).filter(|path| !path.exists()).collect()
}

/// Launches the solver until it finishes. It stops by itself after `every` safe points, unless that is 0.
fn run(arguments: &TestResume, outputs: &[&Path], folder: &Path, every: u64, expected_restarts: u64) -> Result<Run> {
    let traces = folder.join("traces");
    fs::create_dir_all(&traces).map_err(|error| failed(format!("cannot make {}: {error}", traces.display())))?;
    let (own, progress) = (own_command("run"), ProgressBar::new(expected_restarts));
    let mut launch = Command::new(&own[0]);
    launch.args(&own[1..]).args(["-n", &arguments.processes.to_string(), "--max-restarts", "0", "--json", "--dir"]);
    launch.arg(folder.join("state"));
    let FileOptions { input, host_input, output, env, inputs_named } = &arguments.files;
    for (option, values) in [("--input", input), ("--host-input", host_input), ("--output", output), ("--env", env)] {
        launch.args(values.iter().flat_map(|value| [option.as_ref(), value.as_os_str()]));
    }
    launch.args(inputs_named.then_some("--inputs-named"));
    launch.args(outputs.iter().flat_map(|path| ["--output".as_ref(), path.as_os_str()]));
    launch.arg("--").args(&arguments.command);
    launch.env(env::REHEARSAL, format!("{every} {}", traces.display()));
    let (mut printed, mut published) = (None, None);
    // A solver with its own safe points may pass some of them again after each restart.
    for restarts in 0..=2 * expected_restarts + 2 {
        let output = hashferry_agent::repeated_stdin().and_then(|input| launch.stdin(input).output());
        let output = output.map_err(|error| failed(format!("cannot launch the solver: {error}")))?;
        let log = String::from_utf8_lossy(&output.stderr);
        if !output.status.success() {
            let last = read_trace(traces.join("0")).pop().filter(|_| restarts > 0);
            let when = last.map_or("without any restart".to_owned(), |(place, _)| format!("once restarted {place}"));
            return Err(failed(format!("the solver failed {when}:\n{}", log.trim_end())));
        }
        printed = log.lines().rev().find_map(|line| line.strip_prefix("[rank 0] ")).map(String::from).or(printed);
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let bytes = report.get("result_bytes").map(|bytes| format!("the bytes {bytes}"));
        published = report["result"].as_str().map(String::from).or(bytes).or(published);
        if fs::remove_file(traces.join(REHEARSAL_STOP)).is_err() {
            progress.finish_and_clear();
            let safe_points = (0..arguments.processes).map(|rank| read_trace(traces.join(rank.to_string()))).collect();
            let list = fs::read_to_string(traces.join(REHEARSAL_FILES)).unwrap_or_default();
            let files = list.lines().filter_map(name_and_digest).collect();
            return Ok(Run { result: published.or(printed), safe_points, files, restarts });
        }
        progress.inc(1);
    }
    Err(failed("the solver never ends when it is restarted, so it does not save how far it has come"))
}

fn read_trace(path: PathBuf) -> Vec<SafePoint> {
    let safe_point = |line: &str| {
        let mut fields = line.split('\t');
        let place = fields.next().unwrap_or_default().to_owned();
        (place, fields.filter_map(name_and_digest).collect())
    };
    fs::read_to_string(path).unwrap_or_default().lines().map(safe_point).collect()
}

fn name_and_digest(text: &str) -> Option<(String, String)> {
    text.rsplit_once(' ').map(|(name, digest)| (name.to_owned(), digest.to_owned()))
}

/// The earliest safe point at which the runs saved different things, in words.
fn first_difference(straight: &Run, resumed: &Run) -> Option<String> {
    let of_rank = |(rank, (straight, resumed)): (usize, (&Vec<SafePoint>, &Vec<SafePoint>))| {
        // Of several safe points at one place, the last stands for it.
        let [last, others] = [straight, resumed].map(|all| all.iter().cloned().collect::<HashMap<_, _>>());
        straight.iter().enumerate().find_map(|(index, (place, _))| {
            let other = others.get(place)?;
            let (name, _) = last[place].iter().find(|region| !other.contains(region))?;
            Some((index, format!("{name} first differs on rank {rank}, {place}")))
        })
    };
    let ranks = straight.safe_points.iter().zip(&resumed.safe_points).enumerate();
    ranks.filter_map(of_rank).min().map(|(_, words)| words)
}
