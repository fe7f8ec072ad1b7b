//! A host that returns copies its ranks while the others answer.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;

use super::proxy::{HOSTS, Link, Proxy};
use super::rebuilds::ask;
use super::{Log, TIMEOUT, kill_everything};
use crate::support::{Running, Scratch};

const JOB: &str = "solve job.json -n 6 --points -";

/// Three hosts that serve points, and an undisturbed run to hold them against.
struct Served {
    hosts: [Option<Running>; 3],
    undisturbed: Running,
    points: u32,
    scratch: Scratch,
}

impl Served {
    fn start() -> Self {
        let scratch = Scratch::new();
        scratch.vary("ising-ring.json", "job.json", json!({}));
        let undisturbed = scratch.start(&format!("{JOB} --no-commit"));
        let mut served = Self { hosts: Default::default(), undisturbed, points: 0, scratch };
        (0..3).for_each(|machine| served.boot(machine));
        assert_eq!(served.reader().next_json(), served.undisturbed.next_json());
        served.assert_answers();
        served
    }

    fn boot(&mut self, machine: usize) {
        let place = format!("--hosts {} --port 7431 --machine {machine} --dir disk-{machine}", HOSTS.join(","));
        let secret = "export HASHFERRY_SECRET='a secret of the tests'";
        let mut command = self.scratch.command_after(secret, &format!("{JOB} {place} {TIMEOUT}"));
        self.hosts[machine] = Some(Running::start(&mut command));
    }

    fn reader(&mut self) -> &mut Running {
        self.hosts[0].as_mut().unwrap()
    }

    fn destroy(&mut self, machine: usize) {
        kill_everything(self.hosts[machine].take().unwrap());
        std::fs::remove_dir_all(self.scratch.path(&format!("disk-{machine}"))).unwrap();
    }

    /// Each point is new, so each answer takes a commit.
    #[track_caller]
    fn assert_answers(&mut self) {
        self.points += 1;
        let point = json!([0.7, 1.4 + f64::from(self.points) / 1000.0]).to_string();
        assert_eq!(ask(self.reader(), &point), ask(&mut self.undisturbed, &point));
    }

    fn starts(&mut self) -> usize {
        Log(&self.reader().stderr()).starts().count()
    }

    fn has_stock(&self) -> bool {
        (0..3)
            .flat_map(|k| self.scratch.tree(&format!("disk-{k}")))
            .any(|path| path.to_string_lossy().contains("/stock-"))
    }
}

#[test]
fn a_host_whose_copying_is_stuck_costs_nothing_and_returns_once_that_passes() {
    let test = "catching_up::a_host_whose_copying_is_stuck_costs_nothing_and_returns_once_that_passes";
    let Some(proxy) = Proxy::enter(test) else { return };
    let mut served = Served::start();
    served.destroy(2);
    served.assert_answers();
    proxy.hold(Some(Link::Stock));
    served.boot(2);
    served.reader().wait_for_log("127.0.0.3 is catching up");
    // Past the timeout, after which it would have been taken in.
    let (since, starts) = (Instant::now(), served.starts());
    while since.elapsed() < Duration::from_secs(4) {
        served.assert_answers();
    }
    assert_eq!(served.starts(), starts, "{}", served.reader().stderr());
    served.reader().rank(1).signal(Signal::KILL);
    served.reader().wait_for_log("127.0.0.3 is left out: it is still catching up");
    served.assert_answers();

    let (fetched_before, starts) = (proxy.bytes(Link::Fetch), served.starts());
    proxy.hold(None);
    while served.starts() == starts {
        assert!(since.elapsed() < Duration::from_secs(100), "no return: {}", served.reader().stderr());
        served.assert_answers();
    }
    served.hosts[2].as_mut().unwrap().rank(5);
    let [stocked, fetched] = [proxy.bytes(Link::Stock), proxy.bytes(Link::Fetch) - fetched_before];
    assert!(
        4 * fetched < stocked && !served.has_stock(),
        "{stocked} bytes were copied ahead, and {fetched} in the gap"
    );
    assert_eq!(Log(&served.reader().stderr()).restarts().len(), 2, "{}", served.reader().stderr());

    // Some ranks now have only the copies that came from a stock.
    served.destroy(1);
    served.assert_answers();
    served.hosts.into_iter().flatten().for_each(|host| drop(host.finish().expect(0, &[])));
}
