//! Clients that wait, or are turned away.

use std::net::{TcpListener, TcpStream};

use rustix::process::Signal;
use serde_json::json;

use super::{POINT, SECRET, Served, reply};
use crate::support::{Port, Running, Scratch};

#[test]
fn many_long_requests_wait_at_their_clients() {
    const WIDTH: usize = 250_000;
    const CLIENTS: usize = 48;
    let mut served = Served::start(json!({"parameters": vec![0; WIDTH], "evaluate_at": [], "errors": false}), "");
    let point = json!(vec![1; WIDTH]).to_string();
    let answer = reply(&mut served.client().0, &point);
    let mut clients = Vec::from_iter((0..CLIENTS).map(|_| served.scratch.start(&served.ask())));
    clients.iter_mut().for_each(|client| drop(client.next_json()));
    let (before_kib, rank) = (served.job.launcher().peak_kib().unwrap(), served.job.rank(1));
    rank.signal(Signal::STOP);
    clients.iter_mut().for_each(|client| client.send_line(&point));
    rank.signal(Signal::CONT);
    clients.iter_mut().for_each(|client| assert!(client.next_json() == answer));
    // The requests have 92 MiB in all. The account has 16 for them, and as much for replies.
    let growth_kib = served.job.launcher().peak_kib().unwrap() - before_kib;
    assert!(growth_kib < 64 << 10, "{growth_kib} KiB");
}

#[test]
fn clients_that_wait_count_once_and_one_more_is_told_whichever_host_it_names() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", SECRET);
    let place = format!("three-qubits.json --port {port} --secret-file secret");
    let solve = |host| {
        format!("solve {place} -n 2 --serve --timeout 10min --hosts 127.0.0.[41-42] --machine {host} --dir {host}")
    };
    let mut hosts = [0, 1].map(|host| scratch.start(&solve(host)));
    let ask = |host: u16| scratch.start(&format!("ask {place} --timeout 10min --hosts 127.0.0.{}", 41 + host));
    let mut clients = Vec::from_iter((0..128).map(|_| ask(0)));
    clients.iter_mut().for_each(|client| drop(client.next_json()));
    let rank = hosts[1].rank(1);
    rank.signal(Signal::STOP);
    clients[..100].iter_mut().for_each(|client| client.send_line(POINT));
    ask(1).finish().expect(3, &["128 clients already"]);
    rank.signal(Signal::CONT);
    clients[..100].iter_mut().for_each(|client| assert!(client.next_json().get("value").is_some()));
}

#[test]
fn the_limit_on_open_files_that_a_served_job_asks_for_holds_all_clients_and_strangers() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.vary("ising-ring.json", "job.json", json!({}));
    scratch.write("secret", SECRET);
    let solve = format!("solve job.json -n 3 --serve --dir state --port {port} --secret-file secret");
    let start = |files: &str| Running::start(&mut scratch.command_after(&format!("ulimit -n {files}"), &solve));
    let refusal = start("200").finish().expect(3, &["file descriptors"]).stderr;
    let job = start(refusal.split("needs ").nth(1).unwrap().split(',').next().unwrap());
    let served = Served { job, scratch, port };
    let mut clients = Vec::from_iter((0..128).map(|_| served.scratch.start(&served.ask())));
    clients.iter_mut().for_each(|client| drop(client.next_json()));
    let _strangers =
        Vec::from_iter((0..200).map(|_| TcpStream::connect(format!("127.0.0.1:{}", served.port)).unwrap()));
    assert_eq!(reply(&mut clients[0], r#"{"build": [0.3, 0.4]}"#)["built"], true);
    assert!(reply(&mut clients[0], POINT).get("value").is_some());
}

#[test]
fn a_gateway_that_hangs_up_denies_no_secret() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", SECRET);
    let gateway = TcpListener::bind(format!("127.0.0.1:{port}")).unwrap();
    let place = format!("three-qubits.json --port {port} --secret-file secret");
    let mut client = scratch.start(&format!("ask {place} --timeout 10min"));
    gateway.set_nonblocking(true).unwrap();
    client.wait_for("its first words", |client| {
        drop(gateway.accept());
        client.stderr().contains("hashferry:").then_some(())
    });
    drop(gateway);
    assert!(client.stderr().contains("calling again"), "{}", client.stderr());
    let _job = scratch.start(&format!("solve {place} -n 1 --serve --dir state"));
    assert_eq!(client.next_json()["ready"], true);
}

#[test]
fn one_host_that_denies_the_secret_is_enough_among_many_that_are_down() {
    let mut served = Served::start(json!({}), "");
    served.job.wait_for_log("serving clients");
    served.scratch.write("wrong", "another secret of the tests");
    let ask = served.ask().replace("file secret", "file wrong");
    served.scratch.run(&format!("{ask} --hosts 127.0.0.[1-40]")).expect(2, &["no host accepts the secret"]);
}

#[test]
fn a_line_that_needs_no_commit_counts_as_progress() {
    let mut served = Served::start(json!({"gradient": false}), "--max-restarts 2 --commit-interval 1h");
    let (mut client, _) = served.client();
    for number in 1..8 {
        let gates = [json!({"pauli": "X0", "angle": number})];
        let line = json!({"observable": [{"pauli": "Z0", "coefficient": 1}], "gates": gates}).to_string();
        // The job hears of the first line's end before it gets the second.
        (0..2).for_each(|_| assert!(reply(&mut client, &line).get("value").is_some()));
        served.job.rank(1).signal(Signal::KILL);
    }
}
