//! Clients stream lines to four hosts, while each host in turn fails.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::namespace::{Namespace, both_ways, from};
use super::rebuilds::{POINT, STEP, ask};
use super::{TIMEOUT, kill_everything, signal_all};
use crate::support::{Running, Scratch};

const HOSTS: u16 = 4;

/// Calls from loopback have this address, so no host has it.
const PLACE: &str = "--hosts 127.0.0.[2-5] --secret-file secret";

/// The number by which [`Namespace::cut`] knows the clients. The hosts follow.
const CLIENTS: u16 = 0;

struct Service<'a> {
    hosts: Vec<Option<Running>>,
    clients: Vec<Running>,
    undisturbed: Running,
    network: &'a Namespace<'a>,
    lines: usize,
    line: fn(usize) -> String,
}

fn point(number: usize) -> String {
    format!("[0.{number}, 0.5]")
}

fn scratch(changes: Value) -> Scratch {
    let scratch = Scratch::new();
    scratch.vary("ising-ring.json", "job.json", changes);
    scratch.write("secret", "a secret of the tests");
    scratch
}

impl<'a> Service<'a> {
    /// Each client is given only the first host.
    fn start(network: &'a Namespace<'a>, clients: usize, line: fn(usize) -> String) -> Self {
        let undisturbed = network.start("solve job.json -n 4 --points - --no-commit");
        let client = |_| network.start("ask job.json --hosts 127.0.0.2 --secret-file secret --timeout 3min");
        let (hosts, clients) = ((0..HOSTS).map(|_| None).collect(), (0..clients).map(client).collect());
        let mut service = Self { hosts, clients, undisturbed, network, lines: 0, line };
        (0..HOSTS).for_each(|machine| service.boot(machine));
        let ready = service.undisturbed.next_json();
        service.clients.iter_mut().for_each(|client| assert_eq!(client.next_json(), ready));
        service
    }

    fn boot(&mut self, machine: u16) {
        let command = format!("solve job.json -n 4 --serve {PLACE} {TIMEOUT} --machine {machine} --dir disk-{machine}");
        self.hosts[usize::from(machine)] = Some(self.network.start(&command));
    }

    /// Destroys a host, and has one of a new name join through the next.
    fn replace(&mut self, machine: u16) {
        self.stream_through(|service| service.destroy(machine));
        let contact = if machine + 1 < HOSTS { format!("127.0.0.{}", machine + 3) } else { "127.0.1.1".into() };
        let place = format!("--hosts {contact} --join=127.0.1.{} --secret-file secret", machine + 1);
        let command = format!("solve job.json -n 4 --serve {place} {TIMEOUT} --dir new-{machine}");
        self.hosts[usize::from(machine)] = Some(self.network.start(&command));
        while !self.host(machine).stderr().contains("resumed from") {
            assert!(!self.host(machine).has_ended(), "{}", self.host(machine).stderr());
            self.stream_through(|_| {});
        }
        self.wait_until_whole(machine, 0);
    }

    fn host(&mut self, machine: u16) -> &mut Running {
        self.hosts[usize::from(machine)].as_mut().unwrap()
    }

    /// Strikes while lines are under way, and holds every reply against the undisturbed one.
    fn stream_through(&mut self, fault: impl FnOnce(&mut Self)) {
        const EACH: usize = 4;
        let send = |service: &mut Self| {
            for client in (0..EACH * service.clients.len()).map(|line| line / EACH) {
                service.lines += 1;
                let line = (service.line)(service.lines);
                service.clients[client].send_line(&line);
                service.undisturbed.send_line(&line);
            }
        };
        send(self);
        fault(self);
        send(self);
        for client in
            (0..2 * EACH * self.clients.len()).map(|line| line / EACH % self.clients.len()).collect::<Vec<_>>()
        {
            let reply = self.clients[client].next_json();
            assert!(reply.get("value").is_some(), "{reply}");
            assert_eq!(reply, self.undisturbed.next_json());
        }
    }

    /// Each host has one rank while all are members, and the next fault must find two copies of each.
    fn wait_until_whole(&mut self, machine: u16, resumed_before: usize) {
        let is_back = |run: &Running| run.stderr().matches("resumed from").count() > resumed_before;
        self.host(machine).wait_for("its return", |run| {
            (is_back(run) && run.family().iter().any(|process| process.rank == Some(machine.into()))).then_some(())
        });
        self.stream_through(|_| {});
    }

