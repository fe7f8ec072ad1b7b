//! What a file server may do and a local disk does not: give a write's error late and once, repeat a call, or keep a host's
//! writes on that host.

use std::fs;

use serde_json::json;

use super::seccomp::{Calls, fail_calls};
use crate::operator_files::can_trace;
use crate::own_solvers::example;
use crate::support::{Running, Scratch};

/// A disk of no known type counts as one on a network.
#[test]
fn no_rank_has_a_file_of_the_store_open() {
    let scratch = Scratch::new();
    if !can_trace(&scratch) {
        return;
    }
    scratch.write("named.json", scratch.run("example ising-200k").stdout);
    scratch.vary("named.json", "job.json", json!({"evaluate_at": [], "errors": false}));
    let job = "job.json -n 1 --count count";
    let budget = &scratch.json(&format!("plan {job}"))["peak_rss_bytes"];
    let solve = |is_remote: bool| {
        let trace = "set -- strace -f -y --seccomp-bpf -o trace -e trace=close,pwrite64 \"$@\"";
        let mut command = scratch.command_after(trace, &format!("solve {job} --json --memory {budget}"));
        if is_remote {
            fail_calls(&mut command, Calls::Only(libc::SYS_fstatfs), libc::ENOSYS);
        }
        let answers = Running::start(&mut command).finish().json()["evaluations"].take();
        let trace = fs::read_to_string(scratch.path("trace")).unwrap();
        // The agent closes no file that it goes on writing.
        let file = |line: &str| Some(line.split_once("/data-")?.1.split_once('>')?.0.to_owned());
        let mut closed: Vec<_> = trace.lines().filter(|line| line.contains("close(")).filter_map(file).collect();
        closed.sort();
        (answers, closed.chunk_by(String::eq).map(<[_]>::len).max().unwrap())
    };
    let ((right, local_closes), (answers, remote_closes)) = (solve(false), solve(true));
    assert!(answers == right && local_closes > 1 && remote_closes == 1, "{local_closes} and {remote_closes}");
}

#[test]
fn an_error_of_the_log_is_one_of_the_result_if_they_share_a_file() {
    let (scratch, arguments) = (Scratch::new(), format!("run -n 1 -- {}", example("publishing")));
    let run = |shell| Running::start(&mut scratch.command_after(shell, &arguments)).finish();
    run("exec > result 2< /dev/null").expect(0, &[]);
    run("exec > log 2< log").expect(1, &[]);
    assert!(scratch.tree(".").iter().any(|path| path.ends_with("ledger")));
}

#[test]
fn each_machine_syncs_the_files_beside_its_drafts() {
    let scratch = Scratch::new();
    if !can_trace(&scratch) {
        return;
    }
    let solver = format!("strace -ff -y -o trace -e trace=fsync {} out/RANK", example("writing"));
    scratch.run(&format!("run -n 3 --machines 3 --inputs-named -- {solver}")).expect(0, &[]);
    let traces = scratch.tree(".").into_iter().filter(|path| path.to_string_lossy().contains("/trace."));
    let counts: Vec<_> = traces.map(|path| fs::read_to_string(path).unwrap().matches(".step>").count()).collect();
    assert_eq!(counts.iter().filter(|count| **count >= 6 * 3).count(), 3, "{counts:?}");
}

#[test]
fn a_write_fails_if_no_rank_was_told_that_it_made_the_drafts() {
    let scratch = Scratch::new();
    if !can_trace(&scratch) {
        return;
    }
    // Each of the six writes has three such calls, and the second is for the drafts.
    let trace = "strace -o /dev/null -e trace=/^mkdir -e inject=/^mkdir:error=EEXIST:when=17";
    let command = format!("run -n 1 --dir state --inputs-named -- {trace} {} out/RANK", example("writing"));
    scratch.run(&command).expect(75, &["cannot write to"]);
    scratch.run(&command).expect(0, &[]);
    assert_eq!(fs::read(scratch.path("out/0")).unwrap(), b"15");
}
