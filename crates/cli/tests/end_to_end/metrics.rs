//! `--metrics`, and the same figures in `status --hosts`.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::own_solvers::example;
use crate::support::{Port, Running, Scratch, eventually};

const ALERTS: &str = include_str!("../../../../examples/prometheus/alerts.yml");
const MANUAL: &str = include_str!("../../../../docs/watching.md");

/// The whole reply, if anybody listens.
fn exchange(address: &str, request: &[u8]) -> Option<String> {
    let (mut stream, mut reply) = (TcpStream::connect(address).ok()?, String::new());
    stream.write_all(request).unwrap();
    stream.read_to_string(&mut reply).unwrap();
    Some(reply)
}

/// The body, if there is a page.
fn get(address: &str, path: &str) -> Option<String> {
    let reply = exchange(address, format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
    let (head, body) = reply.split_once("\r\n\r\n")?;
    head.contains(" 200 OK").then(|| body.to_owned())
}

/// The value of a metric's first sample whose labels have this in them.
fn sample(page: &str, name: &str, label: &str) -> Option<f64> {
    let of_name = page.lines().filter_map(|line| line.strip_prefix("hashferry_")?.strip_prefix(name));
    let line = of_name.filter(|rest| rest.starts_with([' ', '{'])).find(|rest| rest.contains(label))?;
    line.rsplit(' ').next()?.parse().ok()
}

fn page_with(address: &str, name: &str, label: &str, is_right: impl Fn(f64) -> bool) -> String {
    eventually(name, || get(address, "/metrics").filter(|page| sample(page, name, label).is_some_and(&is_right)))
}

/// Five hosts of one rank each. The first and the last serve metrics.
struct Hosts {
    runs: Vec<Running>,
    scratch: Scratch,
    port: Port,
    metrics_port: Port,
}

impl Hosts {
    fn start(solver_arguments: &str) -> Self {
        let (scratch, port, metrics_port) = (Scratch::new(), Port::claim(), Port::claim());
        scratch.write("secret", "a secret that is long enough");
        let start = |machine: usize| {
            let metrics = format!("--metrics 127.0.1.{}:{metrics_port}", machine + 1);
            scratch.start(&format!(
                "run -n 5 --hosts 127.0.1.[1-5] --port {port} --secret-file secret --machine {machine} --dir {machine} \
                 --output round --commit-interval 500ms {} -- {} 1000000 {solver_arguments}",
                if machine.is_multiple_of(4) { &metrics } else { "" },
                example("plodding")
            ))
        };
        Self { runs: (0..5).map(start).collect(), scratch, port, metrics_port }
    }

    fn address(&self, machine: usize) -> String {
        format!("127.0.1.{}:{}", machine + 1, self.metrics_port)
    }

    /// By way of a host that neither leads nor serves metrics.
    fn status(&self, options: &str) -> String {
        let command = format!("status --hosts 127.0.1.2 --port {} --secret-file secret {options}", self.port);
        self.scratch.run(&command).expect(0, &[]).stdout
    }

    fn signal(&self, machine: usize, signal: Signal) {
        self.runs[machine].processes().into_iter().for_each(|process| process.signal(signal));
    }
}

#[test]
fn status_has_every_hosts_figures_and_names_a_slow_rank_though_nobody_has_watched_before() {
    let mut hosts = Hosts::start("laggard");
    hosts.runs[0].wait_for("a commit", |run| (run.committed_round() > 0).then_some(()));
    let status = || serde_json::from_str::<Value>(&hosts.status("--json")).unwrap();
    // A loaded machine may take longer than `status` waits.
    let first = eventually("all figures", || {
        Some(status())
            .filter(|all| all["hosts"].as_array().unwrap().iter().all(|it| it["disk_bytes"].as_u64() > Some(0)))
    });
    let mut disk_bytes = 0;
    for (machine, host) in first["hosts"].as_array().unwrap().iter().enumerate() {
        let name = format!("127.0.1.{}", machine + 1);
        assert_eq!([&host["host"], &host["state"], &host["ranks"]], [&json!(name), &json!("present"), &json!(1)]);
        let [memory, memory_limit, disk, disk_limit] =
            ["memory", "memory_limit", "disk", "disk_limit"].map(|it| host[format!("{it}_bytes")].as_u64().unwrap());
        assert!((100_000..memory_limit).contains(&memory) && disk < disk_limit, "{host}");
        disk_bytes += disk;
    }
    assert_eq!((&first["phase"], &first["ranks_with_one_copy"]), (&json!("running"), &json!(0)));
    assert_eq!(first["disk_bytes"], disk_bytes);

    let page = page_with(&hosts.address(4), "slow_rank", "", |_| true);
    assert_eq!(sample(&page, "slow_rank", r#"rank="3",host="127.0.1.4""#), Some(1.0), "{page}");
    let names_it = |line: &str| line.starts_with("slow rank") && line.contains("rank 3 on 127.0.1.4");
    eventually("the same in words", || hosts.status("").lines().any(names_it).then_some(()));
}

#[test]
fn one_machine_counts_its_answers_and_the_manual_lists_every_family() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let address = format!("127.0.0.1:{port}");
    let mut run = scratch.start(&format!("solve three-qubits.json -n 2 --points - --metrics {address}"));
    run.next_json();
    let point = scratch.read_json("three-qubits.json")["parameters"].to_string();
    for _ in 0..3 {
        run.send_line(&point);
        run.next_json();
    }
    page_with(&address, "answer_seconds_count", "", |count| count == 3.0);
    let page = page_with(&address, "phase", "idle", |value| value == 1.0);
    let seconds = sample(&page, "answer_seconds_sum", "").unwrap();
    assert!(seconds > 0.0 && sample(&page, "answer_seconds_bucket", "1000.0") == Some(3.0), "{page}");
    let figures = ["ranks_with_one_copy", "slow_rank", "done_ratio"].map(|name| sample(&page, name, ""));
    assert_eq!(figures, [Some(2.0), None, None]);
    assert!(page.ends_with("\n# EOF\n"));
    for family in page.lines().filter_map(|line| line.strip_prefix("# TYPE hashferry_")?.split(' ').next()) {
        assert!(MANUAL.contains(&format!("`{family}")), "the manual lacks {family}");
    }
    run.finish().expect(0, &[]);
}

#[test]
fn a_build_shows_its_phase_and_the_share_that_is_done() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("job.json", scratch.run("example ising-10m").stdout);
    let address = format!("127.0.0.1:{port}");
    let mut run =
        scratch.start_on_leash(&format!("solve job.json -n 2 --machines 2 --commit-every 300 --metrics {address}"));
    run.hold_after_commit(300);
    page_with(&address, "phase", "build", |value| value == 1.0);
    let page = page_with(&address, "done_ratio", "", |share| 0.0 < share && share < 1.0);
    assert!(sample(&page, "committed_round", "") >= Some(300.0), "{page}");
    page_with(&address, "commit_age_seconds", "", |age| age > sample(&page, "commit_age_seconds", "").unwrap());
    run.kill_all();
}

#[test]
fn bad_addresses_and_requests_are_refused_and_idle_callers_shut_nobody_out() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    let (address, command) = (format!("127.0.0.1:{port}"), "solve three-qubits.json -n 2 --points - --metrics");
    scratch.run(&format!("{command} 9464")).expect(2, &["write an address and a port"]);
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    scratch
        .run(&format!("{command} {}", taken.local_addr().unwrap()))
        .expect(2, &["--metrics: cannot listen on", "in use"]);

    let mut run = scratch.start(&format!("{command} {address}"));
    run.next_json();
    let long = format!("GET /metrics HTTP/1.1\r\nLong: {}\r\n\r\n", "x".repeat(100_000));
    let requests: [(&[u8], _); 5] = [
        (b"GET / HTTP/1.1\r\n\r\n", "404"),
        (b"POST /metrics HTTP/1.1\r\n\r\n", "405"),
        (b"\x16\x03\x01\x02\x00\x01", "400"),
        (long.as_bytes(), "431"),
        (b"HEAD /metrics?x=1 HTTP/1.1\r\n\r\n", "200"),
    ];
    for (request, status) in requests {
        let reply = exchange(&address, request).unwrap();
        assert!(reply.starts_with(&format!("HTTP/1.1 {status} ")) && !reply.contains("# EOF"), "{reply}");
    }
    let idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(&address).unwrap()));
    assert!(get(&address, "/metrics").is_some());
    let threads = std::fs::read_dir(format!("/proc/{}/task", run.launcher().pid)).unwrap().count();
    assert!(threads < idle.len() / 2, "{threads} threads");
    run.finish().expect(0, &[]);
}

