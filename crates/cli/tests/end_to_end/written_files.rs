//! The files that a solver writes with `World::write`.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;

use crate::operator_files::{can_trace, hold_at, is_asleep};
use crate::own_solvers::example;
use crate::support::{Running, Scratch, eventually};

const PLACES: [&str; 3] = ["before-the-write", "before-the-draft", "after-the-draft"];

/// All that `out` holds, as `name=content`.
fn written(scratch: &Scratch) -> Vec<String> {
    let describe = |path: &std::path::PathBuf| {
        format!("{}={}", path.file_name().unwrap().display(), fs::read_to_string(path).unwrap_or_default())
    };
    scratch.tree("out")[1..].iter().map(describe).collect()
}

fn start_and_wait_at(scratch: &Scratch, place: &str, command: &str) -> Running {
    scratch.write(place, "");
    let mut run = scratch.start(command);
    run.wait_for(place, |_| scratch.path("waiting").exists().then_some(()));
    run
}

#[test]
fn a_crash_leaves_the_last_whole_files_and_the_resumed_job_writes_the_rest() {
    let solver = example("writing");
    for (place, options) in PLACES.into_iter().zip(["", "--commit-every 1", "--machines 2"]) {
        let (scratch, command) = (Scratch::new(), format!("run -n 2 --dir state {options} -- {solver} out/RANK"));
        start_and_wait_at(&scratch, place, &command).kill_all();
        assert!(["out/0", "out/1"].iter().all(|name| fs::read(scratch.path(name)).unwrap() == b"3"));
        for _ in 0..2 {
            scratch.run(&command).expect(0, &[]);
            assert_eq!(written(&scratch), ["0=15", "0.step=5", "1=15", "1.step=5"]);
        }
    }
}

#[test]
fn files_that_have_gone_with_their_host_are_named_and_others_that_were_taken_away_are_not() {
    let (scratch, solver) = (Scratch::new(), example("writing"));
    let launch =
        |options: &str| scratch.run(&format!("run --machines 3 --dir state {options} -- {solver} out-RANK/sum"));
    launch("-n 3").expect(0, &[]);
    if !rustix::fs::statfs(scratch.path("out-1")).is_ok_and(hashferry_control::is_local) {
        return hashferry_testing::skip("what needs a local disk");
    }
    fs::rename(scratch.path("out-1"), scratch.path("fetched")).unwrap();
    launch("-n 3").expect(0, &[]);
    fs::rename(scratch.path("state/machine-1"), scratch.path("lost")).unwrap();
    for options in ["-n 3", "-n 4 --resize", "-n 4 --resize"] {
        launch(options).expect(1, &["files that it wrote are missing", "out-1/sum"]);
    }
    launch("-n 4 --resize --accept-loss").expect(0, &[]);
    fs::rename(scratch.path("fetched"), scratch.path("out-1")).unwrap();
    launch("-n 4 --resize").expect(0, &[]);
}

/// The rank that makes the drafts' folder does the renames. So the others are held until rank 0 has made it.
fn start_with_renames_on_rank_0(scratch: &Scratch, place: &str, command: &str) -> Option<Running> {
    let mut run = start_and_wait_at(scratch, "before-the-write", command);
    let tracers: Vec<_> =
        run.ranks(1..3).into_iter().map(|rank| hold_at(scratch, rank, "mkdir")).collect::<Option<_>>()?;
    scratch.write(place, "");
    fs::remove_file(scratch.path("waiting")).unwrap();
    run.wait_for("the drafts' folder", |_| {
        let mut entries = fs::read_dir(scratch.path("out")).unwrap().flatten();
        entries.find(|entry| entry.path().extension().is_some_and(|end| end == "unfinished"))
    });
    drop(tracers);
    run.wait_for(place, |_| scratch.path("waiting").exists().then_some(()));
    Some(run)
}

