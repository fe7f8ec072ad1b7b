//! What only the first of several hosts does: it reads the points, is given the result, and prints it in a shared log.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch, result_bits};

const SECRET: &str = "export HASHFERRY_SECRET='a secret of the tests'";
const POINT: &str = "[0.1, 0.2]";

/// Three hosts that take their points from the first one's standard input.
fn serving_hosts(scratch: &Scratch, port: &Port, options: &str) -> [Running; 3] {
    [0, 1, 2].map(|machine| {
        let place = format!("--hosts 127.0.0.[21-23] --port {port} --machine {machine} --dir disk-{machine}");
        let arguments = format!("solve ising-ring.json -n 3 --points - --timeout 1s {place} {options}");
        Running::start(&mut scratch.command_after(SECRET, &arguments))
    })
}

fn first_answer(reader: &mut Running) -> Value {
    reader.send_line(POINT);
    assert_eq!(reader.next_json()["ready"], true);
    reader.next_json()
}

#[test]
fn points_outlast_a_pause_of_the_host_that_reads_them() {
    for options in ["", "--no-commit"] {
        let (scratch, port) = (Scratch::new(), Port::claim());
        let [mut reader, mut second, third] = serving_hosts(&scratch, &port, &format!("--max-restarts 100 {options}"));
        let answer = first_answer(&mut reader);
        reader.launcher().signal(Signal::STOP);
        (0..3).for_each(|_| reader.send_line(POINT));
        second.wait_for_log("only 127.0.0.21 reads the points");
        reader.launcher().signal(Signal::CONT);
        (0..3).for_each(|_| assert_eq!(reader.next_json(), answer));
        assert_eq!(reader.finish().expect(0, &[]).stdout.lines().count(), 5);
        second.finish().expect(0, &[]);
        third.finish().expect(0, &[]);
    }
}

#[test]
fn a_line_that_outgrows_the_given_budget_is_refused_while_a_host_is_away() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    // Each gate doubles the terms, unless its angle is 0.
    let gates: Vec<_> = (1..22).map(|site| json!({"pauli": format!("X0 X{site}"), "parameter": 0})).collect();
    let job = json!({
        "kind": "pauli", "qubits": 22, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates,
        "parameters": [0, 0], "min_coefficient": 1e-9, "slope_floor": 0,
    });
    scratch.write("ising-ring.json", job.to_string());
    let [mut reader, second, third] = serving_hosts(&scratch, &port, "--memory 8MiB");
    let answer = first_answer(&mut reader);
    third.kill_all();
    reader.wait_for_log("take over");
    reader.send_line(r#"{"build": [0.7, 0]}"#);
    assert_eq!(reader.next_json()["out_of_memory"], true);
    reader.send_line(POINT);
    assert_eq!(reader.next_json(), answer);
    for host in [reader, second] {
        host.finish().expect(0, &[]);
    }
}

#[test]
fn the_job_stops_if_the_host_that_reads_the_points_stays_away() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let [mut reader, second, third] = serving_hosts(&scratch, &port, "--max-restarts 2");
    first_answer(&mut reader);
    reader.kill_all();
    for other in [second, third] {
        other.finish().expect(75, &["giving up waiting: rank 0 on 127.0.0.21", "reads the points"]);
    }
}

#[test]
fn hosts_that_disagree_on_taking_points_are_refused() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let hosts = [(0, "--points -"), (1, "")].map(|(machine, points)| {
        let place = format!("--hosts 127.0.0.[21-22] --port {port} --machine {machine} --dir disk-{machine}");
        Running::start(&mut scratch.command_after(SECRET, &format!("solve ising-ring.json -n 2 {place} {points}")))
    });
    for host in hosts {
        host.finish().expect(2, &["give every host the same command"]);
    }
}

#[test]
fn another_host_prints_the_result_in_a_shared_log_when_the_first_is_gone() {
    let scratch = Scratch::new();
    let bits = result_bits(&scratch.json("solve shifts.json -n 3"));
    let port = Port::claim();
    let task = |number| {
        let shell = format!("{SECRET} OMPI_COMM_WORLD_SIZE=3 OMPI_COMM_WORLD_RANK={number}");
        let place = format!("--hosts 127.0.0.[21-23] --port {port} --dir disk-{number} --take-over");
        Running::start(
            &mut scratch.command_after(&shell, &format!("solve shifts.json -n 3 --json --timeout 2s {place}")),
        )
    };
    for whole in [0, 1, 2].map(task) {
        whole.finish().expect(0, &[]);
    }
    let [second, third] = [1, 2].map(task);
    assert_eq!(result_bits(&second.finish().json()), bits);
    assert_eq!(third.finish().expect(0, &[]).stdout, "");
}

