//! A drawn solver that hands its pairs to a pairing, at safe points of its own. Its argument is the seed.
//!
//! With `KILL_AFTER` in the environment, the last rank dies before that safe point of the attempt.
//! It made `tests/folders/0.3.0/solver-rust-pairing-*`, so change nothing that it draws or saves.

#[path = "../../../hashferry/tests/library/drawn_pairs.rs"]
#[expect(dead_code, reason = "the library's tests hold the solver against its reference")]
mod drawn_pairs;

use rustix::process::{Signal, getpid, kill_process};

use self::drawn_pairs::{Problem, Solver};

const POINTS: u64 = 12;

fn main() -> std::process::ExitCode {
    let seed: u64 = std::env::args().nth(1).expect("a seed").parse().expect("a number");
    let mut left = std::env::var("KILL_AFTER").map_or(u64::MAX, |count| count.parse().expect("a count"));
    // A circuit with few angles has a plan with counts, and one with many a plan with keys.
    let (parameters, has_noise) = ([2, 30][seed as usize % 2], seed.is_multiple_of(3));
    let problem = Problem { seed, gates: 200, qubits: 6 + seed % 3, terms: 20, parameters, least: 1e-3, has_noise };
    hashferry::run("pairing", |world| {
        let mut solver = Solver::new(world, problem, problem.circuit(|number| problem.gate(number))?)?;
        let results = solver.run(world, POINTS, &mut |world| {
            left = left.wrapping_sub(1);
            if left == 0 && world.rank() + 1 == world.size() {
                kill_process(getpid(), Signal::KILL).expect("a process may kill itself");
            }
        })?;
        if world.rank() == 0 { world.publish(format!("{results:?}").as_bytes()) } else { Ok(()) }
    })
}
