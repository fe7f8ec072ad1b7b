//! A small kicked Ising ring, whose ranks number their visits from the argument on, as those of a huge build come to do.
//!
//! Its quarter turns leave zeros to file, and its small angle gives rows their first orders. So every form of a visit is used.

use std::f64::consts::FRAC_PI_2;
use std::process::ExitCode;

use hashferry::{Algebra, Angle, CircuitWriter, Propagator, Result, World};

const QUBITS: u32 = 10;
const KICKS: usize = 10;

/// A Pauli string is one word: its X bits in the low half, and its Z bits in the high half.
struct Paulis;

impl Algebra for Paulis {
    fn signs(&mut self, shift: &[u64], keys: &[u64], is_negative: &mut [bool]) -> Result<()> {
        let (gate, ys) = (shift[0], |string: u64| (string & string >> 32).count_ones());
        for (is_negative, &key) in is_negative.iter_mut().zip(keys) {
            let quarter_turns = 1 + ys(gate) + ys(key) + 3 * ys(gate ^ key) + 2 * (gate >> 32 & key).count_ones();
            *is_negative = quarter_turns % 4 == 2;
        }
        Ok(())
    }

    fn worth(&mut self, keys: &[u64], worths: &mut [f64]) -> Result<()> {
        worths.iter_mut().zip(keys).for_each(|(worth, &key)| *worth = f64::from(key % 7 == 0));
        Ok(())
    }
}

fn solve(world: &mut World) -> Result<()> {
    let (x, z) = (|qubit: u32| 1u64 << qubit, |qubit: u32| 1u64 << (32 + qubit % QUBITS));
    let mut circuit = CircuitWriter::new(1, 3);
    circuit.term_of_words(&[z(0)], 1.0)?;
    for _ in 0..KICKS {
        let bonds = (0..QUBITS).map(|qubit| (z(qubit) | z(qubit + 1), 1));
        for (string, index) in bonds.chain((0..QUBITS).map(|qubit| (x(qubit), 0))).chain([(x(1) | z(1), 2)]) {
            circuit.gate_of_words(&[string], &[string.rotate_left(32)], Angle::Parameter { index, scale: 1.0 })?;
        }
    }
    let mut propagator = Propagator::new(world, circuit.finish(), Paulis, &[0.7, FRAC_PI_2, 1e-6], Some(8e-3))?;
    propagator.number_visits_from(std::env::args().nth(1).unwrap().parse().unwrap());
    let (summary, found) = (propagator.build(world)?, propagator.evaluate(world, &[0.6, 1.4, 0.1])?);
    propagator.finish(world)?;
    let text =
        format!("{:?}", [vec![summary.terms as f64, summary.pairs as f64, found.value], found.gradient].concat());
    if world.rank() == 0 { world.publish(text.as_bytes()) } else { Ok(()) }
}

fn main() -> ExitCode {
    hashferry::run("numbering", solve)
}
