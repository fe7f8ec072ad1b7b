//! Programs that are drawn from the whole interface give a straight run's answer after kills and resizes.
//!
//! `HASHFERRY_PROGRAMS` sets how many of each kind are drawn.

use std::fs;

use hashferry_control::{REHEARSAL_STOP, env};

use crate::own_solvers::example;
use crate::support::{Finished, Running, Scratch};

struct Program {
    scratch: Scratch,
    words: String,
    seed: u64,
    launches: u64,
}

fn programs(layers: &str) -> impl Iterator<Item = Program> {
    let count = std::env::var("HASHFERRY_PROGRAMS").map_or(4, |count| count.parse().unwrap());
    let solver = example("drawn");
    (1..=count).map(move |seed| {
        let scratch = Scratch::new();
        fs::create_dir(scratch.path("traces")).unwrap();
        Program { scratch, words: format!("{solver} {seed} {layers}"), seed, launches: 0 }
    })
}

impl Program {
    fn straight(&self) -> String {
        self.scratch.run(&format!("run -n 5 --no-commit -- {}", self.words)).expect(0, &[]).stdout
    }

    /// From 1 to 12, and another for each launch.
    fn draw(&mut self) -> u64 {
        self.launches += 1;
        1 + (self.seed * 5 + self.launches * 7) % 12
    }

    /// Ends after a commit at a drawn safe point, and then gives `None`.
    fn run_a_while(&mut self, options: &str) -> Option<Finished> {
        self.launch(options).ok()
    }

    /// The same, but it stops only at a commit of the new size. Those within builds that run again are provisional.
    fn resize(&mut self, size: u32) -> Option<Finished> {
        let mut launches = (0..1000).map(|_| self.launch(&format!("-n {size} --resize")));
        let is_last = |launch: &Result<_, Finished>| {
            launch.as_ref().err().is_none_or(|stopped| stopped.stderr.contains("resized from"))
        };
        launches.find(is_last).expect("each launch gets further").ok()
    }

    /// A launch that has only stopped is the error.
    fn launch(&mut self, options: &str) -> Result<Finished, Finished> {
        let (every, traces) = (self.draw(), self.scratch.path("traces"));
        let mut command = self.scratch.command(&format!("run {options} --dir state -- {}", self.words));
        let finished = Running::start(command.env(env::REHEARSAL, format!("{every} {}", traces.display()))).finish();
        if fs::remove_file(traces.join(REHEARSAL_STOP)).is_ok() { Err(finished) } else { Ok(finished) }
    }

    /// Loses a rank in the middle of a step, with commits that are journals or images.
    fn run_until_killed(&mut self) {
        let (work, every) = (self.draw(), 1 + self.launches % 3);
        let options = format!("-n 5 --dir state --max-restarts 0 --commit-every {every}");
        let mut command = self.scratch.command(&format!("run {options} -- {}", self.words));
        let finished = Running::start(command.env("KILL_AFTER", work.to_string())).finish();
        assert!(finished.status == Some(0) || finished.stderr.contains("killed"), "{}: {finished:?}", self.words);
    }

    /// Tries each size in turn. Returns the resizes that were refused.
    fn check_resizes(&mut self, mut sizes: impl Iterator<Item = u32>) -> Vec<String> {
        let (mut size, mut refusals) = (sizes.next().unwrap(), Vec::new());
        let mut outcome = self.run_a_while(&format!("-n {size}"));
        while outcome.is_none() {
            let new_size = sizes.next().unwrap_or(size);
            outcome =
                if new_size == size { self.run_a_while(&format!("-n {size} --resize")) } else { self.resize(new_size) };
            match outcome.take_if(|finished| finished.status == Some(2)) {
                Some(refused) => {
                    refusals.push(refused.expect(2, &["cannot move"]).stderr);
                    outcome = self.run_a_while(&format!("-n {size}"));
                }
                None => size = new_size,
            }
        }
        // The second digest follows the order of arrival, which differs with P.
        let [right, got] =
            [self.straight(), self.output(outcome)].map(|digests| digests.split(' ').next().map(String::from));
        assert_eq!(got, right, "{}", self.words);
        refusals
    }

    fn output(&self, outcome: Option<Finished>) -> String {
        let finished = outcome.expect("it has ended");
        assert_eq!(finished.status, Some(0), "{}: {}", self.words, finished.stderr);
        finished.stdout
    }
}

#[test]
fn stops_and_kills_change_no_bit() {
    for mut program in programs("any") {
        let mut outcome = None;
        while outcome.is_none() {
            program.run_until_killed();
            outcome = program.run_a_while("-n 5");
        }
        assert_eq!(program.output(outcome), program.straight(), "{}", program.words);
    }
}

#[test]
fn layers_of_one_build_move_to_any_size() {
    for mut program in programs("built") {
        assert_eq!(program.check_resizes([3, 5, 2, 4].into_iter().cycle()), [""; 0], "{}", program.words);
    }
}

#[test]
fn carried_layers_move_to_larger_sizes() {
    for mut program in programs("carried") {
        assert_eq!(program.check_resizes(2..9), [""; 0], "{}", program.words);
    }
}

#[test]
fn any_other_resize_is_right_or_is_refused_with_the_folder_whole() {
    let refusals = programs("any").flat_map(|mut program| program.check_resizes([3, 5, 2, 4].into_iter().cycle()));
    assert!(refusals.count() > 0);
}
