//! The folders that `6feeafd2` and 0.3.0 made with Rust solvers.

use serde_json::Value;

use super::{WITH_JOURNALS, WITH_PARITY, is_near, unedited_copy_of};
use crate::own_solvers::example;
use crate::support::{Finished, Scratch};

struct Folders(Scratch);

impl Folders {
    fn copy(release: &str) -> Self {
        let scratch = unedited_copy_of(release);
        for program in ["pagerank", "pairing", "stepping", "stored_structs", "stored_window"] {
            std::os::unix::fs::symlink(example(program), scratch.path(program)).unwrap();
        }
        Self(scratch)
    }

    fn listed(&self, name: &str) -> Value {
        self.0.read_json("solver-folders.json")[format!("solver-rust-{name}")].take()
    }

    fn open(&self, name: &str, options: &str) -> Finished {
        let program = self.listed(name)["program"].take();
        let program = program.as_str().unwrap();
        self.0.run(&format!("run {options} --dir solver-rust-{name} --accept-changes --json -- {program}"))
    }
}

#[test]
fn each_goes_on_and_has_published_every_line_once() {
    let (folders, mut count) = (Folders::copy(WITH_JOURNALS), 0);
    for (name, stored) in folders.0.read_json("solver-folders.json").as_object().unwrap() {
        let Some(name) = name.strip_prefix("solver-rust-") else { continue };
        let [first, again] = [(); 2].map(|()| folders.open(name, stored["options"].as_str().unwrap()).json());
        assert_eq!(first["resumed_from_round"], stored["round"], "{name}");
        assert_eq!([&first["result"], &again["result"]], [&stored["answer"]; 2], "{name}");
        count += 1;
    }
    assert_eq!(count, 10);
}

#[test]
fn tables_move_unless_a_lone_rank_holds_keys_that_were_not_sent_to_it() {
    let folders = Folders::copy(WITH_JOURNALS);
    for name in ["stepping", "finished", "lone-sent", "lone-arrived"] {
        assert_eq!(folders.open(name, "-n 3 --resize").json()["result"], folders.listed(name)["answer"], "{name}");
    }
    let name = "lone-neighbours";
    folders.open(name, "-n 3 --resize").expect(2, &["sites"]);
    assert_eq!(folders.open(name, "-n 1").json()["result"], folders.listed(name)["answer"]);
}

#[test]
fn a_pairing_goes_on_from_each_phase() {
    let folders = Folders::copy(WITH_PARITY);
    let numbers = |text: &Value| text.as_str().unwrap().parse::<Value>().unwrap();
    for name in ["pairing-recording", "pairing-pruning", "pairing-evaluating", "pairing-many-angles"] {
        let stored = folders.listed(name);
        let report = folders.open(name, stored["options"].as_str().unwrap()).json();
        assert_eq!(report["resumed_from_round"], stored["round"], "{name}");
        assert!(is_near(&numbers(&report["result"]), &numbers(&stored["answer"])), "{report} should be {stored}");
    }
}

/// Its stream still has the bytes of layers that were dropped from the start.
#[test]
fn a_moving_window_of_layers_goes_on_at_any_p() {
    for options in ["-n 2", "-n 3 --resize"] {
        let folders = Folders::copy(WITH_PARITY);
        let (report, stored) = (folders.open("window", options).json(), folders.listed("window"));
        assert_eq!((&report["resumed_from_round"], &report["result"]), (&stored["round"], &stored["answer"]));
    }
}
