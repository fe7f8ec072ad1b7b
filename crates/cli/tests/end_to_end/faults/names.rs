//! Hosts `a` and `b`, each with an `/etc/hosts` of its own, whose names are late, stale or of no use to others.

use rustix::process::Signal;

use super::namespace::Namespace;
use super::{LOAD, TIMEOUT, assert_resumed, kill_everything, scratch, wait_for_commit};
use crate::support::{Running, Scratch};

const SOLVE: &str = "solve shifts.json -n 4 --timeout 5s";
const RIGHT: &str = "192.0.2.1 a\n192.0.2.2 b\n";

/// The hosts can have 192.0.2.1, .2 and .3. No other address has a route.
fn network<'a>(scratch: &'a Scratch, [on_a, on_b]: [&str; 2]) -> Option<Namespace<'a>> {
    let network = Namespace::new(scratch)?;
    scratch.write("a.hosts", on_a);
    scratch.write("b.hosts", on_b);
    scratch.write("nsswitch", "hosts: files\n");
    network.run("for last in 1 2 3; do ip address add 192.0.2.$last/32 dev lo; done");
    network.run("test ! -e /etc/nsswitch.conf || mount --bind nsswitch /etc/nsswitch.conf");
    Some(network)
}

fn start(network: &Namespace<'_>, machine: usize, command: &str) -> Running {
    start_on(network, ["a", "b"][machine], &format!("{command} --hosts a,b --machine {machine}"))
}

fn start_on(network: &Namespace<'_>, host: &str, command: &str) -> Running {
    let own_names =
        format!("set -- unshare --mount sh -c 'mount --bind {host}.hosts /etc/hosts && exec \"$@\"' sh \"$@\"");
    let shell = format!("export HASHFERRY_SECRET='a secret of the tests' RESOLV_MULTI=on; {own_names}");
    network.start_after(&shell, &format!("{command} --dir disk-{host}"))
}

fn assert_finishes(names: [&str; 2]) {
    let scratch = scratch();
    let Some(network) = network(&scratch, names) else { return };
    for host in [0, 1].map(|machine| start(&network, machine, SOLVE)) {
        assert!(!host.finish().expect(0, &[]).stderr.contains("restart"));
    }
}

#[test]
fn a_host_with_a_stale_entry_learns_the_address_from_the_caller() {
    assert_finishes([RIGHT, "192.0.2.99 a\n192.0.2.2 b\n"]);
}

#[test]
fn every_address_of_a_name_is_tried() {
    let both = "192.0.1.1 a\n192.0.2.1 a\n192.0.1.2 b\n192.0.2.2 b\n";
    assert_finishes([both, both]);
}

#[test]
fn a_link_local_address_of_its_own_name_is_passed_over() {
    let scratch = scratch();
    let Some(network) = network(&scratch, ["fe80::1 a\n192.0.2.2 b\n", RIGHT]) else { return };
    network.run("ip route replace table local local 192.0.2.2 dev lo src 192.0.2.1");
    for host in [0, 1].map(|machine| start(&network, machine, SOLVE)) {
        host.finish().expect(0, &[]);
    }
}

#[test]
fn a_name_that_appears_late_is_waited_for() {
    for known_on_a in ["192.0.2.1 a\n", "192.0.2.2 b\n"] {
        let scratch = scratch();
        let Some(network) = network(&scratch, [known_on_a, RIGHT]) else { return };
        let mut hosts = [0, 1].map(|machine| start(&network, machine, "solve shifts.json -n 4"));
        hosts[0].wait_for_log("trying again");
        scratch.write("a.hosts", RIGHT);
        hosts.into_iter().for_each(|host| _ = host.finish().expect(0, &[]));
    }
}

#[test]
fn a_name_that_never_appears_is_refused_and_a_signal_ends_the_wait_for_it() {
    let scratch = scratch();
    let Some(network) = network(&scratch, ["192.0.2.1 a\n", ""]) else { return };
    start(&network, 0, "solve shifts.json -n 4 --timeout 1s").finish().expect(2, &["address of host \"b\""]);
    let mut waiting = start(&network, 0, "solve shifts.json -n 4 --timeout 1h");
    waiting.wait_for_log("trying again");
    waiting.launcher().signal(Signal::TERM);
    waiting.finish().expect(75, &["stopped on a signal"]);
}

#[test]
fn an_error_shows_each_address_and_a_name_that_is_mended_is_read_again() {
    let scratch = scratch();
    let stale = ["192.0.2.1 a\n192.0.2.3 b\n192.0.2.99 b\n", "192.0.2.98 a\n192.0.2.2 b\n"];
    let Some(network) = network(&scratch, stale) else { return };
    let calls = "a has called b at 192.0.2.3:7431 (connection refused) and at 192.0.2.99:7431 (network unreachable)";
    start(&network, 0, "solve shifts.json -n 4 --timeout 2s --max-restarts 0").finish().expect(75, &[calls]);
    let mut hosts = [0, 1].map(|machine| start(&network, machine, SOLVE));
    hosts[0].wait_for_log("waiting: ");
    scratch.write("a.hosts", RIGHT);
    hosts.into_iter().for_each(|host| _ = host.finish().expect(0, &[]));
}

#[test]
fn a_host_may_come_back_at_another_address() {
    for lost in [0, 1] {
        let (scratch, command) = (scratch(), format!("{LOAD} {TIMEOUT}"));
        let Some(network) = network(&scratch, [RIGHT, RIGHT]) else { return };
        let mut hosts = Vec::from([0, 1].map(|machine| start(&network, machine, &command)));
        hosts.iter_mut().for_each(wait_for_commit);
        kill_everything(hosts.remove(lost));
        let moved = RIGHT.replace(&format!(".{} ", lost + 1), ".3 ");
        ["a.hosts", "b.hosts"].into_iter().for_each(|file| scratch.write(file, &moved));
        hosts.push(start(&network, lost, &command));
        hosts.into_iter().for_each(|host| assert_resumed(host.finish(), 1));
    }
}

