//! A bundled job builds again when both copies of some ranks are lost.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::machines::Cluster;
use super::{TIMEOUT, signal_all};
use crate::support::{Running, Scratch, result_bits};

const BUILDS_AGAIN: &str = "the job builds again";
pub const POINT: &str = "[0.1, 0.2]";
pub const STEP: &str = r#"{"grow": [{"pauli": "X0 Y1", "angle": 0.3}], "at": "start"}"#;

/// Five hosts, of which 1 and 3 keep each other's copies.
pub fn serving(changes: Value) -> Cluster {
    let mut cluster = Cluster::new(None, 5, TIMEOUT);
    cluster.scratch.vary("ising-ring.json", "job.json", changes);
    cluster.command = cluster.command.replace(super::LOAD, "solve job.json -n 7 --points -");
    (0..5).for_each(|machine| cluster.boot(machine, ""));
    cluster
}

pub fn ask(run: &mut Running, line: &str) -> Value {
    run.send_line(line);
    let reply = run.next_json();
    assert!(reply.get("error").is_none(), "{reply}");
    reply
}

impl Cluster {
    pub fn reader(&mut self) -> &mut Running {
        self.runs[0].as_mut().unwrap()
    }

    /// The same job on one host, once both are ready.
    pub fn undisturbed(&mut self) -> Running {
        let mut run = self.scratch.start("solve job.json -n 7 --points - --no-commit");
        assert_eq!(self.reader().next_json(), run.next_json());
        run
    }

    pub fn assert_answers_like(&mut self, undisturbed: &mut Running, lines: &[&str]) {
        lines.iter().for_each(|line| assert_eq!(ask(self.reader(), line), ask(undisturbed, line)));
    }
}

