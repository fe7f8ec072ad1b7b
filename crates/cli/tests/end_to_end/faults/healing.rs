//! Faults that pass: a cut that heals, and a disk that has room again.

use super::namespace::{Namespace, both_ways};
use super::placement::fill_until_left_out;
use super::rebuilds::{POINT, ask};
use super::{LOAD, Log, assert_unharmed, scratch, wait_for_commit};
use crate::platform::seccomp::{Calls, fail_calls};
use crate::support::{BINARY, Running};

const TCP_RTO_MAX_MS: u32 = 44;

/// For each connection that resends: how often it has, and the whole seconds until it next does.
fn resends(network: &Namespace) -> Vec<(u32, u32)> {
    network.run("ss -Htno state established > timers");
    let read = |line: &str| {
        let (time, count) = line.split_once("timer:(on,")?.1.split_once(')')?.0.split_once(',')?;
        let seconds = time.split_once(['.', 's']).and_then(|(whole, _)| whole.parse().ok());
        Some((count.parse().ok()?, seconds.unwrap_or(0)))
    };
    std::fs::read_to_string(network.path("timers")).unwrap().lines().filter_map(read).collect()
}

/// Cuts the two machines of a job apart until `resends` shows something, and returns the log once the job has ended well.
fn heal_after(is_old_kernel: bool, is_enough: impl Fn(u32, u32) -> bool) -> Option<String> {
    let scratch = scratch();
    let network = Namespace::new(&scratch)?;
    let mut command = network.shell("exec \"$@\"");
    command.arg(BINARY).args(LOAD.split(' ')).args(["--machines", "2", "--timeout", "2min"]);
    if is_old_kernel {
        fail_calls(&mut command, Calls::SetOption(TCP_RTO_MAX_MS), libc::ENOPROTOOPT);
    }
    let mut run = Running::start(&mut command);
    wait_for_commit(&mut run);
    network.cut(&both_ways(&[(0, 1)]));
    run.wait_for("the resends", |_| {
        std::thread::sleep(std::time::Duration::from_millis(200));
        let all = resends(&network);
        (all.iter().filter(|(count, seconds)| is_enough(*count, *seconds)).count() > 2).then_some(())
    });
    network.heal();
    let finished = run.finish();
    let log = finished.stderr.clone();
    assert_unharmed(finished);
    Some(log)
}

/// The kernel would give up after 15 resends.
#[test]
fn connections_resend_every_second_through_a_long_cut_and_outlast_it() {
    if !std::fs::exists("/proc/sys/net/ipv4/tcp_rto_max_ms").unwrap() {
        return hashferry_testing::skip("what needs Linux 6.15");
    }
    let is_enough = |count, seconds| {
        assert!(seconds <= 1, "a connection has backed off for {seconds} s");
        count > 18
    };
    heal_after(false, is_enough).inspect(|log| assert!(Log(log).restarts().is_empty(), "{log}"));
}

#[test]
fn a_kernel_that_cannot_do_that_gets_new_connections_once_the_cut_has_healed() {
    let Some(log) = heal_after(true, |_, seconds| seconds >= 5) else { return };
    assert!(matches!(Log(&log).restarts()[..], [only] if only.contains("TCP has backed off")), "{log}");
}

#[test]
fn a_disk_that_was_full_is_looked_at_again_when_the_job_needs_its_host() {
    for sick in [0, 2] {
        let scratch = scratch();
        let Some(mounts) = Namespace::new(&scratch) else { return };
        mounts.run(&format!("mkdir disk-{sick} && mount -t tmpfs -o size=32m small disk-{sick}"));
        let start = |machine| {
            let place = format!("--hosts 127.0.0.[1-3] --port 7431 --machine {machine} --dir disk-{machine}/state");
            let solve = format!("solve ising-ring.json -n 3 --points - {place}");
            mounts.start_after("export HASHFERRY_SECRET='a secret of the tests'", &solve)
        };
        let mut hosts = [0, 1, 2].map(start);
        let answer = fill_until_left_out(&mounts, &mut hosts[0], sick);
        // It stays out while the job can do without it.
        std::thread::sleep(std::time::Duration::from_secs(3));
        assert!(hosts[sick].family().iter().all(|process| process.rank.is_none()));
        hosts[1].crash();
        hosts[1] = start(1);
        assert_eq!(ask(&mut hosts[0], POINT), answer);
        hosts.into_iter().for_each(|host| drop(host.finish().expect(0, &[])));
    }
}
