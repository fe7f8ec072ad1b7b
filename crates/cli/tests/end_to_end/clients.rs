//! `solve --serve` and its clients, on one host.

mod histories;
mod limits;

use std::io::Write;
use std::process::Stdio;
use std::sync::mpsc::channel;
use std::time::Duration;

use hashferry_agent::{Event, Service};
use hashferry_control::Secret;
use hashferry_workloads::Job;
use hashferry_workloads::pauli::{Asker, Rejection};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{Port, Running, Scratch};

const SECRET: &str = "a secret of the tests";
const POINT: &str = "[0.1, 0.2]";
const STEP: &str = r#"{"grow": [{"pauli": "X0 Y1", "angle": 0.3}], "at": "start"}"#;

struct Served {
    job: Running,
    scratch: Scratch,
    port: Port,
}

impl Served {
    fn start(changes: Value, options: &str) -> Self {
        let (scratch, port) = (Scratch::new(), Port::claim());
        scratch.vary("ising-ring.json", "job.json", changes);
        scratch.write("secret", SECRET);
        if options.contains("--hosts") {
            scratch.run("init --dir state").expect(0, &[]);
        }
        Self { job: Self::launch(&scratch, &port, options), scratch, port }
    }

    fn launch(scratch: &Scratch, port: &Port, options: &str) -> Running {
        scratch.start(&format!("solve job.json -n 3 --serve --dir state --port {port} --secret-file secret {options}"))
    }

    fn ask(&self) -> String {
        format!("ask job.json --port {} --secret-file secret", self.port)
    }

    /// With its first line.
    fn client(&self) -> (Running, Value) {
        let mut client = self.scratch.start(&self.ask());
        let ready = client.next_json();
        (client, ready)
    }

    /// What `--points` replies, from its first line on.
    fn expected(&self, lines: &[&str]) -> Vec<Value> {
        let mut run = self.scratch.start("solve job.json -n 3 --points - --no-commit");
        lines.iter().for_each(|line| run.send_line(line));
        (0..=lines.len()).map(|_| run.next_json()).collect()
    }

    fn stop(self) -> (Scratch, Port) {
        self.job.launcher().signal(Signal::TERM);
        self.job.finish().expect(75, &["stopped on a signal"]);
        (self.scratch, self.port)
    }
}

fn reply(client: &mut Running, line: &str) -> Value {
    client.send_line(line);
    client.next_json()
}