#[test]
fn a_job_serves_on_from_its_latest_build_and_takes_the_pair_back() {
    let mut cluster = serving(json!({}));
    let mut undisturbed = cluster.undisturbed();
    cluster.assert_answers_like(&mut undisturbed, &[POINT, r#"{"build": [0.3, 0.4]}"#, POINT]);
    [1, 3].into_iter().for_each(|machine| cluster.kill(machine));
    cluster.assert_answers_like(&mut undisturbed, &[POINT]);
    cluster.reader().wait_for_log(BUILDS_AGAIN);
    [1, 3].into_iter().for_each(|machine| cluster.boot(machine, ""));
    cluster.runs[1].as_mut().unwrap().rank(2);
    cluster.runs[3].as_mut().unwrap().rank(5);
    cluster.assert_answers_like(&mut undisturbed, &[POINT]);
    cluster.finish().into_iter().for_each(|finished| drop(finished.expect(0, &[])));
}

#[test]
fn a_grown_job_keeps_its_steps_though_the_first_host_is_lost_before_the_next_commit() {
    let mut cluster = serving(json!({"gradient": false}));
    let mut undisturbed = cluster.undisturbed();
    cluster.assert_answers_like(&mut undisturbed, &[STEP, POINT, STEP]);
    [1, 3].into_iter().for_each(|machine| cluster.kill(machine));
    cluster.reader().wait_for_log("resumed from round 0");
    cluster.destroy(0);
    [2, 4].into_iter().for_each(|machine| cluster.kill(machine));
    (0..5).for_each(|machine| cluster.boot(machine, ""));
    assert_eq!(cluster.reader().next_json()["grown_steps"], 2);
    cluster.assert_answers_like(&mut undisturbed, &[r#"{"steps": 2}"#, STEP, POINT]);
    cluster.finish().into_iter().for_each(|finished| drop(finished.expect(0, &[])));
}

#[test]
fn a_grown_job_keeps_its_steps_though_a_pair_is_gone_at_its_launch() {
    let mut cluster = serving(json!({"gradient": false}));
    let mut undisturbed = cluster.undisturbed();
    cluster.assert_answers_like(&mut undisturbed, &[STEP, POINT, STEP]);
    for (steps, pair, are_replaced) in [(2, [1, 3], true), (3, [0, 2], true), (4, [1, 3], false)] {
        (0..5)
            .for_each(|machine| if pair.contains(&machine) { cluster.destroy(machine) } else { cluster.kill(machine) });
        let present = (0..5).filter(|machine| are_replaced || !pair.contains(machine));
        present.for_each(|machine| cluster.boot(machine, if are_replaced { "" } else { "--take-over" }));
        assert_eq!(cluster.reader().next_json()["grown_steps"], steps);
        cluster.reader().wait_for_log(BUILDS_AGAIN);
        ask(cluster.reader(), &json!({"steps": steps}).to_string());
        cluster.assert_answers_like(&mut undisturbed, &[STEP, POINT]);
    }
}

#[test]
fn so_it_does_after_a_resize() {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "job.json", json!({"gradient": false}));
    let serve = |options: &str| scratch.start(&format!("solve job.json --machines 5 --points - --dir state {options}"));
    let mut answers = Vec::new();
    for (steps, options) in (0..).zip(["-n 5", "-n 7 --resize", "-n 7"]) {
        let mut run = serve(options);
        assert_eq!(run.next_json()["grown_steps"], steps);
        ask(&mut run, &json!({"steps": 0}).to_string());
        answers = Vec::from_iter((0..=steps).map(|_| ask(&mut run, STEP)));
        run.finish().expect(0, if steps == 2 { &[BUILDS_AGAIN] } else { &[] });
        // A launch that takes no points keeps them too.
        scratch.run(&format!("solve job.json --machines 5 --dir state {options}")).expect(0, &[]);
        for machine in [1, 3].into_iter().filter(|_| steps == 1) {
            std::fs::remove_dir_all(scratch.path(&format!("state/machine-{machine}"))).unwrap();
        }
    }
    assert_eq!(answers[2]["steps"], 3);
}

#[test]
fn a_short_job_with_no_points_does_all_of_its_work_again() {
    let mut cluster = Cluster::start(5, &format!("{TIMEOUT} --max-restarts 100"));
    cluster.destroy_at_once([1, 3]);
    let right = result_bits(&cluster.scratch.run(super::LOAD).json());
    for finished in cluster.finish() {
        assert_eq!(result_bits(&finished.expect(0, &[BUILDS_AGAIN]).json()), right);
    }
}

#[test]
fn so_does_one_whose_only_copy_is_cut_short_when_no_rank_has_the_bytes() {
    let scratch = super::scratch();
    let mut run = super::start_load(&scratch, "--dir state");
    let rank = run.rank(1);
    run.launcher().signal(Signal::STOP);
    super::damage(&scratch, "state/machine-0", "data-", Vec::clear);
    rank.signal(Signal::KILL);
    run.launcher().signal(Signal::CONT);
    let right = result_bits(&scratch.run(super::LOAD).json());
    assert_eq!(result_bits(&run.finish().expect(0, &[BUILDS_AGAIN]).json()), right);
}

impl Cluster {
    fn boot_all(&mut self, options: &str) {
        (0..self.runs.len()).for_each(|machine| self.boot(machine, options));
    }

    fn lose_pair_and_build_again(&mut self) {
        [1, 3].into_iter().for_each(|machine| self.runs[machine].as_ref().unwrap().launcher().signal(Signal::STOP));
        [1, 3].into_iter().for_each(|machine| self.kill(machine));
        self.reader().wait_for_log(BUILDS_AGAIN);
    }

    fn end_well(&mut self) {
        self.finish().into_iter().for_each(|finished| drop(finished.expect(0, &[])));
    }
}

fn on_five_hosts(shared: Option<&'static str>, solve: &str) -> Cluster {
    let mut cluster = Cluster::new(shared, 5, TIMEOUT);
    cluster.command = cluster.command.replace(super::LOAD, solve);
    cluster
}

impl Cluster {
    /// A new client, once it has read its `ready` line.
    fn client(&self) -> Running {
        let (_, way) = self.command.split_once(" --hosts ").unwrap();
        let mut client =
            self.scratch.start(&format!("ask ising-ring.json --hosts {}", way.replace(TIMEOUT, "--timeout 3min")));
        client.next_json();
        client
    }

    fn stop(&mut self) {
        self.runs[0].as_ref().unwrap().launcher().signal(Signal::TERM);
        self.finish().into_iter().for_each(|finished| drop(finished.expect(75, &[])));
    }
}

#[test]
fn a_clients_build_and_its_generation_outlast_new_builds() {
    let mut cluster = on_five_hosts(None, "solve ising-ring.json -n 7 --serve");
    cluster.boot_all("");
    let mut old = cluster.client();
    let own = ask(&mut old, POINT);
    [r#"{"build": [0.7, 0.2]}"#, r#"{"build": [0.7, 0.6]}"#].iter().for_each(|line| drop(ask(&mut old, line)));
    let answer = ask(&mut old, POINT);
    assert_ne!(answer["value"], own["value"]);
    cluster.lose_pair_and_build_again();
    let mut new = cluster.client();
    assert_eq!(ask(&mut new, POINT), answer);
    ask(&mut new, r#"{"build": [0.5, 0.6]}"#);
    old.send_line(POINT);
    assert_eq!(old.next_json()["replaced"], true);
    let answer = ask(&mut new, POINT);
    drop((old, new));

    // The new build's commits hold it too, through a launch that reads points.
    [1, 3].into_iter().for_each(|machine| cluster.boot(machine, ""));
    cluster.runs[1].as_mut().unwrap().rank(2);
    cluster.runs[3].as_mut().unwrap().rank(5);
    assert_eq!(ask(&mut cluster.client(), POINT), answer);
    cluster.stop();
    for machine in [1, 3] {
        std::fs::remove_dir_all(cluster.scratch.path(&format!("disk-{machine}"))).unwrap();
    }
    let served = cluster.command.clone();
    cluster.command = served.replace("--serve", "--points -");
    cluster.boot_all("");
    cluster.reader().next_json();
    assert_eq!(ask(cluster.reader(), POINT), own);
    cluster.reader().wait_for_log(BUILDS_AGAIN);
    cluster.end_well();
    cluster.command = served;
    cluster.boot_all("");
    assert_eq!(ask(&mut cluster.client(), POINT), answer);
}

#[test]
fn a_resize_that_takes_no_points_keeps_whole_copies_of_the_steps() {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "job.json", json!({"gradient": false}));
    let solve = |options: &str| format!("solve job.json --machines 5 --dir state {options}");
    let mut run = scratch.start(&solve("-n 5 --points -"));
    run.next_json();
    let answer = ask(&mut run, STEP);
    run.finish().expect(0, &[]);
    scratch.run(&solve("-n 7 --resize")).expect(0, &[]);
    for machine in [1, 3] {
        std::fs::remove_dir_all(scratch.path(&format!("state/machine-{machine}"))).unwrap();
    }
    let mut run = scratch.start(&solve("-n 7 --points -"));
    assert_eq!(run.next_json()["grown_steps"], 1);
    ask(&mut run, r#"{"steps": 0}"#);
    assert_eq!(ask(&mut run, STEP), answer);
    run.finish().expect(0, &[BUILDS_AGAIN]);
}

#[test]
fn a_launch_that_serves_waits_for_the_hosts_that_hold_finished_points() {
    let mut cluster = on_five_hosts(None, "solve ising-ring.json -n 7");
    cluster.boot_all("");
    cluster.end_well();
    cluster.boot_all("--points -");
    cluster.reader().next_json();
    let pair = [1, 3].map(|machine| cluster.runs[machine].as_ref().unwrap().launcher());
    signal_all(&pair, Signal::STOP);
    cluster.reader().wait_for_log("would lose the job file's finished points");
    signal_all(&pair, Signal::CONT);
    ask(cluster.reader(), POINT);
    assert!(!cluster.reader().stderr().contains(BUILDS_AGAIN));
}

#[test]
fn an_upgraded_job_builds_again_in_a_common_folder_and_keeps_its_marks() {
    let mut cluster = on_five_hosts(Some("grown"), "solve growing.json -n 5 --resize --points -");
    let store = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/folders/94b79f1");
    let copy = ["-c", "cp -R \"$0\"/grown \"$0\"/growing.json \"$0\"/served-folders.json .", store];
    assert!(cluster.scratch.program("sh").args(copy).status().unwrap().success());
    cluster.scratch.vary("growing.json", "growing.json", json!({"preparation": []}));
    let old_step = cluster.scratch.read_json("served-folders.json")["grown"]["lines"][0].to_string();
    let launch = |cluster: &mut Cluster| {
        cluster.boot_all("");
        assert_eq!(cluster.reader().next_json()["grown_steps"], 2);
        ask(cluster.reader(), r#"{"steps": 0}"#);
        ask(cluster.reader(), &old_step)
    };
    let answer = launch(&mut cluster);
    assert_eq!(answer["earlier_rules"], true);
    ask(cluster.reader(), POINT);
    cluster.lose_pair_and_build_again();
    cluster.reader().wait_for_log("resumed from round 0");
    [0, 2, 4].into_iter().for_each(|machine| cluster.kill(machine));
    // The first makes the commit that replaces the recap, and the second reads that.
    for _ in 0..2 {
        assert_eq!(launch(&mut cluster), answer);
        cluster.end_well();
    }
}

#[test]
fn a_line_that_is_too_large_gets_only_an_error_after_a_new_build_too() {
    send_too_large_a_line_after_a_new_build("--memory 64MiB", "--memory 12MiB");
}

#[test]
fn a_line_that_is_too_large_for_the_host_that_gives_rank_0_the_recap_does_too() {
    send_too_large_a_line_after_a_new_build("--memory 12MiB", "--memory 64MiB");
}

fn send_too_large_a_line_after_a_new_build(first_host: &str, others: &str) {
    let mut cluster = on_five_hosts(None, "solve job.json -n 5 --points -");
    let gates: Vec<_> = (0..40).map(|qubit| json!({"pauli": format!("X{qubit}"), "parameter": 0})).collect();
    let all = Vec::from_iter((0..40).map(|qubit| format!("Z{qubit}"))).join(" ");
    let job = json!({
        "kind": "pauli", "qubits": 40, "observable": [{"pauli": all, "coefficient": 1}], "gates": gates,
        "parameters": [1e-5], "min_coefficient": 1e-8, "gradient": false, "errors": false,
    });
    cluster.scratch.write("job.json", job.to_string());
    cluster.boot_all("");
    cluster.reader().next_json();
    cluster.end_well();
    (0..5).for_each(|machine| cluster.boot(machine, if machine == 0 { first_host } else { others }));
    cluster.reader().next_json();
    cluster.lose_pair_and_build_again();
    cluster.reader().send_line("[0.78]");
    assert_eq!(cluster.reader().next_json()["out_of_memory"], true);
    ask(cluster.reader(), "[2e-5]");
    cluster.end_well();
}

#[test]
fn a_job_without_commits_builds_again_as_often_as_it_answers_a_line_in_between() {
    for changes in [json!({}), json!({"gradient": false})] {
        let scratch = super::scratch();
        scratch.vary("ising-ring.json", "job.json", changes);
        let mut run = scratch.start("solve job.json -n 2 --points - --no-commit --max-restarts 2");
        run.next_json();
        for restart in 1..=5 {
            run.rank(1).signal(Signal::KILL);
            run.wait_for_log(&format!("restart {restart}"));
            ask(&mut run, &format!("[0.{restart}, 0.2]"));
        }
        run.finish().expect(0, &[]);
    }
}

#[test]
fn it_ends_with_the_counts_of_its_last_step_though_its_ranks_have_restarted_since() {
    let scratch = super::scratch();
    scratch.vary("ising-ring.json", "job.json", json!({"gradient": false}));
    let mut run = scratch.start("solve job.json -n 2 --points - --no-commit --json");
    run.next_json();
    let reply = ask(&mut run, STEP);
    run.rank(1).signal(Signal::KILL);
    run.wait_for_log("restart 1");
    let result: Value = run.finish().expect(0, &[]).stdout.lines().last().unwrap().parse().unwrap();
    assert_eq!([&result["terms"], &result["pairs"]], [&reply["terms"], &reply["pairs"]]);
}

/// A scratch folder with the served folders that a release left on five hosts. See `tests/folders/README.md`.
fn stored_on_five_hosts(release: &str) -> Scratch {
    let (scratch, store) = (Scratch::new(), format!("{}/../../tests/folders/{release}", env!("CARGO_MANIFEST_DIR")));
    assert!(scratch.program("sh").args(["-c", "cp -R \"$0\"/five-* .", &store]).status().unwrap().success());
    scratch
}

#[test]
fn stored_folders_from_before_during_and_after_a_new_build_answer_the_same_lines_again() {
    ["396046d6", "29a4b4a2"].into_iter().for_each(assert_answers_stored_lines);
}

fn assert_answers_stored_lines(release: &str) {
    let scratch = stored_on_five_hosts(release);
    let folders = scratch.read_json("five-folders.json");
    assert_eq!(folders.as_object().unwrap().len(), 5);
    for (name, stored) in folders.as_object().unwrap() {
        let [job, options] = ["job", "options"].map(|field| stored[field].as_str().unwrap());
        let mut run = scratch.start(&format!("solve {job}.json {options} --dir {name} --points -"));
        let ready = run.next_json();
        if name.contains("grown") {
            assert_eq!(ready["grown_steps"], 2, "{name}");
            ask(&mut run, r#"{"steps": 0}"#);
        }
        let replies = stored["lines"].as_array().unwrap().iter().map(|line| ask(&mut run, &line.to_string()));
        for (reply, right) in replies.zip(stored["replies"].as_array().unwrap()) {
            ["value", "gradient", "terms"].iter().for_each(|field| assert_eq!(reply[field], right[field], "{name}"));
        }
        run.finish().expect(0, &[]);
    }
}

#[test]
fn a_stored_folder_that_has_served_builds_again_if_a_pair_is_gone_at_the_upgrade() {
    let scratch = stored_on_five_hosts("396046d6");
    for machine in [1, 3] {
        std::fs::remove_dir_all(scratch.path(&format!("five-served/machine-{machine}"))).unwrap();
    }
    let mut run = scratch.start("solve five-gathered.json -n 5 --machines 5 --dir five-served --points -");
    run.next_json();
    let right = &scratch.read_json("five-folders.json")["five-served"]["replies"][0];
    assert_eq!(ask(&mut run, POINT)["gradient"], right["gradient"]);
    run.finish().expect(0, &[BUILDS_AGAIN]);
}