#[test]
fn a_result_outlasts_the_agent_that_was_given_it() {
    let (scratch, solver) = (Scratch::new(), example("publishing"));
    let run = |options: &str| scratch.run(&format!("run {options} --dir state --machines 2 -- {solver}"));
    scratch.write("crash", "");
    run("-n 2 --max-restarts 0").expect(1, &["rank 0"]);
    for options in ["-n 2", "-n 2", "-n 3 --resize", "-n 3"] {
        assert_eq!(run(options).expect(0, &[]).stdout, "the answer of 2 ranks\n", "{options}");
    }
}

/// Three hosts that each have a file of these lines, and what an undisturbed job replies to them.
fn hosts_with_a_file(scratch: &Scratch, port: &Port, changes: Value, lines: &[&str]) -> ([Running; 3], String) {
    scratch.vary("ising-ring.json", "job.json", changes);
    scratch.write("points", lines.repeat(30).join("\n"));
    let expected = scratch.run("solve job.json -n 3 --points points --no-commit").expect(0, &[]).stdout;
    let hosts = [0, 1, 2].map(|machine| {
        let place = format!("--hosts 127.0.0.[21-23] --port {port} --machine {machine} --dir disk-{machine}");
        let arguments = format!("solve job.json -n 3 --points points --timeout 3s {place}");
        Running::start_on_leash(&mut scratch.command_after(SECRET, &arguments))
    });
    (hosts, expected)
}

/// Lets all hosts move on until one of them has got so far.
fn run_until(hosts: &mut [Running], has_come: impl Fn(&Running) -> bool) {
    while !hosts.iter().any(&has_come) {
        for host in &mut *hosts {
            let mut looks = 0..;
            host.wait_for("a moment", |_| (looks.next() > Some(0)).then_some(()));
        }
    }
}

const BUILD: &str = r#"{"build": [0.3, 0.4]}"#;
const STEP: &str = r#"{"grow": [{"pauli": "X0 Y1", "angle": 0.3}], "at": "start"}"#;

fn gradient_and_growth() -> [(Value, Vec<&'static str>); 2] {
    let growth = json!({"gradient": false, "min_coefficient": 1e-2});
    [(json!({}), vec![POINT, "[0.5, 0.6]", BUILD, "[1]"]), (growth, vec![STEP, POINT])]
}

#[test]
fn a_file_that_every_host_has_is_answered_whole_without_the_first() {
    for (changes, lines) in gradient_and_growth() {
        let (scratch, port) = (Scratch::new(), Port::claim());
        let (mut hosts, expected) = hosts_with_a_file(&scratch, &port, changes, &lines);
        run_until(&mut hosts, |host| host.stdout().lines().count() > 5);
        let [first, mut second, mut third] = hosts;
        first.kill_all();
        [&mut second, &mut third].into_iter().for_each(Running::let_go);
        let replies = second.finish().expect(0, &["127.0.0.22 reads its own copy of the points"]).stdout;
        // The first line of a job that grows has the steps that it found.
        assert!(replies.lines().skip(1).eq(expected.lines().skip(1)), "{replies}");
        assert_eq!(third.finish().expect(0, &[]).stdout, "");
    }
}

#[test]
fn the_first_host_prints_all_replies_if_it_comes_back_and_its_stand_in_none() {
    for (changes, lines) in gradient_and_growth() {
        let (scratch, port) = (Scratch::new(), Port::claim());
        let (mut hosts, expected) = hosts_with_a_file(&scratch, &port, changes, &lines);
        run_until(&mut hosts, |host| host.stdout().lines().count() > 5);
        hosts[0].launcher().signal(Signal::STOP);
        let has_overtaken = |host: &Running| {
            host.stderr()
                .split_once("in place of the first")
                .is_some_and(|(_, log)| log.matches("committed").count() > 12)
        };
        run_until(&mut hosts[1..], has_overtaken);
        hosts[0].launcher().signal(Signal::CONT);
        run_until(&mut hosts, |host| host.stderr().contains("reads the points again"));
        hosts.iter_mut().for_each(Running::let_go);
        assert_eq!(hosts.map(|host| host.finish().expect(0, &[]).stdout), [&expected, "", ""]);
    }
}
