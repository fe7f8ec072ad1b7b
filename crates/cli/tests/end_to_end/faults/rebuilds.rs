//! A bundled job builds again when both copies of some ranks are lost.

use serde_json::{Value, json};

use super::TIMEOUT;
use super::machines::Cluster;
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
fn a_short_job_with_no_points_does_all_of_its_work_again() {
    let mut cluster = Cluster::start(5, &format!("{TIMEOUT} --max-restarts 100"));
    cluster.destroy_at_once([1, 3]);
    let right = result_bits(&cluster.scratch.run(super::LOAD).json());
    for finished in cluster.finish() {
        assert_eq!(result_bits(&finished.expect(0, &[BUILDS_AGAIN]).json()), right);
    }
}

/// A scratch folder with the served folders that 396046d6 left on five hosts. See `tests/folders/README.md`.
fn stored_on_five_hosts() -> Scratch {
    let (scratch, store) = (Scratch::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/folders/396046d6"));
    assert!(scratch.program("sh").args(["-c", "cp -R \"$0\"/five-* .", store]).status().unwrap().success());
    scratch
}

#[test]
fn stored_folders_from_before_during_and_after_a_new_build_answer_the_same_lines_again() {
    let scratch = stored_on_five_hosts();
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
