//! Files are deleted or cut short under a running job.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::json;

use super::namespace::Namespace;
use super::solvers::solver;
use super::{processes_on, signal_all};
use crate::support::{Running, Scratch};

const SERVE: &str = "solve job.json -n 3 --points - --dir state";

fn grow(run: &mut Running, steps: u64) {
    run.send_line(&json!({"grow": [{"pauli": "X0 Y1", "angle": 0.3}], "at": "start"}).to_string());
    assert_eq!(run.next_json()["steps"], steps);
}

/// A job that has answered one step, and waits for the next.
pub(super) fn serve(scratch: &Scratch, options: &str) -> Running {
    let (observable, gates) = (json!([{"pauli": "Z0", "coefficient": 1}]), json!([{"pauli": "X0", "angle": 0.2}]));
    let job = json!({"kind": "pauli", "qubits": 2, "gradient": false, "preparation": [], "observable": observable, "gates": gates});
    scratch.write("job.json", job.to_string());
    let mut run = scratch.start(&format!("{SERVE} {options}"));
    run.next_json();
    grow(&mut run, 1);
    run
}

fn files(folder: PathBuf, start: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(start)).map(|entry| entry.path()).collect()
}

#[test]
fn a_job_that_waits_puts_back_any_of_its_files() {
    for start in ["data-", "ledger", ""] {
        let scratch = Scratch::new();
        let mut run = serve(&scratch, "");
        files(scratch.path("state/machine-0"), start).into_iter().for_each(|file| drop(fs::remove_file(file)));
        run.wait_for_log(if start == "ledger" { "" } else { "put back" });
        run.wait_for("the ledger", |_| scratch.path("state/machine-0/ledger").exists().then_some(()));
        run.crash();
        assert_eq!(scratch.start(SERVE).next_json()["grown_steps"], 1, "{start}");
    }
}

#[test]
fn no_restart_closes_the_files_that_a_slow_cleaner_has_yet_to_take() {
    let scratch = Scratch::new();
    let mut run = serve(&scratch, "");
    for file in ["data-", "index"].into_iter().flat_map(|start| files(scratch.path("state/machine-0"), start).pop()) {
        fs::remove_file(&file).unwrap();
        run.wait_for("the file", |_| file.exists().then_some(()));
    }
    grow(&mut run, 2);
    assert!(!run.stderr().contains("restart"), "{}", run.stderr());
    run.crash();
    assert_eq!(scratch.start(SERVE).next_json()["grown_steps"], 2);
}

#[test]
fn a_cleaner_that_takes_the_claims_too_costs_no_commit() {
    // The machines, the file that stays, and whether a stop follows at once.
    for (machines, spared, stops) in
        [(3, "none", false), (1, "none", true), (1, "lock", false), (1, "index", true), (1, "ledger-writes", false)]
    {
        let (scratch, options) = (Scratch::new(), format!("--machines {machines}"));
        let mut run = serve(&scratch, &options);
        let all = (0..machines).flat_map(|machine| files(scratch.path(&format!("state/machine-{machine}")), ""));
        all.filter(|file| !file.file_name().unwrap().to_string_lossy().starts_with(spared))
            .for_each(|file| drop(fs::remove_file(file)));
        if !stops {
            run.wait_for_log("put back");
            grow(&mut run, 2);
        }
        run.launcher().signal(Signal::TERM);
        run.wait_for("the end", |run| run.processes().is_empty().then_some(()));
        let steps = scratch.start(&format!("{SERVE} {options}")).next_json()["grown_steps"].take();
        assert_eq!(steps, 2 - u64::from(stops), "{machines} {spared}");
    }
}

#[test]
fn nor_does_one_that_spares_the_ledger_just_before_a_restart() {
    let scratch = Scratch::new();
    let mut run = serve(&scratch, "");
    let (rank, all) = (run.rank(1), files(scratch.path("state/machine-0"), ""));
    all.into_iter().filter(|file| !file.ends_with("ledger")).for_each(|file| drop(fs::remove_file(file)));
    rank.signal(Signal::KILL);
    grow(&mut run, 2);
}

#[test]
fn a_job_is_seen_to_run_without_its_lock_file() {
    let scratch = Scratch::new();
    let _run = serve(&scratch, "");
    fs::remove_file(scratch.path("state/machine-0/lock")).unwrap();
    assert_eq!(scratch.json("status --dir state")["state"], "running");
}

