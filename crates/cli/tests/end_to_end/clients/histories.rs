//! A client outlasts its job's launch, and other folders are then served at the same address.

use serde_json::json;

use super::{POINT, STEP, Served, reply};
use crate::support::Running;

const OTHER_STEP: &str = r#"{"grow": [{"pauli": "X0 Y1", "angle": 0.4}], "at": "start"}"#;

impl Served {
    /// No client is told of the end.
    fn relaunch_after(&mut self, shell: &str) {
        self.job.crash();
        Running::start(self.scratch.program("sh").args(["-c", shell])).finish().expect(0, &[]);
        self.job = Self::launch(&self.scratch, &self.port, "");
        self.job.wait_for_log("serving clients");
    }
}

#[test]
fn a_client_takes_no_other_run_for_its_own() {
    let ways = ["rm -r state", "mv state old; cp -r old state"];
    for (has_gradient, shell) in [(false, ways[0]), (false, ways[1]), (true, ways[0])] {
        let mut served = Served::start(json!({"gradient": has_gradient}), "");
        served.job.wait_for_log("serving clients");
        let mut old = served.scratch.start(&format!("{} --timeout 5s", served.ask()));
        old.next_json();
        let line = if has_gradient { r#"{"build": [0.3, 0.4]}"# } else { STEP };
        assert!(reply(&mut old, line).get("error").is_none());
        // Its patience begins when it wakes.
        old.launcher().signal(rustix::process::Signal::STOP);
        served.relaunch_after(shell);
        let (new, ready) = served.client();
        new.finish().expect(0, &[]);
        old.send_line(if has_gradient { POINT } else { OTHER_STEP });
        old.launcher().signal(rustix::process::Signal::CONT);
        assert_eq!(old.finish().expect(75, &["serves another run"]).stdout.lines().count(), 2, "{shell}");
        assert_eq!(served.client().1, ready, "{shell}");
    }
}

#[test]
fn a_build_stays_replaced_though_a_later_one_is_at_its_point() {
    let served = Served::start(json!({}), "");
    let [(mut one, ready), (mut other, _)] = [served.client(), served.client()];
    let (answer, own) = (reply(&mut one, POINT), json!({"build": ready["parameters"]}).to_string());
    [r#"{"build": [0.3, 0.4]}"#, &own].into_iter().for_each(|line| drop(reply(&mut other, line)));
    assert_eq!(reply(&mut one, POINT)["replaced"], true);
    reply(&mut one, &own);
    assert_eq!([&reply(&mut one, POINT), &reply(&mut other, POINT)], [&answer; 2]);
}
