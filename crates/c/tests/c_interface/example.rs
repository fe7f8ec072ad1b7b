//! `examples/c`, built with CMake.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::*;

static BUILT: LazyLock<PathBuf> = LazyLock::new(|| {
    let (source, built) = (format!("{CRATE}/../../examples/c"), PREFIX.join("walks"));
    succeed(command("cmake").args(["-S", &source, "-B"]).arg(&built).env("CMAKE_PREFIX_PATH", &*PREFIX));
    succeed(command("cmake").arg("--build").arg(&built).arg("--parallel"));
    built
});

fn ported(processes: u32, options: &[&str]) -> Command {
    let mut command = command("hashferry");
    command.args(["run", "-n", &processes.to_string()]).args(options).arg("--").arg(BUILT.join("walks"));
    command
}

fn answer(output: &str) -> (Value, Value) {
    let result = json(output);
    (result["keys"].clone(), result["walks"].clone())
}

#[test]
fn the_port_gives_the_answer_of_the_dense_solver() {
    let (_built, turn, sizes) = (&*BUILT, turn(), ["50000", "60", "2"]);
    let expected = answer(&succeed(mpirun(3, &BUILT.join("walks-dense")).args(sizes)));
    assert!(expected.0.as_u64().unwrap() > 25_000, "the layers make new keys");
    assert_eq!(answer(&succeed(command(BUILT.join("walks")).args(sizes))), expected);
    assert_eq!(answer(&succeed(ported(20, &["--machines", "3"]).args(sizes))), expected);
    let taped = crate::in_cpp::BUILT.join("walks");
    assert_eq!(answer(&succeed(launch("run -n 5", turn.folder.path(), &taped).args(sizes))), expected);
    assert_eq!(answer(&succeed(mpirun(4, &BUILT.join("walks-mpi")).args(sizes))), expected);
}

/// The other examples pass `test-resume` in tests of their own.
#[test]
fn the_examples_of_heat_and_of_walks_pass_test_resume() {
    let (in_cpp, folder, sizes) = (&crate::in_cpp::BUILT, tempfile::tempdir().unwrap(), "2000 6 2");
    for (program, every, arguments) in [
        (crate::declared::HEAT.clone(), 41, ""),
        (in_cpp.join("heat"), 41, ""),
        (BUILT.join("walks"), 2, sizes),
        (in_cpp.join("walks"), 2, sizes),
    ] {
        let mut job = launch(&format!("test-resume -n 2 --every {every}"), folder.path(), &program);
        let said = succeed(job.args(arguments.split_whitespace()));
        assert!(said.starts_with("the result is the same") && !said.contains(" 0 restarts"), "{program:?}: {said}");
    }
}

#[test]
fn peak_memory_falls_at_every_doubling() {
    let peak = |processes| {
        let ended = ported(processes, &[]).args(["6000000", "40", "1"]).output().unwrap();
        let log = String::from_utf8_lossy(&ended.stderr);
        assert!(ended.status.success(), "{log}");
        log.lines().find_map(|line| line.split_once("peak_rss_bytes: ")).unwrap().1.parse::<f64>().unwrap()
    };
    let peaks = [2, 4, 8, 16, 32].map(peak);
    assert!(peaks.windows(2).all(|pair| pair[0] > 1.25 * pair[1]), "{peaks:?}");
}

#[test]
fn a_job_that_cannot_fit_is_refused_once_with_status_3() {
    let (status, log) = fail(ported(4, &["--memory", "16MiB"]).args(["100000000", "40", "1"]));
    assert_eq!((status, log.matches("each process needs").count()), (3, 1), "{log}");
}

#[test]
fn a_killed_rank_resumes_with_the_solvers_own_state() {
    let (folder, sizes) = (tempfile::tempdir().unwrap(), ["40000", "1500", "40"]);
    let mut job = command("hashferry");
    job.args(["run", "-n", "4", "--commit-every", "1", "--json", "--", "sh", "-c"]);
    job.arg(r#"echo $$ > "pid-$HASHFERRY_RANK"; exec "$0" "$@" >> answer"#).arg(BUILT.join("walks")).args(sizes);
    let mut job = job.current_dir(&folder).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();

    // No rank runs 500 cuts ahead of the commit, so there is one by now.
    let mut log = BufReader::new(job.stderr.take().unwrap()).lines().map(Result::unwrap);
    log.find(|line| line.ends_with(" 500 layers")).expect("the build gets that far");
    let pid = fs::read_to_string(folder.path().join("pid-2")).unwrap();
    kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();

    let (log, ended) = (log.collect::<Vec<_>>().join("\n"), job.wait_with_output().unwrap());
    assert!(ended.status.success() && log.contains("rank 2"), "{log}");
    let report = json(&String::from_utf8_lossy(&ended.stdout));
    assert!(report["restarts"] == 1 && report["resumed_from_round"].as_u64() > Some(0), "{report}");
    let undisturbed = succeed(ported(3, &["--no-commit"]).args(sizes));
    assert_eq!(answer(&fs::read_to_string(folder.path().join("answer")).unwrap()), answer(&undisturbed));
}