    fn fail_each_host(&mut self, strike: fn(&mut Self, u16), heal: fn(&mut Self, u16)) {
        for machine in 0..HOSTS {
            self.stream_through(|service| strike(service, machine));
            let resumed =
                self.hosts[usize::from(machine)].as_ref().map_or(0, |run| run.stderr().matches("resumed from").count());
            heal(self, machine);
            self.wait_until_whole(machine, resumed);
        }
    }

    fn destroy(&mut self, machine: u16) {
        kill_everything(self.hosts[usize::from(machine)].take().unwrap());
        fs::remove_dir_all(self.network.path(&format!("disk-{machine}"))).unwrap();
    }

    fn finish(mut self) {
        let each = 1 + self.lines / self.clients.len();
        self.clients
            .drain(..)
            .for_each(|client| assert_eq!(client.finish().expect(0, &[]).stdout.lines().count(), each));
        self.host(1).launcher().signal(Signal::TERM);
        self.hosts.into_iter().flatten().for_each(|host| drop(host.finish().expect(75, &["stopped on a signal"])));
    }
}

fn survive(changes: Value, (clients, line): (usize, fn(usize) -> String), faults: impl FnOnce(&mut Service<'_>)) {
    let scratch = scratch(changes);
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut service = Service::start(&network, clients, line);
    faults(&mut service);
    service.finish();
}

#[test]
fn three_clients_outlast_the_loss_of_each_host() {
    survive(json!({}), (3, point), |service| service.fail_each_host(Service::destroy, Service::boot));
}

/// The job is then launched again, by the commands that its hosts last had, and on their names in another order.
#[test]
fn three_clients_outlast_the_replacement_of_each_host_under_a_new_name() {
    let scratch = scratch(json!({}));
    let Some(network) = Namespace::new(&scratch) else { return };
    let mut service = Service::start(&network, 3, point);
    (0..HOSTS).for_each(|machine| service.replace(machine));
    let answer = ask(&mut service.undisturbed, POINT);
    service.finish();
    let places: [fn(u16) -> String; 2] = [
        |machine| format!("--hosts 127.0.0.2 --join=127.0.1.{}", machine + 1),
        |machine| format!("--hosts 127.0.1.4,127.0.1.[1-3] --machine {}", (machine + 1) % HOSTS),
    ];
    for place in places {
        let solve = format!("solve job.json -n 4 --serve --secret-file secret {TIMEOUT}");
        let hosts =
            Vec::from_iter((0..HOSTS).map(|it| network.start(&format!("{solve} {} --dir new-{it}", place(it)))));
        let mut client = network.start("ask job.json --hosts 127.0.1.3 --secret-file secret");
        client.next_json();
        assert_eq!(ask(&mut client, POINT), answer);
        hosts[0].launcher().signal(Signal::TERM);
        hosts.into_iter().for_each(|host| drop(host.finish().expect(75, &["resumed from", "stopped on a signal"])));
    }
}

#[test]
fn three_clients_outlast_a_pause_of_each_host() {
    survive(json!({}), (3, point), |service| {
        service.fail_each_host(
            |service, machine| signal_all(&service.host(machine).family(), Signal::STOP),
            |service, machine| signal_all(&service.host(machine).family(), Signal::CONT),
        )
    });
}

/// The clients still hear the host that is cut off, and it still takes itself for that of rank 0.
#[test]
fn three_clients_outlast_a_cut_of_each_host_from_the_others() {
    survive(json!({}), (3, point), |service| {
        let strike = |service: &mut Service<'_>, machine| {
            let mut pairs = from(machine + 1, HOSTS + 1);
            pairs.retain(|(_, other)| *other != CLIENTS);
            service.network.cut(&both_ways(&pairs));
        };
        service.fail_each_host(strike, |service, _| service.network.heal())
    });
}

#[test]
fn clients_that_cannot_reach_the_host_of_rank_0_go_through_another() {
    survive(json!({}), (3, point), |service| {
        service.stream_through(|service| service.network.cut(&both_ways(&[(CLIENTS, 1)])));
        service.stream_through(|service| service.network.cut(&both_ways(&[(CLIENTS, 1), (CLIENTS, 2), (CLIENTS, 3)])));
        assert!(!service.host(3).stderr().contains("restart"));
    });
}

/// Calls and beats still pass, as under a wrong MTU. Requests and replies do not.
#[test]
fn so_does_one_whose_way_to_that_host_drops_large_packets() {
    let line = |number: usize| format!("[0.{number}{}]", ", 0.5".repeat(499));
    for (from, to) in [(CLIENTS, 1), (1, CLIENTS)] {
        survive(json!({"parameters": vec![0.5; 500], "evaluate_at": []}), (1, line), |service| {
            let rule = format!("ip saddr 127.0.0.{} ip daddr 127.0.0.{} meta length gt 1000 drop", from + 1, to + 1);
            service.network.heal();
            service.stream_through(|service| service.network.run(&format!("nft add rule ip cuts input {rule}")));
            assert!(!service.host(3).stderr().contains("restart"));
        });
    }
}

