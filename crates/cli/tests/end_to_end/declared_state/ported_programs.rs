//! Folders that earlier releases made with Rust solvers open under their ports. See `tests/folders/README.md`.

use serde_json::Value;

use crate::own_solvers::example;
use crate::support::{Finished, Running, Scratch};

const STORE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/folders");

/// They were made by two processes.
const SIZES: [&str; 2] = ["-n 2", "-n 3 --resize"];

struct Folder {
    scratch: Scratch,
    listed: Value,
    needs_vouching: bool,
}

impl Folder {
    fn copy(name: &str) -> Self {
        Self::copy_of("30f970d", "rust", name)
    }

    fn copy_of(release: &str, list: &str, name: &str) -> Self {
        let (scratch, store, name) = (Scratch::new(), format!("{STORE}/{release}"), format!("{list}-{name}"));
        assert!(scratch.program("cp").args(["-R", &format!("{store}/{name}"), "state"]).status().unwrap().success());
        let listed = scratch.read_json(&format!("{store}/{list}-folders.json"))[name].take();
        Self { listed, scratch, needs_vouching: release == "30f970d" }
    }

    fn open(&self, size: &str, port: &str, liberty: &str) -> Finished {
        self.launch(size, port, liberty, self.needs_vouching)
    }

    fn launch(&self, size: &str, port: &str, liberty: &str, is_vouched_for: bool) -> Finished {
        // The program's name belongs to the job.
        let words = self.listed["program"].as_str().unwrap();
        let name = words.split(' ').next().unwrap();
        assert!(self.scratch.program("ln").args(["-sf", port, name]).status().unwrap().success());
        let mut command = self.scratch.command(&format!("run {size} --dir state --accept-changes -- ./{words}"));
        command.envs(is_vouched_for.then_some(("HASHFERRY_TRUST_PORT", "1")));
        Running::start(command.env("PORT", liberty)).finish()
    }

    /// The second launch reads what the first has committed.
    #[track_caller]
    fn assert_gives_the_answer(&self, size: &str, port: &str, liberty: &str) {
        for _ in 0..2 {
            assert_eq!(self.open(size, port, liberty).expect(0, &[]).stdout.trim(), self.listed["answer"]);
        }
    }
}

#[test]
fn stored_folders_of_an_example_keep_their_bits_and_move() {
    let port = example("pagerank");
    for name in ["pagerank-building", "pagerank-iterating", "pagerank-finished"] {
        for (size, tolerance) in SIZES.into_iter().zip([0.0, 1e-14]) {
            let folder = Folder::copy(name);
            let printed =
                folder.open(size, &port, "").expect(0, &[if tolerance > 0.0 { "resized" } else { "resumed" }]);
            let [got, right] = [&printed.stdout, folder.listed["answer"].as_str().unwrap()]
                .map(|text| serde_json::from_str::<[f64; 3]>(text).unwrap());
            assert!(got.iter().zip(right).all(|(got, right)| (got - right).abs() <= tolerance), "{name}: {got:?}");
        }
    }
}

#[test]
fn stored_folders_get_each_new_steps_change_exactly_once() {
    let port = example("stepping");
    for place in ["growing", "after-a-change", "after-the-last-step"] {
        SIZES
            .iter()
            .for_each(|size| Folder::copy(&format!("everything-{place}")).assert_gives_the_answer(size, &port, ""));
    }
}

#[test]
fn stored_folders_give_the_results_that_their_state_still_tells() {
    let port = example("ported");
    for (name, liberty) in [
        ("sums-finished", ""),
        ("sums-finished", "no-checkpoint"),
        ("look-to-come", ""),
        ("change-finished", ""),
        ("loop-under-way", ""),
        ("loop-under-way", "write"),
    ] {
        SIZES.iter().for_each(|size| Folder::copy(name).assert_gives_the_answer(size, &port, liberty));
    }
}

#[test]
fn stored_folders_that_lack_a_result_are_refused() {
    let port = example("ported");
    for (name, reason) in [("look-passed", "the result of a new step"), ("loop-passed", "the result of a loop")] {
        for size in SIZES {
            Folder::copy(name).open(size, &port, "").expect(2, &[reason, "Porting a solver"]);
        }
    }
}

#[test]
fn stored_folders_outlast_a_wrong_port() {
    let port = example("ported");
    for (name, liberty, status, reason) in [
        ("sums-finished", "write", 2, "may or may not be this `write`"),
        ("sums-finished", "shared", 1, "differ in the shared variable \"own sum\""),
        ("sums-finished", "unmarked", 1, "nothing tells which"),
        ("change-finished", "unmarked", 2, "may hold that change already"),
        ("change-finished", "no-checkpoint", 1, "keep each checkpoint where it was"),
        ("change-finished", "write unmarked", 1, "nothing tells which"),
        ("change-finished", "late-write", 1, "put the `write` behind that"),
        ("loop-under-way", "unmarked", 1, "mark it as new"),
    ] {
        let folder = Folder::copy(name);
        folder.open("-n 2", &port, liberty).expect(status, &[reason]);
        folder.assert_gives_the_answer("-n 2", &port, "");
    }
}

#[test]
fn stored_folders_put_no_later_state_into_a_file_that_was_written_before_their_commit() {
    let (folder, port) = (Folder::copy("change-finished"), example("ported"));
    folder.scratch.write("file", "old");
    let finished = folder.open("-n 2", &port, "write");
    assert_eq!(std::fs::read(folder.scratch.path("file")).unwrap(), b"old");
    assert_eq!(finished.expect(0, &[]).stdout.trim(), folder.listed["answer"]);
}

#[test]
fn stored_folders_of_396046d6_keep_their_bits() {
    for (name, solver) in [("building", "pagerank"), ("iterating", "pagerank"), ("everything", "stepping")] {
        let folder = Folder::copy_of("396046d6", "solver", &format!("rust-{name}"));
        assert_eq!(
            folder.open("-n 2", &example(solver), "").expect(0, &["resumed"]).stdout.trim(),
            folder.listed["answer"]
        );
    }
}

/// Each wrong port makes the same calls as some sound one, so both are refused.
#[test]
fn a_stored_folder_that_names_no_steps_goes_on_only_if_its_port_is_vouched_for() {
    for (name, solver, liberties) in [
        ("everything-at-a-checkpoint", "stepping", &["moved", ""][..]),
        ("everything-before-a-change", "stepping", &["write", ""]),
        ("change-finished", "ported", &["moved", ""]),
        ("loop-under-way", "ported", &[""]),
    ] {
        for size in SIZES {
            let (folder, port) = (Folder::copy(name), example(solver));
            for liberty in liberties {
                folder.launch(size, &port, liberty, false).expect(2, &["name its steps", "HASHFERRY_TRUST_PORT=1"]);
            }
            folder.assert_gives_the_answer(size, &port, "");
        }
    }
}

#[test]
fn a_port_needs_no_vouching_once_it_has_made_a_commit() {
    let (folder, port) = (Folder::copy("loop-under-way"), example("ported"));
    folder.open("-n 2", &port, "").expect(0, &["committed round"]);
    assert_eq!(folder.launch("-n 2", &port, "", false).expect(0, &[]).stdout.trim(), folder.listed["answer"]);
}