#[test]
fn prometheus_scrapes_a_job_and_alerts_on_its_lost_leader_and_its_slow_rank() {
    if std::process::Command::new("prometheus").arg("--version").output().is_err() {
        return hashferry_testing::skip("a scrape by Prometheus");
    }
    let (hosts, port) = (Hosts::start("laggard"), Port::claim());
    let (scratch, address) = (&hosts.scratch, format!("127.0.0.1:{port}"));
    let targets = json!([{"targets": [hosts.address(0), hosts.address(4)]}]);
    let settings = json!({
        "global": {"scrape_interval": "2s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "hashferry", "static_configs": targets}],
    });
    scratch.write("prometheus.yml", settings.to_string());
    scratch.write("alerts.yml", ALERTS);
    let _prometheus = Running::start(scratch.program("prometheus").args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=samples",
        &format!("--web.listen-address={address}"),
    ]));
    let ask = |path: &str| Some(serde_json::from_str::<Value>(&get(&address, path)?).unwrap()["data"].take());
    let await_alert = |name: &str, host: Value| {
        let is_it = |alert: &Value| alert["labels"]["alertname"] == name && alert["labels"]["host"] == host;
        eventually(name, || ask("/api/v1/alerts")?["alerts"].as_array()?.iter().any(is_it).then_some(()));
    };
    await_alert("HashferrySlowRank", json!("127.0.1.4"));
    let value = |query: &str| ask(&format!("/api/v1/query?query={query}")).unwrap()["result"][0]["value"][1].take();
    eventually("both hosts' pages", || (value("count(hashferry_host_memory_bytes)") == "10").then_some(()));

    // With two more, the rest are no majority, and cannot make new copies.
    [0, 1, 2].into_iter().for_each(|machine| hosts.signal(machine, Signal::STOP));
    await_alert("HashferryHostLost", json!("127.0.1.1"));
    await_alert("HashferryOneCopy", Value::Null);
    let rules = ask("/api/v1/rules").unwrap()["groups"][0]["rules"].take();
    assert_eq!(rules.as_array().unwrap().len(), ALERTS.matches("- alert:").count());
    assert!(rules.as_array().unwrap().iter().all(|rule| rule["health"] == "ok"), "{rules}");
    for name in ALERTS.split("hashferry_").skip(1).map(|rest| rest.split(|it: char| it != '_' && !it.is_alphabetic())) {
        let name = { name }.next().unwrap();
        assert!(MANUAL.contains(&format!("`{name}")), "no such metric: {name}");
    }
}
