//! What a job exposes to others on its machine, and what it leaves behind.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};
use rustix::process::Signal;

use crate::support::{Running, Scratch};

/// A job that stays up until its input ends.
fn idle_job(scratch: &Scratch, options: &str) -> Running {
    let mut run = scratch.start(&format!("solve ising-ring.json -n 4 --points - --json {options}"));
    assert_eq!(run.next_json()["ready"], true);
    run
}

#[test]
fn ports_are_on_loopback_and_ignore_stray_bytes() {
    let (scratch, mut random) = (Scratch::new(), TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    for options in ["", "--tcp", "--machines 2"] {
        let mut run = idle_job(&scratch, options);
        run.send_line("[0.3, 0.4]");
        let undisturbed = run.next_json();
        let addresses: BTreeSet<_> = run.processes().into_iter().flat_map(|process| process.listens_on()).collect();
        assert!(addresses.iter().all(|address| address.ip().is_loopback()), "{addresses:?}");
        assert_eq!(addresses.len(), if options == "--machines 2" { 2 } else { 0 }, "{addresses:?}");

        let mut noise = vec![0; 20_000];
        random.fill_bytes(&mut noise);
        let mut left_open = Vec::new();
        for address in addresses {
            for bytes in [&b""[..], b"\0", b"GET / HTTP/1.1\r\n\r\n", &[0xff; 200], &noise] {
                let mut stream = TcpStream::connect(address).unwrap();
                // The job may hang up before it has all of them.
                let _ = stream.write_all(bytes);
                left_open.push(stream);
            }
        }
        run.send_line("[0.3, 0.4]");
        assert_eq!(run.next_json(), undisturbed);
        assert!(run.finish().expect(0, &[]).stdout.contains(r#""restarts":0"#));
    }
}

#[test]
fn state_is_private_whatever_the_umask() {
    let scratch = Scratch::new();
    let mut command = scratch.command_after("umask 0", "solve shifts.json -n 4 --machines 2 --dir state");
    Running::start(&mut command).finish().expect(0, &[]);
    let paths = scratch.tree("state");
    assert!(paths.contains(&scratch.path("state/machine-1")));
    for path in paths {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

#[test]
fn an_interrupted_or_killed_launcher_leaves_no_process() {
    let scratch = Scratch::new();
    for (signal, status) in [(Signal::INT, Some(75)), (Signal::TERM, Some(75)), (Signal::KILL, None)] {
        for options in ["", "--machines 2"] {
            let mut run = idle_job(&scratch, options);
            assert!(run.processes().len() > 4);
            run.launcher().signal(signal);
            crate::support::eventually("the launcher to end", || run.has_ended().then_some(()));
            // `finish` fails if any process stays.
            assert_eq!(run.finish().status, status, "{signal:?} {options}");
        }
    }
}

#[test]
fn a_folder_of_its_own_is_removed_on_success_and_named_otherwise() {
    let scratch = Scratch::new();
    let before = scratch.tree("");
    scratch.json("solve shifts.json -n 2");
    assert_eq!(scratch.tree(""), before);

    let mut run = idle_job(&scratch, "--max-restarts 0");
    run.rank(2).signal(Signal::KILL);
    run.wait_for_log("--dir ");
    let stderr = run.finish().expect(75, &["rank 2 on "]).stderr;
    let dir = stderr.rsplit_once("--dir ").unwrap().1.trim();
    let resumed = scratch.json(&format!("solve ising-ring.json -n 4 --dir {dir}"));
    assert!(resumed["resumed_from_round"].as_u64().unwrap() > 0);
}

#[test]
fn a_second_launch_on_a_busy_folder_is_refused() {
    let scratch = Scratch::new();
    let mut run = idle_job(&scratch, "--dir state");
    let second = scratch.run("solve ising-ring.json -n 4 --dir state");
    assert!(second.status != Some(0) && second.stderr.contains("state"), "{second:?}");
    run.send_line("[0.3, 0.4]");
    assert!(run.next_json()["value"].is_f64());
    run.finish().expect(0, &[]);
}