#[test]
fn a_deleted_file_costs_a_running_machine_no_vote() {
    let scratch = Scratch::new();
    let mut run = serve(&scratch, "--machines 3 --timeout 2s");
    let away = processes_on(&run, 2);
    signal_all(&away, Signal::STOP);
    grow(&mut run, 2);
    fs::remove_file(scratch.path("state/machine-1/index")).unwrap();
    run.wait_for_log("put back");
    grow(&mut run, 3);
}

/// Commits three streams that never change. It commits again and again once there is the file `go`, and ends at `end`.
fn keep_three_streams(world: &mut hashferry::World) -> hashferry::Result<()> {
    let (names, table) = (["a", "b", "c"], vec![7u8; 1 << 20]);
    assert!(!world.is_resumed() || world.restore::<u8>("a")?[..] == table);
    for step in 0u64.. {
        world
            .commit(|save| _ = names.iter().fold(save.value("step", &step), |save, name| save.rewrite(name, &table)))?;
        fs::write("committed", step.to_string())?;
        while !fs::exists("go")? {
            std::thread::sleep(std::time::Duration::from_millis(5));
        }
        if fs::exists("end")? {
            break;
        }
    }
    Ok(())
}

#[test]
fn no_commit_rests_on_a_file_that_was_cut_short() {
    let program = solver("cleaners::no_commit_rests_on_a_file_that_was_cut_short", keep_three_streams);
    let (scratch, command) = (Scratch::new(), format!("run -n 2 --machines 2 --dir state {program}"));
    let mut run = scratch.start(&command);
    run.wait_for("a commit", |_| scratch.path("committed").exists().then_some(()));
    files(scratch.path("state/machine-0"), "data-").into_iter().for_each(|file| fs::write(file, "").unwrap());
    scratch.write("go", "");
    run.wait_for_log("cut short");
    scratch.write("end", "");
    run.finish().expect(0, &[]);
    fs::remove_dir_all(scratch.path("state/machine-1")).unwrap();
    scratch.run(&command.replacen("run", &format!("run {}", scratch.vouch_for_half(&command)), 1)).expect(0, &[]);
}

fn cut_short(scratch: &Scratch, start: &str) {
    let cut = |file| drop(fs::OpenOptions::new().write(true).truncate(true).open(file));
    files(scratch.path("state/machine-0"), start).into_iter().for_each(cut);
}

#[test]
fn ranks_save_again_what_an_only_copy_has_lost() {
    let program = solver("cleaners::ranks_save_again_what_an_only_copy_has_lost", keep_three_streams);
    for (options, is_noticed_first) in [("", true), ("", false), ("--machines 2 --shared-storage", false)] {
        let (scratch, command) = (Scratch::new(), format!("run -n 2 --max-restarts 0 {options} --dir state {program}"));
        let mut run = scratch.start(&command);
        run.wait_for("a commit", |_| scratch.path("committed").exists().then_some(()));
        ["data-", "index"].into_iter().for_each(|start| cut_short(&scratch, start));
        run.wait_for_log(if is_noticed_first { "cut short" } else { "" });
        scratch.write("go", "");
        run.wait_for("another", |_| fs::read_to_string(scratch.path("committed")).ok().filter(|step| **step > *"0"));
        run.crash();
        scratch.write("end", "");
        scratch.run(&command).expect(0, &["resumed from round 0"]);
    }
}

/// Has layers and a table in its first commit, and then only passes safe points, until it is resumed.
fn pass_safe_points(world: &mut hashferry::World) -> hashferry::Result<()> {
    let table = vec![7u8; 1 << 20];
    if world.is_resumed() {
        assert!(world.restore::<u8>("table")?[..] == table);
        return Ok(());
    }
    retain_layers(world, 4)?;
    world.commit(|save| _ = save.rewrite("table", &table))?;
    fs::write("committed", "")?;
    loop {
        world.barrier()?;
        world.safe_point(|save| _ = save.rewrite("table", &table))?;
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
}

#[test]
fn a_stop_saves_again_what_an_only_copy_has_just_lost() {
    let program = solver("cleaners::a_stop_saves_again_what_an_only_copy_has_just_lost", pass_safe_points);
    for pace in ["", "--commit-every 1"] {
        let (scratch, command) = (Scratch::new(), format!("run -n 2 {pace} --dir state {program}"));
        let mut run = scratch.start(&command);
        run.wait_for("a commit", |_| scratch.path("committed").exists().then_some(()));
        cut_short(&scratch, "data-");
        run.launcher().signal(Signal::TERM);
        run.finish().expect(75, &[]);
        scratch.run(&command).expect(0, &[]);
    }
}

/// The ranks of a resize cannot save the old commit again.
#[test]
fn a_resize_whose_old_commit_is_cut_short_promises_no_resume() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    let solve = "solve job.json --dir state --commit-every 2";
    let mut old = scratch.start(&format!("{solve} -n 2"));
    old.hold_after_commit(20);
    old.kill_all();
    let old_files = files(scratch.path("state/machine-0"), "data-");
    let resize = format!("{solve} -n 3 --resize");
    let mut run = scratch.start(&resize);
    let held = run.hold_after_commit(2);
    old_files.iter().for_each(|file| drop(fs::OpenOptions::new().write(true).truncate(true).open(file)));
    run.launcher().signal(Signal::TERM);
    held.signal(Signal::CONT);
    if run.finish().stderr.contains("to resume, run the same command") {
        scratch.run(&resize).expect(0, &[]);
    }
}