/// Rank 0's machine freezes at a place, or as the rank enters its next such `call`. It wakes when the others have finished.
fn assert_woken_machine_changes_no_file(options: &str, place: &str, call: Option<&str>) {
    let scratch = Scratch::new();
    if call.is_some() && !can_trace(&scratch) {
        return;
    }
    // A rank can have only one tracer.
    let options = format!("{options} {}", call.map_or("", |_| "--inputs-named"));
    let command = format!("run {options} --machines 3 --dir state --timeout 2s -- {} out/sum", example("writing"));
    let run = match call {
        Some(_) => start_with_renames_on_rank_0(&scratch, place, &command),
        None => Some(start_and_wait_at(&scratch, place, &command)),
    };
    let Some(mut run) = run else { return };
    scratch.write("linger", "");
    let (rank, mut tracer) = (run.rank(0), None);
    if let Some(call) = call {
        let Some(attached) = hold_at(&scratch, rank, call) else { return };
        tracer = Some(attached);
        fs::remove_file(scratch.path("waiting")).unwrap();
        eventually("the call", || fs::read_to_string(scratch.path("trace")).unwrap().contains(call).then_some(()));
    }
    let status = fs::read_to_string(format!("/proc/{}/status", rank.pid)).unwrap();
    let agents: Vec<_> =
        run.family().into_iter().filter(|one| status.contains(&format!("PPid:\t{}\n", one.pid))).collect();
    agents.iter().for_each(|agent| agent.signal(Signal::STOP));
    let files = || ["out/sum", "out/sum.step"].map(|name| fs::read_to_string(scratch.path(name)).unwrap());
    run.wait_for("the last files", |_| (files() == ["15", "5"]).then_some(()));

    let _ = fs::remove_file(scratch.path("waiting"));
    drop(tracer);
    eventually("the rank to have tried", || (scratch.path("woken").exists() && is_asleep(rank)).then_some(()));
    agents.iter().for_each(|agent| agent.signal(Signal::CONT));
    eventually("the rank's end", || (!run.processes().contains(&rank)).then_some(()));
    assert_eq!(files(), ["15", "5"], "{place}");
    fs::remove_file(scratch.path("linger")).unwrap();
    run.finish().expect(0, &["take over"]);
}

#[test]
fn a_machine_that_wakes_after_it_was_taken_over_changes_no_file() {
    PLACES.into_iter().for_each(|place| assert_woken_machine_changes_no_file("-n 3", place, None));
}

#[test]
fn nor_does_one_that_has_all_ranks_and_makes_no_commits() {
    assert_woken_machine_changes_no_file("-n 1 --spares 2 --no-commit", "before-the-write", None);
}

#[test]
fn nor_does_one_that_had_only_its_renames_left() {
    assert_woken_machine_changes_no_file("-n 3", "after-the-draft", Some("rename"));
}

#[test]
fn a_rehearsal_gets_past_each_write() {
    let scratch = Scratch::new();
    scratch.run(&format!("test-resume -n 2 -- {} out/RANK", example("writing"))).expect(0, &[]);
    assert_eq!(written(&scratch), ["0=15", "0.step=5", "1=15", "1.step=5"]);
}

#[test]
fn a_link_is_followed_and_only_a_plain_file_is_replaced() {
    let (scratch, solver) = (Scratch::new(), example("writing"));
    std::os::unix::fs::symlink("out/sum", scratch.path("link")).unwrap();
    scratch.run(&format!("run -n 3 --no-commit -- {solver} link")).expect(0, &[]);
    assert!(scratch.path("link").is_symlink());
    scratch.run(&format!("run -n 3 -- {solver} out")).expect(2, &["cannot write to out: it is not a plain file"]);
    assert_eq!(written(&scratch), ["sum=15", "sum.step=5"]);
}

#[test]
fn a_private_file_stays_private_and_any_name_is_installed() {
    let (scratch, solver) = (Scratch::new(), example("writing"));
    scratch.write(".old-sum", "");
    fs::set_permissions(scratch.path(".old-sum"), fs::Permissions::from_mode(0o600)).unwrap();
    scratch.run(&format!("run -n 2 --output .old-sum -- {solver} .old-sum")).expect(0, &[]);
    assert_eq!(fs::read(scratch.path(".old-sum")).unwrap(), b"15");
    assert_eq!(fs::metadata(scratch.path(".old-sum")).unwrap().permissions().mode() & 0o777, 0o600);
}
