//! The folders that `6feeafd2` made with Rust solvers.

use serde_json::Value;

use super::unedited_copy_of;
use crate::own_solvers::example;
use crate::support::{Finished, Scratch};

struct Folders(Scratch);

impl Folders {
    fn copy() -> Self {
        let scratch = unedited_copy_of("6feeafd2");
        for program in ["pagerank", "stepping", "stored_structs"] {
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
    let (folders, mut count) = (Folders::copy(), 0);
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
    let folders = Folders::copy();
    for name in ["stepping", "finished", "lone-sent", "lone-arrived"] {
        assert_eq!(folders.open(name, "-n 3 --resize").json()["result"], folders.listed(name)["answer"], "{name}");
    }
    let name = "lone-neighbours";
    folders.open(name, "-n 3 --resize").expect(2, &["sites"]);
    assert_eq!(folders.open(name, "-n 1").json()["result"], folders.listed(name)["answer"]);
}
