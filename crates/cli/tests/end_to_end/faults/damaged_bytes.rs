//! Bits that flip between two hosts, at the default pace of commits.

use std::sync::LazyLock;

use serde_json::Value;

use super::proxy::{HOSTS, Link, Place, Proxy};
use super::{Log, TIMEOUT};
use crate::support::{Running, Scratch};

const JOB: &str = "solve ising-ring.json -n 4 --points -";
const POINT: &str = "[0.7, 1.4]";

/// A chunk of this size holds data, and is no mere beat or credit.
const DATA_BYTES: usize = 300;

fn start(scratch: &Scratch, options: &str) -> [Running; 2] {
    start_many(scratch, options)
}

fn start_many<const M: usize>(scratch: &Scratch, options: &str) -> [Running; M] {
    std::array::from_fn(|machine| {
        let place = format!("--hosts {} --port 7431 --machine {machine} --dir disk-{machine}", HOSTS[..M].join(","));
        let secret = "export HASHFERRY_SECRET='a secret of the tests'";
        Running::start(&mut scratch.command_after(secret, &format!("{JOB} {place} {options}")))
    })
}

fn answer(run: &mut Running) -> [Value; 2] {
    run.send_line(POINT);
    let reply = std::iter::repeat_with(|| run.next_json()).find(|reply| reply["ready"] != true).unwrap();
    assert!(reply["value"].is_number(), "{reply}");
    ["value", "gradient"].map(|field| reply[field].clone())
}

#[track_caller]
fn assert_right_answer(hosts: &mut [Running]) {
    static RIGHT: LazyLock<[Value; 2]> = LazyLock::new(|| answer(&mut Scratch::new().start(JOB)));
    assert_eq!(answer(&mut hosts[0]), *RIGHT);
}

/// The lines that tell of damage, and name both ends.
fn reports(log: &str) -> usize {
    let is_report =
        |line: &&str| ["bytes were damaged", "127.0.0.1", "127.0.0.2"].iter().all(|text| line.contains(text));
    log.lines().filter(is_report).count()
}

#[track_caller]
fn wait_for_reports([first, second]: &mut [Running; 2], count: usize) {
    first.wait_for("a report", |first| (reports(&(first.stderr() + &second.stderr())) >= count).then_some(()));
}

/// Insists on a good end, after so many restarts, each for damage.
#[track_caller]
fn finish(hosts: [Running; 2], restarts: usize) {
    let [log, _] = hosts.map(|host| host.finish().expect(0, &[]).stderr);
    Log(&log).assert_no_commit_is_lost();
    assert_eq!(Log(&log).restarts().into_iter().map(reports).collect::<Vec<_>>(), vec![1; restarts], "{log}");
}

/// Flips one bit in the build and one in an evaluation. Then the folders must give the right answer too.
fn flip_in_each_phase(proxy: &Proxy, link: Link, place: Place) {
    let scratch = Scratch::new();
    proxy.flip(link, place, DATA_BYTES, 1);
    let mut hosts = start(&scratch, TIMEOUT);
    for flips in 1..=2 {
        assert_right_answer(&mut hosts);
        while !proxy.has_flipped() {
            assert_right_answer(&mut hosts);
        }
        wait_for_reports(&mut hosts, flips);
        proxy.flip(link, place, DATA_BYTES, 2 - flips);
    }
    // A commit shows that the agents hear each other again.
    hosts[0].wait_for_log("committed round");
    finish(hosts, if link == Link::Routers { 2 } else { 0 });
    let mut hosts = start(&scratch, TIMEOUT);
    assert_right_answer(&mut hosts);
    hosts[0].wait_for_log("resumed from round");
    finish(hosts, 0);
}

#[test]
fn a_body_between_routers() {
    let Some(proxy) = Proxy::enter("damaged_bytes::a_body_between_routers") else { return };
    flip_in_each_phase(&proxy, Link::Routers, Place::Body);
}

#[test]
fn a_length_between_routers() {
    let Some(proxy) = Proxy::enter("damaged_bytes::a_length_between_routers") else { return };
    flip_in_each_phase(&proxy, Link::Routers, Place::Length);
}

#[test]
fn a_body_between_agents() {
    let Some(proxy) = Proxy::enter("damaged_bytes::a_body_between_agents") else { return };
    flip_in_each_phase(&proxy, Link::Agents, Place::Body);
}

#[test]
fn a_length_between_agents() {
    let Some(proxy) = Proxy::enter("damaged_bytes::a_length_between_agents") else { return };
    flip_in_each_phase(&proxy, Link::Agents, Place::Length);
}