/// A job that cannot begin, on a host that is told neither its number nor a name that it has.
fn alone(network: &Namespace<'_>, shell: &str, hosts: &str) -> Running {
    let shell = format!("{shell}; export HASHFERRY_SECRET='a secret of the tests'; mount --bind a.hosts /etc/hosts");
    network.start_after(
        &shell,
        &format!("solve shifts.json -n 4 --timeout 2s --max-restarts 0 --no-commit --hosts {hosts}"),
    )
}

#[test]
fn a_host_knows_itself_by_its_address_whatever_its_task_and_whatever_it_may_bind() {
    let scratch = scratch();
    let Some(network) = network(&scratch, ["", ""]) else { return };
    let task = "export OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK=0";
    alone(&network, task, "192.0.2.98,192.0.2.1").finish().expect(75, &["192.0.2.1 has called 192.0.2.98"]);
    network.run("ip address add 2001:db8::1/128 dev lo nodad; ip route add default dev lo || true");
    network.run("for version in 4 6; do echo 1 > /proc/sys/net/ipv$version/ip_nonlocal_bind; done");
    alone(&network, ":", "198.51.100.1,2001:db8::2,192.0.2.1").finish().expect(75, &["192.0.2.1 has called"]);
}

#[test]
fn a_host_waits_for_the_name_that_would_tell_it_which_it_is() {
    let scratch = scratch();
    let Some(network) = network(&scratch, ["", ""]) else { return };
    alone(&network, ":", "a,b").finish().expect(2, &["cannot tell which", "cannot find the address of host \"a\""]);
    let run = alone(&network, "(sleep 0.3; echo '192.0.2.98 a\n192.0.2.2 b' > a.hosts) & :", "a,b");
    run.finish().expect(75, &["b has called a"]);
}

#[test]
fn names_that_gave_one_address_at_the_launch_are_called_at_the_usual_port_once_they_differ() {
    let scratch = scratch();
    let Some(network) = network(&scratch, ["192.0.2.1 a\n192.0.2.99 b c\n", ""]) else { return };
    let mut run =
        start_on(&network, "a", "solve shifts.json -n 4 --hosts a,b,c --machine 0 --timeout 1s --max-restarts 3");
    run.wait_for_log("waiting: ");
    scratch.write("a.hosts", "192.0.2.1 a\n192.0.2.2 b\n192.0.2.3 c\n");
    run.finish().expect(75, &["called c at 192.0.2.3:7431"]);
}

#[test]
fn a_spare_joins_a_running_job_though_another_hosts_name_is_gone() {
    let scratch = scratch();
    let Some(network) = network(&scratch, ["192.0.2.1 a\n192.0.2.2 b\n192.0.2.3 c\n", RIGHT]) else { return };
    let command = |machine| format!("solve shifts.json -n 4 --hosts a,b,c --machine {machine} --timeout 3s");
    let (mut first, mut spare) = (start_on(&network, "a", &command(0)), start_on(&network, "b", &command(1)));
    first.wait_for_log("waiting: ");
    spare.wait_for_log(" on c is absent");
}

#[test]
fn a_resolver_that_does_not_answer_gets_one_timeout_for_all_names() {
    let scratch = scratch();
    let Some(network) = network(&scratch, ["192.0.2.1 n1\n", ""]) else { return };
    scratch.write("nsswitch", "hosts: files dns\n");
    scratch.write("resolv", "nameserver 192.0.2.3\noptions timeout:30 attempts:5\n");
    network.run("nft 'table ip mute { chain input { type filter hook input priority 0; udp dport 53 drop; }; }'");
    let run = alone(&network, "mount --bind resolv /etc/resolv.conf", "n[1-4] --machine 0");
    run.finish().expect(2, &["cannot find the address of host \"n2\""]);
}

#[test]
fn the_calls_of_a_job_that_has_lost_this_host_do_not_end_a_new_launch_on_it() {
    let scratch = scratch();
    let Some(network) = network(&scratch, ["", ""]) else { return };
    let command = "solve shifts.json -n 4 --timeout 1s";
    let _old =
        start_on(&network, "a", &format!("{command} --hosts 192.0.2.1,192.0.2.2 --machine 0 --max-restarts 999"));
    let new = start_on(&network, "b", &format!("{command} --hosts 192.0.2.3,192.0.2.2 --machine 1 --max-restarts 2"));
    new.finish().expect(75, &["on 192.0.2.3 is absent"]);
}

#[test]
fn a_host_that_moves_while_it_runs_listens_at_its_new_address() {
    let (scratch, command) = (scratch(), format!("{LOAD} {TIMEOUT} --max-restarts 3"));
    let Some(network) = network(&scratch, [RIGHT, RIGHT]) else { return };
    let mut hosts = [0, 1].map(|machine| start(&network, machine, &command));
    hosts.iter_mut().for_each(wait_for_commit);
    network.run("ip address del 192.0.2.2/32 dev lo");
    ["a.hosts", "b.hosts"].into_iter().for_each(|file| scratch.write(file, RIGHT.replace(".2 ", ".3 ")));
    hosts[1].wait_for_log("b has moved to 192.0.2.3");
    hosts.into_iter().for_each(|host| assert_resumed(host.finish(), 1));
}
