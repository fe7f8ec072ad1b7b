//! Lists of hosts that the user gives after others have joined.

use rustix::process::Signal;

use super::rebuilds::{POINT, ask};
use super::{TIMEOUT, kill_everything, wait_for_attempt};
use crate::support::{Port, Running, Scratch};

#[test]
fn the_present_hosts_may_outnumber_the_processes_and_a_resize_takes_the_list_that_it_is_given() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", "a secret of the tests");
    let call = format!("--port {port} --secret-file secret");
    let start = |host: usize, options: &str| {
        scratch.start(&format!("solve ising-ring.json --serve {call} {options} --dir {host}"))
    };
    let start_on = |hosts: usize, options: &str| {
        let place = |host: usize| format!("--hosts 127.0.1.[1-{hosts}] --machine {} {options}", host - 1);
        Vec::from_iter((1..=hosts).map(|host| start(host, &place(host))))
    };
    let answer_and_stop = |hosts: Vec<Running>| {
        let mut client = scratch.start(&format!("ask ising-ring.json --hosts 127.0.1.1 {call} --timeout 3min"));
        client.next_json();
        ask(&mut client, POINT);
        hosts[0].launcher().signal(Signal::TERM);
        Vec::from_iter(hosts.into_iter().map(|host| host.finish().expect(75, &["stopped on a signal"]).stderr)).concat()
    };
    let mut hosts = start_on(2, "-n 2");
    hosts[0].wait_for_log("serving clients");
    hosts.push(start(3, "-n 2 --hosts 127.0.1.1 --join=127.0.1.3"));
    wait_for_attempt(&mut hosts[2], 1);
    answer_and_stop(hosts);
    answer_and_stop(start_on(3, "-n 2"));
    assert!(!answer_and_stop(start_on(2, "-n 4 --resize")).contains("127.0.1.3"));
}

#[test]
fn a_job_on_shared_storage_goes_on_with_the_nodes_that_its_scheduler_gives_it() {
    let (scratch, port) = (Scratch::new(), Port::claim());
    scratch.write("secret", "a secret of the tests");
    let solve = format!(
        "solve ising-ring.json -n 3 --serve --port {port} --secret-file secret {TIMEOUT} --dir state --shared-storage"
    );
    let task = |node: usize| {
        let step = format!(
            "export SLURM_STEP_NODELIST='127.0.1.[1-3]' SLURM_STEP_NUM_TASKS=3 SLURM_PROCID={node} SLURM_NODEID={node}"
        );
        Running::start(&mut scratch.command_after(&step, &solve))
    };
    let [mut first, second, third] = [0, 1, 2].map(task);
    first.wait_for_log("serving clients");
    kill_everything(third);
    let mut joiner = scratch.start(&format!("{solve} --hosts 127.0.1.1 --join=127.0.1.4 --in-place-of 127.0.1.3"));
    wait_for_attempt(&mut joiner, 1);
    first.launcher().signal(Signal::TERM);
    [first, second, joiner].into_iter().for_each(|host| drop(host.finish().expect(75, &[])));

    let [_first, _second, mut third] = [0, 1, 2].map(task);
    third.rank(2);
}