#[test]
fn a_second_copy_and_then_a_fetched_rank() {
    let Some(proxy) = Proxy::enter("damaged_bytes::a_second_copy_and_then_a_fetched_rank") else { return };
    let scratch = Scratch::new();
    for (link, place) in [(Link::Copies, Place::Length), (Link::Fetch, Place::Body)] {
        // The second turn finds one folder of two.
        let refusals = || start(&scratch, TIMEOUT).map(|host| host.finish().asked_option());
        let [word, _] = if scratch.path("disk-0").exists() { refusals() } else { Default::default() };
        proxy.flip(link, place, DATA_BYTES, 1);
        let mut hosts = start(&scratch, &format!("{TIMEOUT} {word}"));
        assert_right_answer(&mut hosts);
        wait_for_reports(&mut hosts, 1);
        assert_right_answer(&mut hosts);
        finish(hosts, 1);
        std::fs::remove_dir_all(scratch.path("disk-1")).unwrap();
    }
}

#[test]
fn a_handshake_costs_only_another_call() {
    let Some(proxy) = Proxy::enter("damaged_bytes::a_handshake_costs_only_another_call") else { return };
    for link in [Link::Agents, Link::Routers, Link::Copies] {
        let scratch = Scratch::new();
        proxy.flip(link, Place::Handshake, 0, 1);
        let mut hosts = start(&scratch, TIMEOUT);
        assert_right_answer(&mut hosts);
        wait_for_reports(&mut hosts, 1);
        finish(hosts, 0);
    }
}

/// Otherwise a long message could be sent again for ever, while the heartbeats between pass.
#[test]
fn many_damaged_messages_end_the_attempt() {
    let Some(proxy) = Proxy::enter("damaged_bytes::many_damaged_messages_end_the_attempt") else { return };
    let scratch = Scratch::new();
    let mut hosts = start(&scratch, TIMEOUT);
    assert_right_answer(&mut hosts);
    // Five of these go the same way, and too few are left to end the next attempt.
    for _ in 0..9 {
        let notices = |hosts: [&Running; 2]| hosts.map(Running::stderr).concat().matches("connecting again").count();
        let [first, second] = &mut hosts;
        let before = notices([first, second]);
        proxy.flip(Link::Agents, Place::Body, DATA_BYTES, 1);
        first.wait_for("news of it", |first| {
            (notices([first, second]) > before || first.stderr().contains("restart 1")).then_some(())
        });
    }
    hosts[0].wait_for_log("restart 1");
    assert_right_answer(&mut hosts);
    proxy.heal();
    finish(hosts, 1);
}

/// The job must end as after a cut, and go on once the link is sound.
fn flip_for_ever(proxy: &Proxy, link: Link, place: Place, least_bytes: usize, options: &str) {
    let scratch = Scratch::new();
    proxy.flip(link, place, least_bytes, usize::MAX);
    let logs = start(&scratch, options).map(|host| host.finish().expect(75, &[]).stderr);
    assert!(
        logs.iter().any(|log| reports(log.lines().rfind(|line| line.contains("giving up")).unwrap()) == 1),
        "{logs:#?}"
    );
    assert!(logs.iter().all(|log| reports(log) < 20), "{logs:#?}");
    proxy.heal();
    let mut hosts = start(&scratch, TIMEOUT);
    assert_right_answer(&mut hosts);
    finish(hosts, 0);
}

#[test]
fn endless_damage_between_routers_ends_the_job() {
    let Some(proxy) = Proxy::enter("damaged_bytes::endless_damage_between_routers_ends_the_job") else { return };
    flip_for_ever(&proxy, Link::Routers, Place::Body, DATA_BYTES, &format!("{TIMEOUT} --max-restarts 1"));
}

#[test]
fn endless_damage_between_agents_ends_the_job() {
    let Some(proxy) = Proxy::enter("damaged_bytes::endless_damage_between_agents_ends_the_job") else { return };
    for (place, least_bytes) in [(Place::Handshake, 0), (Place::Body, DATA_BYTES)] {
        flip_for_ever(&proxy, Link::Agents, place, least_bytes, &format!("{TIMEOUT} --max-restarts 0"));
    }
}

#[test]
fn a_host_whose_links_always_damage_bytes_is_left_out() {
    let Some(proxy) = Proxy::enter("damaged_bytes::a_host_whose_links_always_damage_bytes_is_left_out") else { return };
    for (link, machine) in [(Link::Routers, 1), (Link::Copies, 2)] {
        let scratch = Scratch::new();
        proxy.ruin(link, machine, DATA_BYTES);
        let mut hosts = start_many::<3>(&scratch, TIMEOUT);
        assert_right_answer(&mut hosts);
        let [log, ..] = hosts.map(|host| host.finish().expect(0, &[]).stderr);
        Log(&log).assert_no_commit_is_lost();
        let last_notice = log.lines().rfind(|line| line.contains("is left out")).unwrap();
        assert!(last_notice.contains(HOSTS[usize::from(machine)]) && last_notice.contains("damaged"), "{log}");
    }
}
