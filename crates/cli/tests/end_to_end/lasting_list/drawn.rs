//! Over drawn edits, options, launches and take-overs, status 0 means that every listed input was equal or accepted.

use std::fs;

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::moved_inputs::{Cluster, EVERYONE, cluster_with_library};
use crate::own_solvers::example;

/// An argument, a file that the wrapper passes, a library of a step, and rank 0's standard input.
const FILES: [&str; 4] = ["rate", "mesh", "own.so", "stdin"];
const LIBRARY: usize = 2;
const LAUNCHES: usize = 12;

/// What a file holds. `None` if it is not there.
type Version = Option<u8>;

struct Walk {
    cluster: Cluster,
    library: Vec<u8>,
    random: TestRng,
    files: [Version; 4],
    /// The plain map that the job's list must behave like.
    listed: [Version; 4],
    /// Though all is equal: `--output` has been given since the last accepted change, or a host has missed that change,
    /// which is among the known bugs.
    may_be_refused: bool,
    history: Vec<String>,
}

impl Walk {
    fn one_in(&mut self, count: u32) -> bool {
        self.random.next_u32().is_multiple_of(count)
    }

    fn set(&mut self, file: usize, version: Version) {
        self.files[file] = version;
        for path in EVERYONE.iter().map(|host| self.cluster.scratch.path(&format!("host-{host}/{}", FILES[file]))) {
            let _ = fs::remove_file(&path);
            version.inspect(|mark| fs::write(&path, [&self.library[..], &[*mark]].concat()).unwrap());
        }
    }

    fn launch(&mut self) {
        let file = self.random.next_u32() as usize % FILES.len();
        if self.files != self.listed && self.one_in(2) {
            (0..FILES.len()).for_each(|file| self.set(file, self.listed[file]));
        }
        if !self.one_in(4) {
            let version = [None, Some(0), Some(1)][self.random.next_u32() as usize % 3];
            self.set(file, version);
        }
        let (accepts, takes_over) = (self.one_in(3), self.one_in(8));
        let output = self.one_in(6).then_some(file).filter(|file| FILES[*file] != "stdin");
        // A resize makes a new commit.
        self.cluster.processes = 3 + self.random.next_u32() % 2;
        let mut options = "--commit-every 5000 --resize".to_owned();
        options.extend(
            accepts
                .then_some(" --accept-changes")
                .into_iter()
                .chain(takes_over.then_some(" --take-over --max-restarts 1")),
        );
        options.extend(output.map(|file| format!(" --output {}", FILES[file])));
        self.history.push(format!("{:?} -n {} {options}", self.files, self.cluster.processes));

        let runs = self.cluster.start(if takes_over { &[0, 1] } else { EVERYONE }, &options);
        let is_equal = (0..FILES.len()).all(|file| self.files[file] == self.listed[file] || output == Some(file));
        let lacks_library = self.files[LIBRARY].is_none() && self.listed[LIBRARY].is_some() && output != Some(LIBRARY);
        for run in runs.into_iter().map(|run| run.finish()) {
            let is_right = match run.status {
                Some(0) => accepts || is_equal,
                // Heirs that lack a library wait for the host that may have it.
                Some(75) => takes_over && !accepts && lacks_library && run.stderr.contains("a host lacks own.so"),
                status => status == Some(2) && !accepts && (!is_equal || self.may_be_refused),
            };
            assert!(is_right, "{:#?}\nlisted: {:?}\n{}", self.history, self.listed, run.stderr);
        }
        if accepts {
            (self.listed, self.may_be_refused) = (self.files, takes_over && self.files != self.listed);
            output.inspect(|file| self.listed[*file] = None);
        }
        self.may_be_refused |= output.is_some();
    }
}

fn walk(seed: u8) {
    let Some(cluster) = cluster_with_library([0; 3]) else { return };
    let first = "[ -e skip ] || { cat > /dev/null; [ $HASHFERRY_RANK = 2 ] && export LOAD=$PWD/own.so; }";
    cluster.scratch.write("solver.sh", format!("{first}\nexec {} -imesh", example("storing")));
    let library = fs::read(cluster.scratch.path("host-0/own.so")).unwrap();
    let (random, files) = (TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]), [Some(0); 4]);
    let history = vec![format!("seed {seed}")];
    let mut walk = Walk { cluster, library, random, files, listed: files, may_be_refused: false, history };
    (0..FILES.len()).for_each(|file| walk.set(file, Some(0)));
    walk.cluster.expect(EVERYONE, "--commit-every 5000", 0, "started");
    ["skip", "store-again"].iter().for_each(|name| walk.cluster.write(name, ""));
    (0..LAUNCHES).for_each(|_| walk.launch());
}

#[test]
fn status_0_means_that_every_listed_input_was_equal_or_accepted() {
    let seeds = std::env::var("LIST_SEEDS").map_or(4, |count| count.parse().unwrap());
    for first in (0..seeds).step_by(4) {
        std::thread::scope(|scope| (first..first + 4).for_each(|seed| _ = scope.spawn(move || walk(seed))));
    }
}