#[test]
fn clients_share_passes_and_get_the_replies_of_points() {
    for options in ["", "--machines 3", "--hosts 127.0.0.1"] {
        let served = Served::start(json!({}), options);
        let line = |client: usize, number: usize| match number % 7 {
            3 => "[0.1]".into(),
            5 => format!(r#"{{"evaluate": [0.{client}, 0.{number}], "errors": false}}"#),
            _ => format!("[0.{client}, 0.{number}]"),
        };
        let lines = [1, 2, 3].map(|client| Vec::from_iter((0..20).map(|number| line(client, number))));
        let mut clients = lines.each_ref().map(|_| served.scratch.start(&served.ask()));
        for (client, lines) in clients.iter_mut().zip(&lines) {
            lines.iter().for_each(|line| client.send_line(line));
        }
        for (mut client, lines) in clients.into_iter().zip(&lines) {
            let expected = served.expected(&Vec::from_iter(lines.iter().map(String::as_str)));
            expected.iter().for_each(|reply| assert_eq!(&client.next_json(), reply));
            assert_eq!(client.finish().expect(0, &["3 of 20 points were refused"]).stdout.lines().count(), 21);
        }
        served.stop();
    }
}

#[test]
fn a_resize_after_a_client_has_built_fits_the_budget_of_plan() {
    let served = Served::start(json!({"parameters": vec![0.6; 30_000], "evaluate_at": []}), "");
    let built = reply(&mut served.client().0, &json!({"build": vec![0.3; 30_000]}).to_string());
    let (scratch, port) = served.stop();
    let need_bytes = &scratch.json("plan job.json -n 2")["peak_rss_bytes"];
    let place = format!("--dir state --port {port} --secret-file secret");
    let job = scratch.start(&format!("solve job.json -n 2 --serve {place} --resize --memory {need_bytes}"));
    let resized = Served { job, scratch, port };
    assert_eq!(resized.client().1["terms"], built["terms"]);
    resized.stop();
}

#[test]
fn a_client_that_never_reads_or_is_suspended_holds_up_nobody() {
    let served = Served::start(json!({"parameters": vec![0.6; 3000], "evaluate_at": []}), "");
    let point = json!(vec![0.1; 3000]).to_string();
    let mut deaf = served.scratch.command(&served.ask()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    (0..100).for_each(|_| writeln!(deaf.stdin.as_ref().unwrap(), "{point}").unwrap());
    let (mut suspended, _) = served.client();
    (0..30).for_each(|_| suspended.send_line(&point));
    let answer = suspended.next_json();
    suspended.launcher().signal(Signal::STOP);
    let (mut client, _) = served.client();
    (0..40).for_each(|_| assert_eq!(reply(&mut client, &point), answer));
    assert!(deaf.try_wait().unwrap().is_none());
    suspended.launcher().signal(Signal::CONT);
    (1..30).for_each(|_| assert_eq!(suspended.next_json(), answer));
    deaf.kill().and_then(|()| deaf.wait()).unwrap();
    served.stop();
    client.finish().expect(75, &["stopped on a signal"]);
}

#[test]
fn a_build_line_for_the_job_files_own_build_replaces_nothing_and_can_bring_that_back() {
    const OWN: [&str; 2] = [r#"{"build": [0.6, 0.9]}"#, r#"{"build": [0.6, 0.9], "slope_floor": 0.5}"#];
    let mut served = Served::start(json!({"parameters": [0.6, 0.9], "slope_floor": 0.5}), "");
    let expected = served.expected(&[OWN[0], POINT]);
    let [(mut one, ready), (mut other, _)] = [served.client(), served.client()];
    for line in OWN {
        assert_eq!([&reply(&mut other, line), &reply(&mut one, POINT)], [&expected[1], &expected[2]]);
    }
    reply(&mut other, r#"{"build": [0.3, 0.4]}"#);
    assert_eq!(reply(&mut one, POINT)["replaced"], true);
    served.job.rank(0).signal(Signal::KILL);
    assert_eq!([&reply(&mut one, OWN[0]), &reply(&mut one, POINT)], [&expected[1], &expected[2]]);
    assert_eq!(reply(&mut other, POINT)["replaced"], true);
    served.job.rank(0).signal(Signal::KILL);
    let (mut late, late_ready) = served.client();
    assert_eq!([&late_ready, &reply(&mut late, POINT)], [&ready, &expected[2]]);
}

#[test]
fn a_point_for_a_build_that_has_been_replaced_is_refused_and_the_latest_outlasts_the_launch() {
    const BUILDS: [&str; 2] = [r#"{"build": [0.3, 0.4]}"#, r#"{"build": [0.2, 0.1], "slope_floor": 0.5}"#];
    let mut served = Served::start(json!({}), "");
    let expected = served.expected(&[POINT, BUILDS[0], POINT, BUILDS[1], POINT]);
    let [(mut one, _), (mut other, ready)] = [served.client(), served.client()];
    assert_eq!([&ready, &reply(&mut one, POINT), &reply(&mut other, BUILDS[0])], [0, 1, 2].map(|line| &expected[line]));
    for _ in 0..2 {
        assert_eq!(reply(&mut one, POINT)["replaced"], true);
        assert_eq!(reply(&mut other, POINT), expected[3]);
        served.job.rank(0).signal(Signal::KILL);
    }
    // The same build is shared, and replaces nothing.
    assert_eq!([&reply(&mut one, BUILDS[0]), &reply(&mut one, POINT)], [&expected[2], &expected[3]]);
    assert_eq!(reply(&mut other, POINT), expected[3]);
    assert_eq!(reply(&mut one, BUILDS[1]), expected[4]);
    assert_eq!(reply(&mut other, POINT)["replaced"], true);
    other.finish().expect(0, &["another client has replaced the build"]);

    served.job.crash();
    served.job = Served::launch(&served.scratch, &served.port, "");
    assert_eq!(reply(&mut one, POINT), expected[5]);
    let (mut late, ready) = served.client();
    assert_eq!((&ready["parameters"], &ready["terms"]), (&json!([0.2, 0.1]), &expected[4]["terms"]));
    assert_eq!(reply(&mut late, POINT), expected[5]);
    let (scratch, _) = served.stop();
    let mut alone = scratch.start("solve job.json -n 3 --points - --dir state");
    assert_eq!([alone.next_json(), reply(&mut alone, POINT)], expected[..2]);
}

#[test]
fn no_build_line_is_refused_for_that_of_another_client() {
    let served = Served::start(json!({"min_coefficient": 1e-2}), "");
    let mut clients = [served.client().0, served.client().0];
    for (number, client) in clients.iter_mut().enumerate() {
        (1..40).for_each(|line| client.send_line(&format!(r#"{{"build": [0.{line}, 0.{number}5]}}"#)));
    }
    for client in &mut clients {
        (1..40).for_each(|_| assert_eq!(client.next_json()["built"], true));
    }
    let replaced = clients.each_mut().map(|client| reply(client, POINT)["replaced"] == true);
    assert!(replaced[0] != replaced[1]);
    served.stop();
}

#[test]
fn a_build_that_outgrows_the_budget_costs_only_its_own_line() {
    // Each gate doubles the terms, unless its angle is 0.
    let gates: Vec<_> = (1..22).map(|site| json!({"pauli": format!("X0 X{site}"), "parameter": 0})).collect();
    let changes = json!({
        "qubits": 22, "observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates, "parameters": [0, 0],
        "min_coefficient": 1e-9, "slope_floor": 0, "max_weight": 22, "evaluate_at": [],
    });
    let served = Served::start(changes, "--memory 8MiB");
    let [(mut greedy, _), (mut other, _)] = [served.client(), served.client()];
    let answer = reply(&mut other, POINT);
    greedy.send_line(r#"{"build": [0.7, 0]}"#);
    (0..5).for_each(|_| assert_eq!(reply(&mut other, POINT), answer));
    assert_eq!(greedy.next_json()["out_of_memory"], true);
    assert_eq!([reply(&mut greedy, POINT), reply(&mut other, POINT)], [answer.clone(), answer]);
    served.stop();
}

#[test]
fn a_job_that_grows_takes_one_client_at_a_time_and_no_step_twice() {
    let mut served = Served::start(json!({"gradient": false}), "");
    let expected = served.expected(&[STEP, STEP, STEP, POINT]);
    let (mut first, _) = served.client();
    assert_eq!(reply(&mut first, STEP), expected[1]);
    let mut second = served.scratch.start(&served.ask());
    second.wait_for_log("one client at a time");
    first.send_line(STEP);
    served.job.rank(0).signal(Signal::KILL);
    assert_eq!(first.next_json(), expected[2]);
    first.crash();
    assert_eq!(second.next_json()["grown_steps"], 2);
    assert_eq!(reply(&mut second, r#"{"steps": 1}"#), json!({"steps": 1}));
    assert_eq!([STEP, STEP, POINT].map(|line| reply(&mut second, line)), expected[2..]);
    second.finish().expect(0, &[]);
    assert_eq!(served.client().1["grown_steps"], 3);
    served.stop();
}

#[test]
fn a_client_of_another_job_or_with_another_secret_is_told_so() {
    let served = Served::start(json!({}), "");
    served.client();
    served.scratch.write("wrong", "another secret of the tests");
    let run = |from: &str, to: &str| served.scratch.run(&served.ask().replace(from, to));
    run("job.json", "three-qubits.json").expect(2, &["runs another job or release"]);
    run("file secret", "file wrong").expect(2, &["no host accepts the secret"]);
    run("--secret-file secret", "").expect(2, &["needs a secret"]);
    run("job.json", "shifts.json").expect(2, &["needs a pauli job"]);
    run("ask", "ask --hosts 127.0.0.9 --timeout 1s").expect(75, &["no host of the job has answered", "127.0.0.9"]);
    let (scratch, port) = served.stop();
    let place = format!("--hosts 127.0.0.[1-2] --port {port} --secret-file secret");
    let _host = scratch.start(&format!("solve job.json -n 2 --points - --dir other --machine 0 {place}"));
    scratch.run(&format!("ask job.json {place}")).expect(2, &["runs this job without --serve"]);
}

#[test]
fn a_host_that_is_full_turns_a_further_client_away_and_serves_the_rest() {
    let served = Served::start(json!({}), "");
    let (mut first, ready) = served.client();
    let mut others = Vec::new();
    let refused = loop {
        let mut client = served.scratch.start(&served.ask());
        if crate::support::eventually("a reply", || {
            (client.has_ended() || !client.stdout().is_empty()).then(|| client.stdout().is_empty())
        }) {
            break client;
        }
        others.push(client);
        assert!(others.len() < 128);
    };
    refused.finish().expect(3, &["128 clients already"]);
    assert!(others.len() > 100 && reply(&mut first, POINT).get("value").is_some());
    others.into_iter().for_each(|client| drop(client.finish().expect(0, &[])));
    assert_eq!(served.client().1, ready);
}

#[test]
fn a_malformed_or_oversized_request_gets_an_error_and_the_job_goes_on() {
    for has_gradient in [true, false] {
        let (scratch, port) = (Scratch::new(), Port::claim());
        scratch.vary("ising-ring.json", "job.json", json!({"gradient": has_gradient}));
        scratch.write("secret", SECRET);
        let arguments = format!("solve job.json -n 3 --serve --port {port} --secret-file secret");
        let job = Running::start(&mut scratch.command_after("ulimit -f 40000", &arguments));
        let served = Served { job, scratch, port };
        let answer = reply(&mut served.client().0, POINT);

        let job = Job::parse(&std::fs::read(served.scratch.path("job.json")).unwrap()).unwrap();
        let (sender, requests) = channel();
        let (mut rng, sound) = (fastrand::Rng::with_seed(1), Asker::which_is_latest());
        let not_finite = [&2_u64.to_le_bytes()[..], &[0xff; 16], &[0; 17]].concat();
        let noise = (0..200).map(|_| Vec::from_iter((0..rng.usize(..60)).map(|_| rng.u8(9..))));
        let cut_short = (0..9).map(|bytes| sound[..bytes].to_vec());
        let bad = Vec::from_iter(noise.chain(cut_short).chain(has_gradient.then_some(not_finite)));
        bad.iter().cloned().chain([vec![0; 48 << 20]]).for_each(|request| sender.send(request).unwrap());
        drop(sender);
        let service = Service {
            hosts: vec!["127.0.0.1".into()],
            port: served.port.to_string().parse().unwrap(),
            secret: Secret::from_text(SECRET.as_bytes()),
            identity: job.fingerprint(),
            timeout: Duration::from_secs(180),
            lines: Default::default(),
            is_read: |_| false,
        };
        let mut events = Vec::new();
        let note = |event| {
            events.extend(matches!(event, Event::Answer(_) | Event::TooLarge { .. }).then_some(event));
            Ok(())
        };
        hashferry_agent::ask(service, requests, note).unwrap();
        assert!(matches!(events.pop(), Some(Event::TooLarge { cause, .. }) if cause.contains("takes at most")));
        let is_rejected =
            |event: &Event| matches!(event, Event::Answer(it) if Rejection::of(it) == Some(Rejection::Malformed));
        assert!(events.len() == bad.len() && events.iter().all(is_rejected), "{events:?}");
        assert_eq!(reply(&mut served.client().0, POINT), answer);
        assert!(!served.job.stderr().contains("restart"));
        served.stop();
    }
}