/// Commits a table that it then only keeps, so that it cannot save it again.
fn keep_a_table(world: &mut hashferry::World) -> hashferry::Result<()> {
    let table = vec![7u8; 1 << 20];
    world.commit(|save| _ = save.rewrite("table", &table))?;
    fs::write("committed", "")?;
    loop {
        world.barrier()?;
        world.safe_point(|save| _ = save.keep("table"))?;
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
}

#[test]
fn a_stop_that_cannot_save_again_what_was_lost_does_not_offer_to_resume() {
    let program =
        solver("cleaners::a_stop_that_cannot_save_again_what_was_lost_does_not_offer_to_resume", keep_a_table);
    for options in ["", "--machines 2 --shared-storage"] {
        let scratch = Scratch::new();
        let mut run = scratch.start(&format!("run -n 2 {options} --dir state {program}"));
        run.wait_for("a commit", |_| scratch.path("committed").exists().then_some(()));
        cut_short(&scratch, "data-");
        run.launcher().signal(Signal::TERM);
        run.finish().expect(1, &["cannot be recovered"]);
    }
}

/// Commits a table, and waits for the file `go`. It then makes a few rounds, which a journal can hold, and ends.
fn end_soon_after_a_commit(world: &mut hashferry::World) -> hashferry::Result<()> {
    use hashferry::{Combine, Records};
    let table = vec![7u8; 1 << 20];
    let step = |world: &mut hashferry::World| {
        world.open_round(Records::fixed(&[0], &[1u32], 1), Combine::No, |_| Ok(()))?;
        world.safe_point(|save| _ = save.rewrite("table", &table))
    };
    if world.is_resumed() {
        assert!(world.restore::<u8>("table")?[..] == table);
    } else {
        step(world)?;
        world.commit(|save| _ = save.rewrite("table", &table))?;
    }
    fs::write("committed", "")?;
    while !fs::exists("go")? {
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    for _ in 0..20 {
        step(world)?;
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    world.publish(b"the answer")
}

#[test]
fn no_commit_is_reported_and_no_job_succeeds_until_that_is_saved_again() {
    let name = "cleaners::no_commit_is_reported_and_no_job_succeeds_until_that_is_saved_again";
    let program = solver(name, end_soon_after_a_commit);
    let shared = "--machines 2 --shared-storage";
    for (options, is_noticed_first) in [("--commit-every 1", true), ("", true), ("", false), (shared, false)] {
        let (scratch, command) = (Scratch::new(), format!("run -n 2 {options} --dir state {program}"));
        let mut run = scratch.start(&command);
        run.wait_for("a commit", |_| scratch.path("committed").exists().then_some(()));
        cut_short(&scratch, "data-");
        run.wait_for_log(if is_noticed_first { "cut short" } else { "" });
        scratch.write("go", "");
        let ended = run.finish();
        assert!(ended.stdout.contains("the answer"), "{}", ended.stderr);
        // On a slow machine, an image falls due before the end.
        if ended.stderr.contains("has been saved again") {
            ended.expect(0, &[]);
            scratch.run(&command).expect(0, &[]);
            continue;
        }
        let since = ended.stderr.split_once("cut short").map_or("", |(_, since)| since);
        assert!(!since.contains("committed round"), "{}", ended.stderr);
        ended.expect(1, &["the job has finished, but", "machine-0"]);
    }
}

#[test]
fn a_served_job_saves_again_what_its_only_copy_has_lost() {
    let scratch = Scratch::new();
    let mut run = serve(&scratch, "--max-restarts 0");
    cut_short(&scratch, "data-");
    grow(&mut run, 2);
    run.crash();
    assert_eq!(scratch.start(SERVE).next_json()["grown_steps"], 2);
}

#[test]
fn a_job_that_waits_saves_again_what_its_only_copy_has_lost() {
    let scratch = Scratch::new();
    let mut run = serve(&scratch, "");
    cut_short(&scratch, "data-");
    run.wait_for_log("cut short");
    run.launcher().signal(Signal::TERM);
    run.wait_for("the end", |run| run.processes().is_empty().then_some(()));
    scratch.run(SERVE).expect(0, &[]);
}

#[test]
fn it_needs_no_stop_for_that_and_goes_on_serving() {
    let scratch = Scratch::new();
    let mut run = serve(&scratch, "");
    let lose = |run: &mut Running, times: usize| {
        cut_short(&scratch, "data-");
        run.wait_for("the mend", |run| (run.stderr().matches("has been saved again").count() == times).then_some(()));
    };
    lose(&mut run, 1);
    grow(&mut run, 2);
    lose(&mut run, 2);
    for _ in 0..2 {
        run.crash();
        run = scratch.start(SERVE);
        assert_eq!(run.next_json()["grown_steps"], 2);
        lose(&mut run, 1);
    }
}

#[test]
fn so_does_a_resumed_job_with_a_gradient_before_its_first_point() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-1m").stdout);
    let mut run = scratch.start(SERVE);
    run.next_json();
    run.crash();
    run = scratch.start(SERVE);
    run.next_json();
    cut_short(&scratch, "data-");
    run.wait_for_log("has been saved again");
    run.crash();
    scratch.run(SERVE).expect(0, &["resumed"]);
}

#[test]
fn so_does_one_whose_input_ends_just_then() {
    let scratch = Scratch::new();
    scratch.write("job.json", scratch.run("example ising-200k").stdout);
    let mut run = scratch.start(SERVE);
    run.next_json();
    cut_short(&scratch, "data-");
    run.finish().expect(0, &[]);
    scratch.run(SERVE).expect(0, &["resumed"]);
}

#[test]
fn so_does_one_that_has_just_been_resized() {
    let (scratch, resized) = (Scratch::new(), SERVE.replace("-n 3", "-n 2 --resize"));
    serve(&scratch, "").crash();
    let mut run = scratch.start(&resized);
    run.next_json();
    cut_short(&scratch, "data-");
    run.wait_for_log("has been saved again");
    run.crash();
    assert_eq!(scratch.start(&resized).next_json()["grown_steps"], 1);
}

/// The look that comes once a second may be in time, so it tries often.
fn end_a_resized_job_as_it_loses_its_files(options: &str, size: &str, machine: u16) {
    for _ in 0..30 {
        let (scratch, resized) = (Scratch::new(), format!("{} --resize {options}", SERVE.replace("-n 3", size)));
        serve(&scratch, options).crash();
        let mut run = scratch.start(&resized);
        run.next_json();
        let data = files(scratch.path(&format!("state/machine-{machine}")), "data-");
        data.into_iter().for_each(|file| fs::write(file, "").unwrap());
        run.finish().expect(0, &[]);
        assert_eq!(scratch.start(&resized).next_json()["grown_steps"], 1);
    }
}

#[test]
fn so_does_a_resized_job_whose_input_ends_just_then() {
    end_a_resized_job_as_it_loses_its_files("", "-n 2", 0);
}

#[test]
fn so_it_does_if_the_files_are_another_machines() {
    end_a_resized_job_as_it_loses_its_files("--machines 2 --shared-storage", "-n 4", 1);
}

#[test]
fn a_stop_of_a_job_that_waits_looks_at_the_files_of_every_machine() {
    for (options, machine) in [("", 0), ("--machines 2 --shared-storage", 1)] {
        let (scratch, command) = (Scratch::new(), format!("{SERVE} {options}"));
        let (observable, gates) =
            (json!([{"pauli": "Z0", "coefficient": 1}]), json!([{"pauli": "X0", "parameter": 0}]));
        let job = json!({"kind": "pauli", "qubits": 2, "parameters": [0.2], "preparation": [], "observable": observable, "gates": gates});
        scratch.write("job.json", job.to_string());
        let mut run = scratch.start(&command);
        run.next_json();
        run.send_line("[0.3]");
        run.next_json();
        let data = files(scratch.path(&format!("state/machine-{machine}")), "data-");
        data.into_iter().for_each(|file| fs::write(file, "").unwrap());
        run.launcher().signal(Signal::TERM);
        run.wait_for("the end", |run| run.processes().is_empty().then_some(()));
        scratch.run(&command).expect(0, &["resumed"]);
    }
}

#[test]
fn files_that_are_deleted_within_a_restart_are_put_back() {
    while fs::exists("ranks-wait").unwrap() {
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    let program = solver("cleaners::files_that_are_deleted_within_a_restart_are_put_back", keep_three_streams);
    let scratch = Scratch::new();
    let mut run = scratch.start(&format!("run -n 2 --dir state {program}"));
    run.wait_for("a commit", |_| scratch.path("committed").exists().then_some(()));
    ["ranks-wait", "go"].into_iter().for_each(|name| scratch.write(name, ""));
    // Without its claim, the agent starts afresh.
    files(scratch.path("state/machine-0"), "").into_iter().for_each(|file| drop(fs::remove_file(file)));
    run.wait_for_log("restart 1");
    let deleted = ["data-", "index"].into_iter().flat_map(|start| files(scratch.path("state/machine-0"), start));
    assert!(deleted.map(|file| fs::remove_file(file).unwrap()).count() > 1);
    fs::rename(scratch.path("ranks-wait"), scratch.path("end")).unwrap();
    run.finish().expect(0, &[]);
}

#[test]
fn files_that_are_deleted_from_a_tight_disk_are_put_back_in_turn_once_there_is_room() {
    let name = "cleaners::files_that_are_deleted_from_a_tight_disk_are_put_back_in_turn_once_there_is_room";
    let (program, scratch) = (solver(name, keep_three_streams), Scratch::new());
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir state && mount -t tmpfs -o size=6500k small state");
    let mut run = mounts.start(&format!("run -n 2 --dir state/job {program}"));
    run.wait_for("a commit", |_| scratch.path("committed").exists().then_some(()));
    let data = files(mounts.path("state/job/machine-0"), "data-");
    let most_kib = data.iter().map(|file| file.metadata().unwrap().len() >> 10).max().unwrap();
    data.into_iter().for_each(|file| fs::remove_file(file).unwrap());
    run.wait_for_log("make room");
    mounts.run(&format!("mount -t tmpfs -o remount,size={}k small state", 6500 + most_kib));
    run.wait_for_log("has been put back");
    ["end", "go"].into_iter().for_each(|name| scratch.write(name, ""));
    run.finish().expect(0, &[]);
}

fn retain_layers(world: &mut hashferry::World, count: u32) -> hashferry::Result<()> {
    use hashferry::{Combine, Ends, Records};
    let slots: Vec<_> = (0..10_000u32).map(|slot| hashferry::mixing_hash(&slot.to_le_bytes()) / 2).collect();
    let hashes = vec![world.rank() << 31; slots.len()];
    let route = world.open_round(Records::fixed(&hashes, &slots, 1), Combine::No, |_| Ok(()))?;
    (0..count).try_for_each(|_| world.retain(&route, Ends::new(&slots), Ends::new(&slots)).map(drop))?;
    world.commit(|save| _ = save.value("count", &count))
}

/// Commits a few layers, and many once there is the file `go`.
fn commit_more(world: &mut hashferry::World) -> hashferry::Result<()> {
    if world.is_resumed() {
        return Ok(());
    }
    (0..3).try_for_each(|_| retain_layers(world, 4))?;
    fs::write("committed", "")?;
    while !fs::exists("go")? {
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    retain_layers(world, 400)
}

#[test]
fn a_full_disk_leaves_the_files_that_were_put_back() {
    let program = solver("cleaners::a_full_disk_leaves_the_files_that_were_put_back", commit_more);
    let (scratch, command) = (Scratch::new(), format!("run -n 2 --timeout 2s --dir state/job {program}"));
    let Some(mounts) = Namespace::new(&scratch) else { return };
    mounts.run("mkdir state && mount -t tmpfs -o size=12m small state");
    let mut run = mounts.start(&command);
    run.wait_for("a commit", |_| scratch.path("committed").exists().then_some(()));
    for file in files(mounts.path("state/job/machine-0"), "data-") {
        fs::remove_file(&file).unwrap();
        run.wait_for("the file", |_| file.exists().then_some(()));
    }
    scratch.write("go", "");
    run.wait_for_log("No space left");
    run.crash();
    mounts.run("mount -t tmpfs -o remount,size=64m small state");
    mounts.start(&command).finish().expect(0, &[]);
}