#[test]
fn a_client_gives_up_and_says_why_if_no_large_packet_passes_one_way() {
    let scratch = scratch(json!({"parameters": vec![0.5; 700], "evaluate_at": []}));
    let Some(network) = Namespace::new(&scratch) else { return };
    let ways = [("dport", 7431), ("sport", 7432)];
    let mut ends = ways.map(|(_, port)| {
        let mut job =
            network.start(&format!("solve job.json -n 1 --serve --port {port} --secret-file secret --dir {port}"));
        job.wait_for_log("serving clients");
        (job, network.start(&format!("ask job.json --port {port} --secret-file secret --timeout 10s")))
    });
    network.heal();
    for ((_, client), (end, port)) in ends.iter_mut().zip(ways) {
        client.next_json();
        network.run(&format!("nft add rule ip cuts input tcp {end} {port} meta length gt 1000 drop"));
        client.send_line(&json!(vec![0.4; 700]).to_string());
    }
    for (_job, client) in ends {
        client.finish().expect(75, &["127.0.0.1", "check the MTU"]);
    }
}

/// The first host has all ranks, and so needs no other to say how far the job has grown.
#[test]
fn a_host_that_has_been_replaced_unawares_tells_no_client_of_fewer_steps() {
    let scratch = scratch(json!({"gradient": false}));
    let Some(network) = Namespace::new(&scratch) else { return };
    let solve = "solve job.json -n 2 --spares 2 --serve --hosts 127.0.0.[2-4] --secret-file secret";
    let mut hosts =
        [0, 1, 2].map(|machine| network.start(&format!("{solve} --machine {machine} --dir disk-{machine}")));
    let visit = |host: u16, steps: usize| {
        let mut client =
            network.start(&format!("ask job.json --hosts 127.0.0.{host} --secret-file secret --timeout 3min"));
        assert_eq!(client.next_json()["grown_steps"], steps);
        ask(&mut client, &json!({"steps": steps}).to_string());
        assert_eq!(ask(&mut client, STEP)["steps"], steps + 1);
        client.finish().expect(0, &[]);
    };
    hosts.iter_mut().for_each(|host| host.wait_for_log("started"));
    visit(2, 0);
    network.cut(&both_ways(&[(1, 2), (1, 3)]));
    hosts[1].wait_for_log("resumed from");
    visit(3, 1);
    visit(2, 2);
}

#[test]
fn a_client_grows_a_job_through_the_loss_of_each_host() {
    let line = |number: usize| if number.is_multiple_of(4) { point(1) } else { STEP.into() };
    let changes = json!({"gradient": false, "min_coefficient": 1e-2});
    survive(changes, (1, line), |service| service.fail_each_host(Service::destroy, Service::boot));
}

/// The names lead to addresses that no host has, and a gateway passes the port on to another.
#[test]
fn hosts_and_clients_reach_each_other_through_published_ports() {
    let scratch = scratch(json!({}));
    let Some(network) = Namespace::new(&scratch) else { return };
    let rules =
        [1, 2, 3].map(|host| format!("ip daddr 10.9.0.{host} tcp dport 7431 dnat to 127.0.0.1:800{host};")).concat();
    network.run("ip addr add 10.8.0.1/32 dev lo && ip route add 10.9.0.0/24 dev lo src 10.8.0.1");
    network.run("ip route replace 10.9.0.0/24 via 10.8.0.1 && echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet");
    network
        .run(&format!("nft 'table ip gateway {{ chain output {{ type nat hook output priority -100; {rules} }}; }}'"));
    let solve = |machine| {
        format!(
            "solve job.json -n 3 --serve --hosts 10.9.0.[1-3] --secret-file secret {TIMEOUT} --machine {machine} --dir disk-{machine}"
        )
    };
    network.start(&solve(0)).finish().expect(2, &["cannot listen as 10.9.0.1", "--listen"]);
    let start = |machine| network.start(&format!("{} --listen 0.0.0.0:800{}", solve(machine), machine + 1));
    let mut hosts = [0, 1, 2].map(start);
    let mut client = network.start("ask job.json --hosts 10.9.0.1 --secret-file secret");
    client.next_json();
    let answer = ask(&mut client, POINT);
    hosts[0].crash();
    assert_eq!(ask(&mut client, POINT), answer);
    hosts[0] = start(0);
    hosts[0].rank(0);
    assert_eq!(ask(&mut client, POINT), answer);
}
